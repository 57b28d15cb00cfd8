package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.Offer;
import org.tarnwell.protocol.api.SelectionStatus;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.DroppedUpdates;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;
import org.tarnwell.settlement.OfferTree;

/** Reads how far a node's stores reach on a ledger, also on one that the node has left. */
public final class HeldUpdates {
  private record Committed(Header header, @Nullable HeaderProof proof) {}

  private HeldUpdates() {}

  /** Returns what the node holds of ledger, which must exist. */
  public static HeldUpdate readHeldUpdate(
      NodeContext context, int ledger, @Nullable SelectionStatus selection) {
    Store store = context.store().getTolerantView();
    LedgerLog log = new LedgerLog(store, ledger);
    LedgerLog.SignedHeader head = log.findHeader(log.getState().headHeight());
    LedgerEpochs epochs = new LedgerEpochs(context, ledger);
    Committed held = findHighest(store, log, ledger, epochs);
    List<Offer> offers =
        Stores.readStores(context.store(), each -> readOffer(each, ledger, epochs)).toList();
    return new HeldUpdate(
        context.self(),
        held == null ? null : held.header(),
        held == null ? null : held.proof(),
        head == null ? UpdateId.createOrigin(ledger) : head.header().computeId(),
        Stores.readStores(context.store(), each -> readStoredHeight(each, ledger, epochs))
            .reduce(0L, Math::max),
        new Offer(
            offers.stream().flatMap(offer -> offer.proofs().stream()).distinct().toList(),
            offers.stream().flatMap(offer -> offer.links().stream()).distinct().toList(),
            offers.stream()
                .flatMap(offer -> offer.confirmedUpdates().stream())
                .distinct()
                .toList()),
        selection);
  }

  /** Returns the height of the store's head, without the updates that the chain has voided. */
  private static long readStoredHeight(Store store, int ledger, LedgerEpochs epochs) {
    LedgerLog log = new LedgerLog(store, ledger);
    long height = log.getState().headHeight();
    LedgerLog.SignedHeader head = log.findHeader(height);
    EpochRecord epoch = head == null ? null : epochs.findEpoch(head.header().epoch());
    UpdateId end = epoch == null ? null : epoch.end();
    if (end == null || height < end.height()) {
      return height;
    }
    LedgerLog.SignedHeader last = log.findHeader(end.height());
    return last != null && last.header().computeId().conflictsWith(end)
        ? end.height() - 1
        : end.height();
  }

  private static Offer readOffer(Store store, int ledger, LedgerEpochs epochs) {
    LedgerLog log = new LedgerLog(store, ledger);
    LedgerLog.State state = log.getState();
    SnapshotManifest manifest = new SnapshotStore(store, ledger).findManifest();
    List<QuorumProof> proofs =
        Stream.<@Nullable QuorumProof>of(
                log.findCertificate(state.certifiedHeight()),
                log.findHandover(),
                manifest == null || manifest.proof() == null
                    ? null
                    : manifest.proof().certificate())
            .flatMap(Stream::ofNullable)
            .filter(proof -> !epochs.isVoid(proof.header().computeId()))
            .toList();
    long provenHeight =
        Math.max(state.certifiedHeight(), state.headHeight() - BranchReader.MAX_BRANCH_LENGTH);
    List<UpdateLink> links =
        Stream.concat(
                LongStream.rangeClosed(provenHeight + 1, state.headHeight())
                    .boxed()
                    .flatMap(height -> Stream.ofNullable(log.findHeader(height))),
                new DroppedUpdates(store, ledger)
                    .listHeaders(OfferTree.MAX_LINKS_PER_HOLDER).stream())
            .map(signed -> new UpdateLink(signed.header().computeId(), signed.header().parent()))
            .filter(link -> !epochs.isVoid(link.update()))
            .toList();
    ConfirmedUpdates confirmed = new ConfirmedUpdates(store, ledger);
    return new Offer(
        proofs,
        links,
        links.stream()
            .map(UpdateLink::update)
            .filter(confirmed::containsUpdate)
            .map(UpdateId::hash)
            .toList());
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
