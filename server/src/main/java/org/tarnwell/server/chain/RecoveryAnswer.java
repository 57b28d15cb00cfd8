package org.tarnwell.server.chain;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * A node's answer to a {@link RecoveryChallenge}, for a chain that cannot connect to that node.
 *
 * @param signature by tip.nodeKey, over tip
 * @param nextBlock the encoded child of the chain's newest block, or empty
 * @param fencingToken the newest that the node has stored
 */
public record RecoveryAnswer(
    Tip tip, Signature signature, Bytes nextBlock, @Nullable FencingToken fencingToken) {
  public static final String PATH = "/v1/recovery/answers";

  /** The node's newest block and its wall clock. */
  @Domain(123)
  public record Tip(UUID nonce, PublicKey nodeKey, long chainHeight, long timeMs) {}

  public RecoveryAnswer(Tip tip, Signature signature, Bytes nextBlock) {
    this(tip, signature, nextBlock, null);
  }
}
