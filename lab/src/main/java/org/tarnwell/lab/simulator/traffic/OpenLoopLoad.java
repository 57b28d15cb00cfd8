package org.tarnwell.lab.simulator.traffic;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Offers transfers from some ledgers to all ledgers at a fixed rate, whatever the answers. Each is
 * sent once, to its ledger's leader.
 */
public final class OpenLoopLoad {
  private static final long TICK_MICROS = 50_000;

  private final World world;
  private final SimulatedWallets wallets;
  private final List<Integer> sources;
  private final IntUnaryOperator findLeader;
  private int offeredCount;
  private int committedCount;

  public OpenLoopLoad(
      World world, SimulatedWallets wallets, List<Integer> sources, IntUnaryOperator findLeader) {
    this.world = world;
    this.wallets = wallets;
    this.sources = sources;
    this.findLeader = findLeader;
  }

  public int getOfferedCount() {
    return offeredCount;
  }

  /** Returns the number of transfers whose sender has received a result. */
  public int getCommittedCount() {
    return committedCount;
  }

  /**
   * Returns the transfers per second and source that saturate the sources' median participant. Each
   * node executes the debits and credits of all of its ledgers.
   */
  public double computeCapacity() {
    double[] microsPerTransfer = new double[world.getNodes().size()];
    for (int ledger = 0; ledger < world.getLedgerCount(); ledger++) {
      double entryCount =
          (sources.contains(ledger) ? 1 : 0) + (double) sources.size() / world.getLedgerCount();
      for (int node : world.getChain().listParticipants(ledger)) {
        microsPerTransfer[node] += entryCount * world.getNode(node).getCpuCosts().entryMicros();
      }
    }
    double[] sorted =
        sources.stream()
            .flatMap(ledger -> world.getChain().listParticipants(ledger).stream())
            .distinct()
            .mapToDouble(node -> microsPerTransfer[node])
            .sorted()
            .toArray();
    return 1e6 / sorted[sorted.length / 2];
  }

  /** Offers transfersPerSecond from each source during the next blocks. */
  public void offerTransfers(double transfersPerSecond, double blocks) {
    if (Double.isInfinite(transfersPerSecond)) {
      throw new IllegalArgumentException("transfersPerSecond is infinite; set the nodes' CpuCosts");
    }
    double countPerTick = transfersPerSecond * TICK_MICROS / 1e6;
    for (long tick = 0; tick < EventLoop.convertBlocksToMicros(blocks) / TICK_MICROS; tick++) {
      int count = (int) ((long) ((tick + 1) * countPerTick) - (long) (tick * countPerTick));
      if (count > 0) {
        world
            .getLoop()
            .scheduleTask(
                tick * TICK_MICROS, () -> sources.forEach(source -> sendTransfers(source, count)));
      }
    }
  }

  private void sendTransfers(int source, int count) {
    SimulatedNetwork network = world.getNetwork();
    int leader = findLeader.applyAsInt(source);
    List<SignedRequest> requests =
        IntStream.range(0, count).mapToObj(_ -> signTransfer(source)).toList();
    offeredCount += count;
    network.transmitPacket(
        network.getWalletEndpoint(),
        leader,
        () -> {
          for (SignedRequest request : requests) {
            world
                .getNode(leader)
                .receiveCall(
                    new LedgerCall(source, false, new Call.Submit(request)),
                    answer -> countAnswer(source, answer));
          }
        });
  }

  private void countAnswer(int source, Answer answer) {
    if (answer instanceof Answer.Outcome) {
      committedCount++;
      world.getNetwork().countCompletedCall(source);
    }
  }

  private SignedRequest signTransfer(int source) {
    SplittableRandom random = world.getRandom();
    Address sender = wallets.getAddress(source, random.nextInt(Topology.WALLETS_PER_LEDGER));
    Address recipient =
        wallets.getAddress(
            random.nextInt(world.getLedgerCount()), random.nextInt(Topology.WALLETS_PER_LEDGER));
    return wallets.signRequest(
        sender, new Action.Transfer(recipient, 1, 10, ""), Limits.MAX_EXPIRY_BLOCKS / 2);
  }
}
