package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.LossDeclaration;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;

/**
 * The queued transactions, one per effect, and their selection for a block. Every entry was valid
 * and had an effect after the last block.
 */
final class Mempool {
  /** The bound is per priority, so that no class of transactions can displace another. */
  static final int MAX_ENTRIES_PER_PRIORITY = 2048;

  /** The age from which an entry competes for reserved slots, unless they go by rank. */
  static final int AGING_BLOCKS = 3;

  /** One in this many of the slots left by urgent transactions is reserved. */
  private static final int RESERVED_SLOT_RATIO = 5;

  /** The age at which an entry that still waits for funds or approvals is dropped. */
  private static final int MAX_UNREADY_BLOCKS = 30;

  private static final Comparator<Turn> BLOCK_ORDER =
      Comparator.<Turn, Priority>comparing(turn -> turn.entry().effect().priority())
          .thenComparingInt(Turn::round)
          .thenComparing(turn -> turn.entry().effect().urgency(), Comparator.reverseOrder());

  /** The order of one sender's entries. Equal ones keep the order of submission. */
  private static final Comparator<Queued> SENDER_ORDER =
      Comparator.comparingDouble((Queued entry) -> entry.effect().weight()).reversed();

  /** round is the minimum, over entry's senders, of their earlier entries of the same priority. */
  private record Turn(Queued entry, int round) {}

  /** queuedAt is the chain height at the first submission; a replacement keeps it. */
  private record Queued(
      Deduplication.Key key, Transaction transaction, Effect effect, long queuedAt) {}

  private final ChainState state;
  private final TransactionExecutor executor;

  /** In order of first submission. */
  private final Map<Deduplication.Key, Queued> entries = new LinkedHashMap<>();

  private final Map<Priority, Integer> entryCounts = new EnumMap<>(Priority.class);

  Mempool(ChainState state, TransactionExecutor executor) {
    this.state = state;
    this.executor = executor;
  }

  boolean containsEffect(Transaction transaction) {
    return entries.containsKey(Deduplication.computeKey(transaction));
  }

  List<LossDeclaration> listDeclarations() {
    return entries.values().stream()
        .map(Queued::transaction)
        .filter(Transaction.DeclareLost.class::isInstance)
        .map(transaction -> ((Transaction.DeclareLost) transaction).declaration())
        .toList();
  }

  int getSize() {
    return entries.size();
  }

  /**
   * Queues transaction unless it is redundant; throws {@link RefusedException} if it is invalid.
   */
  void addTransaction(Transaction transaction) {
    Deduplication.Key key = Deduplication.computeKey(transaction);
    Queued queued = entries.get(key);
    Transaction merged =
        queued == null
            ? transaction
            : Deduplication.mergeTransactions(queued.transaction(), transaction);
    Effect effect;
    try {
      effect = prepareEffect(merged);
    } catch (RefusedException refusal) {
      if (merged instanceof Transaction.SubmitOrder submission) {
        requireNoQueuedDeposit(submission.order());
      }
      throw refusal;
    }
    if (effect == null) {
      return;
    }
    if (queued != null
        && (!Deduplication.isReplacement(queued.transaction(), merged)
            || isDemotion(queued.effect(), effect))) {
      return;
    }
    putEntry(
        new Queued(key, merged, effect, queued == null ? state.getHeight() : queued.queuedAt()));
    queueCertificate(merged);
    evictExcessEntries(effect.priority());
    if (!entries.containsKey(key)) {
      throw new RefusedException(
          ProblemCode.OVERLOADED,
          "the mempool holds "
              + MAX_ENTRIES_PER_PRIORITY
              + " earlier transactions of priority="
              + effect.priority());
    }
  }

  /** A deposit's refusal is not final while another account's order can deposit its id. */
  private void requireNoQueuedDeposit(OrderRequest order) {
    if (!(order.instruction() instanceof AccountOrder.Deposit deposit)) {
      return;
    }
    for (Queued entry : entries.values()) {
      if (entry.transaction() instanceof Transaction.SubmitOrder(OrderRequest queued, _)
          && queued.id().equals(order.id())
          && !queued.account().equals(order.account())
          && queued.instruction() instanceof AccountOrder.Deposit queuedDeposit
          && queuedDeposit.wallet().equals(deposit.wallet())) {
        throw new RefusedException(
            ProblemCode.UNAVAILABLE,
            "another account's deposit of id=%s into wallet=%s is queued"
                .formatted(order.id(), deposit.wallet()));
      }
    }
  }

