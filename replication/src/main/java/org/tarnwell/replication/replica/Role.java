package org.tarnwell.replication.replica;

import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;

/** What a node does in one view. Only the leader reacts to these events. */
sealed interface Role permits Role.AwaitingView, Role.Follower, LeaderSession {
  /** The view is entered, and its leader has not started it. */
  record AwaitingView(int view) implements Role {}

  record Follower(int view) implements Role {}

  int view();

  default void scheduleProposal() {}

  default void sendProposal(Update update) {}

  default void onAttested(SignedAttestation signed) {}

  default void onLocked() {}

  default void onCertified(Certificate certificate) {}

  default void onChainAdvanced() {}

  default void onPeerReset(int peer) {}

  /** isReady is whether this node holds the state that the epoch needs. */
  default void onPoll(boolean isReady) {}

  default void onTick() {}
}
