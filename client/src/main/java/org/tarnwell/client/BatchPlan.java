package org.tarnwell.client;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Action;

/**
 * Subtracts a batch's payments from the rows of one run, as multisets, and gives the open rows
 * their ids (docs/client.md, "Batches"). A row is open until a slot is assigned to it. Does no I/O.
 */
final class BatchPlan {
  /** The rows that equal payment, which are interchangeable. */
  private static final class Group {
    final Payment payment;
    final Queue<Integer> openRowIndexes = new ArrayDeque<>(1);

    /** The occurrences whose path has reached an assigned slot. */
    final BitSet matchedOccurrences = new BitSet();

    /** The rows, minus the slots that are not known to have failed. */
    int rowSurplus;

    Group(Payment payment) {
      this.payment = payment;
    }
  }

  /** A used id. */
  private static final class Slot {
    final @Nullable Group group;

    /** Whether it is assigned to a row, and no occurrence has reached it yet. */
    boolean isUnmatched;

    Slot(@Nullable Group group) {
      this.group = group;
    }
  }

  private final UUID batchUuid;
  private final Map<Payment, Group> groups = new LinkedHashMap<>();
  private final Set<Group> openGroups = new LinkedHashSet<>();
  private final Map<UUID, Slot> slots = new HashMap<>();

  BatchPlan(UUID batchUuid, List<Payment> rows) {
    this.batchUuid = batchUuid;
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      Group group = groups.computeIfAbsent(rows.get(rowIndex), Group::new);
      group.openRowIndexes.add(rowIndex);
      group.rowSurplus++;
      openGroups.add(group);
    }
  }

  boolean isUsed(UUID id) {
    return slots.containsKey(id);
  }

  /**
   * Adds a slot that is not {@link #isUsed} yet. It counts as a payment until {@link #markFailed}.
   *
   * @param payment null if its outcome is not that of a transfer to the slot's recipient
   */
  void addSlot(UUID id, @Nullable Payment payment) {
    Group group = payment == null ? null : groups.computeIfAbsent(payment, Group::new);
    slots.put(id, new Slot(group));
    if (group != null) {
      group.rowSurplus--;
    }
  }

  /** Call it at most once per slot. A row that was assigned to it does not open again. */
  void markFailed(UUID id) {
    Group group = Objects.requireNonNull(slots.get(id)).group;
    if (group != null) {
      group.rowSurplus++;
    }
  }

  /** Assigns a slot to the first open row that equals it, and returns that row's index or null. */
  @Nullable Integer assignRow(UUID id) {
    Slot slot = Objects.requireNonNull(slots.get(id));
    Group group = slot.group;
    if (group == null || group.openRowIndexes.isEmpty()) {
      return null;
    }
    slot.isUnmatched = true;
    if (group.openRowIndexes.size() == 1) {
      openGroups.remove(group);
    }
    return group.openRowIndexes.remove();
  }

  /** Returns a payment that no row has. Any open row may be an edited copy of it. */
  @Nullable Payment findUnmatchedPayment() {
    return groups.values().stream()
        .filter(group -> group.rowSurplus < 0)
        .map(group -> group.payment)
        .findFirst()
        .orElse(null);
  }

  boolean hasOpenRows() {
    return !openGroups.isEmpty();
  }

  /** Returns whether the path of one of rows starts at a used slot. */
  boolean skipsUsedSlot(List<Action.Row> rows) {
    return rows.stream()
        .anyMatch(
            row -> isUsed(RequestIds.deriveRowId(batchUuid, row.recipient(), BigInteger.ZERO)));
  }

  boolean isOpen(Payment payment) {
    return openGroups.contains(groups.get(payment));
  }

  IntStream listOpenRowIndexes() {
    return openGroups.stream().flatMap(group -> group.openRowIndexes.stream()).mapToInt(i -> i);
  }

  /** Returns the recipient's ledger of each group of open rows, in the order of the rows. */
  IntStream listOpenLedgers() {
    return openGroups.stream().mapToInt(group -> group.payment.recipient().ledger());
  }

  /** Closes the open rows whose recipient's ledger isSelected, and returns their indexes. */
  List<Integer> closeRows(IntPredicate isSelected) {
    List<Integer> rowIndexes = new ArrayList<>();
    for (Group group : List.copyOf(openGroups)) {
      if (isSelected.test(group.payment.recipient().ledger())) {
        rowIndexes.addAll(group.openRowIndexes);
        group.openRowIndexes.clear();
        openGroups.remove(group);
      }
    }
    return rowIndexes;
  }

  /** Returns the first open rows whose recipient's ledger isSelected. They stay open. */
  List<Action.Row> planPart(int maxRowCount, IntPredicate isSelected) {
    List<Action.Row> rows = new ArrayList<>();
    Set<UUID> plannedIds = new HashSet<>();
    for (Group group : openGroups) {
      Payment payment = group.payment;
      if (rows.size() == maxRowCount) {
        break;
      }
      if (!isSelected.test(payment.recipient().ledger())) {
        continue;
      }
      int endCount = Math.min(maxRowCount, rows.size() + group.openRowIndexes.size());
      for (int occurrence = 0; rows.size() < endCount; occurrence++) {
        occurrence = group.matchedOccurrences.nextClearBit(occurrence);
        UUID id = planSlot(group, occurrence, plannedIds);
        if (id == null) {
          group.matchedOccurrences.set(occurrence);
        } else {
          rows.add(new Action.Row(id, payment.recipient(), payment.amount(), payment.memo()));
        }
      }
    }
    return rows;
  }

  /**
   * Adds the first free slot of an occurrence's path to plannedIds and returns it, or returns null
   * at a slot of an equal row. A client without parts signs the same id for this occurrence, so the
   * ledger cannot apply both signatures.
   */
  private @Nullable UUID planSlot(Group group, int occurrence, Set<UUID> plannedIds) {
    Payment payment = group.payment;
    String recipient = payment.recipient().toString();
    String text = payment.amount() + ":" + occurrence + ":" + payment.memo();
    byte[] path = Hashing.hashBytes(text.getBytes(StandardCharsets.UTF_8)).getArray();
    BigInteger slotIndex = BigInteger.ZERO;
    for (int depth = 0; ; depth++) {
      UUID id = RequestIds.deriveRowId(batchUuid, recipient, slotIndex);
      Slot slot = slots.get(id);
      if (slot == null && plannedIds.add(id)) {
        return id;
      }
      if (slot != null && slot.isUnmatched && group.equals(slot.group)) {
        slot.isUnmatched = false;
        return null;
      }
      slotIndex = getChildIndex(slotIndex, path[depth / 8 % path.length] >> (7 - depth % 8) & 1);
    }
  }

  static BigInteger getChildIndex(BigInteger slotIndex, int bit) {
    return slotIndex.shiftLeft(1).add(BigInteger.valueOf(1L + bit));
  }
}
