package org.tarnwell.replication.sync;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * How many chunks a peer may offer, and how slowly it may send them. Nothing certifies the size of
 * a state, and no chunk is verified before the last, so the other holders' sizes are the reference.
 */
final class SnapshotLimits {
  /** An offer of this size needs no reference. */
  static final int BASE_CHUNKS = 128;

  private static final int BASE_TICKS = 16;
  private static final int MIN_CHUNKS_PER_TICK = 8;

  /** Only prevents an overflow. */
  private static final int MAX_FACTOR = 1 << 12;

  private final Map<Integer, Integer> chunkCountsByPeer = new HashMap<>();
  private int sizeFactor = 1;
  private int timeFactor = 1;
  private boolean hasLargeOffer;
  private boolean hasSlowPeer;

  void recordSize(int peer, int chunkCount) {
    chunkCountsByPeer.put(peer, chunkCount);
  }

  boolean hasSizes(Collection<Integer> peers) {
    return chunkCountsByPeer.keySet().containsAll(peers);
  }

  boolean needsReference(int chunkCount) {
    return chunkCount > BASE_CHUNKS * sizeFactor;
  }

  /**
   * Compares chunkCount with the smallest size of any participant, or without one of any holder. A
   * false size can thus cost rounds, but no memory.
   */
  boolean acceptsSize(int chunkCount, Collection<Integer> participants) {
    boolean hasParticipant = participants.stream().anyMatch(chunkCountsByPeer::containsKey);
    long referenceCount =
        chunkCountsByPeer.entrySet().stream()
            .filter(size -> !hasParticipant || participants.contains(size.getKey()))
            .mapToLong(Map.Entry::getValue)
            .min()
            .orElse(0);
    return chunkCount <= (long) BASE_CHUNKS * sizeFactor + 2 * referenceCount;
  }

  void recordLargeOffer() {
    hasLargeOffer = true;
  }

  /** Returns whether a transfer that continues at its rate so far ends in time. */
  boolean acceptsRate(int chunkCount, int receivedCount, double elapsedTicks) {
    return elapsedTicks * chunkCount / receivedCount
        <= (BASE_TICKS + (double) chunkCount / MIN_CHUNKS_PER_TICK) * timeFactor;
  }

  void recordSlowPeer() {
    hasSlowPeer = true;
  }

  /** Raises each limit that a peer has exceeded in a round in which all peers failed. */
  void finishRound() {
    sizeFactor = Math.min(MAX_FACTOR, hasLargeOffer ? 2 * sizeFactor : sizeFactor);
    timeFactor = Math.min(MAX_FACTOR, hasSlowPeer ? 4 * timeFactor : timeFactor);
    hasLargeOffer = false;
    hasSlowPeer = false;
  }
}
