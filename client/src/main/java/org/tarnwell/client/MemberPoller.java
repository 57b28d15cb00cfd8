package org.tarnwell.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.tarnwell.client.LedgerRoute.Node;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.StatementTally;
import org.tarnwell.protocol.verification.VerificationException;

/** Collects signed statements from the members of a ledger's current epoch. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored")
final class MemberPoller {
  private static final long POLL_TIMEOUT_NS = 1_000_000_000;
  private static final int MAX_CACHED_COMMITS = 4096;

  private final LedgerCaller caller;
  private final Verifier verifier;
  private final Map<UpdateId, CompletableFuture<Boolean>> commits = new ConcurrentHashMap<>();

  /** Gets each valid statement after it is added to tally. */
  interface StatementConsumer {
    void onStatement(StatementTally tally, int member, Statement statement);
  }

  MemberPoller(LedgerCaller caller, Verifier verifier) {
    this.caller = caller;
    this.verifier = verifier;
  }

  /**
   * Sends each member its call once, and passes each valid statement to consumer after adding it to
   * the tally, even a late one. The future never fails, and ends when all have answered or after a
   * second. Its exception says why the statements might not suffice; it is retryable unless the
   * ledger does not exist, a majority refused the credential, or a GetAbsence was too large.
   */
  CompletableFuture<ClientException> pollMembers(
      int ledger,
      IntFunction<Call> createCall,
      CredentialSource credentials,
      StatementConsumer consumer) {
    CompletableFuture<ClientException> end = new CompletableFuture<>();
    LedgerDirectory directory = caller.getDirectory(ledger);
    LedgerRoute cached = directory.findRoute();
    (cached == null ? directory.getRoute() : CompletableFuture.completedFuture(cached))
        .whenComplete(
            (route, failure) -> {
              if (failure == null && hasEnded(directory, route.getCurrentEpoch())) {
                end.complete(
                    new ClientException(
                        ProblemCode.UNAVAILABLE,
                        "the cached route of ledger=" + ledger + " lists former members"));
              } else if (failure == null) {
                new Poll(route, consumer, end).sendCalls(createCall, credentials);
              } else {
                end.complete(
                    Scheduler.unwrapFailure(failure) instanceof ClientException exception
                        ? exception
                        : new ClientException(ProblemCode.UNAVAILABLE, "no route: " + failure));
              }
            });
    return end;
  }

  /** The check of a receipt reads an epoch's record, which may be newer than the route. */
  private static boolean hasEnded(LedgerDirectory directory, EpochRecord routeEpoch) {
    EpochRecord newest = directory.findEpoch(routeEpoch.epoch());
    return newest != null && newest.end() != null;
  }

  /**
   * Returns whether a majority has update in its committed log, or false if it has another one at
   * that height. Fails with a retryable {@link ClientException} if one poll does not decide.
   */
  CompletableFuture<Boolean> confirmCommit(UpdateId update) {
    if (commits.size() > MAX_CACHED_COMMITS) {
      commits.clear();
    }
    CompletableFuture<Boolean> verdict = new CompletableFuture<>();
    CompletableFuture<Boolean> existing = commits.putIfAbsent(update, verdict);
    if (existing != null) {
      return existing;
    }
    pollMembers(
            update.ledger(),
            _ -> new Call.GetCommit(update.height()),
            CredentialSource.NONE,
            (tally, _, statement) -> {
              if (statement instanceof Statement.Commit(UpdateId stated)
                  && stated.height() == update.height()
                  && tally.isCommitted(stated)) {
                verdict.complete(stated.equals(update));
              }
            })
        .thenAccept(
            failure -> {
              if (!verdict.isDone()) {
                commits.remove(update, verdict);
                caller.getDirectory(update.ledger()).refreshOrRelayRoute();
                verdict.completeExceptionally(failure);
              }
            });
    return verdict;
  }

  private final class Poll {
    private final LedgerRoute route;
    private final EpochRecord epoch;
    private final StatementTally tally;
    private final StatementConsumer consumer;
    private final CompletableFuture<ClientException> end;

    // Guarded by this.
    private int answerCount;
    private int unauthorizedCount;
    private int overloadedCount;
    private boolean isTooLarge;
    private String lastFailure = "no majority of the members has answered";

    Poll(LedgerRoute route, StatementConsumer consumer, CompletableFuture<ClientException> end) {
      this.route = route;
      this.epoch = route.getCurrentEpoch();
      this.tally = new StatementTally(epoch, verifier);
      this.consumer = consumer;
      this.end = end;
    }

    void sendCalls(IntFunction<Call> createCall, CredentialSource credentials) {
      CoarseTimers.Timer timer =
          caller
              .getScheduler()
              .getCoarseTimers()
              .scheduleAt(System.nanoTime() + POLL_TIMEOUT_NS, this::endPoll);
      end.thenRun(timer::cancelTimer);
      List<Node> members =
          route.members().stream().filter(member -> epoch.findSeat(member.id()) != null).toList();
      for (Node member : members) {
        Call call = createCall.apply(member.id());
        LedgerCall ledgerCall = caller.createCall(route, member, false, call, credentials);
        caller.sendAttempt(
            member.url(),
            new NodeBatcher.Attempt(ledgerCall, end, answer -> onAnswer(member, call, answer)));
      }
    }

    private void onAnswer(Node member, Call call, Answer answer) {
      String failure = null;
      ProblemCode code = answer instanceof Answer.Problem problem ? problem.code() : null;
      if (answer instanceof Answer.Problem problem) {
        failure = Texts.describeProblem(problem);
        if (code == ProblemCode.EXPIRED) {
          caller.renewClock(epoch.ledger());
        } else if (code == ProblemCode.EXPIRY_TOO_FAR) {
          caller.getLagDetector().onCredentialRefused(epoch.ledger());
        }
      } else {
        try {
          Answer.SignedStatement signed =
              AnswerHandler.requireType(Answer.SignedStatement.class, answer);
          VerificationException.requireEqual("signer", member.id(), signed.signature().signer());
          tally.addAnswer(signed);
          consumer.onStatement(tally, member.id(), signed.statement());
        } catch (VerificationException exception) {
          caller.getListener().onInvalidAnswer(member.url(), call, answer, exception);
          failure = "invalid answer: " + exception.getMessage();
        }
      }
      boolean isComplete;
      synchronized (this) {
        if (failure != null) {
          lastFailure = member.url() + ": " + failure;
        }
        unauthorizedCount += code == ProblemCode.UNAUTHORIZED ? 1 : 0;
        if (answer instanceof Answer.Problem problem
            && problem.showsFullCapacity()
            && ++overloadedCount == epoch.getThresholds().majority()) {
          caller
              .getDirectory(epoch.ledger())
              .getWindows()
              .getLookupHistory()
              .recordRefusal(System.nanoTime());
        }
        isTooLarge |= code == ProblemCode.TOO_LARGE && call instanceof Call.GetAbsence;
        isComplete = ++answerCount == epoch.members().size();
      }
      if (isComplete) {
        endPoll();
      }
    }

    private void endPoll() {
      ClientException failure;
      synchronized (this) {
        failure =
            unauthorizedCount >= epoch.getThresholds().majority()
                ? new ClientException(
                    ProblemCode.UNAUTHORIZED,
                    "the members of ledger="
                        + epoch.ledger()
                        + " do not let this key read the wallet")
                : new ClientException(
                    isTooLarge ? ProblemCode.TOO_LARGE : ProblemCode.UNAVAILABLE, lastFailure);
      }
      end.complete(failure);
    }
  }
}
