package org.tarnwell.server.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.tarnwell.replication.host.NodeHost.OffloadedTask;
import org.tarnwell.server.runtime.CoreLoop;

/** Runs the tasks of {@code NodeHost.offloadTask}. A ledger has one at a time. */
final class OffloadExecutor implements AutoCloseable {
  /**
   * Updates stay smaller while the core thread keeps up, and offloading those costs a saturated
   * machine 4% of its rate (journal/hashing-stage.md).
   */
  private static final int MIN_ITEM_COUNT = 1024;

  /** With fewer cores, signature checks occupy the others whenever updates are large. */
  private static final int MIN_CORE_COUNT = 4;

  private final CoreLoop loop;
  private final boolean hasSpareCores;
  private final ExecutorService pool =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("hashing-", 0).factory());

  OffloadExecutor(CoreLoop loop, int coreCount) {
    this.loop = loop;
    hasSpareCores = coreCount >= MIN_CORE_COUNT;
  }

  boolean shouldOffload(int itemCount) {
    return hasSpareCores && itemCount >= MIN_ITEM_COUNT;
  }

  OffloadedTask offloadTask(Runnable task, Consumer<OffloadedTask> callback) {
    CompletableFuture<Void> completion = CompletableFuture.runAsync(task, pool);
    OffloadedTask offloaded = completion::join;
    var _ = completion.whenComplete((_, _) -> loop.postEvent(() -> callback.accept(offloaded)));
    return offloaded;
  }

  @Override
  public void close() {
    pool.close();
  }
}
