package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.RowSalts;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.WalletKeys;

final class MultiTransferTest {
  private static final long BALANCE = 1_000_000;

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 3, BALANCE, 500);
  private final TestLedger peer = new TestLedger(1, chain, 3, BALANCE, 500);
  private final Address payer = ledger.getAddress(0);
  private final Address local = ledger.getAddress(1);
  private final Address unopened = ledger.getAddress(99);
  private final Address remote = peer.getAddress(0);

  static IntStream listSeeds() {
    return IntStream.range(0, 50);
  }

  private Entry.Submission createPart(Address recipient, int rowCount) {
    return ledger.createMultiTransfer(Collections.nCopies(rowCount, recipient), 1, false);
  }

  private static Request getRequest(Entry.Submission submission) {
    return submission.request().request();
  }

  /** Removes what depends on a result's index in its update. */
  private static List<String> describeResults(List<Result> results) {
    return results.stream()
        .filter(result -> !(result instanceof Result.RowOutcomes))
        .map(
            result ->
                result instanceof Result.WalletEntry entry
                    ? Arrays.asList(
                            entry.wallet(),
                            entry.sequence(),
                            entry.type(),
                            entry.amount(),
                            entry.fee(),
                            entry.balance(),
                            entry.id(),
                            entry.counterparty(),
                            entry.channelSequence(),
                            entry.memo())
                        .toString()
                    : result.toString())
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rowsExecuteAsSeparateTransfersWould(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Address> candidates =
        List.of(payer, local, unopened, remote, peer.getAddress(99), new Address(7, local.key()));
    List<Address> recipients =
        random
            .ints(random.nextInt(1, Limits.MAX_TRANSFER_ROWS + 1), 0, candidates.size())
            .mapToObj(candidates::get)
            .toList();
    Entry.Submission part = ledger.createMultiTransfer(recipients, random.nextLong(1, 3000), false);
    TestChain otherChain = new TestChain();
    TestLedger other = new TestLedger(0, otherChain, 3, BALANCE, 500);
    otherChain.addLedger(peer.id, 0, 500);

    List<Result> results = ledger.applyEntries(part);
    List<Request> rows = getRequest(part).listRowRequests();
    List<Result> expected =
        other.applyEntries(rows.stream().map(TestLedger::wrapRequest).toArray(Entry[]::new));

    assertThat(describeResults(results)).isEqualTo(describeResults(expected));
    assertThat(ledger.operator.getTotals()).isEqualTo(other.operator.getTotals());
    for (Result result : results) {
      if (result instanceof Result.WalletEntry entry) {
        assertThat(RowSalts.mayBeRow(entry)).isEqualTo(entry.type() == EntryType.DEBIT);
      }
    }
    List<Result.RowOutcome> expectedOutcomes = new ArrayList<>();
    for (Result result : expected) {
      if (result instanceof Result.Rejection rejection) {
        expectedOutcomes.add(new Result.RowOutcome(rejection.reason(), 0));
      } else if (result instanceof Result.WalletEntry entry && entry.type() == EntryType.DEBIT) {
        expectedOutcomes.add(new Result.RowOutcome(null, entry.channelSequence()));
      }
    }
    assertThat(results)
        .containsOnlyOnce(new Result.RowOutcomes(getRequest(part), expectedOutcomes));
    assertThat(ledger.offerEntry(TestLedger.wrapRequest(rows.get(random.nextInt(rows.size())))))
        .isEqualTo(Admission.DUPLICATE);
  }

  /** Asserts that the request is rejected as a whole, and leaves its rows' ids unused. */
  private void assertRejected(Entry.Submission part, Reason reason) {
    assertThat(ledger.applyEntries(part))
        .containsExactly(new Result.Rejection(getRequest(part), reason));
    assertThat(ledger.offerEntry(part)).isEqualTo(Admission.DUPLICATE);
    for (Request row : getRequest(part).listRowRequests()) {
      assertThat(ledger.member.checkRequest(TestLedger.wrapRequest(row).request(), chain))
          .isNotEqualTo(Admission.DUPLICATE);
    }
  }

  @Test
  void appliesNoRowUnlessTheBalanceCoversAllRowsAndFees() {
    long amount = BALANCE / 2 - TestChain.FEE;
    assertRejected(
        ledger.createMultiTransfer(List.of(local, remote), amount + 1, false),
        Reason.INSUFFICIENT_FUNDS);
    assertRejected(
        ledger.createMultiTransfer(List.of(local, local), Long.MAX_VALUE / 2, false),
        Reason.AMOUNT_OVERFLOW);
    ledger.applyEntries(ledger.createMultiTransfer(List.of(local, remote), amount, false));
    assertThat(ledger.getBalance(payer)).isZero();
  }

  @Test
  void rowToAnUnknownLedgerNeedsNoBalance() {
    Address unknown = new Address(Integer.MAX_VALUE, payer.key());
    Entry.Submission part =
        ledger.createMultiTransfer(List.of(local, unknown), BALANCE - TestChain.FEE, false);
    assertThat(ledger.applyEntries(part))
        .contains(
            new Result.Rejection(
                getRequest(part).listRowRequests().getLast(), Reason.UNKNOWN_LEDGER));
    assertThat(ledger.getBalance(payer)).isZero();
  }

  @Test
  void rejectsAFeeAboveMaxFee() {
    List<Action.Row> rows = getRequest(createPart(local, 2)).listRows();
    assertRejected(
        ledger.createRequest(
            payer, new Action.MultiTransfer(rows, TestChain.FEE - 1, new UUID(0, 0), false)),
        Reason.FEE_TOO_HIGH);
  }

  @Test
  void atomicRequestIsRejectedForOneRow() {
    assertRejected(
        ledger.createMultiTransfer(List.of(local, remote, unopened), 5, true),
        Reason.UNKNOWN_RECIPIENT);
    assertThat(ledger.getBalance(payer)).isEqualTo(BALANCE);
  }

  @Test
  void requestsWithEqualRowsUnderOtherIdsBothApply() {
    ledger.applyEntries(
        ledger.createMultiTransfer(List.of(local, remote), 5, true),
        ledger.createMultiTransfer(List.of(local, remote), 5, true));
    assertThat(ledger.getBalance(local)).isEqualTo(BALANCE + 10);
  }

  @Test
  void usedRowIdMakesTheRequestInadmissible() {
    Entry.Submission part = createPart(local, 3);
    ledger.applyEntries(TestLedger.wrapRequest(getRequest(part).listRowRequests().getLast()));

    assertThat(ledger.offerEntry(part)).isEqualTo(Admission.ROW_ID_USED);
    Request other = getRequest(createPart(local, 1));
    ledger.applyEntries(
        TestLedger.wrapRequest(
            new Request(payer, getRequest(part).id(), other.expiry(), other.action())));
  }

  @Test
  void refusesRepeatedIdsAndInvalidRowCounts() {
    Action.Row row = new Action.Row(new UUID(5, 5), local, 1, "");
    UUID nonce = new UUID(0, 0);
    assertThatThrownBy(() -> new Action.MultiTransfer(List.of(row, row), 0, nonce, false))
        .hasMessageContaining("repeats id");
    assertThatThrownBy(
            () ->
                new Request(
                    payer, row.id(), 9, new Action.MultiTransfer(List.of(row), 0, nonce, false)))
        .hasMessageContaining("must differ");
    for (int rowCount : List.of(0, Limits.MAX_TRANSFER_ROWS + 1)) {
      assertThatThrownBy(() -> createPart(local, rowCount)).hasMessageContaining("expected 1..256");
    }
  }

  @Test
  void signingKeyCannotConsumeARecoveryIdInARow() {
    ledger.applyEntries(
        ledger.createRequest(payer, new Action.SetRecoveryKey(TestChain.createKey("recovery"))));
    Action.Row row = new Action.Row(WalletKeys.createRecoveryId(new UUID(0, 1)), local, 1, "");
    assertThat(
            ledger.offerEntry(
                ledger.createRequest(
                    payer, new Action.MultiTransfer(List.of(row), 9, row.id(), false))))
        .isEqualTo(Admission.UNAUTHORIZED);
  }

  @Test
  void isInvalidBeforeFormatFour() {
    ledger.format = 3;
    assertThat(ledger.offerEntry(createPart(local, 1))).isEqualTo(Admission.INVALID);
  }

  @Test
  void rowsCountTowardTheLimitsOfAnUpdateAndAChannel() {
    ledger.applyEntries(ledger.createTransfer(0, remote, 1));
    int partCount = Limits.MAX_UPDATE_ROWS / Limits.MAX_TRANSFER_ROWS;
    for (int update = 0;
        update < Limits.MAX_CHANNEL_BACKLOG / Limits.MAX_UPDATE_ROWS - 1;
        update++) {
      UpdateBuilder builder = ledger.beginUpdate();
      for (int part = 0; part < partCount; part++) {
        assertThat(builder.addEntry(createPart(remote, Limits.MAX_TRANSFER_ROWS)))
            .isEqualTo(Admission.APPLIED);
      }
      assertThat(builder.addEntry(createPart(local, 1))).isEqualTo(Admission.UPDATE_FULL);
      assertThat(builder.addEntry(ledger.createTransfer(0, local, 1))).isEqualTo(Admission.APPLIED);
      ledger.finishUpdate(builder);
    }
    ledger.applyEntries(
        Stream.generate(() -> createPart(remote, Limits.MAX_TRANSFER_ROWS))
            .limit(partCount - 1)
            .toArray(Entry[]::new));

    assertThat(ledger.offerEntry(createPart(remote, Limits.MAX_TRANSFER_ROWS)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    assertThat(ledger.offerEntry(createPart(remote, Limits.MAX_TRANSFER_ROWS - 1)))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void frozenDestinationOfOneRowDefersTheRequest() {
    ledger.applyEntries();
    chain.freezeEpoch(peer.id);
    assertThat(ledger.offerEntry(ledger.createMultiTransfer(List.of(local, remote), 5, false)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
  }

  @Test
  void rejectedRowsCountTowardTheQuota() {
    int savedCount = 0;
    while (ledger.offerEntry(createPart(unopened, Limits.MAX_TRANSFER_ROWS)) == Admission.APPLIED) {
      assertThat(++savedCount).isLessThanOrEqualTo(Quotas.FREE_RESULTS / Limits.MAX_TRANSFER_ROWS);
    }
    assertThat(savedCount).isEqualTo(Quotas.FREE_RESULTS / Limits.MAX_TRANSFER_ROWS);
    assertThat(
            ledger.offerEntry(
                ledger.createMultiTransfer(Collections.nCopies(17, local), BALANCE, false)))
        .isEqualTo(Admission.RATIONED);
    assertThat(ledger.member.checkEscalation(createPart(local, 17).request(), chain))
        .isEqualTo(Admission.RATIONED);
    assertThat(ledger.member.checkEscalation(createPart(local, 16).request(), chain))
        .isEqualTo(Admission.APPLIED);

    // The wallet's own slots, and then one debited row for each rejected one.
    assertThat(ledger.offerEntry(createPart(unopened, Quotas.WALLET_SLOTS)))
        .isEqualTo(Admission.APPLIED);
    assertThat(ledger.offerEntry(createPart(unopened, 2))).isEqualTo(Admission.RATIONED);
    assertThat(
            ledger.offerEntry(
                ledger.createMultiTransfer(List.of(unopened, unopened, local, remote), 1, false)))
        .isEqualTo(Admission.APPLIED);
  }

  @Test
  void estimateCoversTheLargestRequest() {
    List<Action.Row> rows =
        IntStream.range(0, Limits.MAX_TRANSFER_ROWS)
            .mapToObj(
                index ->
                    new Action.Row(
                        new UUID(9, index), remote, 1, "m".repeat(Limits.MAX_MEMO_BYTES)))
            .toList();
    Entry entry =
        ledger.createRequest(
            payer, local.key(), new Action.MultiTransfer(rows, 9, new UUID(0, 0), false));
    assertThat((long) Encoding.encodeValue(Entry.class, entry).length)
        .isLessThanOrEqualTo(EntryChecks.estimateBytes(entry));
  }
}
