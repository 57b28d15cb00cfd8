package org.tarnwell.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A network with a steady round trip of 40 ms and syncs of 2 ms, whose ledger 0 pays ledger 1. No
 * node takes part in both.
 */
final class LatencyNetwork {
  static final long TRIP_MICROS = 20_000;

  private static final long JITTER_MICROS = 500;
  private static final int OPERATOR_COUNT = 16;

  final Scenario scenario;
  final int destination;
  final Map<String, Integer> messageCounts = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  LatencyNetwork(int quorumSize) {
    scenario =
        new Scenario(
            Topology.createTopology(OPERATOR_COUNT, quorumSize)
                .withEncoding(false)
                .withLinkLatency(JITTER_MICROS),
            1,
            LatencyNetwork::delayLinks);
    destination = findDisjointLedger();
    scenario
        .world
        .getObservers()
        .add(
            new SimulationObserver() {
              @Override
              public void onSend(int sender, int recipient, PeerMessage message) {
                messageCounts.merge(message.getClass().getSimpleName(), 1, Integer::sum);
              }
            });
  }

  static void delayLinks(World world) {
    world.removeLatencyTail();
    for (int sender = 0; sender < world.getNodes().size() + 2; sender++) {
      for (int recipient = 0; recipient < world.getNodes().size() + 2; recipient++) {
        world.getNetwork().getLink(sender, recipient).addDelayMicros(TRIP_MICROS - JITTER_MICROS);
      }
    }
    world.getNodes().forEach(node -> node.addSyncDelayMicros(1000));
  }

  private int findDisjointLedger() {
    List<Integer> participants = scenario.getEpoch().listParticipants();
    for (int ledger = 1; ledger < OPERATOR_COUNT; ledger++) {
      if (scenario.world.getChain().listParticipants(ledger).stream()
          .noneMatch(participants::contains)) {
        return ledger;
      }
    }
    throw new IllegalStateException("every ledger shares a node with participants=" + participants);
  }

  /** Sends Poisson arrivals for durationMicros, and returns their sorted waits in milliseconds. */
  long[] measureWaits(double transfersPerSecond, long durationMicros) {
    List<SimulatedRequest> requests = new ArrayList<>();
    EventLoop loop = scenario.world.getLoop();
    for (double micros = 0; micros < durationMicros; ) {
      loop.scheduleTask((long) micros, () -> requests.add(sendPayment()));
      micros += random.nextExponential() * 1e6 / transfersPerSecond;
    }
    scenario.simulation.runBlocks((double) durationMicros / EventLoop.BLOCK_MICROS);
    scenario.simulation.runUntil(
        "all transfers", 1, () -> requests.stream().allMatch(SimulatedRequest::isFinal));
    return requests.stream()
        .mapToLong(request -> request.getWaitMicros() / 1000)
        .sorted()
        .toArray();
  }

  private SimulatedRequest sendPayment() {
    return scenario.wallets.sendPayment(
        scenario.wallets.getAddress(0, random.nextInt(Topology.WALLETS_PER_LEDGER)),
        scenario.getWallet(destination),
        1);
  }

  void pauseNode(int node, long delayMicros, long durationMicros) {
    scenario
        .world
        .getLoop()
        .scheduleTask(
            delayMicros,
            () ->
                scenario.faults.pauseNode(node, (double) durationMicros / EventLoop.BLOCK_MICROS));
  }
}
