package org.tarnwell.server.chain;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;

/**
 * What a starting chain asks the nodes to answer.
 *
 * @param nonce differs at each start, and whenever the chain discards the answers
 * @param chainHeight the newest block that the chain holds
 * @param parent that block's hash, once the stores that were moved aside count too
 * @param maxTimestampMs a node is ahead if such a store ends with a later block, of any branch
 * @param fencingToken to be stored before the answer; present whenever parent is
 */
public record RecoveryChallenge(
    UUID nonce,
    long chainHeight,
    @Nullable Hash parent,
    long maxTimestampMs,
    @Nullable FencingToken fencingToken) {
  public static final String PATH = "/v1/recovery";
}
