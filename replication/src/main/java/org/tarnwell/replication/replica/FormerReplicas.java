package org.tarnwell.replication.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.log.HeldUpdates;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.SnapshotRebuilder;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.PendingRollback;
import org.tarnwell.replication.storage.SnapshotStore;

/**
 * The ledgers that this node has left, and of whose history it may hold the last copy. A ledger
 * stays listed until a majority of its current members, and so an honest one, holds that history.
 * Nothing is stored: a new process asks again.
 */
public final class FormerReplicas {
  private static final int POLL_TICKS = 3;

  private final NodeContext context;

  /** For each listed ledger, the peers whose last answer showed the whole history. */
  private final Map<Integer, Set<Integer>> holdersByLedger = new TreeMap<>();

  /** For each ledger, the highest update that a store that was moved aside may hold. */
  private final Map<Integer, Long> quarantinedHeights = new TreeMap<>();

  /** The listed ledgers whose snapshot is being replaced. */
  private final Map<Integer, SnapshotRebuilder> rebuilders = new TreeMap<>();

  private int tickCount;

  public FormerReplicas(NodeContext context) {
    this.context = context;
    List<Store> stores = context.store().listQuarantinedStores();
    if (stores.isEmpty()) {
      return;
    }
    for (LedgerRecord ledger : context.chain().listLedgers()) {
      long height = getRecordedHeight(ledger);
      for (Store store : stores) {
        height = Math.max(height, HeldUpdates.readReplacedHeight(store, ledger.id()));
      }
      if (height > 0) {
        quarantinedHeights.put(ledger.id(), height);
      }
    }
  }

  /** Damage can hide a ledger in a store, so the chain's records count too. */
  private long getRecordedHeight(LedgerRecord ledger) {
    UpdateId start = hasParticipated(ledger) ? getEpoch(ledger.id()).start() : null;
    return start == null ? 0 : start.height();
  }

  /** The chain may record a handover from a replaced store after this process has started. */
  private long getQuarantinedHeight(int ledger) {
    Long height = quarantinedHeights.get(ledger);
    return height == null
        ? 0
        : Math.max(
            height, getRecordedHeight(Objects.requireNonNull(context.chain().findLedger(ledger))));
  }

  private boolean hasParticipated(LedgerRecord ledger) {
    return IntStream.range(1, ledger.nextEpoch())
        .mapToObj(number -> context.chain().findEpoch(ledger.id(), number))
        .anyMatch(epoch -> epoch != null && LedgerEpochs.isParticipant(epoch, context.self()));
  }

  /** Lists ledger if the store, or one that was moved aside, holds any of its updates. */
  public void addLedger(int ledger) {
    long liveHeight = new LedgerLog(context.store(), ledger).getState().headHeight();
    if (quarantinedHeights.containsKey(ledger) || liveHeight > 0) {
      holdersByLedger.put(ledger, new HashSet<>());
    }
  }

  public void removeLedger(int ledger) {
    holdersByLedger.remove(ledger);
    SnapshotRebuilder rebuilder = rebuilders.remove(ledger);
    if (rebuilder != null) {
      rebuilder.cancelRebuild();
    }
  }

  public void onTick() {
    if (++tickCount % POLL_TICKS != 0) {
      return;
    }
    for (int ledger : holdersByLedger.keySet()) {
      context.broadcastMessage(getEpoch(ledger).listMembers(), new PeerMessage.FetchStatus(ledger));
      submitCertificate(ledger);
      replaceVoidSnapshot(ledger);
    }
  }

  /** Members without a state start from a snapshot, and refuse one that the chain has voided. */
  private void replaceVoidSnapshot(int ledger) {
    Store store = context.store();
    if (rebuilders.containsKey(ledger) || store.getDiskLevel() == DiskLevel.FULL) {
      return;
    }
    SnapshotStore snapshots = new SnapshotStore(store, ledger);
    LedgerLog log = new LedgerLog(store, ledger);
    SnapshotManifest manifest = snapshots.findManifest();
    boolean isUnusable =
        manifest == null ? new PendingRollback(store, log, ledger).isPending() : isVoid(manifest);
    if (isUnusable && log.getState().backfillHeight() == 0) {
      SnapshotRebuilder rebuilder =
          SnapshotRebuilder.startRebuild(
              context, ledger, log, snapshots, () -> rebuilders.remove(ledger));
      if (rebuilder != null) {
        rebuilders.put(ledger, rebuilder);
      }
    }
  }

  private boolean isVoid(SnapshotManifest manifest) {
    LedgerEpochs epochs = new LedgerEpochs(context, manifest.header().ledger());
    UpdateId id = manifest.header().computeId();
    return !epochs.isRecordedOnChain(id)
        && epochs.isVoid(
            manifest.proof() == null ? id : manifest.proof().certificate().header().computeId());
  }

  /** A member that left in a rotation may hold the last certificate of the next epoch. */
  private void submitCertificate(int ledger) {
    LedgerLog log = new LedgerLog(context.store().getTolerantView(), ledger);
    Certificate certificate = log.findCertificate(log.getState().certifiedHeight());
    if (certificate != null) {
      context.submitToReportWindow(certificate);
    }
  }

  public void onStatus(int peer, PeerMessage.Status status) {
    Set<Integer> holders = holdersByLedger.get(status.ledger());
    if (holders == null) {
      return;
    }
    EpochRecord epoch = getEpoch(status.ledger());
    UpdateId start = epoch.start();
    // A member that executes the ledger from its first update has no gap, but may be far behind.
    if (!status.hasLostState()
        && status.hasHistory()
        && start != null
        && status.head().height() >= start.height()) {
      holders.add(peer);
    } else {
      holders.remove(peer);
    }
    holders.retainAll(epoch.listMembers());
    if (holders.size() >= epoch.getThresholds().majority()) {
      removeLedger(status.ledger());
    }
  }

  private EpochRecord getEpoch(int ledger) {
    return Objects.requireNonNull(context.chain().findCurrentEpoch(ledger));
  }

  public List<NodeStatus.ReplicaStatus> listStatuses() {
    return holdersByLedger.keySet().stream()
        .map(
            ledger ->
                StatusReader.createFormerStatus(
                    getEpoch(ledger),
                    new LedgerLog(context.store(), ledger).getState(),
                    getQuarantinedHeight(ledger)))
        .toList();
  }
}
