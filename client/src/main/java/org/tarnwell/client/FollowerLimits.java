package org.tarnwell.client;

import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the calls with which one client follows single wallets of one ledger, so that they leave
 * room for its payments at the node. Followers beyond the limit poll once per block.
 */
final class FollowerLimits {
  private static final int MAX_WATCHES = 4096;
  private static final int MAX_READS = 256;

  private final Semaphore watches = new Semaphore(MAX_WATCHES, true);
  private final Semaphore reads = new Semaphore(MAX_READS, true);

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
      return read.runStep();
    } finally {
      reads.release();
    }
  }
}
