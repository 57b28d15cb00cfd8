package org.tarnwell.lab.simulator.runtime;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/** Stands between a Byzantine node's production code and the network. */
public interface Interceptor {
  /** Takes the place of sending message. */
  void sendOutbound(int sender, int recipient, PeerMessage message);

  /** Returns what the production code of recipient receives, or null for nothing. */
  @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message);

  /** Takes the place of submitting transaction. */
  void submitTransaction(int sender, Transaction transaction);

  /** Called before the production code of node handles call. */
  void onCall(int node, LedgerCall call);
}
