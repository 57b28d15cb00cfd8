package org.tarnwell.replication.call;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.GrantProof;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.WalletState;
import org.tarnwell.replication.call.PageBuilder.CapturedRead;
import org.tarnwell.replication.call.Waiters.Waiter;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.HistoryIndex.CreditKey;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;
import org.tarnwell.replication.storage.Location;

/** Answers calls, with proofs, when the update that they wait for is committed. */
public final class PendingCalls {
  static final Answer DAMAGED_UPDATE =
      Answer.Problem.createProblem(
          ProblemCode.UNAVAILABLE, "this node is fetching an update whose stored copy is damaged");

  private static final int WATCH_PAGE_ENTRIES = 100;

  /** Outlasts an admitted call's wait under overload, and is below the SDKs' exchange timeout. */
  private static final long MIN_HOLD_MICROS = 2_500_000;

  /**
   * A repeated read starts again at the newest head, so with the usual timeout no read would finish
   * on a ledger whose commits take longer.
   */
  private static final int CAPTURED_READ_HOLDS = 4;

  /** Costs are in history entries. A slice takes a few milliseconds at most. */
  private static final int PAGE_BASE_COST = 8;

  private static final int PAGE_SLICE_COST = 1024;

  private final NodeContext context;
  private final LedgerHead log;

  /** The value is the request that a call has submitted, and is absent for a lookup. */
  private final Waiters<RequestKey, Optional<Request>> requests = new Waiters<>();

  private final Waiters<CreditKey, CreditKey> credits = new Waiters<>();
  private final Waiters<ReadNonce, Call.Read> nonces = new Waiters<>();
  private final Waiters<PublicKey, Call.Watch> watches = new Waiters<>();
  private final Waiters<Long, CapturedRead> captured = new Waiters<>();

  /**
   * Reads of a wallet that the update at a height lacks. A deposed leader's update never commits.
   */
  private final Waiters<Long, Call.Read> denials = new Waiters<>();

  private final List<Waiters<?, ?>> tables =
      List.of(requests, credits, nonces, watches, captured, denials);

  private long lastCommitMicros;

  /** A flood of one wallet's pages delays neither another wallet's, nor its own balance. */
  private record Share(PublicKey wallet, boolean isBalance) {}

  /** The reads whose update is committed, and whose page is not built yet. */
  private final FairQueue<Share, Waiter<CapturedRead>> duePages = new FairQueue<>();

  private final PageBuilder pages;
  private final FeedCalls feeds;

  private boolean sliceScheduled;

  public PendingCalls(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
    this.pages = new PageBuilder(context, log);
    this.feeds = new FeedCalls(context, log, () -> context.getTimeMicros() + getHoldMicros());
  }

  FeedCalls getFeeds() {
    return feeds;
  }

  private <V> Waiter<V> createWaiter(V value, Consumer<Answer> reply) {
    return new Waiter<>(value, reply, context.getTimeMicros() + getHoldMicros());
  }

  private long getHoldMicros() {
    return Math.max(MIN_HOLD_MICROS, context.getBlockMicros());
  }

  public int getCount() {
    int count = duePages.getCount() + feeds.getCount();
    for (Waiters<?, ?> table : tables) {
      count += table.getCount();
    }
    return count;
  }

  public void awaitRequest(RequestKey key, Consumer<Answer> reply) {
    requests.addWaiter(key, createWaiter(Optional.empty(), reply));
  }

  void awaitSubmission(Request request, Consumer<Answer> reply) {
    requests.addWaiter(RequestKey.createKey(request), createWaiter(Optional.of(request), reply));
  }

  public void awaitCredit(CreditKey key, Consumer<Answer> reply) {
    credits.addWaiter(key, createWaiter(key, reply));
  }

  public void awaitNonce(ReadNonce nonce, Call.Read read, Consumer<Answer> reply) {
    nonces.addWaiter(nonce, createWaiter(read, reply));
  }

  public void addWatch(Call.Watch watch, Consumer<Answer> reply) {
    addWatch(createWaiter(watch, reply));
  }

  private void addWatch(Waiter<Call.Watch> waiter) {
    Call.Watch watch = waiter.value();
    WalletState state = Objects.requireNonNull(log.findLedger()).findWallet(watch.wallet());
    if (state != null && state.sequence() > watch.after()) {
      readAtHead(
          new Call.Read(watch.wallet(), null, watch.after(), WATCH_PAGE_ENTRIES),
          state,
          waiter.reply(),
          null);
    } else {
      watches.addWaiter(watch.wallet(), waiter);
    }
  }

  /** Captures state, which an open wallet has at the head, and answers once that is committed. */
  void readAtHead(
      Call.Read read, WalletState state, Consumer<Answer> reply, @Nullable MerklePath noncePath) {
    Ledger ledger = Objects.requireNonNull(log.findLedger());
    MerklePath statePath = ledger.getWalletPath(read.wallet());
    GrantProof grants = read.withGrants() ? ledger.findGrantProof(read.wallet()) : null;
    long height = log.getHeight();
    CapturedRead capture = new CapturedRead(height, read, state, statePath, noncePath, grants);
    if (height <= log.getCertifiedHeight()) {
      pages.answerSingleRead(capture, reply);
    } else {
      captured.addWaiter(
          height,
          new Waiter<>(
              capture, reply, context.getTimeMicros() + CAPTURED_READ_HOLDS * getHoldMicros()));
    }
  }

