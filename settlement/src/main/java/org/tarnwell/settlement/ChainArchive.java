package org.tarnwell.settlement;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * Key-value storage for the chain's records that have left its memory. Reads see earlier writes.
 */
public interface ChainArchive {
  byte @Nullable [] getValue(byte[] key);

  void putValue(byte[] key, byte[] value);

  static ChainArchive createInMemory() {
    Map<Bytes, byte[]> rows = new HashMap<>();
    return new ChainArchive() {
      @Override
      public byte @Nullable [] getValue(byte[] key) {
        return rows.get(Bytes.wrapArray(key));
      }

      @Override
      public void putValue(byte[] key, byte[] value) {
        rows.put(Bytes.wrapArray(key), value);
      }
    };
  }
}
