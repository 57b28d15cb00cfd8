package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A Byzantine operator with five honest members registers epochs 2 and 3, hands over to epoch 2,
 * which cancels epoch 3, and then hands over to epoch 3.
 */
class CancelledHandoverTest implements Interceptor {
  private final Scenario scenario = new Scenario(5, 1);
  private final World world = scenario.world;
  private final Ledger state = Objects.requireNonNull(world.getNode(0).copyLedger(0));
  private final Map<Attestation, SortedMap<Integer, Signature>> signatures = new HashMap<>();

  @BeforeEach
  void registerTwoEpochs() {
    scenario.simulation.getModel().markByzantine(0, ledger -> ledger == 0);
    world.getNode(0).setInterceptor(this);
    for (int epoch = 1; epoch <= 2; epoch++) {
      EpochRequest request = new EpochRequest(0, epoch, 0, EpochRequest.Kind.RENEW);
      while (world.getChain().getLedger(0).pendingEpoch() <= epoch) {
        world
            .getChain()
            .submitTransaction(0, new Transaction.RequestEpoch(request, signRecord(request)));
        leadFor(1, 0.25);
      }
    }
    leadFor(1, 0.25);
  }

  @Test
  void handoverToACancelledEpochDoesNotStopTheLedger() {
    assertThat(commitUpdate(1, 2, List.of())).isNotNull();
    while (scenario.getEpoch().epoch() < 2) {
      leadFor(2, 0.25);
    }
    assertThat(world.getChain().getEpoch(0, 3).state()).isEqualTo(EpochRecord.State.CANCELLED);
    commitUpdate(2, 3, List.of());

    scenario.simulation.runUntil(
        "a commit in a later epoch", 200, () -> scenario.getCommittedHead().epoch() > 3);
    assertThat(scenario.awaitOutcome(scenario.payLocally(), 12))
        .isEqualTo(SimulatedRequest.State.COMPLETED);
  }

  @Test
  void paymentCommittedAfterTwoHandoversInOneBlockStaysValid() {
    assertThat(commitUpdate(1, 2, List.of())).isNotNull();
    Entry payment =
        new Entry.Submission(
            scenario.wallets.signRequest(
                scenario.getWallet(0),
                new Action.Transfer(scenario.wallets.getAddress(0, 1), 5000, 10, ""),
                30));
    Certificate certificate =
        commitUpdate(2, 3, List.of()) == null ? null : commitUpdate(3, 0, List.of(payment));
    scenario.simulation.runBlocks(5);

    assertThat(
            certificate == null
                || QuorumChecks.isValid(
                    certificate, world.getChain().getEpoch(0, 3), world.getVerifier()))
        .as("the payment has no certificate, or one that is still valid")
        .isTrue();
  }

  @Test
  void prematureUpdateOfAPendingEpochBlocksNoUpdateOfTheCurrentOne() {
    Ledger fork =
        Ledger.restoreLedger(Objects.requireNonNull(state.getHead()), state.createSnapshot());
    assertThat(commitUpdate(fork, 2, 0, List.of())).isNull();

    assertThat(commitUpdate(1, 0, List.of())).isNotNull();
  }

  private void leadFor(int epoch, double blocks) {
    for (double elapsed = 0; elapsed < blocks; elapsed += 0.05) {
      assertThat(commitUpdate(epoch, 0, List.of())).isNotNull();
      scenario.simulation.runBlocks(0.04);
    }
  }

  private @Nullable Certificate commitUpdate(int epoch, int handoverEpoch, List<Entry> entries) {
    return commitUpdate(state, epoch, handoverEpoch, entries);
  }

  /** Proposes an update, and publishes and returns its certificate if every member prevotes. */
  private @Nullable Certificate commitUpdate(
      Ledger ledger, int epoch, int handoverEpoch, List<Entry> entries) {
    List.of(1, 2, 3).forEach(open -> broadcastMessage(new PeerMessage.Beacon(0, open, 0)));
    UpdateBuilder builder =
        ledger.beginUpdate(
            epoch,
            world.getChain().getHeight(),
            world.getEpochMillis(),
            Hash.ZERO,
            world.getChain());
    entries.forEach(builder::addEntry);
    Execution execution = builder.finishUpdate(List.of(), handoverEpoch);
    Signature signature = signRecord(new Attestation(Attestation.Kind.PROPOSE, execution.id()));
    broadcastMessage(
        new PeerMessage.Propose(
            0, new Update(execution.header(), signature, execution.body()), null));
    scenario.simulation.runBlocks(0.01);
    SortedMap<Integer, Signature> prevotes =
        signatures.get(new Attestation(Attestation.Kind.PREVOTE, execution.id()));
    if (prevotes == null || prevotes.size() < scenario.listMembers().size()) {
      return null;
    }
    Certificate certificate =
        new Certificate(
            execution.header(),
            prevotes.entrySet().stream()
                .map(entry -> new NodeSignature(entry.getKey(), entry.getValue()))
                .toList());
    broadcastMessage(new PeerMessage.Certified(0, certificate));
    return certificate;
  }

  private Signature signRecord(Record value) {
    return world.getNode(0).getSigner().signRecord(value);
  }

  private void broadcastMessage(PeerMessage message) {
    scenario
        .listMembers()
        .forEach(member -> world.getNetwork().sendForgedMessage(0, member, message));
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    if (message.ledger() != 0) {
      world.getNetwork().sendMessage(sender, recipient, message);
    }
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.Attest attest) {
      signatures
          .computeIfAbsent(attest.attestation().attestation(), _ -> new TreeMap<>())
          .put(attest.attestation().signer(), attest.attestation().signature());
    }
    return message.ledger() == 0 ? null : message;
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    world.getChain().submitFromNode(sender, transaction);
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    // The script serves no call.
  }
}
