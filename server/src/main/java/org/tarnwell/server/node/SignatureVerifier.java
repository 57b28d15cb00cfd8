package org.tarnwell.server.node;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Checks signatures on the core loop when a thread handoff would not pay, and otherwise on a pool.
 * Jobs advance round-robin, a slice at a time, so that a busy ledger's do not delay another's.
 */
final class SignatureVerifier implements AutoCloseable {
  /** About half a millisecond of work. */
  private static final int SLICE_CHECKS = 16;

  /** Fewer checks than this cost less than the two thread wake-ups of a handoff. */
  private static final int MIN_POOLED_CHECKS = 4;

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
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("verifier-", 0).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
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
    // The requests of a signed batch are adjacent, and several threads would miss the cache at
    // once.
    List<SignatureCheck> distinct = new ArrayList<>(checks.size());
    int[] distinctIndexes = new int[checks.size()];
    for (int index = 0; index < distinctIndexes.length; index++) {
      SignatureCheck check = checks.get(index);
      if (index == 0 || !check.equals(distinct.getLast())) {
        distinct.add(check);
      }
      distinctIndexes[index] = distinct.size() - 1;
    }
    startJob(
        distinct,
        distinctPassed -> {
          BitSet passed = new BitSet(distinctIndexes.length);
          for (int index = 0; index < distinctIndexes.length; index++) {
            passed.set(index, distinctPassed.get(distinctIndexes[index]));
          }
          callback.accept(passed);
        });
  }

  private void startJob(List<SignatureCheck> checks, Consumer<BitSet> callback) {
    Job job = new Job(checks, callback);
    pendingChecks += checks.size();
    if (pool == null || checks.size() < MIN_POOLED_CHECKS) {
      loop.deferEvent(job::runInline);
      return;
    }
    int sliceCount = Math.ceilDiv(checks.size(), SLICE_CHECKS);
    for (int count = Math.min(sliceCount, pool.getMaximumPoolSize()); count > 0; count--) {
      pool.execute(() -> job.runPooled(pool));
    }
  }

  private final class Job {
    private final List<SignatureCheck> checks;
    private final Consumer<BitSet> callback;
    private final BitSet passed = new BitSet();
    private final AtomicInteger nextIndex = new AtomicInteger();
    private int remaining;

    Job(List<SignatureCheck> checks, Consumer<BitSet> callback) {
      this.checks = checks;
      this.callback = callback;
      this.remaining = checks.size();
    }

    void runInline() {
      if (runSlice(nextIndex.getAndAdd(SLICE_CHECKS))) {
        completeJob();
      } else {
        loop.deferEvent(this::runInline);
      }
    }

    void runPooled(ThreadPoolExecutor executor) {
      try {
        for (int start;
            loop.isRunning() && (start = nextIndex.getAndAdd(SLICE_CHECKS)) < checks.size(); ) {
          if (runSlice(start)) {
            loop.postEvent(this::completeJob);
          } else if (!executor.getQueue().isEmpty()) {
            executor.execute(() -> runPooled(executor));
            return;
          }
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
