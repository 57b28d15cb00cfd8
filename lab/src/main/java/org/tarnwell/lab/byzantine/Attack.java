package org.tarnwell.lab.byzantine;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.replication.message.PeerMessage;

/** Intercepts the inputs and effects of an honest node. A filter drops by returning null. */
interface Attack {
  default @Nullable PeerMessage filterInbound(int peer, PeerMessage message) {
    return message;
  }

  default @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    return message;
  }

  default @Nullable Transaction filterTransaction(Transaction transaction) {
    return transaction;
  }

  /** Changes the results of signature checks before the node sees them. */
  default void overrideChecks(List<? extends Signed> checks, BitSet passed) {}

  /** Returns true if the attack answers call in place of the node. */
  default boolean interceptCall(LedgerCall call, Consumer<Answer> reply) {
    return false;
  }

  /** Called at each new block, and when a behavior is enabled. */
  default void advanceAttack() {}
}
