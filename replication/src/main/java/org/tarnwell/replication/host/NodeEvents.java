package org.tarnwell.replication.host;

import java.util.function.Consumer;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.message.PeerMessage;

/** The inputs of a node. The host calls it from one thread. No input makes it throw. */
public interface NodeEvents {
  String LOCAL_CLIENT = "local";

  /** Loads durable state. Called once, first. genesis is empty except on a node's first start. */
  void startNode(Iterable<Update> genesis);

  /** Returns the height of the newest block applied; the host fetches blocks after it. */
  long getChainHeight();

  /** Delivers blocks from the chain itself. The node verifies them. An empty page is useful too. */
  void onBlocks(BlockPage page);

  void onPeerMessage(int peer, PeerMessage message);

  /** Reports that messages to peer may have been lost. */
  void onPeerReset(int peer);

  /**
   * Calls reply exactly once, possibly within this call, and at most two blocks later.
   *
   * @param client the caller, such as its IP address; equal values have one share of a full ledger
   */
  void onCall(Object client, LedgerCall call, Consumer<Answer> reply);

  /** Handles a call from within this process. All such calls count as one client's. */
  default void onCall(LedgerCall call, Consumer<Answer> reply) {
    onCall(LOCAL_CLIENT, call, reply);
  }

  /** Starts a voluntary handover of a ledger. Returns false if this node does not operate it. */
  boolean resignLedger(int ledger);

  NodeStatus getStatus();

  NodeQueries getQueries();

  /** Transfers the lead of every ledger to another participant, and then runs done once. */
  void prepareStop(Runnable done);
}
