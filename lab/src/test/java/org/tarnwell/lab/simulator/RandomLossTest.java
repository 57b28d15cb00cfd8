package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.traffic.RandomTraffic;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.BaseSearch;

/**
 * Every node returns to a backup of another age, so both ends of a channel lose random traffic. The
 * system property {@code simulator.lossSeeds} sets the number of seeds.
 */
class RandomLossTest {
  private static final int NODE_COUNT = 8;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("simulator.lossSeeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyTransferIsAtomicAfterTheWholeNetworkIsRestored(long seed) {
    Scenario scenario =
        Scenario.createWithLostCommits(
            Topology.createTopology(NODE_COUNT, 3), seed, IntStream.range(0, NODE_COUNT).toArray());
    restoreNetworkUnderTraffic(scenario, _ -> {});
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repairsKeepTheTermsOfGrantsAndTheFeesOfDebits(long seed) {
    Scenario scenario =
        Scenario.createWithLostCommits(
            Topology.createTopology(NODE_COUNT, 3), seed, IntStream.range(0, NODE_COUNT).toArray());
    restoreNetworkUnderTraffic(
        scenario,
        blocks -> {
          RandomTraffic traffic = scenario.simulation.getTraffic();
          traffic.scheduleFeeChanges(scenario.world.getRandom(), blocks);
          traffic.scheduleLongGrants(blocks);
        });
  }

  /** scheduleMore adds traffic for a number of blocks, before the loss and after it. */
  private static void restoreNetworkUnderTraffic(Scenario scenario, DoubleConsumer scheduleMore) {
    List<DiskImage> images = new ArrayList<>();
    scheduleMore.accept(8);
    scenario.simulation.getTraffic().scheduleOperations(200, 8);
    for (int node = 0; node < NODE_COUNT; node++) {
      scenario.simulation.runBlocks(scenario.world.getRandom().nextDouble(1.5));
      images.add(scenario.faults.captureDisk(node));
    }
    scenario.simulation.runBlocks(8);
    scenario.simulation.runUntil(
        "every answer", 20, () -> scenario.wallets.findPendingCall() == null);
    List<PeerMessage.MessagePage> pages = scenario.recordMessages(PeerMessage.MessagePage.class);
    for (DiskImage image : images) {
      SimulatedNode node = scenario.world.getNode(image.node());
      scenario.simulation.getModel().markImpaired(image.node());
      node.killNode();
      node.replaceDisk(image.disk().createCopy(), true);
      scenario.world.getLoop().scheduleAfterBlocks(0.1, node::startNode);
    }
    scenario.simulation.runBlocks(4);
    Runbook.declareRecoveredMembers(scenario);
    scenario.simulation.runBlocks(12);
    declareLostBases(scenario);
    scheduleMore.accept(3);
    scenario.simulation.getTraffic().scheduleOperations(60, 6);
    scenario.simulation.runBlocks(6);
    scenario.finishScenario();

    assertThat(pages).isNotEmpty();
  }

  /**
   * The command refuses while new members copy the ledger, or await a peer ledger's recovery. Each
   * round must end at least one wait.
   */
  private static void declareLostBases(Scenario scenario) {
    for (int previousCount = NODE_COUNT + 1; ; scenario.simulation.runBlocks(2)) {
      int refusalCount = 0;
      for (int ledger = 0; ledger < NODE_COUNT; ledger++) {
        BaseSearch search = Runbook.searchBase(scenario, ledger);
        if (search.listObstacles().isEmpty()) {
          Runbook.declareBase(scenario, ledger);
        } else if (search.isBaseMissing()) {
          refusalCount++;
        }
      }
      if (refusalCount == 0) {
        return;
      }
      assertThat(refusalCount).isLessThan(previousCount);
      previousCount = refusalCount;
    }
  }
}
