package org.tarnwell.lab.simulator.runtime;

import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.message.PeerMessage;

/** Sees every effect of every process. It must not call into a node from these methods. */
public interface SimulationObserver {
  /** Called when a node emits message, whether or not the network delivers it. */
  default void onSend(int sender, int recipient, PeerMessage message) {}

  /** Called before recipient handles message. */
  default void onReceive(int sender, int recipient, PeerMessage message) {}

  /** Called when a node emits transaction, whether or not the chain receives it. */
  default void onSubmit(int sender, Transaction transaction) {}

  /** Called when the chain creates block, before any node receives it. */
  default void onBlock(Block block) {}

  default void onLog(int node, String event, int ledger, String detail) {}
}
