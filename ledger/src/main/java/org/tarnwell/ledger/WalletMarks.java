package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/** An append-only set of values per wallet, with a hash chain in the order of insertion. */
final class WalletMarks {
  record Mark(int walletIndex, long value) {}

  @Domain(175)
  record MarkLink(Hash previous, Mark mark) {}

  private final UndoLog undoLog;
  private final List<Mark> marks = new ArrayList<>();
  private final Set<Mark> index =
      new TreeSet<>(Comparator.comparingInt(Mark::walletIndex).thenComparingLong(Mark::value));
  private Hash digest = Hash.ZERO;

  WalletMarks(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  boolean containsMark(int walletIndex, long value) {
    return index.contains(new Mark(walletIndex, value));
  }

  /** Returns false if the mark was present. */
  boolean addMark(int walletIndex, long value) {
    Mark mark = new Mark(walletIndex, value);
    if (!index.add(mark)) {
      return false;
    }
    Hash oldDigest = digest;
    undoLog.addAction(
        () -> {
          index.remove(marks.removeLast());
          digest = oldDigest;
        });
    marks.add(mark);
    digest = Hashing.hashRecord(new MarkLink(digest, mark));
    return true;
  }

  List<Mark> listMarks() {
    return List.copyOf(marks);
  }

  /** Returns null if there is no mark. */
  @Nullable Hash findDigest() {
    return marks.isEmpty() ? null : digest;
  }
}
