package org.tarnwell.server.peer;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The rules for frames above {@link #MAX_SMALL_BYTES}. Decoding and hashing one can take hundreds
 * of milliseconds, so a worker does both.
 */
final class LargeFrames {
  static final int MAX_SMALL_BYTES = 1 << 20;

  /** The core loop hashes a relayed block. A larger one comes only from the chain itself. */
  private static final int MAX_BLOCKS_BYTES = 8 << 20;

  /** A replica holds many other messages whole, such as each participant's last status. */
  private static final Set<Class<?>> LARGE_TYPES =
      Set.of(
          PeerMessage.Propose.class,
          PeerMessage.Updates.class,
          PeerMessage.Branch.class,
          PeerMessage.Invalid.class,
          PeerMessage.History.class,
          PeerMessage.SnapshotChunk.class,
          PeerMessage.Deliver.class,
          PeerMessage.MessagePage.class,
          PeerMessage.VoidHeadProof.class,
          PeerMessage.SourceProof.class);

  private LargeFrames() {}

  static int getMaxBytes(PeerMessage message) {
    if (message instanceof PeerMessage.Blocks) {
      return MAX_BLOCKS_BYTES;
    }
    return LARGE_TYPES.contains(message.getClass()) ? Limits.MAX_PEER_FRAME_BYTES : MAX_SMALL_BYTES;
  }

  static void requireValidLength(PeerMessage message, int frameBytes) {
    if (frameBytes > getMaxBytes(message)) {
      throw new MalformedException(
          "%s has bytes=%d; the limit is %d"
              .formatted(message.getClass().getSimpleName(), frameBytes, getMaxBytes(message)));
    }
  }

  /** Returns the encodings of message's update bodies. */
  static IdentityHashMap<UpdateBody, EncodedBody> encodeBodies(PeerMessage message) {
    List<Update> updates =
        switch (message) {
          case PeerMessage.Propose propose -> List.of(propose.update());
          case PeerMessage.Invalid verdict -> List.of(verdict.update());
          case PeerMessage.Branch branch -> branch.updates();
          case PeerMessage.Updates page -> page.updates();
          default -> List.of();
        };
    IdentityHashMap<UpdateBody, EncodedBody> encodings = new IdentityHashMap<>();
    updates.forEach(update -> encodings.put(update.body(), update.body().encodeBody()));
    return encodings;
  }
}
