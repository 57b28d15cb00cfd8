package org.tarnwell.replication.replica;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.call.CallHandler;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.SnapshotManifest;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.takeover.CertificateSubmitter;

/** The only writer of a replica's log. It tells each change to the parts that follow the log. */
final class LogUpdater implements LogWriter {
  /** Makes most of the changes, and follows the others. */
  final LogSync sync;

  final CertificateSubmitter certificateSubmitter;
  private final CallHandler calls;
  private final Channels channels;
  private final ReplicaTimers timers;
  private final NodeContext context;
  private final LedgerHead log;
  private final EpochSessions sessions;

  /** The head after the last step back on a certified fork. The log may lack its certificate. */
  private @Nullable UpdateId forkParent;

  /** They wait for the state. A load that replaces another one inherits them. */
  private final Queue<Runnable> loadCallbacks = new ArrayDeque<>();

  LogUpdater(
      NodeContext context,
      LedgerHead log,
      EpochSessions sessions,
      CallHandler calls,
      Channels channels,
      ReplicaTimers timers) {
    this.context = context;
    this.log = log;
    this.sessions = sessions;
    this.calls = calls;
    this.channels = channels;
    this.timers = timers;
    sync = new LogSync(context, log, this, sessions, channels, timers);
    certificateSubmitter = new CertificateSubmitter(context, log, sessions);
  }

  /** Makes the sessions and the log match the chain's records of the ledger. */
  void applyChain() {
    List<EpochRecord> open = context.chain().listOpenEpochs(log.getLedgerId());
    boolean isResigning =
        sessions.listSessions().stream()
            .anyMatch(session -> session.rules.getState().isResigning());
    sessions.retainSessions(open);
    log.getCertificatesAhead().discardVoid(log.getEpochs());
    discardVoidUpdates();
    sync.snapshotter.commitIfCertified();
    UpdateId start = open.getFirst().start();
    if (start != null && log.containsUpdate(start)) {
      log.getUncheckedSignatures().discardThrough(start.height());
    }
    timers.handoverPolicy.onChainAdvanced();
    for (EpochRecord epoch : open) {
      if (LedgerEpochs.isParticipant(epoch, context.self())) {
        EpochSession session = sessions.openSession(epoch);
        if (isResigning && epoch.operator() == context.self()) {
          session.rules.markResigning();
        }
        session.onChainAdvanced(epoch);
      }
    }
    EpochSession current = sessions.findCurrentSession();
    log.getDroppedUpdates().discardThrough(log.getCertifiedHeight());
    sync.branchFetcher.onChainAdvanced();
    channels.diverged.requestHeads();
    sync.ingest.drainCandidates();
    sync.synchronizer.fetchIfBehindChain();
    sync.download.onChainAdvanced();
    certificateSubmitter.onChainAdvanced(current == null ? null : current.rules.getState().proof());
    channels.inbound.onChainAdvanced();
  }

  /** Rolls back the updates that lie beyond, or on a fork of, their epoch's final update. */
  private void discardVoidUpdates() {
    for (UpdateId head = log.getStoredId();
        head.epoch() > 0 && log.getEpochs().isVoid(head);
        head = log.getStoredId()) {
      EpochRecord epoch = Objects.requireNonNull(log.getEpochs().findEpoch(head.epoch()));
      UpdateId end =
          epoch.state() == EpochRecord.State.CANCELLED
              ? null
              : log.getEpochs().findFinalUpdate(epoch);
      rollBack(
          end != null && log.storesUpdate(end)
              ? end.height()
              : Math.min((end == null ? log.getHeight() : end.height()) - 1, log.getFinalHeight()));
    }
  }

