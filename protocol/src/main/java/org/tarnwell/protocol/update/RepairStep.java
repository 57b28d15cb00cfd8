package org.tarnwell.protocol.update;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Tag;

/** One step of the repair of a held channel (docs/ledger.md). */
public sealed interface RepairStep {
  /**
   * Releases the channel if the peer has processed no void message, and otherwise sets the target.
   *
   * @param signatures of a majority of the cursor's epoch, in ascending order of signer
   * @param voidHead of a {@link Result.ChannelHead} of a void update; null if no message was lost,
   *     or if the administrator has approved the cursor's inbound head
   * @param laterMessages the hashes of the messages from the cursor's inbound head to voidHead
   */
  @Tag(1)
  record Cursor(
      ChannelCursor cursor,
      List<NodeSignature> signatures,
      @Nullable ResultProof voidHead,
      List<Hash> laterMessages)
      implements RepairStep {}

  /**
   * Authenticates an earlier head of one direction, which divides a long repair into parts.
   *
   * @param messageHashes lead from head to that direction's nearest checkpoint
   */
  @Tag(2)
  record Checkpoint(boolean isSent, Hash head, List<Hash> messageHashes) implements RepairStep {}

  /**
   * Repeats lost messages in causal order, as far as the headroom allows. Each list leads from the
   * channel's head to its direction's nearest checkpoint.
   */
  @Tag(3)
  record Messages(List<ChannelMessage> sent, List<ChannelMessage> received) implements RepairStep {}
}
