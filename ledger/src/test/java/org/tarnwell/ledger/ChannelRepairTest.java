package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.ledger.TestChain.FEE;
import static org.tarnwell.ledger.TestRepairs.createCursorStep;
import static org.tarnwell.ledger.TestRepairs.readCursor;
import static org.tarnwell.ledger.TestRepairs.repairChannel;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;

/** A ledger loses its newest updates, which its peer or its vault has acted on. */
final class ChannelRepairTest {
  private static final long BALANCE = 100_000;
  private static final long LIQUIDITY = 50_000;

  private final TestChain chain = new TestChain();
  private final TestLedger ledger = new TestLedger(0, chain, 2, BALANCE, LIQUIDITY);
  private final TestLedger peer = new TestLedger(1, chain, 2, BALANCE, LIQUIDITY);
  private final Address payer = ledger.getAddress(0);
  private final Address neighbor = ledger.getAddress(1);
  private final Address payee = peer.getAddress(0);
  private final Address voidOperator = ledger.getOperatorAddress();
  private long baseHeight;

  @BeforeEach
  void commitBase() {
    ledger.applyEntries();
    peer.applyEntries();
    baseHeight = ledger.updates.size();
  }

  @Test
  void repeatsOnlyTheDebitsThatThePeerProcessed() {
    Entry.Submission processed = ledger.createTransfer(0, payee, 5);
    Entry.Submission unprocessed = ledger.createTransfer(0, payee, 70);
    ledger.applyEntries(processed);
    ledger.applyEntries(unprocessed);
    Entry.Delivery whole = ledger.createDelivery(peer);
    List<Hash> laterMessages = List.of(Hashing.hashRecord(whole.messages().getLast()));
    peer.applyEntries(
        new Entry.Delivery(whole.messages().subList(0, 1), whole.proof(), laterMessages));
    resumeAtBase();

    ChannelCursor cursor = readCursor(ledger, peer);
    ledger.applyEntries(
        new Entry.ChannelRepair(
            peer.id, new RepairStep.Cursor(cursor, List.of(), whole.proof(), laterMessages)));
    ledger.applyEntries(
        ledger.operator.findRepairStep(TestRepairs.createPlan(ledger, peer), chain));

    assertThat(ledger.getBalance(payer)).isEqualTo(BALANCE - 5 - FEE);
    assertThat(ledger.offerEntry(processed)).isEqualTo(Admission.DUPLICATE);
    ledger.applyEntries(ledger.createTransfer(0, payee, 9));
    deliverMessages(ledger, peer);
    assertThat(peer.getBalance(payee)).isEqualTo(BALANCE + 5 + 9);
  }

  @Test
  void repeatsAcknowledgedCreditsAndKeepsTheVoidRefusals() {
    Address opened = ledger.getAddress(7);
    RequestTerms terms = new RequestTerms(ledger.clockMillis / 1000 + 600, new UUID(1, 1));
    Action payRequest = new Action.Transfer(opened, 5, FEE, "", terms);
    peer.applyEntries(peer.createTransfer(0, opened, 30));
    deliverMessages(peer, ledger);
    ledger.applyEntries(ledger.createRequest(opened, new Action.Open()));
    peer.applyEntries(peer.createRequest(payee, payRequest));
    deliverMessages(peer, ledger);
    ledger.applyEntries(new Entry.Acknowledge(peer.id));
    deliverMessages(ledger, peer);
    resumeAtBase();

    repairChannel(ledger, peer);

    assertThat(ledger.getBalance(opened)).isEqualTo(5);
    assertThat(peer.getBalance(payee)).isEqualTo(BALANCE - 5 - FEE);
    assertThat(ledger.results).contains(new Result.Refusal(peer.id, 1, Reason.UNKNOWN_RECIPIENT));
    assertRejected(ledger.createRequest(payer, payRequest), Reason.ALREADY_PAID);
  }

