package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.message.PeerMessage;

/** An outsider has seen a certificate of ledger 0 above the base that is declared later. */
class StallAfterLostCommitsTest extends LostCommitFixture {
  private static final int OUTSIDER = 4;
  private static final int LOST_PAYMENT_COUNT = 150;

  @Test
  void voidedCertificateDefersNoDebitToTheResumedLedger() {
    List<DiskImage> images = captureDisks();
    List<PeerMessage.Certified> proofs = scenario.recordMessages(PeerMessage.Certified.class);
    for (int index = 0; index < LOST_PAYMENT_COUNT; index++) {
      assertThat(
              scenario.awaitOutcome(
                  scenario.wallets.sendPayment(
                      scenario.getWallet(0), scenario.wallets.getAddress(0, 1), 1),
                  1))
          .isEqualTo(State.COMPLETED);
    }
    scenario.simulation.runBlocks(0.2);
    Certificate voided = (Certificate) proofs.getLast().proof();
    scenario.injectMessage(1, OUTSIDER, new PeerMessage.StallNotice(0, voided));
    scenario.simulation.runBlocks(0.01);
    voidUpdatesAfter(images);

    // A repeat of the voided certificate must not restore its height either.
    scenario.injectMessage(awaitLeader(0), OUTSIDER, new PeerMessage.StallNotice(0, voided));
    scenario.simulation.runBlocks(1);

    assertCredited(OUTSIDER, 0);
    assertThat(scenario.getCommittedHead().height()).isLessThan(voided.header().height());
  }
}
