package org.tarnwell.replication.log;

import java.util.Set;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.Rows;
import org.tarnwell.replication.storage.Table;

/**
 * The last updates whose requests this member accepted by their MACs, in a store of format 4. Such
 * an update may be committed although a request's signature is invalid, so the member keeps and
 * endorses it. Nothing adds to them.
 */
public final class ConfirmedUpdates {
  private final Set<UpdateId> updates;

  ConfirmedUpdates(Store store, int ledger) {
    updates =
        Set.copyOf(
            new Rows(store)
                .scanRows(
                    UpdateId.class,
                    Table.CONFIRMED_UPDATE.createKey(ledger, 0),
                    Table.CONFIRMED_UPDATE.createKey(ledger, Long.MAX_VALUE),
                    Integer.MAX_VALUE));
  }

  public boolean containsUpdate(UpdateId update) {
    return updates.contains(update);
  }
}
