package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;

/** The grants and holds of all wallets, by wallet index and scope, and their {@link GrantTree}. */
final class GrantTable {
  /** Expiry takes effect by time alone, so the removal of the rows can lag. */
  static final int MAX_REMOVALS_PER_UPDATE = 256;

  private record Expiry(long timeMillis, int walletIndex, long scope) {}

  /** A row, and its hashes once a root has needed them. */
  private static final class HashedRow {
    final GrantRow row;
    private @Nullable Hash grantHash;
    private @Nullable Hash rowHash;

    HashedRow(GrantRow row) {
      this.row = row;
    }

    Hash getGrantHash() {
      if (grantHash == null) {
        grantHash = Hashing.hashRecord(row.grant());
      }
      return grantHash;
    }

    Hash getRowHash() {
      if (rowHash == null) {
        rowHash = Hashing.hashRecord(row);
      }
      return rowHash;
    }
  }

  /** Keeps the old rows of each wallet that changes before it is read. */
  private final class Cursor {
    final BitSet wallets = (BitSet) grantors.clone();
    private final Map<Integer, List<GrantRow>> oldRows = new HashMap<>();
    private int nextIndex;

    List<GrantRow> takeRows(int walletIndex) {
      nextIndex = walletIndex + 1;
      if (nextIndex == wallets.length()) {
        cursors.remove(this);
      }
      List<GrantRow> old = oldRows.remove(walletIndex);
      return old == null ? listRows(walletIndex) : old;
    }

    void preserveRows(int walletIndex) {
      if (walletIndex >= nextIndex && wallets.get(walletIndex)) {
        oldRows.computeIfAbsent(walletIndex, GrantTable.this::listRows);
      }
    }
  }

  private final UndoLog undoLog;
  private final List<Cursor> cursors = new ArrayList<>(0);

  /** A wallet's rows are in order of creation. */
  private final Map<Integer, Map<Long, HashedRow>> rowsByWallet = new TreeMap<>();

  /** The keys of rowsByWallet, so that a payment from any other wallet costs no lookup. */
  private final BitSet grantors = new BitSet(0);

  private final NavigableSet<Expiry> expiries =
      new TreeSet<>(
          Comparator.comparingLong(Expiry::timeMillis)
              .thenComparingInt(Expiry::walletIndex)
              .thenComparingLong(Expiry::scope));
  private final Set<Integer> dirtyWallets = new TreeSet<>();
  private final SparseTree tree = new SparseTree(GrantTree.DEPTH);
  private int rowCount;

  /** The number of rows by the key that they name, and then by their payee, which may be null. */
  private final Map<PublicKey, Map<@Nullable Address, Integer>> countsByKey = new HashMap<>();

  /** The rows that had expired at countedMillis, the time of the last {@link #removeExpired}. */
  private int expiredCount;

  private long countedMillis;

