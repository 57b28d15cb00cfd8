package org.tarnwell.replication.storage;

import java.nio.ByteBuffer;
import java.util.List;
import org.tarnwell.replication.host.Store;

/**
 * The tables of a node's {@link Store}. A key is the table's ordinal byte, then its columns. The
 * tables whose names end in INDEX are empty after {@link IndexMigration}.
 */
public enum Table {
  NODE_STATE,
  BLOCK,
  OPERATOR,
  LEDGER,
  EPOCH,
  VAULT_EVENTS,
  LOG_STATE,
  HEADER,
  BODY,
  CERTIFICATE,
  HISTORY_INDEX,
  REQUEST_INDEX,
  CHANNEL_INDEX,
  SNAPSHOT_MANIFEST,
  SNAPSHOT_CHUNK,
  EPOCH_STATE,
  RESULT_BLOCK,
  SOURCE_CERTIFICATE,
  INCOMING_INDEX,
  OPERATOR_SILENCE,
  INDEX_RUN,
  INDEX_FILTER,
  INDEX_PAGE,
  INDEX_MIGRATION,
  VOID_UPDATE,
  CHANNEL_HEADS,
  CHAIN_LEAD,
  HANDOVER,
  PURGE,
  DROPPED_HEADER,
  DROPPED_BODY,
  EVIDENCE,
  RECENT_CERTIFICATE,
  SCRUB,
  WITNESS_STATE,
  SOURCE_PROOF,
  REPAIR_MESSAGE,
  CONFIRMED_UPDATE,
  ROLLBACK,
  VOID_SNAPSHOT,
  SELECTION_FENCE;

  /**
   * The tables, keyed by ledger, that hold a copy of a ledger. What the node has signed, and the
   * updates that a takeover has voided, are not among them.
   */
  public static final List<Table> LEDGER_TABLES =
      List.of(
          LOG_STATE,
          HEADER,
          BODY,
          CERTIFICATE,
          SNAPSHOT_MANIFEST,
          SNAPSHOT_CHUNK,
          RESULT_BLOCK,
          INDEX_RUN,
          INDEX_FILTER,
          INDEX_PAGE,
          CHANNEL_HEADS,
          HANDOVER,
          DROPPED_HEADER,
          DROPPED_BODY,
          EVIDENCE,
          RECENT_CERTIFICATE,
          SCRUB,
          SOURCE_CERTIFICATE,
          REPAIR_MESSAGE,
          CONFIRMED_UPDATE,
          ROLLBACK,
          PURGE);

  /** The length of the ordinal and the id, with which every key starts. */
  public static final int PREFIX_BYTES = 1 + Integer.BYTES;

  /**
   * Returns whether key is in a table from which only a rollback or a purge deletes, and whose keys
   * continue with a ledger and a height.
   */
  public static boolean isArchiveKey(byte[] key) {
    return key.length > 0
        && (key[0] == HEADER.ordinal()
            || key[0] == BODY.ordinal()
            || key[0] == CERTIFICATE.ordinal()
            || key[0] == RESULT_BLOCK.ordinal());
  }

  /** Returns a buffer for a key of this table with columnBytes bytes after the id. */
  public ByteBuffer beginKey(int id, int columnBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + columnBytes).put((byte) ordinal()).putInt(id);
  }

  public byte[] createKey(int id) {
    return beginKey(id, 0).array();
  }

  public byte[] createKey(int id, long column) {
    return beginKey(id, 8).putLong(column).array();
  }
}
