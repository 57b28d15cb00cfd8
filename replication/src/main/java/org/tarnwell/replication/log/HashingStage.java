package org.tarnwell.replication.log;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.replication.host.ForwardingHost;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.Store;

/**
 * Hashes a replica's large update on another thread, and suspends the replica meanwhile: its events
 * wait here, in order, while the node serves its other ledgers. The replica therefore sees the same
 * states as if one event had executed the update (journal/hashing-stage.md). It also suspends a
 * replica that loads its state (journal/rollback.md).
 */
public final class HashingStage {
  /** A host cannot charge a deferred event to its sender, so beyond this many the node blocks. */
  static final int MAX_DEFERRED_EVENTS = 256;

  private record Job(NodeHost.OffloadedTask task, Runnable onHashed) {}

  private record Load(BooleanSupplier step, Runnable onLoaded) {}

  private final NodeHost host;
  private final Runnable finishEvent;
  private final Runnable applyChain;
  private final Queue<Runnable> deferredEvents = new ArrayDeque<>();
  private @Nullable Job job;
  private @Nullable Load load;

  /** True while this stage runs the replica's code, whose nested calls must not wait. */
  private boolean isResuming;

  private boolean isJoining;

  /** finishEvent runs after each onHashed, and applyChain after a load that took several events. */
  public HashingStage(NodeHost host, Runnable finishEvent, Runnable applyChain) {
    this.applyChain = applyChain;
    this.host = host;
    this.finishEvent = finishEvent;
  }

  /** Returns whether an update of itemCount requests and messages should be hashed here. */
  public boolean acceptsUpdate(int itemCount) {
    return !isJoining && host.shouldOffload(itemCount);
  }

  /** Must be the last action of an event, because the state is then ahead of the log. */
  public void startHashing(Runnable computeHashes, Runnable onHashed) {
    if (job != null) {
      throw new IllegalStateException("an update is already being hashed");
    }
    job = new Job(host.offloadTask(computeHashes, this::onTaskDone), onHashed);
  }

  public boolean isHashing() {
    return job != null;
  }

  /**
   * Repeats step until it returns true, and then runs onLoaded. What exceeds one slice continues in
   * later events, and the rest of this one sees no state. It replaces a load in progress.
   */
  public void startLoad(BooleanSupplier step, Runnable onLoaded) {
    Load started = new Load(step, onLoaded);
    load = started;
    runSlice(started);
  }

  /** Returns whether the node must treat the replica as stopped. Its own callbacks wait. */
  public boolean isLoading() {
    return load != null;
  }

  private void runSlice(Load current) {
    if (TimeSlices.runSlice(host, current.step())) {
      load = null;
      current.onLoaded().run();
    } else {
      host.scheduleTask(TimeSlices.PAUSE_MICROS, () -> continueLoad(current));
    }
  }

  private void continueLoad(Load current) {
    if (!current.equals(load)) {
      return;
    }
    isResuming = true;
    runSlice(current);
    if (load == null) {
      applyChain.run();
      host.scheduleTask(0, this::resumeEvents);
    }
    isResuming = false;
  }

  /** Blocks until no other thread uses the state. The replica stays suspended. */
  void awaitHashes() {
    if (job != null) {
      job.task().awaitCompletion();
    }
  }

  private void onTaskDone(NodeHost.OffloadedTask task) {
    if (job != null && job.task().equals(task)) {
      finishJob(job);
      // A separate event, so that the new update's sync does not wait for the deferred ones.
      host.scheduleTask(0, this::resumeEvents);
    }
  }

  private void finishJob(Job finished) {
    finished.task().awaitCompletion();
    job = null;
    isResuming = true;
    finished.onHashed().run();
    finishEvent.run();
    isResuming = false;
  }

  private void resumeEvents() {
    isResuming = true;
    while (job == null && load == null && !deferredEvents.isEmpty()) {
      deferredEvents.remove().run();
    }
    isResuming = false;
  }

  /** Returns whether a new event would have to wait, for the hashes or behind earlier events. */
  public boolean isSuspended() {
    return job != null || load != null || (!deferredEvents.isEmpty() && !isResuming);
  }

  /** Runs an event now, or after the deferred ones. Call it outside the replica's events. */
  public void runEvent(Runnable event) {
    if (deferredEvents.size() >= MAX_DEFERRED_EVENTS) {
      joinStage();
    }
    if (isSuspended()) {
      deferredEvents.add(event);
    } else {
      event.run();
    }
  }

  /** Runs the rest of an event that may overlap the hashing now, or else after the hashing. */
  public void runWhenHashed(Runnable task) {
    if (job == null) {
      task.run();
    } else {
      deferredEvents.add(task);
    }
  }

  /**
   * Blocks until the update is hashed and appended, and runs the deferred events. It does nothing
   * within one of those.
   */
  public void joinStage() {
    if (isResuming) {
      return;
    }
    isJoining = true;
    if (job != null) {
      finishJob(job);
    }
    resumeEvents();
    isJoining = false;
  }

  /** Returns the host whose callbacks run during the hashing too. */
  public NodeHost getOverlappingHost() {
    return host;
  }

  /** Returns a host whose callbacks wait while the replica is suspended. */
  public NodeHost createSuspendingHost() {
    return new ForwardingHost(host) {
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
    };
  }
}
