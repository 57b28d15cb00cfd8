package org.tarnwell.replication.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;

/** Merges runs or unsorted entries into a new run, in steps that each take a bounded time. */
final class RunMerge {
  /** A position in a sorted input. */
  private static final class Cursor {
    final IntFunction<IndexEntries> pageReader;
    final int pageCount;
    IndexEntries page;
    int pageIndex;
    int index;

    Cursor(int pageCount, IntFunction<IndexEntries> pageReader) {
      this.pageReader = pageReader;
      this.pageCount = pageCount;
      page = pageReader.apply(0);
    }

    /** Returns false at the end of the input. */
    boolean advanceEntry() {
      if (++index < page.getCount()) {
        return true;
      }
      if (++pageIndex == pageCount) {
        return false;
      }
      page = pageReader.apply(pageIndex);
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

  private boolean isFinished;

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

  /** Sorts or opens one input, or writes one page. Returns the number of entries it processed. */
  int runStep() {
    if (!unsorted.isEmpty()) {
      IndexEntries sorted = unsorted.removeFirst().createSorted();
      addCursor(new Cursor(1, _ -> sorted));
      return sorted.getCount();
    }
    if (unopenedRuns.hasNext()) {
      RunStore.Run run = unopenedRuns.next();
      Cursor cursor = new Cursor(run.getPageCount(), index -> store.readPage(run, index));
      addCursor(cursor);
      return cursor.page.getCount();
    }
    int entryCount = 0;
    for (; entryCount < RunStore.PAGE_ENTRIES && !cursors.isEmpty(); entryCount++) {
      Cursor first = cursors.removeLast();
      writer.copyEntry(first.page, first.index);
      if (first.advanceEntry()) {
        addCursor(first);
      }
    }
    if (cursors.isEmpty()) {
      writer.finishRun(inputRuns);
      isFinished = true;
    }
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
