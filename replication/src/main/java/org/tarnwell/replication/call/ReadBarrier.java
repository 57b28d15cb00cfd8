package org.tarnwell.replication.call;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.replication.context.Leadership;
import org.tarnwell.replication.context.NodeContext;

/**
 * Delays calls until this replica holds every update that was committed before they arrived. One
 * linearizable read is outstanding at a time, and serves all calls that precede its start.
 */
final class ReadBarrier {
  /** A member's read is an escalation. With its burst, this rate leaves half of them to wallets. */
  private static final int MEMBER_READS_PER_TICK = Escalations.MAX_OPEN / 4;

  private record WaitingCall(Runnable onCurrent, Consumer<Answer> reply) {}

  private final NodeContext context;
  private final int ledger;
  private final Leadership leadership;
  private final DenialCheck denialCheck;
  private final BiConsumer<LedgerCall, Consumer<Answer>> handler;
  private final Deque<WaitingCall> calls = new ArrayDeque<>();

  private boolean isReadPending;
  private long nextMemberReadMicros = Long.MIN_VALUE;

  ReadBarrier(
      NodeContext context,
      int ledger,
      Leadership leadership,
      DenialCheck denialCheck,
      BiConsumer<LedgerCall, Consumer<Answer>> handler) {
    this.context = context;
    this.ledger = ledger;
    this.leadership = leadership;
    this.denialCheck = denialCheck;
    this.handler = handler;
  }

  int getCallCount() {
    return calls.size();
  }

  /** Runs onCurrent after a read that starts later, or passes reply the problem of a failed one. */
  void addCall(Runnable onCurrent, Consumer<Answer> reply) {
    calls.add(new WaitingCall(onCurrent, reply));
    scheduleRead();
  }

  private void scheduleRead() {
    if (isReadPending || calls.isEmpty()) {
      return;
    }
    isReadPending = true;
    long delayMicros = 0;
    if (!leadership.isLeading()) {
      long nowMicros = context.getTimeMicros();
      nextMemberReadMicros =
          Math.max(nextMemberReadMicros, nowMicros - context.getTickMicros())
              + context.getTickMicros() / MEMBER_READS_PER_TICK;
      delayMicros = Math.max(0, nextMemberReadMicros - nowMicros);
    }
    context.host().scheduleTask(delayMicros, this::startRead);
  }

  private void startRead() {
    int coveredCount = calls.size();
    // The wallet need not be open: its NOT_FOUND also follows the nonce's commit.
    denialCheck.readWallet(
        handler,
        ledger,
        context.settings().signer().getPublicKey(),
        true,
        _ -> finishRead(coveredCount, call -> call.onCurrent().run()),
        problem -> finishRead(calls.size(), call -> call.reply().accept(problem)));
  }

  private void finishRead(int callCount, Consumer<WaitingCall> action) {
    for (int count = callCount; count > 0; count--) {
      action.accept(calls.removeFirst());
    }
    isReadPending = false;
    scheduleRead();
  }
}
