package org.tarnwell.lab.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.byzantine.ByzantineNode;
import org.tarnwell.lab.trace.NodeTracer;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;

/** A node behind a faulty network, with switchable Byzantine behaviors. */
final class FaultyNode implements NodeEvents {
  /** The default period of Linux's CPU bandwidth control. */
  private static final long THROTTLE_PERIOD_US = 100_000;

  private final FaultyHost host;
  private final ByzantineNode node;
  private final AtomicReference<@Nullable FaultState> newState;
  private final DelayLine inboundCalls;
  private final DelayLine inboundBlocks;
  private final long callTimeoutUs;

  /** Blocks that arrived while the chain was unreachable. They are delivered when it is healed. */
  private final List<BlockPage> withheldPages = new ArrayList<>();

  private boolean isThrottling;
  private int delayedPageCount;
  private long receivedChainHeight;

  FaultyNode(
      NodeSettings settings,
      Store store,
      FaultyHost host,
      AtomicReference<@Nullable FaultState> newState,
      Runnable exit) {
    this.host = host;
    this.node = new ByzantineNode(settings, store, host, exit);
    this.newState = newState;
    inboundCalls = new DelayLine(host);
    inboundBlocks = new DelayLine(host);
    callTimeoutUs = settings.network().blockIntervalMs() * 2000L;
  }

  @Override
  public void startNode(Iterable<Update> genesis) {
    node.startNode(genesis);
    host.getState().behaviors().forEach(behavior -> node.setBehavior(behavior, true));
    applyNewState();
    startThrottling();
  }

  private void startThrottling() {
    if (!isThrottling) {
      throttleThread();
    }
  }

  /** Blocks the node's thread for the part of each period that exceeds its share. */
  private void throttleThread() {
    long runUs = THROTTLE_PERIOD_US * host.getState().cpuPercent() / 100;
    isThrottling = runUs < THROTTLE_PERIOD_US;
    if (isThrottling) {
      host.scheduleTask(
          runUs,
          () -> {
            long endUs = host.getTimeMicros() + THROTTLE_PERIOD_US - runUs;
            for (long nowUs = host.getTimeMicros(); nowUs < endUs; nowUs = host.getTimeMicros()) {
              LockSupport.parkNanos((endUs - nowUs) * 1000);
            }
            throttleThread();
          });
    }
  }

  void applyNewState() {
    FaultState state = newState.getAndSet(null);
    if (state != null) {
      applyState(state);
    }
  }

  private void applyState(FaultState state) {
    FaultState previous = host.getState();
    host.replaceState(state).stream().forEach(node::onPeerReset);
    startThrottling();
    for (Behavior behavior : Behavior.values()) {
      if (state.behaviors().contains(behavior) != previous.behaviors().contains(behavior)) {
        node.setBehavior(behavior, state.behaviors().contains(behavior));
      }
    }
    if (!state.chainUnreachable()) {
      withheldPages.forEach(this::onBlocks);
      withheldPages.clear();
    }
    if (state.resignCount() > previous.resignCount()) {
      node.getStatus().replicas().stream()
          .filter(replica -> replica.role() == NodeStatus.Role.OPERATOR)
          .forEach(replica -> node.resignLedger(replica.ledger()));
    }
  }

  /** Includes undelivered blocks; otherwise the host would fetch them again in a busy loop. */
  @Override
  public long getChainHeight() {
    boolean undelivered = delayedPageCount > 0 || !withheldPages.isEmpty();
    return Math.max(node.getChainHeight(), undelivered ? receivedChainHeight : 0);
  }

  @Override
  public void onBlocks(BlockPage page) {
    if (!page.blocks().isEmpty()) {
      receivedChainHeight = page.blocks().getLast().block().height();
    }
    if (host.getState().chainUnreachable()) {
      withheldPages.add(page);
      return;
    }
    delayedPageCount++;
    inboundBlocks.runAfter(
        host.getState().chainDelayUs(),
        () -> {
          delayedPageCount--;
          node.onBlocks(page);
        });
  }

  @Override
  public void onCall(Object client, LedgerCall call, Consumer<Answer> reply) {
    NodeTracer tracer = host.getTracer();
    passCall(client, call, tracer == null ? reply : tracer.traceCall(call, reply));
  }

  private void passCall(Object client, LedgerCall call, Consumer<Answer> reply) {
    if (host.getState().isolated()) {
      abandonCall(reply);
      return;
    }
    inboundCalls.runAfter(
        host.getState().walletDelayUs(),
        () ->
            node.onCall(
                client,
                call,
                answer -> {
                  if (host.getState().isolated()) {
                    abandonCall(reply);
                  } else {
                    host.runAfterSendDelay(() -> reply.accept(answer));
                  }
                }));
  }

  /** The host needs one reply per call to free it. The wallet sees silence until then. */
  private void abandonCall(Consumer<Answer> reply) {
    host.scheduleTask(
        callTimeoutUs,
        () ->
            reply.accept(
                Answer.Problem.createProblem(ProblemCode.TIMEOUT, "the node is isolated")));
  }

  @Override
  public void onPeerMessage(int peer, PeerMessage message) {
    NodeTracer tracer = host.getTracer();
    if (tracer != null) {
      tracer.traceReceive(peer, message);
    }
    node.onPeerMessage(peer, message);
  }

  @Override
  public void onPeerReset(int peer) {
    node.onPeerReset(peer);
  }

  @Override
  public boolean resignLedger(int ledger) {
    return node.resignLedger(ledger);
  }

  @Override
  public NodeStatus getStatus() {
    return node.getStatus();
  }

  @Override
  public void prepareStop(Runnable done) {
    node.prepareStop(done);
  }

  @Override
  public NodeQueries getQueries() {
    return node.getQueries();
  }
}
