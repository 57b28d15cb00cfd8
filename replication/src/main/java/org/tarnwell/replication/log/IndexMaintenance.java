package org.tarnwell.replication.log;

import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.storage.LocationIndex;
import org.tarnwell.replication.storage.RunMerge;

/**
 * Schedules the maintenance of a ledger's index: merges on spare cores, and deletions in slices.
 */
public final class IndexMaintenance {
  /** Slices then take about a fifth of the thread, unless they fall behind. */
  private static final long PAUSE_MICROS = 4000;

  private final NodeHost host;
  private final LedgerHead log;
  private boolean isSliceScheduled;

  IndexMaintenance(NodeHost host, LedgerHead log) {
    this.host = host;
    this.log = log;
  }

  /** Must follow each addition to the index. */
  public void scheduleWork() {
    LocationIndex index = log.getStorage().getIndex().getLocations();
    if (!isSliceScheduled && index.needsSlice()) {
      isSliceScheduled = true;
      host.scheduleTask(PAUSE_MICROS, () -> runSlice(index));
    }
    for (RunMerge merge; (merge = index.takeMerge()) != null; ) {
      startStep(index, merge);
    }
  }

  private void runSlice(LocationIndex index) {
    isSliceScheduled = false;
    if (!log.isClosed()) {
      index.runSlice();
      scheduleWork();
    }
  }

  private void startStep(LocationIndex index, RunMerge merge) {
    Runnable step =
        () -> {
          if (!log.isClosed()) {
            host.runInBackground(merge::computeRows, _ -> finishStep(index, merge));
          }
        };
    if (merge.needsSync()) {
      host.syncStore(step);
    } else {
      host.scheduleTask(PAUSE_MICROS, step);
    }
  }

  private void finishStep(LocationIndex index, RunMerge merge) {
    if (!log.isClosed()) {
      index.returnMerge(merge);
      scheduleWork();
    }
  }
}
