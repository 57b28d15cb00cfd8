package org.tarnwell.replication.consensus;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.log.LogView;
import org.tarnwell.replication.message.LogSuffix;
import org.tarnwell.replication.message.ViewCertificate;
import org.tarnwell.settlement.Lottery;

/**
 * Decides everything that a node signs about the updates of one epoch (docs/protocol.md). The
 * caller applies events, and then carries out {@link #takeReady}.
 *
 * <p>Safety rests on the log alone: a node signs only updates in it, and drops a signed update only
 * for a proof of another chain or because it is invalid. Views only decide whose updates enter it.
 */
public final class SigningRules {
  /** Bounds the headers between an update and its certificate, which a proof must carry. */
  public static final int MAX_UPDATES_PAST_CERTIFICATE = 2 * Limits.MAX_UNCERTIFIED_UPDATES;

  private final int self;
  private final Signer signer;
  private final LogView log;
  private final List<Integer> participants;
  private final Thresholds thresholds;
  private final boolean isMember;
  private final ViewCertificate initialView;
  private final Map<Attestation.Kind, Long> attestedHeights = new EnumMap<>(Attestation.Kind.class);
  private final List<Update> proposals = new ArrayList<>();
  private final EchoTracker echoes;
  private final LockAcknowledgements acknowledgements;

  private EpochRecord record;
  private EpochState state;
  private EpochState storedState;
  private Stage stage;
  private Handshake handshake = new Handshake(0, false);
  private boolean isReportOnChain;
  private long certifiedHeight;
  private long lockRequestedHeight;

  /** The updates up to this height are prevoted even on the locked path. */
  private long overdueHeight;

  private long proposalFloorHeight;
  private long takenLockHeight;
  private boolean hasStoredEchoLimit;
  private @Nullable UpdateId sentEcho;

  /** Updates fetched since the start explain no signature until this process has signed them. */
  private long explainedHeight;

  public SigningRules(EpochRecord record, int self, Signer signer, LogView log, EpochState stored) {
    this.record = record;
    this.self = self;
    this.signer = signer;
    this.log = log;
    participants = record.listParticipants();
    thresholds = record.getThresholds();
    isMember = record.findSeat(self) != null;
    initialView = ViewCertificate.createInitial(record.epoch());
    storedState = stored;
    // Before format 4, a member prevoted every update of its log.
    long headHeight = log.getId().epoch() >= record.epoch() ? log.getId().height() : 0;
    state =
        stored.echoes() != null ? stored : stored.withEchoes(new EpochState.Echoes(headHeight, 0));
    acknowledgements = new LockAcknowledgements(record);
    echoes = new EchoTracker(record, self, log, getEchoState().maxHeight());
    certifiedHeight = log.getCertifiedHeight();
    explainedHeight = log.getId().height();
    if (stored.report() != null) {
      stage = new Stage.Reported();
    } else if (stored.freeze() != null) {
      stage = new Stage.Frozen(stored.freeze(), true);
    } else {
      stage = stored.view() == null ? new Stage.InView(null) : new Stage.ChangingView(null);
    }
  }

  public EpochRecord getRecord() {
    return record;
  }

  public EpochState getState() {
    return state;
  }

  public List<Integer> listParticipants() {
    return participants;
  }

  public boolean isMember() {
    return isMember;
  }

  public ViewCertificate getView() {
    return state.view() == null ? initialView : state.view();
  }

  /** Returns the participant that the view names, whether or not the view has started. */
  public int getLeader() {
    return ViewCertificate.getLeader(participants, state.view() == null ? 0 : state.view().view());
  }

  /** Returns whether the epoch may still change its view and commit updates. */
  public boolean isOpen() {
    return stage instanceof Stage.Open && !isFrozen();
  }

  public boolean isClosed() {
    return stage instanceof Stage.Closed;
  }

  public boolean isChangingView() {
    return stage instanceof Stage.ChangingView;
  }

