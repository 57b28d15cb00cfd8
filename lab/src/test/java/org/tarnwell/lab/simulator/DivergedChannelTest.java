package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.coalition.Branch;
import org.tarnwell.lab.simulator.coalition.Coalition;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** Freezes of ledger 0 that give up messages which ledger 4 has consumed. */
class DivergedChannelTest extends LostCommitFixture {
  /** Makes the ledgers compare their channels, and loses no update. */
  private void freezeWithDeclaration() {
    scenario.faults.killNode(3, Scenario.UNTIL_HEALED);
    scenario.freezeLedger(0);
    scenario.awaitFreeze();
    scenario.world.getChain().declareLost(false, false, 3);
    scenario.awaitOutcome();
    scenario.faults.healAll();
  }

  private void assertNoDebit() {
    List<Long> balances = List.of(getBalance(0), getBalance(4));
    submitTransfer(0, 4, 100);
    submitTransfer(4, 0, 20);
    scenario.simulation.runBlocks(3);
    assertThat(List.of(getBalance(0), getBalance(4))).isEqualTo(balances);
    assertCredited(0, 3);
    assertCredited(4, 3);
  }

  /** Wallet 99 is not open, so the voided message is a refund. */
  @ParameterizedTest
  @CsvSource({"0,4,0,COMPLETED", "4,0,99,REFUNDED"})
  void neitherLedgerDebitsOnADivergedChannel(
      int source, int destination, int walletIndex, State expected) {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<DiskImage> images = captureDisks();
    SimulatedRequest payment =
        scenario.wallets.sendPayment(
            scenario.getWallet(source), scenario.wallets.getAddress(destination, walletIndex), 5);
    assertThat(scenario.awaitOutcome(payment, 2)).isEqualTo(expected);
    withholdRepair();
    voidUpdatesAfter(images);

    assertNoDebit();
    assertThat(events).contains("channel_diverged");
    assertThat(scenario.getReplica(awaitLeader(0)).health()).isEqualTo(Health.DEGRADED);

    for (int node = 1; node < 8; node++) {
      restartNode(node);
    }
    scenario.simulation.runBlocks(12);
    assertNoDebit();
  }

  /** The first update after the freeze repeats it, so the channel is closed without a mismatch. */
  @Test
  void channelReopensIfTheSourceRepeatsTheVoidedAcknowledgement() {
    completePayment(4, 0);
    scenario.simulation.runBlocks(1);
    List<DiskImage> images = captureDisks();
    for (int tick = 0; tick < 300 && !isAcknowledged(4, 0); tick++) {
      if (scenario.world.getNode(0).copyLedger(0).getOutboundSequence(4) == 0) {
        images = captureDisks();
      }
      scenario.simulation.runBlocks(0.1);
    }
    assertThat(isAcknowledged(4, 0)).isTrue();
    dropAnswers();
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add(
            (_, _, message) ->
                message instanceof PeerMessage.ChannelComparison answer
                    && answer.ledger() == 4
                    && answer.peerLedger() == 0);
    withholdRepair();
    voidUpdatesAfter(images);
    assertNoDebit();

    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(30);
    assertCredited(0, 4);
    assertCredited(4, 0);
  }

  /** Ledger 4 has the members 5, 6 and 7. Nodes 1 to 4 hold no seat in it. */
  private void injectAnswers(int lastSender, boolean isMatch) {
    long resumedAt = scenario.listOutcomes().getLast().closedAt();
    for (int sender = 1; sender <= lastSender; sender++) {
      for (int recipient : scenario.getEpoch().listParticipants()) {
        for (int count = 0; count < 20 && sender != recipient; count++) {
          scenario.injectMessage(
              sender,
              recipient,
              new PeerMessage.ChannelComparison(0, 4, resumedAt, 0, 0, Hash.ZERO, isMatch));
        }
      }
    }
    scenario.simulation.runBlocks(0.5);
  }

