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
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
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
  private record LogId(ChainView.@Nullable Tip tip, int ledger, LedgerLog.@Nullable State state) {}

  private final Store liveStore;
  private final ChainView chain;
  private final Map<LogId, Long> maxHeights = new HashMap<>();

  /** The chain height at which canCompareStores last read the stores, and its result. */
  private long checkedHeight = -1;

  private boolean canCompareStores;

  /** The lowest tip of a replaced store that was above the live tip at the last comparison. */
  private long nextComparisonHeight = Long.MAX_VALUE;

  public DiscardedBranches(Store liveStore, ChainView chain) {
    this.liveStore = liveStore;
    this.chain = chain;
  }

  /** Returns false while a replaced store extends the live tip, as the next block may do too. */
  public boolean canCompareStores() {
    if (!canCompareStores && checkedHeight != chain.getHeight()) {
      checkedHeight = chain.getHeight();
      canCompareStores = liveStore.listQuarantinedStores().stream().noneMatch(this::extendsLiveTip);
    }
    return canCompareStores;
  }

  private boolean extendsLiveTip(Store store) {
    ChainView.Tip tip = findTip(store);
    ChainView.Tip liveTip = findTip(liveStore);
    if (tip == null || tip.height() <= chain.getHeight()) {
      return false;
    }
    SignedBlock stored = BlockComparison.findBlock(store, chain.getHeight());
    return liveTip == null
        || (stored != null && Hashing.hashRecord(stored.block()).equals(liveTip.hash()));
  }

  /** Returns the live store, whose replaced stores end before their first conflicting updates. */
  public Store createFilteredStore(NodeHost host, ForkEvidence evidence) {
    compareStores(host, evidence);
    if (maxHeights.isEmpty() && nextComparisonHeight == Long.MAX_VALUE) {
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

  /** Returns the ledgers whose logs the filtered store truncates, in ascending order. */
  public List<Integer> listTruncatedLedgers() {
    return maxHeights.keySet().stream().map(LogId::ledger).distinct().sorted().toList();
  }

  /** Returns whether the chain has reached the tip of a store that was longer when compared. */
  public boolean isComparisonDue() {
    return chain.getHeight() >= nextComparisonHeight;
  }

  /**
   * Updates the filtered store. An update whose chainHeight exceeds the live tip is hidden too,
   * because a future block can make it invalid.
   */
  public void compareStores(NodeHost host, ForkEvidence evidence) {
    maxHeights.clear();
    nextComparisonHeight = Long.MAX_VALUE;
    for (Store store : liveStore.listQuarantinedStores()) {
      ChainView.Tip tip = findTip(store);
      Hash liveHash = tip == null ? null : evidence.findBlockHash(tip.height());
      BlockComparison blocks =
          new BlockComparison(
              store,
              liveStore,
              tip == null || store.mayHaveLostWrite(ChainView.createTipKey())
                  ? chain.getHeight()
                  : Math.min(tip.height(), chain.getHeight()));
      long differingHeight = blocks.getMaxDifferingHeight();
      if (differingHeight == 0 && (tip == null || tip.hash().equals(liveHash))) {
        continue;
      }
      long tipHeight = QuarantinedBlocks.findTipHeight(store, differingHeight);
      boolean isLonger = tipHeight > chain.getHeight();
      if (isLonger) {
        nextComparisonHeight = Math.min(nextComparisonHeight, tipHeight);
      }
      if (liveHash != null
          || evidence.isConflicting(BlockComparison.findBlock(store, differingHeight))) {
        evidence.recordDiscardedTip(tipHeight);
      }
      for (LedgerRecord ledger : chain.listLedgers()) {
        Long maxHeight = findTruncationHeight(store, ledger.id(), blocks);
        if (maxHeight == null) {
          continue;
        }
        maxHeights.put(readLogId(store, tip, ledger.id()), maxHeight);
        if (isLonger) {
          host.logEvent(
              "branch_undecided",
              ledger.id(),
              "a replaced store's updates above height=%d are hidden until chain_height=%d; keep it"
                  .formatted(maxHeight, tipHeight));
        } else {
          host.logEvent(
              "discarded_branch",
              ledger.id(),
              "a replaced store's updates above height=%d depend on another branch of the chain"
                  .formatted(maxHeight));
        }
      }
    }
  }

  private static Store truncateLogs(Store store, Map<LogId, Long> maxHeights) {
    ChainView.Tip tip = findTip(store);
    Store view = store;
    for (Map.Entry<LogId, Long> entry : maxHeights.entrySet()) {
      int ledger = entry.getKey().ledger();
      if (entry.getKey().equals(readLogId(store, tip, ledger))) {
        view = new TruncatedStore(view, ledger, entry.getValue());
      }
    }
    return view;
  }

  private static ChainView.@Nullable Tip findTip(Store store) {
    return QuarantinedBlocks.findRow(store, ChainView.Tip.class, ChainView.createTipKey());
  }

  private static LogId readLogId(Store store, ChainView.@Nullable Tip tip, int ledger) {
    byte[] key = Table.LOG_STATE.createKey(ledger);
    return new LogId(tip, ledger, QuarantinedBlocks.findRow(store, LedgerLog.State.class, key));
  }

  /** Returns the height before the first conflicting update, or null if no header conflicts. */
  private @Nullable Long findTruncationHeight(Store store, int ledger, BlockComparison blocks) {
    try {
      LedgerLog log = new LedgerLog(store, ledger);
      LedgerLog.SignedHeader last = log.findHeader(log.getState().headHeight());
      if (last == null) {
        // The log is empty, or a recovery waits for its unreadable end anyway.
        return null;
      }
      long vaultConflictHeight =
          Math.min(
              blocks.getConflictHeight(ledger),
              getVaultConflictHeight(
                  store, ledger, Math.min(last.header().chainHeight(), chain.getHeight())));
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
