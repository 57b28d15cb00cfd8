package org.tarnwell.replication.log;

import java.util.Objects;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.SnapshotWriter;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.replication.storage.Table;

/**
 * Stores the genesis updates of the ledgers that a new node starts with. It holds one state and one
 * update at a time, so it syncs in between, and a repeat continues an import that a crash has
 * ended.
 */
public final class GenesisImport {
  /** No earlier format has a key with a column in this table. Format 1 has one with the id 1. */
  private static final byte[] UNFINISHED_KEY = Table.NODE_STATE.createKey(0, 0);

  private final Store store;
  private final int ledgerId;
  private final Ledger ledger;
  private final LedgerLog log;

  private GenesisImport(Store store, int ledgerId) {
    this.store = store;
    this.ledgerId = ledgerId;
    ledger = Ledger.createEmpty(ledgerId);
    log = new LedgerLog(store, ledgerId);
  }

  /** It is false for any store with which a node has run, because that has the node's row. */
  public static boolean isUnfinished(Store store) {
    return store.getValue(UNFINISHED_KEY) != null
        && store.getValue(Table.NODE_STATE.createKey(0)) == null;
  }

  /** Each ledger's updates must be consecutive. Returns whether there was any. */
  public static boolean importUpdates(Store store, ChainReader chain, Iterable<Update> updates) {
    GenesisImport current = null;
    for (Update update : updates) {
      if (current == null) {
        store.putValue(UNFINISHED_KEY, new byte[1]);
      } else if (current.ledgerId != update.header().ledger()) {
        current.storeSnapshot();
        current = null;
      }
      if (current == null) {
        current = new GenesisImport(store, update.header().ledger());
      }
      current.storeUpdate(update, chain);
    }
    if (current != null) {
      current.storeSnapshot();
      store.deleteKey(UNFINISHED_KEY);
    }
    return current != null;
  }

  private void storeUpdate(Update update, ChainReader chain) {
    Execution execution = ledger.executeUpdate(update, chain);
    if (update.header().height() > log.getState().headHeight()) {
      log.appendUpdate(new ExecutedUpdate(update, execution.results()), execution.resultsTree());
      syncIfBacklogged();
    }
  }

  private void storeSnapshot() {
    SnapshotStore snapshots = new SnapshotStore(store, ledgerId);
    snapshots.deleteAbandonedChunks();
    SnapshotStore.Draft draft = snapshots.createDraft();
    for (SnapshotWriter writer = ledger.beginSnapshot(); writer.hasNextChunk(); ) {
      draft.addChunk(writer.createNextChunk());
      syncIfBacklogged();
    }
    draft.commitSnapshot(Objects.requireNonNull(ledger.getHead()), null);
  }

  private void syncIfBacklogged() {
    if (store.isBacklogged()) {
      store.syncBlocking();
    }
  }
}
