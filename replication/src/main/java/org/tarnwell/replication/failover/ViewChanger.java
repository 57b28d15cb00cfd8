package org.tarnwell.replication.failover;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.BaseChoice;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.Deadline;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.LogSuffix;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.Suspicion;
import org.tarnwell.replication.message.ViewCertificate;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.sync.Synchronizer;

/**
 * Moves an epoch to the view that a majority asks for, and starts it (docs/protocol-commit.md).
 * None of its messages bears on safety: a false one can only stall the epoch, which a freeze
 * resolves.
 */
public final class ViewChanger {

  private static final int SUSPICION_LIFETIME_TIMEOUTS = 2;

  /** A new leader waits this fraction of the timeout for a live member's suffix. */
  private static final int STRAGGLER_WAIT_DIVISOR = 8;

  /** A member that lacks more committed updates than this cannot vote soon. */
  private static final int MAX_LAG_UPDATES = 12;

  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final PeerTable peers;
  private final Synchronizer synchronizer;
  private final LogWriter writer;
  private final int epoch;
  private final SuspicionTally suspicions;
  private final Map<Integer, LogSuffix> suffixes = new TreeMap<>();

  /** The members whose suffixes could not be fetched in this view. */
  private final Set<Integer> excludedMembers = new HashSet<>();

  private Suspicion.@Nullable Signed ownSuspicion;
  private long enteredAtMicros;
  private int fetchedMember = -1;
  private long fetchedAtMicros;
  private long polledHeight;

  /** The end of this view's wait for a live member that the base omits; null before that wait. */
  private @Nullable Deadline omittedMemberWait;

