package org.tarnwell.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.AnswerHandler.Disposition;
import org.tarnwell.client.FeedCursor.Position;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.FeedItem;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.FeedChecks;
import org.tarnwell.protocol.verification.FeedChecks.LinkedItem;
import org.tarnwell.protocol.wallet.Address;

/** One pass over a view key's feed (docs/feed.md), with a virtual thread per ledger. */
@SuppressWarnings("FutureReturnValueIgnored")
final class FeedReader {
  private final LedgerCaller caller;
  private final HistoryReader history;
  private final Signer viewKey;
  private final LongSupplier deadlinesNs;
  private final Consumer<FeedEvent> consumer;
  private final CompletableFuture<FeedCursor> result;

  /** Fair, so that one ledger's backlog delays no other ledger. */
  private final Lock deliveryLock = new ReentrantLock(true);

  private volatile FeedCursor cursor;

  FeedReader(
      LedgerCaller caller,
      HistoryReader history,
      Signer viewKey,
      FeedCursor after,
      LongSupplier deadlinesNs,
      Consumer<FeedEvent> consumer) {
    this.caller = caller;
    this.history = history;
    this.viewKey = viewKey;
    this.cursor = after;
    this.deadlinesNs = deadlinesNs;
    this.consumer = consumer;
    this.result = caller.getScheduler().createFuture();
  }

  /** Without follows, the result is the cursor after every event that preceded this call. */
  CompletableFuture<FeedCursor> startReading(boolean follows) {
    List<CompletableFuture<Position>> passes =
        cursor.positions().entrySet().stream()
            .map(start -> new LedgerPass(start.getKey(), start.getValue()))
            .map(pass -> caller.getScheduler().runBlocking(() -> pass.readEvents(follows)))
            .toList();
    for (CompletableFuture<Position> pass : passes) {
      pass.whenComplete(
          (_, failure) -> {
            if (failure != null) {
              result.completeExceptionally(failure);
            }
          });
      result.whenComplete((_, _) -> Scheduler.abandonFuture(pass));
    }
    CompletableFuture.allOf(passes.toArray(CompletableFuture[]::new))
        .thenRun(() -> result.complete(cursor));
    return result;
  }

  private final class LedgerPass {
    private final int ledger;
    private final ReadKey credentials;
    private Position position;

    LedgerPass(int ledger, Position position) {
      this.ledger = ledger;
      this.credentials = new ReadKey(viewKey, ledger);
      this.position = position;
    }

    /** A watch cannot prove that nothing happened, so a linearizable read follows each block. */
    Position readEvents(boolean follows) throws InterruptedException {
      do {
        FeedState state = readState();
        if (position.sequence() >= state.sequence()) {
          requirePosition(state.sequence(), state.head());
        }
        while (position.sequence() < state.sequence()) {
          long minCount =
              Math.min(state.sequence() - position.sequence(), Limits.FEED_PAGE_ENTRIES);
          deliverItems(readPage(false, minCount, deadlinesNs.getAsLong()));
        }
        long watchDeadlineNs = System.nanoTime() + caller.getTiming().blockNs();
        while (follows && watchDeadlineNs - System.nanoTime() > 0) {
          deliverItems(readPage(true, 1, watchDeadlineNs));
        }
      } while (follows);
      return position;
    }

    /** Throws unless the cursor is at sequence, where the feed has head. */
    private void requirePosition(long sequence, Hash head) {
      if (position.sequence() != sequence || !head.toString().startsWith(position.checksum())) {
        throw new ClientException(
            ProblemCode.CONFLICT,
            "the cursor's sequence=%d on ledger=%d is no position in this key's feed. It is another key's, or a declared base has voided its event"
                .formatted(position.sequence(), ledger));
      }
    }

