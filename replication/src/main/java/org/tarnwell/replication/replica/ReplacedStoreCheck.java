package org.tarnwell.replication.replica;

import java.util.HashSet;
import java.util.Set;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * Keeps the status from calling a history complete while only a replaced store holds a certified
 * update. Agreement with the peers does not show that, because they may have been restored too.
 */
final class ReplacedStoreCheck {
  private final Store liveStore;

  /** Each replaced store's last certified header, until the live log has it certified. */
  private final Set<Header> missingHeaders = new HashSet<>();

  ReplacedStoreCheck(Store liveStore, int ledger) {
    this.liveStore = liveStore;
    for (Store store : liveStore.listQuarantinedStores()) {
      try {
        LedgerLog log = new LedgerLog(store, ledger);
        LedgerLog.SignedHeader certified = log.findHeader(log.getState().certifiedHeight());
        if (certified != null) {
          missingHeaders.add(certified.header());
        }
      } catch (MalformedException _) {
        // A row that cannot be decoded serves no update, and must not stop the node.
      }
    }
  }

  NodeStatus.ReplicaStatus addMissingHeight(NodeStatus.ReplicaStatus status) {
    if (missingHeaders.isEmpty() || status.backfillHeight() > 0) {
      return status;
    }
    LedgerLog log = new LedgerLog(liveStore.getTolerantView(), status.ledger());
    missingHeaders.removeIf(header -> isCertified(log, header));
    return status.withBackfillHeight(
        missingHeaders.stream().mapToLong(Header::height).max().orElse(0));
  }

  private static boolean isCertified(LedgerLog log, Header header) {
    LedgerLog.SignedHeader stored = log.findHeader(header.height());
    return stored != null
        && stored.header().equals(header)
        && header.height() <= log.getState().certifiedHeight();
  }
}
