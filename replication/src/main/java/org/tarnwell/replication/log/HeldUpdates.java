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

  /**
   * Returns the highest committed update of ledger, which must exist. A positive height selects the
   * update there instead, whose headers alone may remain, in any store.
   */
  public static HeldUpdate readHeldUpdate(NodeContext context, int ledger, long height) {
    Store store = context.store().getTolerantView();
    LedgerLog log = new LedgerLog(store, ledger);
    LedgerLog.SignedHeader head = log.findHeader(log.getState().headHeight());
    long storedHeight = log.getState().headHeight();
    for (Store replaced : context.store().listQuarantinedStores()) {
      storedHeight = Math.max(storedHeight, readReplacedHeight(replaced, ledger));
    }
    Committed held =
        height > 0
            ? findProven(context, ledger, height)
            : findHighest(store, log, ledger, new LedgerEpochs(context, ledger));
    return new HeldUpdate(
        context.self(),
        held == null ? null : held.header(),
        held == null ? null : held.proof(),
        head == null ? UpdateId.createOrigin(ledger) : head.header().computeId(),
        storedHeight);
  }

  private static @Nullable Committed findProven(NodeContext context, int ledger, long height) {
    List<Store> stores = new ArrayList<>(List.of(context.store().getTolerantView()));
    UpdateId start = Objects.requireNonNull(context.chain().findCurrentEpoch(ledger)).start();
    // A ledger that commits needs no such proof, and its past totals are not public.
    if (start == null
        || height >= start.height()
        || new LedgerLog(stores.getFirst(), ledger).getState().certifiedHeight() > start.height()) {
      return null;
    }
    stores.addAll(context.store().listQuarantinedStores());
    for (Store store : stores) {
      try {
        HeaderProof proof = new LedgerLog(store, ledger).findHeaderProof(height);
        if (proof != null) {
          return new Committed(proof.getHeader(), proof);
        }
      } catch (MalformedException _) {
        // A row that cannot be decoded proves nothing, and must not stop the node.
      }
    }
    return null;
  }

  private static @Nullable Committed findHighest(
      Store store, LedgerLog log, int ledger, LedgerEpochs epochs) {
    List<Committed> candidates = new ArrayList<>(listEpochBounds(log, epochs));
    Certificate certificate = log.findCertificate(log.getState().certifiedHeight());
    if (certificate != null) {
      candidates.add(new Committed(certificate.header(), new HeaderProof(List.of(), certificate)));
    }
    SnapshotManifest manifest = new SnapshotStore(store, ledger).findManifest();
    if (manifest != null) {
      candidates.add(new Committed(manifest.header(), manifest.proof()));
    }
    return candidates.stream()
        .filter(
            candidate ->
                candidate.header().epoch() == 0 || !epochs.isVoid(candidate.header().computeId()))
        .max(Comparator.comparingLong(candidate -> candidate.header().height()))
        .orElse(null);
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
