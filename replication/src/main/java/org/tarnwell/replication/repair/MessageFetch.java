package org.tarnwell.replication.repair;

import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.RepairPlan;
import org.tarnwell.ledger.RepairTarget;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.ChannelScan;
import org.tarnwell.replication.message.PeerMessage;

/**
 * One attempt to get a held channel's lost messages from one replica of the peer ledger. The pages
 * arrive newest first, so only the complete lists can be verified.
 */
final class MessageFetch {
  /** About 10 ms of reading and hashing. */
  private static final int SLICE_MESSAGES = 2048;

  private static final long SLICE_PAUSE_MICROS = 20_000;

  private static final int MAX_PAGES_PER_TICK = 200;

  /** A longer fetch needs a disk that is not filling, because the peer chooses its length. */
  private static final int MAX_LOW_DISK_MESSAGES = 16_384;

  final RepairTarget target;
  final int server;
  private final NodeContext context;
  private final LedgerHead log;
  private final int peer;
  private final Runnable onVerified;
  private final MessageSpool sent;
  private final MessageSpool received;

  /** The scan whose page is awaited, or null. */
  private @Nullable ChannelScan scan;

  private long requestedAtMicros;
  private @Nullable RepairPlan plan;
  private boolean isScanning = true;
  private boolean hasEnded;

  MessageFetch(
      NodeContext context,
      LedgerHead log,
      Ledger ledger,
      int peer,
      RepairTarget target,
      int server,
      Runnable onVerified) {
    this.context = context;
    this.log = log;
    this.peer = peer;
    this.target = target;
    this.server = server;
    this.onVerified = onVerified;
    int id = log.getLedgerId();
    sent =
        new MessageSpool(
            context.store(),
            id,
            peer,
            true,
            ledger.getOutboundSequence(peer),
            target.sentSequence());
    received =
        new MessageSpool(
            context.store(),
            id,
            peer,
            false,
            ledger.getInboundSequence(peer),
            target.receivedSequence());
  }

  void startFetch() {
    requestPage(
        new ChannelScan(
            ChannelScan.HEAD,
            0,
            sent.afterSequence,
            received.isComplete() ? ChannelScan.COMPLETE : received.afterSequence));
  }

  private void requestPage(ChannelScan next) {
    long maxCount =
        context.store().getDiskLevel() == DiskLevel.NORMAL
            ? Integer.MAX_VALUE
            : MAX_LOW_DISK_MESSAGES;
    if (hasEnded
        || log.isClosed()
        || Math.max(sent.getMessageCount(), received.getMessageCount()) > maxCount) {
      endFetch();
      return;
    }
    scan = next;
    requestedAtMicros = context.getTimeMicros();
    context.sendMessage(server, new PeerMessage.FetchMessages(peer, log.getLedgerId(), next));
  }

  void onPage(int sender, PeerMessage.MessagePage page) {
    if (sender != server || !page.scan().equals(scan)) {
      return;
    }
    scan = null;
    sent.addMessages(page.inbound());
    received.addMessages(page.outbound());
    if (!page.nextScan().isComplete()) {
      context
          .host()
          .scheduleTask(
              context.getTickMicros() / MAX_PAGES_PER_TICK, () -> requestPage(page.nextScan()));
      return;
    }
    isScanning = false;
    Ledger ledger = log.findLedger();
    verifySlice(
        ledger != null && sent.isComplete() && received.isComplete()
            ? ledger.createRepairPlan(peer, sent, received)
            : null);
  }

  private void verifySlice(@Nullable RepairPlan unverified) {
    if (unverified == null || hasEnded || log.isClosed()) {
      endFetch();
      return;
    }
    switch (unverified.verifyMessages(SLICE_MESSAGES)) {
      case PENDING ->
          context.host().scheduleTask(SLICE_PAUSE_MICROS, () -> verifySlice(unverified));
      case INVALID -> endFetch();
      case VALID -> {
        plan = unverified;
        onVerified.run();
      }
    }
  }

  /** Returns the verified plan, or null. */
  @Nullable RepairPlan findPlan() {
    return plan;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  boolean isScanning() {
    return isScanning;
  }

  /** A rollback can take the channel below the messages that this fetch covers. */
  boolean hasFailed(Ledger ledger) {
    return hasEnded
        || ledger.getOutboundSequence(peer) < sent.afterSequence
        || ledger.getInboundSequence(peer) < received.afterSequence
        || (scan != null
            && context.getTimeMicros() - requestedAtMicros
                >= context.getTimeouts().getRetryMicros());
  }

  /** Must precede any other use of this channel's spools. */
  void endFetch() {
    hasEnded = true;
    scan = null;
    plan = null;
  }
}
