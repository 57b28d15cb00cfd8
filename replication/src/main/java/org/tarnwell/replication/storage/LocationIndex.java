package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * A log-structured multimap from keys to locations (journal/history-index.md). Adding an entry
 * touches only memory. Merges later move the oldest memtables into a sorted run, and combine runs
 * of similar size: on another thread with {@link #takeMerge}, or else in {@link #runMaintenance}.
 * No entry is ever removed, so the caller checks each location.
 */
public final class LocationIndex {
  /** Sorting a full memtable takes a few milliseconds at most. */
  private static final int MAX_MEMTABLE_CAPACITY = 8192;

  /** Memtables grow with the index, so that short simulations also write and merge runs. */
  private static final int MIN_MEMTABLE_CAPACITY = 128;

  /** An update uses this much capacity, which bounds the updates that a restart replays. */
  private static final int UPDATE_WORK = 32;

  private static final int RETAINED_MEMTABLES = 8;

  /** The number of memtables, or of runs of one size class, that starts a merge. */
  private static final int FANOUT = 4;

  private static final int MAX_MERGED_RUNS = 16;
  private static final int BACKFILL_CLASS = -1;

  /** In entries. A slice takes under a millisecond, unless it sorts a memtable. */
  private static final int SLICE_WORK = 2048;

  private static final int STEP_WORK = 64;

  /** While maintenance is behind, each added entry pays for this much of it. */
  private static final int CATCH_UP_WORK_PER_ENTRY = 16;

  private final RunStore runs;

  /** Oldest first. */
  private final List<Memtable> memtables = new ArrayList<>();

  /** At most one per size class. The smallest has priority, so a long merge delays no other. */
  private final TreeMap<Integer, RunMerge> merges = new TreeMap<>();

  /** The merges of memtables, oldest first, with their inputs. */
  private final Map<RunMerge, List<Memtable>> flushes = new LinkedHashMap<>();

  private boolean isBehind;
  private int maxSimilarRunCount;
  private Runnable backfillListener = () -> {};

  LocationIndex(RunStore runs) {
    this.runs = runs;
    planMerges();
  }

  void addEntry(IndexKey key, int qualifier, Location location) {
    getOpenMemtable().addEntry(key, qualifier, location);
  }

  /** Follows the entryCount entries of the update at height. */
  void finishUpdate(long height, int entryCount) {
    getOpenMemtable().addWork(height, UPDATE_WORK);
    catchUp(entryCount);
  }

  /** Returns false while merges are so far behind that another run would slow the live updates. */
  boolean canStoreEntries() {
    return !merges.containsKey(BACKFILL_CLASS) && maxSimilarRunCount < 2 * FANOUT - 2;
  }

  /** Makes a run of entries that no restart would replay, and calls listener in the same event. */
  void storeEntries(IndexEntries entries, Runnable listener) {
    merges.put(BACKFILL_CLASS, new RunMerge(runs, List.of(), List.of(entries)));
    backfillListener = listener;
  }

  void storeMemtables() {
    // A flush on another thread later stores its entries again, which changes no lookup.
    createFlush(memtables).finishMerge();
    memtables.clear();
    planMerges();
  }

  /** Returns the lowest height with an entry that no run holds, or Long.MAX_VALUE. */
  long getMinUnstoredHeight() {
    long height = Long.MAX_VALUE;
    for (Memtable memtable : memtables) {
      height = Math.min(height, memtable.getMinHeight());
    }
    return height;
  }

  void visitRecentEntries(IndexKey key, IndexEntries.Visitor visitor) {
    long keyHash = key.computeHash();
    for (Memtable memtable : memtables) {
      memtable.visitEntries(key, keyHash, visitor);
    }
  }

  void visitStoredEntries(IndexKey key, IndexEntries.Visitor visitor) {
    runs.visitEntries(key, key.computeHash(), visitor);
  }

  List<Bytes> listPageKeys(IndexKey key) {
    return runs.listPageKeys(key, key.computeHash());
  }

  boolean needsMaintenance() {
    return needsSlice() || findIdleMerge(true) != null;
  }

  /** Does a part of any maintenance on this thread. */
  void runMaintenance() {
    for (int work = 0; work < SLICE_WORK && needsMaintenance(); ) {
      work += runStep();
    }
  }

  /** Returns whether maintenance is due that {@link #takeMerge} does not cover. */
  public boolean needsSlice() {
    return runs.hasObsoleteRuns();
  }

  public void runSlice() {
    for (int work = 0; work < SLICE_WORK && needsSlice(); ) {
      work += deletePages();
    }
  }

  /** Returns a merge for one {@link RunMerge#computeRows} and {@link #returnMerge}, or null. */
  public @Nullable RunMerge takeMerge() {
    // Further flushes stay here, so that the updates pay for them if the other thread falls behind.
    RunMerge merge = findIdleMerge(!isFlushInBackground());
    if (merge != null) {
      merge.isInBackground = true;
    }
    return merge;
  }

  public void returnMerge(RunMerge merge) {
    merge.isInBackground = false;
    merge.storeRows();
    removeIfFinished(merge);
  }

  private boolean isFlushInBackground() {
    for (RunMerge flush : flushes.keySet()) {
      if (flush.isInBackground) {
        return true;
      }
    }
    return false;
  }

  private @Nullable RunMerge findIdleMerge(boolean includesFlushes) {
    RunMerge flush = includesFlushes ? findIdleMerge(flushes.keySet()) : null;
    return flush == null ? findIdleMerge(merges.values()) : flush;
  }

  private static @Nullable RunMerge findIdleMerge(Collection<RunMerge> candidates) {
    for (RunMerge merge : candidates) {
      if (!merge.isInBackground) {
        return merge;
      }
    }
    return null;
  }

  private void catchUp(int entryCount) {
    long maxWork = (long) CATCH_UP_WORK_PER_ENTRY * (entryCount + UPDATE_WORK);
    for (long work = 0; work < maxWork && isBehind && needsMaintenance(); ) {
      work += runStep();
    }
  }

  private int runStep() {
    RunMerge flush = findIdleMerge(flushes.keySet());
    if (flush == null && runs.hasObsoleteRuns()) {
      return deletePages();
    }
    RunMerge merge = Objects.requireNonNull(findIdleMerge(true));
    int entryCount = merge.runStep();
    removeIfFinished(merge);
    return STEP_WORK + entryCount;
  }

  private int deletePages() {
    runs.deleteObsoletePages();
    return 4 * STEP_WORK;
  }

  private void removeIfFinished(RunMerge merge) {
    if (!merge.isFinished()) {
      return;
    }
    List<Memtable> flushed = flushes.remove(merge);
    if (flushed != null) {
      memtables.removeAll(flushed);
    } else if (merges.remove(BACKFILL_CLASS, merge)) {
      backfillListener.run();
    } else {
      merges.values().remove(merge);
    }
    planMerges();
  }

  private Memtable getOpenMemtable() {
    if (memtables.isEmpty() || memtables.getLast().isFull()) {
      long storedCount =
          runs.listRuns().stream().mapToLong(run -> run.descriptor.entryCount()).sum();
      memtables.add(
          new Memtable(
              Math.clamp(
                  Long.highestOneBit(storedCount), MIN_MEMTABLE_CAPACITY, MAX_MEMTABLE_CAPACITY),
              memtables.isEmpty() ? 0 : computeExpectedCount(memtables.getLast())));
      planMerges();
    }
    return memtables.getLast();
  }

  /** Rounds up to a power of two, so that the entries never outgrow the capacity. */
  private static int computeExpectedCount(Memtable previous) {
    return Integer.highestOneBit(2 * Math.max(1, previous.getEntries().getCount()) - 1);
  }

  private RunMerge createFlush(List<Memtable> inputs) {
    return new RunMerge(runs, List.of(), inputs.stream().map(Memtable::getEntries).toList());
  }

  private void planMerges() {
    int excessCount = Math.max(0, memtables.size() - RETAINED_MEMTABLES);
    isBehind = excessCount >= 2 * FANOUT;
    List<Memtable> unflushed = new ArrayList<>(memtables.subList(0, excessCount));
    flushes.values().forEach(unflushed::removeAll);
    if (unflushed.size() >= FANOUT) {
      flushes.put(createFlush(unflushed), unflushed);
    }
    Map<Integer, List<RunStore.Run>> runsByClass = new TreeMap<>();
    for (RunStore.Run run : runs.listRuns()) {
      // Each class spans a factor of 4.
      int sizeClass = (Long.SIZE - 1 - Long.numberOfLeadingZeros(run.descriptor.entryCount())) / 2;
      runsByClass.computeIfAbsent(sizeClass, _ -> new ArrayList<>()).add(run);
    }
    maxSimilarRunCount = runsByClass.values().stream().mapToInt(List::size).max().orElse(0);
    runsByClass.forEach(
        (sizeClass, similar) -> {
          isBehind |= similar.size() >= 2 * FANOUT;
          if (similar.size() >= FANOUT && !merges.containsKey(sizeClass)) {
            List<RunStore.Run> inputs =
                similar.subList(0, Math.min(similar.size(), MAX_MERGED_RUNS));
            merges.put(sizeClass, new RunMerge(runs, inputs, List.of()));
          }
        });
  }
}
