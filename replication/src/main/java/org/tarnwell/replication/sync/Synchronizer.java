package org.tarnwell.replication.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/** Fetches the updates that a replica lacks. */
public final class Synchronizer {

  private static final int NO_PEER = -1;
  private static final int BASE_WAIT_LOG_TICKS = 5 * NodeContext.TICKS_PER_BLOCK;

  private final NodeContext context;
  private final LedgerHead log;
  private final LogWriter writer;
  private final SnapshotDownload download;
  private final UpdateIngest ingest;
  private final BranchFetcher branchFetcher;
  private final FetchPacer pacer;

  /** Unverified heights that peers claim. Each is dropped when used, and renewed by heartbeats. */
  private final NavigableMap<Integer, Long> claimedHeights = new TreeMap<>();

  private Map<Integer, Long> claimedAtLastTick = Map.of();

  private int awaitedPeer = NO_PEER;
  private long requestedAtMicros;
  private int continuationPeer = NO_PEER;
  private int tickCount;
  private int holderIndex;

  /** The head at the last tick, and the ticks for which it has stayed below the epoch's start. */
  private long lastTickHeight;

  private long baseWaitTickCount;
  private int lastTickPeer = NO_PEER;

  /** The peers that owe a response. Updates from any other peer are ignored. */
  private final Set<Integer> requestedPeers = new HashSet<>();

  private final Map<Integer, Long> unservedHeights = new HashMap<>();

  public Synchronizer(
      NodeContext context,
      LedgerHead log,
      LogWriter writer,
      SnapshotDownload download,
      InboundTags inboundTags,
      UpdateValidator validator) {
    this.ingest =
        new UpdateIngest(
            context, log, inboundTags, writer, validator, this::onAdvanced, download::isFarBehind);
    this.context = context;
    this.log = log;
    this.writer = writer;
    this.download = download;
    branchFetcher = new BranchFetcher(context, log, writer, ingest, download::isTransferring);
    pacer = new FetchPacer(context::getTimeMicros, context.getTickMicros());
  }

  public BranchFetcher getBranchFetcher() {
    return branchFetcher;
  }

  public UpdateIngest getIngest() {
    return ingest;
  }

  /**
   * Ingests an update that nobody asked for.
   *
   * @param proposer the only participant that may have signed it, or -1 for any
   */
  public void offerPushedUpdate(int peer, Update update, int proposer, Bytes tags) {
    if (ingest.offerUpdate(update, proposer, false, tags)) {
      fetchNow(peer, update.header().height());
    }
  }

  /** Notes a peer's height. It is fetched if the head is still below it a tick later. */
  public void recordClaim(int peer, long height) {
    if (height > log.getHeight() && isHolder(peer)) {
      claimedHeights.merge(peer, height, Math::max);
    }
  }

  private boolean isHolder(int peer) {
    return log.getEpochs().listParticipants().contains(peer)
        || log.getEpochs().listHolders().contains(peer);
  }

  /** Fetches from peer now if it claims more than the head and no fetch is outstanding. */
  public void fetchNow(int peer, long height) {
    recordClaim(peer, height);
    if (height > log.getHeight() && !isAwaiting() && !ingest.isBusy() && isHolder(peer)) {
      fetchUpdates(peer);
    }
  }

  /** Fetches towards a base or epoch start that the chain has decided and the head lacks. */
  public void fetchIfBehindChain() {
    if (!isAwaiting() && isBehindChain() && !ingest.isBusy()) {
      fetchFromNextHolder();
    }
  }

  private void fetchFromNextHolder() {
    List<Integer> holders = log.getEpochs().listHolders();
    fetchUpdates(holders.get(Math.floorMod(holderIndex++, holders.size())));
  }

