package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.ledger.Admission;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Ledger 0 has lost the debit of an expired request, and its repair has yet to repeat it. */
class HeldChannelAnswersTest extends LostCommitFixture {
  private static final int EXPIRY_BLOCKS = 3;

  private final SignedRequest paidRequest = signExpiringTransfer(4);
  private final SignedRequest unsentRequest = signExpiringTransfer(3);
  private SimulatedNetwork.MessageFilter withheldCursors = (_, _, _) -> false;

  private SignedRequest signExpiringTransfer(int destination) {
    return scenario.wallets.signRequest(
        scenario.getWallet(0),
        new Action.Transfer(scenario.getWallet(destination), 5, 10, ""),
        EXPIRY_BLOCKS);
  }

  @BeforeEach
  void loseDebit() {
    List<DiskImage> images = captureDisks();
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(paidRequest), 2))
        .isEqualTo(State.COMPLETED);
    withheldCursors = withholdRepair();
    voidUpdatesAfter(images);
  }

  @Test
  void requestIsNotProvenExpiredBeforeItsDebitIsRepeated() {
    SimulatedRequest repeat = scenario.wallets.submitRequest(paidRequest);
    scenario.simulation.runBlocks(3);
    assertThat(repeat.isFinal()).as("state=%s", repeat.getState()).isFalse();

    restoreMessages(withheldCursors);
    assertThat(scenario.awaitOutcome(repeat, 8)).isEqualTo(State.COMPLETED);
    assertThat(scenario.getBalance(0))
        .isEqualTo(Topology.OPENING_BALANCE - 5 - PROBE_AMOUNT - 2 * getFee(0));
  }

  @Test
  void requestToAReleasedChannelIsProvenExpired() {
    assertThat(scenario.awaitOutcome(scenario.wallets.submitRequest(unsentRequest), 3))
        .isEqualTo(State.EXPIRED);
  }

  private Admission checkCancellation(SignedRequest signed) {
    Request request = signed.request();
    return getState()
        .checkRequest(
            scenario.wallets.signRequest(
                request.wallet(), request.id(), new Action.Cancel(), EXPIRY_BLOCKS),
            scenario.world.getChain());
  }

  @Test
  void cancellationWaitsForEveryRepair() {
    assertThat(checkCancellation(paidRequest)).isEqualTo(Admission.DESTINATION_UNAVAILABLE);

    restoreMessages(withheldCursors);
    awaitRepair();
    assertThat(checkCancellation(paidRequest)).isEqualTo(Admission.DUPLICATE);
    assertThat(checkCancellation(unsentRequest)).isEqualTo(Admission.APPLIED);
  }
}