  public ViewChanger(
      NodeContext context,
      LedgerHead log,
      SigningRules rules,
      PeerTable peers,
      Synchronizer synchronizer,
      LogWriter writer) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.peers = peers;
    this.synchronizer = synchronizer;
    this.writer = writer;
    epoch = rules.getRecord().epoch();
    suspicions = new SuspicionTally(epoch, rules.getRecord().getThresholds().majority());
    enteredAtMicros = context.getTimeMicros();
  }

  /** Asks for targetView, if this node is a member. The request expires unless it is repeated. */
  public void suspectLeader(int targetView, String reason) {
    if (!rules.isMember() || !rules.isOpen()) {
      return;
    }
    if (ownSuspicion == null || ownSuspicion.targetView() != targetView) {
      context
          .host()
          .logEvent(
              "suspicion",
              log.getLedgerId(),
              "epoch=%d view=%d reason=%s".formatted(epoch, rules.getView().view(), reason));
      ownSuspicion =
          new Suspicion.Signed(
              context.self(),
              targetView,
              context.signRecord(new Suspicion(log.getLedgerId(), epoch, targetView)));
    }
    context.broadcastMessage(
        rules.listParticipants(), new PeerMessage.Suspect(log.getLedgerId(), epoch, ownSuspicion));
    addSuspicion(ownSuspicion);
  }

  public void onSuspicion(int peer, Suspicion.Signed signed) {
    if (signed.signer() == peer
        && rules.getRecord().findSeat(peer) != null
        && signed.targetView() > rules.getView().view()
        && (suspicions.containsSuspicion(signed)
            || context.verifySignature(
                peer,
                new Suspicion(log.getLedgerId(), epoch, signed.targetView()),
                signed.signature()))) {
      addSuspicion(signed);
    }
  }

  private void addSuspicion(Suspicion.Signed signed) {
    long now = context.getTimeMicros();
    suspicions.addSuspicion(signed, now + SUSPICION_LIFETIME_TIMEOUTS * getTimeoutMicros());
    ViewCertificate view = suspicions.findView(now);
    if (view != null) {
      enterView(view);
    }
  }

  private long getTimeoutMicros() {
    return context.settings().failoverTimeoutMicros();
  }

  /** Enters the view if it is later and valid. Returns whether it is then the current one. */
  public boolean offerView(ViewCertificate view) {
    if (view.view() > rules.getView().view()
        && view.isValid(rules.getRecord(), context.settings().verifier())) {
      enterView(view);
    }
    return view.view() == rules.getView().view() && !rules.isFrozen();
  }

  private void enterView(ViewCertificate view) {
    if (!rules.enterView(view)) {
      return;
    }
    context
        .host()
        .logEvent(
            "leader_change",
            log.getLedgerId(),
            "epoch=%d view=%d leader=%d".formatted(epoch, view.view(), rules.getLeader()));
    suffixes.clear();
    excludedMembers.clear();
    fetchedMember = -1;
    omittedMemberWait = null;
    enteredAtMicros = context.getTimeMicros();
    rules.listParticipants().forEach(this::sendView);
    context.host().scheduleTask(getTimeoutMicros() / STRAGGLER_WAIT_DIVISOR, this::tryStartView);
  }

  /** Sends peer the justification of the view, and the leader this member's suffix. */
  public void sendView(int peer) {
    if (peer != context.self()) {
      boolean hasSuffix = peer == rules.getLeader() && rules.isMember() && rules.isChangingView();
      context.sendMessage(
          peer,
          new PeerMessage.ViewChange(
              log.getLedgerId(), rules.getView(), hasSuffix ? rules.createSuffix() : null));
    }
  }

  public void onViewChange(int peer, PeerMessage.ViewChange change) {
    LogSuffix suffix = change.suffix();
    if (!offerView(change.justification()) || rules.getLeader() != context.self()) {
      return;
    }
    if (!rules.isChangingView()) {
      context.sendMessage(peer, createNewView());
    } else if (suffix != null
        && suffix.isWellFormed()
        && rules.getRecord().findSeat(peer) != null
        && (!excludedMembers.contains(peer) || isHeld(suffix))) {
      suffixes.put(peer, suffix);
      offerCertificate(suffix);
      if (log.getProvenHeight() > log.getHeight()
          && suffix.firstHeight() > log.getHeight() + 1
          && !synchronizer.getIngest().isBusy()) {
        synchronizer.fetchUpdates(peer);
      }
    }
  }

  /** A slow member's updates may arrive after it was excluded. */
  private boolean isHeld(LogSuffix suffix) {
    UpdateId own = log.findId(suffix.getLastHeight());
    return own != null && own.hash().equals(suffix.findHash(own.height()));
  }

  private void offerCertificate(LogSuffix suffix) {
    if (suffix.certificate() != null) {
      writer.offerProof(suffix.certificate());
    }
  }

  private PeerMessage createNewView() {
    return new PeerMessage.NewView(log.getLedgerId(), rules.getView(), rules.createSuffix());
  }

  /** Starts the view if this node leads it, and holds a base that extends enough members' logs. */
  public void tryStartView() {
    if (!rules.isChangingView()
        || rules.getLeader() != context.self()
        || !rules.canAttest()
        || log.isClosed()) {
      return;
    }
    LogSuffix own = rules.createSuffix();
    UpdateId committed = log.findLedger() == null ? null : log.findId(own.firstHeight() - 1);
    if (committed == null || committed.height() < rules.getCertifiedHeight()) {
      return;
    }
    if (rules.isMember()) {
      suffixes.put(context.self(), own);
    }
    BaseChoice base = BaseChoice.chooseBase(context.self(), committed, own, suffixes);
    if (!hasEnoughSupport(base)) {
      return;
    }
    if (base.holder() != context.self()) {
      fetchBase(base);
      return;
    }
    if (needsOmittedMember(base, committed)) {
      if (omittedMemberWait == null) {
        omittedMemberWait =
            new Deadline(peers.getClock(), context.getTimeouts().getRetryMicros() / 2);
      }
      if (!omittedMemberWait.isExpired()) {
        return;
      }
    }
    rules.startView(own);
    context.broadcastMessage(rules.listParticipants(), createNewView());
  }

  private boolean hasEnoughSupport(BaseChoice base) {
    Thresholds thresholds = rules.getRecord().getThresholds();
    long waitedMicros = context.getTimeMicros() - enteredAtMicros;
    boolean haveAllAnswered =
        rules.getRecord().listMembers().stream()
            .allMatch(
                member -> suffixes.containsKey(member) || peers.findLiveStatus(member) == null);
    // With fewer nothing could commit, and a member that is left out could stay diverged for the
    // epoch.
    return base.supportCount() >= thresholds.voteThreshold()
        && (haveAllAnswered || waitedMicros >= getTimeoutMicros() / STRAGGLER_WAIT_DIVISOR);
  }

  /**
   * Returns whether base omits a live member, which then cannot vote before the view has committed,
   * and that commit needs a member that is far behind.
   */
  private boolean needsOmittedMember(BaseChoice base, UpdateId committed) {
    long laggingCount =
        suffixes.values().stream()
            .filter(suffix -> suffix.getLastHeight() < committed.height() - MAX_LAG_UPDATES)
            .count();
    long liveCount =
        rules.getRecord().listMembers().stream()
            .filter(member -> suffixes.containsKey(member) || peers.findLiveStatus(member) != null)
            .count();
    return base.supportCount() < liveCount
        && base.supportCount() - laggingCount < rules.getRecord().getThresholds().voteThreshold();
  }

  private void fetchBase(BaseChoice base) {
    if (fetchedMember != base.holder()) {
      fetchedMember = base.holder();
      fetchedAtMicros = context.getTimeMicros();
      rules.adoptSuffix(base.suffix());
      synchronizer.fetchUnpaced(base.holder());
      synchronizer.getIngest().drainCandidates();
    } else if (context.getTimeMicros() - fetchedAtMicros
        >= getTimeoutMicros() / NodeContext.POLLS_PER_TIMEOUT) {
      suffixes.remove(fetchedMember);
      excludedMembers.add(fetchedMember);
      tryStartView();
    }
  }

  public void onNewView(int peer, PeerMessage.NewView newView) {
    LogSuffix suffix = newView.suffix();
    if (!offerView(newView.justification())
        || peer != rules.getLeader()
        || !rules.isChangingView()
        || !suffix.isWellFormed()) {
      return;
    }
    rules.startView(suffix);
    offerCertificate(suffix);
    synchronizer.getIngest().drainCandidates();
    if (rules.isMember() && log.getHeight() < suffix.getLastHeight()) {
      synchronizer.fetchUnpaced(peer);
    }
  }

  /** Repeats what a view that has not started waits for. */
  public void onPoll() {
    if (rules.isChangingView() && !rules.isFrozen()) {
      sendView(rules.getLeader());
      // A leader that executes or awaits the updates that its view inherits is not silent.
      boolean isWaiting = omittedMemberWait != null && !omittedMemberWait.isExpired();
      if (rules.getLeader() == context.self() && (log.getHeight() > polledHeight || isWaiting)) {
        context.broadcastMessage(
            rules.listParticipants(),
            new PeerMessage.Beacon(log.getLedgerId(), epoch, rules.getView().view()));
      }
    }
    polledHeight = log.getHeight();
  }
}