  @Override
  public void abandonFork(long conflictHeight) {
    EpochRecord epoch = log.getEpochs().findEpoch(log.getId().epoch());
    boolean isHeadCommitted =
        log.getFinalHeight() == log.getHeight() || log.getId().equals(forkParent);
    if (epoch != null && isHeadCommitted && mayBeVoidFork(epoch)) {
      // The next response shows whether the parent is on the fork too.
      rollBack(log.getHeight() - 1);
      forkParent = log.getStoredId();
      return;
    }
    EpochSession session = sessions.findSession(log.getId().epoch());
    // Without a session, or after the chain has decided the epoch, no report depends on the fork.
    if (epoch != null
        && log.getFinalHeight() < log.getHeight()
        && (session == null
            || log.getEpochs().findFinalUpdate(epoch) != null
            || session.rules.abandonFork(conflictHeight))) {
      if (session != null) {
        session.fraud.shareProposal(Math.min(conflictHeight, log.getHeight()));
      }
      UpdateId start = epoch.start();
      boolean keepsStart =
          start != null && start.height() < log.getHeight() && log.containsUpdate(start);
      rollBack(Math.max(log.getFinalHeight(), start != null && keepsStart ? start.height() : 0));
    }
  }

  @Override
  public void dropUpdates(long height) {
    EpochSession session = sessions.findSession(log.getId().epoch());
    if (session != null) {
      session.fraud.retainProposal(height + 1);
      session.rules.recordTruncation();
    }
    rollBack(height);
  }

  /** Returns whether a declared base above the head ended epoch, and so may not descend from it. */
  private boolean mayBeVoidFork(EpochRecord epoch) {
    UpdateId end = log.getEpochs().findFinalUpdate(epoch);
    return end != null && end.height() > log.getHeight() && isOverruledByDeclaration();
  }

  /** A declared base may omit committed updates, of which this node need not hold a certificate. */
  private boolean isOverruledByDeclaration() {
    EpochRecord epoch = log.getEpochs().findEpoch(log.getStoredId().epoch());
    return epoch != null
        && epoch.state() == EpochRecord.State.ENDED
        && context.chain().hasDeclaredBaseSince(log.getLedgerId(), epoch.registeredAt());
  }

  private void rollBack(long height) {
    boolean isCertified = height < log.getFinalHeight();
    if (isCertified) {
      context
          .host()
          .logEvent(
              NodeHost.CERTIFIED_ROLLBACK_EVENT,
              log.getLedgerId(),
              "the chain ended the epoch without the committed updates from height=%d to height=%d; the store keeps a copy"
                  .formatted(height + 1, log.getFinalHeight()));
    }
    context
        .host()
        .logEvent("rollback", log.getLedgerId(), "from=" + log.getHeight() + " to=" + height);
    sync.rollback.cancelRebuild();
    log.truncateLog(height, isCertified || isOverruledByDeclaration());
    sessions.listSessions().forEach(session -> session.rules.onLogTruncated(log.getHeight()));
    calls.failPendingCalls("the node rolled back uncommitted updates");
    if (isCertified) {
      // Peers refuse the stored snapshot if the certificate in its proof is void.
      loadState(sync.snapshotter::snapshotHead);
    } else {
      undoUpdates();
    }
  }

  @Override
  public void undoUpdates() {
    sync.snapshotter.cancelSnapshot();
    if (log.undoUpdates()) {
      channels.onUndone();
    } else if (log.getHashingStage().isLoading()) {
      reloadState();
    } else {
      // The rest of the event may belong to a live epoch, whose signing rules need the state.
      loadStateAtOnce();
    }
  }

  void onRollbackFinished() {
    sync.download.stopDownload();
    timers.silence.resetTimer();
    loadState(
        () -> {
          log.resetChecks();
          applyChain();
        });
  }

  @Override
  public void reloadState() {
    loadState(() -> {});
  }

  void loadState(Runnable onLoaded) {
    loadCallbacks.add(onLoaded);
    log.getHashingStage().startLoad(beginLoad(1), this::finishLoad);
  }

  /** Blocks the node's other ledgers, and hashes each replayed wallet only once. */
  void loadStateAtOnce() {
    BooleanSupplier step = beginLoad(Long.MAX_VALUE);
    boolean isLoaded = false;
    while (!isLoaded) {
      isLoaded = step.getAsBoolean();
    }
    finishLoad();
  }

  private BooleanSupplier beginLoad(long updatesPerStep) {
    sync.snapshotter.resetSnapshot();
    channels.resetState();
    return log.beginLoad(
        updatesPerStep,
        (ledger, execution) -> {
          sync.snapshotter.countUpdate(ledger, execution);
          channels.onExecuted(execution);
        });
  }

