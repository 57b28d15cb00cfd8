package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Hash;

/** The head of the hash chain of the messages that void updates sent and that peer processed. */
public record VoidHead(int peer, Hash head) {
  /** Returns the head of no message, whose approval waives the answer of peer. */
  public static VoidHead createWaiver(int peer) {
    return new VoidHead(peer, Hash.ZERO);
  }

  public boolean isWaiver() {
    return head.equals(Hash.ZERO);
  }
}
