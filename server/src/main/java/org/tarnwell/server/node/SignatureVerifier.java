package org.tarnwell.server.node;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Hashes and verifies signed values, on the core loop when a thread handoff would not pay, and
 * otherwise on a pool. Jobs advance round-robin, a slice at a time, so that a busy ledger's do not
 * delay another's.
 */
final class SignatureVerifier implements AutoCloseable {
  /** About half a millisecond of work. */
  private static final int SLICE_CHECKS = 16;

  /**
   * The requests of a signed batch are adjacent, and several threads would miss the cache at once.
   * So a slice grows up to this size while the signature repeats.
   */
  private static final int MAX_SLICE_VALUES = 64;

  /** Fewer checks than this cost less than the two thread wake-ups of a handoff. */
  private static final int MIN_POOLED_CHECKS = 4;

  private static final int BACKLOG_CHECKS_PER_THREAD = 256;

  private enum SliceResult {
    SLICES_LEFT,
    /** Other threads may still run theirs. */
    NO_SLICE_LEFT,
    JOB_COMPLETE
  }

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

  int getThreadCount() {
    return pool == null ? 0 : pool.getMaximumPoolSize();
  }

  long getCompletedChecks() {
    return completedChecks;
  }

  long getDelegationHitCount() {
    return verifier.getLongLivedHitCount();
  }

  /** No thread may change checks until callback has run. */
  void verifyChecks(List<? extends Signed> checks, Consumer<BitSet> callback) {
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
    private final List<? extends Signed> checks;
    private final Consumer<BitSet> callback;
    private final BitSet passed;
    private int nextIndex;
    private int remainingCount;
    private int distinctCount;

    Job(List<? extends Signed> checks, Consumer<BitSet> callback) {
      this.checks = checks;
      this.callback = callback;
      this.passed = new BitSet(checks.size());
      this.remainingCount = checks.size();
    }

    void runInline() {
      if (runSlice() == SliceResult.JOB_COMPLETE || checks.isEmpty()) {
        completeJob();
      } else {
        loop.deferEvent(this::runInline);
      }
    }

    void runPooled(ThreadPoolExecutor executor) {
      try {
        while (loop.isRunning()) {
          SliceResult result = runSlice();
          if (result == SliceResult.JOB_COMPLETE) {
            loop.postEvent(this::completeJob);
          }
          if (result != SliceResult.SLICES_LEFT) {
            return;
          }
          if (!executor.getQueue().isEmpty()) {
            executor.execute(() -> runPooled(executor));
            return;
          }
        }
      } catch (Throwable error) {
        loop.reportFailure(error);
      }
    }

    private SliceResult runSlice() {
      int start;
      int end;
      synchronized (this) {
        start = nextIndex;
        end = findSliceEnd(start);
        nextIndex = end;
      }
      long passedBits = 0;
      int checkCount = 0;
      Signed previous = null;
      for (int index = start; index < end; index++) {
        Signed value = checks.get(index);
        boolean isValid = value.verifySignatures(verifier);
        boolean isRepeat =
            previous != null
                && (isValid
                    ? value.signature().equals(previous.signature())
                    : value.equals(previous));
        checkCount += isRepeat ? 0 : 1;
        previous = value;
        passedBits |= (isValid ? 1L : 0) << (index - start);
      }
      synchronized (this) {
        for (int index = start; index < end; index++) {
          passed.set(index, (passedBits >> (index - start) & 1) != 0);
        }
        distinctCount += checkCount;
        remainingCount -= end - start;
        if (remainingCount == 0 && end > start) {
          return SliceResult.JOB_COMPLETE;
        }
        return nextIndex < checks.size() ? SliceResult.SLICES_LEFT : SliceResult.NO_SLICE_LEFT;
      }
    }

    private int findSliceEnd(int start) {
      int maxEnd = Math.min(checks.size(), start + MAX_SLICE_VALUES);
      int end = Math.min(maxEnd, start + SLICE_CHECKS);
      while (end < maxEnd && checks.get(end).signature().equals(checks.get(end - 1).signature())) {
        end++;
      }
      return end;
    }

    private void completeJob() {
      pendingChecks -= checks.size();
      completedChecks += distinctCount;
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
