package org.tarnwell.replication.call;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.FeedItem;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.replication.call.Waiters.Waiter;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.Location;

/**
 * Answers the calls about feeds (docs/feed.md), once the update that they wait for is committed.
 */
final class FeedCalls {
  private static final Answer NO_FEED =
      Answer.Problem.createProblem(ProblemCode.NOT_FOUND, "this key has no feed on this ledger");

  /** A slice takes a few milliseconds at most. */
  private static final int PAGES_PER_SLICE = 4;

  /** A feed's state, or its absence, in the update that holds a call's nonce. */
  private record CapturedHead(
      @Nullable FeedState state, @Nullable MerklePath statePath, MerklePath noncePath) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final LongSupplier deadlinesMicros;
  private final Waiters<ReadNonce, PublicKey> nonces = new Waiters<>();
  private final Waiters<Long, CapturedHead> heads = new Waiters<>();
  private final Waiters<PublicKey, Call.GetFeedPage> watches = new Waiters<>();

  /** The watches whose feed has grown. A flood on one key delays no other key. */
  private final FairQueue<PublicKey, Waiter<Call.GetFeedPage>> dueWatches = new FairQueue<>();

  private boolean isSliceScheduled;

  FeedCalls(NodeContext context, LedgerHead log, LongSupplier deadlinesMicros) {
    this.context = context;
    this.log = log;
    this.deadlinesMicros = deadlinesMicros;
  }

  int getCount() {
    return nonces.getCount() + heads.getCount() + watches.getCount() + dueWatches.getCount();
  }

  /** The caller gets the call's nonce into an update. */
  void awaitHead(Call.GetFeedHead call, Consumer<Answer> reply) {
    nonces.addWaiter(
        new ReadNonce(call.nonce()), new Waiter<>(call.key(), reply, deadlinesMicros.getAsLong()));
  }

  /** Serves a call for which {@link #findPage} has no answer. */
  void awaitPage(Call.GetFeedPage call, Consumer<Answer> reply) {
    if (call.waits()) {
      watches.addWaiter(call.key(), new Waiter<>(call, reply, deadlinesMicros.getAsLong()));
    } else {
      reply.accept(
          CallGate.createUnavailable(
              "this node holds no committed entry of the feed past after=" + call.after()));
    }
  }

  /** Returns whole segments from the one that follows the cursor, or null if it is uncommitted. */
  Answer.@Nullable FeedPage findPage(Call.GetFeedPage call) {
    Ledger ledger = log.findLedger();
    FeedState state = ledger == null ? null : ledger.findFeed(call.key());
    long remainingCount = state == null ? 0 : state.sequence() - call.after();
    long end = call.after() + Math.clamp(remainingCount, 0, Limits.FEED_PAGE_ENTRIES);
    List<FeedItem> items = new ArrayList<>();
    Hash previous = null;
    Location last = null;
    for (long sequence = call.after(); sequence < end; ) {
      Location location = log.getStorage().getIndex().findFeedSegment(call.key(), sequence + 1);
      if (location == null || location.height() > log.getCertifiedHeight()) {
        break;
      }
      Result.FeedSegment segment = (Result.FeedSegment) getResult(location);
      for (int index : segment.resultIndexes()) {
        Result entry = getResult(new Location(location.height(), index));
        items.add(new FeedItem.Disclosed((Result.WalletEntry) entry));
      }
      previous = Objects.requireNonNullElse(previous, segment.previous());
      last = location;
      sequence = segment.state().sequence();
    }
    ResultProof anchor = last == null ? null : log.findProof(last.height(), last.index());
    return anchor == null
        ? null
        : new Answer.FeedPage(Objects.requireNonNull(previous), items, anchor);
  }

  private Result getResult(Location location) {
    return Objects.requireNonNull(log.getStorage().getResults().findResult(location));
  }

  void onExecuted(Execution execution) {
    List<ReadNonce> included = execution.body().nonces();
    for (int index = 0; index < included.size() && nonces.getCount() > 0; index++) {
      for (Waiter<PublicKey> waiter : nonces.takeWaiters(included.get(index))) {
        Ledger ledger = Objects.requireNonNull(log.findLedger());
        FeedState state = ledger.findFeed(waiter.value());
        CapturedHead head =
            new CapturedHead(
                state,
                state == null ? null : ledger.getFeedPath(waiter.value()),
                execution.readsTree().getPath(index));
        heads.addWaiter(
            execution.id().height(),
            new Waiter<>(head, waiter.reply(), deadlinesMicros.getAsLong()));
      }
    }
  }

  void onCertified(List<Execution> committed) {
    if (getCount() == 0) {
      return;
    }
    for (long height : heads.listKeys()) {
      if (height <= log.getCertifiedHeight()) {
        for (Waiter<CapturedHead> waiter : heads.takeWaiters(height)) {
          waiter.reply().accept(createHead(waiter.value(), log.findHeaderProof(height)));
        }
      }
    }
    for (Execution execution : committed) {
      for (Result result : execution.results()) {
        if (result instanceof Result.FeedSegment segment) {
          PublicKey key = segment.state().key();
          watches.takeWaiters(key).forEach(waiter -> dueWatches.addValue(key, waiter, 1));
        }
      }
    }
    if (!isSliceScheduled) {
      answerDueWatches();
    }
  }

  private static Answer createHead(CapturedHead head, @Nullable HeaderProof header) {
    if (head.state() == null || head.statePath() == null) {
      return NO_FEED;
    }
    return header == null
        ? CallGate.createUnavailable("the node's log changed during the read")
        : new Answer.FeedHead(head.state(), head.statePath(), header, head.noncePath());
  }

  /** Builds one slice of pages per event, since one update can end thousands of watches. */
  private void answerDueWatches() {
    for (int count = 0; count < PAGES_PER_SLICE && dueWatches.getCount() > 0; count++) {
      Waiter<Call.GetFeedPage> waiter = dueWatches.removeNext();
      Answer page =
          log.getDamagedUpdates()
              .<@Nullable Answer>readOrDefault(
                  () -> findPage(waiter.value()), PendingCalls.DAMAGED_UPDATE);
      if (page == null) {
        watches.addWaiter(waiter.value().key(), waiter);
      } else {
        waiter.reply().accept(page);
      }
    }
    isSliceScheduled = dueWatches.getCount() > 0;
    if (isSliceScheduled) {
      context.host().scheduleTask(0, this::answerDueWatches);
    }
  }

  /** Answers with problem the calls whose deadline is at or before timeMicros. */
  void failCalls(long timeMicros, Answer.Problem problem) {
    List.of(nonces, heads, watches).forEach(table -> table.failWaiters(timeMicros, problem));
    dueWatches
        .removeMatching(waiter -> waiter.deadlineMicros() <= timeMicros)
        .forEach(waiter -> waiter.reply().accept(problem));
  }
}
