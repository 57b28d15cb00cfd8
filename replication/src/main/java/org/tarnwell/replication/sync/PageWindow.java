package org.tarnwell.replication.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.log.HistoryPages;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.GapWriter;
import org.tarnwell.replication.storage.UpdatePart;

/**
 * The pages that a backfill has requested from one peer, or holds for storing. Several are in
 * flight while that adds no queueing, on the link or in the peer (journal/backfill.md).
 */
final class PageWindow {
  private static final int MAX_WINDOW = 24;
  private static final int MAX_RANGES = 32;

  /**
   * The parts of one update are fetched one after another, so this must hold several updates. More
   * pages that wait for the store would only be copied by the garbage collector.
   */
  private static final int MAX_ANSWERED_BYTES = 4 << 20;

  /** Beyond this, an answer for any range but the first is dropped, and requested again later. */
  private static final int MAX_HELD_BYTES = 16 << 20;

  private static final int INITIAL_RANGE_UPDATES = 64;

  /** The window shrinks when a page takes this much longer than the fastest one. */
  private static final long MAX_QUEUEING_MICROS = 10_000;

  /** The rows from the block firstBlock at throughHeight down to minHeight. */
  static final class Range {
    final long throughHeight;
    final int firstBlock;
    final long minHeight;
    private boolean isRequested;
    private boolean isAnswered;
    private boolean isAbsent;
    private long requestedAtMicros;
    private long answerBytes;
    private PageVerifier.@Nullable Page page;

    Range(long throughHeight, int firstBlock, long minHeight) {
      this.throughHeight = throughHeight;
      this.firstBlock = firstBlock;
      this.minHeight = minHeight;
    }
  }

  private final int ledger;
  private final long floorHeight;

  /** Consecutive, newest first. */
  private final List<Range> ranges = new ArrayList<>();

  /** Where the next range starts. */
  private long nextHeight;

  private int nextBlock;
  private int rangeUpdates = INITIAL_RANGE_UPDATES;
  private int window = 1;
  private long minLatencyMicros = Long.MAX_VALUE;

  PageWindow(int ledger, GapWriter writer, long floorHeight) {
    this.ledger = ledger;
    this.floorHeight = floorHeight;
    nextHeight = writer.getHeight();
    nextBlock = writer.getBlockIndex();
  }

  /** Returns the next request that the window allows, or null. */
  PeerMessage.@Nullable FetchHistory takeRequest(long nowMicros, boolean isSequential) {
    if (ranges.size() < MAX_RANGES
        && nextHeight > floorHeight
        && ranges.stream().allMatch(range -> range.isRequested)) {
      long minHeight = Math.max(floorHeight + 1, nextHeight - rangeUpdates + 1);
      ranges.add(new Range(nextHeight, nextBlock, minHeight));
      nextHeight = minHeight - 1;
      nextBlock = 0;
    }
    long pendingCount =
        ranges.stream().filter(range -> range.isRequested && !range.isAnswered).count();
    boolean hasRoom =
        !isSequential && pendingCount < window && sumAnswerBytes() < MAX_ANSWERED_BYTES;
    for (int index = 0; index < Math.min(ranges.size(), MAX_RANGES); index++) {
      Range range = ranges.get(index);
      // Nothing can be stored without the first range.
      if (!range.isRequested && (index == 0 || hasRoom)) {
        range.isRequested = true;
        range.requestedAtMicros = nowMicros;
        return new PeerMessage.FetchHistory(
            ledger,
            range.throughHeight,
            range.firstBlock,
            (int) (range.throughHeight - range.minHeight + 1));
      }
    }
    return null;
  }

  /** Returns the range that history answers, or null if it is not awaited. */
  @Nullable Range recordAnswer(PeerMessage.History history, long nowMicros) {
    for (Range range : ranges) {
      if (range.isRequested
          && range.page == null
          && range.throughHeight == history.throughHeight()
          && range.firstBlock == history.firstBlock()) {
        long byteCount = history.updates().stream().mapToLong(StoredUpdate::countBytes).sum();
        if (!isFirst(range) && sumAnswerBytes() > MAX_HELD_BYTES) {
          range.isRequested = range.isAnswered;
          return null;
        }
        range.answerBytes = Math.max(range.answerBytes, byteCount);
        if (!range.isAnswered) {
          range.isAnswered = true;
          adjustWindow(nowMicros - range.requestedAtMicros);
        }
        return range;
      }
    }
    return null;
  }

  private long sumAnswerBytes() {
    return ranges.stream().mapToLong(range -> range.answerBytes).sum();
  }

  private void adjustWindow(long latencyMicros) {
    minLatencyMicros = Math.min(minLatencyMicros, latencyMicros);
    int change = latencyMicros - minLatencyMicros > MAX_QUEUEING_MICROS ? -1 : 1;
    window = Math.clamp(window + change, 1, MAX_WINDOW);
  }

  boolean isFirst(Range range) {
    return !ranges.isEmpty() && ranges.getFirst().equals(range);
  }

  /** Holds page, and makes a range of the rows that it lacks. */
  void addPage(Range range, PageVerifier.Page page) {
    int index = ranges.indexOf(range);
    if (index < 0
        || range.page != null
        || page.parts().isEmpty()
        || page.parts().size() > range.throughHeight - range.minHeight + 1) {
      return;
    }
    range.page = page;
    UpdatePart last = page.parts().getLast();
    long height = last.getHeader().height() - (last.getNextBlock() == 0 ? 1 : 0);
    if (height >= range.minHeight) {
      ranges.add(index + 1, new Range(height, last.getNextBlock(), range.minHeight));
    }
    // The rest of a large update may be small. A range of several such would be fetched serially.
    if (range.firstBlock > 0) {
      return;
    }
    // Three quarters of a page, so that few ranges need a second one.
    long fittingCount =
        3L * HistoryPages.MAX_PAGE_BYTES / 4 * page.parts().size() / page.byteCount();
    rangeUpdates = Math.clamp(fittingCount, 1, HistoryPages.MAX_PAGE_UPDATES);
  }

  /** Records that the peer lacks the first row of range. */
  void recordAbsence(Range range) {
    range.isAbsent = true;
  }

  boolean isNextAbsent() {
    return !ranges.isEmpty() && ranges.getFirst().isAbsent;
  }

  boolean hasNextPage() {
    return !ranges.isEmpty() && ranges.getFirst().page != null;
  }

  PageVerifier.Page takeNextPage() {
    return Objects.requireNonNull(ranges.removeFirst().page);
  }

  /** Returns when the first range was requested, or Long.MAX_VALUE unless its page is awaited. */
  long getAwaitedSinceMicros() {
    return ranges.isEmpty() || !ranges.getFirst().isRequested || hasNextPage()
        ? Long.MAX_VALUE
        : ranges.getFirst().requestedAtMicros;
  }
}
