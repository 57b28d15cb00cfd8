package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.tarnwell.replication.host.Store;

/**
 * Replaces the index of formats 1 and 2, which had a row per entry, with one that is rebuilt from
 * the stored results. It runs before the node starts, and resumes after a crash.
 */
public final class IndexMigration {
  private static final int DELETED_ROWS_PER_STEP = 10_000;

  private static final List<Table> OLD_TABLES =
      List.of(Table.HISTORY_INDEX, Table.REQUEST_INDEX, Table.CHANNEL_INDEX, Table.INCOMING_INDEX);

  /** The first ledger that is not rebuilt, and whether its rebuild has begun. */
  public record Progress(int ledger, boolean isStarted) {}

  private static final Progress FINISHED = new Progress(Integer.MAX_VALUE, false);

  private final Store store;
  private final Rows rows;
  private final Runnable syncAction;

  /** syncAction makes the earlier writes durable. A crash must keep none or all since its call. */
  public IndexMigration(Store store, Runnable syncAction) {
    this.store = store;
    this.rows = new Rows(store);
    this.syncAction = syncAction;
  }

  /** A new store must be migrated too, before its first write, which records its format. */
  public void migrateStore(long seed) {
    Progress progress =
        Objects.requireNonNullElse(
            rows.findRow(Progress.class, Table.INDEX_MIGRATION.createKey(0)),
            new Progress(0, false));
    if (progress.equals(FINISHED)) {
      return;
    }
    OLD_TABLES.forEach(this::deleteTable);
    for (Store.Row row :
        store.scanRange(
            Table.LOG_STATE.createKey(progress.ledger()),
            Table.LOG_STATE.createKey(-1),
            Integer.MAX_VALUE)) {
      int ledger = ByteBuffer.wrap(row.key().getArray()).getInt(1);
      LedgerLog log = new LedgerLog(store, ledger, seed);
      if (!progress.equals(new Progress(ledger, true))) {
        log.resetIndexedHeight();
        putProgress(new Progress(ledger, true));
      }
      while (!log.replayIndex()) {
        syncAction.run();
      }
    }
    putProgress(FINISHED);
  }

  private void putProgress(Progress progress) {
    rows.putRow(Progress.class, Table.INDEX_MIGRATION.createKey(0), progress);
  }

  private void deleteTable(Table table) {
    byte[] fromKey = table.createKey(0);
    while (true) {
      List<Store.Row> found = store.scanRange(fromKey, table.createKey(-1), DELETED_ROWS_PER_STEP);
      if (found.isEmpty()) {
        return;
      }
      found.forEach(row -> store.deleteKey(row.key().getArray()));
      fromKey = found.getLast().key().getArray();
      syncAction.run();
    }
  }
}
