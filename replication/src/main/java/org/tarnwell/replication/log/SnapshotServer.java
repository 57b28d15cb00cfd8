package org.tarnwell.replication.log;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;

/** Serves a ledger's snapshot to peers, also after the node has left the ledger. */
public final class SnapshotServer {
  /** Exceeds the longest time for which a requester waits for a chunk. */
  private static final int LEASE_TICKS = 100;

  private final NodeContext context;

  /** Those of replaced stores that lack a chunk, and would otherwise hide an older, intact one. */
  private final Set<UpdateId> damagedSnapshots = new HashSet<>();

  public SnapshotServer(NodeContext context) {
    this.context = context;
  }

  /** log is null without a replica, and then no new snapshot replaces the stored one. */
  public @Nullable PeerMessage findChunk(
      int peer, PeerMessage.FetchSnapshot fetch, @Nullable LedgerHead log) {
    PeerMessage replaced =
        Stores.readReplacedStores(context.store(), store -> findReplacedChunk(store, fetch))
            .findFirst()
            .orElse(null);
    if (replaced != null) {
      return replaced;
    }
    SnapshotStore snapshots =
        log == null ? new SnapshotStore(context.store(), fetch.ledger()) : log.getSnapshots();
    SnapshotStore.Committed snapshot = snapshots.findSnapshot(peer, fetch.height());
    int index = fetch.chunkIndex();
    if (snapshot == null
        || index < SnapshotManifest.NO_CHUNK
        || index >= snapshot.manifest().chunkCount()) {
      return null;
    }
    Bytes data = Bytes.EMPTY;
    if (index != SnapshotManifest.NO_CHUNK) {
      data = snapshots.getChunk(snapshot, index);
      if (snapshot.manifest().chunkCount() > 1) {
        snapshots.leaseSnapshot(
            peer, snapshot, context.getTimeMicros() + LEASE_TICKS * context.getTickMicros());
      }
    }
    return new PeerMessage.SnapshotChunk(
        fetch.ledger(), removeVoidProof(snapshot.manifest()), index, data);
  }

  /** A replaced store serves its snapshot while the live log ends below that. */
  private @Nullable PeerMessage findReplacedChunk(Store store, PeerMessage.FetchSnapshot fetch) {
    SnapshotStore snapshots = new SnapshotStore(store, fetch.ledger());
    SnapshotManifest manifest = snapshots.findManifest();
    if (manifest == null) {
      return null;
    }
    UpdateId update = manifest.header().computeId();
    int index = fetch.chunkIndex();
    if ((fetch.height() != 0 && fetch.height() != update.height())
        || index < SnapshotManifest.NO_CHUNK
        || index >= manifest.chunkCount()
        || update.height() <= new LedgerLog(context.store(), fetch.ledger()).getState().headHeight()
        || damagedSnapshots.contains(update)
        || !isCommitted(manifest)) {
      return null;
    }
    Bytes data = index == SnapshotManifest.NO_CHUNK ? Bytes.EMPTY : snapshots.findChunk(index);
    if (data == null) {
      damagedSnapshots.add(update);
      return null;
    }
    return new PeerMessage.SnapshotChunk(fetch.ledger(), removeVoidProof(manifest), index, data);
  }

  /** A replaced store can be void, or that of another network. */
  private boolean isCommitted(SnapshotManifest manifest) {
    return new LedgerEpochs(context, manifest.header().ledger())
            .isRecordedOnChain(manifest.header().computeId())
        || (manifest.proof() != null && context.verifyProof(manifest.proof().certificate()));
  }

  /** If the snapshot's header became a declared base, the certificate in its proof can be void. */
  private SnapshotManifest removeVoidProof(SnapshotManifest manifest) {
    LedgerEpochs epochs = new LedgerEpochs(context, manifest.header().ledger());
    return manifest.proof() != null
            && epochs.isVoid(manifest.proof().certificate().header().computeId())
            && epochs.isRecordedOnChain(manifest.header().computeId())
        ? new SnapshotManifest(manifest.header(), null, manifest.chunkCount())
        : manifest;
  }
}
