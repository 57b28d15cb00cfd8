package org.tarnwell.server.node;

import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tarnwell.replication.host.Store;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.ThreadPriority;
import org.tarnwell.server.storage.RocksStore;

/** Runs the tasks of {@code NodeHost.runInBackground}, at a lower priority than the core loop. */
final class BackgroundExecutor implements AutoCloseable {
  private static final int MAX_THREADS = 4;

  private final CoreLoop loop;
  private final RocksStore store;
  private final ExecutorService pool;
  private volatile boolean isClosed;

  BackgroundExecutor(CoreLoop loop, RocksStore store, int coreCount) {
    this.loop = loop;
    this.store = store;
    pool =
        ThreadPriority.createLowPriorityPool(
            "background-", Math.clamp(coreCount - 1, 1, MAX_THREADS));
  }

  <T> void runTask(Function<Store, T> task, Consumer<T> callback) {
    pool.execute(
        () -> {
          try {
            if (!isClosed) {
              T result = task.apply(store.createBackgroundView());
              loop.postEvent(() -> callback.accept(result));
            }
          } catch (Throwable error) {
            loop.reportFailure(error);
          }
        });
  }

  /** Waits for the running tasks, so that none reads a closed store. */
  @Override
  public void close() {
    isClosed = true;
    pool.close();
  }
}
