package org.tarnwell.server.chain;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;

/**
 * A node's answer to a {@link RecoveryChallenge}, for a chain that cannot connect to that node.
 *
 * @param signature by tip.nodeKey, over tip
 * @param nextBlock the child of the chain's newest block, if the node holds it
 */
public record RecoveryAnswer(Tip tip, Signature signature, @Nullable SignedBlock nextBlock) {
  public static final String PATH = "/v1/recovery/answers";

  /** The node's newest block and its wall clock. */
  @Domain(123)
  public record Tip(UUID nonce, PublicKey nodeKey, long chainHeight, long timeMs) {}
}
