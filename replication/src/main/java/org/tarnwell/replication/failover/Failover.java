package org.tarnwell.replication.failover;

import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.FailureDetector;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.message.PeerMessage;

/**
 * One participant's part in keeping an epoch led: it turns observations and requests into view
 * changes.
 */
public final class Failover {
  private final NodeContext context;
  private final SigningRules rules;
  private final PeerTable peers;
  private final FailureDetector detector;

  private final LeadPolicy policy;
  private final ViewChanger viewChanger;
  private final BooleanSupplier isReady;
  private final BooleanSupplier isBehind;
  private final int ledgerId;
  private final int epoch;

  private boolean isStopping;
  private int yieldedView;
  private long yieldingUntilMicros = Long.MIN_VALUE;

  public Failover(
      NodeContext context,
      SigningRules rules,
      PeerTable peers,
      FailureDetector detector,
      LeadPolicy policy,
      ViewChanger viewChanger,
      BooleanSupplier isReady,
      BooleanSupplier isBehind) {
    this.isBehind = isBehind;
    this.isReady = isReady;
    this.context = context;
    this.rules = rules;
    this.peers = peers;
    this.detector = detector;

    this.policy = policy;
    this.viewChanger = viewChanger;
    ledgerId = rules.getRecord().ledger();
    epoch = rules.getRecord().epoch();
  }

  public boolean canLead() {
    return isReady.getAsBoolean()
        && !isStopping
        && !isBehind.getAsBoolean()
        && peers.isConnected()
        && rules.isPastDroppedUpdates()
        && !policy.isIneligible(context.self());
  }

  /** Returns whether this leader has named a successor, and so proposes nothing more. */
  public boolean isYielding() {
    return context.getTimeMicros() < yieldingUntilMicros;
  }

  public void onViewEntered() {
    yieldingUntilMicros = Long.MIN_VALUE;
    detector.onViewEntered(rules.getView().view(), rules.getLeader());
    policy.onViewEntered();
    checkLeader();
  }

  /** Returns whether the leader is convicted or deposed, and another participant is not. */
  public boolean isLeaderIneligible() {
    return policy.isIneligible(rules.getLeader())
        && !rules.listParticipants().stream().allMatch(policy::isIneligible);
  }

  /** Asks for the next view if this member has a reason to. That needs no intact state. */
  public void checkLeader() {
    FailureDetector.Reason reason = detector.findSuspicion();
    if ((reason != null || isLeaderIneligible())
        && (isReady.getAsBoolean() || peers.isConnected())
        && !rules.hasHandedOver()) {
      viewChanger.suspectLeader(
          policy.chooseNextView(canLead(), detector.isWorkOverdue()),
          reason == null ? "ineligible" : reason.name().toLowerCase(Locale.ROOT));
    }
  }

  public void onPoll() {
    checkLeader();
    long remainingMicros = detector.getRemainingMicros();
    if (remainingMicros > 0 && remainingMicros < context.getTimeouts().getPollMicros()) {
      context.host().scheduleTask(remainingMicros, this::checkLeader);
    }
    viewChanger.onPoll();
    if (!rules.canPropose() || isYielding()) {
      return;
    }
    if (detector.isIsolated()) {
      yieldLead(policy.chooseNextView(false, detector.isWorkOverdue()), "isolated");
      return;
    }
    // Members grant no yield while work is overdue, and a yielding leader would not serve it.
    Integer complete = detector.isWorkOverdue() ? null : policy.findSuccessorWithHistory();
    if (complete != null) {
      yieldLead(policy.getNextViewOf(complete), "backfilling");
      return;
    }
    Integer reachable = detector.isWorkOverdue() ? null : policy.pollSuccessorIfUnreachable();
    if (reachable != null) {
      yieldLead(policy.getNextViewOf(reachable), "unreachable");
      return;
    }
    Integer successor = isStopping ? policy.findSuccessor() : policy.pollSuccessor();
    if (successor != null) {
      yieldLead(policy.getNextViewOf(successor), isStopping ? "stopping" : "slow");
    }
  }

  public void requestLeadIfDue() {
    if (canLead() && policy.shouldRequestLead()) {
      int view = policy.getNextViewOf(context.self());
      long deadlineMicros =
          context.getTimeMicros() + context.settings().failoverTimeoutMicros() / 2;
      // An operator whose disk is slow would lose the lead again at once.
      context
          .host()
          .syncStore(
              () -> {
                if (context.getTimeMicros() <= deadlineMicros) {
                  requestView(view);
                } else {
                  policy.onSlowSync();
                }
              });
    }
  }

  /** Yields the lead, now and whenever it returns. Returns whether a successor exists. */
  public boolean prepareStop() {
    isStopping = true;
    Integer successor =
        rules.getLeader() == context.self() && !rules.isFrozen() ? policy.findSuccessor() : null;
    if (successor != null && !isYielding()) {
      yieldLead(policy.getNextViewOf(successor), "stopping");
    }
    return successor != null;
  }

  private void yieldLead(int view, String reason) {
    if (view != yieldedView) {
      yieldedView = view;
      context
          .host()
          .logEvent("yield", ledgerId, "epoch=%d view=%d reason=%s".formatted(epoch, view, reason));
    }
    yieldingUntilMicros = context.getTimeMicros() + context.settings().failoverTimeoutMicros();
    // The proposals that wait for their sync go first, so that the next view inherits them.
    context.host().syncStore(() -> requestView(view));
  }

  private void requestView(int view) {
    rules
        .listParticipants()
        .forEach(
            peer -> context.sendMessage(peer, new PeerMessage.RequestView(ledgerId, epoch, view)));
  }

  /** While work is overdue the views go in their order, which reaches an honest leader. */
  public void onViewRequest(int peer, int view) {
    if (!detector.isWorkOverdue() && policy.shouldGrant(peer, view)) {
      viewChanger.suspectLeader(view, "requested");
    }
  }
}
