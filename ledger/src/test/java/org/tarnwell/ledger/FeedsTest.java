package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.FeedLink;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;

final class FeedsTest {
  private static final int WALLET_COUNT = 6;
  private static final PublicKey VIEW_KEY = TestChain.createKey("view");

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, WALLET_COUNT, 1_000_000, 200);
  private final Map<PublicKey, List<Result.WalletEntry>> feeds = new HashMap<>();

  /** Applies one update, and adds the entries that its segments name to feeds. */
  private List<Result> applyEntries(Entry... entries) {
    List<Result> results = ledger.applyEntries(entries);
    for (Result result : results) {
      if (result instanceof Result.FeedSegment segment) {
        PublicKey key = segment.state().key();
        assertThat(segment.previous()).isEqualTo(computeState(key).head());
        assertThat(segment.resultIndexes()).hasSizeBetween(1, Limits.MAX_FEED_SEGMENT_ENTRIES);
        segment
            .resultIndexes()
            .forEach(index -> getFeed(key).add((Result.WalletEntry) results.get(index)));
        assertThat(segment.state()).isEqualTo(computeState(key));
      }
    }
    return results;
  }

  private List<Result.WalletEntry> getFeed(PublicKey key) {
    return feeds.computeIfAbsent(key, _ -> new ArrayList<>());
  }

  private FeedState computeState(PublicKey key) {
    Hash head = Hash.ZERO;
    for (Result.WalletEntry entry : getFeed(key)) {
      head =
          new FeedLink(head, entry.wallet(), entry.sequence(), entry.computeHash()).computeHash();
    }
    return new FeedState(key, getFeed(key).size(), head);
  }

  @Test
  void feedHoldsExactlyTheEntriesOfWalletsThatNameItsKey() {
    Random random = new Random(37);
    List<PublicKey> keys =
        IntStream.range(0, 3).mapToObj(index -> TestChain.createKey("view " + index)).toList();
    for (int update = 0; update < 30; update++) {
      Entry[] entries = new Entry[random.nextInt(120)];
      for (int index = 0; index < entries.length; index++) {
        int sender = random.nextInt(WALLET_COUNT);
        PublicKey key = keys.get(random.nextInt(keys.size()));
        Address wallet = ledger.getAddress(sender);
        entries[index] =
            switch (random.nextInt(30)) {
              case 0, 1 -> ledger.createRequest(wallet, new Action.AddViewKey(key));
              case 2 -> ledger.createRequest(wallet, new Action.RemoveViewKey(key));
              case 3 -> ledger.createRequest(wallet, new Action.SetSigningKey(wallet.key()));
              default ->
                  ledger.createTransfer(sender, ledger.getAddress(random.nextInt(WALLET_COUNT)), 1);
            };
      }
      applyEntries(entries);
      if (update % 7 == 0) {
        ledger.restoreMember();
      }
    }
    for (PublicKey key : keys) {
      assertThat(getFeed(key)).hasSizeGreaterThan(100).isEqualTo(listReadableEntries(key));
      FeedState state = ledger.member.findFeed(key);
      assertThat(state).isEqualTo(computeState(key));
      assertThat(ledger.member.getFeedPath(key).computeRoot(Hashing.hashRecord(state)))
          .isEqualTo(ledger.member.getHead().stateRoot());
    }
    assertThat(ledger.member.findTotalsProof(ledger.member.getHead())).isNotNull();
  }

  /** Derives from the histories alone the entries from each addition through its revocation. */
  private List<Result.WalletEntry> listReadableEntries(PublicKey key) {
    Map<PublicKey, Boolean> isNamed = new HashMap<>();
    List<Result.WalletEntry> entries = new ArrayList<>();
    for (Result result : ledger.results) {
      if (result instanceof Result.WalletEntry entry) {
        boolean namesKey = entry.counterparty() != null && entry.counterparty().key().equals(key);
        if (namesKey && entry.type() == EntryType.VIEW_KEY_ADDED) {
          isNamed.put(entry.wallet(), true);
        }
        if (isNamed.getOrDefault(entry.wallet(), false)) {
          entries.add(entry);
        }
        if (entry.type() == EntryType.SIGNING_KEY_SET
            || (namesKey && entry.type() == EntryType.VIEW_KEY_REMOVED)) {
          isNamed.put(entry.wallet(), false);
        }
      }
    }
    return entries;
  }

  /** Both additions of a key share their ids, so either can get the other's outcome. */
  @Test
  void outcomeShowsWhetherAnAddedKeyCoversTheLedger() {
    Address operator = ledger.getOperatorAddress();
    List<Action> additions =
        List.of(new Action.AddViewKey(VIEW_KEY), new Action.AddLedgerViewKey(VIEW_KEY));
    for (Action applied : additions) {
      Result outcome = applyEntries(ledger.createRequest(operator, applied)).getFirst();
      assertThat(additions)
          .filteredOn(
              action ->
                  OutcomeChecks.hasSameContent(
                      ledger.createRequest(operator, action).request().request(), outcome))
          .containsExactly(applied);
    }
  }

  @Test
  void operatorsKeyCoversTheLedgerUntilItIsRevoked() {
    Address operator = ledger.getOperatorAddress();
    Address customer = ledger.getAddress(0);
    Action addition = new Action.AddLedgerViewKey(VIEW_KEY);
    assertThat(applyEntries(ledger.createRequest(customer, addition)))
        .singleElement()
        .extracting(result -> ((Result.Rejection) result).reason())
        .isEqualTo(Reason.NOT_PERMITTED);

    applyEntries(ledger.createRequest(operator, addition));
    ledger.restoreMember();
    applyEntries(
        ledger.createTransfer(0, ledger.getAddress(1), 5),
        ledger.createRequest(customer, new Action.RemoveViewKey(VIEW_KEY)));
    assertThat(ledger.member.canRead(customer.key(), VIEW_KEY)).isTrue();

    applyEntries(ledger.createRequest(operator, new Action.RemoveViewKey(VIEW_KEY)));
    applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 5));
    assertThat(ledger.member.canRead(customer.key(), VIEW_KEY)).isFalse();
    assertThat(getFeed(VIEW_KEY))
        .extracting(Result.WalletEntry::type)
        .containsExactly(
            EntryType.VIEW_KEY_ADDED,
            EntryType.DEBIT,
            EntryType.CREDIT,
            EntryType.VIEW_KEY_REMOVED,
            EntryType.FEE,
            EntryType.VIEW_KEY_REMOVED);
  }

  @Test
  void anotherOperatorEndsTheLedgerViewKeys() {
    Address former = ledger.getOperatorAddress();
    applyEntries(ledger.createRequest(former, new Action.AddLedgerViewKey(VIEW_KEY)));
    chain.startEpoch(0);
    applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 5));
    applyEntries(ledger.createTransfer(0, former, 5));
    assertThat(getFeed(VIEW_KEY))
        .allMatch(entry -> entry.wallet().equals(former.key()))
        .extracting(Result.WalletEntry::type)
        .containsExactly(EntryType.VIEW_KEY_ADDED, EntryType.VIEW_KEY_REMOVED);
    assertThat(ledger.member.canRead(former.key(), VIEW_KEY)).isFalse();
    assertThat(ledger.member.canRead(ledger.getAddress(0).key(), VIEW_KEY)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void separateAccountKeyKeepsTheLedgerViewKeysUntilItAddsOne(int format) {
    ledger.format = format;
    Address former = ledger.getOperatorAddress();
    Address account = ledger.getAddress(5);
    applyEntries(ledger.createRequest(former, new Action.AddLedgerViewKey(VIEW_KEY)));
    chain.separateAccountKey(0, account.key());
    applyEntries();
    assertThat(ledger.member.canRead(account.key(), VIEW_KEY)).isEqualTo(format == 5);

    applyEntries(
        ledger.createRequest(account, new Action.AddLedgerViewKey(TestChain.createKey("next"))));
    assertThat(ledger.member.canRead(account.key(), VIEW_KEY)).isFalse();
    assertThat(getFeed(VIEW_KEY).getLast().type()).isEqualTo(EntryType.VIEW_KEY_REMOVED);
  }

  @Test
  void feedOfAnEarlierFormatsViewKeyStartsAtTheUpgrade() {
    ledger.format = 3;
    applyEntries(ledger.createRequest(ledger.getAddress(0), new Action.AddViewKey(VIEW_KEY)));
    Action addition = new Action.AddLedgerViewKey(VIEW_KEY);
    assertThat(ledger.offerEntry(ledger.createRequest(ledger.getOperatorAddress(), addition)))
        .isEqualTo(Admission.INVALID);
    assertThat(ledger.member.findFeed(VIEW_KEY)).isNull();
    ledger.format = LedgerState.NEWEST_FORMAT;
    applyEntries(ledger.createTransfer(0, ledger.getAddress(1), 5));
    assertThat(getFeed(VIEW_KEY)).extracting(Result.WalletEntry::sequence).containsExactly(2L);
  }

  /** Returns the number of feed links that one update of payments to wallet 1 computes. */
  private int countLinksOfAFullUpdate() {
    UpdateBuilder builder = ledger.beginUpdate();
    Admission admission;
    do {
      admission = builder.addEntry(ledger.createTransfer(0, ledger.getAddress(1), 1));
    } while (admission == Admission.APPLIED);
    assertThat(admission).isEqualTo(Admission.UPDATE_FULL);
    return builder.finishUpdate(List.of(), 0).results().stream()
        .mapToInt(
            result ->
                result instanceof Result.FeedSegment segment ? segment.resultIndexes().size() : 0)
        .sum();
  }

  /** With one view key on every wallet, a transfer has two links. */
  @Test
  void viewKeysDoNotMultiplyTheWorkOfAFullUpdate() {
    for (int index = 0; index < Limits.MAX_VIEW_KEYS; index++) {
      Action addition = new Action.AddViewKey(TestChain.createKey("view " + index));
      applyEntries(ledger.createRequest(ledger.getAddress(1), addition));
    }
    int linkCount = countLinksOfAFullUpdate();
    expectFailure(
        "view-keys-multiply-update-cost",
        () -> assertThat(linkCount).isLessThanOrEqualTo(4 * Limits.MAX_UPDATE_ENTRIES));
  }

  @Test
  void floodOfFeedsRefusesNoOtherWalletsViewKey() {
    int sharedCount = 4;
    ledger.operator.getState().feeds.sharedFeedCount = sharedCount;
    Address flooder = ledger.getAddress(0);
    for (int index = 0; index < sharedCount + Feeds.WALLET_FEEDS; index++) {
      ledger.member.getState().feeds.sharedFeedCount = sharedCount;
      PublicKey key = TestChain.createKey("view " + index);
      applyEntries(
          ledger.createRequest(flooder, new Action.AddViewKey(key)),
          ledger.createRequest(flooder, new Action.RemoveViewKey(key)),
          ledger.createTransfer(0, ledger.getAddress(1), 1));
      assertThat(getFeed(key)).hasSize(2);
      ledger.restoreMember();
    }
    ledger.member.getState().feeds.sharedFeedCount = sharedCount;
    Action addition = new Action.AddViewKey(VIEW_KEY);
    assertThat(applyEntries(ledger.createRequest(flooder, addition)).getFirst())
        .isInstanceOfSatisfying(
            Result.Rejection.class,
            rejection -> assertThat(rejection.reason()).isEqualTo(Reason.LEDGER_FULL));
    List<Result> results = applyEntries(ledger.createRequest(ledger.getAddress(1), addition));
    assertThat(results.getFirst()).isInstanceOf(Result.WalletEntry.class);

    PublicKey newKey = TestChain.createKey("new view");
    Address newcomer = ledger.getAddress(100);
    applyEntries(
        ledger.createRequest(newcomer, new Action.Open()),
        ledger.createRequest(newcomer, new Action.AddViewKey(newKey)));
    applyEntries(ledger.createRequest(flooder, new Action.AddViewKey(newKey)));
    assertThat(getFeed(newKey)).hasSize(2);
  }

  @Test
  void walletSetupUsesNoSharedQuota() {
    Address wallet = ledger.getAddress(100);
    applyEntries(
        ledger.createRequest(wallet, new Action.Open()),
        ledger.createRequest(wallet, new Action.SetRecoveryKey(TestChain.createKey("recovery"))),
        ledger.createRequest(wallet, new Action.AddViewKey(VIEW_KEY)));
    assertThat(ledger.member.getState().quotas.unpaidResultCount).isZero();
    applyEntries(ledger.createRequest(wallet, new Action.RemoveViewKey(VIEW_KEY)));
    assertThat(ledger.member.getState().quotas.unpaidResultCount).isOne();
  }
}
