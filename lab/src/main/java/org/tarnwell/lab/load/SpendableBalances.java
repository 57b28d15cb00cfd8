package org.tarnwell.lab.load;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A lower bound on each balance under any order of the transfers in flight: verified credits count,
 * and every signed debit is deducted until it is known not to apply. Thread-safe.
 */
final class SpendableBalances {
  private static final int LOCK_COUNT = 256;

  private final long[] bounds;
  private final int[] pendingDebitCounts;
  private final Object[] locks = Stream.generate(Object::new).limit(LOCK_COUNT).toArray();

  SpendableBalances(int walletCount, long initialBalance) {
    bounds = new long[walletCount];
    pendingDebitCounts = new int[walletCount];
    Arrays.fill(bounds, initialBalance);
  }

  void addAmount(int wallet, long amount) {
    synchronized (locks[wallet % LOCK_COUNT]) {
      bounds[wallet] += amount;
    }
  }

  /** Deducts cost and returns true if the wallet certainly covers it. */
  boolean reserveAmount(int wallet, long cost) {
    synchronized (locks[wallet % LOCK_COUNT]) {
      if (bounds[wallet] < cost) {
        return false;
      }
      bounds[wallet] -= cost;
      pendingDebitCounts[wallet]++;
      return true;
    }
  }

  /**
   * Deducts the whole balance twice and returns it, or returns 0 if it is below minimumCost. It
   * also returns 0 while a debit is pending, which the two payments could otherwise leave unfunded.
   */
  long reserveBalanceTwice(int wallet, long minimumCost) {
    synchronized (locks[wallet % LOCK_COUNT]) {
      long balance = bounds[wallet];
      if (balance < minimumCost || pendingDebitCounts[wallet] > 0) {
        return 0;
      }
      bounds[wallet] = -balance;
      pendingDebitCounts[wallet] = 2;
      return balance;
    }
  }

  /** Ends a reservation, and gives back the part of it that was not spent. */
  void releaseReservation(int wallet, long unspentAmount) {
    synchronized (locks[wallet % LOCK_COUNT]) {
      bounds[wallet] += unspentAmount;
      pendingDebitCounts[wallet]--;
    }
  }
}
