package org.tarnwell.server.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;

/** A thread-safe view of an engine. It may see a part of a batch that is being written. */
record SyncedReader(StorageEngine engine) implements Store {
  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return engine.readValue(key);
  }

  @Override
  public List<Row> scanRange(byte[] fromKey, byte[] toKey, int limit) {
    List<Row> rows = new ArrayList<>();
    if (limit > 0) {
      engine.visitRows(
          fromKey,
          toKey,
          (key, value) ->
              rows.add(new Row(Bytes.wrapArray(key), Bytes.wrapArray(value)))
                  && rows.size() < limit);
    }
    return rows;
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    throw new UnsupportedOperationException("this view of the store is read-only");
  }

  @Override
  public void deleteKey(byte[] key) {
    putValue(key, Database.TOMBSTONE);
  }
}
