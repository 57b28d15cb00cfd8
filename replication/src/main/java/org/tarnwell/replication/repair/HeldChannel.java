package org.tarnwell.replication.repair;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.RepairPlan;
import org.tarnwell.ledger.RepairTarget;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/** Gathers what the repair of one channel needs: the peer's cursor, and then the lost messages. */
final class HeldChannel {
  /** The ticks between two {@code repair_waiting} events. */
  private static final int LOG_TICKS = 30 * NodeContext.TICKS_PER_BLOCK;

  /** The tick of the first one. From then on, the peer is asked only once a block. */
  private static final int FIRST_LOG_TICK = 5 * NodeContext.TICKS_PER_BLOCK;

  final long heldAt;
  private final NodeContext context;
  private final LedgerHead log;
  private final int peer;
  private final Runnable onDue;
  private final CursorCollector cursors;
  private @Nullable MessageFetch fetch;
  private int fetchCount;
  private int fetchTickCount;

  /** Ends a server's endless pages. It doubles each time, so that an honest server can finish. */
  private long maxFetchTickCount = NodeContext.TICKS_PER_BLOCK;

  private int tickCount;

  /** Whether a step applied at the last check, which is too costly for every proposal. */
  private boolean isDue;

  private long waitMicros;

  HeldChannel(NodeContext context, LedgerHead log, int peer, long heldAt, Runnable onDue) {
    this.context = context;
    this.log = log;
    this.peer = peer;
    this.heldAt = heldAt;
    this.onDue = onDue;
    cursors =
        new CursorCollector(context, new PeerMessage.FetchCursor(peer, log.getLedgerId(), heldAt));
    cursors.requestCursors();
  }

  private Ledger getLedger() {
    return Objects.requireNonNull(log.findLedger());
  }

  private @Nullable RepairPlan findPlan() {
    return fetch == null ? null : fetch.findPlan();
  }

  private boolean hasLiveCursor() {
    return getLedger().hasLiveCursor(peer, context.chain());
  }

  boolean isDue() {
    return isDue;
  }

  boolean hasFetch() {
    return fetch != null && !fetch.hasEnded();
  }

  private void checkStep() {
    RepairPlan plan = findPlan();
    isDue =
        (plan == null || !hasLiveCursor()
                ? cursors.findEntry(getLedger())
                : getLedger().findRepairStep(plan, context.chain()))
            != null;
    if (isDue) {
      onDue.run();
    }
  }

  void addSteps(UpdateBuilder builder) {
    RepairPlan plan = findPlan();
    if (plan != null && hasLiveCursor()) {
      builder.addRepairSteps(plan);
    } else {
      Entry.ChannelRepair entry = cursors.findEntry(getLedger());
      if (entry != null) {
        builder.addEntry(entry);
      }
    }
    isDue = false;
  }

  /** Handles an update that has a step for this channel, and leaves it held. */
  void onStep() {
    waitMicros = 0;
    updateFetch();
    checkStep();
  }

  void onCursor(int sender, PeerMessage.SignedCursor answer) {
    if (cursors.onCursor(getLedger(), sender, answer)) {
      checkStep();
    }
  }

  void onVoidHead(int sender, PeerMessage.VoidHeadProof answer) {
    if (cursors.onVoidHead(getLedger(), sender, answer)) {
      checkStep();
    }
  }

  void onPage(int sender, PeerMessage.MessagePage page) {
    if (fetch != null) {
      fetch.onPage(sender, page);
    }
  }

  void onTick() {
    boolean isBlockTick = ++tickCount % NodeContext.TICKS_PER_BLOCK == 0;
    if (fetch != null && fetch.isScanning() && ++fetchTickCount > maxFetchTickCount) {
      maxFetchTickCount *= 2;
      fetch.endFetch();
    }
    updateFetch();
    if (findPlan() == null || isBlockTick) {
      checkStep();
    }
    // A peer that loses updates too can no longer serve the target, and signs another cursor.
    if (!isDue
        && (!hasLiveCursor() || (fetch != null && findPlan() == null))
        && (isBlockTick || (fetch == null && tickCount < FIRST_LOG_TICK))) {
      cursors.requestCursors();
    }
    if (!isDue && tickCount % LOG_TICKS == FIRST_LOG_TICK) {
      logWait();
    }
  }

  /** Starts a fetch from the next server, unless the current one serves the state's target. */
  private void updateFetch() {
    Ledger ledger = getLedger();
    RepairTarget target = ledger.findRepairTarget(peer);
    if (fetch != null && fetch.target.equals(target) && !fetch.hasFailed(ledger)) {
      return;
    }
    endFetch();
    if (target != null) {
      List<Integer> servers =
          Objects.requireNonNull(context.chain().findCurrentEpoch(peer)).listMembers();
      int server = servers.get((context.self() + fetchCount++) % servers.size());
      fetchTickCount = 0;
      fetch = new MessageFetch(context, log, ledger, peer, target, server, this::checkStep);
      fetch.startFetch();
    }
  }

  void endFetch() {
    if (fetch != null) {
      fetch.endFetch();
      fetch = null;
    }
  }

  /**
   * Returns for how long a leader has omitted a step. A further cursor of one epoch does not count,
   * or the peer's majority could replace leaders at will.
   */
  long advanceTimer(long elapsedMicros) {
    waitMicros = isDue && (findPlan() != null || !hasLiveCursor()) ? waitMicros + elapsedMicros : 0;
    return waitMicros;
  }

  private void logWait() {
    context
        .host()
        .logEvent(
            "repair_waiting",
            log.getLedgerId(),
            "peer_ledger=%d blocks_requests=%b awaits=%s"
                .formatted(peer, getLedger().listAwaitedPeers().contains(peer), describeWait()));
  }

  private String describeWait() {
    if (!hasLiveCursor()) {
      ChannelCursor cursor = cursors.findAgreedCursor();
      return cursor == null
          ? "cursor"
          : "approval head=%s certificate=%s"
              .formatted(cursor.inboundHead(), cursors.hasLateProof() ? "late" : "missing");
    }
    if (fetch == null) {
      return "credits";
    }
    return findPlan() == null ? "messages" : "headroom";
  }
}