  /** Drops what the members of ledger 4 tell ledger 0 about their channel. */
  private void dropAnswers() {
    scenario.dropMessages(
        (_, _, message) ->
            message instanceof PeerMessage.ChannelNotice
                || (message instanceof PeerMessage.ChannelComparison answer
                    && answer.peerLedger() == 4));
  }

  /** An endorsed base loses no update. */
  @Test
  void mismatchesOfAMinorityAndMissingAnswersStopNoDebitAfterAnEndorsedBase() {
    dropAnswers();
    scenario.freezeLedger(0);
    scenario.awaitOutcome();
    scenario.simulation.runBlocks(1);
    injectAnswers(5, false);
    completePayment(0, 4);
  }

  @Test
  void mismatchesOfAMajorityCloseTheChannelUntilItMatches() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    dropAnswers();
    freezeWithDeclaration();
    scenario.simulation.runBlocks(1);
    injectAnswers(6, false);
    assertThat(events).contains("channel_diverged");
    long balance = getBalance(0);
    submitTransfer(0, 4, 100);
    scenario.simulation.runBlocks(1);
    assertThat(getBalance(0)).isEqualTo(balance);

    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(1.5);
    assertCredited(0, 4);
    assertThat(scenario.getReplica(awaitLeader(0)).divergedLedgers()).isNull();
  }

  /** The injected answers are to requests from before the credit, as after a partition. */
  @Test
  void mismatchesOfOutdatedRequestsCloseNoChannel() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    dropAnswers();
    freezeWithDeclaration();
    scenario.simulation.runBlocks(1);
    completePayment(4, 0);
    scenario.simulation.runBlocks(1);
    injectAnswers(6, false);

    assertThat(events).doesNotContain("channel_diverged");
    scenario.world.getNetwork().getDropFilters().clear();
    completePayment(0, 4);
  }

  @Test
  void matchesOfAMinorityOpenNoChannel() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    withholdRepair();
    voidUpdatesAfter(images);
    injectAnswers(5, true);
    assertNoDebit();
  }

  @Test
  void restartedNodesDebitNothingWithoutAnswers() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    withholdRepair();
    voidUpdatesAfter(images);
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add(
            (_, _, message) ->
                message instanceof PeerMessage.ChannelComparison
                    || message instanceof PeerMessage.ChannelNotice);
    for (int node = 1; node < 8; node++) {
      restartNode(node);
    }
    scenario.simulation.runBlocks(12);
    List<Long> balances = List.of(getBalance(0), getBalance(4));
    submitTransfer(0, 4, 100);
    submitTransfer(4, 0, 20);
    scenario.simulation.runBlocks(3);

    assertThat(List.of(getBalance(0), getBalance(4))).isEqualTo(balances);
  }

  /** The chain's height does not show that the operator's state is old. */
  @Test
  void laggingReplicaReportsNoDivergenceDuringAChainOutage() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    freezeWithDeclaration();
    scenario.simulation.runBlocks(3);
    completePayment(0, 4);
    int operator = scenario.getEpoch().operator();
    scenario.faults.crashChain(30);
    scenario.simulation.getModel().markImpaired(operator);
    scenario.world.getNode(operator).killNode();
    scenario.simulation.runBlocks(2);
    assertCredited(0, 4);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == operator && !(message instanceof PeerMessage.ChannelComparison));
    scenario.world.getNode(operator).startNode();
    scenario.simulation.runBlocks(4);

    assertThat(scenario.getReplica(operator).certifiedHeight())
        .isLessThan(scenario.getCommittedHead().height());
    assertThat(events).doesNotContain("channel_diverged");
  }

  /** The members of ledger 4 accept the escalation before ledger 0 freezes. */
  @Test
  void escalationFromBeforeTheFreezeIsNotDebited() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    long balance = getBalance(4);
    SignedRequest request = signTransfer(4, 0, 20);
    scenario.simulation.getModel().markImpaired(7);
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((_, _, message) -> message instanceof PeerMessage.Forward);
    scenario
        .world
        .getNode(7)
        .postInput(node -> node.onCall(new LedgerCall(4, true, new Call.Submit(request)), _ -> {}));
    scenario.simulation.runBlocks(0.1);
    withholdRepair();
    voidUpdatesAfter(images);
    scenario.world.getNetwork().getDropFilters().removeFirst();
    scenario.simulation.runBlocks(3);

    assertThat(getBalance(4)).isEqualTo(balance);
  }

  @Test
  void debitBeforeTheFirstNoticeIsCreditedOrRefunded() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    dropAnswers();
    voidUpdatesAfter(images);
    long payerBalance = getBalance(0);
    long payeeBalance = getBalance(4);
    submitTransfer(0, 4, 100);
    scenario.simulation.runBlocks(1);
    scenario.world.getNetwork().getDropFilters().clear();
    scenario.simulation.runBlocks(10);
    boolean isAtomic = getBalance(0) == payerBalance || getBalance(4) == payeeBalance + 100;

    assertThat(isAtomic).isTrue();
  }

  /** A dishonest member forwards an escalation that others defer. */
  @Test
  void forwardedDebitIsCreditedOrRefunded() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    withholdRepair();
    voidUpdatesAfter(images);
    long payerBalance = getBalance(0);
    long payeeBalance = getBalance(4);
    int leader = awaitLeader(0);
    int member =
        scenario.getEpoch().listMembers().stream()
            .filter(node -> node != leader)
            .findFirst()
            .orElseThrow();
    scenario.injectMessage(
        member, leader, new PeerMessage.Forward(0, List.of(signTransfer(0, 4, 100)), List.of()));

    assertNoLostDebit(payerBalance, payeeBalance);
  }

  /** The ledger's rules refuse the opposite debit, because ledger 0 holds the channel. */
  @Test
  void membersSignNoDebitThatADishonestLeaderProposes() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    withholdRepair();
    voidUpdatesAfter(images);
    long payerBalance = getBalance(0);
    long payeeBalance = getBalance(4);
    int leader = awaitLeader(4);
    Coalition coalition =
        scenario.simulation.startCoalition(List.of(leader), ledger -> ledger == 4, Strategy.NONE);
    Branch branch = Objects.requireNonNull(coalition.startBranch(leader, 4));

    Execution execution =
        branch.proposeUpdate(List.of(new Entry.Submission(signTransfer(4, 0, 100))));

    assertThat(execution.header().totals().pendingOutbound()).isGreaterThanOrEqualTo(100);
    assertNoLostDebit(payerBalance, payeeBalance);
  }

  private void assertNoLostDebit(long payerBalance, long payeeBalance) {
    scenario.simulation.runBlocks(10);
    long debitedAmount = payerBalance - getBalance(0);
    long creditedAmount = getBalance(4) - payeeBalance;
    assertThat(debitedAmount).isEqualTo(creditedAmount);
  }

  @Test
  void destinationThatCameFromSnapshotsLosesNoDebit() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    // These payments cause snapshots of ledger 4 that follow the credit.
    for (int count = 0; count < 1200; count++) {
      scenario.sendPayment(4, 4, 1);
      scenario.simulation.runBlocks(0.001);
    }
    scenario.simulation.runBlocks(1);
    // Every node loses its disk, so the other ledgers can lose commits too.
    for (int ledger = 0; ledger < scenario.world.getLedgerCount(); ledger++) {
      scenario
          .simulation
          .getModel()
          .recordCapture(scenario.world.getChain().getCurrentEpoch(ledger));
    }
    List<Integer> sourceNodes = scenario.getEpoch().listParticipants();
    sourceNodes.forEach(scenario.simulation.getModel()::markImpaired);
    sourceNodes.forEach(node -> scenario.world.getNode(node).killNode());
    for (int node : scenario.world.getChain().listParticipants(4)) {
      scenario.faults.wipeDisks(List.of(node), 0.1);
      scenario.simulation.runBlocks(12);
    }
    voidUpdatesAfter(images);
    long payerBalance = getBalance(0);
    long payeeBalance = getBalance(4);
    submitTransfer(0, 4, 100);
    scenario.simulation.runBlocks(10);
    boolean isAtomic = getBalance(0) == payerBalance || getBalance(4) == payeeBalance + 100;

    assertThat(isAtomic).isTrue();
    assertThat(scenario.getReplica(awaitLeader(0)).divergedLedgers()).containsExactly(4);
  }

  @Test
  void membersNameTheBaseThatNoPeerSends() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    loseOperator(images);
    scenario.awaitOutcome();
    assertThat(events).doesNotContain("base_waiting");
    scenario.simulation.runBlocks(8);

    assertThat(events).contains("base_waiting");
  }

  /** The certificate is on the chain before the loss, so the base needs none from ledger 4. */
  @Test
  void ledgerResumesAfterTheLossOfAnAnchoredUpdate() {
    List<DiskImage> images = captureDisks();
    long backupHeight = scenario.getReplica(0).headHeight();
    completePayment(4, 0);
    scenario.simulation.runUntil(
        "an anchor above backupHeight=" + backupHeight,
        30,
        () -> scenario.world.getChain().getLedger(0).vault().anchoredHeight() > backupHeight);
    loseOperatorWithoutCertificates(images);
    scenario.simulation.runBlocks(8);
    Runbook.declareBase(scenario, 0, 0);
    scenario.simulation.runBlocks(25);
    List<Integer> leaders = listLeaders(0);

    assertThat(leaders).isNotEmpty();
  }

  @Test
  void payerOfAVoidDebitIsDebitedOnce() {
    long initialBalance = getBalance(0);
    long payeeBalance = getBalance(4);
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    voidUpdatesAfter(images);
    scenario.simulation.runBlocks(10);
    assertThat(getBalance(4)).isEqualTo(payeeBalance + 5);
    long debitedAmount = initialBalance - getBalance(0) - PROBE_AMOUNT - getFee(0);

    assertThat(debitedAmount).isEqualTo(5 + getFee(0));
  }

  /** Ledger 4 has deleted the credit from its outbox, because ledger 0 acknowledged it. */
  @Test
  void payeeOfAVoidCreditIsCreditedOnce() {
    long initialBalance = getBalance(0);
    long payerBalance = getBalance(4);
    List<DiskImage> images = captureDisks();
    // An anchor of the credit would fix a base that no log reaches.
    scenario.blockChainAccess(scenario.getEpoch().listParticipants());
    completePayment(4, 0);
    // The refund from wallet 99, which is not open, carries the acknowledgement.
    SimulatedRequest refused =
        scenario.wallets.sendPayment(scenario.getWallet(4), scenario.wallets.getAddress(0, 99), 1);
    assertThat(scenario.awaitOutcome(refused, 2)).isEqualTo(State.REFUNDED);
    scenario.faults.healAll();
    voidUpdatesAfter(images);
    scenario.simulation.runBlocks(10);
    assertThat(getBalance(4)).isEqualTo(payerBalance - 5 - getFee(4));
    long creditedAmount = getBalance(0) - initialBalance + PROBE_AMOUNT + getFee(0);

    assertThat(creditedAmount).isEqualTo(5);
  }

  /** The refund gets the sequence number of the void debit. */
  @Test
  void paymentInFlightOnADivergedChannelIsRefunded() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    long payerBalance = getBalance(4);
    scenario.dropMessages((_, _, message) -> Scenario.isDelivery(message));
    submitRequest(4, signRefusedPayment(1000));
    scenario.simulation.runBlocks(0.02);
    assertThat(getBalance(4)).isEqualTo(payerBalance - 1000 - getFee(4));
    scenario.world.getNetwork().getDropFilters().clear();
    voidUpdatesAfter(images);
    scenario.simulation.runBlocks(20);
    long finalBalance = getBalance(4);

    assertThat(finalBalance).isEqualTo(payerBalance);
  }

  @Test
  void channelReopensAfterAVoidDebit() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    voidUpdatesAfter(images);
    scenario.simulation.runBlocks(10);
    long payeeBalance = getBalance(4);
    submitTransfer(0, 4, 100);
    scenario.simulation.runBlocks(3);
    long creditedAmount = getBalance(4) - payeeBalance;

    assertThat(creditedAmount).isEqualTo(100);
  }
}
