package org.tarnwell.replication.sync;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Defers the repeats of a request while its page is in flight on a slow link, which duplicates
 * would fill. A peer whose last page took under a tick, and that owes none, is never deferred. So a
 * dishonest peer cannot keep a node from a fast one.
 */
public final class FetchPacer {
  private static final int MAX_LATENCY_TICKS = 32;

  /** A page is overdue after this multiple of the latency. */
  private static final int TIMEOUT_FACTOR = 2;

  /** Other peers' pages, which may be nearly empty, defer a peer for this multiple at most. */
  private static final int PROBE_FACTOR = 16;

  private static final int MAX_RECORDED_HEIGHTS = 8;

  private static final class Peer {
    /** The last request time for each height, so that a lost request adds no latency. */
    final SequencedMap<Long, Long> requestMicrosByHeight = new LinkedHashMap<>();

    long latencyMicros;
    boolean isPending;

    boolean isPendingAt(long height) {
      return isPending && requestMicrosByHeight.lastEntry().getKey() == height;
    }
  }

  private final LongSupplier getTimeMicros;
  private final long tickMicros;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private long lastLatencyMicros;

  private long lastRequestHeight;

  /** The time of the first request since a response to the newest one. */
  private @Nullable Long fetchStartMicros;

  public FetchPacer(LongSupplier getTimeMicros, long tickMicros) {
    this.getTimeMicros = getTimeMicros;
    this.tickMicros = tickMicros;
  }

  public boolean isDeferred(int peerId) {
    Peer peer = peers.get(peerId);
    if (peer == null) {
      return false;
    }
    // A pending page may be queued behind the other peers' pages.
    long latencyMicros =
        Math.min(
            Math.max(peer.latencyMicros, peer.isPending ? lastLatencyMicros : 0),
            MAX_LATENCY_TICKS * tickMicros);
    if (latencyMicros < tickMicros) {
      return false;
    }
    long nowMicros = getTimeMicros.getAsLong();
    long requestAgeMicros = nowMicros - peer.requestMicrosByHeight.lastEntry().getValue();
    long timeoutMicros = TIMEOUT_FACTOR * latencyMicros;
    return (peer.isPending && requestAgeMicros < timeoutMicros)
        || (fetchStartMicros != null
            && nowMicros - fetchStartMicros < timeoutMicros
            && requestAgeMicros < PROBE_FACTOR * latencyMicros);
  }

  public void recordRequest(int peerId, long height) {
    long nowMicros = getTimeMicros.getAsLong();
    Peer peer = peers.computeIfAbsent(peerId, _ -> new Peer());
    peer.isPending = true;
    lastRequestHeight = height;
    peer.requestMicrosByHeight.putLast(height, nowMicros);
    if (peer.requestMicrosByHeight.size() > MAX_RECORDED_HEIGHTS) {
      peer.requestMicrosByHeight.pollFirstEntry();
    }
    if (fetchStartMicros == null) {
      fetchStartMicros = nowMicros;
    }
  }

  /** Returns whether the page that starts at height is the first for the peer's last request. */
  public boolean recordPage(int peerId, long height) {
    Peer peer = peers.get(peerId);
    Long requestMicros = peer == null ? null : peer.requestMicrosByHeight.get(height);
    if (peer == null || requestMicros == null) {
      return false;
    }
    lastLatencyMicros = getTimeMicros.getAsLong() - requestMicros;
    peer.latencyMicros = lastLatencyMicros;
    boolean wasPending = peer.isPendingAt(height);
    peer.isPending &= !wasPending;
    // After an earlier request's page, the next request would overlap the page in flight.
    if (wasPending && height == lastRequestHeight) {
      fetchStartMicros = null;
    }
    return wasPending;
  }

  /** Records that the peer has nothing above height. */
  void recordEnd(int peerId, long height) {
    Peer peer = peers.get(peerId);
    if (peer != null
        && peer.isPending
        && peer.requestMicrosByHeight.lastEntry().getKey() > height) {
      peer.isPending = false;
      fetchStartMicros = null;
    }
  }

  public void clearRequests() {
    peers.clear();
    lastLatencyMicros = 0;
    fetchStartMicros = null;
  }
}
