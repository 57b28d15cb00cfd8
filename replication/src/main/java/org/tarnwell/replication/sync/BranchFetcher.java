package org.tarnwell.replication.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.BranchReader;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.ReportedChain;

/**
 * Moves the log onto a branch that is known by its hashes: the selection of a freeze, or the base
 * that the chain has fixed. {@link Synchronizer} fetches by height, and so misses a branch that its
 * holders have dropped, or of which no single store has every header up to a proof.
 */
public final class BranchFetcher {
  private static final int NO_PEER = -1;

  /** The synchronizer covers a longer gap with fewer requests, unless the log stays idle. */
  private static final int LONG_GAP_IDLE_TICKS = NodeContext.TICKS_PER_BLOCK / 2;

  /** The branch to fetch, and what is known of it. */
  private static final class Target {
    final ReportedChain chain;
    final int epoch;
    final UpdateId head;
    final boolean isSelection;

    /** Whether it is a selection among holders' offers, which may lie in an ended epoch. */
    boolean isOffer;

    /** Verified headers extend it downwards. Far above the log it has one hash per request. */
    final NavigableMap<Long, Hash> hashes = new TreeMap<>();

    /** The last height of each peer's latest request. */
    final Map<Integer, Long> requestedHeights = new HashMap<>();

    @Nullable Header header;

    /** Whether a header's parent differs from the hash that a dishonest report lists before it. */
    boolean isUnlinked;

    Target(ReportedChain chain, int epoch, boolean isSelection) {
      this.chain = chain;
      this.epoch = epoch;
      this.isSelection = isSelection;
      head = chain.getHead(epoch);
      for (long height = chain.proven().height(); height <= head.height(); height++) {
        hashes.put(height, Objects.requireNonNull(chain.findHash(height)));
      }
    }
  }

  private final NodeContext context;
  private final LedgerHead log;
  private final LogWriter writer;
  private final UpdateIngest ingest;
  private final BooleanSupplier isDownloading;
  private final FetchPacer pacer;

  /** The peers that this round has yet to ask. */
  private final Deque<Integer> remainingPeers = new ArrayDeque<>();

  private @Nullable Target target;
  private int awaitedPeer = NO_PEER;
  private UpdateId headAtLastTick;
  private long idleTickCount;

  BranchFetcher(
      NodeContext context,
      LedgerHead log,
      LogWriter writer,
      UpdateIngest ingest,
      BooleanSupplier isDownloading) {
    this.isDownloading = isDownloading;
    this.context = context;
    this.log = log;
    this.writer = writer;
    this.ingest = ingest;
    pacer = new FetchPacer(context::getTimeMicros, context.getTickMicros());
    headAtLastTick = log.getId();
  }

  /** Starts to fetch the selection of the frozen epoch, first from likelyHolders. */
  public void fetchSelection(ReportedChain selection, int epoch, List<Integer> likelyHolders) {
    target = new Target(selection, epoch, true);
    ingest.markCommitted(selection.proven().hash());
    startRound(likelyHolders);
    requestFromNextPeer();
    context.host().scheduleTask(0, ingest::drainCandidates);
  }

  /** As {@link #fetchSelection}, for a branch that holders offer. It repeats no request. */
  public void fetchOffer(ReportedChain offer, int epoch, List<Integer> holders) {
    if (target == null || !target.isOffer || target.epoch != epoch || !target.chain.equals(offer)) {
      fetchSelection(offer, epoch, holders);
      Objects.requireNonNull(target).isOffer = true;
    }
  }

  /** As {@link #isSelected}, for the branch of {@link #fetchOffer} only. */
  public boolean isOffered(UpdateId update) {
    return target != null && target.isOffer && isSelected(update);
  }

  /** Returns whether offer is the target, and one of its headers names another parent. */
  public boolean isUnlinked(ReportedChain offer) {
    return target != null && target.isUnlinked && target.chain.equals(offer);
  }

