package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest.State;
import org.tarnwell.protocol.Limits;

/** A repair that waits, because the ledger's liquidity does not cover an advance. */
class RepairHeadroomTest extends LostCommitFixture {
  private static final long FUNDING_AMOUNT = 9000;

  RepairHeadroomTest() {
    super(100);
  }

  private void fundPayer() {
    SimulatedRequest funding =
        scenario.wallets.sendPayment(
            scenario.wallets.getAddress(0, 1), scenario.getWallet(0), FUNDING_AMOUNT);
    assertThat(scenario.awaitOutcome(funding, 8)).isEqualTo(State.COMPLETED);
  }

  @Test
  void replicasWithAPlanAskThePeersNextEpochForItsCursor() {
    List<DiskImage> images = captureDisks();
    fundPayer();
    SimulatedRequest payment =
        scenario.wallets.sendPayment(
            scenario.getWallet(0),
            scenario.wallets.getAddress(4, 99),
            Topology.OPENING_BALANCE + FUNDING_AMOUNT - 100);
    assertThat(scenario.awaitOutcome(payment, 5)).isEqualTo(State.REFUNDED);
    List<String> details = recordWaits();
    lowerBase(images);
    scenario.simulation.runBlocks(10);
    assertThat(details).contains("peer_ledger=4 blocks_requests=true awaits=headroom");

    int peerEpoch = scenario.world.getChain().getLedger(4).currentEpoch();
    scenario.faults.killNode(scenario.world.getChain().listParticipants(4).getLast(), 9);
    scenario.simulation.runBlocks(Limits.ENDED_EPOCH_BLOCKS);
    assertThat(scenario.world.getChain().getLedger(4).currentEpoch()).isGreaterThan(peerEpoch);
    fundPayer();
    awaitRepair();

    assertThat(scenario.getBalance(0)).isEqualTo(Topology.OPENING_BALANCE + FUNDING_AMOUNT);
    scenario.finishScenario();
  }
}
