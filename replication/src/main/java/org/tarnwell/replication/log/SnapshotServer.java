package org.tarnwell.replication.log;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.SnapshotStore;

/** Serves a ledger's snapshot to peers, also after the node has left the ledger. */
public final class SnapshotServer {
  /** Exceeds the longest time for which a requester waits for a chunk. */
  private static final int LEASE_TICKS = 100;

  private final NodeContext context;

  public SnapshotServer(NodeContext context) {
    this.context = context;
  }

  /** log is null without a replica, and then no new snapshot replaces the stored one. */
  public @Nullable PeerMessage findChunk(
      int peer, PeerMessage.FetchSnapshot fetch, @Nullable LedgerHead log) {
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
