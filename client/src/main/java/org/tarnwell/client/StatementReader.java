package org.tarnwell.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;

/** Reads the statements of one wallet. Its methods block a virtual thread. */
final class StatementReader implements OriginResolver.Lookups {
  /** A ledger refuses only a credit with terms for these. */
  private static final Set<Reason> REQUEST_REASONS =
      Set.of(
          Reason.REQUEST_EXPIRED, Reason.EXPIRY_TOO_FAR, Reason.ALREADY_PAID, Reason.LEDGER_FULL);

  /** The wallet's state after the entry with sequence. */
  record Boundary(long sequence, long balance) {
    /**
     * A genesis gives a balance without an entry, so the first entry's predecessor may have one.
     */
    static Boundary createBefore(Result.WalletEntry entry) {
      long total = entry.amount() + entry.fee();
      return new Boundary(
          entry.sequence() - 1, entry.balance() + (entry.type().isOutflow() ? total : -total));
    }
  }

  private final NetworkClient client;
  private final LedgerCaller caller;
  private final WalletReader wallet;
  private final PublicKey key;

  StatementReader(NetworkClient client, LedgerCaller caller, WalletReader wallet) {
    this.client = client;
    this.caller = caller;
    this.wallet = wallet;
    key = wallet.address().key();
  }

  WalletStatement readStatement(@Nullable Instant from, @Nullable Instant to)
      throws InterruptedException {
    HistoryReader history = client.getHistoryReader();
    Instant end = to == null ? from : to;
    WalletView latest =
        history.awaitLedgerTime(
            wallet, end == null ? Instant.EPOCH : end, client::computeDeadlineNs);
    Instant ledgerTime = HistoryReader.getLedgerTime(latest);
    if (end != null && ledgerTime.isBefore(end)) {
      throw new OpenPeriodException(end, ledgerTime);
    }
    EntryTimes times = new EntryTimes(client.getChain(), client::computeDeadlineNs);
    Boundary opening =
        findBoundary(latest, entry -> from == null || !times.getTime(entry).isBefore(from));
    Boundary closing =
        to == null
            ? getCurrentBoundary(latest)
            : findBoundary(latest, entry -> !times.getTime(entry).isBefore(to));
    return new WalletStatement(
        opening.sequence, opening.balance, closing.sequence, closing.balance, ledgerTime);
  }

  private Boundary findBoundary(WalletView latest, Predicate<Result.WalletEntry> isReached)
      throws InterruptedException {
    Result.WalletEntry next =
        client
            .getHistoryReader()
            .findFirstEntry(wallet, latest, client::computeDeadlineNs, isReached);
    return next == null ? getCurrentBoundary(latest) : Boundary.createBefore(next);
  }

  private static Boundary getCurrentBoundary(WalletView latest) {
    return new Boundary(latest.state().sequence(), latest.getBalance());
  }

  List<StatementRow> readPage(long after, int limit) throws InterruptedException {
    WalletView page =
        Scheduler.awaitResult(
            client
                .getHistoryReader()
                .readPage(wallet, true, after, limit, client.computeDeadlineNs()));
    return new OriginResolver(wallet.address(), this).createRows(page.entries());
  }

  /** Returns the number of rows. */
  long readRows(WalletStatement statement, Consumer<StatementRow> consumer)
      throws InterruptedException {
    long cursor = statement.openingSequence();
    while (cursor < statement.closingSequence()) {
      long limit = Math.min(statement.closingSequence() - cursor, Limits.MAX_HISTORY_PAGE_ENTRIES);
      List<StatementRow> rows = readPage(cursor, (int) limit);
      if (rows.isEmpty()) {
        throw new ClientException(
            ProblemCode.CONFLICT,
            "closingSequence=%d exceeds the wallet's sequence=%d"
                .formatted(statement.closingSequence(), cursor));
      }
      rows.forEach(consumer);
      cursor += rows.size();
    }
    return cursor - statement.openingSequence();
  }

  @Override
  public @Nullable Result findOutcome(UUID id) {
    ResultProof proof = findIndexedResult(id);
    return proof == null ? null : proof.result();
  }

  /**
   * Nodes index a request's payment among the wallet's outcomes, and a payer can choose id. So
   * either kind of result is a valid answer.
   */
  private @Nullable ResultProof findIndexedResult(UUID id) {
    return findAnswer(
        new Call.GetOutcome(key, id),
        outcome -> {
          if (outcome.proof().result() instanceof Result.RequestPayment payment
              && RequestTerms.computeLookupId(payment.requestId()).equals(id)) {
            OutcomeChecks.verifyRequestPayment(
                caller.getProofs(), wallet.address(), payment.requestId(), outcome.proof());
          } else {
            caller.verifyOutcome(wallet.address(), id, outcome);
          }
          return outcome.proof();
        });
  }

  @Override
  public @Nullable Request findRowRequest(UUID rowId) {
    return findAnswer(
        new Call.GetRowOutcomes(key, rowId),
        outcome ->
            OutcomeChecks.verifyRowOutcomes(
                caller.getProofs(), wallet.address(), rowId, outcome.proof()));
  }

  @Override
  public Result.@Nullable Posting findRequestCredit(UUID requestId) {
    ResultProof proof = findIndexedResult(RequestTerms.computeLookupId(requestId));
    if (proof == null || !(proof.result() instanceof Result.RequestPayment)) {
      return null;
    }
    IncomingPayments incoming = client.createIncomingPayments(wallet);
    return client
        .runBlocking(
            () -> Optional.ofNullable(incoming.findPayingCredit(proof, client.computeDeadlineNs())))
        .join()
        .orElse(null);
  }

  @Override
  public boolean hasTerms(Result.Posting debit, UUID requestId) {
    RequestTracker tracker = client.getRequestTracker();
    long deadlineNs = client.computeDeadlineNs();
    BooleanSupplier isRequestPayment =
        () -> tracker.isRequestPayment(wallet.address(), requestId, debit, deadlineNs).join();
    if (isRequestPayment.getAsBoolean()) {
      return true;
    }
    // The recipient's ledger may have refused the credit, or not yet received it.
    RequestResult result =
        tracker
            .fetchOutcome(wallet, debit.id(), deadlineNs)
            .thenCompose(outcome -> tracker.finishOutcome(wallet, debit.id(), outcome, deadlineNs))
            .join();
    if (result.status() == RequestResult.Status.UNKNOWN) {
      throw new ClientException(ProblemCode.TIMEOUT, result.detail());
    }
    ResultProof decision = result.decision();
    if (decision != null && decision.result() instanceof Result.Refusal refusal) {
      return REQUEST_REASONS.contains(refusal.reason());
    }
    return isRequestPayment.getAsBoolean();
  }

  /** Returns null if a majority of the members answers NOT_FOUND. */
  private <T> @Nullable T findAnswer(Call call, Function<Answer.Outcome, T> verifier) {
    AnswerHandler<T> handler =
        answer -> verifier.apply(AnswerHandler.requireType(Answer.Outcome.class, answer));
    return Scheduler.mapNotFound(
            caller.startCall(
                wallet.address().ledger(),
                call,
                wallet.credentials(),
                client.computeDeadlineNs(),
                handler.withDisposition(
                    AnswerHandler.Disposition.FAIL_IF_CONFIRMED,
                    ProblemCode.NOT_FOUND,
                    ProblemCode.UNAUTHORIZED)))
        .join()
        .orElse(null);
  }
}
