package org.tarnwell.lab.simulator.scale;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.tarnwell.cli.cluster.ClusterGenesis;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.lab.network.QuorumPlanner;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedDisk;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.replication.host.CommitTuning;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.log.GenesisImport;

/** A workload's network and last phase in the simulator, without faults or reference ledgers. */
public final class ScaleRun {
  private static final long SYNC_MICROS = 1000;
  private static final long VERIFY_MICROS = 100;
  private static final long MIN_LINK_MICROS = 100;
  private static final long SECOND_MICROS = 1_000_000;
  private static final int DRAIN_TIMEOUT_S = 30;

  /** Before the warm-up, sparse traffic makes the nodes exchange their pairwise MAC keys. */
  private static final int PRIMING_S = 20;

  private static final int PRIMING_MERGE_COUNT = 6;

  /** The node figures are per second. Liquidity covers the warm-up too. */
  public record Report(
      int operators,
      int wallets,
      double transfersPerS,
      double completedAmountPerS,
      long completed,
      long refunded,
      CostMeter.Costs perTransfer,
      CostMeter.Costs medianNode,
      CostMeter.Costs busiestNode,
      Map<String, Double> messagesPerTransfer,
      Map<String, PacketMeter.Packets> typicalNodePackets,
      LiquidityMeter.Liquidity liquidity) {}

  private final Workload workload;
  private final World world;
  private final Consumer<String> progress;

  ScaleRun(Workload workload, Consumer<String> progress) {
    this.workload = workload;
    this.progress = progress;
    Workload.NetworkSpec network = workload.network();
    int quorumSize = network.quorumSizes().lastKey();
    Topology topology =
        new Topology(
            network.operators(),
            quorumSize,
            quorumSize,
            network.blockCapacity(),
            0,
            Math.max(MIN_LINK_MICROS, Math.round(network.roundTripMs() * 500)),
            SYNC_MICROS,
            VERIFY_MICROS,
            false,
            CommitTuning.DEFAULTS,
            NodeSettings.DEFAULT_FAILOVER_TIMEOUT_MICROS,
            Topology.DEFAULT_SILENCE_BLOCKS);
    world =
        new World(
            topology, new SplittableRandom(workload.seed()), listLedgerSpecs(workload), false);
    world.removeWorkLimits();
    world.getRowPool().setCapacity(1 << 20);
  }

  Report measureLoad(int mergeCount, int warmupS, int durationS) {
    startNetwork();
    LiquidityMeter liquidity = new LiquidityMeter(world.getGenesis().genesis().ledgers());
    world.getObservers().add(liquidity);
    ScaleTraffic traffic = new ScaleTraffic(world, workload);
    traffic.setMergeCount(Math.max(mergeCount, PRIMING_MERGE_COUNT));
    traffic.startArrivals();
    runSeconds(PRIMING_S, traffic, liquidity);
    traffic.setMergeCount(mergeCount);
    runSeconds(warmupS, traffic, liquidity);
    ScaleTraffic.Counts before = traffic.getCounts();
    CostMeter costs = new CostMeter(world);
    world.getObservers().add(costs);
    PacketMeter packets = new PacketMeter(world.getNodes().size(), world.getLoop()::getTimeMicros);
    world.getObservers().add(packets);
    runSeconds(durationS, traffic, liquidity);
    ScaleTraffic.Counts after = traffic.getCounts();
    double transferCount = (double) Math.max(1, after.started() - before.started());
    Report report =
        new Report(
            workload.network().operators(),
            workload.network().wallets(),
            transferCount / durationS,
            (double) (after.completedAmount() - before.completedAmount()) / durationS,
            after.completed() - before.completed(),
            after.refunded() - before.refunded(),
            costs.summarizeCosts(counts -> Arrays.stream(counts).sum() / transferCount),
            costs.summarizeCosts(counts -> (double) counts[counts.length / 2] / durationS),
            costs.summarizeCosts(counts -> (double) counts[counts.length - 1] / durationS),
            costs.computeMessagesByType(transferCount),
            packets.summarizeTypicalNode(durationS),
            liquidity.summarizeLiquidity());
    drainCalls(traffic);
    return report;
  }

  private void runSeconds(int seconds, ScaleTraffic traffic, LiquidityMeter liquidity) {
    for (int second = 0; second < seconds; second++) {
      world.getLoop().runFor(SECOND_MICROS);
      long timeS = world.getLoop().getTimeMicros() / SECOND_MICROS;
      if (timeS % 5 == 0) {
        progress.accept(
            "time_s=%d %s %s"
                .formatted(timeS, traffic.getCounts(), liquidity.summarizeLiquidity()));
      }
    }
  }

  private void drainCalls(ScaleTraffic traffic) {
    traffic.stopArrivals();
    for (int second = 0; traffic.findPendingCall() != null; second++) {
      if (second == DRAIN_TIMEOUT_S) {
        throw new InvariantViolation(
            "Liveness", "after %d s, still waiting for %s", second, traffic.findPendingCall());
      }
      world.getLoop().runFor(SECOND_MICROS);
    }
  }

  /** Imports each ledger's genesis once, so that its replicas share the rows. */
  private void startNetwork() {
    ClusterGenesis genesis = world.getGenesis();
    List<SimulatedDisk> ledgerDisks =
        genesis.updates().parallelStream()
            .map(
                updates -> {
                  SimulatedDisk disk = new SimulatedDisk();
                  GenesisImport.importUpdates(disk, world.getChain(), updates);
                  return disk;
                })
            .toList();
    progress.accept("imported the genesis");
    world.getChain().startChain();
    for (SimulatedNode node : world.getNodes()) {
      // A node without any genesis has amnesia, so it imports its smallest ledger itself.
      List<Integer> ledgers = genesis.listHostedLedgers(node.getId());
      ledgers
          .subList(0, ledgers.size() - 1)
          .forEach(ledger -> node.getDisk().addRows(ledgerDisks.get(ledger)));
      node.startNode(genesis.updates().get(ledgers.getLast()));
    }
    world.getLoop().runFor(EventLoop.BLOCK_MICROS / 2);
    progress.accept("started the nodes");
  }

  private static List<LedgerSpec> listLedgerSpecs(Workload workload) {
    Workload.NetworkSpec network = workload.network();
    WalletLayout layout = WalletLayout.createLayout(network);
    List<List<Integer>> quorums = QuorumPlanner.planQuorums(network, new Seeds(workload.seed()));
    return IntStream.range(0, network.operators())
        .parallel()
        .mapToObj(
            ledger ->
                SharedFiles.createLedgerSpec(
                    network,
                    IntStream.range(0, layout.getLedgerSize(ledger))
                        .mapToObj(index -> World.deriveWalletKey(ledger, index)),
                    quorums.get(ledger)))
        .toList();
  }
}
