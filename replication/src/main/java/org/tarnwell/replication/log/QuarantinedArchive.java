package org.tarnwell.replication.log;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.SnapshotStore;

/**
 * Serves one ledger's updates and snapshots from the stores that were moved aside, until the live
 * log has certified as much as they hold. The requester verifies them like any peer's.
 */
final class QuarantinedArchive {
  private record Source(QuarantinedHead head, LedgerLog log, SnapshotStore snapshots) {}

  /**
   * How long an unreadable store must stay absent. An administrator who replaces it by an intact
   * copy may remove it first, and the server lists its stores only once per minute.
   */
  private static final long REMOVAL_DELAY_MICROS = 180_000_000;

  private final NodeContext context;
  private final int ledger;
  private final LedgerEpochs epochs;

  /** Cached, because opening the stores blocks the node. */
  private List<QuarantinedHead> heads;

  private boolean hasUnknownHead;

  /** Since when the stores have shown no unknown head and none outside heads, or null. */
  private @Nullable Long removedAtMicros;

  /** The heads of the stores whose snapshot lacks a chunk. */
  private final Set<UpdateId> damagedSnapshotHeads = new HashSet<>();

  QuarantinedArchive(NodeContext context, int ledger) {
    this.context = context;
    this.ledger = ledger;
    epochs = new LedgerEpochs(context, ledger);
    heads = QuarantinedHead.readHeads(context.store(), ledger);
    hasUnknownHead = QuarantinedHead.isAnyHeadUnknown(context.store(), ledger);
  }

  /** A requester whose chain shows this node outside its epoch fetches from Long.MAX_VALUE. */
  boolean omitsEmptyPage(PeerMessage.FetchUpdates fetch) {
    return hasUnknownHead
        && (fetch.fromHeight() == Long.MAX_VALUE || !isParticipant())
        && hasParticipatedBeforeStart()
        && !detectStoreRemoval();
  }

  /**
   * Returns whether the unreadable stores are gone. A repaired one that shows a new head takes a
   * restart, because only the start compares a store with the chain's branch.
   */
  private boolean detectStoreRemoval() {
    List<QuarantinedHead> currentHeads =
        QuarantinedHead.isAnyHeadUnknown(context.store(), ledger)
            ? null
            : QuarantinedHead.readHeads(context.store(), ledger);
    if (currentHeads == null || !heads.containsAll(currentHeads)) {
      removedAtMicros = null;
    } else if (removedAtMicros == null) {
      removedAtMicros = context.getTimeMicros();
    } else if (context.getTimeMicros() - removedAtMicros >= REMOVAL_DELAY_MICROS) {
      heads = currentHeads;
      hasUnknownHead = false;
    }
    return !hasUnknownHead;
  }

  /** The stores were moved aside before this process started, and so hold no later epoch. */
  private boolean hasParticipatedBeforeStart() {
    // Until the chain has shown its tip, this node may lack the record of such an epoch.
    return !context.chain().isTipConfirmed()
        || IntStream.range(1, epochs.getRecord().nextEpoch())
            .mapToObj(epochs::findEpoch)
            .anyMatch(
                epoch ->
                    epoch != null
                        && LedgerEpochs.isParticipant(epoch, context.self())
                        && !context.chain().isRegisteredSinceStart(epoch));
  }

  private boolean isParticipant() {
    EpochRecord epoch = context.chain().findCurrentEpoch(ledger);
    return epoch != null && LedgerEpochs.isParticipant(epoch, context.self());
  }

  /** Returns the stores that reach minHeight and pass the live certificate, highest head first. */
  private List<Source> listSources(long minHeight) {
    if (heads.isEmpty()) {
      return List.of();
    }
    long height = Math.max(minHeight, readLiveState().certifiedHeight() + 1);
    List<Source> sources = new ArrayList<>();
    if (heads.stream().anyMatch(head -> head.getValidHeight(epochs) >= height)) {
      for (Store store : context.store().listQuarantinedStores()) {
        QuarantinedHead head = QuarantinedHead.readHead(store, ledger);
        if (head != null && head.getValidHeight(epochs) >= height) {
          sources.add(
              new Source(head, new LedgerLog(store, ledger), new SnapshotStore(store, ledger)));
        }
      }
    }
    sources.sort(Comparator.comparingLong(source -> -source.head().update().height()));
    return sources;
  }

  private LedgerLog.State readLiveState() {
    return new LedgerLog(context.store(), ledger).getState();
  }

