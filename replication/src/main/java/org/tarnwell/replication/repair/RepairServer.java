package org.tarnwell.replication.repair;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.ChannelHistory;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.ChannelScan;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/** Tells a ledger whose base was declared what this ledger has processed of their channel. */
public final class RepairServer {
  /** A page ends with the update that reaches this many results: about 2 ms of reading. */
  private static final int PAGE_WORK = 1024;

  /** Reading an update costs as much as this many results. */
  private static final int UPDATE_WORK = 4;

  /** The pause after a page, in multiples of its time, leaves the payments 80% of the thread. */
  private static final int PAUSE_FACTOR = 4;

  private record Requester(int node, int ledger) {}

  private final NodeContext context;
  private final LedgerHead log;

  /** One scan for each requester, in the order of service. */
  private final Map<Requester, ChannelScan> scans = new LinkedHashMap<>();

  private boolean isBusy;

  public RepairServer(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  /**
   * Returns null until a committed update has reached the request's chain height. No later update
   * can process a void message, so the cursor then stays until the requester releases the channel.
   */
  public @Nullable PeerMessage signCursor(PeerMessage.FetchCursor request) {
    Ledger ledger = log.findLedger();
    Certificate certificate = log.findCertificate();
    EpochRecord epoch = context.chain().findCurrentEpoch(log.getLedgerId());
    if (ledger == null
        || certificate == null
        || certificate.header().chainHeight() < request.heldAt()
        || log.getEpochs().isVoid(certificate.header().computeId())
        || epoch == null
        || epoch.findSeat(context.self()) == null) {
      return null;
    }
    int peer = request.peerLedger();
    ChannelCursor cursor = ledger.getCursor(peer, epoch.epoch(), request.heldAt());
    return new PeerMessage.SignedCursor(peer, cursor, context.signRecord(cursor));
  }

  /**
   * Queues the request of node, which is a participant of the request's peer ledger. That ledger
   * needs messages only to select a base, while it is frozen or stalled, and to repair one.
   */
  public void onFetchMessages(int node, PeerMessage.FetchMessages request) {
    LedgerRecord peer = context.chain().findLedger(request.peerLedger());
    if (peer == null
        || (peer.takeover() == null
            && !context.leaders().getStallWatcher().isStalled(peer.id())
            && !context.leaders().getFreezeHistory().getNewestFreeze(peer).isDeclared())) {
      return;
    }
    scans.put(new Requester(node, peer.id()), request.scan());
    if (!isBusy) {
      serveNextScan();
    }
  }

  private void serveNextScan() {
    Ledger ledger = log.findLedger();
    isBusy = !scans.isEmpty() && ledger != null && !log.isClosed();
    if (!isBusy || ledger == null) {
      return;
    }
    long startMicros = context.getTimeMicros();
    Requester requester = scans.keySet().iterator().next();
    ChannelScan scan = Objects.requireNonNull(scans.remove(requester));
    PeerMessage page = readPage(ledger, requester.ledger(), scan);
    if (page != null) {
      // The page may show this node's own proposals.
      context.sendAfterSync(requester.node(), page);
    }
    context
        .host()
        .scheduleTask(PAUSE_FACTOR * (context.getTimeMicros() - startMicros), this::serveNextScan);
  }

  /** Returns null if an update of the page is missing or damaged. */
  private @Nullable PeerMessage readPage(Ledger ledger, int peer, ChannelScan requested) {
    LedgerLog storage = new LedgerLog(context.store().getTolerantView(), log.getLedgerId());
    ChannelScan scan =
        requested.height() == ChannelScan.HEAD
            ? new ChannelScan(
                log.getHeight(),
                ledger.getInboundSequence(peer),
                requested.afterInbound(),
                requested.afterOutbound())
            : requested;
    NavigableMap<Long, ChannelMessage> inbound = new TreeMap<>();
    NavigableMap<Long, ChannelMessage> outbound = new TreeMap<>();
    for (int work = 0; work < PAGE_WORK && !scan.isComplete(); ) {
      Update update = storage.findUpdate(scan.height());
      if (update == null) {
        return null;
      }
      ExecutedUpdate executed = storage.loadResults(update);
      ChannelHistory history =
          ChannelHistory.deriveMessages(executed, peer, scan.inboundSequence());
      addMessages(inbound, history.inbound(), scan.afterInbound());
      addMessages(outbound, history.outbound(), scan.afterOutbound());
      scan =
          new ChannelScan(
              scan.height() - 1,
              history.initialInboundSequence(),
              scan.afterInbound(),
              history.reachesOutbound(scan.afterOutbound())
                  ? ChannelScan.COMPLETE
                  : scan.afterOutbound());
      int updateWork = UPDATE_WORK + executed.results().size() + history.inbound().size();
      context.host().recordExecution(executed.results().size());
      work += updateWork;
    }
    return new PeerMessage.MessagePage(
        peer,
        log.getLedgerId(),
        requested,
        scan,
        new ArrayList<>(inbound.values()),
        new ArrayList<>(outbound.values()));
  }

  private static void addMessages(
      Map<Long, ChannelMessage> target, List<ChannelMessage> messages, long afterSequence) {
    for (ChannelMessage message : messages) {
      if (message.sequence() > afterSequence) {
        target.put(message.sequence(), message);
      }
    }
  }
}
