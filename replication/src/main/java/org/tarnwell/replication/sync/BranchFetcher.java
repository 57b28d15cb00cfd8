package org.tarnwell.replication.sync;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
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
 * holders have dropped.
 */
public final class BranchFetcher {
  private static final int NO_PEER = -1;

  /** The branch to fetch, and what is known of it. */
  private static final class Target {
    final ReportedChain chain;
    final int epoch;
    final UpdateId head;
    final boolean isSelection;

    /** Whether it is a selection among holders' offers, which may lie in an ended epoch. */
    boolean isOffer;

    /** Consecutive up to the head. Verified headers extend it downwards. */
    final NavigableMap<Long, Hash> hashes = new TreeMap<>();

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
  private final FetchPacer pacer;

  /** The peers that this round has yet to ask. */
  private final Deque<Integer> remainingPeers = new ArrayDeque<>();

  private @Nullable Target target;
  private int awaitedPeer = NO_PEER;
  private UpdateId headAtLastTick;

  BranchFetcher(NodeContext context, LedgerHead log, LogWriter writer, UpdateIngest ingest) {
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
    if (isStuck && target != null && !log.containsUpdate(target.head) && !ingest.isBusy()) {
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
    long fromHeight = Math.max(getCommonHeight(target), log.getFinalHeight()) + 1;
    Hash next = target.hashes.get(fromHeight);
    boolean isWithheld =
        next != null
            && fromHeight > target.chain.proven().height()
            && (ingest.isInvalid(next) || (fromHeight > log.getHeight() && ingest.isHeld(next)));
    // The synchronizer covers a longer gap, which certificates prove.
    if (!isWithheld && target.head.height() - fromHeight < BranchReader.MAX_BRANCH_LENGTH) {
      awaitedPeer = peer;
      pacer.recordRequest(peer, fromHeight);
      context.sendMessage(
          peer, new PeerMessage.FetchBranch(log.getLedgerId(), target.head, fromHeight));
    }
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
    if (response.headers().isEmpty()) {
      pacer.recordEnd(peer, 0);
    } else {
      pacer.recordPage(peer, response.headers().getFirst().height());
    }
    response.headers().reversed().forEach(header -> linkHeader(branch, header));
    UpdateId headBefore = log.getId();
    if (!branch.isUnlinked && !log.containsUpdate(branch.head)) {
      response.updates().forEach(update -> offerUpdate(branch, update));
    }
    if (peer != awaitedPeer) {
      return;
    }
    if (log.getId().equals(headBefore) && !ingest.isBusy()) {
      requestFromNextPeer();
    } else if (response.updates().size() < response.headers().size() && !ingest.isBusy()) {
      requestBranch(peer);
    } else {
      // The tick continues with this peer once the page has been executed.
      awaitedPeer = NO_PEER;
      remainingPeers.addFirst(peer);
    }
  }

  private static void linkHeader(Target branch, Header header) {
    if (Hashing.hashRecord(header).equals(branch.hashes.get(header.height()))) {
      Hash parent = branch.hashes.putIfAbsent(header.height() - 1, header.parent());
      branch.isUnlinked |= parent != null && !parent.equals(header.parent());
      if (header.computeId().equals(branch.head)) {
        branch.header = header;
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
