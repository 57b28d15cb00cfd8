package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;

final class IdHorizonTest {
  private static final long BLOCK_MILLIS = 10_000;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 3, 1_000_000, 500);
  private int idCount;

  IdHorizonTest() {
    ledger.clockMillis = 1000 * DAY_MILLIS;
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  private UUID createId(long offsetMillis) {
    return new UUID((ledger.clockMillis + offsetMillis) << 16 | 0x7000, Long.MIN_VALUE | ++idCount);
  }

  private Entry.Submission createRequest(int walletIndex, UUID id, Action action) {
    return TestLedger.wrapRequest(
        new Request(ledger.getAddress(walletIndex), id, chain.getHeight(), action));
  }

  private Entry.Submission createCancel(int walletIndex, UUID id) {
    return createRequest(walletIndex, id, new Action.Cancel());
  }

  private void advanceBlocks(int blockCount) {
    chain.advanceBlocks(blockCount);
    ledger.clockMillis += blockCount * BLOCK_MILLIS;
  }

  private void runBlocks(int blockCount) {
    for (int count = 0; count < blockCount; count++) {
      advanceBlocks(1);
      ledger.applyEntries();
    }
  }

  private boolean needsHistory(int walletIndex, UUID id) {
    return ledger.member.mayHaveForgottenId(
        ledger.getAddress(walletIndex).key(),
        id,
        chain.getHeight(),
        Long.MAX_VALUE,
        ledger.clockMillis);
  }

  /** Asks before each update, as a member does, although that update can expire the id. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyUsedIdIsInTheWindowOrNeedsTheHistory(int seed) {
    record UsedId(int walletIndex, UUID id, long timeMillis) {}
    SplittableRandom random = new SplittableRandom(seed);
    List<UsedId> usedIds = new ArrayList<>();
    int forgottenCount = 0;
    for (int step = 0; step < 150; step++) {
      advanceBlocks(random.nextInt(20) == 0 ? random.nextInt(60, 70) : random.nextInt(4));
      ledger.clockMillis += random.nextInt(1000);
      List<UsedId> decidedByState =
          usedIds.stream()
              .filter(
                  used ->
                      !ledger.member.mayHaveForgottenId(
                          ledger.getAddress(used.walletIndex()).key(),
                          used.id(),
                          chain.getHeight(),
                          random.nextBoolean() ? used.timeMillis() : Long.MAX_VALUE,
                          ledger.clockMillis))
              .toList();
      forgottenCount += usedIds.size() - decidedByState.size();
      UpdateBuilder builder = ledger.beginUpdate();
      for (UsedId used : decidedByState) {
        assertThat(builder.addEntry(createCancel(used.walletIndex(), used.id())))
            .isEqualTo(Admission.DUPLICATE);
      }
      // Wallet 0 stays within the allowance, and wallets 3 and 4 are absent at first.
      int walletIndex = random.nextInt(5);
      long[] offsets = {-DAY_MILLIS, 0, 60_000, 60_001, 700_000, 3 * DAY_MILLIS};
      UUID id = createId(offsets[random.nextInt(walletIndex == 0 ? 3 : offsets.length)]);
      Action.Row row = new Action.Row(id, ledger.getAddress(1), 1, "");
      boolean isRow = walletIndex < 3 && random.nextBoolean();
      Entry entry =
          isRow
              ? createRequest(
                  walletIndex, createId(0), new Action.MultiTransfer(List.of(row), 9, id, false))
              : createRequest(
                  walletIndex,
                  id,
                  random.nextInt(9) == 0 ? new Action.Open() : new Action.Cancel());
      if (builder.addEntry(entry) == Admission.APPLIED) {
        usedIds.add(new UsedId(walletIndex, id, ledger.clockMillis));
      }
      ledger.finishUpdate(builder);
      if (random.nextInt(10) == 0) {
        ledger.restoreMember();
      }
      assertThat(needsHistory(0, createId(0))).isFalse();
    }
    assertThat(forgottenCount).isPositive();
  }

  @Test
  void futureIdAffectsOnlyItsWallet() {
    ledger.applyEntries(createCancel(0, createId(DAY_MILLIS)));
    runBlocks(70);

    assertThat(needsHistory(0, createId(0))).isTrue();
    assertThat(needsHistory(0, createId(DAY_MILLIS))).isFalse();
    assertThat(needsHistory(1, createId(0))).isFalse();
    assertThat(needsHistory(1, createId(-55 * BLOCK_MILLIS))).isFalse();
    assertThat(needsHistory(1, createId(-60 * BLOCK_MILLIS))).isTrue();
    assertThat(needsHistory(1, new UUID(ledger.clockMillis << 16 | 0x8000, Long.MIN_VALUE)))
        .isTrue();
  }

  @Test
  void absentWalletUsesAFutureIdOnlyToOpen() {
    assertThat(ledger.offerEntry(createCancel(9, createId(60_001)))).isEqualTo(Admission.FUTURE_ID);
    assertThat(ledger.offerEntry(createCancel(9, createId(60_000)))).isEqualTo(Admission.APPLIED);
    assertThat(ledger.offerEntry(createRequest(9, createId(DAY_MILLIS), new Action.Open())))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void upgradedLedgerNeedsItsHistoryForADay() {
    ledger.format = 3;
    UUID used = createId(DAY_MILLIS);
    UUID farId = createId(400 * DAY_MILLIS);
    ledger.applyEntries(createCancel(0, used), createCancel(0, farId));
    ledger.format = LedgerState.NEWEST_FORMAT;
    runBlocks(70);
    ledger.restoreMember();
    assertThat(needsHistory(1, createId(0))).isTrue();

    ledger.clockMillis += DAY_MILLIS;
    ledger.applyEntries();
    assertThat(needsHistory(0, used)).isTrue();
    assertThat(needsHistory(0, farId)).isTrue();
    assertThat(needsHistory(0, createId(0))).isFalse();
  }
}
