package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.replication.message.PeerMessage;

/** No signature leaves a node whose disk has not synced it, since a power loss would forget it. */
final class SyncBeforeSendTest {
  private final Scenario scenario = new Scenario(5, 1);

  private void stallDisk(int node) {
    scenario.faults.slowDisk(node, 20 * EventLoop.BLOCK_MICROS, 8);
    // The syncs that were already under way complete.
    scenario.simulation.runBlocks(0.01);
  }

  @Test
  void sendsNoProposalBeforeItsSync() {
    stallDisk(0);
    long committedHeight = scenario.getCommittedHead().height();
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    scenario.payLocally();
    scenario.simulation.runBlocks(0.05);
    assertThat(proposals)
        .noneMatch(propose -> propose.update().header().height() > committedHeight);
  }

  @Test
  void sendsNoVoteOrReportBeforeItsSync() {
    stallDisk(1);
    long committedHeight = scenario.getCommittedHead().height();
    List<PeerMessage.Attest> votes = scenario.recordMessages(PeerMessage.Attest.class);
    List<PeerMessage.Reports> reports = scenario.recordMessages(PeerMessage.Reports.class);
    scenario.dropMessages(
        (sender, _, message) -> sender >= 4 && message instanceof PeerMessage.Attest);
    scenario.payLocally();
    scenario.awaitFreeze();

    assertThat(votes)
        .map(PeerMessage.Attest::attestation)
        .filteredOn(signed -> signed.attestation().update().height() > committedHeight)
        .map(SignedAttestation::signer)
        .contains(2)
        .doesNotContain(1);
    assertThat(reports)
        .flatMap(PeerMessage.Reports::reports)
        .map(signed -> signed.report().member())
        .contains(2)
        .doesNotContain(1);
  }
}
