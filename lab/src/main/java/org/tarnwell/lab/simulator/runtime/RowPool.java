package org.tarnwell.lab.simulator.runtime;

import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.host.Store;

/**
 * Lets simulated disks share the arrays of equal rows. The replicas of a ledger write the same rows
 * at about the same time, so a small cache of recent rows finds nearly all of them.
 */
public final class RowPool {
  private Store.@Nullable Row[] recentRows;

  /** A capacity of 0 shares nothing. */
  RowPool(int capacity) {
    recentRows = new Store.Row[capacity];
  }

  public void setCapacity(int capacity) {
    recentRows = new Store.Row[capacity];
  }

  Store.Row internRow(byte[] key, byte[] value) {
    Store.Row row = new Store.Row(Bytes.wrapArray(key), Bytes.wrapArray(value));
    if (recentRows.length == 0) {
      return row;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(key);
    int index = (int) (checksum.getValue() % recentRows.length);
    Store.Row recent = recentRows[index];
    if (recent != null && recent.equals(row)) {
      return recent;
    }
    recentRows[index] = row;
    return row;
  }
}
