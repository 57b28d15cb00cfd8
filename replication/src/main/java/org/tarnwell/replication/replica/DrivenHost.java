package org.tarnwell.replication.replica;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.replication.host.ForwardingHost;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.Store;

/** A host whose callbacks each end with finishEvent, so that no part has to call the driver. */
final class DrivenHost extends ForwardingHost {
  private final Runnable finishEvent;

  DrivenHost(NodeHost host, Runnable finishEvent) {
    super(host);
    this.finishEvent = finishEvent;
  }

  private void runEvent(Runnable event) {
    event.run();
    finishEvent.run();
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    host.scheduleTask(delayMicros, () -> runEvent(task));
  }

  @Override
  public void syncStore(Runnable callback) {
    host.syncStore(() -> runEvent(callback));
  }

  @Override
  public void verifySignatures(List<? extends Signed> checks, Consumer<BitSet> callback) {
    host.verifySignatures(checks, passed -> runEvent(() -> callback.accept(passed)));
  }

  @Override
  public <T> void runInBackground(Function<Store, T> task, Consumer<T> callback) {
    host.runInBackground(task, result -> runEvent(() -> callback.accept(result)));
  }
}