  public boolean isFrozen() {
    return state.freeze() != null || record.state() == EpochRecord.State.FROZEN;
  }

  /** Returns whether the epoch's handover is committed, so that no more updates are due. */
  public boolean hasHandedOver() {
    return state.proof() instanceof Certificate certificate
        && certificate.header().handoverEpoch() != 0;
  }

  /** Returns the height of the highest lock or certificate; the epoch's start counts as one. */
  public long getProofHeight() {
    return state.proof() != null ? state.proof().header().height() : getStartHeight();
  }

  /** Returns the height of the highest certificate; the epoch's start counts as one. */
  public long getCertifiedHeight() {
    return Math.max(certifiedHeight, getStartHeight());
  }

  /** Returns the height through which this member has prevoted the updates of its log. */
  public long getPrevotedHeight() {
    return getEchoState().prevotedHeight();
  }

  private EpochState.Echoes getEchoState() {
    return Objects.requireNonNull(state.echoes());
  }

  private void setPrevotedHeight(long height) {
    state = state.withEchoes(new EpochState.Echoes(height, getEchoState().maxHeight()));
  }

  /** Returns the members that wait for the echoes of this one. */
  public List<Integer> listEchoRecipients() {
    return echoes.listRecipients();
  }

  /** Returns the last echo, unless its update is committed. */
  public @Nullable UpdateId findOpenEcho() {
    return sentEcho != null && sentEcho.height() > getCertifiedHeight() ? sentEcho : null;
  }

  private long getStartHeight() {
    return record.start() != null ? record.start().height() : log.getCertifiedHeight();
  }

  /** Returns whether this node may propose, vote or co-sign. */
  public boolean canAttest() {
    // No earlier process can have signed in a new epoch. Waiting for answers there would let
    // members stall it by ignoring one participant, which the others cannot observe.
    return stage instanceof Stage.Open
        && !state.hasLostState()
        && !isFrozen()
        && (handshake.answerCount() >= thresholds.voteThreshold() || handshake.isNewEpoch());
  }

  /**
   * Returns whether the next update would be above every one that this node signed and dropped, and
   * every proposal that a rollback of its disk may have dropped.
   */
  public boolean isPastDroppedUpdates() {
    return log.getId().height() >= Math.max(state.maxSignedHeight(), proposalFloorHeight);
  }

  public boolean canPropose() {
    return stage instanceof Stage.InView
        && getLeader() == self
        && canAttest()
        && isPastDroppedUpdates();
  }

  /** Returns whether the update at height takes the locked path. */
  public boolean needsVote(long height) {
    return height <= lockRequestedHeight;
  }

  /** Returns whether the log may take an uncommitted update that a participant proposed. */
  public boolean mayAppend(UpdateId update, int proposer) {
    // A node that signs nothing waits for the certificate, which spares it the signature checks.
    if (!isMember && getLeader() != self) {
      return false;
    }
    return switch (stage) {
      case Stage.ChangingView _ -> isInherited(update);
      case Stage.InView _ -> proposer == getLeader() || isInherited(update);
      // A frozen member executes what it must endorse, or give a verdict on.
      case Stage.Frozen _, Stage.Reported _ -> true;
      case Stage.Closed _ -> false;
    };
  }

  /** Returns whether the view starts from update, which an earlier view may have made long ago. */
  public boolean isInherited(UpdateId update) {
    LogSuffix suffix =
        switch (stage) {
          case Stage.ChangingView changing -> changing.adopted();
          case Stage.InView started -> started.inherited();
          case Stage.Frozen _, Stage.Reported _, Stage.Closed _ -> null;
        };
    return suffix != null && update.hash().equals(suffix.findHash(update.height()));
  }

  /** Returns the log's uncommitted updates of this epoch. */
  public LogSuffix createSuffix() {
    long firstHeight = Math.max(log.getCertifiedHeight(), getStartHeight()) + 1;
    List<Hash> hashes = new ArrayList<>();
    for (UpdateId id = log.findId(firstHeight);
        id != null && id.epoch() == record.epoch() && hashes.size() < LogSuffix.MAX_HASHES;
        id = log.findId(id.height() + 1)) {
      hashes.add(id.hash());
    }
    return new LogSuffix(log.findCertificate(), firstHeight, hashes);
  }