  private boolean isBehindChain() {
    EpochRecord epoch = Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId()));
    UpdateId end = log.getEpochs().findFinalUpdate(epoch);
    UpdateId target = end == null ? epoch.start() : end;
    long height = Math.max(log.getProvenHeight(), target == null ? 0 : target.height());
    return height > log.getHeight();
  }

  /** Names the updates below the epoch's start that no peer has sent. */
  private void logMissingBase() {
    UpdateId start =
        Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId())).start();
    long height = log.getHeight();
    if (start == null
        || start.height() <= height
        || height != lastTickHeight
        || download.isTransferring()) {
      baseWaitTickCount = 0;
    } else if (++baseWaitTickCount % BASE_WAIT_LOG_TICKS == 0) {
      EpochRecord epoch = log.getEpochs().findEpoch(Math.max(1, start.epoch()));
      context
          .host()
          .logEvent(
              "base_waiting",
              log.getLedgerId(),
              "head_height=%d base_height=%d operators=%s"
                  .formatted(
                      height,
                      start.height(),
                      epoch == null ? List.of() : epoch.listParticipants()));
    }
    lastTickHeight = height;
  }

  public void onTick() {
    branchFetcher.onTick();
    logMissingBase();
    long headHeight = log.getHeight();
    claimedHeights.values().removeIf(height -> height <= headHeight);
    NavigableSet<Integer> ahead = new TreeSet<>();
    claimedAtLastTick.forEach(
        (peer, height) -> {
          if (height > headHeight) {
            ahead.add(peer);
          }
        });
    claimedAtLastTick = new TreeMap<>(claimedHeights);
    if (ingest.isBusy()) {
      return;
    }
    // The tick takes the peers in turn and ignores an outstanding fetch, so that a peer that only
    // claims to be ahead cannot keep the replica from the other sources.
    if (isBehindChain() && (ahead.isEmpty() || ++tickCount % 3 == 0)) {
      fetchFromNextHolder();
    } else if (!ahead.isEmpty()) {
      lastTickPeer = Objects.requireNonNullElse(ahead.higher(lastTickPeer), ahead.first());
      fetchUpdates(lastTickPeer);
    } else if (claimedHeights.isEmpty() && !requestedPeers.contains(awaitedPeer)) {
      pacer.clearRequests();
    }
  }

  private boolean isAwaiting() {
    return awaitedPeer != NO_PEER
        && context.getTimeMicros() - requestedAtMicros < context.getTickMicros() * 9 / 10;
  }

  /** Fetches from peer even if another fetch is outstanding, unless the link is slow. */
  public void fetchUpdates(int peer) {
    if (!pacer.isDeferred(peer)) {
      fetchUnpaced(peer);
    }
  }

  /** Fetches from peer also on a slow link. It is for callers that do not repeat their request. */
  public void fetchUnpaced(int peer) {
    // Updates that the snapshot covers would only take time from its download.
    if (log.findLedger() == null || download.isTransferring()) {
      return;
    }
    requestedPeers.add(peer);
    awaitedPeer = peer;
    requestedAtMicros = context.getTimeMicros();
    claimedHeights.remove(peer);
    pacer.recordRequest(peer, log.getHeight() + 1);
    context.sendMessage(peer, new PeerMessage.FetchUpdates(log.getLedgerId(), log.getHeight() + 1));
  }

  /**
   * Returns the certified height that peer named in its last answer without proven updates, or 0.
   */
  public long getUnservedHeight(int peer) {
    return unservedHeights.getOrDefault(peer, 0L);
  }

  public void onUpdates(int peer, PeerMessage.Updates response) {
    List<Update> updates = response.updates();
    boolean isRequested = requestedPeers.remove(peer);
    if (updates.isEmpty()) {
      long certifiedHeight =
          response.certificate() == null ? 0 : response.certificate().header().height();
      unservedHeights.put(peer, certifiedHeight);
      pacer.recordEnd(peer, certifiedHeight);
    } else {
      // The response to an earlier request may have removed peer from requestedPeers.
      isRequested |= pacer.recordPage(peer, updates.getFirst().header().height());
    }
    if (!isRequested || updates.size() > LedgerHead.WINDOW) {
      return;
    }
    if (response.certificate() != null) {
      writer.offerProof(response.certificate());
    }
    int committedCount = countCommitted(response);
    if (committedCount == 0 && response.certificate() != null) {
      // A gap above the page leaves its updates without a proof.
      unservedHeights.put(peer, response.certificate().header().height());
    }
    long heightBefore = log.getHeight();
    if (committedCount > 0 && isUnlinked(updates.getFirst().header())) {
      writer.abandonFork(heightBefore + 1);
      // Responses to earlier requests would seem unlinked too.
      requestedPeers.clear();
      pacer.clearRequests();
    }
    for (int index = 0; index < updates.size(); index++) {
      ingest.offerUpdate(updates.get(index), -1, index < committedCount, Bytes.EMPTY);
    }
    if (peer == awaitedPeer && (log.getHeight() != heightBefore || ingest.isBusy())) {
      awaitedPeer = NO_PEER;
      continuationPeer = peer;
      onAdvanced();
    } else if (peer == awaitedPeer && updates.isEmpty()) {
      // The claims that arrived during the wait need not wait for a tick.
      awaitedPeer = NO_PEER;
      new TreeMap<>(claimedHeights).forEach(this::fetchNow);
    }
  }

  /** Continues with the peer whose last response advanced the head, until it has no more. */
  private void onAdvanced() {
    if (continuationPeer != NO_PEER && !ingest.isBusy()) {
      int peer = continuationPeer;
      continuationPeer = NO_PEER;
      fetchUpdates(peer);
    }
  }

  /** Returns how many of the first updates lead to a certificate or to an epoch's end. */
  private int countCommitted(PeerMessage.Updates response) {
    List<Header> headers = new ArrayList<>();
    response.updates().forEach(update -> headers.add(update.header()));
    headers.addAll(response.laterHeaders());
    int committedCount = 0;
    for (int index = 0; index < headers.size(); index++) {
      UpdateId id = headers.get(index).computeId();
      if (log.getCertificatesAhead().isCertified(id) || log.getEpochs().isRecordedOnChain(id)) {
        committedCount = index + 1;
      }
      if (committedCount >= response.updates().size()
          || (index + 1 < headers.size() && !headers.get(index + 1).parent().equals(id.hash()))) {
        break;
      }
    }
    return Math.min(committedCount, response.updates().size());
  }

  private boolean isUnlinked(Header header) {
    return header.height() == log.getHeight() + 1 && !header.parent().equals(log.getId().hash());
  }
}
