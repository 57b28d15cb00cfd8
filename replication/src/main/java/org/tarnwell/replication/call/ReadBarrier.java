package org.tarnwell.replication.call;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.ReadNonce;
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
  private final BiConsumer<LedgerCall, Consumer<Answer>> handler;
  private final Deque<WaitingCall> calls = new ArrayDeque<>();

  private boolean isReadPending;
  private long readCount;
  private long nextMemberReadMicros = Long.MIN_VALUE;

  ReadBarrier(
      NodeContext context,
      int ledger,
      Leadership leadership,
      BiConsumer<LedgerCall, Consumer<Answer>> handler) {
    this.context = context;
    this.ledger = ledger;
    this.leadership = leadership;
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
    Call read =
        new Call.Read(
            context.settings().signer().getPublicKey(), createNonce(), Call.Read.LATEST, 0);
    handler.accept(new LedgerCall(ledger, true, read), answer -> finishRead(answer, coveredCount));
  }

  /** A signature is unpredictable, so no leader can have put the nonce into an earlier update. */
  private UUID createNonce() {
    UUID input =
        new UUID(context.settings().incarnation() + ledger, context.getTimeMicros() + readCount++);
    ByteBuffer words = ByteBuffer.wrap(context.signRecord(new ReadNonce(input)).getArray());
    return new UUID(words.getLong(), words.getLong());
  }

  private void finishRead(Answer answer, int coveredCount) {
    // The read's wallet need not be open: its NOT_FOUND also follows the nonce's commit.
    boolean hasFailed =
        answer instanceof Answer.Problem problem && problem.code() != ProblemCode.NOT_FOUND;
    for (int count = hasFailed ? calls.size() : coveredCount; count > 0; count--) {
      WaitingCall call = calls.removeFirst();
      if (hasFailed) {
        call.reply().accept(answer);
      } else {
        call.onCurrent().run();
      }
    }
    isReadPending = false;
    scheduleRead();
  }
}
