package org.tarnwell.replication.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.LedgerLog.SignedHeader;

/**
 * The uncommitted updates that a ledger's log has dropped. A freeze can still make one its base,
 * through an earlier endorsement or a lock that appears late, and this may be the only honest copy.
 */
public final class DroppedUpdates {
  private final Rows rows;
  private final int ledger;

  /** False saves a range scan per block. */
  private boolean mayHaveRows = true;

  public DroppedUpdates(Store store, int ledger) {
    this.rows = new Rows(store);
    this.ledger = ledger;
  }

  private byte[] createKey(Table table, long height, Hash hash) {
    return table
        .beginKey(ledger, Long.BYTES + Hash.LENGTH)
        .putLong(height)
        .put(hash.getArray())
        .array();
  }

  public void addUpdate(Update update) {
    long height = update.header().height();
    Hash hash = Hashing.hashRecord(update.header());
    rows.putRow(
        SignedHeader.class,
        createKey(Table.DROPPED_HEADER, height, hash),
        new SignedHeader(update.header(), update.signature()));
    rows.putRow(UpdateBody.class, createKey(Table.DROPPED_BODY, height, hash), update.body());
    mayHaveRows = true;
  }

  public @Nullable SignedHeader findHeader(long height, Hash hash) {
    return rows.findRow(SignedHeader.class, createKey(Table.DROPPED_HEADER, height, hash));
  }

  public @Nullable Update findUpdate(long height, Hash hash) {
    SignedHeader signed = findHeader(height, hash);
    UpdateBody body = rows.findRow(UpdateBody.class, createKey(Table.DROPPED_BODY, height, hash));
    return signed == null || body == null
        ? null
        : new Update(signed.header(), signed.signature(), body);
  }

  /** Returns the first limit headers, in ascending order of height. */
  public List<SignedHeader> listHeaders(int limit) {
    return rows.scanRows(
        SignedHeader.class,
        Table.DROPPED_HEADER.createKey(ledger),
        Table.DROPPED_HEADER.createKey(ledger + 1),
        limit);
  }

  public void deleteUpdate(Header header) {
    Hash hash = Hashing.hashRecord(header);
    rows.deleteRow(createKey(Table.DROPPED_HEADER, header.height(), hash));
    rows.deleteRow(createKey(Table.DROPPED_BODY, header.height(), hash));
  }

  /** Deletes the updates at the heights at which the log holds the committed ones. */
  public void discardThrough(long certifiedHeight) {
    if (!mayHaveRows) {
      return;
    }
    List<SignedHeader> held = listHeaders(Integer.MAX_VALUE);
    mayHaveRows = false;
    for (SignedHeader signed : held) {
      Header header = signed.header();
      if (header.height() > certifiedHeight) {
        mayHaveRows = true;
      } else {
        deleteUpdate(header);
      }
    }
  }
}
