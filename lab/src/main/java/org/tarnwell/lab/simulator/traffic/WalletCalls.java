package org.tarnwell.lab.simulator.traffic;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;

/** Delivers wallet API calls as the SDK does: to the operator, then also to the members. */
public final class WalletCalls {
  private static final long FIRST_RETRY_MICROS = EventLoop.BLOCK_MICROS / 5;
  private static final long RETRY_MICROS = EventLoop.BLOCK_MICROS / 2;

  /** Returns true if the answer of node ends the call. */
  @FunctionalInterface
  public interface AnswerHandler {
    boolean handleAnswer(int node, Answer answer);
  }

  private final World world;
  private final Set<PendingCall> pendingCalls = new LinkedHashSet<>();

  public WalletCalls(World world) {
    this.world = world;
  }

  /** Repeats call until handler accepts an answer. */
  public void startCall(int ledger, Call call, AnswerHandler handler) {
    PendingCall pending = new PendingCall(ledger, call, handler);
    pendingCalls.add(pending);
    pending.startAttempt(false);
  }

  /** Describes a call that has no accepted answer yet, or returns null. */
  public @Nullable String findPendingCall() {
    if (pendingCalls.isEmpty()) {
      return null;
    }
    PendingCall pending = pendingCalls.iterator().next();
    return "ledger=%d call=%s lastAnswer=%s"
        .formatted(pending.ledger, pending.call, pending.lastAnswer);
  }

  private final class PendingCall {
    private final int ledger;
    private final Call call;
    private final AnswerHandler handler;
    private @Nullable Answer lastAnswer;

    PendingCall(int ledger, Call call, AnswerHandler handler) {
      this.ledger = ledger;
      this.call = call;
      this.handler = handler;
    }

    void startAttempt(boolean escalate) {
      if (!pendingCalls.contains(this)) {
        return;
      }
      for (EpochRecord epoch : world.getChain().listOpenEpochs(ledger)) {
        sendCall(epoch.operator(), false);
        if (escalate) {
          epoch.members().forEach(seat -> sendCall(seat.operator(), true));
        }
      }
      world
          .getLoop()
          .scheduleTask(escalate ? RETRY_MICROS : FIRST_RETRY_MICROS, () -> startAttempt(true));
    }

    private void sendCall(int node, boolean escalate) {
      SimulatedNetwork network = world.getNetwork();
      boolean[] answered = {false};
      Consumer<Answer> reply =
          answer -> {
            if (answered[0]) {
              throw new InvariantViolation(
                  "HostContract", "node=%d answered call=%s twice", node, call);
            }
            answered[0] = true;
            network.transmitPacket(
                node, network.getWalletEndpoint(), () -> receiveAnswer(node, answer));
          };
      network.transmitPacket(
          network.getWalletEndpoint(),
          node,
          () ->
              world
                  .getNode(node)
                  .postInput(
                      events -> events.onCall(new LedgerCall(ledger, escalate, call), reply)));
    }

    private void receiveAnswer(int node, Answer answer) {
      lastAnswer = answer;
      if (pendingCalls.contains(this) && handler.handleAnswer(node, answer)) {
        pendingCalls.remove(this);
        world.getNetwork().countCompletedCall(ledger);
      }
    }
  }
}