  /** A ledger's renewals share one entry, whose rank another signer's repeat must not lower. */
  private static boolean isDemotion(Effect queued, Effect replacement) {
    return replacement.priority() == Priority.REPEATED_RENEWAL
        && queued.priority() != Priority.REPEATED_RENEWAL;
  }

  /**
   * Queues the certificate of a valid withdrawal if it raises an open window. A ledger's
   * certificates share one urgent entry, whereas its withdrawals are unbounded and never urgent.
   */
  private void queueCertificate(Transaction transaction) {
    if (transaction instanceof Transaction.Withdrawal withdrawal) {
      QuorumProof.Certificate certificate = withdrawal.proof().header().certificate();
      Header header = certificate.header();
      if (Certificates.raisesOpenWindow(state.requireLedger(header.ledger()), header)) {
        try {
          addTransaction(new Transaction.AddCertificate(certificate));
        } catch (RefusedException priorityIsFull) {
          // The next revalidation repeats the attempt.
        }
      }
    }
  }

  /** Drops the entries of priority that come after its first MAX_ENTRIES_PER_PRIORITY. */
  private void evictExcessEntries(Priority priority) {
    if (entryCounts.getOrDefault(priority, 0) > MAX_ENTRIES_PER_PRIORITY) {
      sortEntries(priority::equals).stream()
          .skip(MAX_ENTRIES_PER_PRIORITY)
          .forEach(this::removeEntry);
    }
  }

  /** Applies the transactions of the next block in order, and returns them. */
  List<Transaction> applyTransactions() {
    int capacity = state.parameters.blockCapacity();
    List<Transaction> applied = new ArrayList<>();
    // A conviction promotes the handovers of its operator's ledgers.
    applyInOrder(sortEntries(Priority.EVIDENCE::equals), capacity, applied);
    if (!applied.isEmpty()) {
      revalidateEntries();
    }
    // Urgent transactions enable and promote others: reports open a window for a certificate.
    int previousCount;
    do {
      previousCount = applied.size();
      applyInOrder(sortUrgentEntries(), capacity, applied);
      if (applied.size() > previousCount) {
        revalidateEntries();
      }
    } while (applied.size() > previousCount);
    applyInOrder(
        listReservedEntries(),
        applied.size() + countReservedSlots(capacity - applied.size()),
        applied);
    applyInOrder(sortEntries(_ -> true), capacity, applied);
    return applied;
  }

  /**
   * The height decides the rounding. Always rounding up would give a flood of orders the last free
   * slot of every block, ahead of the accusations and successions that a fault causes.
   */
  private int countReservedSlots(int freeSlotCount) {
    return (freeSlotCount + Math.floorMod(state.getHeight(), RESERVED_SLOT_RATIO))
        / RESERVED_SLOT_RATIO;
  }

  /** A handover precedes the reports of its own ledger, which it makes unnecessary. */
  private List<Queued> sortUrgentEntries() {
    List<Queued> urgent = sortEntries(Priority::isUrgent);
    Set<Integer> reportedLedgers =
        urgent.stream()
            .filter(entry -> entry.effect().priority() == Priority.REPORT)
            .flatMap(entry -> entry.effect().deferredLedgers().stream())
            .collect(Collectors.toSet());
    Function<Effect, Priority> getPriority =
        effect ->
            effect.priority() == Priority.BACKGROUND_HANDOVER
                    && reportedLedgers.containsAll(effect.deferredLedgers())
                ? Priority.HANDOVER
                : effect.priority();
    return urgent.stream()
        .sorted(Comparator.comparing(getPriority.compose(Queued::effect)))
        .toList();
  }

  private List<Queued> sortEntries(Predicate<Priority> filter) {
    return listTurns(filter).stream().sorted(BLOCK_ORDER).map(Turn::entry).toList();
  }