    private FeedState readState() throws InterruptedException {
      Call.GetFeedHead call = new Call.GetFeedHead(viewKey.getPublicKey(), UUID.randomUUID());
      AnswerHandler<FeedState> handler =
          answer -> {
            Answer.FeedHead head = AnswerHandler.requireType(Answer.FeedHead.class, answer);
            FeedState state = FeedChecks.verifyHead(caller.getProofs(), ledger, call, head);
            caller.recordCertificate(head.header().certificate());
            return state;
          };
      CompletableFuture<FeedState> state =
          caller.startCall(
              ledger,
              call,
              credentials,
              deadlinesNs.getAsLong(),
              handler.withDisposition(Disposition.FAIL_IF_CONFIRMED, ProblemCode.NOT_FOUND));
      try {
        return awaitCall(state);
      } catch (ClientException exception) {
        // The chain's NOT_FOUND for an unknown ledger is no statement about the feed.
        if (exception.getCode() != ProblemCode.NOT_FOUND
            || caller.getDirectory(ledger).findRoute() == null) {
          throw exception;
        }
        return new FeedState(call.key(), 0, Hash.ZERO);
      }
    }

    /** Returns at least minCount items, or none if the call waits and times out. */
    private List<LinkedItem> readPage(boolean waits, long minCount, long deadlineNs)
        throws InterruptedException {
      Call.GetFeedPage call =
          new Call.GetFeedPage(viewKey.getPublicKey(), position.sequence(), waits);
      AnswerHandler<List<LinkedItem>> handler =
          answer -> {
            Answer.FeedPage page = AnswerHandler.requireType(Answer.FeedPage.class, answer);
            List<LinkedItem> items = FeedChecks.verifyPage(caller.getProofs(), ledger, call, page);
            if (items.size() < minCount) {
              throw new ClientException(
                  ProblemCode.UNAVAILABLE,
                  "the page has %d new items; expected %d".formatted(items.size(), minCount));
            }
            return items;
          };
      try {
        return awaitCall(caller.startCall(ledger, call, credentials, deadlineNs, handler));
      } catch (ClientException exception) {
        if (!waits || exception.getCode() != ProblemCode.TIMEOUT) {
          throw exception;
        }
        return List.of();
      }
    }

    private void deliverItems(List<LinkedItem> items) throws InterruptedException {
      Set<Address> revokedWallets = new HashSet<>();
      for (LinkedItem linked : items) {
        requirePosition(position.sequence(), linked.previous());
        position = Position.createPosition(position.sequence() + 1, linked.head());
        switch (linked.item()) {
          case FeedItem.Disclosed(Result.WalletEntry entry) ->
              deliverEvent(new Address(ledger, entry.wallet()), entry.sequence(), entry);
          case FeedItem.Withheld withheld -> {
            Address wallet = new Address(ledger, withheld.wallet());
            Result.WalletEntry entry =
                revokedWallets.contains(wallet) ? null : findEntry(wallet, withheld.sequence());
            if (entry == null) {
              revokedWallets.add(wallet);
            }
            deliverEvent(wallet, withheld.sequence(), entry);
          }
        }
      }
    }

    /** Reads a withheld entry from its wallet's history. Returns null if the key is revoked. */
    private Result.@Nullable WalletEntry findEntry(Address wallet, long entrySequence)
        throws InterruptedException {
      WalletReader reader = new WalletReader(caller, wallet, credentials);
      CompletableFuture<WalletView> page =
          history.readPage(reader, true, entrySequence - 1, 1, deadlinesNs.getAsLong());
      return Scheduler.awaitResult(Scheduler.mapFailure(page, ProblemCode.UNAUTHORIZED))
          .map(view -> view.entries().getFirst())
          .orElse(null);
    }

    private void deliverEvent(
        Address wallet, long entrySequence, Result.@Nullable WalletEntry entry)
        throws InterruptedException {
      deliveryLock.lockInterruptibly();
      try {
        if (result.isDone()) {
          throw new InterruptedException("the pass over the feed has ended");
        }
        cursor = cursor.withPosition(ledger, position);
        consumer.accept(new FeedEvent(wallet, entrySequence, entry, cursor));
      } catch (RuntimeException | Error failure) {
        // No later event may carry a cursor past the one that failed.
        result.completeExceptionally(failure);
        throw failure;
      } finally {
        deliveryLock.unlock();
      }
    }
  }

  /** An interrupted pass ends its call, which may have no deadline. */
  private static <T> T awaitCall(CompletableFuture<T> call) throws InterruptedException {
    try {
      return Scheduler.awaitResult(call);
    } finally {
      Scheduler.abandonFuture(call);
    }
  }
}
