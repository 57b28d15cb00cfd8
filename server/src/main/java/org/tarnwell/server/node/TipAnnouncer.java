package org.tarnwell.server.node;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.chain.ForkEvidence;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.peer.PeerTransport;

/** Sends peers this node's newest block ahead of its updates, so that they can detect a fork. */
final class TipAnnouncer {
  /** A larger block would delay heartbeats. Every later block of a branch shows the fork too. */
  private static final int MAX_MESSAGE_BYTES = 48 << 10;

  private final NodeEvents node;
  private final PeerTransport transport;
  private final long repeatIntervalMicros;
  private final Set<Integer> informedPeers = new HashSet<>();
  private @Nullable PeerMessage announcement;
  private long announcedHeight;
  private long announcedAtMicros;

  TipAnnouncer(NodeEvents node, PeerTransport transport, long blockIntervalMs) {
    this.node = node;
    this.transport = transport;
    // The tip of a node on an abandoned branch never changes, and its peers' evidence expires.
    this.repeatIntervalMicros = 2 * blockIntervalMs * 1000;
  }

  /** Must be called before message is sent to peer. */
  void announceTip(int peer, PeerMessage message, long nowMicros) {
    if (!(message instanceof PeerMessage.Status
        || message instanceof PeerMessage.Propose
        || message instanceof PeerMessage.Updates)) {
      return;
    }
    long height = node.getChainHeight();
    if (height != announcedHeight || nowMicros - announcedAtMicros >= repeatIntervalMicros) {
      announcedHeight = height;
      announcedAtMicros = nowMicros;
      announcement = createAnnouncement(height);
      informedPeers.clear();
    }
    if (announcement != null && informedPeers.add(peer)) {
      transport.sendMessage(peer, announcement);
    }
  }

  private @Nullable PeerMessage createAnnouncement(long height) {
    List<SignedBlock> blocks = node.getQueries().listBlocks(height);
    PeerMessage message = new PeerMessage.Blocks(ForkEvidence.COMPARE_ONLY, blocks);
    return blocks.isEmpty()
            || Encoding.encodeValue(PeerMessage.class, message).length > MAX_MESSAGE_BYTES
        ? null
        : message;
  }

  void onPeerReset(int peer) {
    informedPeers.remove(peer);
  }
}
