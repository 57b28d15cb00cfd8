package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.WalletState;

/** Random traffic, deliveries, stale anchors, takeovers and restores over several ledgers. */
final class NetworkPropertyTest {
  private static final int LEDGER_COUNT = 4;
  private static final int WALLET_COUNT = 9;
  private static final long OPENING_BALANCE = 2000;

  private final TestChain chain = new TestChain();
  private final List<TestLedger> ledgers = new ArrayList<>();
  private final Set<UUID> voidCreditIds = new HashSet<>();
  private SplittableRandom random;
  private long supply;
  private long voidWithdrawalAmount;

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  static IntStream listLossSeeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void conservesValueAndCompletesEveryTransfer(int seed) {
    createNetwork(seed);
    for (int step = 0; step < 400; step++) {
      TestLedger ledger = chooseElement(ledgers);
      runRandomStep(ledger);
      assertSolvent(ledger);
    }
    settleNetwork();
    assertConserved();
  }

  /** Losses overlap: both ends of a channel lose updates, also during and after its repair. */
  @ParameterizedTest
  @MethodSource("listLossSeeds")
  void conservesValueAndCompletesEveryTransferAfterLosses(int seed) {
    createNetwork(seed);
    for (int step = 0; step < 500; step++) {
      TestLedger ledger = chooseElement(ledgers);
      if (step > 50 && random.nextInt(40) == 0) {
        loseUpdates(ledger);
      } else if (random.nextInt(3) == 0
          && ledger.operator.getHeadId().epoch() == chain.getCurrentEpoch(ledger.id)) {
        repairChannel(ledger, chooseElement(ledgers));
      }
      runRandomStep(ledger);
    }
    chain.advanceBlocks(1);
    for (TestLedger ledger : ledgers) {
      PublicKey provider = chain.getOperatorKey(ledger.id);
      chain.addEvent(ledger.id, VaultEvent.Kind.ADD_LIQUIDITY, 100_000, provider, null);
      supply += 100_000;
      ledger.applyEntries();
    }
    for (TestLedger ledger : ledgers) {
      for (TestLedger peer : ledgers) {
        repairChannel(ledger, peer);
      }
      assertThat(ledger.operator.listHeldPeers()).isEmpty();
      assertThat(ledger.operator.getDeficit()).isZero();
    }
    settleNetwork();
    assertConserved();
    assertThat(ledgers.stream().flatMap(ledger -> ledger.results.stream()))
        .as("refunds of completed payments")
        .filteredOn(
            result ->
                result instanceof Result.WalletEntry entry
                    && entry.type() == EntryType.REFUND
                    && voidCreditIds.contains(entry.id()))
        .isEmpty();
  }

  /** The vault has paid every withdrawal. The chain lists each void one once. */
  private void loseUpdates(TestLedger ledger) {
    List<Result> oldResults = List.copyOf(ledger.results);
    ledger.rollBackTo(Math.max(2, ledger.updates.size() - random.nextInt(40)));
    chain.declareBase(ledger.id);
    for (Result result : oldResults.subList(ledger.results.size(), oldResults.size())) {
      if (result instanceof Result.WalletEntry entry && entry.isPayableWithdrawal()) {
        chain.addEvent(TestRepairs.createWithdrawalEvent(entry));
        voidWithdrawalAmount += entry.amount();
      } else if (result instanceof Result.WalletEntry entry && entry.type() == EntryType.CREDIT) {
        voidCreditIds.add(entry.id());
      }
    }
  }

  private void repairChannel(TestLedger ledger, TestLedger peer) {
    if (ledger.operator.listRepairingPeers().contains(peer.id)) {
      TestRepairs.repairChannel(ledger, peer);
    }
  }

  private void createNetwork(int seed) {
    random = new SplittableRandom(seed);
    for (int id = 0; id < LEDGER_COUNT; id++) {
      long liquidity = id * 400L;
      ledgers.add(new TestLedger(id, chain, WALLET_COUNT, OPENING_BALANCE, liquidity));
      supply += WALLET_COUNT * OPENING_BALANCE + liquidity;
    }
    ledgers.forEach(TestLedger::applyEntries);
  }

  private void runRandomStep(TestLedger ledger) {
    switch (random.nextInt(10)) {
      case 0, 1 -> createBlock(ledger);
      case 2 -> restoreMember(ledger);
      default -> runRandomUpdate(ledger);
    }
  }