  /** Returns a page that leads to a proof if any does, and otherwise prefers livePage. */
  PeerMessage.Updates selectPage(PeerMessage.Updates livePage, long fromHeight) {
    if (heads.isEmpty() || isProven(livePage)) {
      return livePage;
    }
    PeerMessage.Updates selected = livePage;
    List<Source> sources = listSources(fromHeight);
    for (Source source : sources) {
      PeerMessage.Updates page = readPage(source, fromHeight);
      if (isProven(page)) {
        return page;
      }
      if (selected.updates().isEmpty()
          && source.head().isUndecided(epochs)
          && !source.head().conflictsWith(livePage.certificate())) {
        selected = page;
      }
    }
    return selected.updates().isEmpty() ? createEmptyPage(livePage, sources) : selected;
  }

  /**
   * Omits a certificate beyond a damaged update. It would reach the chain, and then fix a base that
   * the administrators cannot give up if no copy of that update is intact.
   */
  private PeerMessage.Updates readPage(Source source, long fromHeight) {
    PeerMessage.Updates page = Archive.readUpdates(source.log(), ledger, fromHeight);
    boolean omitsCertificate =
        !isProven(page)
            || (source.head().isUndecided(epochs)
                && page.laterHeaders().stream()
                    .anyMatch(header -> source.log().findUpdate(header.height()) == null));
    return omitsCertificate
        ? new PeerMessage.Updates(ledger, page.updates(), page.laterHeaders(), null)
        : page;
  }

  /** Returns whether page leads to a valid certificate or to an epoch's end. */
  private boolean isProven(PeerMessage.Updates page) {
    UpdateId certified =
        page.certificate() == null ? null : page.certificate().header().computeId();
    return Stream.concat(page.updates().stream().map(Update::header), page.laterHeaders().stream())
        .map(Header::computeId)
        .anyMatch(
            id -> epochs.isRecordedOnChain(id) || (id.equals(certified) && !epochs.isVoid(id)));
  }

  /**
   * A snapshot's certificate makes the requester skip the missing update. A node outside the
   * current epoch sends no heartbeats, so its highest certificate is what makes a recovering member
   * wait.
   */
  private PeerMessage.Updates createEmptyPage(PeerMessage.Updates livePage, List<Source> sources) {
    List<@Nullable Certificate> certificates = new ArrayList<>();
    sources.forEach(source -> certificates.add(findSnapshotCertificate(source)));
    if (!isParticipant()) {
      heads.forEach(head -> certificates.add(head.certificate()));
    }
    Certificate highest = livePage.certificate();
    for (Certificate certificate : certificates) {
      if (certificate != null
          && !isVoid(certificate.header())
          && (highest == null
              || isVoid(highest.header())
              || certificate.header().height() > highest.header().height())) {
        highest = certificate;
      }
    }
    return new PeerMessage.Updates(ledger, List.of(), highest);
  }

  private boolean isVoid(Header header) {
    return header.epoch() > 0 && epochs.isVoid(header.computeId());
  }

  private @Nullable Certificate findSnapshotCertificate(Source source) {
    SnapshotManifest manifest = findManifest(source);
    if (manifest == null) {
      return null;
    }
    return manifest.proof() != null
        ? manifest.proof().certificate()
        : readPage(source, manifest.header().height() + 1).certificate();
  }

  private @Nullable SnapshotManifest findManifest(Source source) {
    SnapshotManifest manifest = source.snapshots().findManifest();
    return manifest == null
            || isVoid(manifest.header())
            || damagedSnapshotHeads.contains(source.head().update())
        ? null
        : manifest;
  }

  /** Returns null unless a store has the requested chunk of a snapshot above the live head. */
  PeerMessage.@Nullable SnapshotChunk findSnapshotChunk(PeerMessage.FetchSnapshot fetch) {
    long minHeight = readLiveState().headHeight() + 1;
    for (Source source : listSources(minHeight)) {
      SnapshotManifest manifest = findManifest(source);
      if (manifest != null
          && manifest.header().height() >= minHeight
          && Archive.hasChunk(manifest, fetch)) {
        Bytes chunk = source.snapshots().findChunk(fetch.chunkIndex());
        if (chunk != null) {
          return new PeerMessage.SnapshotChunk(ledger, manifest, fetch.chunkIndex(), chunk);
        }
        damagedSnapshotHeads.add(source.head().update());
      }
    }
    return null;
  }
}
