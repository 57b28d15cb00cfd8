package org.tarnwell.replication.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import org.tarnwell.replication.host.Store;

/** Merges runs or unsorted entries into a new run, in steps that each take a bounded time. */
public final class RunMerge {
  /** In entries. About 10 ms of work, which yields 500 KB of rows. */
  private static final int BACKGROUND_STEP_WORK = 32_768;

  /** A position in a sorted input. */
  private static final class Cursor {
    final BiFunction<Store, Integer, IndexEntries> pageReader;
    final int pageCount;
    IndexEntries page;
    int pageIndex;
    int index;

    Cursor(Store source, int pageCount, BiFunction<Store, Integer, IndexEntries> pageReader) {
      this.pageReader = pageReader;
      this.pageCount = pageCount;
      page = pageReader.apply(source, 0);
    }

    /** Returns false at the end of the input. */
    boolean advanceEntry(Store source) {
      if (++index < page.getCount()) {
        return true;
      }
      if (++pageIndex == pageCount) {
        return false;
      }
      page = pageReader.apply(source, pageIndex);
      index = 0;
      return true;
    }

    boolean isBefore(Cursor other) {
      return page.compareKeys(index, other.page, other.index) < 0;
    }
  }

  private final RunStore store;
  private final RunStore.Writer writer;
  private final List<RunStore.Run> inputRuns;
  private final Iterator<RunStore.Run> unopenedRuns;
  private final ArrayDeque<IndexEntries> unsorted = new ArrayDeque<>();

  /** In descending order of their current keys. */
  private final List<Cursor> cursors = new ArrayList<>();

  private boolean hasReadView;
  private boolean isMerged;
  private boolean isFinished;

  /** Whether a background thread owns the other fields. */
  boolean isInBackground;

  RunMerge(RunStore store, List<RunStore.Run> inputRuns, List<IndexEntries> inputEntries) {
    this.store = store;
    this.writer = store.createWriter();
    this.inputRuns = inputRuns;
    this.unopenedRuns = inputRuns.iterator();
    inputEntries.stream().filter(entries -> entries.getCount() > 0).forEach(unsorted::add);
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns whether a view for {@link #computeRows} may lack the inputs until the next sync. */
  public boolean needsSync() {
    return !hasReadView && !inputRuns.isEmpty();
  }

  /** Returns the number of entries it processed. */
  int runStep() {
    int entryCount = computeStep(store.getStore());
    storeRows();
    return entryCount;
  }

  /** Runs on any thread, between {@link LocationIndex#takeMerge} and its returnMerge. */
  public RunMerge computeRows(Store view) {
    hasReadView = true;
    for (int work = 0; work < BACKGROUND_STEP_WORK && !isMerged; ) {
      work += computeStep(view);
    }
    return this;
  }

  void storeRows() {
    if (isMerged) {
      writer.finishRun(inputRuns);
      isFinished = true;
    } else {
      writer.storeRows();
    }
  }

  /** Sorts or opens one input, or encodes one page. */
  private int computeStep(Store source) {
    if (!unsorted.isEmpty()) {
      IndexEntries sorted = unsorted.removeFirst().createSorted();
      addCursor(new Cursor(source, 1, (_, _) -> sorted));
      return sorted.getCount();
    }
    if (unopenedRuns.hasNext()) {
      RunStore.Run run = unopenedRuns.next();
      Cursor cursor =
          new Cursor(source, run.getPageCount(), (view, index) -> store.readPage(view, run, index));
      addCursor(cursor);
      return cursor.page.getCount();
    }
    int entryCount = 0;
    for (; entryCount < RunStore.PAGE_ENTRIES && !cursors.isEmpty(); entryCount++) {
      Cursor first = cursors.removeLast();
      writer.copyEntry(first.page, first.index);
      if (first.advanceEntry(source)) {
        addCursor(first);
      }
    }
    isMerged = cursors.isEmpty();
    return entryCount;
  }

  void finishMerge() {
    while (!isFinished) {
      runStep();
    }
  }

  /** An input mostly supplies several entries in a row, which costs one comparison each. */
  private void addCursor(Cursor cursor) {
    int index = cursors.size();
    while (index > 0 && cursors.get(index - 1).isBefore(cursor)) {
      index--;
    }
    cursors.add(index, cursor);
  }
}
