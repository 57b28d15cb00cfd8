package org.tarnwell.client;

import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the calls with which one client follows single wallets of one ledger, so that they leave
 * room for its payments at the node. Followers beyond the limit poll in turn.
 */
final class FollowerLimits {
  private static final int MAX_WATCHES = 4096;
  private static final int MAX_READS = 256;

  /** A read costs both sides a signature, so an unpaced backlog of them takes every core. */
  private static final long READ_SPACING_NS = 1_000_000;

  private final Semaphore watches = new Semaphore(MAX_WATCHES, true);
  private final Semaphore reads = new Semaphore(MAX_READS, true);
  private long nextReadNs = System.nanoTime();

  /** A blocking call to the ledger. */
  interface Step<T> {
    T runStep() throws InterruptedException;
  }

  /** Returns nothing if no watch may start within timeoutNs. */
  Optional<WalletView> runWatch(long timeoutNs, Step<Optional<WalletView>> watch)
      throws InterruptedException {
    if (!watches.tryAcquire(timeoutNs, TimeUnit.NANOSECONDS)) {
      return Optional.empty();
    }
    try {
      return watch.runStep();
    } finally {
      watches.release();
    }
  }

  WalletView runRead(Step<WalletView> read) throws InterruptedException {
    reads.acquire();
    try {
      TimeUnit.NANOSECONDS.sleep(reserveReadDelayNs());
      return read.runStep();
    } finally {
      reads.release();
    }
  }

  private synchronized long reserveReadDelayNs() {
    long nowNs = System.nanoTime();
    long delayNs = Math.max(0, nextReadNs - nowNs);
    nextReadNs = nowNs + delayNs + READ_SPACING_NS;
    return delayNs;
  }
}