  public void onExecuted(Execution execution) {
    feeds.onExecuted(execution);

    List<ReadNonce> included = execution.body().nonces();
    for (int index = 0; index < included.size() && nonces.getCount() > 0; index++) {
      for (Waiter<Call.Read> waiter : nonces.takeWaiters(included.get(index))) {
        WalletState state =
            Objects.requireNonNull(log.findLedger()).findWallet(waiter.value().wallet());
        // Only a commit that is newer than the read shows that this node does not merely lag.
        if (state == null) {
          denials.addWaiter(execution.id().height(), waiter);
        } else {
          readAtHead(waiter.value(), state, waiter.reply(), execution.readsTree().getPath(index));
        }
      }
    }
    if (watches.getCount() > 0) {
      for (Result result : execution.results()) {
        if (result instanceof Result.WalletEntry entry) {
          watches.takeWaiters(entry.wallet()).forEach(this::addWatch);
        }
      }
    }
  }

  Answer.Problem createWalletNotFound() {
    return Answer.Problem.createProblem(
        ProblemCode.NOT_FOUND, "the wallet is not open on ledger=" + log.getLedgerId());
  }

  public void onCertified(List<Execution> committed) {
    if (!committed.isEmpty()) {
      lastCommitMicros = context.getTimeMicros();
    }
    for (Execution execution : committed) {
      if (requests.getCount() + credits.getCount() > 0) {
        answerOutcomes(execution);
      }
    }
    for (long height : denials.listKeys()) {
      if (height <= log.getCertifiedHeight()) {
        denials
            .takeWaiters(height)
            .forEach(waiter -> waiter.reply().accept(createWalletNotFound()));
      }
    }
    List<Waiter<CapturedRead>> released = new ArrayList<>();
    for (long height : captured.listKeys()) {
      if (height <= log.getCertifiedHeight()) {
        released.addAll(captured.takeWaiters(height));
      }
    }
    released.sort(Comparator.comparingLong(PendingCalls::computeCost));
    for (Waiter<CapturedRead> page : released) {
      Call.Read read = page.value().read();
      duePages.addValue(new Share(read.wallet(), read.limit() == 0), page, computeCost(page));
    }
    answerDuePages();
    feeds.onCertified(committed);
  }

  private static long computeCost(Waiter<CapturedRead> page) {
    return PAGE_BASE_COST + (long) page.value().getEntryCount();
  }

  /**
   * Builds one slice of pages per event. One certificate can release thousands of reads, and
   * building them at once would silence the node for long enough to be deposed.
   */
  private void answerDuePages() {
    for (long cost = 0; cost < PAGE_SLICE_COST && duePages.getCount() > 0; ) {
      Waiter<CapturedRead> page = duePages.removeNext();
      cost += computeCost(page);
      pages.answerRead(page.value(), page.reply());
    }
    pages.startLoads();
    if (duePages.getCount() > 0 && !sliceScheduled) {
      sliceScheduled = true;
      context
          .host()
          .scheduleTask(
              0,
              () -> {
                sliceScheduled = false;
                answerDuePages();
              });
    }
  }

  private void failCalls(long timeMicros, Answer.Problem problem) {
    tables.forEach(table -> table.failWaiters(timeMicros, problem));
    feeds.failCalls(timeMicros, problem);
    duePages
        .removeMatching(page -> page.deadlineMicros() <= timeMicros)
        .forEach(page -> page.reply().accept(problem));
  }

  private void answerOutcomes(Execution execution) {
    HeaderProof header = Objects.requireNonNull(log.findHeaderProof(execution.id().height()));
    IntFunction<ResultProof> proofs =
        index ->
            new ResultProof(
                execution.redactedResults().get(index),
                execution.resultsTree().getPath(index),
                header);
    for (int index = 0; index < execution.results().size(); index++) {
      Result result = execution.results().get(index);
      if (requests.getCount() > 0) {
        answerWaiters(requests.takeWaiters(RequestKey.findForResult(result)), proofs, index);
      }
      if (credits.getCount() > 0) {
        answerWaiters(credits.takeWaiters(CreditKey.findForResult(result)), proofs, index);
      }
    }
  }

  private <V> void answerWaiters(
      List<Waiter<V>> waiters, IntFunction<ResultProof> proofs, int index) {
    if (!waiters.isEmpty()) {
      Answer outcome = createOutcome(proofs.apply(index), proofs);
      waiters.forEach(waiter -> waiter.reply().accept(outcome));
    }
  }

  /** Returns the outcome at location without any balance, or null if none is committed there. */
  public @Nullable Answer findOutcome(@Nullable Location location) {
    if (location == null) {
      return null;
    }
    ResultProof proof = log.findProof(location.height(), location.index());
    return proof == null
        ? null
        : createOutcome(proof, index -> log.findProof(location.height(), index));
  }

