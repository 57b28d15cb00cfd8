package org.tarnwell.server.http;

import org.tarnwell.protocol.encoding.Since;

/**
 * The body of a successful {@code /health} or {@code /ready} response.
 *
 * @param timeMs the host's wall clock, with which a starting chain checks its own
 * @param isHistoryUnknown whether the node has lost or restored its store, and has not reached the
 *     chain's tip since, so that it may have received blocks above chainHeight
 */
public record Liveness(
    long chainHeight, @Since(3) long timeMs, @Since(5) boolean isHistoryUnknown) {
  /** In the response of /health, it repeats the node_key that the node has checked. */
  public static final String NODE_KEY_HEADER = "tarnwell-node-key";

  public Liveness(long chainHeight) {
    this(chainHeight, System.currentTimeMillis());
  }

  public Liveness(long chainHeight, long timeMs) {
    this(chainHeight, timeMs, false);
  }
}
