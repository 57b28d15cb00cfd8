package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.ledger.Admission;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Table;

/** Repairs among honest nodes. The invariants follow ledger 0 through its loss and its repair. */
class ChannelRepairTest extends LostCommitFixture {
  private static final long OPENING_BALANCE = Topology.OPENING_BALANCE;

  /** Requires that every channel is released, and that every transfer and vault is settled. */
  @AfterEach
  void finishScenario() {
    scenario.finishScenario();
  }

  private Vault getVault() {
    return scenario.world.getChain().getLedger(0).vault();
  }

  private void assertVaultEqualsReserves() {
    scenario.simulation.runUntil(
        "a vault that equals the reserves",
        40,
        () -> getVault().balance() == getState().getTotals().reserves());
  }

  @Test
  void debitThatWasPaidToThePoolIsDebitedOnce() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    scenario.simulation.runUntil("an anchor", 40, () -> getVault().paidToPool() > 0);
    lowerBase(images);
    awaitRepair();

    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE - 5 - getFee(0));
    assertThat(scenario.getBalance(4)).isEqualTo(OPENING_BALANCE + 5);
    assertVaultEqualsReserves();
  }

  @Test
  void creditThatWasDrawnFromThePoolIsCreditedOnce() {
    List<DiskImage> images = captureDisks();
    completePayment(4, 0);
    scenario.simulation.runUntil(
        "a draw", 40, () -> isAcknowledged(4, 0) && getVault().drawnFromPool() > 0);
    lowerBase(images);
    awaitRepair();

    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE + 5);
    assertVaultEqualsReserves();
  }

  @Test
  void paidWithdrawalIsDebitedOnce() {
    List<DiskImage> images = captureDisks();
    scenario.wallets.withdrawFunds(scenario.getWallet(0), 500);
    scenario.simulation.runUntil("a payout", 20, () -> getVault().withdrawn() > 0);
    lowerBase(images);
    awaitRepair();
    scenario.simulation.runBlocks(15);

    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE - 500);
    assertThat(getVault().withdrawn()).isEqualTo(500);
    assertVaultEqualsReserves();
  }

  /** Without the hold, the refund would take the sequence number of the void debit. */
  @Test
  void paymentInFlightIsRefundedAfterALateRepair() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    SimulatedNetwork.MessageFilter deliveries =
        scenario.dropMessages((_, _, message) -> Scenario.isDelivery(message));
    submitRequest(4, signRefusedPayment(1000));
    scenario.simulation.runBlocks(0.02);
    restoreMessages(deliveries);
    SimulatedNetwork.MessageFilter cursors = withholdRepair();
    voidUpdatesAfter(images);
    assertThat(scenario.getBalance(4)).isEqualTo(OPENING_BALANCE + 5 - 1000 - getFee(4));
    restoreMessages(cursors);
    awaitRepair();

    assertThat(scenario.getBalance(4)).isEqualTo(OPENING_BALANCE + 5);
    assertThat(scenario.getReplica(awaitLeader(0)).divergedLedgers()).isNull();
  }

  private SimulatedRequest payRequest(int source, long amount, long lifetimeSeconds) {
    long expires = getState().getHead().timeMillis() / 1000 + lifetimeSeconds;
    return scenario.wallets.submitRequest(
        signRequestPayment(source, scenario.getWallet(0), amount, expires));
  }

  /** The request expires during the freeze, and ledger 5 stays silent. */
  @Test
  void completedPaymentOfARequestIsCreditedAgain() {
    List<DiskImage> images = captureDisks();
    assertThat(scenario.awaitOutcome(payRequest(4, 500, 20), 2)).isEqualTo(State.COMPLETED);
    SimulatedNetwork.MessageFilter cursors =
        scenario.dropMessages(
            (_, _, message) ->
                message instanceof PeerMessage.SignedCursor answer
                    && answer.cursor().ledger() == 5);
    voidUpdatesAfter(images);

    assertThat(getState().listRepairingPeers()).containsExactly(5);
    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE + 500 - PROBE_AMOUNT - getFee(0));
    restoreMessages(cursors);
    awaitRepair();
  }

  @Test
  void waiverLetsRequestsBePaidBesideASilentPeer() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    SimulatedNetwork.MessageFilter cursors = withholdRepair();
    voidUpdatesAfter(images);
    assertThat(scenario.awaitOutcome(payRequest(3, 500, 3600), 3)).isEqualTo(State.REFUNDED);

    scenario.world.getChain().approveRepair(0, VoidHead.createWaiver(4));
    scenario.simulation.runBlocks(3);

    assertThat(scenario.awaitOutcome(payRequest(3, 500, 3600), 3)).isEqualTo(State.COMPLETED);
    restoreMessages(cursors);
    awaitRepair();
    assertThat(scenario.getBalance(0))
        .isEqualTo(OPENING_BALANCE + 500 - 5 - PROBE_AMOUNT - 2 * getFee(0));
  }

  /** Loses a debit of the opening balance and 50, and the local payment that funded it. */
  private void loseFundedDebit(int recipientIndex, State expected) {
    List<DiskImage> images = captureDisks();
    assertThat(scenario.awaitOutcome(fundPayer(), 2)).isEqualTo(State.COMPLETED);
    SimulatedRequest payment =
        scenario.wallets.sendPayment(
            scenario.getWallet(0),
            scenario.wallets.getAddress(4, recipientIndex),
            OPENING_BALANCE + 50);
    assertThat(scenario.awaitOutcome(payment, 5)).isEqualTo(expected);
    lowerBase(images);
    awaitRepair();
  }

  private SimulatedRequest fundPayer() {
    return scenario.wallets.sendPayment(
        scenario.wallets.getAddress(0, 1), scenario.getWallet(0), 100);
  }

  private long getOwedAmount() {
    return getState().getOwedAmount(scenario.getWallet(0).key());
  }

  @Test
  void payerOwesWhatALostLocalPaymentFunded() {
    loseFundedDebit(0, State.COMPLETED);
    assertThat(scenario.getBalance(0)).isZero();
    assertThat(getOwedAmount()).isEqualTo(50 + getFee(0));
    assertVaultEqualsReserves();

    assertThat(scenario.awaitOutcome(fundPayer(), 8)).isEqualTo(State.COMPLETED);
    assertThat(scenario.getBalance(0)).isEqualTo(50 - getFee(0));
    assertThat(getOwedAmount()).isZero();
  }

  @Test
  void refundRepaysTheAdvance() {
    loseFundedDebit(99, State.REFUNDED);

    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE);
    assertThat(getOwedAmount()).isZero();
    assertVaultEqualsReserves();
  }

  @Test
  void payerThatSpendsBeforeTheRepairOwesTheDebit() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    SimulatedNetwork.MessageFilter cursors = withholdRepair();
    voidUpdatesAfter(images);
    submitTransfer(0, 3, scenario.getBalance(0) - getFee(0));
    scenario.simulation.runBlocks(1);
    assertThat(scenario.getBalance(0)).isZero();
    restoreMessages(cursors);
    awaitRepair();

    assertThat(getOwedAmount()).isEqualTo(5 + getFee(0));
    assertVaultEqualsReserves();
  }

  @Test
  void repeatedDebitConsumesItsId() {
    List<DiskImage> images = captureDisks();
    SignedRequest request =
        scenario.wallets.signRequest(
            scenario.getWallet(0),
            new Action.Transfer(scenario.getWallet(4), 5, 10, ""),
            Limits.MAX_EXPIRY_BLOCKS - 1);
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(request), 2))
        .isEqualTo(State.COMPLETED);
    loseOperatorWithoutCertificates(images);
    awaitRepair();

    assertThat(getState().checkRequest(request, scenario.world.getChain()))
        .isEqualTo(Admission.DUPLICATE);
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(request), 5))
        .isEqualTo(State.COMPLETED);
    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE - 5 - getFee(0));
  }

  /** Sends rowCount payments of 1 from each wallet of source. Every tenth is refunded. */
  private void sendBatches(int source, int destination, int partCount) {
    for (int index = 0; index < Topology.WALLETS_PER_LEDGER; index++) {
      for (int part = 0; part < partCount; part++) {
        Address recipient = scenario.wallets.getAddress(destination, part % 10 == 9 ? 99 : index);
        submitRequest(
            source,
            scenario.wallets.signMultiTransfer(
                scenario.wallets.getAddress(source, index),
                Collections.nCopies(Limits.MAX_TRANSFER_ROWS, recipient),
                1,
                false));
        scenario.simulation.runBlocks(0.02);
      }
    }
  }

  private List<Long> listBalances() {
    return List.of(scenario.getBalance(0), scenario.getBalance(4));
  }

  /** A leader pipelines the parts of a repair, so that one certificate could commit them all. */
  private static boolean proposesLaterPart(PeerMessage message) {
    return message instanceof PeerMessage.Propose propose
        && propose.update().body().entries().stream()
            .anyMatch(
                entry ->
                    entry instanceof Entry.ChannelRepair(_, RepairStep.Messages step)
                        && step.received().stream()
                            .noneMatch(received -> received.sequence() == 1));
  }

  /** Each direction has over one part of messages, and the peer serves them in many pages. */
  @Test
  void longRepairOutlastsItsLeaderAndARestartOfEveryNode() {
    List<DiskImage> images = captureDisks();
    sendBatches(4, 0, 12);
    sendBatches(0, 4, 12);
    scenario.simulation.runBlocks(3);
    assertThat(getState().getInboundSequence(4)).isGreaterThan(9000);
    List<Long> balances = listBalances();
    SimulatedNetwork.MessageFilter pages =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.MessagePage);
    lowerBase(images);
    scenario.simulation.runUntil(
        "a pinned target", 20, () -> getState().findRepairTarget(4) != null);
    for (int node = 1; node < 8; node++) {
      restartNode(node);
    }
    SimulatedNetwork.MessageFilter laterParts =
        scenario.dropMessages((_, _, message) -> proposesLaterPart(message));
    restoreMessages(pages);
    for (int step = 0; step < 20_000 && getState().getInboundSequence(4) == 0; step++) {
      scenario.simulation.runBlocks(0.001);
    }
    assertThat(getState().isChannelHeld(4)).isTrue();
    restartNode(awaitLeader(0));
    restoreMessages(laterParts);
    awaitRepair();

    assertThat(listBalances()).isEqualTo(balances);
    for (int node : scenario.getEpoch().listParticipants()) {
      assertThat(listSpooledRows(node)).isEmpty();
    }
  }

  /** The peer's logs have trimmed the delivery's proof, and its processes have restarted. */
  @Test
  void peerKeepsTheVoidCertificateAcrossRestarts() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    scenario.simulation.runBlocks(35);
    scenario.world.getChain().listParticipants(4).forEach(this::restartNode);
    scenario.simulation.runBlocks(3);
    lowerBase(images);
    awaitRepair();

    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE - 5 - getFee(0));
  }

  /** The newcomers of ledger 4 execute the trimmed update or start from a snapshot. */
  @Test
  void formerParticipantServesTheVoidCertificate() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    SimulatedNetwork.MessageFilter cursors = withholdRepair();
    voidUpdatesAfter(images);
    List<Integer> holders = scenario.world.getChain().listParticipants(4);
    scenario.faults.killNode(holders.getLast(), 9);
    scenario.simulation.runBlocks(11);
    List<Integer> participants = scenario.world.getChain().listParticipants(4);
    assertThat(holders).anyMatch(node -> !participants.contains(node));
    for (int node : participants) {
      scenario.world.getNode(node).getDisk().deleteKey(Table.SOURCE_PROOF.createKey(4, 0));
    }
    restoreMessages(cursors);
    awaitRepair();

    assertThat(scenario.getBalance(0))
        .isEqualTo(OPENING_BALANCE - 5 - PROBE_AMOUNT - 2 * getFee(0));
  }

  @Test
  void formerParticipantKeepsTheVoidCertificateWhenItDeletesTheLedger() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    int holder = scenario.world.getChain().listParticipants(4).getLast();
    scenario.simulation.runBlocks(1);
    scenario.faults.killNode(holder, 9);
    scenario.simulation.runUntil(
        "the deletion of ledger 4",
        80,
        () ->
            scenario.world.getNode(holder).getDisk().getValue(Table.LOG_STATE.createKey(4))
                == null);
    for (int node : scenario.world.getChain().listParticipants(4)) {
      scenario.world.getNode(node).getDisk().deleteKey(Table.SOURCE_PROOF.createKey(4, 0));
    }
    lowerBase(images);
    awaitRepair();

    assertThat(scenario.getBalance(0)).isEqualTo(OPENING_BALANCE - 5 - getFee(0));
  }

  /** The void certificate is either too old to trust, or on no disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairWithoutAVoidCertificateAwaitsTheAdministrator(boolean isProofLost) {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    SimulatedNetwork.MessageFilter cursors = withholdRepair();
    voidUpdatesAfter(images);
    List<String> details = recordWaits();
    for (int node = 1; isProofLost && node < 8; node++) {
      scenario.world.getNode(node).getDisk().deleteKey(Table.SOURCE_PROOF.createKey(4, 0));
    }
    scenario.simulation.runBlocks(isProofLost ? 1 : Limits.ENDED_EPOCH_BLOCKS);
    restoreMessages(cursors);
    scenario.simulation.runBlocks(31);
    Hash head = Objects.requireNonNull(scenario.world.getNode(5).copyLedger(4)).getInboundHead(0);
    assertThat(details)
        .contains(
            "peer_ledger=4 blocks_requests=true awaits=approval head=%s certificate=%s"
                .formatted(head, isProofLost ? "missing" : "late"));
    assertThat(scenario.getReplica(awaitLeader(0)).health()).isEqualTo(Health.DEGRADED);

    scenario.world.getChain().approveRepair(0, new VoidHead(4, head));
    awaitRepair();
    assertThat(scenario.getBalance(0))
        .isEqualTo(OPENING_BALANCE - 5 - PROBE_AMOUNT - 2 * getFee(0));
  }

  /** Members time the repair as priority work. */
  @ParameterizedTest
  @ValueSource(classes = {PeerMessage.SignedCursor.class, PeerMessage.MessagePage.class})
  void membersReplaceALeaderThatOmitsTheRepair(Class<?> droppedType) {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    long peerHeight =
        scenario.simulation.getInvariants().getDurability().getCommittedHead(4).height();
    for (int node = 1; node < 8; node++) {
      forgeMessages(
          node,
          (_, message) ->
              message instanceof PeerMessage.SignedCursor answer && answer.cursor().ledger() == 4
                  ? null
                  : message);
    }
    voidUpdatesAfter(images);
    scenario.simulation.runBlocks(6);
    int leader = awaitLeader(0);
    int epoch = scenario.getEpoch().epoch();
    // The leader may be a member of ledger 4, and must not serve itself.
    scenario.world.getNode(leader).getDisk().deleteKey(Table.BODY.createKey(4, peerHeight));
    for (int node = 1; node < 8; node++) {
      forgeMessages(
          node,
          (recipient, message) ->
              recipient == leader && droppedType.isInstance(message) ? null : message);
    }

    scenario.simulation.runUntil("the repair", 4, () -> !getState().isChannelHeld(4));
    assertThat(scenario.getEpoch().epoch()).isEqualTo(epoch);
    assertThat(awaitLeader(0)).isNotEqualTo(leader);
  }
}
