package org.tarnwell.server.chain;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.host.Store;
import org.tarnwell.settlement.ChainArchive;

/** The chain's archive, under its own key prefix in the store that holds the snapshot. */
record StoredArchive(Store store) implements ChainArchive {
  private static final byte KEY_PREFIX = 'r';

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return store.getValue(addPrefix(key));
  }

  @Override
  public void putValue(byte[] key, byte[] value) {
    store.putValue(addPrefix(key), value);
  }

  private static byte[] addPrefix(byte[] key) {
    return ByteBuffer.allocate(1 + key.length).put(KEY_PREFIX).put(key).array();
  }
}