  @Test
  void requestWhosePaymentIsLostTakesNoSecondPayment() {
    TestLedger third = new TestLedger(2, chain, 2, BALANCE, LIQUIDITY);
    third.applyEntries();
    RequestTerms terms = new RequestTerms(ledger.clockMillis / 1000 + 6000, new UUID(1, 1));
    Action payRequest = new Action.Transfer(neighbor, 5, FEE, "", terms);
    peer.applyEntries(peer.createRequest(payee, payRequest));
    deliverMessages(peer, ledger);
    ledger.applyEntries(new Entry.Acknowledge(peer.id));
    deliverMessages(ledger, peer);
    resumeAtBase();
    repairChannel(ledger, third);
    chain.advanceBlocks(HeldChannels.SPENDING_DELAY_BLOCKS);
    third.applyEntries(third.createRequest(third.getAddress(0), payRequest));
    third.applyEntries(third.createTransfer(1, neighbor, 20));

    deliverMessages(third, ledger);
    assertThat(ledger.results).contains(new Result.Refusal(third.id, 1, Reason.LEDGER_FULL));
    deliverMessages(ledger, third);
    assertThat(third.getBalance(third.getAddress(0))).isEqualTo(BALANCE);
    assertRejected(ledger.createRequest(payer, payRequest), Reason.LEDGER_FULL);

    repairChannel(ledger, peer);
    assertRejected(ledger.createRequest(payer, payRequest), Reason.ALREADY_PAID);
    assertThat(ledger.getBalance(neighbor)).isEqualTo(BALANCE + 5 + 20);
    RequestTerms otherTerms = new RequestTerms(ledger.clockMillis / 1000 + 6000, new UUID(1, 2));
    third.applyEntries(
        third.createRequest(
            third.getAddress(0), new Action.Transfer(neighbor, 7, FEE, "", otherTerms)));
    deliverMessages(third, ledger);
    assertThat(ledger.getBalance(neighbor)).isEqualTo(BALANCE + 5 + 20 + 7);
  }

