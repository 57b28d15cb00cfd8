package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;

/** Reads how far a node's stores reach on a ledger, also on one that the node has left. */
public final class HeldUpdates {
  private record Committed(Header header, @Nullable HeaderProof proof) {}

  private HeldUpdates() {}

  /** ledger must exist. */
  public static HeldUpdate readHeldUpdate(NodeContext context, int ledger) {
    Store store = context.store().getTolerantView();
    LedgerLog log = new LedgerLog(store, ledger);
    LedgerEpochs epochs = new LedgerEpochs(context, ledger);
    List<Committed> candidates = new ArrayList<>(listEpochBounds(log, epochs));
    Certificate certificate = log.findCertificate(log.getState().certifiedHeight());
    if (certificate != null) {
      candidates.add(new Committed(certificate.header(), new HeaderProof(List.of(), certificate)));
    }
    SnapshotManifest manifest = new SnapshotStore(store, ledger).findManifest();
    if (manifest != null) {
      candidates.add(new Committed(manifest.header(), manifest.proof()));
    }
    long storedHeight = log.getState().headHeight();
    for (Store replaced : context.store().listQuarantinedStores()) {
      storedHeight = Math.max(storedHeight, readReplacedHeight(replaced, ledger));
    }
    Committed highest =
        candidates.stream()
            .filter(
                candidate ->
                    candidate.header().epoch() == 0
                        || !epochs.isVoid(candidate.header().computeId()))
            .max(Comparator.comparingLong(candidate -> candidate.header().height()))
            .orElse(null);
    return highest == null
        ? new HeldUpdate(context.self(), null, null, storedHeight)
        : new HeldUpdate(context.self(), highest.header(), highest.proof(), storedHeight);
  }

  /** Returns the start and end of the head's epoch, as far as log holds them. */
  private static List<Committed> listEpochBounds(LedgerLog log, LedgerEpochs epochs) {
    LedgerLog.SignedHeader head = log.findHeader(log.getState().headHeight());
    EpochRecord epoch = head == null ? null : epochs.findEpoch(Math.max(1, head.header().epoch()));
    List<Committed> bounds = new ArrayList<>();
    if (epoch != null) {
      for (UpdateId bound :
          Stream.of(epoch.start(), epoch.end()).filter(Objects::nonNull).toList()) {
        LedgerLog.SignedHeader stored = log.findHeader(bound.height());
        if (stored != null && stored.header().computeId().equals(bound)) {
          bounds.add(new Committed(stored.header(), null));
        }
      }
    }
    return bounds;
  }

  /** A log whose state cannot be decoded serves no update, and must not stop the node. */
  public static long readReplacedHeight(Store store, int ledger) {
    try {
      return new LedgerLog(store, ledger).getState().headHeight();
    } catch (MalformedException _) {
      return 0;
    }
  }
}
