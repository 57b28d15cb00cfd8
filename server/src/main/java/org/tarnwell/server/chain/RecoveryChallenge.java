package org.tarnwell.server.chain;

import java.util.UUID;

/**
 * What a starting chain asks the nodes to answer.
 *
 * @param nonce differs at each start
 * @param chainHeight the newest block that the chain holds
 */
public record RecoveryChallenge(UUID nonce, long chainHeight) {
  public static final String PATH = "/v1/recovery";
}
