package org.tarnwell.replication.sync;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.DamagedUpdates;
import org.tarnwell.replication.storage.UpdatePart;

/**
 * Replaces the damaged updates that calls have met by peers' copies. The damage may cover headers,
 * so a repair descends the hash chain from an intact header above it.
 */
final class UpdateRepair {
  /** A repair ends after this many requests to each holder without progress. A call restarts it. */
  private static final int MAX_ROUNDS = 2;

  private static final int MAX_SKIPPED_UPDATES = 64;

  private final NodeContext context;
  private final LedgerHead log;
  private final DamagedUpdates damaged;
  private final FetchPacer pacer;
  private final PageVerifier verifier;

  /** The height that a call has met, or 0 while no repair runs. */
  private long targetHeight;

  private long nextHeight;
  private int nextBlock;
  private int epoch;
  private int peer = -1;
  private int failedAttemptCount;

  UpdateRepair(NodeContext context, LedgerHead log, PageVerifier verifier) {
    this.verifier = verifier;
    this.context = context;
    this.log = log;
    damaged = log.getDamagedUpdates();
    pacer = new FetchPacer(context::getTimeMicros, context.getTickMicros());
  }

  void onTick() {
    if (targetHeight == 0 && !startRepair()) {
      return;
    }
    List<Integer> holders = log.getEpochs().listHolders(epoch);
    if (failedAttemptCount >= MAX_ROUNDS * holders.size()) {
      targetHeight = 0;
      return;
    }
    // No peer needs to hold the updates that are intact here.
    long minHeight = Math.max(targetHeight, nextHeight - MAX_SKIPPED_UPDATES);
    while (nextBlock == 0 && nextHeight > minHeight && !damaged.isDamaged(nextHeight)) {
      nextHeight--;
    }
    peer = holders.get((holders.indexOf(peer) + 1) % holders.size());
    if (!pacer.isDeferred(peer)) {
      requestPage();
    }
  }

  private void requestPage() {
    pacer.recordRequest(peer, nextHeight);
    failedAttemptCount++;
    context.sendMessage(
        peer,
        new PeerMessage.FetchHistory(
            log.getLedgerId(), nextHeight, nextBlock, MAX_SKIPPED_UPDATES));
  }

  private boolean startRepair() {
    long height = damaged.pollHeight();
    if (height == 0) {
      return false;
    }
    for (long offset = 0; ; offset = Math.max(1, 2 * offset)) {
      nextHeight = Math.min(height + offset, log.getHeight());
      Header anchor = damaged.findHeader(nextHeight);
      if (anchor != null && (nextHeight == log.getHeight() || !damaged.isDamaged(nextHeight))) {
        targetHeight = height;
        nextBlock = 0;
        epoch = anchor.epoch();
        failedAttemptCount = 0;
        return true;
      }
      if (nextHeight == log.getHeight()) {
        return false;
      }
    }
  }

  void onHistory(int sender, PeerMessage.History history) {
    pacer.recordPage(sender, history.throughHeight());
    if (targetHeight > 0 && history.throughHeight() == nextHeight) {
      verifier.verifyPage(sender, history, 1, this::storePage);
    }
  }

  private void storePage(PageVerifier.Page page) {
    if (targetHeight == 0) {
      return;
    }
    Set<Header> replaced = new HashSet<>();
    for (UpdatePart part : page.parts()) {
      // The log may have been truncated since the request, so the hash is read again.
      if (!part.getHash().equals(damaged.findHash(nextHeight))
          || part.getFirstBlock() != nextBlock) {
        break;
      }
      boolean isDamaged = nextBlock > 0 || damaged.isDamaged(nextHeight);
      if (isDamaged) {
        damaged.replacePart(part);
        replaced.add(part.getHeader());
      }
      nextBlock = isDamaged ? part.getNextBlock() : 0;
      nextHeight -= nextBlock == 0 ? 1 : 0;
      failedAttemptCount = 0;
    }
    for (Certificate certificate : page.certificates()) {
      if (certificate.header().height() <= log.getCertifiedHeight()
          && replaced.contains(certificate.header())) {
        log.getStorage().addCertificate(certificate);
      }
    }
    if (nextHeight < targetHeight) {
      targetHeight = 0;
    } else if (nextBlock > 0 && !replaced.isEmpty()) {
      // The parts of a large update would otherwise take a tick each.
      requestPage();
    }
  }
}
