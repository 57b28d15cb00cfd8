package org.tarnwell.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * Bounds the dates of the version 7 ids that have left the {@link ReplayWindow}, so that a later id
 * needs no history (journal/id-horizon.md). It is part of the state in format 4.
 */
final class IdHorizon {
  /** An id that is dated further ahead of its update is recorded for its wallet. */
  static final long MAX_AHEAD_MILLIS = 60_000;

  /** How far ahead the ids of formats 1 to 3, which recorded no date, are assumed to be dated. */
  static final long MAX_UNRECORDED_AHEAD_MILLIS = Duration.ofDays(1).toMillis();

  /** The time of the last update whose fingerprints have this expiry. */
  record BucketTime(long expiry, long timeMillis) {}

  /**
   * The times that hold for all wallets.
   *
   * @param upgradeMillis the time of the first update of format 4; 0 if only the genesis precedes
   *     it
   * @param expiredMillis no update after this time has an expired fingerprint
   * @param buckets the unexpired ones below the current chain height, oldest first
   */
  @Domain(93)
  record Times(long upgradeMillis, long expiredMillis, List<BucketTime> buckets) {}

  /** The greatest date of an id that wallet has used over MAX_AHEAD_MILLIS before that date. */
  @Domain(94)
  record FutureId(PublicKey wallet, long dateMillis) {}

  private final UndoLog undoLog;
  private final List<FutureId> futureIds = new ArrayList<>();
  private final Map<PublicKey, Integer> futureIdIndexes = new TreeMap<>();
  private final IncrementalTree futureIdTree =
      new IncrementalTree(index -> Hashing.hashRecord(futureIds.get(index)));
  private Times times = new Times(0, 0, List.of());
  private Hash timesHash = Hashing.hashRecord(times);

  IdHorizon(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  /** Returns whether id is of version 7 and dated over MAX_AHEAD_MILLIS after timeMillis. */
  static boolean isFutureId(UUID id, long timeMillis) {
    return id.version() == 7 && getDateMillis(id) - MAX_AHEAD_MILLIS > timeMillis;
  }

  private static long getDateMillis(UUID id) {
    return id.getMostSignificantBits() >>> 16;
  }

  Times getTimes() {
    return times;
  }

  void setTimes(Times newTimes) {
    Times oldTimes = times;
    undoLog.addAction(() -> setTimes(oldTimes));
    times = newTimes;
    timesHash = Hashing.hashRecord(newTimes);
  }

  /** Closes the bucket of previousHeight, whose last update has previousMillis. */
  void advanceChainHeight(long previousHeight, long previousMillis, long chainHeight) {
    long expiredMillis = getExpiredMillis(previousHeight, previousMillis, chainHeight);
    List<BucketTime> buckets = new ArrayList<>(times.buckets());
    buckets.add(new BucketTime(previousHeight + ReplayWindow.RETENTION_BLOCKS, previousMillis));
    buckets.removeIf(bucket -> bucket.expiry() < chainHeight);
    setTimes(new Times(times.upgradeMillis(), expiredMillis, List.copyOf(buckets)));
  }

  /** Returns what expiredMillis is at chainHeight, after a head with headHeight and headMillis. */
  long getExpiredMillis(long headHeight, long headMillis, long chainHeight) {
    if (headHeight + ReplayWindow.RETENTION_BLOCKS < chainHeight) {
      return headMillis;
    }
    long expiredMillis = times.expiredMillis();
    for (BucketTime bucket : times.buckets()) {
      if (bucket.expiry() >= chainHeight) {
        break;
      }
      expiredMillis = bucket.timeMillis();
    }
    return expiredMillis;
  }

  /** Returns whether wallet may have used id in an update of format 4 up to untilMillis. */
  boolean mayHaveRecordedId(PublicKey wallet, UUID id, long untilMillis) {
    Integer index = futureIdIndexes.get(wallet);
    return !isFutureId(id, untilMillis)
        || (index != null && getDateMillis(id) <= futureIds.get(index).dateMillis());
  }

  /** Returns whether an update of formats 1 to 3 up to untilMillis may have used id. */
  static boolean mayBeUnrecordedId(UUID id, long untilMillis, long nowMillis) {
    long earliestUseMillis = getDateMillis(id) - MAX_UNRECORDED_AHEAD_MILLIS;
    // An id from the future shows that its client's clock breaks the assumption.
    return id.version() != 7 || earliestUseMillis <= untilMillis || earliestUseMillis > nowMillis;
  }

  void recordId(PublicKey wallet, UUID id, long timeMillis) {
    if (isFutureId(id, timeMillis)) {
      raiseFutureId(new FutureId(wallet, getDateMillis(id)));
    }
  }

  void raiseFutureId(FutureId futureId) {
    int index = futureIdIndexes.computeIfAbsent(futureId.wallet(), _ -> futureIds.size());
    if (index == futureIds.size()) {
      futureIds.add(futureId);
      undoLog.addAction(
          () -> {
            futureIdIndexes.remove(futureIds.removeLast().wallet());
            futureIdTree.removeLastLeaf();
          });
    } else if (futureId.dateMillis() > futureIds.get(index).dateMillis()) {
      FutureId old = futureIds.set(index, futureId);
      undoLog.addAction(
          () -> {
            futureIds.set(index, old);
            futureIdTree.markDirty(index);
          });
    }
    futureIdTree.markDirty(index);
  }

  List<FutureId> listFutureIds() {
    return List.copyOf(futureIds);
  }

  Hash computeDigest() {
    return Hashing.combineHashes(timesHash, futureIdTree.computeRoot());
  }
}
