package org.tarnwell.server.peer;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Dials each registered operator once, a few at a time, so that the first payment to a ledger does
 * not wait for three round trips and a TLS handshake. A failed first dial is not repeated: that
 * peer dials when it starts, and a message dials on demand. Confined to the core loop.
 */
final class MeshDialer {
  /** Bounds the idle connections in a larger registry. */
  private static final int MAX_PEER_COUNT = 1024;

  private static final int MAX_CONCURRENT_DIALS = 8;
  private static final int POLL_INTERVAL_MS = 25;

  private final CoreLoop loop;
  private final List<PeerLink> queue = new ArrayList<>();
  private final List<PeerLink> dialing = new ArrayList<>();
  private final Set<PeerLink> addedPeers = new HashSet<>();

  MeshDialer(CoreLoop loop) {
    this.loop = loop;
  }

  /** Returns the number of peers whose first dial has not ended. */
  int getPendingCount() {
    return queue.size() + dialing.size();
  }

  void addPeer(PeerLink link) {
    if (addedPeers.size() >= MAX_PEER_COUNT || !addedPeers.add(link)) {
      return;
    }
    if (getPendingCount() == 0) {
      loop.runAfter(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, this::dialPeers);
    }
    queue.add(link);
  }

  private void dialPeers() {
    dialing.removeIf(link -> !link.isDialing());
    while (dialing.size() < MAX_CONCURRENT_DIALS && !queue.isEmpty()) {
      // In random order, so that nodes that start together do not all dial the same peer.
      PeerLink link = queue.remove(ThreadLocalRandom.current().nextInt(queue.size()));
      link.dialIfIdle();
      if (link.isDialing()) {
        dialing.add(link);
      }
    }
    if (getPendingCount() > 0) {
      loop.runAfter(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS, this::dialPeers);
    }
  }
}
