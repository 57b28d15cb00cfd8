package org.tarnwell.replication.replica;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.PendingExecution;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.call.RequestQueue;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.detection.PeerTable;
import org.tarnwell.replication.log.HashingStage;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.witness.WitnessWriter;

/** The leader's role in one view: turns waiting work into signed updates. */
final class LeaderSession implements Role {
  static final int MAX_UPDATES_IN_FLIGHT = 12;

  /** Members verify only every so many certificates; that keeps their voting window open. */
  private static final int CERTIFICATE_STRIDE = 12;

  /** Keeping this many requests and credits in memory costs a member more than a certificate. */
  private static final int CERTIFICATE_STRIDE_ITEMS = 1024;

  /** An idle ledger commits an empty update after this many ticks. */
  private static final int IDLE_TICKS = 3;

  private static final int MAX_ACKNOWLEDGEMENTS_PER_TICK = 64;

  /**
   * After its start a leader waits this many failover timeouts for the chain, which may be down.
   */
  private static final int CHAIN_WAIT_TIMEOUTS = 2;

  private final RequestQueue queue;
  private final Channels channels;
  private final ReplicaTimers timers;
  private final LogWriter writer;
  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final PeerTable peers;
  private final BooleanSupplier isYielding;

  private final List<Integer> members;
  private final int epoch;
  private final int view;
  private final Pacer pacer;
  private final PathPolicy path;
  private final CommitWindow window = new CommitWindow();

  /** A proposal that waits for its sync, and the members' tags for it. */
  private record Unsent(long signedAtMicros, int itemCount, Map<Integer, Bytes> tags) {}

  private final NavigableMap<Long, Unsent> unsent = new TreeMap<>();

  private long chainHeight;
  private long scheduledAtMicros = Long.MAX_VALUE;

  private long passedOnHeight;

  /** The uncertified updates with a member's nonce, whose read waits for the certificate. */
  private final NavigableSet<Long> memberReadHeights = new TreeSet<>();

  /** The requests and credits proposed since a certificate was last passed on. */
  private int strideItemCount;

  private boolean isEmptyUpdateDue = true;
  private boolean areAcknowledgementsDue;
  private boolean hasProposedSincePoll;
  private int idleTickCount;

  LeaderSession(
      NodeContext context,
      LedgerHead log,
      LogWriter writer,
      RequestQueue queue,
      Channels channels,
      ReplicaTimers timers,
      SigningRules rules,
      PeerTable peers,
      WitnessWriter witnessWriter,
      BooleanSupplier isYielding) {
    this.writer = writer;
    this.queue = queue;
    this.channels = channels;
    this.timers = timers;
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.peers = peers;
    this.isYielding = isYielding;

    members = rules.getRecord().listMembers();
    epoch = rules.getRecord().epoch();
    view = rules.getView().view();
    pacer = new Pacer(context, members, peers);
    path = new PathPolicy(context, log, rules, peers, witnessWriter, pacer);
    window.setExecutionCost(timers.meter.getMinNanosPerResult());
    queue.setWindowSize(window.getSize());
    chainHeight = context.chain().getHeight();
  }

  /**
   * Takes the locked path for the updates in flight. Inherited ones may fill the window or end the
   * epoch.
   */
  void lockUncommittedUpdates() {
    path.lockUncommittedUpdates();
  }

  @Override
  public void onAttested(SignedAttestation signed) {
    pacer.onAttested(signed.signer(), signed.attestation().update().height());
    path.onAttested(signed);
  }

  @Override
  public void onLocked() {
    path.onLocked();
  }

  @Override
  public int view() {
    return view;
  }

  private boolean isCurrent() {
    return rules.getView().view() == view && rules.canPropose() && !log.isClosed();
  }

  @Override
  public void onChainAdvanced() {
    // Members cannot execute an update before they hold its block, so they get a head start.
    long height = context.chain().getHeight();
    chainHeight = Math.max(chainHeight, height - 1);
    context
        .host()
        .scheduleTask(
            context.getTickMicros() / 2,
            () -> {
              isEmptyUpdateDue |= height > chainHeight;
              chainHeight = Math.max(chainHeight, height);
              scheduleProposal();
            });
  }

  @Override
  public void onPoll(boolean isReady) {
    path.onPoll();
    // A leader whose disk hangs must look as silent as its proposals are.
    boolean isDiskSlow =
        !unsent.isEmpty()
            && context.getTimeMicros() - unsent.firstEntry().getValue().signedAtMicros()
                > context.settings().failoverTimeoutMicros() / 2;
    if (isReady
        && !isDiskSlow
        && isCurrent()
        && !hasProposedSincePoll
        && !isYielding.getAsBoolean()) {
      context.broadcastMessage(
          rules.listParticipants(), new PeerMessage.Beacon(log.getLedgerId(), epoch, view));
    }
    if (!hasProposedSincePoll && unsent.isEmpty()) {
      updateSourceRates();
    }
    hasProposedSincePoll = false;
    scheduleProposal();
    queue.expireWaitingDebits();
  }

