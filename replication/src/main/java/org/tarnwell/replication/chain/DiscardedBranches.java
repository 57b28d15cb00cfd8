package org.tarnwell.replication.chain;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.storage.ForwardingStore;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.replication.storage.TruncatedStore;

/**
 * Hides the updates in replaced stores that depend on a discarded branch of the chain: those that
 * book other vault events than the live branch has, or name an epoch that it lacks.
 */
public final class DiscardedBranches {
  /** Identifies a log in a replaced store, whose view lasts for only one event. */
  private record LogId(ChainView.Tip tip, int ledger, LedgerLog.@Nullable State state) {}

  private final Store liveStore;
  private final ChainView chain;
  private final long maxTipHeight;

  public DiscardedBranches(Store liveStore, ChainView chain) {
    this.liveStore = liveStore;
    this.chain = chain;
    maxTipHeight =
        liveStore.listQuarantinedStores().stream()
            .map(DiscardedBranches::findTip)
            .mapToLong(tip -> tip == null ? 0 : tip.height())
            .reduce(0, Math::max);
  }

  /** Returns whether the live branch is as long as that of every replaced store. */
  public boolean canCompareStores() {
    return chain.getHeight() >= maxTipHeight;
  }

  /** Returns the live store, whose replaced stores end before their first conflicting updates. */
  public Store createFilteredStore(NodeHost host, ForkEvidence evidence) {
    Map<LogId, Long> maxHeights = new HashMap<>();
    for (Store store : liveStore.listQuarantinedStores()) {
      ChainView.Tip tip = findTip(store);
      Hash liveHash = tip == null ? null : evidence.findBlockHash(tip.height());
      if (tip == null || tip.hash().equals(liveHash)) {
        continue;
      }
      if (liveHash != null) {
        evidence.recordDiscardedTip(tip.height());
      }
      for (LedgerRecord ledger : chain.listLedgers()) {
        Long maxHeight = findTruncationHeight(store, ledger.id());
        if (maxHeight != null) {
          maxHeights.put(readLogId(store, tip, ledger.id()), maxHeight);
          host.logEvent(
              "discarded_branch",
              ledger.id(),
              "a replaced store's updates above height=%d depend on another branch of the chain"
                  .formatted(maxHeight));
        }
      }
    }
    if (maxHeights.isEmpty()) {
      return liveStore;
    }
    return new ForwardingStore(liveStore) {
      @Override
      public List<Store> listQuarantinedStores() {
        return liveStore.listQuarantinedStores().stream()
            .map(store -> truncateLogs(store, maxHeights))
            .toList();
      }
    };
  }

  private static Store truncateLogs(Store store, Map<LogId, Long> maxHeights) {
    ChainView.Tip tip = findTip(store);
    Store view = store;
    for (Map.Entry<LogId, Long> entry : maxHeights.entrySet()) {
      int ledger = entry.getKey().ledger();
      if (tip != null && entry.getKey().equals(readLogId(store, tip, ledger))) {
        view = new TruncatedStore(view, ledger, entry.getValue());
      }
    }
    return view;
  }

  private static ChainView.@Nullable Tip findTip(Store store) {
    return QuarantinedBlocks.findRow(store, ChainView.Tip.class, ChainView.createTipKey());
  }

  private static LogId readLogId(Store store, ChainView.Tip tip, int ledger) {
    byte[] key = Table.LOG_STATE.createKey(ledger);
    return new LogId(tip, ledger, QuarantinedBlocks.findRow(store, LedgerLog.State.class, key));
  }

  /** Returns the height before the first conflicting update, or null if no header conflicts. */
  private @Nullable Long findTruncationHeight(Store store, int ledger) {
    try {
      LedgerLog log = new LedgerLog(store, ledger);
      LedgerLog.SignedHeader last = log.findHeader(log.getState().headHeight());
      if (last == null) {
        // The log is empty, or a recovery waits for its unreadable end anyway.
        return null;
      }
      long vaultConflictHeight = getVaultConflictHeight(store, ledger, last.header().chainHeight());
      if (isCompatible(store, last.header(), vaultConflictHeight)) {
        return null;
      }
      long lowHeight = 0;
      long highHeight = last.header().height();
      while (lowHeight + 1 < highHeight) {
        long middleHeight = (lowHeight + highHeight) / 2;
        LedgerLog.SignedHeader middle = log.findHeader(middleHeight);
        if (middle != null && isCompatible(store, middle.header(), vaultConflictHeight)) {
          lowHeight = middleHeight;
        } else {
          highHeight = middleHeight;
        }
      }
      return lowHeight;
    } catch (MalformedException _) {
      // A row that cannot be decoded serves no update, and must not stop the node.
      return null;
    }
  }

  /** Returns the first block whose vault events differ, or throughHeight + 1. */
  private long getVaultConflictHeight(Store store, int ledger, long throughHeight) {
    byte[] fromKey = Table.VAULT_EVENTS.createKey(ledger, 0);
    byte[] toKey = Table.VAULT_EVENTS.createKey(ledger, throughHeight + 1);
    return Stream.of(store, liveStore)
        .flatMap(each -> each.scanRange(fromKey, toKey, Integer.MAX_VALUE).stream())
        .map(row -> row.key().getArray())
        .filter(key -> !Arrays.equals(store.getValue(key), liveStore.getValue(key)))
        .filter(key -> store.getValue(key) != null || !store.mayHaveLostWrite(key))
        .mapToLong(key -> ByteBuffer.wrap(key).getLong(Table.PREFIX_BYTES))
        .reduce(throughHeight + 1, Math::min);
  }

  private boolean isCompatible(Store store, Header header, long vaultConflictHeight) {
    return header.chainHeight() < vaultConflictHeight
        && isSameEpoch(store, header.ledger(), header.epoch())
        && isSameEpoch(store, header.ledger(), header.handoverEpoch());
  }

  /** Epoch 0 has no record. An epoch has no start until the chain records its handover. */
  private boolean isSameEpoch(Store store, int ledger, int epoch) {
    EpochRecord stored =
        QuarantinedBlocks.findRow(store, EpochRecord.class, Table.EPOCH.createKey(ledger, epoch));
    EpochRecord live = chain.findEpoch(ledger, epoch);
    return stored == null
        || (live != null
            && live.registeredAt() == stored.registeredAt()
            && live.listParticipants().equals(stored.listParticipants())
            && (live.start() == null
                || stored.start() == null
                || live.start().equals(stored.start())));
  }
}
