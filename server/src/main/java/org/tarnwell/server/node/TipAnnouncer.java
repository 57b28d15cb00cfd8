package org.tarnwell.server.node;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.replication.chain.ForkEvidence;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.message.PeerMessage;

/** Sends peers this node's newest block ahead of its updates, so that they can detect a fork. */
final class TipAnnouncer {
  /** A larger block would delay heartbeats, so it precedes only updates. */
  private static final int MAX_HEARTBEAT_BLOCK_BYTES = 48 << 10;

  private final NodeEvents node;
  private final BiConsumer<Integer, PeerMessage> sender;
  private final long repeatIntervalMicros;
  private final Set<Integer> informedPeers = new HashSet<>();
  private @Nullable PeerMessage announcement;
  private boolean isLarge;
  private long announcedHeight;
  private long announcedAtMicros;

  TipAnnouncer(NodeEvents node, BiConsumer<Integer, PeerMessage> sender, long blockIntervalMs) {
    this.node = node;
    this.sender = sender;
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
      isLarge =
          announcement != null
              && Encoding.encodeValue(PeerMessage.class, announcement).length
                  > MAX_HEARTBEAT_BLOCK_BYTES;
      informedPeers.clear();
    }
    if (announcement != null
        && !(isLarge && message instanceof PeerMessage.Status)
        && informedPeers.add(peer)) {
      sender.accept(peer, announcement);
    }
  }

  private @Nullable PeerMessage createAnnouncement(long height) {
    List<SignedBlock> blocks = node.getQueries().listBlocks(height);
    return blocks.isEmpty() ? null : new PeerMessage.Blocks(ForkEvidence.COMPARE_ONLY, blocks);
  }

  void onPeerReset(int peer) {
    informedPeers.remove(peer);
  }
}