  /** Makes the newest base the target, unless the selection's epoch is still undecided. */
  public void onChainAdvanced() {
    EpochRecord epoch = Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId()));
    UpdateId end = log.getEpochs().findFinalUpdate(epoch);
    UpdateId base = end == null ? epoch.start() : end;
    if (base == null
        || (target != null
            && (target.isSelection
                ? end == null && target.epoch == epoch.epoch()
                : target.head.equals(base)))) {
      return;
    }
    target = new Target(new ReportedChain(base, List.of()), base.epoch(), false);
    remainingPeers.clear();
    if (log.getDroppedUpdates().findHeader(base.height(), base.hash()) != null) {
      startRound(List.of(context.self()));
      requestFromNextPeer();
    }
  }

  /**
   * Returns whether update is in the selection, as far as its hashes are known. A false report can
   * list an update of a later epoch, in which this member still votes and so may skip no check.
   */
  public boolean isSelected(UpdateId update) {
    return target != null
        && target.isSelection
        && update.epoch() <= target.epoch
        && update.hash().equals(target.hashes.get(update.height()));
  }

  /** Returns whether the log lacks a part of the selection. */
  public boolean isFetchingSelection() {
    return target != null && target.isSelection && !log.containsUpdate(target.head);
  }

  /** Returns the header of update if that is the target's head and a peer has sent it. */
  public @Nullable Header findHeader(UpdateId update) {
    return target != null && target.head.equals(update) ? target.header : null;
  }

  /** Asks the next peer if the log has not moved for a tick. */
  void onTick() {
    ingest.onTick();
    boolean isStuck = log.getId().equals(headAtLastTick);
    headAtLastTick = log.getId();
    isStuck &= target != null && !log.containsUpdate(target.head) && !ingest.isBusy();
    idleTickCount = isStuck && !isDownloading.getAsBoolean() ? idleTickCount + 1 : 0;
    if (isStuck) {
      if (remainingPeers.isEmpty()) {
        startRound(List.of());
      }
      requestFromNextPeer();
    }
  }

  private void startRound(List<Integer> likelyHolders) {
    remainingPeers.clear();
    Stream.of(likelyHolders, List.of(context.self()), log.getEpochs().listHolders())
        .flatMap(List::stream)
        .distinct()
        .forEach(remainingPeers::add);
  }

  private void requestFromNextPeer() {
    Integer peer = remainingPeers.poll();
    awaitedPeer = NO_PEER;
    if (peer != null) {
      requestBranch(peer);
    }
  }

  private void requestBranch(int peer) {
    if (target == null
        || target.isUnlinked
        || log.findLedger() == null
        || log.containsUpdate(target.head)
        || pacer.isDeferred(peer)) {
      return;
    }
    long fromHeight = getFirstMissingHeight(target);
    Hash next = target.hashes.get(fromHeight);
    boolean isWithheld =
        next != null
            && fromHeight > target.chain.proven().height()
            && (ingest.isInvalid(next) || (fromHeight > log.getHeight() && ingest.isHeld(next)));
    if (!isWithheld
        && fromHeight <= target.head.height()
        && (target.head.height() - fromHeight < BranchReader.MAX_BRANCH_LENGTH
            || idleTickCount >= LONG_GAP_IDLE_TICKS)) {
      awaitedPeer = peer;
      requestRange(
          target, peer, selectLastHeight(target, fromHeight + BranchReader.MAX_BRANCH_LENGTH - 1));
    }
  }

  private long getFirstMissingHeight(Target branch) {
    return Math.max(getCommonHeight(branch), log.getFinalHeight()) + 1;
  }

  /**
   * Returns the missing height with a known hash that is the highest through maxHeight, or else the
   * lowest. The log must end below the head of branch.
   */
  private long selectLastHeight(Target branch, long maxHeight) {
    NavigableMap<Long, Hash> missing = branch.hashes.tailMap(getFirstMissingHeight(branch), true);
    return Objects.requireNonNullElse(missing.floorKey(maxHeight), missing.firstKey());
  }

  private void requestRange(Target branch, int peer, long lastHeight) {
    long fromHeight =
        Math.max(getFirstMissingHeight(branch), lastHeight - BranchReader.MAX_BRANCH_LENGTH + 1);
    Hash hash = Objects.requireNonNull(branch.hashes.get(lastHeight));
    branch.requestedHeights.put(peer, lastHeight);
    pacer.recordRequest(peer, fromHeight);
    // The recipient ignores the epoch.
    UpdateId last = new UpdateId(log.getLedgerId(), branch.head.epoch(), lastHeight, hash);
    context.sendMessage(peer, new PeerMessage.FetchBranch(log.getLedgerId(), last, fromHeight));
  }

  /**
   * Asks peer for the committed range below headers, which it may hold although it lacks a later
   * update. Returns whether there is such a range.
   */
  private boolean requestLowerRange(Target branch, int peer, List<Header> headers) {
    Long requestedHeight = branch.requestedHeights.get(peer);
    long provenHeight = branch.chain.proven().height();
    if (requestedHeight == null
        || branch.isUnlinked
        || getFirstMissingHeight(branch) > provenHeight) {
      return false;
    }
    // Unless the range has ended there, the peer lacks the parent of the first header.
    long maxHeight = headers.isEmpty() ? 0 : headers.getFirst().height() - 2;
    long lastHeight = selectLastHeight(branch, Math.min(maxHeight, provenHeight));
    if (lastHeight >= requestedHeight) {
      return false;
    }
    requestRange(branch, peer, lastHeight);
    return true;
  }

  /** Returns the greatest height at which the log is known to match branch, or -1. */
  private long getCommonHeight(Target branch) {
    for (long height : branch.hashes.headMap(log.getHeight(), true).descendingKeySet()) {
      UpdateId own = log.findId(height);
      if (own != null && own.hash().equals(branch.hashes.get(height))) {
        return height;
      }
    }
    return -1;
  }

  public void onBranch(int peer, PeerMessage.Branch response) {
    Target branch = target;
    if (branch == null
        || log.findLedger() == null
        || response.headers().size() > BranchReader.MAX_BRANCH_LENGTH
        || response.updates().size() > response.headers().size()) {
      return;
    }
    List<Header> headers = response.headers();
    boolean isPage = !headers.isEmpty() && pacer.recordPage(peer, headers.getFirst().height());
    if (!isPage && response.updates().isEmpty()) {
      pacer.recordEnd(peer, 0);
    }
    headers.reversed().forEach(header -> linkHeader(branch, header));
    UpdateId headBefore = log.getId();
    long firstMissingHeight = getFirstMissingHeight(branch);
    if (!branch.isUnlinked && !log.containsUpdate(branch.head)) {
      response.updates().forEach(update -> offerUpdate(branch, update));
    }
    boolean isIncomplete = headers.isEmpty() || headers.getFirst().height() > firstMissingHeight;
    if ((isIncomplete && requestLowerRange(branch, peer, headers)) || peer != awaitedPeer) {
      return;
    }
    if (log.getId().equals(headBefore) && !ingest.isBusy()) {
      requestFromNextPeer();
    } else if (!ingest.isBusy()
        && response.updates().stream()
            .noneMatch(update -> update.header().height() == branch.head.height())) {
      requestBranch(peer);
    } else {
      // The tick continues with this peer once the page has been executed.
      awaitedPeer = NO_PEER;
      remainingPeers.addFirst(peer);
    }
  }

  private void linkHeader(Target branch, Header header) {
    if (Hashing.hashRecord(header).equals(branch.hashes.get(header.height()))) {
      Hash parent = branch.hashes.putIfAbsent(header.height() - 1, header.parent());
      branch.isUnlinked |= parent != null && !parent.equals(header.parent());
      if (header.computeId().equals(branch.head)) {
        branch.header = header;
      }
      if (header.height() > log.getHeight() + 2 * BranchReader.MAX_BRANCH_LENGTH
          && header.height() < branch.chain.proven().height()
          && header.height() % BranchReader.MAX_BRANCH_LENGTH != 0) {
        branch.hashes.remove(header.height());
      }
    }
  }

  private void offerUpdate(Target branch, Update update) {
    UpdateId id = update.header().computeId();
    // A dishonest majority can certify another update, for which the log would drop this one again.
    boolean isOverruled =
        log.getCertificatesAhead().findCertificate(id.height()) != null
            && !log.getCertificatesAhead().isCertified(id);
    if (!id.hash().equals(branch.hashes.get(id.height()))
        || id.epoch() > branch.head.epoch()
        || isOverruled) {
      return;
    }
    UpdateId parent = log.findId(id.height() - 1);
    boolean isCommitted = id.height() <= branch.chain.proven().height();
    // A later epoch follows a committed handover, which no update of this epoch can extend.
    if (id.height() <= log.getHeight()
        && id.height() > log.getFinalHeight()
        && log.getId().epoch() <= branch.head.epoch()
        && !log.containsUpdate(id)
        && parent != null
        && parent.hash().equals(update.header().parent())
        && !ingest.isInvalid(id.hash())
        && (isCommitted ? update.hasMatchingCore() : update.hasMatchingBody())) {
      writer.dropUpdates(id.height() - 1);
    }
    // Other endorsers may need the evidence of an update that has no certificate.
    if (update.isTrimmed() && branch.isSelection && id.height() > log.getProvenHeight()) {
      return;
    }
    ingest.offerUpdate(update, -1, isCommitted, Bytes.EMPTY);
  }
}
