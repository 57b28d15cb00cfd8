package org.tarnwell.replication.failover;

import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.LeaderMonitor;
import org.tarnwell.replication.detection.OperatorMonitor;
import org.tarnwell.replication.message.PeerMessage;

/**
 * One participant's part in keeping an epoch led: it turns observations and requests into view
 * changes.
 */
public final class Failover {
  private final NodeContext context;
  private final SigningRules rules;
  private final LeaderMonitor leaderMonitor;
  private final OperatorMonitor operatorMonitor;
  private final LeadPolicy policy;
  private final ViewChanger viewChanger;
  private final int ledgerId;
  private final int epoch;
  private boolean isReady;
  private boolean isStopping;
  private long yieldingUntilMicros = Long.MIN_VALUE;

  public Failover(
      NodeContext context,
      SigningRules rules,
      LeaderMonitor leaderMonitor,
      OperatorMonitor operatorMonitor,
      LeadPolicy policy,
      ViewChanger viewChanger) {
    this.context = context;
    this.rules = rules;
    this.leaderMonitor = leaderMonitor;
    this.operatorMonitor = operatorMonitor;
    this.policy = policy;
    this.viewChanger = viewChanger;
    ledgerId = rules.getRecord().ledger();
    epoch = rules.getRecord().epoch();
  }

  /** Records whether this node may sign, and holds the state that the epoch needs. */
  public void setReady(boolean isNowReady) {
    isReady = isNowReady;
  }

  public boolean canLead() {
    return isReady
        && !isStopping
        && rules.isPastDroppedUpdates()
        && !policy.isBarred(context.self());
  }

  /** Returns whether this leader has named a successor, and so proposes nothing more. */
  public boolean isYielding() {
    return context.getTimeMicros() < yieldingUntilMicros;
  }

  public boolean isLeaderSuspected() {
    return leaderMonitor.findSuspicion() != null;
  }

  public void onViewEntered() {
    yieldingUntilMicros = Long.MIN_VALUE;
    leaderMonitor.onViewEntered();
    policy.onViewEntered();
  }

  /** Asks for the next view if this member has a reason to. */
  public void checkLeader() {
    String reason = leaderMonitor.findSuspicion();
    if (policy.isBarred(rules.getLeader())
        && !rules.listParticipants().stream().allMatch(policy::isBarred)) {
      reason = "barred";
    } else if (operatorMonitor.isNeglectedBy(rules.getLeader())) {
      reason = "overdue";
    }
    if (reason != null && (isReady || rules.getState().hasLostState()) && !rules.hasHandedOver()) {
      viewChanger.suspectLeader(policy.chooseNextView(canLead()), reason);
    }
  }

  public void onPoll() {
    checkLeader();
    viewChanger.onPoll();
    if (rules.canPropose() && !isYielding()) {
      Integer successor = isStopping ? policy.findSuccessor(100) : policy.pollOverload();
      if (successor != null) {
        yieldLead(successor);
      }
    }
  }

  public void onHeartbeat() {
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
                }
              });
    }
  }

  /** Yields the lead, now and whenever it returns. Returns whether a successor exists. */
  public boolean prepareStop() {
    isStopping = true;
    Integer successor =
        rules.getLeader() == context.self() && !rules.isFrozen() ? policy.findSuccessor(100) : null;
    if (successor != null && !isYielding()) {
      yieldLead(successor);
    }
    return successor != null;
  }

  private void yieldLead(int successor) {
    yieldingUntilMicros = context.getTimeMicros() + context.settings().failoverTimeoutMicros();
    int view = policy.getNextViewOf(successor);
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
    if (!operatorMonitor.isWorkOverdue() && policy.shouldGrant(peer, view)) {
      viewChanger.suspectLeader(view, "requested");
    }
  }
}
