package org.tarnwell.lab.simulator.offline;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.simulator.Simulation;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;

/**
 * A wallet of ledger 0 receives payments while it is offline. Its operator steals, the successor
 * vanishes, and every original member is rotated out. Every invariant is checked throughout.
 */
public final class OfflineWalletScenario {
  private static final String NAME = "OfflineWallet";
  private static final int OPERATOR_COUNT = 8;
  private static final int ORIGINAL_NODE_COUNT = 4;
  private static final int PAYMENT_INTERVAL_BLOCKS = 360;
  private static final long AMOUNT = 10;
  private static final double READ_TIMEOUT_BLOCKS = 0.2;

  /** readMs is virtual time; readCpuMs is what the wallet and all nodes computed meanwhile. */
  public record Recovery(int entryCount, long readMs, long readCpuMs) {}

  private final Simulation simulation;
  private final World world;
  private final SimulatedWallets wallets;
  private final Address wallet;
  private int paymentCount;

  public OfflineWalletScenario(long seed) {
    simulation =
        new Simulation(
            Topology.createTopology(OPERATOR_COUNT, 3)
                .withLinkLatency(20_000)
                .withEncoding(false)
                .withFailoverTimeout(Topology.LONG_FAILOVER_TIMEOUT_MICROS)
                .withSilenceBlocks(4),
            new SplittableRandom(seed));
    world = simulation.getWorld();
    world.getRowPool().setCapacity(1 << 12);
    wallets = simulation.getWallets();
    wallet = wallets.getAddress(0, 0);
    simulation.startSimulation();
    simulation.runBlocks(1.5);
  }

  Simulation getSimulation() {
    return simulation;
  }

  public void replaceOriginalNodes() {
    payWallet();
    simulation
        .getFaults()
        .corruptNode(
            0, List.of(Behavior.FORGE_TRANSFER, Behavior.STEAL_RESERVES), ledger -> ledger == 0);
    simulation.runUntil("the first takeover", 8, () -> getEpoch().operator() != 0);
    for (int node : List.of(getEpoch().operator(), 1, 2, 3)) {
      payWallet();
      simulation.getModel().markByzantine(node, _ -> false); // Its long absence forfeits its stake.
      world.getNode(node).crashNode();
      simulation.runBlocks(20);
    }
    if (getEpoch().listParticipants().stream().anyMatch(node -> node < ORIGINAL_NODE_COUNT)) {
      throw new InvariantViolation(NAME, "epoch=%s still has an original node", getEpoch());
    }
  }

  /** Runs blockCount blocks, with one payment to the wallet per hour. */
  public void runAbsence(int blockCount) {
    long endMicros = world.getLoop().getTimeMicros() + blockCount * EventLoop.BLOCK_MICROS;
    while (world.getLoop().getTimeMicros() < endMicros) {
      long intervalEndMicros =
          Math.min(
              endMicros,
              world.getLoop().getTimeMicros() + PAYMENT_INTERVAL_BLOCKS * EventLoop.BLOCK_MICROS);
      payWallet();
      world.getLoop().runFor(Math.max(0, intervalEndMicros - world.getLoop().getTimeMicros()));
    }
  }

  /** Verifies the wallet's whole history, then pays and withdraws. */
  public Recovery recoverWallet() {
    List<Result.WalletEntry> history = new ArrayList<>();
    long startMicros = world.getLoop().getTimeMicros();
    long startNanos = System.nanoTime();
    long[] readDurationsMs = new long[2];
    wallets.readHistory(
        wallet,
        Limits.MAX_HISTORY_PAGE_ENTRIES,
        (entries, _) -> {
          history.addAll(entries);
          readDurationsMs[0] = (world.getLoop().getTimeMicros() - startMicros) / 1000;
          readDurationsMs[1] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        });
    simulation.runBlocks(READ_TIMEOUT_BLOCKS);
    long expectedBalance = Topology.OPENING_BALANCE + paymentCount * AMOUNT;
    if (history.size() != paymentCount || history.getLast().balance() != expectedBalance) {
      throw new InvariantViolation(
          NAME,
          "read %d entries, expected %d ending in balance=%d",
          history.size(),
          paymentCount,
          expectedBalance);
    }
    awaitCompletion(wallets.sendPayment(wallet, wallets.getAddress(OPERATOR_COUNT - 1, 0), AMOUNT));
    awaitCompletion(wallets.withdrawFunds(wallet, AMOUNT));
    simulation.runUntil(
        "the payout",
        3,
        () -> simulation.getInvariants().getProgress().findUnpaidWithdrawal() == null);
    return new Recovery(history.size(), readDurationsMs[0], readDurationsMs[1]);
  }

  private void payWallet() {
    int source = ORIGINAL_NODE_COUNT + paymentCount % (OPERATOR_COUNT - ORIGINAL_NODE_COUNT);
    awaitCompletion(wallets.sendPayment(wallets.getAddress(source, 0), wallet, AMOUNT));
    paymentCount++;
  }

  private void awaitCompletion(SimulatedRequest request) {
    simulation.runUntil("request " + request.getRequest(), 10, request::isFinal);
    if (request.getState() != SimulatedRequest.State.COMPLETED) {
      throw new InvariantViolation(
          NAME,
          "request=%s has state=%s, expected COMPLETED",
          request.getRequest(),
          request.getState());
    }
  }

  private EpochRecord getEpoch() {
    return world.getChain().getCurrentEpoch(0);
  }
}