  /** isReported is whether the chain holds this node's report, or takes no more reports. */
  public void applyRecord(EpochRecord next, boolean isReported) {
    record = next;
    isReportOnChain = isReported;
  }

  public void applyHandshake(Handshake next) {
    handshake = next;
  }

  /** Forbids proposals at or below height, where an earlier process may have signed others. */
  public void setProposalFloor(long height) {
    proposalFloorHeight = height;
  }

  /** Applies a verified lock or certificate of this epoch. */
  public void applyProof(QuorumProof proof) {
    long height = proof.header().height();
    boolean isCertificate = proof instanceof Certificate;
    if (state.proof() == null
        || height > getProofHeight()
        || (height == getProofHeight() && isCertificate)) {
      state = state.withProof(proof);
    }
    if (isCertificate) {
      certifiedHeight = Math.max(certifiedHeight, height);
    }
  }

  /** Applies an unchecked proposal from peer. Returns the echo to send, if any. */
  public @Nullable UpdateId echoProposal(int peer, Header header) {
    return isMember && canAttest() && peer == getLeader() && echoes.echoHeader(header)
        ? takeEcho()
        : null;
  }

  private @Nullable UpdateId takeEcho() {
    UpdateId last = echoes.findLastEcho();
    if (last == null || last.equals(sentEcho) || last.height() <= getCertifiedHeight()) {
      return null;
    }
    sentEcho = last;
    return last;
  }

  /** Applies another member's echo. Returns whether this node may now sign more. */
  public boolean applyEcho(int peer, UpdateId update) {
    return echoes.addPeerEcho(peer, update) && update.height() <= log.getId().height();
  }

  public void applyWitnessSet(WitnessSet set) {
    acknowledgements.setWitnessSet(set);
  }

  /** Applies a member's acknowledgement of the lock at height; this node's only after its sync. */
  public void applyMemberAcknowledgement(int peer, long height) {
    acknowledgements.addMemberHeight(peer, height);
  }

  public void applyWitnessAcknowledgement(int peer, long height) {
    acknowledgements.addWitnessHeight(peer, height);
  }

  /** Returns the height of the highest lock that member has acknowledged to this process, or 0. */
  public long getLockedHeight(int member) {
    return acknowledgements.getMemberHeight(member);
  }

  /** Returns the height of the highest lock that witness has acknowledged to this process, or 0. */
  public long getWrittenHeight(int witness) {
    return acknowledgements.getWitnessHeight(witness);
  }

  /** Applies the completed sync of a state that {@link #getState} returned. */
  public void onSynced(EpochState synced) {
    UpdateId proof = findProofId(synced);
    if (proof != null) {
      echoes.applySyncedState(proof, Objects.requireNonNull(synced.echoes()).maxHeight());
    }
  }

  /** Returns the highest proof of source, or else the epoch's start if that is known. */
  private @Nullable UpdateId findProofId(EpochState source) {
    if (source.proof() != null) {
      return source.proof().header().computeId();
    }
    Certificate handover = log.findCertificate();
    return record.start() == null
            && handover != null
            && handover.header().handoverEpoch() == record.epoch()
        ? handover.header().computeId()
        : record.start();
  }

  public void requestLock(long throughHeight) {
    lockRequestedHeight = Math.max(lockRequestedHeight, throughHeight);
  }

  /**
   * Applies the leader's request. If that follows the proposal, the update is only overdue, and may
   * still become unanimous first.
   */
  public void requestLeaderLock(long throughHeight) {
    requestLock(throughHeight);
    UpdateId echo = echoes.findLastEcho();
    if (echo != null && throughHeight <= echo.height()) {
      overdueHeight = Math.max(overdueHeight, throughHeight);
    }
  }