  GrantTable(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  int getOpenCount() {
    return rowCount - expiredCount;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the row in whose scope id is, even if it has expired. The wallet may be absent. */
  @Nullable GrantRow findRow(int walletIndex, UUID id) {
    HashedRow hashed =
        GrantIds.mayBeInScope(id) ? getRows(walletIndex).get(id.getMostSignificantBits()) : null;
    return hashed == null ? null : hashed.row;
  }

  boolean containsScope(int walletIndex, long scope) {
    return getRows(walletIndex).containsKey(scope);
  }

  boolean containsKey(PublicKey key) {
    return countsByKey.containsKey(key);
  }

  boolean containsKeyAndPayee(PublicKey key, Address payee) {
    return countsByKey.getOrDefault(key, Map.of()).containsKey(payee);
  }

  List<GrantRow> listRows(int walletIndex) {
    return getRows(walletIndex).values().stream().map(hashed -> hashed.row).toList();
  }

  /** Returns the current rows by wallet index. The stream is lazy, and ignores later changes. */
  Stream<GrantRow> streamAllRows() {
    Cursor cursor = new Cursor();
    if (!grantors.isEmpty()) {
      cursors.add(cursor);
    }
    return cursor.wallets.stream().mapToObj(cursor::takeRows).flatMap(List::stream);
  }

  void closeCursors() {
    cursors.clear();
  }

  long getHeldAmount(int walletIndex, long timeMillis) {
    long heldAmount = 0;
    if (grantors.get(walletIndex)) {
      for (HashedRow hashed : getRows(walletIndex).values()) {
        heldAmount +=
            Math.min(hashed.row.grant().getHeldAmount(timeMillis), Long.MAX_VALUE - heldAmount);
      }
    }
    return heldAmount;
  }

  /** Adds row, or replaces the row of its scope. */
  void putRow(int walletIndex, GrantRow row) {
    cursors.forEach(cursor -> cursor.preserveRows(walletIndex));
    long scope = row.grant().computeScope();
    Map<Long, HashedRow> rows =
        rowsByWallet.computeIfAbsent(walletIndex, _ -> LinkedHashMap.newLinkedHashMap(1));
    HashedRow old = rows.put(scope, new HashedRow(row));
    if (old != null) {
      undoLog.addAction(() -> putRow(walletIndex, old.row));
    } else {
      undoLog.addAction(() -> removeRow(walletIndex, scope));
      rowCount++;
      changeKeyCount(row.grant().terms(), 1);
      expiredCount += row.grant().isOpenAt(countedMillis) ? 0 : 1;
      grantors.set(walletIndex);
      expiries.add(new Expiry(row.grant().getExpiryMillis(), walletIndex, scope));
    }
    dirtyWallets.add(walletIndex);
  }

  void removeRow(int walletIndex, long scope) {
    cursors.forEach(cursor -> cursor.preserveRows(walletIndex));
    Map<Long, HashedRow> rows = getRows(walletIndex);
    int position = (int) rows.keySet().stream().takeWhile(other -> other != scope).count();
    GrantRow row = Objects.requireNonNull(rows.remove(scope)).row;
    undoLog.addAction(() -> insertRow(walletIndex, position, row));
    Grant grant = row.grant();
    rowCount--;
    changeKeyCount(grant.terms(), -1);
    expiredCount -= grant.isOpenAt(countedMillis) ? 0 : 1;
    expiries.remove(new Expiry(grant.getExpiryMillis(), walletIndex, scope));
    if (rows.isEmpty()) {
      rowsByWallet.remove(walletIndex);
      grantors.clear(walletIndex);
    }
    dirtyWallets.add(walletIndex);
  }

  private void insertRow(int walletIndex, int position, GrantRow row) {
    List<Long> laterScopes = getRows(walletIndex).keySet().stream().skip(position).toList();
    putRow(walletIndex, row);
    Map<Long, HashedRow> rows = getRows(walletIndex);
    laterScopes.forEach(scope -> rows.put(scope, Objects.requireNonNull(rows.remove(scope))));
  }

  private void changeKeyCount(GrantTerms terms, int change) {
    Map<@Nullable Address, Integer> counts =
        countsByKey.computeIfAbsent(terms.key(), _ -> HashMap.newHashMap(1));
    if (counts.merge(terms.payee(), change, Integer::sum) == 0) {
      counts.remove(terms.payee());
    }
    if (counts.isEmpty()) {
      countsByKey.remove(terms.key());
    }
  }

  void removeExpired(long timeMillis) {
    int oldExpiredCount = expiredCount;
    long oldCountedMillis = countedMillis;
    undoLog.addAction(
        () -> {
          expiredCount = oldExpiredCount;
          countedMillis = oldCountedMillis;
        });
    expiredCount +=
        expiries.subSet(createUpperBound(countedMillis), createUpperBound(timeMillis)).size();
    countedMillis = timeMillis;
    removeOldest(MAX_REMOVALS_PER_UPDATE);
  }

  /**
   * Expired rows count towards no limit. So a creation removes those of its wallet and one more,
   * and neither the wallet's rows nor the table can grow by them.
   */
  void removeExpiredBeforeCreation(int walletIndex, long timeMillis) {
    listRows(walletIndex).stream()
        .map(GrantRow::grant)
        .filter(grant -> !grant.isOpenAt(timeMillis))
        .forEach(grant -> removeRow(walletIndex, grant.computeScope()));
    removeOldest(1);
  }

  private void removeOldest(int maxCount) {
    for (int count = 0; count < maxCount && expiredCount > 0; count++) {
      Expiry expiry = expiries.first();
      removeRow(expiry.walletIndex(), expiry.scope());
    }
  }

  private static Expiry createUpperBound(long timeMillis) {
    return new Expiry(timeMillis, Integer.MAX_VALUE, 0);
  }

  Hash computeRoot() {
    for (int walletIndex : dirtyWallets) {
      tree.setLeaf(2 * walletIndex, hashRows(walletIndex, HashedRow::getGrantHash));
      tree.setLeaf(2 * walletIndex + 1, hashRows(walletIndex, HashedRow::getRowHash));
    }
    dirtyWallets.clear();
    return tree.computeRoot();
  }

  /** Returns the siblings from the wallet's grants to the root, as of {@link #computeRoot}. */
  List<Hash> listSiblings(int walletIndex) {
    return tree.listSiblings(2 * walletIndex);
  }

  private Hash hashRows(int walletIndex, Function<HashedRow, Hash> getHash) {
    return new MerkleTree(getRows(walletIndex).values().stream().map(getHash).toList()).getRoot();
  }

  private Map<Long, HashedRow> getRows(int walletIndex) {
    return rowsByWallet.getOrDefault(walletIndex, Map.of());
  }
}