  @Override
  public void onTick() {
    pacer.onTick();
    Certificate certificate = log.getId().epoch() == epoch ? takeCertificate(1) : null;
    if (certificate != null) {
      broadcastCertificate(certificate);
    }
    isEmptyUpdateDue |= ++idleTickCount >= IDLE_TICKS;
    areAcknowledgementsDue = true;
    scheduleProposal();
  }

  private void broadcastCertificate(Certificate certificate) {
    context.broadcastMessage(
        log.getEpochs().listParticipants(),
        new PeerMessage.Certified(log.getLedgerId(), certificate));
  }

  /** Schedules the next update, at the earliest after the events that are already queued. */
  @Override
  public void scheduleProposal() {
    if (log.getHashingStage().isHashing()) {
      // The end of that update calls this again.
      return;
    }
    queue.releaseDueDebits();
    if (!hasRoomForUpdate()) {
      updateSourceRates();
    }
    // Tasks outlive a closed replica, whose state no longer matches the chain that hasWork reads.
    if (scheduledAtMicros == Long.MAX_VALUE && !(canPropose() && hasWork())) {
      return;
    }
    long now = context.getTimeMicros();
    int entryCount = queue.getRequestCount() + channels.inbound.getMessageCount();
    boolean isFirstEntry = entryCount > 0 && !pacer.hasEntry();
    long delayMicros =
        pacer.getDelayMicros(
            entryCount,
            queue.getRequestCount() >= window.getRequestLimit(0),
            !isEmptyUpdateDue,
            path);
    // A growing queue shortens the delay; the timer is replaced only when that halves it.
    if (scheduledAtMicros > now + (isFirstEntry ? 1 : 2) * delayMicros + 1000) {
      long dueMicros = now + delayMicros;
      scheduledAtMicros = dueMicros;
      context
          .host()
          .scheduleTask(
              delayMicros,
              () -> {
                if (scheduledAtMicros == dueMicros) {
                  scheduledAtMicros = Long.MAX_VALUE;
                  proposeUpdate();
                }
              });
    }
  }

  private void updateSourceRates() {
    int heldCount = channels.inbound.getMessageCount();
    channels
        .inbound
        .getSourceRates()
        .updateRates(
            context.getTimeMicros(),
            window.isCongested(heldCount),
            window.computeInflowRate(heldCount));
  }

  private boolean canPropose() {
    return isCurrent()
        && !isYielding.getAsBoolean()
        && log.getHeight() >= rules.getCertifiedHeight()
        && hasRoomForUpdate()
        && !peers.hasMajorityLostState()
        && log.isNextIn(rules.getRecord())
        && !isBehindChain()
        && requestExtracts();
  }

  private boolean hasRoomForUpdate() {
    return log.getHeight() - rules.getCertifiedHeight() < MAX_UPDATES_IN_FLIGHT && !window.isFull();
  }

  private boolean requestExtracts() {
    long stateHeight = Objects.requireNonNull(log.findLedger()).getChainHeight();
    return log.requestExtracts(Math.max(chainHeight, stateHeight))
        && log.requestExtracts(rules.getRecord().registeredAt());
  }

  private boolean hasWork() {
    return isEmptyUpdateDue
        || !queue.isEmpty()
        || channels.repairs.hasSteps()
        || channels.inbound.hasDeliveries(chainHeight)
        || timers.handoverPolicy.findDueSuccessor(epoch, chainHeight) != 0;
  }

  /** Returns whether this node may lack blocks, so that it would stamp a stale chain height. */
  private boolean isBehindChain() {
    if (!context.clock().hasReadTip()
        && context.getTimeMicros() - context.startedAtMicros()
            < CHAIN_WAIT_TIMEOUTS * context.settings().failoverTimeoutMicros()) {
      return true;
    }
    int aheadCount = 0;
    for (int member : members) {
      PeerMessage.Status status = peers.findStatus(member);
      aheadCount += status != null && status.chainHeight() > chainHeight + 2 ? 1 : 0;
    }
    return aheadCount > members.size() / 2;
  }

