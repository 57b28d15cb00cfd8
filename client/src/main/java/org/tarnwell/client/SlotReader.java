package org.tarnwell.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.verification.AbsenceBound;

/**
 * Reads every used slot of a sequence of ids (docs/client-operations.md, "Sequences of ids"). A
 * repair repeats a debit without the failures before it, so an unused slot shows nothing about the
 * later ones. Its methods block a virtual thread.
 */
final class SlotReader implements AutoCloseable {
  private final RequestTracker tracker;
  private final WalletReader wallet;
  private final List<List<UUID>> slots;
  private final IntPredicate isCounterparty;
  private final long deadlineNs;

  /** Empty if the wallet is not open. */
  private final CompletableFuture<Optional<WalletView>> view;

  private int leadingSlotCount;
  private @Nullable Queue<Map.Entry<UUID, Answer.Outcome>> remainingOutcomes;
  private int freeSlotIndex = -1;

  /**
   * Starts a linearizable read, which only the slots after an unused one await.
   *
   * @param slots per slot, the ids of which any one uses it
   * @param isCounterparty matches the ledgers whose repair could still use a slot
   */
  SlotReader(
      NetworkClient client,
      WalletReader wallet,
      List<List<UUID>> slots,
      IntPredicate isCounterparty,
      long deadlineNs) {
    this.tracker = client.getRequestTracker();
    this.wallet = wallet;
    this.slots = slots;
    this.isCounterparty = isCounterparty;
    this.deadlineNs = deadlineNs;
    view = Scheduler.mapNotFound(client.getHistoryReader().readState(wallet, deadlineNs));
  }

  /** Returns the result of the next used id, or null after the last. */
  @Nullable RequestResult readNextResult() throws InterruptedException {
    if (remainingOutcomes == null && leadingSlotCount < slots.size()) {
      // A ledger that cannot commit still serves the leading slots.
      for (UUID id : slots.get(leadingSlotCount)) {
        Optional<Answer.Outcome> outcome =
            Scheduler.awaitResult(tracker.askLeader(wallet, id, deadlineNs));
        if (outcome.isPresent()) {
          leadingSlotCount++;
          return followOutcome(id, outcome.get());
        }
      }
      remainingOutcomes = readRemainingOutcomes();
    }
    Map.Entry<UUID, Answer.Outcome> next =
        remainingOutcomes == null ? null : remainingOutcomes.poll();
    return next == null ? null : followOutcome(next.getKey(), next.getValue());
  }

  /** Returns the first unused slot's index, or -1 if the results so far have passed none. */
  int getFreeSlotIndex() {
    return freeSlotIndex;
  }

  Optional<WalletView> awaitView() throws InterruptedException {
    return Scheduler.awaitResult(view);
  }

  /** An absence at the read's chain height follows every declared base before that read. */
  private Queue<Map.Entry<UUID, Answer.Outcome>> readRemainingOutcomes()
      throws InterruptedException {
    long chainHeight = awaitView().map(current -> current.header().chainHeight()).orElse(0L);
    List<UUID> ids = slots.stream().skip(leadingSlotCount).flatMap(List::stream).toList();
    Map<UUID, Answer.Outcome> outcomes =
        Scheduler.awaitResult(
            wallet
                .outcomes()
                .findOutcomes(ids, new AbsenceBound(chainHeight, isCounterparty), deadlineNs));
    for (int index = leadingSlotCount; freeSlotIndex < 0 && index < slots.size(); index++) {
      if (slots.get(index).stream().noneMatch(outcomes::containsKey)) {
        freeSlotIndex = index;
      }
    }
    return new ArrayDeque<>(outcomes.entrySet());
  }

  private RequestResult followOutcome(UUID id, Answer.Outcome outcome) throws InterruptedException {
    return Scheduler.awaitResult(tracker.finishOutcome(wallet, id, outcome, deadlineNs));
  }

  @Override
  public void close() {
    Scheduler.abandonFuture(view);
  }
}
