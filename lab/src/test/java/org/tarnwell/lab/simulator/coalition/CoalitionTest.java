package org.tarnwell.lab.simulator.coalition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.lab.simulator.Simulation;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;

class CoalitionTest {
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
