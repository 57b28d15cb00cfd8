package org.tarnwell.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.verification.AbsenceBound;
import org.tarnwell.protocol.verification.StatementTally;
import org.tarnwell.protocol.wallet.Address;

/**
 * Proves either the outcome of one wallet's id or its absence, at a cost that does not depend on
 * the history's length. Concurrent queries share a poll of the members. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class OutcomeFinder {
  private static final long WINDOW_NS = 2_000_000;

  /** Bounds the polls that one member's false TOO_LARGE causes. */
  private static final int MIN_IDS_PER_POLL = 16;

  private final LedgerCaller caller;
  private final Address wallet;
  private final CredentialSource credentials;
  private final Coalescer<List<Query>> queries;
  private final AtomicLong minUpdateHeight = new AtomicLong();

  /** By member, the highest update that it has stated to be committed. */
  private final Map<Integer, Long> committedHeights = new ConcurrentHashMap<>();

  private final AtomicInteger maxIdsPerPoll = new AtomicInteger(Limits.MAX_BATCH_CALLS);
  private volatile String lastFailure = "no answer";

  private record Query(
      UUID id,
      AbsenceBound bound,
      AnswerHandler<Answer.Outcome> handler,
      long deadlineNs,
      CompletableFuture<Optional<Answer.Outcome>> result,
      AtomicInteger omissionCount,
      AtomicBoolean isFetching) {}

  OutcomeFinder(LedgerCaller caller, Address wallet, CredentialSource credentials) {
    this.caller = caller;
    this.wallet = wallet;
    this.credentials = credentials;
    this.queries = new Coalescer<>(caller.getScheduler(), () -> WINDOW_NS, this::mergeGroups);
  }

  /**
   * Makes later absences cover the committed update at height. An absence names only a chain
   * height, so a member is asked for one only after it has stated that it holds that update.
   */
  void requireUpdate(long height) {
    minUpdateHeight.accumulateAndGet(height, Math::max);
  }

  /** Returns the saved outcome, or nothing if no update below minChainHeight has one. */
  CompletableFuture<Optional<Answer.Outcome>> findOutcome(
      UUID id, long minChainHeight, long deadlineNs) {
    return findOutcome(id, AbsenceBound.createBelow(minChainHeight), deadlineNs);
  }

  /** Returns the saved outcome, or nothing on a majority's absence that covers bound. */
  CompletableFuture<Optional<Answer.Outcome>> findOutcome(
      UUID id, AbsenceBound bound, long deadlineNs) {
    return findOutcome(id, bound, answer -> caller.verifyOutcome(wallet, id, answer), deadlineNs);
  }

  /** As {@link #findOutcome(UUID, AbsenceBound, long)}, for a result that handler verifies. */
  CompletableFuture<Optional<Answer.Outcome>> findOutcome(
      UUID id, AbsenceBound bound, AnswerHandler<Answer.Outcome> handler, long deadlineNs) {
    Query query = createQuery(id, bound, handler, deadlineNs);
    queries.addItem(List.of(query));
    return query.result;
  }

  /** Returns the outcomes of those ids that have one, in their order. They share one poll. */
  CompletableFuture<Map<UUID, Answer.Outcome>> findOutcomes(
      List<UUID> ids, AbsenceBound bound, long deadlineNs) {
    List<Query> group =
        ids.stream()
            .map(
                id ->
                    createQuery(
                        id, bound, answer -> caller.verifyOutcome(wallet, id, answer), deadlineNs))
            .toList();
    queries.addItem(group);
    CompletableFuture<Map<UUID, Answer.Outcome>> all =
        CompletableFuture.allOf(
                group.stream().map(Query::result).toArray(CompletableFuture<?>[]::new))
            .thenApply(
                _ -> {
                  Map<UUID, Answer.Outcome> outcomes = new LinkedHashMap<>();
                  for (Query query : group) {
                    query.result.join().ifPresent(outcome -> outcomes.put(query.id, outcome));
                  }
                  return outcomes;
                });
    all.whenComplete((_, _) -> group.forEach(query -> Scheduler.abandonFuture(query.result)));
    return all;
  }

  private Query createQuery(
      UUID id, AbsenceBound bound, AnswerHandler<Answer.Outcome> handler, long deadlineNs) {
    CompletableFuture<Optional<Answer.Outcome>> result = caller.getScheduler().createFuture();
    CoarseTimers.Timer timer =
        caller
            .getScheduler()
            .getCoarseTimers()
            .scheduleAt(
                deadlineNs,
                () ->
                    result.completeExceptionally(
                        new ClientException(
                            ProblemCode.TIMEOUT,
                            "timed out waiting for the members of ledger="
                                + wallet.ledger()
                                + ": "
                                + lastFailure)));
    result.whenComplete((_, _) -> timer.cancelTimer());
    return new Query(
        id, bound, handler, deadlineNs, result, new AtomicInteger(), new AtomicBoolean());
  }

  /** Polls for all groups at once, and divides only a group that exceeds a poll by itself. */
  private void mergeGroups(List<List<Query>> groups) {
    List<Query> merged = new ArrayList<>();
    for (List<Query> group : groups) {
      if (merged.size() + group.size() > maxIdsPerPoll.get()) {
        startPolls(merged);
        merged = new ArrayList<>();
      }
      merged.addAll(group);
    }
    startPolls(merged);
  }

  private void startPolls(List<Query> group) {
    int idCount = maxIdsPerPoll.get();
    for (int start = 0; start < group.size(); start += idCount) {
      startPoll(group.subList(start, Math.min(group.size(), start + idCount)));
    }
  }

  private void startPoll(List<Query> group) {
    List<Query> open = group.stream().filter(query -> !query.result.isDone()).toList();
    if (open.isEmpty()) {
      return;
    }
    open.forEach(query -> query.omissionCount.set(0));
    Call call = new Call.GetAbsence(wallet.key(), open.stream().map(Query::id).toList());
    long minHeight = minUpdateHeight.get();
    caller
        .getMemberPoller()
        .pollMembers(
            wallet.ledger(),
            member ->
                committedHeights.getOrDefault(member, 0L) < minHeight
                    ? new Call.GetCommit(minHeight)
                    : call,
            credentials,
            (tally, member, statement) -> {
              if (statement instanceof Statement.Commit commit) {
                committedHeights.merge(member, commit.update().height(), Math::max);
              }
              onStatement(open, tally, statement);
            })
        .thenAccept(failure -> onPollEnd(open, failure));
  }

  private void onStatement(List<Query> open, StatementTally tally, Statement statement) {
    if (!(statement instanceof Statement.Absence absence)) {
      return;
    }
    Set<UUID> absentIds = new HashSet<>(absence.ids());
    LedgerRoute route = caller.getDirectory(wallet.ledger()).findRoute();
    int majority = route == null ? 1 : route.getCurrentEpoch().getThresholds().majority();
    for (Query query : open) {
      if (query.result.isDone()) {
        continue;
      }
      if (tally.isAbsent(wallet, query.id, query.bound)) {
        query.result.complete(Optional.empty());
      } else if (!absentIds.contains(query.id)
          && query.omissionCount.incrementAndGet() >= majority) {
        fetchOutcome(query);
      }
    }
  }

  private void onPollEnd(List<Query> open, ClientException failure) {
    lastFailure = "" + failure.getMessage();
    boolean isTooLarge = failure.getCode() == ProblemCode.TOO_LARGE;
    if (isTooLarge) {
      maxIdsPerPoll.accumulateAndGet(Math.max(MIN_IDS_PER_POLL, open.size() / 2), Math::min);
    }
    boolean isUndecided = false;
    for (Query query : open) {
      if (!isTooLarge && !failure.getCode().isRetryable()) {
        query.result.completeExceptionally(failure);
      } else if (!query.result.isDone()) {
        isUndecided |= !query.isFetching.get();
        // A minority may be lying, so the polls go on beside the fetch.
        if (query.omissionCount.get() > 0) {
          fetchOutcome(query);
        }
      }
    }
    if (isUndecided) {
      caller.getDirectory(wallet.ledger()).refreshOrRelayRoute();
    }
    if (open.stream().anyMatch(query -> !query.result.isDone())) {
      caller
          .getScheduler()
          .scheduleTask(caller.getTiming().getStatementPollIntervalNs(), () -> startPolls(open));
    }
  }

  private void fetchOutcome(Query query) {
    if (query.isFetching.compareAndSet(false, true)) {
      CompletableFuture<Answer.Outcome> fetch =
          caller.startCall(
              wallet.ledger(),
              new Call.GetOutcome(wallet.key(), query.id),
              credentials,
              query.deadlineNs,
              query.handler);
      fetch.thenAccept(outcome -> query.result.complete(Optional.of(outcome)));
      query.result.whenComplete((_, _) -> Scheduler.abandonFuture(fetch));
    }
  }
}