  private void assertConserved() {
    long total = 0;
    long withdrawn = 0;
    long paidAmount = voidWithdrawalAmount;
    for (TestLedger ledger : ledgers) {
      Totals totals = ledger.operator.getTotals();
      assertThat(ledger.operator.listRepairingPeers()).isEmpty();
      assertThat(totals.pendingOutbound()).isZero();
      assertThat(totals.netPosition()).isZero();
      assertThat(totals.reserves() + totals.withdrawn())
          .isEqualTo(chain.vaults.get(ledger.id).balance());
      total += totals.reserves() + totals.withdrawn();
      withdrawn += totals.withdrawn();
      for (Result result : ledger.results) {
        if (result instanceof Result.WalletEntry entry && entry.isPayableWithdrawal()) {
          paidAmount += entry.amount();
        }
      }
      assertHistoriesMatchState(ledger);
      assertReplayMatches(ledger);
      for (TestLedger peer : ledgers) {
        if (peer.id != ledger.id) {
          ChannelHistoryAssertions.assertLogYieldsMessages(ledger, peer.id);
        }
      }
    }
    UndoAssertions.assertRandomUndos(chooseElement(ledgers).updates, chain, random);
    assertThat(chain.poolBalance).isZero();
    assertThat(total).isEqualTo(supply);
    assertThat(withdrawn).isEqualTo(paidAmount);
    assertEachDebitHasOneOutcome();
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Address chooseAddress(TestLedger ledger) {
    return ledger.getAddress(random.nextInt(WALLET_COUNT + 3));
  }

  private void createBlock(TestLedger ledger) {
    chain.advanceBlocks(1);
    chain.anchorHeader(chooseElement(ledger.updates).header());
    chain.anchorHeader(chooseElement(ledgers).operator.getHead());
    long amount = random.nextLong(1, 300);
    PublicKey key = chooseAddress(ledger).key();
    switch (random.nextInt(8)) {
      case 0 -> {
        chain.addEvent(ledger.id, VaultEvent.Kind.DEPOSIT, amount, key, key);
        supply += amount;
      }
      case 1, 2 -> {
        chain.addEvent(ledger.id, VaultEvent.Kind.ADD_LIQUIDITY, amount, key, null);
        supply += amount;
      }
      case 3 -> {
        PublicKey deposed = chain.getOperatorKey(ledger.id);
        chain.addEvent(ledger.id, VaultEvent.Kind.FORFEIT_LIQUIDITY, 0, deposed, null);
        chain.freezeEpoch(ledger.id);
        chain.startEpoch(ledger.id);
      }
      default -> {}
    }
  }

  private void restoreMember(TestLedger ledger) {
    List<Bytes> snapshot = ledger.operator.createSnapshot();
    assertThat(ledger.member.createSnapshot()).isEqualTo(snapshot);
    ledger.member = Ledger.restoreLedger(ledger.operator.getHead(), snapshot);
  }

  private void runRandomUpdate(TestLedger ledger) {
    UpdateBuilder builder = ledger.beginUpdate();
    for (int count = random.nextInt(10); count > 0; count--) {
      TestLedger peer = chooseElement(ledgers);
      List<ResultProof> proofs = peer.headProofs.get(ledger.id);
      if (proofs != null && random.nextInt(3) == 0) {
        ResultProof proof = random.nextBoolean() ? proofs.getLast() : chooseElement(proofs);
        Entry.Delivery delivery = peer.createDelivery(ledger, proof);
        boolean isDeliverable = ledger.operator.isDeliverable(delivery, chain);
        boolean isApplicable =
            isDeliverable && !DeliveryRules.awaitsRepair(ledger.operator.getState(), delivery);
        assertThat(builder.addEntry(delivery) == Admission.APPLIED).isEqualTo(isApplicable);
      } else {
        Entry.Submission request = createRandomRequest(ledger, peer);
        if (RepairRules.awaitsRepair(ledger.operator.getState(), request.request().request())) {
          assertThat(builder.addEntry(request)).isEqualTo(Admission.DESTINATION_UNAVAILABLE);
        } else {
          assertThat(builder.addEntry(request)).isEqualTo(Admission.APPLIED);
          assertThat(builder.addEntry(request)).isEqualTo(Admission.DUPLICATE);
        }
      }
    }
    for (int source : ledger.operator.listDueAcknowledgements(random.nextInt(2))) {
      assertThat(builder.addEntry(new Entry.Acknowledge(source))).isEqualTo(Admission.APPLIED);
    }
    ledger.finishUpdate(builder);
  }

  private Entry.Submission createRandomRequest(TestLedger ledger, TestLedger peer) {
    long amount = random.nextLong(1, 300);
    Address signer = random.nextInt(6) == 0 ? ledger.getOperatorAddress() : chooseAddress(ledger);
    Action action =
        switch (random.nextInt(16)) {
          case 0 -> new Action.Open();
          case 1 -> new Action.Withdraw(signer.key(), amount);
          case 2, 3 -> new Action.Enroll(chooseAddress(ledger).key(), amount % 5);
          case 4 -> new Action.ReleaseLiquidity(amount);
          case 5, 6 -> createRandomMultiTransfer();
          default -> new Action.Transfer(chooseAddress(peer), amount, TestChain.FEE, "é");
        };
    return ledger.createRequest(signer, action);
  }

  private Action createRandomMultiTransfer() {
    List<Action.Row> rows =
        Stream.generate(
                () ->
                    new Action.Row(
                        new UUID(random.nextLong() & ~0xf000, 1),
                        chooseAddress(chooseElement(ledgers)),
                        random.nextLong(1, 100),
                        "é"))
            .limit(random.nextInt(1, 7))
            .toList();
    return new Action.MultiTransfer(rows, TestChain.FEE, new UUID(0, 0), random.nextBoolean());
  }

  /** Relies on the backstop for acknowledgements. */
  private void settleNetwork() {
    for (int round = 0; round < 6; round++) {
      chain.advanceBlocks(AcknowledgementPolicy.BACKSTOP_BLOCKS);
      ledgers.forEach(ledger -> chain.anchorHead(ledger.operator.getHead()));
      ledgers.forEach(TestLedger::applyEntries);
      for (TestLedger source : ledgers) {
        for (int destination : source.headProofs.keySet()) {
          ledgers.get(destination).offerEntry(source.createDelivery(ledgers.get(destination)));
        }
      }
    }
  }

  private void assertSolvent(TestLedger ledger) {
    Totals totals = ledger.operator.getTotals();
    assertThat(totals.getHeadroom()).isNotNegative();
    assertThat(totals.netPosition()).isNotNegative();
    assertThat(totals.reserves() + totals.withdrawn())
        .isLessThanOrEqualTo(chain.vaults.get(ledger.id).balance());
  }

  private static void assertHistoriesMatchState(TestLedger ledger) {
    Map<PublicKey, WalletState> expected = new HashMap<>();
    for (int index = 0; index < WALLET_COUNT; index++) {
      PublicKey key = ledger.getAddress(index).key();
      expected.put(key, new WalletState(key, OPENING_BALANCE, 0, Hash.ZERO));
    }
    for (Result result : ledger.results) {
      if (result instanceof Result.WalletEntry entry) {
        PublicKey key = entry.wallet();
        WalletState old = expected.getOrDefault(key, new WalletState(key, 0, 0, Hash.ZERO));
        long change = (entry.amount() + entry.fee()) * (entry.type().isOutflow() ? -1 : 1);
        assertThat(entry.previous()).isEqualTo(old.head());
        assertThat(entry.balance()).isEqualTo(old.balance() + change).isNotNegative();
        boolean awaitsFunds =
            entry.balance() == 0 && (old.awaitsFunds() || entry.type() == EntryType.OPEN);
        expected.put(
            key,
            new WalletState(
                key,
                entry.balance(),
                old.sequence() + 1,
                entry.computeLinkHash(),
                null,
                awaitsFunds));
      }
    }
    // A wallet without an entry has a salt as its head.
    expected.replaceAll(
        (key, wallet) ->
            wallet.sequence() > 0
                ? wallet
                : new WalletState(
                    key, wallet.balance(), 0, ledger.operator.findWallet(key).head()));
    for (WalletState wallet : expected.values()) {
      assertThat(ledger.member.getWalletPath(wallet.key()).computeRoot(Hashing.hashRecord(wallet)))
          .isEqualTo(ledger.operator.getHead().stateRoot());
    }
    assertThat(expected.values().stream().mapToLong(WalletState::balance).sum())
        .isEqualTo(ledger.operator.getTotals().balances());
  }

  /** The chain now holds records newer than every update, which must not matter. */
  private void assertReplayMatches(TestLedger ledger) {
    Ledger replica = Ledger.createEmpty(ledger.id);
    for (Update update : ledger.updates) {
      Update pruned =
          new Update(update.header(), update.signature(), update.body().pruneEvidence());
      assertThat(pruned.hasMatchingCore()).isTrue();
      replica.executeUpdate(pruned, chain);
    }
    assertThat(replica.getHeadId()).isEqualTo(ledger.operator.getHeadId());
  }

  private void assertEachDebitHasOneOutcome() {
    Map<EntryType, List<String>> transfers = new EnumMap<>(EntryType.class);
    for (TestLedger ledger : ledgers) {
      for (Result result : ledger.results) {
        if (result instanceof Result.WalletEntry entry && entry.channelSequence() > 0) {
          transfers
              .computeIfAbsent(entry.type(), _ -> new ArrayList<>())
              .add(entry.id() + " " + entry.amount());
        }
      }
    }
    assertThat(transfers).containsOnlyKeys(EntryType.DEBIT, EntryType.CREDIT, EntryType.REFUND);
    List<String> outcomes = new ArrayList<>(transfers.get(EntryType.CREDIT));
    outcomes.addAll(transfers.get(EntryType.REFUND));
    assertThat(outcomes.stream().sorted().toList())
        .isEqualTo(transfers.get(EntryType.DEBIT).stream().sorted().toList());
  }
}
