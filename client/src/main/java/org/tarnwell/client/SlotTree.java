package org.tarnwell.client;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Address;

/**
 * Assigns request ids to one recipient's rows of a batch (docs/client.md, "Batches"). Does no I/O.
 *
 * <p>The ids are the slots of a binary tree. A row's content determines a path from the root, and
 * the row is signed only at the first slot of that path without an outcome. So all runs that are
 * paying a row sign the same id, and a traversal from the root finds every payment of the batch.
 */
final class SlotTree {
  record Content(long amount, String memo) {}

  /** How far along a row's path a concurrent run of the batch is still recognized. */
  private static final int MAX_LOOKAHEAD_LEVELS = 32;

  /** One request id. */
  static final class Slot {
    final SlotTree tree;
    final BigInteger index;
    final UUID id;

    /** The outcome's content; before that, what {@link #planAttempts} has assigned. */
    @Nullable Content content;

    /** The id is proven to have no outcome below this chain height. */
    long absenceHeight = Long.MIN_VALUE;

    /** Set by this run's first submission. */
    @Nullable Long deadlineNs;

    private @Nullable RequestResult result;
    private boolean isMatched;

    private Slot(SlotTree tree, BigInteger index) {
      this.tree = tree;
      this.index = index;
      this.id = RequestIds.deriveRowId(tree.batchId, tree.recipient, index);
    }

    boolean hasResult() {
      return result != null;
    }
  }

  /** The rows that have one content. They are interchangeable. */
  private static final class Group {
    final Queue<Integer> openRowIndexes = new ArrayDeque<>(1);
    final List<RequestResult> earlierFailures = new ArrayList<>();

    /** The paths that have not reached a payment, by ascending occurrence. */
    final List<Path> paths = new ArrayList<>();

    int rowCount;
    int paidCount;
  }

  private final class Path {
    final Content content;
    final int occurrence;
    Slot slot = getSlot(BigInteger.ZERO);
    int depth;
    byte @Nullable [] digest;

    Path(Content content, int occurrence) {
      this.content = content;
      this.occurrence = occurrence;
    }

    /** Moves to the first slot without an outcome, or returns true at a payment of content. */
    boolean reachesPayment() {
      while (slot.result != null) {
        if (!slot.isMatched
            && slot.result.status() == Status.COMPLETED
            && content.equals(slot.content)) {
          slot.isMatched = true;
          return true;
        }
        slot = getNextSlot(slot, depth++);
      }
      return false;
    }

    Slot getNextSlot(Slot parent, int parentDepth) {
      if (digest == null) {
        String text = content.amount + ":" + occurrence + ":" + content.memo;
        digest = Hashing.hashBytes(text.getBytes(StandardCharsets.UTF_8)).getArray();
      }
      return getChild(parent, digest[parentDepth / 8 % digest.length] >> (7 - parentDepth % 8) & 1);
    }
  }

  /** Gets each row's result at most once. */
  interface RowListener {
    void onResult(int rowIndex, RequestResult result);
  }

  private final UUID batchId;
  private final Address recipient;
  private final RowListener listener;
  private final Map<BigInteger, Slot> slots = new HashMap<>();
  private final Set<UUID> slotIds = new HashSet<>();
  private final Map<Content, Group> groups = new LinkedHashMap<>();
  private final List<Slot> unexpandedSlots = new ArrayList<>();

  /** The content of each completed or unknown slot, by id. */
  private final Map<UUID, Content> payments = new LinkedHashMap<>();

  private int firstSlotCount;
  private int openRowCount;
  private @Nullable RequestResult unknownResult;
  private @Nullable Content unmatchedPayment;
  private @Nullable UUID outsideDebitId;

  SlotTree(UUID batchId, Address recipient, RowListener listener) {
    this.batchId = batchId;
    this.recipient = recipient;
    this.listener = listener;
  }

  Address getRecipient() {
    return recipient;
  }

  void addRow(int rowIndex, Content content) {
    Group group = groups.computeIfAbsent(content, _ -> new Group());
    group.openRowIndexes.add(rowIndex);
    group.paths.add(new Path(content, group.rowCount++));
    firstSlotCount++;
    openRowCount++;
  }

  /** Makes a tree without rows read count first slots. */
  void setFirstSlotCount(int count) {
    firstSlotCount = count;
  }

  boolean hasOpenRows() {
    return openRowCount > 0;
  }

  Stream<UUID> listUsedIds() {
    return slots.values().stream().filter(Slot::hasResult).map(slot -> slot.id);
  }

  /** Returns one slot per row. Release 0.2 sent these concurrently, so any subset may be used. */
  List<Slot> listFirstSlots() {
    List<Slot> firstSlots = new ArrayList<>();
    for (int index = 0; index < firstSlotCount; index++) {
      firstSlots.add(getSlot(BigInteger.valueOf(index)));
    }
    return firstSlots;
  }

  /** Returns the unread children of the used slots. */
  List<Slot> listNextSlots() {
    List<Slot> children = new ArrayList<>();
    for (Slot parent : unexpandedSlots) {
      for (int bit = 0; bit < 2; bit++) {
        Slot child = getChild(parent, bit);
        if (child.index.compareTo(BigInteger.valueOf(firstSlotCount)) >= 0) {
          children.add(child);
        }
      }
    }
    unexpandedSlots.clear();
    return children;
  }