  @Test
  void heldChannelProcessesAndQueuesNoMessage() {
    peer.applyEntries(peer.createTransfer(0, payer, 5));
    deliverMessages(peer, ledger);
    baseHeight = ledger.updates.size();
    peer.applyEntries(peer.createTransfer(0, payer, 6));
    resumeAtBase();
    assertThat(ledger.offerEntry(ledger.createTransfer(0, neighbor, 1)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    chain.advanceBlocks(AcknowledgementPolicy.BACKSTOP_BLOCKS);

    assertThat(ledger.offerEntry(ledger.createTransfer(0, neighbor, 1)))
        .isEqualTo(Admission.APPLIED);
    assertThat(ledger.offerEntry(ledger.createTransfer(0, payee, 1)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    assertThat(ledger.offerEntry(peer.createDelivery(ledger))).isEqualTo(Admission.DEFERRED);
    assertThat(ledger.offerEntry(new Entry.Acknowledge(peer.id))).isEqualTo(Admission.DUPLICATE);
    assertThat(ledger.operator.listDueAcknowledgements(1)).isEmpty();
    assertThat(ledger.operator.getOutboundSequence(peer.id)).isZero();

    ledger.applyEntries(createCursorStep(readCursor(ledger, peer), null));
    assertThat(ledger.offerEntry(peer.createDelivery(ledger))).isEqualTo(Admission.APPLIED);
  }

  @Test
  void firstUpdateCannotPrecedeTheDeclaration() {
    long oldHeight = chain.getHeight();
    chain.declareBase(ledger.id);
    Ledger dishonest =
        Ledger.restoreLedger(ledger.operator.getHead(), ledger.operator.createSnapshot());
    UpdateStart start =
        new UpdateStart(
            2,
            oldHeight,
            ledger.clockMillis,
            ledger.salt,
            0,
            chain.findBlockHash(oldHeight),
            false);
    Execution early = new UpdateBuilder(dishonest, start, chain, true).finishUpdate(List.of(), 0);

    assertThatThrownBy(
            () ->
                ledger.member.executeUpdate(
                    new Update(early.header(), TestLedger.NO_SIGNATURE, early.body()), chain))
        .hasMessageContaining("precedes a declared base");
    ledger
        .operator
        .beginUpdate(2, oldHeight, ledger.clockMillis, ledger.salt, chain)
        .finishUpdate(List.of(), 0);
    assertThat(ledger.operator.listHeldPeers()).containsExactly(peer.id);
  }

  @Test
  void refundRepaysTheAdvanceForADebitWhoseFundingIsLost() {
    ledger.applyEntries(
        ledger.createTransfer(1, payer, 1000),
        ledger.createTransfer(0, peer.getAddress(7), BALANCE + 900));
    deliverMessages(ledger, peer);
    resumeAtBase();

    repairChannel(ledger, peer);

    assertThat(ledger.getBalance(payer)).isZero();
    assertThat(ledger.operator.getOwedAmount(payer.key())).isEqualTo(900 + FEE);
    assertRejected(
        ledger.createRequest(voidOperator, new Action.ReleaseLiquidity(LIQUIDITY - 900)),
        Reason.INSUFFICIENT_FUNDS);
    ledger.restoreMember();
    deliverMessages(peer, ledger);
    assertThat(ledger.getBalance(payer)).isEqualTo(BALANCE);
    assertThat(ledger.operator.getOwedAmount(payer.key())).isZero();
    assertThat(ledger.operator.getLiquidity(voidOperator.key())).isEqualTo(LIQUIDITY);
    assertThat(listEntries())
        .extracting(Result.WalletEntry::type)
        .containsExactly(
            EntryType.DEPOSIT, EntryType.DEBIT, EntryType.REFUND, EntryType.WITHDRAWAL);
    assertThat(listEntries()).noneMatch(Result.Posting::isPayableWithdrawal);
  }

  @Test
  void repairWaitsForLiquidityThatCoversTheShortfall() {
    ledger.applyEntries(
        ledger.createTransfer(0, payee, 5),
        ledger.createTransfer(1, payer, 90_000),
        ledger.createTransfer(0, payee, 180_000));
    deliverMessages(ledger, peer);
    resumeAtBase();

    repairChannel(ledger, peer);
    assertThat(ledger.operator.isChannelHeld(peer.id)).isTrue();
    assertThat(ledger.getBalance(payer)).isEqualTo(BALANCE - 5 - FEE);

    chain.advanceBlocks(Limits.ENDED_EPOCH_BLOCKS + 1);
    addLiquidity(LIQUIDITY);
    ledger.applyEntries(
        ledger.operator.findRepairStep(TestRepairs.createPlan(ledger, peer), chain));
    assertThat(ledger.operator.listHeldPeers()).isEmpty();
    assertThat(ledger.operator.getOwedAmount(payer.key())).isEqualTo(80_005 + 2 * FEE);
  }

  /** The credit of 60,000 is void on both ledgers, while a verified plan still lists it. */
  @Test
  void targetDoesNotOutliveALossOfThePeer() {
    Address funded = ledger.getAddress(7);
    addLiquidity(LIQUIDITY);
    baseHeight = ledger.updates.size();
    long peerBaseHeight = peer.updates.size();
    ledger.applyEntries(
        ledger.createTransfer(1, payer, 90_000),
        ledger.createRequest(payer, new Action.Withdraw(payer.key(), 190_000)));
    Result.WalletEntry paid = listEntries().getLast();
    ledger.applyEntries(ledger.createRequest(funded, new Action.Open()));
    peer.applyEntries(peer.createTransfer(0, funded, 60_000));
    deliverMessages(peer, ledger);
    ledger.applyEntries(new Entry.Acknowledge(peer.id));
    deliverMessages(ledger, peer);
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    chain.addEvent(TestRepairs.createWithdrawalEvent(paid));
    ledger.applyEntries();
    repairChannel(ledger, peer);
    assertThat(ledger.operator.findRepairTarget(peer.id)).isNotNull();

    peer.rollBackTo(peerBaseHeight);
    chain.declareBase(peer.id);
    peer.applyEntries();
    repairChannel(peer, ledger);
    addLiquidity(LIQUIDITY);
    repairChannel(ledger, peer);

    assertThat(peer.getBalance(payee)).isEqualTo(BALANCE);
    assertThat(ledger.operator.findWallet(funded.key())).isNull();
    peer.applyEntries(peer.createTransfer(0, neighbor, 9));
    deliverMessages(peer, ledger);
    assertThat(ledger.getBalance(neighbor)).isEqualTo(BALANCE + 9);
  }

  @Test
  void laterEpochOfThePeerConfirmsTheTargetWithoutAProof() {
    ChannelMessage debit = loseProcessedDebit();
    TestRepairs.applyCursor(ledger, peer);
    chain.advanceBlocks(Limits.ENDED_EPOCH_BLOCKS + 1);
    chain.freezeEpoch(peer.id);
    chain.startEpoch(peer.id);
    Entry messages =
        new Entry.ChannelRepair(peer.id, new RepairStep.Messages(List.of(debit), List.of()));
    assertThat(ledger.offerEntry(messages)).isEqualTo(Admission.DEFERRED);

    Entry cursor = createCursorStep(readCursor(ledger, peer), null);
    ledger.applyEntries(cursor);

    assertThat(ledger.offerEntry(cursor)).isEqualTo(Admission.DUPLICATE);
    assertThat(ledger.offerEntry(messages)).isEqualTo(Admission.APPLIED);
  }

  @Test
  void deficitOfAPaidWithdrawalStopsOutflowsUntilItIsCovered() {
    ledger.applyEntries(ledger.createTransfer(1, payer, 90_000));
    Entry.Submission withdrawal =
        ledger.createRequest(payer, new Action.Withdraw(payer.key(), 190_000));
    Result.WalletEntry paid = (Result.WalletEntry) ledger.applyEntries(withdrawal).getFirst();
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    chain.addEvent(TestRepairs.createWithdrawalEvent(paid));
    ledger.applyEntries();
    repairChannel(ledger, peer);

    assertThat(ledger.getBalance(payer)).isZero();
    assertThat(listEntries()).noneMatch(Result.Posting::isPayableWithdrawal);
    assertThat(ledger.operator.getDeficit()).isEqualTo(40_000);
    assertThat(ledger.offerEntry(withdrawal)).isEqualTo(Admission.DUPLICATE);
    ledger.restoreMember();
    Entry.Submission later = ledger.createRequest(neighbor, new Action.Withdraw(payer.key(), 1));
    assertThat(ledger.offerEntry(later)).isEqualTo(Admission.DESTINATION_UNAVAILABLE);
    assertThat(ledger.offerEntry(ledger.createTransfer(1, payee, 1)))
        .isEqualTo(Admission.DESTINATION_UNAVAILABLE);

    ledger.applyEntries(ledger.createTransfer(1, payer, 30_000));
    assertThat(ledger.operator.getDeficit()).isEqualTo(10_000);
    addLiquidity(10_000);
    assertThat(ledger.operator.getTotals().reserves())
        .isEqualTo(chain.vaults.get(ledger.id).balance() - 190_000);
    assertThat(ledger.offerEntry(later)).isEqualTo(Admission.APPLIED);
  }

  @Test
  void repeatsALongHistoryInParts() {
    int roundCount = 5;
    int transferCount = 4000;
    for (int round = 0; round < roundCount; round++) {
      ledger.applyEntries(
          Stream.generate(() -> ledger.createTransfer(0, payee, 1))
              .limit(transferCount)
              .toArray(Entry[]::new));
      deliverMessages(ledger, peer);
      peer.applyEntries(
          Stream.generate(() -> peer.createTransfer(0, neighbor, 1))
              .limit(transferCount)
              .toArray(Entry[]::new));
      deliverMessages(peer, ledger);
    }
    ledger.applyEntries(new Entry.Acknowledge(peer.id));
    deliverMessages(ledger, peer);
    resumeAtBase();
    TestRepairs.applyCursor(ledger, peer);
    List<ChannelMessage> sent = TestRepairs.listMessages(peer.receivedMessages, ledger.id);
    List<Hash> hashes =
        sent.subList(0, RepairRules.PART_MESSAGES).stream().map(Hashing::hashRecord).toList();
    assertInvalid(new RepairStep.Checkpoint(true, Hash.ZERO, hashes));
    assertInvalid(new RepairStep.Messages(sent, List.of()));

    repairChannel(ledger, peer);

    assertThat(ledger.operator.listHeldPeers()).isEmpty();
    assertThat(ledger.getBalance(payer))
        .isEqualTo(BALANCE - roundCount * transferCount * (1 + FEE));
    assertThat(ledger.getBalance(neighbor)).isEqualTo(BALANCE + roundCount * transferCount);
  }

  @Test
  void refusesMessagesThatDoNotLeadToTheCursor() {
    ChannelMessage debit = loseProcessedDebit();
    assertInvalid(new RepairStep.Messages(List.of(debit), List.of()));
    TestRepairs.applyCursor(ledger, peer);
    ChannelMessage forged = new ChannelMessage(1, 0, createCredit(payer, payee, 500));

    assertInvalid(new RepairStep.Messages(List.of(forged), List.of()));
    assertInvalid(
        new RepairStep.Messages(
            List.of(debit, new ChannelMessage(2, 0, forged.payload())), List.of()));
    assertInvalid(new RepairStep.Messages(List.of(debit), List.of(forged)));
    assertThat(
            ledger.operator.createRepairPlan(peer.id, List.of(forged), List.of()).verifyMessages(9))
        .isEqualTo(RepairPlan.Status.INVALID);

    Entry repair =
        new Entry.ChannelRepair(peer.id, new RepairStep.Messages(List.of(debit), List.of()));
    assertThat(ledger.offerEntry(repair)).isEqualTo(Admission.APPLIED);
    assertThat(ledger.offerEntry(repair)).isEqualTo(Admission.DUPLICATE);
  }

  @Test
  void refusesACursorWithInventedDebits() {
    loseProcessedDebit();
    Hash forgedHead =
        Channel.extendHead(Hash.ZERO, new ChannelMessage(1, 0, createCredit(payer, payee, 500)));
    ChannelCursor forged =
        new ChannelCursor(peer.id, 1, ledger.id, chain.getHeight(), 1, forgedHead, 0, Hash.ZERO, 0);
    ResultProof proof = TestRepairs.findNewestProof(ledger, peer);
    TestRepairs.approveHead(ledger, readCursor(ledger, peer));

    assertInvalid(createCursorStep(forged, null).step());
    assertInvalid(createCursorStep(forged, proof).step());
    assertInvalid(
        createCursorStep(
                forged,
                new ResultProof(
                    new Result.ChannelHead(peer.id, 1, forgedHead), proof.path(), proof.header()))
            .step());
  }

  @Test
  void refusesAStaleCursor() {
    ChannelCursor beforeLoss = peer.operator.getCursor(ledger.id, 1, chain.getHeight());
    loseProcessedDebit();
    assertInvalid(createCursorStep(beforeLoss, null).step());

    Entry.ChannelRepair current =
        createCursorStep(readCursor(ledger, peer), TestRepairs.findNewestProof(ledger, peer));
    assertThat(ledger.operator.checkRepair(current, chain)).isEqualTo(Admission.APPLIED);
    chain.advanceBlocks(1);
    chain.freezeEpoch(peer.id);
    assertInvalid(current.step());
  }

  @Test
  void lateVoidCertificateNeedsTheAdministratorsApproval() {
    loseProcessedDebit();
    ChannelCursor cursor = readCursor(ledger, peer);
    Entry.ChannelRepair repair =
        createCursorStep(cursor, TestRepairs.findNewestProof(ledger, peer));
    chain.advanceBlocks(Limits.ENDED_EPOCH_BLOCKS);
    assertThat(ledger.operator.checkRepair(repair, chain)).isEqualTo(Admission.APPLIED);
    chain.advanceBlocks(1);
    assertInvalid(repair.step());

    TestRepairs.approveHead(ledger, cursor);

    assertThat(ledger.offerEntry(createCursorStep(cursor, null))).isEqualTo(Admission.APPLIED);
  }

  @Test
  void peerThatAnswersLateNeedsNoApproval() {
    loseProcessedDebit();
    chain.advanceBlocks(Limits.ENDED_EPOCH_BLOCKS + 1);

    Admission admission =
        ledger.offerEntry(
            createCursorStep(readCursor(ledger, peer), TestRepairs.findNewestProof(ledger, peer)));

    expectFailure(
        "late-repair-needs-approval", () -> assertThat(admission).isEqualTo(Admission.APPLIED));
  }

  /** Otherwise the majorities of a void epoch and of the peer can invent one. */
  @Test
  void repeatedDebitNeedsItsPayersSignature() {
    Entry repair =
        new Entry.ChannelRepair(
            peer.id, new RepairStep.Messages(List.of(loseProcessedDebit()), List.of()));
    TestRepairs.applyCursor(ledger, peer);
    assertThat(ledger.offerEntry(repair)).isEqualTo(Admission.APPLIED);

    expectFailure(
        "void-keys-invent-debits",
        () -> assertThat(EntryChecks.listChecks(repair, chain)).isNotEmpty());
  }

  @Test
  void lostIdAppliesNoDifferentPaymentDuringTheRepair() {
    UUID id = new UUID(7, 7);
    long expiry = chain.getHeight() + Limits.MAX_EXPIRY_BLOCKS;
    Request lost = new Request(payer, id, expiry, new Action.Transfer(payee, 5, FEE, ""));
    Request different = new Request(payer, id, expiry, new Action.Transfer(neighbor, 70, FEE, ""));
    ledger.applyEntries(TestLedger.wrapRequest(lost));
    deliverMessages(ledger, peer);
    resumeAtBase();
    chain.advanceBlocks(HeldChannels.SPENDING_DELAY_BLOCKS);

    ledger.offerEntry(TestLedger.wrapRequest(different));
    repairChannel(ledger, peer);

    assertThat(peer.getBalance(payee)).isEqualTo(BALANCE + 5);
    expectFailure(
        "lost-id-applies-second-payment",
        () -> assertThat(ledger.getBalance(payer)).isEqualTo(BALANCE - 5 - FEE));
  }

  @Test
  void lostLocalPaymentCostsNoLiquidity() {
    ledger.applyEntries(
        ledger.createTransfer(1, payer, 1000), ledger.createTransfer(0, payee, BALANCE + 900));
    deliverMessages(ledger, peer);
    resumeAtBase();

    repairChannel(ledger, peer);

    expectFailure(
        "liquidity-pays-for-void-payment",
        () -> assertThat(ledger.operator.getLiquidity(voidOperator.key())).isEqualTo(LIQUIDITY));
  }

  @Test
  void channelThatDivergedInFormatThreeReopens() {
    TestLedger old = new TestLedger(2, chain, 2, BALANCE, LIQUIDITY);
    old.format = 3;
    old.applyEntries();
    long oldBaseHeight = old.updates.size();
    old.applyEntries(old.createTransfer(0, payee, 5));
    deliverMessages(old, peer);
    old.rollBackTo(oldBaseHeight);
    old.applyEntries(old.createTransfer(1, payee, 70));
    old.format = LedgerState.NEWEST_FORMAT;
    chain.declareBase(old.id);
    old.applyEntries();

    old.offerEntry(createCursorStep(readCursor(old, peer), TestRepairs.findNewestProof(old, peer)));

    expectFailure(
        "diverged-channel-stays-closed",
        () -> assertThat(old.operator.isChannelHeld(peer.id)).isFalse());
  }

  /** The hash is the one that release 0.4.0 computes. */
  @Test
  void repairOfFormatFourReplaysAndContinuesInTheNewestFormat() {
    TestLedger old = new TestLedger(2, chain, 2, BALANCE, LIQUIDITY);
    TestLedger oldPeer = new TestLedger(3, chain, 2, BALANCE, 10 * LIQUIDITY);
    old.format = 4;
    oldPeer.format = 4;
    old.applyEntries();
    long oldBaseHeight = old.updates.size();
    old.applyEntries(
        old.createTransfer(0, oldPeer.getAddress(0), 5),
        old.createTransfer(1, old.getAddress(0), 90_000),
        old.createTransfer(0, oldPeer.getAddress(0), 180_000));
    deliverMessages(old, oldPeer);
    old.rollBackTo(oldBaseHeight);
    chain.declareBase(old.id);
    old.applyEntries();
    TestRepairs.applyCursor(old, oldPeer);
    chain.advanceBlocks(1);
    chain.freezeEpoch(oldPeer.id);
    chain.startEpoch(oldPeer.id);
    old.applyEntries(old.operator.findRepairStep(TestRepairs.createPlan(old, oldPeer), chain));
    assertThat(old.operator.getHeadId().hash())
        .hasToString("f30afa0c85f2e9f41f643358a2551c62a3ad225bfdb4d2bd3980403b34a2c0c9");

    old.format = LedgerState.NEWEST_FORMAT;
    chain.advanceBlocks(1);
    chain.addEvent(old.id, VaultEvent.Kind.ADD_LIQUIDITY, LIQUIDITY, payer.key(), null);
    old.applyEntries();
    repairChannel(old, oldPeer);

    assertThat(old.operator.listRepairingPeers()).doesNotContain(oldPeer.id);
  }

  @Test
  void refusesACertificateOfAnEpochBeforeTheBase() {
    for (int count = 0; count < 3; count++) {
      ledger.applyEntries(ledger.createTransfer(0, payee, 5));
    }
    deliverMessages(ledger, peer);
    ledger.rollBackTo(baseHeight);
    chain.freezeEpoch(ledger.id);
    chain.startEpoch(ledger.id);
    ledger.applyEntries();
    baseHeight = ledger.updates.size();
    resumeAtBase();

    assertInvalid(
        createCursorStep(readCursor(ledger, peer), TestRepairs.findNewestProof(ledger, peer))
            .step());
  }

  @Test
  void inventedCreditNeedsHeadroom() {
    peer.applyEntries(peer.createTransfer(0, payer, 5));
    deliverMessages(peer, ledger);
    ledger.applyEntries(new Entry.Acknowledge(peer.id));
    List<ChannelMessage> sent = ledger.createDelivery(peer).messages();
    deliverMessages(ledger, peer);
    resumeAtBase();
    ChannelMessage invented = new ChannelMessage(1, 0, createCredit(payee, payer, LIQUIDITY + 1));
    ChannelCursor cursor =
        new ChannelCursor(
            peer.id,
            1,
            ledger.id,
            chain.getHeight(),
            1,
            peer.operator.getInboundHead(ledger.id),
            1,
            Channel.extendHead(Hash.ZERO, invented),
            0);
    ledger.applyEntries(createCursorStep(cursor, TestRepairs.findNewestProof(ledger, peer)));

    Entry repair =
        new Entry.ChannelRepair(peer.id, new RepairStep.Messages(sent, List.of(invented)));

    assertThat(ledger.offerEntry(repair)).isEqualTo(Admission.DEFERRED);
    addLiquidity(1);
    assertThat(ledger.offerEntry(repair)).isEqualTo(Admission.APPLIED);
  }

  private void resumeAtBase() {
    ledger.rollBackTo(baseHeight);
    chain.declareBase(ledger.id);
    ledger.applyEntries();
  }

  private ChannelMessage loseProcessedDebit() {
    ledger.applyEntries(ledger.createTransfer(0, payee, 5));
    ChannelMessage debit = ledger.createDelivery(peer).messages().getFirst();
    deliverMessages(ledger, peer);
    resumeAtBase();
    return debit;
  }

  private void addLiquidity(long amount) {
    PublicKey provider = chain.getOperatorKey(ledger.id);
    chain.advanceBlocks(1);
    chain.addEvent(ledger.id, VaultEvent.Kind.ADD_LIQUIDITY, amount, provider, null);
    ledger.applyEntries();
  }

  private List<Result.WalletEntry> listEntries() {
    List<Result.WalletEntry> entries = new ArrayList<>();
    for (Result result : ledger.results) {
      if (result instanceof Result.WalletEntry entry && entry.wallet().equals(payer.key())) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private void assertInvalid(RepairStep step) {
    assertThat(ledger.offerEntry(new Entry.ChannelRepair(peer.id, step)))
        .isEqualTo(Admission.INVALID);
  }

  private void assertRejected(Entry.Submission submission, Reason reason) {
    assertThat(ledger.applyEntries(submission))
        .contains(new Result.Rejection(submission.request().request(), reason));
  }

  private static void deliverMessages(TestLedger source, TestLedger destination) {
    destination.applyEntries(source.createDelivery(destination));
  }

  private static ChannelMessage.Credit createCredit(
      Address sender, Address recipient, long amount) {
    return new ChannelMessage.Credit(sender.key(), recipient.key(), new UUID(9, 9), amount, "");
  }
}
