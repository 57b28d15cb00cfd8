package org.tarnwell.replication.replica;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.replication.host.ForwardingHost;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.Store;

/** A host whose pending callbacks can be cancelled, as a crash of the process would. */
final class StoppableHost extends ForwardingHost {
  private boolean isStopped;

  StoppableHost(NodeHost host) {
    super(host);
  }

  void stopCallbacks() {
    isStopped = true;
  }

  private void runCallback(Runnable callback) {
    if (!isStopped) {
      callback.run();
    }
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    host.scheduleTask(delayMicros, () -> runCallback(task));
  }

  @Override
  public void syncStore(Runnable callback) {
    host.syncStore(() -> runCallback(callback));
  }

  @Override
  public void verifySignatures(List<? extends Signed> checks, Consumer<BitSet> callback) {
    host.verifySignatures(checks, passed -> runCallback(() -> callback.accept(passed)));
  }

  @Override
  public <T> void runInBackground(Function<Store, T> task, Consumer<T> callback) {
    host.runInBackground(task, result -> runCallback(() -> callback.accept(result)));
  }
}
