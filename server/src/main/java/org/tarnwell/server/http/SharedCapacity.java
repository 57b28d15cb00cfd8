package org.tarnwell.server.http;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * A capacity that no client can exhaust for the others. A client that holds some of it gets more
 * only while it holds at most three times what would stay free. One client alone can thus use three
 * quarters, and n saturating clients leave about 1 / (3n + 1) (journal/promise-check.md).
 */
public final class SharedCapacity {
  private static final int MAX_HELD_PER_FREE = 3;

  private final Map<InetAddress, long[]> heldByClient = new HashMap<>();
  private final long capacity;
  private long used;

  public SharedCapacity(long capacity) {
    this.capacity = capacity;
  }

  public long getUsed() {
    return used;
  }

  public long getFree() {
    return capacity - used;
  }

  public long getHeld(InetAddress client) {
    long[] held = heldByClient.get(client);
    return held == null ? 0 : held[0];
  }

  public boolean hasRoom(InetAddress client, long amount) {
    return amount == 0 || getHeld(client) <= MAX_HELD_PER_FREE * (getFree() - amount);
  }

  /** Adds amount, which is negative for a release, to what client holds. */
  public void addUsage(InetAddress client, long amount) {
    if (amount != 0) {
      used += amount;
      long[] held = heldByClient.computeIfAbsent(client, _ -> new long[1]);
      held[0] += amount;
      if (held[0] == 0) {
        heldByClient.remove(client);
      }
    }
  }
}
