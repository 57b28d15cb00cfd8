package org.tarnwell.replication.sync;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/** Repeats a slow {@link HistoryPass}, so that damage is repaired before a read meets it. */
public final class HistoryScrubber {
  private static final int PASS_INTERVAL_BLOCKS = 100;
  private static final int PAUSE_FACTOR = 200;

  private final NodeContext context;
  private final LedgerHead log;
  private final Rows rows;
  private PassPosition position;
  private @Nullable HistoryPass pass;

  public HistoryScrubber(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
    rows = new Rows(context.store());
    PassPosition stored = rows.findRow(PassPosition.class, createKey());
    position = Objects.requireNonNullElse(stored, createStart(0));
    if (stored == null) {
      // Otherwise a node that restarts often would never begin a pass.
      storePosition(position);
    }
  }

  private byte[] createKey() {
    return Table.SCRUB.createKey(log.getLedgerId());
  }

  private PassPosition createStart(long endHeight) {
    return PassPosition.createStart(endHeight, context.chain().getHeight());
  }

  private void storePosition(PassPosition next) {
    position = next;
    rows.putRow(PassPosition.class, createKey(), next);
  }

  public void onTick() {
    if (pass != null && !pass.isValid()) {
      pass.cancelPass();
      pass = null;
      storePosition(createStart(0));
    }
    if (pass != null || !log.hasHistory()) {
      return;
    }
    if (position.isFinished()
        && context.chain().getHeight() >= position.chainHeight() + PASS_INTERVAL_BLOCKS) {
      storePosition(createStart(log.getCertifiedHeight()));
    }
    if (!position.isFinished()) {
      pass = new HistoryPass(context, log, position, PAUSE_FACTOR, this::onStep);
    }
  }

  private void onStep() {
    storePosition(Objects.requireNonNull(pass).getPosition());
    if (position.isFinished()) {
      pass = null;
    }
  }
}