  private List<Turn> listTurns(Predicate<Priority> filter) {
    Map<List<Object>, Integer> senderCounts = new HashMap<>();
    List<Turn> turns = new ArrayList<>();
    List<Queued> candidates =
        entries.values().stream()
            .filter(entry -> filter.test(entry.effect().priority()))
            .sorted(SENDER_ORDER)
            .toList();
    for (Queued entry : candidates) {
      Priority priority = entry.effect().priority();
      List<?> senders = entry.effect().senders();
      int round = senders.isEmpty() ? 0 : Integer.MAX_VALUE;
      for (Object sender : senders) {
        round = Math.min(round, senderCounts.merge(List.of(priority, sender), 1, Integer::sum) - 1);
      }
      turns.add(new Turn(entry, round));
    }
    return turns;
  }

  /**
   * Returns the candidates for reserved slots, round-robin between priorities, so that no priority
   * can starve another.
   */
  private List<Queued> listReservedEntries() {
    List<Queued> candidates = new ArrayList<>(sortEntries(Priority::isReservedByRank));
    for (Queued entry : entries.values()) {
      Priority priority = entry.effect().priority();
      if (!priority.isUrgent()
          && !priority.isReservedByRank()
          && state.getHeight() - entry.queuedAt() >= AGING_BLOCKS) {
        candidates.add(entry);
      }
    }
    List<Priority> priorities =
        candidates.stream().map(entry -> entry.effect().priority()).distinct().sorted().toList();
    int priorityCount = priorities.size();
    long[] rounds = new long[priorityCount];
    // For blocks with fewer reserved slots than priorities. One step per period of the rounding.
    long rotation = state.getHeight() / RESERVED_SLOT_RATIO;
    SortedMap<Long, Queued> byTurn = new TreeMap<>();
    for (Queued entry : candidates) {
      int index = priorities.indexOf(entry.effect().priority());
      byTurn.put(rounds[index]++ * priorityCount + (index + rotation) % priorityCount, entry);
    }
    return List.copyOf(byTurn.values());
  }

  /** Repeatedly applies the first ready candidate, until applied has limit transactions. */
  private void applyInOrder(List<Queued> candidates, int limit, List<Transaction> applied) {
    List<Queued> remaining = new ArrayList<>(candidates);
    int index = 0;
    while (index < remaining.size() && applied.size() < limit) {
      if (!remaining.get(index).effect().isReady()) {
        index++;
        continue;
      }
      Queued entry = remaining.remove(index);
      Effect effect = findEffect(entry.transaction());
      if (effect != null && !effect.isReady()) {
        continue;
      }
      removeEntry(entry);
      if (effect != null) {
        effect.action().run();
        applied.add(entry.transaction());
        index = 0;
      }
    }
  }

  /** Drops the entries that have lost their effect, and recomputes the others' priorities. */
  void revalidateEntries() {
    for (Queued entry : List.copyOf(entries.values())) {
      Effect effect = findEffect(entry.transaction());
      if (effect == null
          || (!effect.isReady() && state.getHeight() - entry.queuedAt() >= MAX_UNREADY_BLOCKS)) {
        removeEntry(entry);
      } else {
        putEntry(new Queued(entry.key(), entry.transaction(), effect, entry.queuedAt()));
      }
    }
    List.copyOf(entries.values()).forEach(entry -> queueCertificate(entry.transaction()));
    List.of(Priority.values()).forEach(this::evictExcessEntries);
  }

  /** Returns the ledgers for which a queued transaction must land before any deadline expires. */
  Set<Integer> listAwaitedLedgers() {
    return entries.values().stream()
        .flatMap(entry -> entry.effect().deferredLedgers().stream())
        .collect(Collectors.toSet());
  }

  private @Nullable Effect prepareEffect(Transaction transaction) {
    if (transaction instanceof Transaction.SubmitOrder submission) {
      Orders.requireUnusedDepositId(state, submission.order());
    }
    return executor.prepareEffect(transaction);
  }

  private @Nullable Effect findEffect(Transaction transaction) {
    try {
      return prepareEffect(transaction);
    } catch (RefusedException supersededByEarlierTransaction) {
      return null;
    }
  }

  private void putEntry(Queued entry) {
    Queued replaced = entries.put(entry.key(), entry);
    entryCounts.merge(entry.effect().priority(), 1, Integer::sum);
    if (replaced != null) {
      entryCounts.merge(replaced.effect().priority(), -1, Integer::sum);
    }
  }

  private void removeEntry(Queued entry) {
    entries.remove(entry.key());
    entryCounts.merge(entry.effect().priority(), -1, Integer::sum);
  }
}
