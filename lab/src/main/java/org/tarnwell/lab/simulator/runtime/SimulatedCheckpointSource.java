package org.tarnwell.lab.simulator.runtime;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.replication.chain.CheckpointIndex;
import org.tarnwell.replication.host.CheckpointSource;

/**
 * One node process's requests for checkpoints and extracts. As with a page of blocks, only the
 * answer crosses the network.
 *
 * @param executor runs an event of that process
 */
record SimulatedCheckpointSource(World world, int node, Consumer<Runnable> executor)
    implements CheckpointSource {
  private static final long FAILURE_DELAY_MICROS = EventLoop.BLOCK_MICROS / 10;

  @Override
  public void fetchCheckpoint(long fromHeight, Consumer<@Nullable SignedCheckpoint> callback) {
    fetchValue(index -> index.findCheckpoint(fromHeight), callback);
  }

  @Override
  public void fetchExtracts(
      int ledger, long fromHeight, Consumer<@Nullable SignedExtractPage> callback) {
    fetchValue(index -> index.findExtracts(ledger, fromHeight), callback);
  }

  private <T> void fetchValue(
      Function<CheckpointIndex, @Nullable T> query, Consumer<@Nullable T> callback) {
    SimulatedNetwork network = world.getNetwork();
    T value = world.getChain().isRunning() ? query.apply(world.getChain().getCheckpoints()) : null;
    if (value == null
        || !network.transmitPacket(
            network.getChainEndpoint(),
            node,
            () -> executor.accept(() -> callback.accept(value)))) {
      world
          .getLoop()
          .scheduleTask(FAILURE_DELAY_MICROS, () -> executor.accept(() -> callback.accept(null)));
    }
  }
}
