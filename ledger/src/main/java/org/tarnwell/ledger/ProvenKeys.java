package org.tarnwell.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.GrantTree;

/**
 * The installed signing keys that have signed a request of their wallet. A wallet can install any
 * public key, so it may announce the replacement of only these and its address's key.
 */
final class ProvenKeys {
  /** A thief's rotations cannot displace a key that was in use within this time. */
  static final long RETENTION_MILLIS = Duration.ofDays(90).toMillis();

  /** timeMillis is that of the key's first request. */
  record ProvenKey(PublicKey key, long timeMillis) {}

  /** The keys of one wallet, oldest first. */
  @Domain(178)
  record Row(int walletIndex, List<ProvenKey> keys) {}

  private final UndoLog undoLog;
  private final Map<Integer, Row> rows = new TreeMap<>();
  private final SparseTree tree = new SparseTree(GrantTree.DEPTH);

  ProvenKeys(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  void recordKey(int walletIndex, PublicKey key, long timeMillis) {
    if (streamKeys(walletIndex).anyMatch(proven -> proven.key().equals(key))) {
      return;
    }
    Row row = rows.get(walletIndex);
    List<ProvenKey> keys = new ArrayList<>(row == null ? List.of() : row.keys());
    if (keys.size() == Limits.MAX_REPLACED_KEYS) {
      boolean isOldestExpired = timeMillis - keys.get(1).timeMillis() > RETENTION_MILLIS;
      keys.remove(isOldestExpired ? 0 : keys.size() - 2);
    }
    keys.add(new ProvenKey(key, timeMillis));
    putRow(new Row(walletIndex, List.copyOf(keys)));
  }

  /** Returns the address's key and the wallet's proven keys, without signingKey. */
  List<ProvenKey> listReplacedKeys(int walletIndex, PublicKey addressKey, PublicKey signingKey) {
    return Stream.concat(Stream.of(new ProvenKey(addressKey, 0)), streamKeys(walletIndex))
        .filter(proven -> !proven.key().equals(signingKey))
        .toList();
  }

  void putRow(Row row) {
    setRow(row.walletIndex(), row);
  }

  private void setRow(int walletIndex, @Nullable Row row) {
    Row old = row == null ? rows.remove(walletIndex) : rows.put(walletIndex, row);
    undoLog.addAction(() -> setRow(walletIndex, old));
    tree.setLeaf(walletIndex, row == null ? Hash.ZERO : Hashing.hashRecord(row));
  }

  List<Row> listRows() {
    return List.copyOf(rows.values());
  }

  /** Returns null if there is no row. */
  @Nullable Hash computeRoot() {
    return rows.isEmpty() ? null : tree.computeRoot();
  }

  private Stream<ProvenKey> streamKeys(int walletIndex) {
    return Stream.ofNullable(rows.get(walletIndex)).flatMap(row -> row.keys().stream());
  }
}
