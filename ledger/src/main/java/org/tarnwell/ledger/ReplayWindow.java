package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestKey;

/**
 * The 128-bit fingerprints of the (wallet, id) pairs of the recently saved requests. A
 * fingerprint's expiry is the last chain height at which it is kept.
 */
final class ReplayWindow {
  /** An index reference is a row number followed by this many low bits of the expiry. */
  private static final int EXPIRY_BITS = 6;

  private static final int RING_SIZE = 1 << EXPIRY_BITS;

  /**
   * A fingerprint outlives its own request, and any other signature of its id that the wallet made
   * while the request was pending, even if the header's chain height lagged by three blocks.
   */
  static final int RETENTION_BLOCKS = Limits.MAX_EXPIRY_BLOCKS + 3;

  /** Extends the hash chain of one expiry. */
  @Domain(33)
  record BucketLink(Hash previous, long expiry, UUID fingerprint) {}

  /** The heads of the hash chains, in ascending order of expiry. */
  @Domain(34)
  record BucketDigests(List<Hash> digests) {}

  /** The fingerprints with one expiry, in the order of execution. */
  static final class Bucket {
    final long expiry;
    private final PagedArray rows = new PagedArray(2 * Long.BYTES);
    private Hash digest = Hash.ZERO;

    private Bucket(long expiry) {
      this.expiry = expiry;
    }

    int getRowCount() {
      return rows.getRowCount();
    }

    UUID getFingerprint(int row) {
      return new UUID(rows.getLong(row, 0), rows.getLong(row, Long.BYTES));
    }

    private int getReference(int row) {
      return row << EXPIRY_BITS | getRingSlot(expiry);
    }
  }

  private final @Nullable Bucket[] ring = new Bucket[RING_SIZE];
  private final NavigableMap<Long, Bucket> buckets = new TreeMap<>();
  private final KeyIndex<UUID> index =
      new KeyIndex<>(UUID::getMostSignificantBits, this::readFingerprint);
  private PagedArray deferredReferences = new PagedArray(Long.BYTES);
  private int fingerprintCount;
  private @Nullable Hash cachedDigest;

  static UUID computeFingerprint(Request request) {
    return new RequestKey(request.wallet().key(), request.id()).computeFingerprint();
  }

  int getFingerprintCount() {
    return fingerprintCount;
  }

  int getFingerprintCount(long expiry) {
    Bucket bucket = ring[getRingSlot(expiry)];
    return bucket == null ? 0 : bucket.getRowCount();
  }

  Collection<Bucket> getBuckets() {
    return buckets.values();
  }

  boolean containsFingerprint(UUID fingerprint) {
    return index.findReference(fingerprint) != KeyIndex.ABSENT;
  }

  void reserveCapacity(int count) {
    index.reserveCapacity(count);
  }

  /** The fingerprint must be absent. */
  void addFingerprint(UUID fingerprint, long expiry) {
    index.insertKey(fingerprint, appendFingerprint(fingerprint, expiry));
  }

  /**
   * Adds an unverified fingerprint. One that would enter the index's overflow tree, at five times
   * its size, is not found until {@link #indexDeferredFingerprints}.
   */
  void restoreFingerprint(UUID fingerprint, long expiry) {
    int reference = appendFingerprint(fingerprint, expiry);
    if (index.hasFreeSlot(fingerprint)) {
      index.insertKey(fingerprint, reference);
    } else {
      deferredReferences.setLong(deferredReferences.appendRow(), 0, reference);
    }
  }

  /** Completes the index. The digest must have been verified, which excludes duplicates. */
  void indexDeferredFingerprints() {
    for (int row = 0; row < deferredReferences.getRowCount(); row++) {
      int reference = (int) deferredReferences.getLong(row, 0);
      index.insertKey(readFingerprint(reference), reference);
    }
    deferredReferences = new PagedArray(Long.BYTES);
  }

  /** Returns the index reference of the appended row. */
  private int appendFingerprint(UUID fingerprint, long expiry) {
    Bucket bucket = ring[getRingSlot(expiry)];
    if (bucket == null) {
      bucket = new Bucket(expiry);
      ring[getRingSlot(expiry)] = bucket;
      buckets.put(expiry, bucket);
    } else if (bucket.expiry != expiry) {
      throw new IllegalStateException(
          "ring slot holds expiry=" + bucket.expiry + ", expected " + expiry);
    }
    int row = bucket.rows.appendRow();
    bucket.rows.setLong(row, 0, fingerprint.getMostSignificantBits());
    bucket.rows.setLong(row, Long.BYTES, fingerprint.getLeastSignificantBits());
    bucket.digest = Hashing.hashRecord(new BucketLink(bucket.digest, expiry, fingerprint));
    fingerprintCount++;
    cachedDigest = null;
    return bucket.getReference(row);
  }

  /** Removes the fingerprints whose expiry is below chainHeight. */
  void removeExpired(long chainHeight) {
    Map<Long, Bucket> expired = buckets.headMap(chainHeight);
    for (Bucket bucket : expired.values()) {
      for (int row = 0; row < bucket.getRowCount(); row++) {
        index.removeKey(bucket.getFingerprint(row));
      }
      ring[getRingSlot(bucket.expiry)] = null;
      fingerprintCount -= bucket.getRowCount();
      cachedDigest = null;
    }
    expired.clear();
  }

  Hash computeDigest() {
    if (cachedDigest == null) {
      List<Hash> digests = new ArrayList<>(buckets.size());
      for (Bucket bucket : buckets.values()) {
        digests.add(bucket.digest);
      }
      cachedDigest = Hashing.hashRecord(new BucketDigests(digests));
    }
    return cachedDigest;
  }

  private UUID readFingerprint(int reference) {
    Bucket bucket = Objects.requireNonNull(ring[getRingSlot(reference)]);
    return bucket.getFingerprint(reference >>> EXPIRY_BITS);
  }

  private static int getRingSlot(long value) {
    return (int) (value & (RING_SIZE - 1));
  }
}
