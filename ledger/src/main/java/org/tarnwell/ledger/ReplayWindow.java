package org.tarnwell.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestKey;

/**
 * The 128-bit fingerprints of the (wallet, id) pairs of the recently saved requests. A
 * fingerprint's expiry is the last chain height at which it is kept.
 */
final class ReplayWindow implements FingerprintIndex.Rows {
  /**
   * A fingerprint outlives its own request, and any other signature of its id that the wallet made
   * while the request was pending, even if the header's chain height lagged by three blocks.
   */
  static final int RETENTION_BLOCKS = Limits.MAX_EXPIRY_BLOCKS + 3;

  /** Divides the rows of a page. A link then takes 9 SHA-256 blocks, where 32 links took 64. */
  private static final int GROUP_ROWS = 32;

  /** Extends the hash chain of one expiry by GROUP_ROWS fingerprints, or by all that remain. */
  @Domain(190)
  record GroupLink(Hash previous, long expiry, Bytes fingerprints) {}

  /** Extends the hash chain of one expiry before format 4. */
  @Domain(33)
  record BucketLink(Hash previous, long expiry, UUID fingerprint) {}

  /** The heads of the hash chains, in ascending order of expiry. */
  @Domain(34)
  record BucketDigests(List<Hash> digests) {}

  /** The fingerprints with one expiry, in the order of execution. */
  static final class Bucket {
    final long expiry;
    private final int firstSequence;
    private final PagedArray rows = new PagedArray(2 * Long.BYTES);

    /** The head of the chain after hashedRowCount rows. */
    private Hash digest = Hash.ZERO;

    private int hashedRowCount;

    /** The head after digestedRowCount rows, of which the last may be an incomplete group. */
    private Hash groupedDigest = Hash.ZERO;

    private int digestedRowCount;

    private Bucket(long expiry, int firstSequence) {
      this.expiry = expiry;
      this.firstSequence = firstSequence;
    }

    int getRowCount() {
      return rows.getRowCount();
    }

    UUID getFingerprint(int row) {
      return new UUID(rows.getLong(row, 0), rows.getLong(row, Long.BYTES));
    }

    /** The link of an incomplete group is computed again once that has grown. */
    private Hash computeGroupedDigest() {
      for (; getRowCount() - hashedRowCount >= GROUP_ROWS; hashedRowCount += GROUP_ROWS) {
        digest = linkGroup(GROUP_ROWS);
      }
      if (digestedRowCount != getRowCount()) {
        digestedRowCount = getRowCount();
        groupedDigest =
            digestedRowCount == hashedRowCount
                ? digest
                : linkGroup(digestedRowCount - hashedRowCount);
      }
      return groupedDigest;
    }

    /** Returns the action that removes later rows, and restores the digests. */
    private Runnable createUndoAction() {
      int rowCount = getRowCount();
      Hash oldDigest = digest;
      int oldHashedRowCount = hashedRowCount;
      return () -> {
        rows.truncateRows(rowCount);
        resetDigest(oldDigest, oldHashedRowCount);
      };
    }

    private void resetDigest(Hash newDigest, int newHashedRowCount) {
      digest = newDigest;
      hashedRowCount = newHashedRowCount;
      groupedDigest = Hash.ZERO;
      digestedRowCount = 0;
    }

    private Hash linkGroup(int rowCount) {
      Bytes fingerprints = Bytes.wrapArray(rows.copyRows(hashedRowCount, rowCount));
      return Hashing.hashRecord(new GroupLink(digest, expiry, fingerprints));
    }

    private Hash computeUngroupedDigest() {
      while (hashedRowCount < getRowCount()) {
        digest =
            Hashing.hashRecord(new BucketLink(digest, expiry, getFingerprint(hashedRowCount++)));
      }
      return digest;
    }
  }

  /** Oldest first. Their rows have consecutive sequence numbers, which may wrap around. */
  private final Deque<Bucket> buckets = new ArrayDeque<>();

  private final BooleanSupplier hasFormatFourRules;
  private FingerprintIndex index = new FingerprintIndex(this);
  private PagedArray deferredSequences = new PagedArray(Long.BYTES);
  private int firstSequence;
  private int fingerprintCount;
  private @Nullable Hash cachedDigest;
  private boolean isGrouped;

  /** hasFormatFourRules selects the digest. */
  ReplayWindow(int firstSequence, BooleanSupplier hasFormatFourRules) {
    this.firstSequence = firstSequence;
    this.hasFormatFourRules = hasFormatFourRules;
  }

  static UUID computeFingerprint(Request request) {
    return new RequestKey(request.wallet().key(), request.id()).computeFingerprint();
  }

  int getFingerprintCount() {
    return fingerprintCount;
  }

  /** expiry must be at least {@link #getNewestExpiry}. */
  int getFingerprintCount(long expiry) {
    return expiry == getNewestExpiry() ? buckets.getLast().getRowCount() : 0;
  }

  /** Returns Long.MIN_VALUE if the window is empty. */
  long getNewestExpiry() {
    return buckets.isEmpty() ? Long.MIN_VALUE : buckets.getLast().expiry;
  }

  long getIndexSlotCount() {
    return index.getHomeSlotCount();
  }

  Collection<Bucket> getBuckets() {
    return buckets;
  }

