package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;

/**
 * Compares a state before an update and after its undo, field by field. The state root does not
 * cover the indexes and counters, and reflection includes a new field without a change here.
 */
final class UndoAssertions {
  /** Above this many rows, only the state root is compared. */
  private static final int MAX_COPIED_ROWS = 3000;

  /** Bounds the time of the tests with many updates. */
  private static final int MAX_COPIED_HEIGHT = 20;

  /** Caches, settings, and the structures that {@link #assertIndexed} checks by their lookups. */
  private static final Set<String> IGNORED_FIELDS =
      Set.of(
          "LedgerState.workers",
          "Quotas.state",
          "KeySuccessions.grants",
          "ReplayWindow.hasFormatFourRules",
          "ReplayWindow.index",
          "WalletTable.keyIndex",
          "WalletTable.cursors",
          "GrantTable.cursors",
          "Bucket.index",
          "Channel.inboundHeads",
          "IncrementalTree.leafFunction",
          "IncrementalTree.dirtyFlags",
          "IncrementalTree.dirtyIndexes");

  private static final Map<Class<?>, List<Field>> FIELDS = new ConcurrentHashMap<>();

  private UndoAssertions() {}

  /** Executes update and undoes it, unless the test has changed the state behind its header. */
  static void assertUndoable(Ledger ledger, Update update, TestChain chain) {
    Header head = ledger.getHead();
    LedgerState state = ledger.getState();
    if (head == null
        || !state.hasFormatThreeRules()
        || !state.computeRoot().equals(head.stateRoot())) {
      return;
    }
    ledger.setMinUndoHeight(head.height());
    Object expected = head.height() > MAX_COPIED_HEIGHT ? null : copyIfSmall(state);
    ledger.executeUpdate(update, chain);
    assertUndo(ledger, head, expected);
  }

  /** Replays updates, with returns to random earlier heads, also from within a proposal. */
  static void assertRandomUndos(List<Update> updates, TestChain chain, SplittableRandom random) {
    Ledger ledger = Ledger.createEmpty(updates.getFirst().header().ledger());
    List<@Nullable Object> states = new ArrayList<>();
    // The second update salts the wallets.
    int minHeight = 2;
    ledger.setMinUndoHeight(minHeight);
    while (states.size() < updates.size()) {
      int height = states.size();
      if (height >= minHeight && random.nextInt(10) == 0) {
        Update next = updates.get(height);
        Header header = next.header();
        UpdateBuilder builder =
            ledger.beginUpdate(
                header.epoch(),
                header.chainHeight(),
                header.timeMillis(),
                next.body().salt(),
                chain);
        next.body().entries().forEach(builder::addEntry);
        int target = Math.max(minHeight, height - random.nextInt(8));
        assertUndo(ledger, updates.get(target - 1).header(), states.get(target - 1));
        states.subList(target, height).clear();
        minHeight = Math.max(minHeight, height - 8);
      } else {
        ledger.executeUpdate(updates.get(height), chain);
        states.add(copyIfSmall(ledger.getState()));
      }
    }
  }

  private static void assertUndo(Ledger ledger, Header head, @Nullable Object expected) {
    assertThat(ledger.undoUpdates(head.height())).isTrue();
    assertThat(ledger.getHead()).isEqualTo(head);
    if (expected != null) {
      assertSameFields("state", copyValue(ledger.getState()), expected);
      assertIndexed(ledger.getState());
    }
  }

  /** Descends to the first field that differs, so that the message is short. */
  private static void assertSameFields(
      String path, @Nullable Object actual, @Nullable Object expected) {
    if (!Objects.equals(actual, expected)
        && actual instanceof Map<?, ?> actualFields
        && expected instanceof Map<?, ?> fields) {
      fields.forEach(
          (name, value) -> assertSameFields(path + "/" + name, actualFields.get(name), value));
    }
    assertThat(actual).as(path).isEqualTo(expected);
  }

  private static void assertIndexed(LedgerState state) {
    for (int index = 0; index < state.wallets.getWalletCount(); index++) {
      assertThat(state.wallets.findIndex(state.wallets.getKey(index))).isEqualTo(index);
    }
    for (ReplayWindow.Bucket bucket : state.replayWindow.getBuckets()) {
      Stream<UUID> fingerprints =
          IntStream.range(0, bucket.getRowCount()).mapToObj(bucket::getFingerprint);
      assertThat(fingerprints.allMatch(state.replayWindow::containsFingerprint)).isTrue();
    }
    for (PaidRequests.Bucket bucket : state.paidRequests.getBuckets()) {
      for (int row = 0; row < bucket.getRowCount(); row++) {
        assertThat(state.paidRequests.containsId(bucket.hour, bucket.getRow(row).id())).isTrue();
      }
    }
  }

  private static @Nullable Object copyIfSmall(LedgerState state) {
    int rowCount =
        state.wallets.getWalletCount()
            + state.replayWindow.getFingerprintCount()
            + state.grants.getRowCount();
    return rowCount > MAX_COPIED_ROWS ? null : copyValue(state);
  }

  /** Returns a deep copy of value that compares by content. */
  private static @Nullable Object copyValue(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case UndoLog _ -> null;
      case Record immutable -> immutable;
      case SparseTree tree -> tree.computeRoot();
      case BitSet bits -> bits.clone();
      // The wallet tree covers the rest. A row keeps the bytes of a former recovery key.
      case PagedArray rows -> rows.getRowCount();
      case Collection<?> values -> values.stream().map(UndoAssertions::copyValue).toList();
      case Map<?, ?> map -> {
        Map<Object, @Nullable Object> copy = new HashMap<>();
        map.forEach((key, element) -> copy.put(key, copyValue(element)));
        yield map instanceof LinkedHashMap ? List.of(copy, List.copyOf(map.keySet())) : copy;
      }
      default ->
          value.getClass().getPackage() == Ledger.class.getPackage() ? copyFields(value) : value;
    };
  }

  private static Map<String, @Nullable Object> copyFields(Object object) {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (Field field : FIELDS.computeIfAbsent(object.getClass(), UndoAssertions::listFields)) {
      try {
        values.put(field.getName(), copyValue(field.get(object)));
      } catch (IllegalAccessException exception) {
        throw new LinkageError("cannot read field=" + field, exception);
      }
    }
    return values;
  }

  private static List<Field> listFields(Class<?> type) {
    List<Field> fields =
        Stream.of(type.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .filter(field -> !IGNORED_FIELDS.contains(type.getSimpleName() + "." + field.getName()))
            .toList();
    fields.forEach(field -> field.setAccessible(true));
    return fields;
  }
}
