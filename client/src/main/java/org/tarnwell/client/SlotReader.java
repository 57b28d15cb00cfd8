package org.tarnwell.client;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;

/**
 * Reads every used slot of a sequence of ids (docs/client-operations.md, "Sequences of ids"). A
 * repair repeats a debit without the failures before it, so after a declared base an unused slot
 * shows nothing about the later ones. Its methods block a virtual thread.
 */
final class SlotReader {
  private final NetworkClient client;
  private final WalletReader wallet;
  private final int slotCount;
  private final IntFunction<List<UUID>> listSlotIds;
  private final @Nullable Integer counterparty;

  private final Set<UUID> usedIds = new HashSet<>();
  private final Queue<Map.Entry<UUID, Answer.Outcome>> unreportedOutcomes = new ArrayDeque<>();
  private int oldestOutcomeEpoch = Integer.MAX_VALUE;
  private int slotIndex;
  private boolean isComplete;
  private Optional<WalletView> view = Optional.empty();

  /**
   * @param listSlotIds returns the ids of which any one uses a slot
   * @param counterparty as in {@link GapScanner#findOutcomes}
   */
  SlotReader(
      NetworkClient client,
      WalletReader wallet,
      int slotCount,
      IntFunction<List<UUID>> listSlotIds,
      @Nullable Integer counterparty) {
    this.client = client;
    this.wallet = wallet;
    this.slotCount = slotCount;
    this.listSlotIds = listSlotIds;
    this.counterparty = counterparty;
  }

  /** Returns the result of the next used id, or null after the last. No id is returned twice. */
  @Nullable RequestResult readNextResult(long deadlineNs) throws InterruptedException {
    // A ledger that cannot commit still serves the leading slots.
    if (!isComplete && slotIndex < slotCount && !readFirstUnusedSlot(deadlineNs)) {
      readLaterSlots(deadlineNs);
      isComplete = true;
    }
    Map.Entry<UUID, Answer.Outcome> next = unreportedOutcomes.poll();
    return next == null
        ? null
        : Scheduler.awaitResult(
            client
                .getRequestTracker()
                .finishOutcome(wallet, next.getKey(), next.getValue(), deadlineNs));
  }

  /** Makes {@link #readNextResult}, which has returned null, look for newly used slots. */
  void resumeReading() {
    isComplete = false;
  }

  /** Returns the first unused slot's index, or -1 if the results so far have passed none. */
  int getFreeSlotIndex() {
    return isComplete && slotIndex < slotCount ? slotIndex : -1;
  }

  /** Returns the read that followed the unused slot's lookup; empty if the wallet is not open. */
  Optional<WalletView> getView() {
    return view;
  }

  /** Returns whether an outcome was found whose epoch precedes epoch. */
  boolean hasOutcomeBefore(int epoch) {
    return oldestOutcomeEpoch < epoch;
  }

  /** Returns whether the slot has an outcome now. */
  private boolean readFirstUnusedSlot(long deadlineNs) throws InterruptedException {
    for (UUID id : listSlotIds.apply(slotIndex)) {
      Optional<Answer.Outcome> outcome =
          client.getRequestTracker().findCurrentOutcome(wallet, id, deadlineNs);
      if (outcome.isPresent()) {
        addOutcomes(Map.of(id, outcome.get()));
        return true;
      }
    }
    return false;
  }

  /**
   * The linearizable read must start after the slot's absence, so that its chain height follows
   * every declared base that can have caused that absence.
   */
  private void readLaterSlots(long deadlineNs) throws InterruptedException {
    view =
        Scheduler.awaitResult(
            Scheduler.mapNotFound(client.getHistoryReader().readState(wallet, deadlineNs)));
    long chainHeight = view.map(current -> current.header().chainHeight()).orElse(0L);
    GapScanner scanner = client.getGapScanner();
    if (view.isEmpty() || scanner.mayHaveGaps(wallet.address().ledger(), chainHeight)) {
      addOutcomes(
          scanner.findOutcomes(wallet, this::listUnusedIds, chainHeight, counterparty, deadlineNs));
    }
  }

  private List<UUID> listUnusedIds() {
    return IntStream.range(slotIndex, slotCount)
        .mapToObj(listSlotIds)
        .flatMap(List::stream)
        .filter(id -> !usedIds.contains(id))
        .toList();
  }

  private void addOutcomes(Map<UUID, Answer.Outcome> outcomes) {
    usedIds.addAll(outcomes.keySet());
    unreportedOutcomes.addAll(outcomes.entrySet());
    for (Answer.Outcome outcome : outcomes.values()) {
      oldestOutcomeEpoch =
          Math.min(oldestOutcomeEpoch, outcome.proof().header().getHeader().epoch());
    }
    while (slotIndex < slotCount
        && listSlotIds.apply(slotIndex).stream().anyMatch(usedIds::contains)) {
      slotIndex++;
    }
  }
}