  private void proposeUpdate() {
    Ledger ledger = log.findLedger();
    if (ledger == null || !canPropose() || !hasWork()) {
      return;
    }
    chainHeight = Math.max(chainHeight, ledger.getChainHeight());
    chainHeight = Math.max(chainHeight, ledger.getMinChainHeight(epoch, context.chain()));
    int handoverEpoch = timers.handoverPolicy.findDueSuccessor(epoch, chainHeight);
    List<Integer> acknowledgements =
        areAcknowledgementsDue
            ? ledger.listDueAcknowledgements(MAX_ACKNOWLEDGEMENTS_PER_TICK)
            : List.of();
    // The sources must slow down before the execution of a large update, which blocks this thread.
    updateSourceRates();
    long startMicros = context.getTimeMicros();
    long firstArrivalMicros = channels.inbound.getFirstArrivalMicros();
    UpdateBuilder builder =
        ledger.beginUpdate(
            epoch,
            chainHeight,
            channels.inbound.chooseTimeMillis(),
            context.macKeys().createSalt(ledger.getHeadId()),
            context.chain());
    queue.addEscalatedRequests(builder);
    channels.repairs.addSteps(builder);
    int messageCount = channels.inbound.addDeliveries(builder, chainHeight);
    acknowledgements.forEach(source -> builder.addEntry(new Entry.Acknowledge(source)));
    if (messageCount > 0) {
      ledger
          .listUrgentAcknowledgements()
          .forEach(source -> builder.addEntry(new Entry.Acknowledge(source)));
    }
    int requestCount = queue.addOtherRequests(builder, window.getRequestLimit(messageCount));
    boolean hasMemberRead = queue.hasEscalatedNonces();
    PendingExecution pending = builder.closeUpdate(queue.takeNonces(), handoverEpoch);
    int itemCount = messageCount + requestCount;
    window.onProposed(log.getHeight() + 1, requestCount, messageCount, firstArrivalMicros);
    Runnable sign =
        () -> signUpdate(pending.finishExecution(), itemCount, hasMemberRead, startMicros);
    HashingStage hashing = log.getHashingStage();
    if (hashing.acceptsUpdate(itemCount)) {
      hashing.startHashing(pending::computeHashes, sign);
    } else {
      sign.run();
    }
  }

  /** Signs and appends an update of itemCount items, whose execution began at startMicros. */
  private void signUpdate(
      Execution execution, int itemCount, boolean hasMemberRead, long startMicros) {
    context.host().recordExecution(execution.results().size());
    long executionMicros = context.getTimeMicros() - startMicros;
    long height = execution.id().height();
    if (hasMemberRead) {
      memberReadHeights.add(height);
    }
    strideItemCount += itemCount;
    isEmptyUpdateDue = false;
    areAcknowledgementsDue = false;
    idleTickCount = 0;
    path.choosePath(height);
    Update update = rules.signProposal(execution.header(), execution.id(), execution.body());
    unsent.put(
        height,
        new Unsent(
            context.getTimeMicros(),
            itemCount,
            channels.inboundTags.takeMemberTags(update, members)));
    pacer.onProposed(height);
    writer.appendUpdate(
        execution,
        SignedAttestation.createProposal(execution.id(), context.self(), update.signature()),
        executionMicros);
    window.setExecutionCost(timers.meter.getMinNanosPerResult());
    scheduleProposal();
  }

  /** Sends a proposal of this view, which is now durable. */
  @Override
  public void sendProposal(Update update) {
    long height = update.header().height();
    Unsent proposal = unsent.remove(height);
    if (proposal == null) {
      return;
    }
    hasProposedSincePoll = true;
    proposal
        .tags()
        .forEach(
            (member, own) ->
                context.broadcastMessage(
                    List.of(member), new PeerMessage.ProposalTags(log.getLedgerId(), own)));
    int stride = strideItemCount < CERTIFICATE_STRIDE_ITEMS ? CERTIFICATE_STRIDE : 1;
    context.broadcastMessage(
        log.getEpochs().listParticipants(),
        new PeerMessage.Propose(log.getLedgerId(), update, takeCertificate(stride)));
    path.onProposalSent(height, proposal.itemCount());
  }

  @Override
  public void onPeerReset(int peer) {
    path.onPeerReset(peer);
  }

  /**
   * Returns the newest certificate if it is at least stride updates past the last one passed on.
   */
  private @Nullable Certificate takeCertificate(int stride) {
    Certificate certificate = log.findCertificate();
    if (certificate == null || certificate.header().height() < passedOnHeight + stride) {
      return null;
    }
    passedOnHeight = certificate.header().height();
    strideItemCount = 0;
    return certificate;
  }

  @Override
  public void onCertified(Certificate certificate) {
    long height = certificate.header().height();
    path.onCertified(certificate);
    pacer.onCertified(height);
    window.onCertified(height, context.getTimeMicros());
    queue.setWindowSize(window.getSize());
    boolean hasMemberRead = memberReadHeights.removeIf(readHeight -> readHeight <= height);
    if (hasMemberRead || certificate.header().handoverEpoch() != 0) {
      broadcastCertificate(certificate);
    }
  }
}
