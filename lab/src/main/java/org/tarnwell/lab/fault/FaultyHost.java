package org.tarnwell.lab.fault;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.trace.NodeTracer;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.replication.host.ForwardingHost;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Delays and drops what a node sends. Peer messages are dropped only here, at the sender, because
 * only the sender can be told afterwards that they were lost.
 */
final class FaultyHost extends ForwardingHost {

  private final DelayLine outbound;
  private final BitSet unreachablePeers = new BitSet();
  private final BitSet lossyPeers = new BitSet();
  private final @Nullable NodeTracer tracer;
  private FaultState state;

  FaultyHost(NodeHost host, FaultState initialState, @Nullable NodeTracer tracer) {
    super(host);
    this.tracer = tracer;
    this.outbound = new DelayLine(host);
    this.state = initialState;
    initialState.unreachablePeers().forEach(unreachablePeers::set);
  }

  @Nullable NodeTracer getTracer() {
    return tracer;
  }

  FaultState getState() {
    return state;
  }

  /** Returns the peers that are reachable again after messages to them were dropped. */
  BitSet replaceState(FaultState newState) {
    state = newState;
    unreachablePeers.clear();
    newState.unreachablePeers().forEach(unreachablePeers::set);
    BitSet healedPeers = (BitSet) lossyPeers.clone();
    healedPeers.andNot(unreachablePeers);
    lossyPeers.and(unreachablePeers);
    return healedPeers;
  }

  void runAfterSendDelay(Runnable task) {
    outbound.runAfter(state.sendDelayUs(), task);
  }

  @Override
  public void sendMessage(int peer, PeerMessage message) {
    if (tracer != null) {
      tracer.traceSend(message);
    }
    if (unreachablePeers.get(peer)) {
      lossyPeers.set(peer);
    } else {
      runAfterSendDelay(() -> host.sendMessage(peer, message));
    }
  }

  @Override
  public void submitTransaction(Transaction transaction) {
    if (!state.chainUnreachable()) {
      runAfterSendDelay(() -> host.submitTransaction(transaction));
    }
  }

  @Override
  public void syncStore(Runnable callback) {
    host.syncStore(tracer == null ? callback : tracer.traceSync(callback));
  }
}
