package org.tarnwell.replication.log;

import java.util.HashMap;
import java.util.Map;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * The recent updates whose every request this member has authenticated, by a tag or a signature.
 * Other members may have accepted such an update because of that, so this one must keep and endorse
 * it even if a request's signature is invalid (docs/protocol-tags.md).
 */
public final class ConfirmedUpdates {
  /** A member confirms no update that is a window above its certificate, so slots are reused. */
  private static final int SLOT_COUNT = 4 * LedgerHead.WINDOW;

  private final Rows rows;
  private final int ledger;
  private final Map<Long, UpdateId> bySlot = new HashMap<>();

  ConfirmedUpdates(Store store, int ledger) {
    this.rows = new Rows(store);
    this.ledger = ledger;
    for (UpdateId update :
        rows.scanRows(UpdateId.class, createKey(0), createKey(SLOT_COUNT), SLOT_COUNT)) {
      bySlot.put(getSlot(update), update);
    }
  }

  public boolean containsUpdate(UpdateId update) {
    return update.equals(bySlot.get(getSlot(update)));
  }

  /** Returns true also if a later update has replaced the record that would tell. */
  public boolean mayHaveConfirmed(UpdateId update) {
    UpdateId held = bySlot.get(getSlot(update));
    return held != null
        && (held.equals(update)
            || held.epoch() > update.epoch()
            || (held.epoch() == update.epoch() && held.height() > update.height()));
  }

  /** Returns false if update's slot holds one of its epoch that is at least as high. */
  public boolean hasRoomFor(UpdateId update) {
    UpdateId held = bySlot.get(getSlot(update));
    return held == null || held.epoch() != update.epoch() || held.height() < update.height();
  }

  /** update must have room, and belong to the epoch of the log's head. */
  public void addUpdate(UpdateId update) {
    bySlot.put(getSlot(update), update);
    rows.putRow(UpdateId.class, createKey(getSlot(update)), update);
  }

  private static long getSlot(UpdateId update) {
    return update.height() % SLOT_COUNT;
  }

  private byte[] createKey(long slot) {
    return Table.CONFIRMED_UPDATE.createKey(ledger, slot);
  }
}
