package org.tarnwell.server.storage;

import org.tarnwell.replication.host.Store;

/** A view of a store that refuses writes. */
interface ReadOnlyStore extends Store {
  @Override
  default void putValue(byte[] key, byte[] value) {
    throw new UnsupportedOperationException("the store is read-only");
  }

  @Override
  default void deleteKey(byte[] key) {
    throw new UnsupportedOperationException("the store is read-only");
  }
}
