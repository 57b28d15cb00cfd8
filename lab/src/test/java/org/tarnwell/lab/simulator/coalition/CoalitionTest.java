package org.tarnwell.lab.simulator.coalition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.Simulation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

class CoalitionTest {
  /** Ledger 1 has operator 1 and members 2 to 4. None of them participates in ledger 5. */
  @ParameterizedTest
  @CsvSource({"1, false", "3, true"})
  void rulesSpareDeliveriesOnlyIfCoalitionHoldsMajorityOfNonTargetSource(
      int seatCount, boolean expectsCoalitionMessage) {
    Simulation simulation = new Simulation(Topology.createTopology(9, 3), new SplittableRandom(1));
    simulation.startSimulation();
    simulation.runBlocks(1.5);
    List<Integer> nodes = List.of(1, 2, 3, 4).subList(0, 1 + seatCount);
    List<Class<?>> types =
        List.of(
            PeerMessage.Deliver.class,
            PeerMessage.DirectPrevote.class,
            PeerMessage.ChannelNotice.class);
    Rule rule = new Rule(Rule.Effect.DROP, types, Audience.EVERYONE, 0, 0, Long.MAX_VALUE, 0);
    simulation.startCoalition(
        nodes, ledger -> ledger == 5, new Strategy(true, false, 0, null, null, List.of(rule)));
    Set<Integer> senders = new HashSet<>();
    simulation
        .getWorld()
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                if (message.ledger() == 5 && types.contains(message.getClass())) {
                  senders.add(sender);
                }
              }
            });

    SimulatedWallets wallets = simulation.getWallets();
    SimulatedRequest payment =
        wallets.sendPayment(wallets.getAddress(1, 0), wallets.getAddress(5, 0), 1);
    simulation.runUntil("the credit", 3, payment::isFinal);

    assertThat(nodes.stream().anyMatch(senders::contains)).isEqualTo(expectsCoalitionMessage);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, false", "1, 0, true", "2, 1, true"})
  void mutatorSignsUnlessCoalitionHoldsMajorityOfNonTargetLedger(
      int seatCount, int targetLedger, boolean expectsSignature) {
    Simulation simulation = new Simulation(Topology.createTopology(3), new SplittableRandom(1));
    simulation.startSimulation();
    simulation.runBlocks(1.5);
    List<Integer> nodes =
        simulation.getWorld().getChain().getCurrentEpoch(1).listMembers().subList(0, seatCount);
    Coalition coalition =
        simulation.startCoalition(
            nodes,
            ledger -> ledger == targetLedger,
            new Strategy(false, false, 0, null, null, List.of()));
    int signer = nodes.getFirst();
    UpdateId id = new UpdateId(1, 1, 100, Hash.ZERO);
    SignedAttestation unsigned =
        new SignedAttestation(
            new Attestation(Attestation.Kind.COSIGN, id),
            signer,
            Signature.wrapArray(new byte[Signature.LENGTH]));

    SignedAttestation mutated =
        coalition
            .createMutator(
                signer, 1, record -> record instanceof SignedAttestation ? unsigned : record)
            .mutateValue(unsigned);

    assertThat(mutated)
        .isEqualTo(
            expectsSignature
                ? coalition.getForger().signAttestation(signer, Attestation.Kind.COSIGN, id)
                : unsigned);
  }
}
