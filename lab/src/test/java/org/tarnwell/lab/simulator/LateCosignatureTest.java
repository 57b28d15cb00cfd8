package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.coalition.Forger;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** A member co-signs past the end of an epoch in which one other member of 3 was Byzantine. */
class LateCosignatureTest {
  private static final int SIGNER = 1;
  private static final int BYZANTINE_MEMBER = 3;

  private final Scenario scenario = new Scenario(3, 1);

  @BeforeEach
  void endEpoch() {
    scenario.simulation.getModel().markByzantine(BYZANTINE_MEMBER, ledger -> ledger == 0);
    scenario.freezeLedger(0);
    scenario.awaitOutcome();
  }

  @Test
  void honestSignerViolatesDurability() {
    recordCosignature();

    assertThatThrownBy(() -> scenario.simulation.runBlocks(1.5))
        .hasMessageContaining("is outside its ended epoch");
  }

  @Test
  void signerCorruptedAfterEpochEndViolatesNoInvariant() {
    scenario.simulation.getModel().markByzantine(SIGNER, _ -> false);
    recordCosignature();
    scenario.simulation.runBlocks(1.5);

    assertThat(scenario.simulation.getModel().isCaptured(0)).isFalse();
  }

  private void recordCosignature() {
    UpdateId base = scenario.listOutcomes().getFirst().base();
    SignedAttestation cosignature =
        new Forger(scenario.world, Set.of(SIGNER))
            .signAttestation(
                SIGNER,
                Attestation.Kind.COSIGN,
                new UpdateId(0, base.epoch(), base.height() + 1, Hash.ZERO));
    scenario
        .simulation
        .getInvariants()
        .getDurability()
        .onSend(SIGNER, BYZANTINE_MEMBER, new PeerMessage.Attest(0, cosignature));
  }
}