  /** As {@link #requestLock}, but also stops the prevotes of overdue updates. */
  public void requireLock(long throughHeight) {
    requestLock(throughHeight);
    overdueHeight = 0;
  }

  /** Returns whether this node's disk accounts for a signature of its own on update. */
  public boolean isExplained(UpdateId update) {
    UpdateId own = log.findId(update.height());
    return update.height() <= state.maxSignedHeight()
        || (update.height() <= explainedHeight && (own == null || own.equals(update)));
  }

  /** Stops signing updates, because this node may have signed others at the same positions. */
  public void markStateLost() {
    if (!state.hasLostState()) {
      state = state.withLostState();
    }
  }

  public void markResigning() {
    state = state.withResigning();
  }

  /**
   * Returns whether the log may drop its uncommitted updates, given that the committed chain
   * differs from it at or below conflictHeight. Until a proof covers that height, a report needs
   * them.
   */
  public boolean abandonFork(long conflictHeight) {
    if (state.proof() == null || getProofHeight() < conflictHeight) {
      return false;
    }
    recordTruncation();
    return true;
  }

  /** Must precede, in the same event, any removal of this epoch's updates from the log. */
  public void recordTruncation() {
    state = state.withMaxSignedHeight(Math.max(state.maxSignedHeight(), explainedHeight));
  }

  /** Must follow, in the same event, the removal of the log's updates above height. */
  public void onLogTruncated(long height) {
    setPrevotedHeight(Math.min(getPrevotedHeight(), height));
  }

  /** Leaves the current leader for a later, verified view. Returns whether it did. */
  public boolean enterView(ViewCertificate view) {
    if (!(stage instanceof Stage.Open) || isFrozen() || view.view() <= getView().view()) {
      return false;
    }
    state = state.withView(view);
    stage = new Stage.ChangingView(null);
    lockRequestedHeight = Math.min(lockRequestedHeight, log.getId().height());
    overdueHeight = 0;
    return true;
  }

  /** Lets the leader of a view that has not started append a member's suffix. */
  public void adoptSuffix(LogSuffix suffix) {
    if (isChangingView() && getLeader() == self) {
      stage = new Stage.ChangingView(suffix);
    }
  }

  public void startView(LogSuffix inherited) {
    if (isChangingView()) {
      stage = new Stage.InView(inherited);
    }
  }

  /**
   * Stops signing updates for good. A later call can only raise the verdict of an unsigned report.
   */
  public void freezeEpoch(EpochState.Freeze observed) {
    EpochState.Freeze freeze = observed;
    boolean isReportDue = false;
    if (stage instanceof Stage.Reported || stage instanceof Stage.Closed) {
      return;
    } else if (stage instanceof Stage.Frozen frozen) {
      if (frozen.freeze().verdict().compareTo(observed.verdict()) >= 0) {
        return;
      }
      freeze =
          new EpochState.Freeze(
              observed.verdict(), observed.invalidUpdate(), frozen.freeze().notVoting());
      isReportDue = frozen.isReportDue();
    }
    state = state.withFreeze(freeze);
    stage = new Stage.Frozen(freeze, isReportDue);
  }

  /** Ends all signing, because the chain has ended or cancelled the epoch. */
  public void closeEpoch() {
    stage = new Stage.Closed();
  }

  public void markReportDue() {
    if (stage instanceof Stage.Frozen frozen) {
      stage = new Stage.Frozen(frozen.freeze(), true);
    }
  }

  /**
   * Takes back from a peer the report that a rolled-back disk lacks, so that it signs no second.
   */
  public void restoreReport(SignedReport report) {
    freezeEpoch(new EpochState.Freeze(Verdict.BLAMELESS, null, List.of()));
    state = state.withReport(report);
    stage = new Stage.Reported();
  }

