package org.tarnwell.replication.sync;

/** Decides whether a replica that is behind executes the missing updates or fetches a snapshot. */
final class CatchUpPolicy {
  static final int MAX_UPDATES = 4096;

  /** A snapshot leaves a gap to backfill, so it must save at least this many results. */
  static final int MIN_SKIPPED_RESULTS = 400_000;

  /** Fetching and restoring a chunk costs about as much as executing this many results. */
  static final int RESULTS_PER_CHUNK = 5000;

  private static final int AVERAGING_UPDATES = 8;

  /** Headers carry no result count, so the missing updates are assumed to be like the last ones. */
  private double meanResultCount;

  /** On a busy ledger each snapshot could be old enough on arrival to call for the next one. */
  private boolean hasInstalledSnapshot;

  /** The updates that were committed during that snapshot's download, as during another one. */
  private long missingCountAtInstall;

  /** Records an executed update, after which missingCount committed updates are still missing. */
  void onAppended(int resultCount, long missingCount) {
    meanResultCount += (resultCount - meanResultCount) / AVERAGING_UPDATES;
    hasInstalledSnapshot &= missingCount > 0;
  }

  void onSnapshotInstalled(long missingCount) {
    hasInstalledSnapshot = true;
    missingCountAtInstall = Math.max(0, missingCount);
  }

  /**
   * Returns whether executing missingCount updates at nanosPerResult would take over maxMicros
   * longer than restoring the full chunks of a snapshot.
   */
  boolean exceedsTime(long missingCount, int chunkCount, long nanosPerResult, long maxMicros) {
    double extraResultCount =
        missingCount * meanResultCount - Math.max(0, chunkCount - 1L) * RESULTS_PER_CHUNK;
    return extraResultCount * nanosPerResult / 1000 > maxMicros;
  }

  /** chunkCount is the size of the replica's own snapshot, which stands in for a peer's. */
  boolean prefersSnapshot(long missingCount, int chunkCount) {
    if (hasInstalledSnapshot) {
      return missingCount > MAX_UPDATES + 2 * missingCountAtInstall;
    }
    return missingCount > MAX_UPDATES
        || missingCount * meanResultCount
            > MIN_SKIPPED_RESULTS + (long) chunkCount * RESULTS_PER_CHUNK;
  }
}