  /**
   * Records slot's result. A failure ends a row only if this run made that attempt.
   *
   * @param content null if result is not that of a transfer to the recipient
   */
  void recordResult(Slot slot, @Nullable Content content, RequestResult result) {
    slot.content = content;
    slot.result = result;
    unexpandedSlots.add(slot);
    if (result.status() == Status.UNKNOWN) {
      unknownResult = result;
    }
    Group group = groups.get(content);
    boolean hasFailed = result.status() != Status.COMPLETED && result.status() != Status.UNKNOWN;
    if (content != null && !hasFailed) {
      payments.put(slot.id, content);
      countPayment(content);
    }
    if (group != null && hasFailed && slot.deadlineNs == null) {
      group.earlierFailures.add(result);
    } else if (group != null && !group.openRowIndexes.isEmpty()) {
      finishRow(group, result);
    }
  }

  private void countPayment(Content content) {
    Group group = groups.get(content);
    if (group == null || ++group.paidCount > group.rowCount) {
      unmatchedPayment = content;
    }
  }

  /** Stops counting the unknown slots with a refund as payments. They still block this tree. */
  void excludeRefundedSlots(Predicate<UUID> isRefunded) {
    if (unknownResult == null) {
      return;
    }
    unmatchedPayment = null;
    groups.values().forEach(group -> group.paidCount = 0);
    payments.forEach(
        (id, content) -> {
          if (!isRefunded.test(id)) {
            countPayment(content);
          }
        });
  }

  /**
   * Takes a debit to the recipient that the run's review has not seen. It stops the open rows if it
   * has the amount of one, and is not the batch's own.
   */
  void recordLaterDebit(UUID id, Content content) {
    if (outsideDebitId == null
        && !slotIds.contains(id)
        && groups.entrySet().stream()
            .anyMatch(
                group ->
                    group.getKey().amount == content.amount
                        && !group.getValue().openRowIndexes.isEmpty())
        && !isAheadOnPath(id, content)) {
      outsideDebitId = id;
    }
  }

  boolean hasOutsideDebit() {
    return outsideDebitId != null;
  }

  /** Returns whether id is one that this run would sign for content after further outcomes. */
  private boolean isAheadOnPath(UUID id, Content content) {
    Group group = groups.get(content);
    if (group == null || !BatchIds.canBeRowId(batchId, id)) {
      return false;
    }
    Slot[] frontier = group.paths.stream().map(path -> path.slot).toArray(Slot[]::new);
    for (int level = 0; level < MAX_LOOKAHEAD_LEVELS && !slotIds.contains(id); level++) {
      for (int index = 0; index < frontier.length; index++) {
        Path path = group.paths.get(index);
        frontier[index] = path.getNextSlot(frontier[index], path.depth + level);
      }
    }
    return slotIds.contains(id);
  }

  /** Returns a debit that no row has. Any unpaid row of the batch may be an edited copy of it. */
  @Nullable Content findUnmatchedPayment() {
    return unmatchedPayment;
  }

  /** Returns the rows without a result, each with an earlier attempt's failure or null. */
  Map<Integer, @Nullable RequestResult> listOpenRows() {
    Map<Integer, @Nullable RequestResult> rows = new LinkedHashMap<>();
    for (Group group : groups.values()) {
      int failureIndex = group.earlierFailures.size();
      for (int rowIndex : group.openRowIndexes) {
        rows.put(rowIndex, --failureIndex < 0 ? null : group.earlierFailures.get(failureIndex));
      }
    }
    return rows;
  }

  /** Ends the open rows as UNKNOWN if the slots' results do not allow another attempt. */
  void finishBlockedRows() {
    if (outsideDebitId != null) {
      finishOpenRows(
          "id=%s paid the recipient a row's amount outside this batch during this run"
              .formatted(outsideDebitId));
    }
    if (unknownResult == null && unmatchedPayment == null) {
      return;
    }
    finishOpenRows(
        unknownResult == null
            ? "another run of the batch paid the recipient a different row"
            : "id=%s of the same recipient is unknown".formatted(unknownResult.id()));
  }

  /** Ends the open rows as UNKNOWN, since another run may still pay them. */
  void finishOpenRows(String cause) {
    RequestResult result =
        new RequestResult(batchId, Status.UNKNOWN, null, null, "not sent: " + cause);
    for (Group group : groups.values()) {
      while (!group.openRowIndexes.isEmpty()) {
        finishRow(group, result);
      }
    }
  }

  /** Returns the slots to sign next, with their content. None of the last ones may be in flight. */
  List<Slot> planAttempts() {
    finishBlockedRows();
    List<Slot> attempts = new ArrayList<>();
    Set<Slot> assignedSlots = new HashSet<>();
    for (Group group : groups.values()) {
      if (!group.openRowIndexes.isEmpty()) {
        group.paths.removeIf(Path::reachesPayment);
      }
      for (Path path : group.paths.subList(0, group.openRowIndexes.size())) {
        if (assignedSlots.add(path.slot)) {
          path.slot.content = path.content;
          attempts.add(path.slot);
        }
      }
    }
    return attempts;
  }

  private void finishRow(Group group, RequestResult result) {
    openRowCount--;
    listener.onResult(group.openRowIndexes.remove(), result);
  }

  private Slot getChild(Slot parent, int bit) {
    return getSlot(parent.index.shiftLeft(1).add(BigInteger.valueOf(1L + bit)));
  }

  private Slot getSlot(BigInteger index) {
    Slot slot = slots.computeIfAbsent(index, _ -> new Slot(this, index));
    slotIds.add(slot.id);
    return slot;
  }
}
