package org.tarnwell.replication.log;

import java.util.Iterator;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.SnapshotReader;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.context.NodeContext;

/** Builds the state at a log's head in steps, from a snapshot and the updates after it. */
public final class StateLoader {
  private final NodeContext context;
  private final LedgerHead log;
  private final @Nullable SnapshotReader reader;
  private final Iterator<Bytes> chunks;
  private final Consumer<Ledger> onRestored;
  private final BiConsumer<Ledger, Execution> onReplayed;
  private @Nullable Ledger ledger;

  /** header is that of the snapshot, or null to start at the ledger's origin. */
  StateLoader(
      NodeContext context,
      LedgerHead log,
      @Nullable Header header,
      Iterator<Bytes> chunks,
      Consumer<Ledger> onRestored,
      BiConsumer<Ledger, Execution> onReplayed) {
    this.context = context;
    this.log = log;
    this.chunks = chunks;
    this.onRestored = onRestored;
    this.onReplayed = onReplayed;
    reader = header == null ? null : new SnapshotReader(header);
  }

  /**
   * Restores one chunk, or replays up to maxUpdateCount updates and hashes the last one's state.
   * Returns whether the state has reached the log's head.
   */
  public boolean runStep(long maxUpdateCount) {
    Ledger current = ledger;
    if (current != null) {
      current.replayUpdates(
          LongStream.rangeClosed(current.getHeadId().height() + 1, log.getHeight())
              .limit(maxUpdateCount)
              .mapToObj(log.getStorage()::getUpdate)
              .iterator(),
          context.chain(),
          execution -> onReplayed.accept(current, execution));
    } else if (reader != null && chunks.hasNext()) {
      reader.readChunk(chunks.next());
    } else {
      ledger = reader == null ? Ledger.createEmpty(log.getLedgerId()) : reader.createLedger();
      ledger.setWorkers(context.host().getWorkers());
      onRestored.accept(ledger);
    }
    return ledger != null && ledger.getHeadId().height() >= log.getHeight();
  }

  /** Runs all remaining steps, and hashes each replayed wallet only once. */
  public Ledger finishLoad() {
    boolean isLoaded = false;
    while (!isLoaded) {
      isLoaded = runStep(Long.MAX_VALUE);
    }
    return getLedger();
  }

  /** Valid once {@link #runStep} has returned true. */
  public Ledger getLedger() {
    return Objects.requireNonNull(ledger);
  }
}