  /** Signs the update that the caller appends to the log before it takes the next {@link Ready}. */
  public Update signProposal(Header header, UpdateId id, UpdateBody body) {

    if (!canPropose()
        || id.height()
            <= Math.max(state.maxSignedHeight(), getAttestedHeight(Attestation.Kind.PROPOSE))) {
      throw new IllegalStateException(
          "this node may not propose " + id + " in " + stage + " with " + state);
    }
    Update update =
        new Update(header, signAttestation(Attestation.Kind.PROPOSE, id).signature(), body);
    proposals.add(update);
    return update;
  }

  /** Signs whatever has become due, and returns all effects since the last call. */
  public Ready takeReady() {
    List<SignedAttestation> attestations = new ArrayList<>();
    SignedReport report = null;
    UpdateId echo = null;
    long lockedHeight = 0;
    boolean needsSync = false;
    boolean needsChecks = false;
    if (stage instanceof Stage.Frozen frozen) {
      needsChecks = log.getCheckedHeight() < log.getId().height();
      if (frozen.isReportDue() && !needsChecks && canReport()) {
        report = signReport(frozen.freeze());
      }
    } else if (isMember && canAttest()) {
      echoes.echoLog();
      echo = takeEcho();
      needsChecks = log.getId().epoch() == record.epoch() && signDueAttestations(attestations);
      lockedHeight = takeLockHeight();
      needsSync = raiseEchoLimit(!attestations.isEmpty()) || lockedHeight > 0;
    }
    needsSync |= !proposals.isEmpty() || !attestations.isEmpty() || report != null;
    Ready ready =
        new Ready(
            state.equals(storedState) ? null : state,
            List.copyOf(proposals),
            attestations,
            report,
            echo,
            lockedHeight,
            needsSync,
            needsChecks);
    storedState = state;
    proposals.clear();
    return ready;
  }

  /** Returns the height of the highest proof, once, if that is a lock; or else 0. */
  private long takeLockHeight() {
    if (!(state.proof() instanceof QuorumProof.Lock) || getProofHeight() <= takenLockHeight) {
      return 0;
    }
    takenLockHeight = getProofHeight();
    return takenLockHeight;
  }

  /**
   * Stores how far this member may echo after the next sync: once per process, and then with each
   * signature. Returns whether it did.
   */
  private boolean raiseEchoLimit(boolean isSigning) {
    if ((hasStoredEchoLimit && !isSigning)
        || (state.proof() == null && findProofId(state) == null)
        || !echoes.canResumeAt(getProofHeight())) {
      return false;
    }
    hasStoredEchoLimit = true;
    long signedHeight =
        Math.max(
            getAttestedHeight(Attestation.Kind.PREVOTE), getAttestedHeight(Attestation.Kind.VOTE));
    long limit = Math.max(getProofHeight(), signedHeight) + EchoTracker.MAX_UPDATES_PAST_SYNC;
    state = state.withEchoes(new EpochState.Echoes(getPrevotedHeight(), limit));
    return true;
  }

  /**
   * Prevotes or votes up to the head and co-signs up to the acknowledged lock. Returns whether
   * checks are due.
   */
  private boolean signDueAttestations(List<SignedAttestation> signed) {
    QuorumProof proof = state.proof();
    Header own = proof == null ? null : log.findHeader(proof.header().height());
    boolean holdsProof = proof != null && proof.header().equals(own);
    // A proof of another fork opens no window.
    long proofHeight = own != null && !holdsProof ? getCertifiedHeight() : getProofHeight();
    long lastHeight =
        Math.min(
            log.getId().height(),
            Math.min(
                proofHeight + Limits.MAX_UNCERTIFIED_UPDATES,
                getCertifiedHeight() + MAX_UPDATES_PAST_CERTIFICATE));
    // Unanimity is impossible without this member's echoes. Its vote makes the others vote too.
    if (!echoes.canResumeAt(getProofHeight())) {
      requestLock(lastHeight);
    }
    long voteHeight = Math.min(lastHeight, lockRequestedHeight);
    signThrough(Attestation.Kind.VOTE, Math.min(voteHeight, log.getCheckedHeight()), signed);
    long prevoteHeight = needsVote(lastHeight) ? Math.min(lastHeight, overdueHeight) : lastHeight;
    if (!needsVote(lastHeight) || prevoteHeight > getCertifiedHeight()) {
      signThrough(
          Attestation.Kind.PREVOTE, Math.min(prevoteHeight, echoes.computeEchoedHeight()), signed);
    }
    if (holdsProof && proof instanceof QuorumProof.Lock) {
      long cosignHeight = Math.min(getProofHeight(), acknowledgements.computeAcknowledgedHeight());
      signThrough(Attestation.Kind.COSIGN, cosignHeight, signed);
    }
    return log.getCheckedHeight() < voteHeight;
  }

