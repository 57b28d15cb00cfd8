package org.tarnwell.lab.simulator.traffic;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.invariant.Progress;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.SizeLimits;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.wallet.Address;

/**
 * Delivers wallet API calls as the SDKs do: to the leader that the wallets last saw, then to one
 * other participant after another, and then escalated to all members.
 */
public final class WalletCalls {
  private static final long PROBE_MICROS = 150_000;
  private static final long FIRST_ESCALATION_MICROS = EventLoop.BLOCK_MICROS / 5;
  private static final long ESCALATION_MICROS = EventLoop.BLOCK_MICROS / 2;
  private static final int MAX_REDIRECTS = 3;

  /** Returns true if the answer of node ends the call. */
  @FunctionalInterface
  public interface AnswerHandler {
    boolean handleAnswer(int node, Answer answer);
  }

  private final World world;
  private final FaultModel model;
  private final @Nullable Progress progress;
  private final Set<PendingCall> pendingCalls = new LinkedHashSet<>();
  private final Map<Integer, Integer> leadersByLedger = new HashMap<>();

  /** For a run without Byzantine nodes, which checks no deadline. */
  public WalletCalls(World world) {
    this(world, new FaultModel(world), null);
  }

  WalletCalls(World world, FaultModel model, @Nullable Progress progress) {
    this.world = world;
    this.model = model;
    this.progress = progress;
  }

  /** Repeats call until handler accepts an answer. */
  public void startCall(int ledger, Call call, AnswerHandler handler) {
    PendingCall pending = new PendingCall(ledger, call, handler);
    pendingCalls.add(pending);
    if (progress != null && (call instanceof Call.Submit || call instanceof Call.Read)) {
      progress.expectAnswer(
          pending.listLedgers(), () -> !pendingCalls.contains(pending), pending::toString);
    }
    boolean needsMembers = call instanceof Call.GetAbsence;
    if (!needsMembers) {
      pending.sendCall(getLeader(ledger), false, MAX_REDIRECTS);
      world
          .getLoop()
          .scheduleTask(
              PROBE_MICROS + 8 * world.getTopology().linkLatencyMicros(),
              () -> pending.probeParticipant(1));
    }
    world.getLoop().scheduleTask(needsMembers ? 0 : FIRST_ESCALATION_MICROS, pending::escalateCall);
  }

  void abandonCalls() {
    pendingCalls.clear();
  }

  /** Describes a call that has no accepted answer yet, or returns null. */
  public @Nullable String findPendingCall() {
    return pendingCalls.stream()
        .filter(pending -> pending.listLedgers().stream().allMatch(model::mustProgress))
        .findFirst()
        .map(PendingCall::toString)
        .orElse(null);
  }

  private int getLeader(int ledger) {
    List<Integer> participants = world.getChain().listParticipants(ledger);
    Integer leader = leadersByLedger.get(ledger);
    return leader != null && participants.contains(leader) ? leader : participants.getFirst();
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

    /** Returns the ledgers on which an answer depends. */
    List<Integer> listLedgers() {
      return switch (call) {
        case Call.Submit submit ->
            Stream.concat(
                    Stream.of(ledger),
                    submit.request().request().action().listRecipients().stream()
                        .map(Address::ledger))
                .toList();
        case Call.GetCredit credit -> List.of(ledger, credit.source());
        default -> List.of(ledger);
      };
    }

    @Override
    public String toString() {
      return "%s on ledgers=%s lastAnswer=%s call=%s"
          .formatted(call.getClass().getSimpleName(), listLedgers(), lastAnswer, call);
    }

    /** A wallet gives up a call that no promise covers. */
    private boolean isPending() {
      if (listLedgers().stream().anyMatch(model::isCaptured)) {
        pendingCalls.remove(this);
      }
      return pendingCalls.contains(this);
    }

    void probeParticipant(int probeCount) {
      if (isPending() && probeCount * PROBE_MICROS < FIRST_ESCALATION_MICROS) {
        List<Integer> participants = world.getChain().listParticipants(ledger);
        sendCall(
            participants.get(
                (participants.indexOf(getLeader(ledger)) + probeCount) % participants.size()),
            false,
            1);
        world.getLoop().scheduleTask(PROBE_MICROS, () -> probeParticipant(probeCount + 1));
      }
    }

    void escalateCall() {
      if (isPending()) {
        world.getChain().listParticipants(ledger).forEach(node -> sendCall(node, true, 0));
        world.getLoop().scheduleTask(ESCALATION_MICROS, this::escalateCall);
      }
    }

    void sendCall(int node, boolean escalate, int redirectCount) {
      SimulatedNetwork network = world.getNetwork();
      boolean[] answered = {false};
      Consumer<Answer> reply =
          answer -> {
            if (answered[0]) {
              throw new InvariantViolation(
                  "HostContract", "node=%d answered call=%s twice", node, call);
            }
            answered[0] = true;
            if (!model.isByzantine(node) && !model.isCaptured(ledger)) {
              SizeLimits.checkAnswer(node, answer);
            }
            network.transmitPacket(
                node,
                network.getWalletEndpoint(),
                () -> receiveAnswer(node, answer, escalate, redirectCount));
          };
      network.transmitPacket(
          network.getWalletEndpoint(),
          node,
          () -> world.getNode(node).receiveCall(new LedgerCall(ledger, escalate, call), reply));
    }

    private void receiveAnswer(int node, Answer answer, boolean wasEscalated, int redirectCount) {
      lastAnswer = answer;
      if (!isPending()) {
        return;
      }
      if (handler.handleAnswer(node, answer)) {
        pendingCalls.remove(this);
        world.getNetwork().countCompletedCall(ledger);
        if (!wasEscalated) {
          leadersByLedger.put(ledger, node);
        }
      } else if (redirectCount > 0 && answer instanceof Answer.Problem problem) {
        int next = findNextNode(node, problem);
        if (next != node) {
          leadersByLedger.compute(
              ledger, (_, leader) -> leader == null || leader == node ? next : leader);
          sendCall(next, false, redirectCount - 1);
        }
      }
    }

    /** Returns the participant to try at once after the problem of node, or node to wait. */
    private int findNextNode(int node, Answer.Problem problem) {
      List<Integer> participants = world.getChain().listParticipants(ledger);
      return switch (problem.code()) {
        case UNAVAILABLE ->
            participants.get((participants.indexOf(node) + 1) % participants.size());
        case NOT_OPERATOR ->
            participants.stream()
                .filter(
                    leader ->
                        world.getChain().getOperator(leader).apiUrl().equals(problem.operatorUrl()))
                .findFirst()
                .orElse(node);
        default -> node;
      };
    }
  }
}
