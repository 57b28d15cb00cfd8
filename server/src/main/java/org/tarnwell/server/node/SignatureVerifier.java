package org.tarnwell.server.node;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Checks signatures on the core loop when a thread handoff would not pay, and otherwise on a pool.
 */
final class SignatureVerifier implements AutoCloseable {
  /** About half a millisecond of work. */
  private static final int SLICE_CHECKS = 16;

  /** Fewer checks than this cost less than the two thread wake-ups of a handoff. */
  private static final int MIN_POOLED_CHECKS = 4;

  private static final int MAX_QUEUED_SLICES = 4096;
  private static final int BACKLOG_CHECKS_PER_THREAD = 256;

  private final CoreLoop loop;
  private final Verifier verifier;
  private final @Nullable ThreadPoolExecutor pool;
  private final int backlogLimit;
  private int pendingChecks;
  private long completedChecks;

  SignatureVerifier(CoreLoop loop, Verifier verifier, int threadCount) {
    this.loop = loop;
    this.verifier = verifier;
    this.backlogLimit = BACKLOG_CHECKS_PER_THREAD * Math.max(1, threadCount);
    this.pool =
        threadCount == 0
            ? null
            : new ThreadPoolExecutor(
                threadCount,
                threadCount,
                30,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_SLICES),
                Thread.ofPlatform().daemon().name("verifier-", 0).factory());
    if (pool != null) {
      pool.allowCoreThreadTimeOut(true);
    }
  }

  /** Returns whether client calls should wait, so that peers' checks do not queue behind theirs. */
  boolean isBacklogged() {
    return pendingChecks >= backlogLimit;
  }

  boolean hasPool() {
    return pool != null;
  }

  long getCompletedChecks() {
    return completedChecks;
  }

  void verifyChecks(List<SignatureCheck> checks, Consumer<BitSet> callback) {
    Job job = new Job(List.copyOf(checks), callback);
    pendingChecks += checks.size();
    if (pool == null || checks.size() < MIN_POOLED_CHECKS) {
      loop.deferEvent(() -> job.runInline(0));
      return;
    }
    for (int offset = 0; offset < checks.size(); offset += SLICE_CHECKS) {
      int start = offset;
      try {
        pool.execute(() -> job.runPooled(start));
      } catch (RejectedExecutionException exception) {
        loop.deferEvent(() -> job.runPooled(start));
      }
    }
  }

  private final class Job {
    private final List<SignatureCheck> checks;
    private final Consumer<BitSet> callback;
    private final BitSet passed = new BitSet();
    private int remaining;

    Job(List<SignatureCheck> checks, Consumer<BitSet> callback) {
      this.checks = checks;
      this.callback = callback;
      this.remaining = checks.size();
    }

    /** Requeues itself after each slice, so a large job delays votes by one slice only. */
    void runInline(int start) {
      if (runSlice(start)) {
        completeJob();
      } else {
        loop.deferEvent(() -> runInline(start + SLICE_CHECKS));
      }
    }

    void runPooled(int start) {
      try {
        if (runSlice(start)) {
          loop.postEvent(this::completeJob);
        }
      } catch (Throwable error) {
        loop.reportFailure(error);
      }
    }

    /** Returns whether the job is complete. */
    private boolean runSlice(int start) {
      int end = Math.min(checks.size(), start + SLICE_CHECKS);
      int mask = 0;
      for (int index = start; index < end; index++) {
        mask |= (verifier.verifySignature(checks.get(index)) ? 1 : 0) << (index - start);
      }
      synchronized (this) {
        for (int index = start; index < end; index++) {
          passed.set(index, (mask >> (index - start) & 1) != 0);
        }
        remaining -= end - start;
        return remaining == 0;
      }
    }

    private void completeJob() {
      pendingChecks -= checks.size();
      completedChecks += checks.size();
      callback.accept(passed);
    }
  }

  @Override
  public void close() {
    if (pool != null) {
      pool.shutdownNow();
    }
  }
}