  private void signThrough(Attestation.Kind kind, long lastHeight, List<SignedAttestation> signed) {
    // A committed head still gets a vote, so that a slow member does not count as absent.
    long firstHeight =
        kind == Attestation.Kind.COSIGN
            ? getCertifiedHeight() + 1
            : Math.min(getCertifiedHeight() + 1, lastHeight);
    firstHeight =
        Math.max(firstHeight, Math.max(getAttestedHeight(kind), state.maxSignedHeight()) + 1);
    firstHeight = Math.max(firstHeight, lastHeight - Limits.MAX_UNCERTIFIED_UPDATES);
    if (kind == Attestation.Kind.PREVOTE && overdueHeight <= getCertifiedHeight()) {
      firstHeight = Math.max(firstHeight, getAttestedHeight(Attestation.Kind.VOTE) + 1);
    }
    for (long height = firstHeight; height <= lastHeight; height++) {
      UpdateId id = log.findId(height);
      if (id != null && id.epoch() == record.epoch()) {
        signed.add(signAttestation(kind, id));
      }
    }
  }

  private long getAttestedHeight(Attestation.Kind kind) {
    return attestedHeights.getOrDefault(kind, 0L);
  }

  private SignedAttestation signAttestation(Attestation.Kind kind, UpdateId update) {
    attestedHeights.put(kind, update.height());
    explainedHeight = Math.max(explainedHeight, update.height());
    if (kind == Attestation.Kind.PREVOTE) {
      setPrevotedHeight(Math.max(getPrevotedHeight(), update.height()));
    }
    Attestation attestation = new Attestation(kind, update);
    return new SignedAttestation(attestation, self, signer.signRecord(attestation));
  }

  private boolean canReport() {
    return isMember && !isReportOnChain && handshake.answerCount() >= thresholds.majority();
  }

  private SignedReport signReport(EpochState.Freeze freeze) {
    // A disk that lost its state proves no omission, so its report lists nothing.
    boolean isEmpty = state.hasLostState();
    QuorumProof proof = isEmpty ? null : state.proof();
    Header last = proof == null ? null : proof.header();
    UpdateId parent = last != null ? last.computeId() : record.start();
    List<Hash> hashes = new ArrayList<>();
    while (!isEmpty && hashes.size() < Limits.MAX_UNCERTIFIED_UPDATES) {
      Header header = log.findHeader(getProofHeight() + hashes.size() + 1);
      if (header == null
          || header.height() > getPrevotedHeight()
          || header.epoch() != record.epoch()
          || (parent != null && !header.parent().equals(parent.hash()))) {
        break;
      }
      last = header;
      parent = header.computeId();
      hashes.add(parent.hash());
    }
    Report report =
        new Report(
            record.ledger(),
            record.epoch(),
            self,
            proof,
            hashes,
            last != null && last.handoverEpoch() != 0 ? last : null,
            freeze.verdict(),
            freeze.invalidUpdate(),
            freeze.notVoting(),
            state.hasLostState(),
            Lottery.deriveSecret(signer, record.ledger(), record.epoch()));
    SignedReport signed = new SignedReport(report, signer.signRecord(report));
    restoreReport(signed);
    return signed;
  }
}
