package org.tarnwell.ledger;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.RequestTerms;

/**
 * The ids of the paid payment requests, each kept until the end of the hour in which it expires
 * (journal/payment-requests.md).
 */
final class PaidRequests {
  static final long BUCKET_SECONDS = 3600;

  /** Once half of the capacity is used, each source ledger is limited to this share of it. */
  private static final int SOURCE_SHARE_DIVISOR = 1024;

  private static final int SOURCE_OFFSET = 2 * Long.BYTES;

  /** A paid request and the ledger that paid it. */
  record Row(UUID id, int source) {}

  /** Extends the hash chain of one hour. */
  @Domain(72)
  record BucketLink(Hash previous, long hour, Row row) {}

  /** The requests that expire in one hour, in the order of payment. */
  static final class Bucket {
    final long hour;
    private final PagedArray rows = new PagedArray(SOURCE_OFFSET + Long.BYTES);
    private Hash digest = Hash.ZERO;
    private final KeyIndex<UUID> index =
        new KeyIndex<>(id -> id.getLeastSignificantBits() * 0x9E3779B97F4A7C15L, this::getId);

    private Bucket(long hour) {
      this.hour = hour;
    }

    int getRowCount() {
      return rows.getRowCount();
    }

    Row getRow(int row) {
      return new Row(getId(row), (int) rows.getLong(row, SOURCE_OFFSET));
    }

    private UUID getId(int row) {
      return new UUID(rows.getLong(row, 0), rows.getLong(row, Long.BYTES));
    }
  }

  /** Tests lower it. */
  int capacity;

  private final UndoLog undoLog;
  private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
  private final Map<Integer, Integer> sourceCounts = new HashMap<>();
  private int rowCount;
  private @Nullable Hash cachedDigest;

  PaidRequests(int capacity, UndoLog undoLog) {
    this.undoLog = undoLog;
    this.capacity = capacity;
  }

  static long computeHour(long timeSeconds) {
    return timeSeconds / BUCKET_SECONDS;
  }

  Collection<Bucket> getBuckets() {
    return buckets.values();
  }

  /** Returns why source cannot pay the request at timeMillis, or null. */
  @Nullable Reason checkPayment(RequestTerms terms, UUID id, int source, long timeMillis) {
    if (terms.isExpiredAt(timeMillis)) {
      return Reason.REQUEST_EXPIRED;
    }
    if (terms.expires() - timeMillis / 1000 > Limits.MAX_REQUEST_LIFETIME_SECONDS) {
      return Reason.EXPIRY_TOO_FAR;
    }
    if (containsId(computeHour(terms.expires()), id)) {
      return Reason.ALREADY_PAID;
    }
    boolean isShareUsed =
        rowCount >= capacity / 2
            && sourceCounts.getOrDefault(source, 0) >= capacity / SOURCE_SHARE_DIVISOR;
    return isFull() || isShareUsed ? Reason.LEDGER_FULL : null;
  }

  /**
   * Returns why a repeated credit is not the request's payment, or null. The request may have
   * expired since the void update.
   */
  @Nullable Reason checkRepeatedPayment(RequestTerms terms, UUID id, long timeMillis) {
    if (terms.expires() > timeMillis / 1000 + Limits.MAX_REQUEST_LIFETIME_SECONDS) {
      return Reason.EXPIRY_TOO_FAR;
    }
    if (containsId(computeHour(terms.expires()), id)) {
      return Reason.ALREADY_PAID;
    }
    return isFull() ? Reason.LEDGER_FULL : null;
  }

  boolean isFull() {
    return rowCount >= capacity;
  }

  boolean containsId(long hour, UUID id) {
    Bucket bucket = buckets.get(hour);
    return bucket != null && bucket.index.findReference(id) != KeyIndex.ABSENT;
  }

  /** The row's id must be absent. */
  void addRow(long hour, Row row) {
    Bucket bucket = buckets.computeIfAbsent(hour, Bucket::new);
    Hash oldDigest = bucket.digest;
    undoLog.addAction(() -> removeLastRow(bucket, oldDigest));
    int index = bucket.rows.appendRow();
    bucket.rows.setLong(index, 0, row.id.getMostSignificantBits());
    bucket.rows.setLong(index, Long.BYTES, row.id.getLeastSignificantBits());
    bucket.rows.setLong(index, SOURCE_OFFSET, row.source);
    bucket.index.insertKey(row.id, index);
    bucket.digest = Hashing.hashRecord(new BucketLink(bucket.digest, hour, row));
    countRow(row, 1);
  }

  private void removeLastRow(Bucket bucket, Hash oldDigest) {
    int index = bucket.getRowCount() - 1;
    Row row = bucket.getRow(index);
    bucket.index.removeKey(row.id);
    bucket.rows.truncateRows(index);
    bucket.digest = oldDigest;
    if (index == 0) {
      buckets.remove(bucket.hour);
    }
    countRow(row, -1);
  }

  private void countRow(Row row, int change) {
    if (sourceCounts.merge(row.source, change, Integer::sum) == 0) {
      sourceCounts.remove(row.source);
    }
    rowCount += change;
    cachedDigest = null;
  }

  private void countRows(Bucket bucket, int change) {
    for (int row = 0; row < bucket.getRowCount(); row++) {
      countRow(bucket.getRow(row), change);
    }
  }

  /** Removes the hours that ended before timeMillis. */
  void removeExpired(long timeMillis) {
    while (!buckets.isEmpty() && buckets.firstKey() < computeHour(timeMillis / 1000)) {
      Bucket bucket = buckets.pollFirstEntry().getValue();
      countRows(bucket, -1);
      undoLog.addAction(
          () -> {
            buckets.put(bucket.hour, bucket);
            countRows(bucket, 1);
          });
    }
  }

  /** Returns null if there is no row, which keeps the state roots of formats 1 and 2. */
  @Nullable Hash computeDigest() {
    if (cachedDigest == null && rowCount > 0) {
      cachedDigest =
          Hashing.hashRecord(
              new ReplayWindow.BucketDigests(
                  buckets.values().stream().map(bucket -> bucket.digest).toList()));
    }
    return cachedDigest;
  }
}