  /** proofs returns the proof at an index of the same update. */
  private static Answer createOutcome(
      ResultProof proof, IntFunction<? extends @Nullable ResultProof> proofs) {
    boolean isLocalTransfer =
        proof.result() instanceof Result.Posting entry
            && entry.type() == EntryType.DEBIT
            && entry.channelSequence() == 0;
    ResultProof credit = isLocalTransfer ? proofs.apply(proof.path().index() + 1) : null;
    return new Answer.Outcome(proof.redact(), credit == null ? null : credit.redact());
  }

  /** Answers the calls for a request that an update did not admit. */
  public void refuseRequest(Request request, Admission admission) {
    // A duplicate's calls are answered by the first copy's result.
    if (admission != Admission.DUPLICATE) {
      failRequest(request, createProblem(request, admission));
    }
  }

  /** Answers the calls for a request that the leader has removed from its queue. */
  void refuseAsOverloaded(Request request) {
    failRequest(request, createOverloaded());
  }

  /** Answers the calls for a request whose id too few members can check. */
  void refuseAsUncheckable(Request request) {
    failRequest(request, createMembersBackfilling());
  }

  Answer.Problem createMembersBackfilling() {
    return Answer.Problem.createProblem(
        ProblemCode.UNAVAILABLE,
        "most members are unreachable or fetching the history of ledger=" + log.getLedgerId());
  }

  private void failRequest(Request request, Answer.Problem problem) {
    for (Waiter<Optional<Request>> waiter : requests.takeWaiters(RequestKey.createKey(request))) {
      // Another request with this id, such as one with a later expiry, may still apply.
      boolean isRefused = waiter.value().orElse(request).equals(request);
      waiter.reply().accept(isRefused ? problem : createProblem(request, Admission.DUPLICATE));
    }
  }

  /** Answers the calls for a debit that has waited too long for its destination's rate. */
  void refuseAsAboveRate(Request request) {
    failRequest(request, Answer.Problem.ABOVE_RATE);
  }

  /** Clients give up a payment under overload, but wait through a stall. */
  Answer.Problem createOverloaded() {
    return context.getTimeMicros() - lastCommitMicros > context.getTimeouts().getRetryMicros()
        ? Answer.Problem.STALLED_QUEUE
        : Answer.Problem.createProblem(
            ProblemCode.OVERLOADED, "ledger=" + log.getLedgerId() + " has a full queue");
  }

  public static Answer.Problem createProblem(Request request, Admission admission) {
    return switch (admission) {
      case EXPIRED ->
          Answer.Problem.createProblem(
              ProblemCode.EXPIRED, "expiry=" + request.expiry() + " has passed");
      case EXPIRY_TOO_FAR ->
          Answer.Problem.createProblem(
              ProblemCode.EXPIRY_TOO_FAR,
              "expiry=%d is over %d blocks ahead"
                  .formatted(request.expiry(), Limits.MAX_EXPIRY_BLOCKS));
      case DESTINATION_UNAVAILABLE ->
          Answer.Problem.createProblem(
              ProblemCode.DESTINATION_UNAVAILABLE,
              "the recipient's ledger is stalled, frozen or too far behind");
      case INVALID ->
          Answer.Problem.createProblem(
              ProblemCode.MALFORMED, "the request is not valid on this ledger");
      case ROW_ID_USED ->
          Answer.Problem.createProblem(
              ProblemCode.CONFLICT,
              "the id of a row of request id=" + request.id() + " is already used");
      case FUTURE_ID ->
          Answer.Problem.createProblem(
              ProblemCode.NOT_FOUND,
              "the wallet is not open, and id="
                  + request.id()
                  + " is dated over 60 s ahead of the ledger's time");
      // The replacement may be uncommitted, so the refusal is not final before the expiry.
      case REPLACED_KEY ->
          Answer.Problem.createProblem(
              ProblemCode.UNAVAILABLE,
              "the recovery's key has been replaced as the signing key of wallet=%s; recover to a new key"
                  .formatted(request.wallet()));
      case RATIONED ->
          Answer.Problem.createProblem(
              ProblemCode.RATIONED,
              "the request would move no money, and the ledger's ration of such requests is used up");
      // UNAUTHORIZED is final for a client, so only a committed state may justify it.
      case APPLIED, DUPLICATE, UPDATE_FULL, DEFERRED, UNAUTHORIZED ->
          Answer.Problem.createProblem(
              ProblemCode.UNAVAILABLE, "the result is not available here yet");
    };
  }

  public void expireWaiters() {
    if (getCount() > 0) {
      Answer.Problem problem =
          Answer.Problem.createProblem(ProblemCode.TIMEOUT, "no result was committed in time");
      failCalls(context.getTimeMicros(), problem);
    }
  }

  public void failAll(String detail) {
    failAll(Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, detail));
  }

  void failAll(Answer.Problem problem) {
    failCalls(Long.MAX_VALUE, problem);
  }
}