  private void finishLoad() {
    channels.repairs.followState();
    channels.outbound.loadHeads();
    channels.outbound.onCertified();
    while (!loadCallbacks.isEmpty() && !log.getHashingStage().isLoading()) {
      loadCallbacks.remove().run();
    }
  }

  @Override
  public void onSnapshotInstalled(int peer, SnapshotManifest manifest) {
    calls.failPendingCalls("the node replaced its state by a snapshot");
    sync.rollback.cancelRebuild();
    sync.backfill.onSnapshotInstalled();
    timers.silence.resetTimer();
    sync.snapshotter.resetSnapshot();
    channels.resetState();
    channels.repairs.followState();
    if (manifest.proof() != null) {
      addCertificate(manifest.proof().certificate());
    }
    sync.synchronizer.fetchNow(peer, Long.MAX_VALUE);
    applyChain();
    // An operator that is slower than its ledger is behind again by the next heartbeat.
    sessions.listSessions().forEach(session -> session.failover.requestLeadIfDue());
  }

  @Override
  public void appendUpdate(Execution execution, SignedAttestation proposal, long executionMicros) {
    timers.meter.recordExecution(executionMicros, execution.results().size());
    log.appendUpdate(execution, proposal.signature());
    sync.onAppended(execution);
    channels.onExecuted(execution);
    channels.repairs.onAppended(execution);
    calls.onExecuted(execution);
    EpochSession session = sessions.findSession(execution.header().epoch());
    timers.onAppended(session, execution.header(), proposal.signer());
    if (session != null) {
      session.assembleProof(execution.id().height());
    }
    Certificate certificate = log.getCertificatesAhead().findCertificate(execution.id().height());
    if (certificate != null) {
      addCertificate(certificate);
    }
  }

  @Override
  public void offerProof(QuorumProof proof) {
    Header header = proof.header();
    EpochSession session = sessions.findSession(header.epoch());
    boolean isNew =
        proof instanceof Certificate
            ? header.height() > log.getCertifiedHeight()
                && log.getCertificatesAhead().findCertificate(header.height()) == null
            : session != null && header.height() > session.rules.getProofHeight();
    if (header.ledger() != log.getLedgerId()
        || !isNew
        || log.getEpochs().isVoid(header.computeId())
        || !context.verifyProof(proof)) {
      return;
    }
    if (proof instanceof Certificate certificate) {
      addCertificate(certificate);
      sync.ingest.drainCandidates();
    } else if (session != null) {
      session.onProof(proof);
    }
  }

  @Override
  public void addCertificate(Certificate certificate) {
    Header header = certificate.header();
    boolean isNew = header.height() > log.getCertifiedHeight();
    Header own = log.findHeader(header.height());
    boolean isHeld = header.equals(own);
    // A header below a snapshot is missing, which shows no fork.
    boolean showsFork = isNew && own != null && !isHeld && header.epoch() >= log.getId().epoch();
    if (isNew && isHeld) {
      List<Execution> committed = log.applyCertificate(certificate, sessions.isLeading());
      channels.outbound.onCertified();
      calls.onCertified(committed);
      sync.snapshotter.commitIfCertified();
    } else if (header.height() > log.getHeight() || showsFork) {
      log.getCertificatesAhead().addCertificate(certificate);
      sync.ingest.markCommitted(Hashing.hashRecord(header));
    }
    EpochSession session = sessions.findSession(header.epoch());
    if (session != null) {
      session.onProof(certificate);
    }
    if (showsFork) {
      abandonFork(header.height());
      context.host().scheduleTask(0, sync.synchronizer::fetchIfBehindChain);
    }
    if (header.handoverEpoch() != 0) {
      log.getStorage().putHandover(certificate);
      certificateSubmitter.onHandover(certificate);
    }
  }

  /** Handles the signature checks of an update that is already in the log. */
  void onChecked(Update update, boolean isValid) {
    if (!isValid) {
      long height = update.header().height();
      SignedAttestation proposal = Objects.requireNonNull(log.findProposal(height));
      EpochSession session = sessions.findSession(update.header().epoch());
      if (session != null) {
        session.rules.recordTruncation();
      }
      rollBack(height - 1);
      sync.ingest.rejectRequestSignature(update, proposal);
    }
  }
}