  boolean containsFingerprint(UUID fingerprint) {
    return index.containsFingerprint(fingerprint);
  }

  /** The fingerprint must be absent, and expiry at least {@link #getNewestExpiry}. */
  void addFingerprint(UUID fingerprint, long expiry) {
    index.insertFingerprint(fingerprint, appendFingerprint(fingerprint, expiry));
  }

  /**
   * Adds an unverified fingerprint. One that would enter the index's overflow tree, at five times
   * its size, is not found until {@link #indexDeferredFingerprints}.
   */
  void restoreFingerprint(UUID fingerprint, long expiry) {
    int sequence = appendFingerprint(fingerprint, expiry);
    if (!index.insertIntoSlot(fingerprint, sequence)) {
      deferredSequences.setLong(deferredSequences.appendRow(), 0, sequence);
    }
  }

  /** Completes the index. The digest must have been verified. */
  void indexDeferredFingerprints() {
    for (int row = 0; row < deferredSequences.getRowCount(); row++) {
      int sequence = (int) deferredSequences.getLong(row, 0);
      index.insertFingerprint(getFingerprint(sequence), sequence);
    }
    deferredSequences = new PagedArray(Long.BYTES);
  }

  /** Returns the sequence number of the appended row. */
  private int appendFingerprint(UUID fingerprint, long expiry) {
    int sequence = firstSequence + fingerprintCount;
    if (expiry > getNewestExpiry()) {
      buckets.addLast(new Bucket(expiry, sequence));
    } else if (expiry < getNewestExpiry()) {
      throw new IllegalStateException(
          "expiry=" + expiry + ", expected at least " + getNewestExpiry());
    }
    PagedArray rows = buckets.getLast().rows;
    int row = rows.appendRow();
    rows.setLong(row, 0, fingerprint.getMostSignificantBits());
    rows.setLong(row, Long.BYTES, fingerprint.getLeastSignificantBits());
    fingerprintCount++;
    cachedDigest = null;
    return sequence;
  }

  /**
   * Removes the fingerprints whose expiry is below chainHeight, in constant time per bucket. Each
   * call also returns a part of the memory that the index no longer needs.
   */
  void removeExpired(long chainHeight) {
    while (!buckets.isEmpty() && buckets.getFirst().expiry < chainHeight) {
      int rowCount = buckets.removeFirst().getRowCount();
      firstSequence += rowCount;
      fingerprintCount -= rowCount;
      cachedDigest = null;
      if (buckets.isEmpty()) {
        index = new FingerprintIndex(this);
      }
    }
    index.releaseMemory(fingerprintCount);
  }

  /**
   * Returns the action that restores the current fingerprints. The index keeps the slots of removed
   * ones, which is harmless because a lookup compares the row.
   */
  Runnable createUndoAction() {
    List<Bucket> oldBuckets = List.copyOf(buckets);
    Runnable restoreNewest = buckets.isEmpty() ? () -> {} : buckets.getLast().createUndoAction();
    int oldFirstSequence = firstSequence;
    int oldFingerprintCount = fingerprintCount;
    boolean wasGrouped = isGrouped;
    return () -> {
      List<Bucket> expired = oldBuckets.stream().filter(old -> !buckets.contains(old)).toList();
      buckets.clear();
      buckets.addAll(oldBuckets);
      restoreNewest.run();
      firstSequence = oldFirstSequence;
      fingerprintCount = oldFingerprintCount;
      cachedDigest = null;
      selectDigest(wasGrouped);
      expired.forEach(this::indexMissingFingerprints);
    };
  }

  /** The index drops an expired fingerprint when it rebuilds its shard. */
  private void indexMissingFingerprints(Bucket bucket) {
    for (int row = 0; row < bucket.getRowCount(); row++) {
      UUID fingerprint = bucket.getFingerprint(row);
      if (!index.containsFingerprint(fingerprint)) {
        index.insertFingerprint(fingerprint, bucket.firstSequence + row);
      }
    }
  }

  /** A change applies to the fingerprints that the window already has too. */
  private void selectDigest(boolean newIsGrouped) {
    if (isGrouped != newIsGrouped) {
      isGrouped = newIsGrouped;
      cachedDigest = null;
      buckets.forEach(bucket -> bucket.resetDigest(Hash.ZERO, 0));
    }
  }

  /** Hashes the fingerprints that were added since the last call. */
  Hash computeDigest() {
    selectDigest(hasFormatFourRules.getAsBoolean());
    if (cachedDigest == null) {
      List<Hash> digests = new ArrayList<>(buckets.size());
      for (Bucket bucket : buckets) {
        digests.add(isGrouped ? bucket.computeGroupedDigest() : bucket.computeUngroupedDigest());
      }
      cachedDigest = Hashing.hashRecord(new BucketDigests(digests));
    }
    return cachedDigest;
  }

  @Override
  public boolean isLive(int sequence) {
    return Integer.compareUnsigned(sequence - firstSequence, fingerprintCount) < 0;
  }

  @Override
  public UUID getFingerprint(int sequence) {
    for (Bucket bucket : buckets) {
      if (sequence - bucket.firstSequence < bucket.getRowCount()) {
        return bucket.getFingerprint(sequence - bucket.firstSequence);
      }
    }
    throw new IllegalStateException("sequence=" + sequence + " is not live");
  }
}
