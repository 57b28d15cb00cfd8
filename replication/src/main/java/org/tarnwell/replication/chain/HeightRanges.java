package org.tarnwell.replication.chain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A set of chain heights, as ascending ranges that neither overlap nor touch. */
public record HeightRanges(List<Range> ranges) {
  static final HeightRanges EMPTY = new HeightRanges(List.of());

  /** Both bounds are inclusive. */
  public record Range(long fromHeight, long throughHeight) {}

  HeightRanges withRange(long fromHeight, long throughHeight) {
    List<Range> merged = new ArrayList<>();
    Range added = new Range(fromHeight, throughHeight);
    for (Range range : ranges) {
      if (range.throughHeight < fromHeight - 1 || range.fromHeight > throughHeight + 1) {
        merged.add(range);
      } else {
        added =
            new Range(
                Math.min(added.fromHeight, range.fromHeight),
                Math.max(added.throughHeight, range.throughHeight));
      }
    }
    merged.add(added);
    merged.sort(Comparator.comparingLong(Range::fromHeight));
    return new HeightRanges(List.copyOf(merged));
  }

  /** Returns the lowest height from fromHeight on that the set does not contain. */
  long findFirstAbsent(long fromHeight) {
    for (Range range : ranges) {
      if (range.fromHeight <= fromHeight && fromHeight <= range.throughHeight) {
        return range.throughHeight + 1;
      }
    }
    return fromHeight;
  }
}
