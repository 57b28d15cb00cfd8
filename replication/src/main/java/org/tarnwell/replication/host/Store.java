package org.tarnwell.replication.host;

import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;

/**
 * A node's ordered key-value storage. Reads see all earlier writes. A write is durable once a later
 * {@link NodeHost#syncStore} completes. A crash keeps a prefix of the writes, which never ends
 * between two writes of one event. Keys compare as unsigned bytes. Arrays are never modified
 * afterwards.
 */
public interface Store {
  byte @Nullable [] getValue(byte[] key);

  void putValue(byte[] key, byte[] value);

  void deleteKey(byte[] key);

  /**
   * As {@link #putValue}, for a row that can be fetched again. It delays no sync, and a crash may
   * lose it although it keeps later writes, until {@link #flushUnloggedValues} has finished.
   */
  default void putUnloggedValue(byte[] key, byte[] value) {
    putValue(key, value);
  }

  /**
   * Returns a condition. Once that holds, a crash that keeps any later write also keeps the values
   * of all earlier calls of {@link #putUnloggedValue}.
   */
  default BooleanSupplier flushUnloggedValues() {
    return () -> true;
  }

  /** Returns up to limit rows with fromKey <= key < toKey, in ascending order. */
  List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit);

  /**
   * Returns a read-only view in which a damaged row of an update is absent, for answers whose
   * recipient verifies them and can ask another node.
   */
  default Store getTolerantView() {
    return this;
  }

  /**
   * Returns the result of reader, which must have no side effect. If it reads a damaged row of an
   * update, it is aborted, and the result is that of onDamage for the row's key. Outside this
   * method and the tolerant view, a read of that row stops the node.
   */
  default <T extends @Nullable Object> T readUnlessDamaged(
      Supplier<T> reader, Function<byte[], T> onDamage) {
    return reader.get();
  }

  /**
   * Returns the exception to throw if the row of key is absent although other rows show that it was
   * written. It has the effect of a read of a damaged row.
   */
  default RuntimeException createMissingRowException(byte[] key) {
    return new IllegalStateException("the store lacks key=" + Bytes.wrapArray(key));
  }

  /** Returns how many reads, through any view, have met a damaged row of ledger's updates. */
  default long getDamageCount(int ledger) {
    return 0;
  }

  /** Returns tolerant views, for this event, of the damaged stores that this one has replaced. */
  default List<Store> listQuarantinedStores() {
    return List.of();
  }

  /**
   * Returns whether damage may hide the last durable write of key, so that {@link #getValue}
   * returns an older value or null. That can happen only in a store that was moved aside.
   */
  default boolean mayHaveLostWrite(byte[] key) {
    return false;
  }

  /** Returns whether so many writes are unprocessed that more would delay the next syncs. */
  default boolean isBacklogged() {
    return false;
  }

  /**
   * Makes all writes durable, which frees their memory. A crash may then split the writes of this
   * event.
   */
  default void syncBlocking() {}

  default DiskLevel getDiskLevel() {
    return DiskLevel.NORMAL;
  }

  /**
   * Deletes ledger's rows of {@code Table.LEDGER_TABLES}, atomically and possibly after this event.
   * The caller writes none of them until they are gone, and repeats the call after a restart.
   */
  default void purgeLedger(int ledger) {
    throw new UnsupportedOperationException("this store cannot purge ledger=" + ledger);
  }

  /**
   * Returns, for a quarantined store, the ledgers whose updates {@link #purgeLedger} can delete
   * from it. Its other rows stay.
   */
  default Set<Integer> listDisposableLedgers() {
    return Set.of();
  }

  /**
   * Returns the newest header among those updates of ledger, found without the log's state. Returns
   * null until they are all read, or if damage may hide it.
   */
  default @Nullable Header findNewestDisposableHeader(int ledger) {
    return null;
  }

  /** One key and its value. */
  record Row(Bytes key, Bytes value) {}
}
