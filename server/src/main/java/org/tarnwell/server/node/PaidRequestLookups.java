package org.tarnwell.server.node;

import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * Lets the Java SDK of 0.3.0 reach a paid request's outcome while its ledger cannot commit. That
 * SDK first needs the leader's NOT_FOUND for the request's other ids, which it checks with the
 * members. So an unescalated lookup of such an id gets that answer after DELAY_MS, if this node
 * holds the request's payment under another id. Serves one batch, on the core loop.
 */
final class PaidRequestLookups implements CallQueue.AnswerSink {
  private static final long DELAY_MS = 1000;

  /** Distinguishes a lookup id, of version 15, from its request's id, of version 8. */
  private static final long LOOKUP_VERSION_BITS = 0x7000;

  private static final Answer OTHER_ID =
      Answer.Problem.createProblem(
          ProblemCode.NOT_FOUND,
          "the payment of this request has another id; ask the members whether this id is unused");

  private final CallQueue queue;
  private final Exchange exchange;
  private final CallQueue.AnswerSink sink;
  private final BitSet answeredIndexes = new BitSet();

  PaidRequestLookups(CallQueue queue, Exchange exchange, CallQueue.AnswerSink sink) {
    this.queue = queue;
    this.exchange = exchange;
    this.sink = sink;
  }

  void submitCalls(CoreLoop loop, List<LedgerCall> batch) {
    queue.submitCalls(exchange, batch, this);
    for (int index = 0; index < batch.size(); index++) {
      int callIndex = index;
      LedgerCall call = batch.get(index);
      if (call.call() instanceof Call.GetOutcome get
          && !call.escalate()
          && call.credential() instanceof Credential.Reader
          && RequestTerms.isRequestId(computeRequestId(get.id()))) {
        loop.runAfter(DELAY_MS, TimeUnit.MILLISECONDS, () -> findPayment(callIndex, call, get));
      }
    }
  }

  @Override
  public void acceptAnswer(int index, Answer answer) {
    if (!answeredIndexes.get(index)) {
      answeredIndexes.set(index);
      sink.acceptAnswer(index, answer);
    }
  }

  /** Returns id, unless it is a lookup id. */
  private static UUID computeRequestId(UUID id) {
    return id.equals(RequestTerms.computeLookupId(id))
        ? new UUID(id.getMostSignificantBits() ^ LOOKUP_VERSION_BITS, id.getLeastSignificantBits())
        : id;
  }

  private void findPayment(int index, LedgerCall call, Call.GetOutcome get) {
    if (answeredIndexes.get(index) || !exchange.isOpen()) {
      return;
    }
    Address wallet = new Address(call.ledger(), get.wallet());
    UUID requestId = computeRequestId(get.id());
    UUID firstAttemptId =
        new UUID(requestId.getMostSignificantBits(), requestId.getLeastSignificantBits() | 1);
    answerIfFound(
        index,
        call,
        new Call.GetOutcome(get.wallet(), firstAttemptId),
        result -> paysAnotherWallet(wallet, result));
    if (requestId.equals(get.id())) {
      answerIfFound(
          index,
          call,
          new Call.GetOutcome(get.wallet(), RequestTerms.computeLookupId(requestId)),
          Result.RequestPayment.class::isInstance);
    }
  }

  private void answerIfFound(int index, LedgerCall call, Call lookup, Predicate<Result> isPayment) {
    queue.submitCalls(
        exchange,
        List.of(new LedgerCall(call.ledger(), false, lookup, call.credential())),
        (_, answer) -> {
          if (answer instanceof Answer.Outcome outcome
              && isPayment.test(outcome.proof().result())) {
            acceptAnswer(index, OTHER_ID);
          }
        });
  }

  private static boolean paysAnotherWallet(Address wallet, Result attempt) {
    Address recipient =
        switch (attempt) {
          case Result.Posting debit -> debit.counterparty();
          case Result.Rejection rejection
              when rejection.request().action() instanceof Action.Transfer transfer ->
              transfer.recipient();
          default -> null;
        };
    return recipient != null && !recipient.equals(wallet);
  }
}
