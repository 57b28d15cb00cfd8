package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.Table;

/**
 * Only a read that tolerates damage starts a repair. Any other makes a real node drop its store.
 */
class DamagedHeaderTest {
  static void sendPaymentsPastASnapshot(Scenario scenario) {
    for (int index = 0; index < 600; index++) {
      scenario.wallets.sendPayment(
          scenario.wallets.getAddress(0, 1), scenario.wallets.getAddress(0, 2), 1);
      scenario.simulation.runBlocks(0.005);
    }
  }

  /** The operator checks whether that certificate is a handover that the member has missed. */
  @Test
  void damagedCertificateAtTheHeadOfALaggingMemberStartsARepair() {
    Scenario scenario = new Scenario(5, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    scenario.simulation.runBlocks(1);
    scenario.dropMessages(
        (_, recipient, message) ->
            recipient == 5
                && !(message instanceof PeerMessage.Propose)
                && !(message instanceof PeerMessage.Status));
    scenario.awaitOutcome(scenario.payLocally(), 5);
    scenario.simulation.runBlocks(0.1);
    scenario.dropMessages(
        (_, recipient, message) -> recipient == 5 && message instanceof PeerMessage.Propose);
    long height = scenario.getReplica(5).headHeight();
    assertThat(scenario.getReplica(5).certifiedHeight()).isLessThan(height);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    scenario
        .world
        .getNode(0)
        .getDisk()
        .getDamagedKeys()
        .add(Bytes.wrapArray(Table.CERTIFICATE.createKey(0, height)));
    var fetches = scenario.recordMessages(PeerMessage.FetchHistory.class);

    scenario.freezeLedger(0);
    scenario.simulation.runBlocks(8);

    assertThat(fetches).contains(new PeerMessage.FetchHistory(0, height));
  }

  /** A node reads that header with every block. */
  @Test
  void damagedStartOfTheCurrentEpochIsRepaired() {
    Scenario scenario = new Scenario(3, 1);
    scenario.awaitOutcome(scenario.payLocally(), 5);
    scenario.freezeLedger(0);
    scenario.simulation.runUntil("the next epoch", 10, () -> scenario.getEpoch().epoch() > 1);
    sendPaymentsPastASnapshot(scenario);
    long startHeight = Objects.requireNonNull(scenario.getEpoch().start()).height();
    Set<Bytes> damagedKeys = scenario.world.getNode(0).getDisk().getDamagedKeys();

    damagedKeys.add(Bytes.wrapArray(Table.HEADER.createKey(0, startHeight)));
    scenario.simulation.runBlocks(3);

    assertThat(damagedKeys).isEmpty();
    scenario.finishScenario();
  }
}
