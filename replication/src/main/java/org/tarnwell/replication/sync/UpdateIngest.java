package org.tarnwell.replication.sync;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.InvalidUpdateException;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.PendingExecution;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.call.HistoryGap;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.context.CatchUpPacer;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.HistoryIndex.RequestKey;
import org.tarnwell.replication.storage.LedgerLog;
import org.tarnwell.replication.storage.Location;

/** Verifies updates from peers, several at a time, and executes them in order. */
public final class UpdateIngest {
  /** After executing for this long, a replica lets the queued events of the node go first. */
  private static final long SLICE_MICROS = 20_000;

  /** For the encoded bodies of the candidates. A decoded body takes several times as much heap. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  /**
   * As many updates as an honest leader has in flight. The checks of a dropped candidate still run,
   * and no peer is charged for them, so nothing else bounds a leader's share of the verifier.
   */
  private static final int MAX_VERIFYING_UPDATES = 12;

  /** No further checks start while the updates at the verifier have this many encoded bytes. */
  private static final long MAX_VERIFYING_BYTES = 16 << 20;

  private enum Stage {
    UNCHECKED,
    VERIFYING,
    VERIFIED,
    /** A verified certificate covers it, so its entries need no checks. */
    COMMITTED,
    BAD_SIGNATURE,
    /** A request has an invalid signature, which only some members check at first. */
    BAD_REQUEST,
    /** Only a delivery has an invalid signature, which other members may accept by its tag. */
    BAD_DELIVERY,
    /** It applies an id that the log holds and the state has forgotten. It needs a certificate. */
    REPEATED_ID
  }

  /** An update that a participant signed, whose body matches its header. */
  private static final class Candidate {
    final Update update;
    final SignedAttestation proposal;
    final Bytes tags;
    final EncodedBody encodedBody;
    Stage stage;
    List<SignedRequest> deferredRequests = List.of();

    Candidate(
        Update update,
        EncodedBody encodedBody,
        SignedAttestation proposal,
        Bytes tags,
        Stage stage) {
      this.encodedBody = encodedBody;
      this.update = update;
      this.proposal = proposal;
      this.tags = tags;
      this.stage = stage;
    }

    UpdateId getId() {
      return proposal.attestation().update();
    }
  }

  private record Proposer(int epoch, int operator) {}

  /**
   * isExcusable is whether a freeze may still select the update, and need this member's consent.
   */
  private record Rejection(int epoch, boolean isExcusable) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final InboundTags inboundTags;
  private final LogWriter writer;
  private final UpdateValidator validator;
  private final Runnable onAdvanced;
  private final BooleanSupplier isFarBehind;
  private final Map<Hash, Candidate> byParent = new LinkedHashMap<>();

  /** An invalid update costs a reload of the state, so each proposer gets one per epoch. */
  private final Set<Proposer> invalidProposers = new HashSet<>();

  /** The updates that failed their checks in the open epochs, by hash. */
  private final Map<Hash, Rejection> rejections = new HashMap<>();

  private final DeliveryProofs deliveryProofs;

  private int lastProposer = -1;

  private boolean isDraining;

  /** True from the scheduling of a large update's own event until that update is appended. */
  private boolean isExecutingLargeUpdate;

  private boolean isAwaitingIdCheck;

  /** The updates whose checks are at the verifier, whether or not they are still candidates. */
  private int verifyingCount;

  private long verifyingBytes;

  /** The execution time since this replica last yielded the thread. */
  private long usedMicros;

  UpdateIngest(
      NodeContext context,
      LedgerHead log,
      InboundTags inboundTags,
      LogWriter writer,
      UpdateValidator validator,
      Runnable onAdvanced,
      BooleanSupplier isFarBehind) {
    this.isFarBehind = isFarBehind;
    this.context = context;
    this.log = log;
    this.inboundTags = inboundTags;
    this.writer = writer;
    this.validator = validator;
    this.onAdvanced = onAdvanced;
    deliveryProofs = new DeliveryProofs(context);
  }

  /**
   * Accepts an update from any peer. Returns whether updates before it are missing.
   *
   * @param proposer the only participant that may have signed it, or -1 for any
   * @param tags see {@link PeerMessage.ProposalTags}
   */
  boolean offerUpdate(Update update, int proposer, boolean isCommitted, Bytes tags) {
    Header header = update.header();
    EpochRecord epoch = log.getEpochs().findEpoch(header.epoch());
    if (header.ledger() != log.getLedgerId() || epoch == null || header.height() < 1) {
      return false;
    }
    if (header.height() > log.getHeight() + LedgerHead.WINDOW || log.findLedger() == null) {
      return true;
    }
    UpdateId id = header.computeId();

    Candidate sibling = byParent.get(header.parent());

    if (sibling != null && sibling.getId().equals(id)) {
      if (isCommitted) {
        markCommitted(id.hash());
      }
      drainCandidates();
      return false;
    }
    if (log.getEpochs().isVoid(id) || id.equals(log.findId(id.height()))) {
      return false;
    }
    SignedAttestation proposal = verifyProposal(update, epoch, proposer, isCommitted);
    if (proposal == null) {
      return false;
    }
    EncodedBody encodedBody = context.host().encodeBody(update.body());
    if (!encodedBody.getHash().equals(header.bodyHash())) {
      return false;
    }
    if (!update.isTrimmed()) {
      lastProposer = proposal.signer();
      validator.onProposal(proposal, sibling == null ? null : sibling.proposal);
    }
    Candidate candidate =
        new Candidate(
            update, encodedBody, proposal, tags, isCommitted ? Stage.COMMITTED : Stage.UNCHECKED);

    if (header.height() <= log.getHeight()
        || getPermission(candidate) == UpdateValidator.Permission.DROP
        || (sibling != null && precedes(sibling, candidate))) {
      return false;
    }
    holdCandidate(candidate);
    drainCandidates();
    return header.height() > log.getHeight()
        && !header.parent().equals(log.getId().hash())
        && byParent.values().stream()
            .noneMatch(held -> held.getId().hash().equals(header.parent()));
  }

  /**
   * Returns null unless a participant signed update and its body has the evidence, or it is
   * committed and trimmed. The proposal of a trimmed update names no signer.
   */
  private @Nullable SignedAttestation verifyProposal(
      Update update, EpochRecord epoch, int proposer, boolean isCommitted) {
    if (update.isTrimmed()) {
      return isCommitted
          ? SignedAttestation.createProposal(update.header().computeId(), -1, update.signature())
          : null;
    }
    SignedAttestation proposal =
        context.findProposal(update.header(), update.signature(), listProposers(epoch, proposer));
    return proposal != null && !update.body().isPruned() ? proposal : null;
  }

  private List<Integer> listProposers(EpochRecord epoch, int proposer) {
    if (proposer >= 0) {
      return LedgerEpochs.isParticipant(epoch, proposer) ? List.of(proposer) : List.of();
    }
    List<Integer> participants = new ArrayList<>(epoch.listParticipants());
    Collections.rotate(participants, -Math.max(0, participants.indexOf(lastProposer)));
    return participants;
  }

  private UpdateValidator.Permission getPermission(Candidate candidate) {
    if (candidate.stage == Stage.COMMITTED) {
      return UpdateValidator.Permission.APPEND;
    }
    if (validator.isOffered(candidate.getId()) && !isInvalid(candidate.getId().hash())) {
      return validator.getPermission(candidate.update, candidate.proposal);
    }
    // A proposer's other updates may be committed, so its ban does not cover a freeze's selection.
    boolean isBanned =
        validator.isSelected(candidate.getId())
            ? isInvalid(candidate.getId().hash())
            : invalidProposers.contains(
                new Proposer(candidate.getId().epoch(), candidate.proposal.signer()));
    if (log.getEpochs().findFinalUpdate(getEpoch(candidate)) != null || isBanned) {
      return UpdateValidator.Permission.DROP;
    }
    UpdateValidator.Permission permission =
        validator.getPermission(candidate.update, candidate.proposal);
    // At a certified height anything but the committed update would cost a reload of the state.
    return permission == UpdateValidator.Permission.APPEND
            && candidate.getId().height() <= log.getProvenHeight()
        ? UpdateValidator.Permission.HOLD
        : permission;
  }

  private EpochRecord getEpoch(Candidate candidate) {
    return Objects.requireNonNull(log.getEpochs().findEpoch(candidate.getId().epoch()));
  }

  /** Returns whether held has a better claim than offered, which has the same parent. */
  private boolean precedes(Candidate held, Candidate offered) {
    return offered.stage != Stage.COMMITTED
        && !log.getEpochs().isVoid(held.getId())
        && (held.stage == Stage.COMMITTED
            || (log.isNextIn(getEpoch(held)) && !log.isNextIn(getEpoch(offered))));
  }

  private void holdCandidate(Candidate candidate) {
    if (byParent.size() >= 2 * LedgerHead.WINDOW
        || byParent.values().stream().mapToLong(held -> held.encodedBody.getByteCount()).sum()
            > MAX_HELD_BYTES) {
      byParent.clear();
    }
    byParent.put(candidate.update.header().parent(), candidate);
    Candidate child = byParent.get(candidate.getId().hash());
    if (candidate.stage == Stage.COMMITTED
        || (child != null && child.stage == Stage.COMMITTED)
        || log.getCertificatesAhead().isCertified(candidate.getId())) {
      markCommitted(candidate.getId().hash());
    }
    beginChecks(candidate);
  }

  /** Marks the waiting update with a certified hash, and its waiting ancestors. */
  public void markCommitted(Hash certified) {
    if (byParent.isEmpty()) {
      return;
    }
    Map<Hash, Candidate> byHash = new HashMap<>();
    byParent.values().forEach(candidate -> byHash.put(candidate.getId().hash(), candidate));
    for (Candidate candidate = byHash.get(certified);
        candidate != null;
        candidate = byHash.get(candidate.update.header().parent())) {
      candidate.stage = Stage.COMMITTED;
    }
  }

  /** Returns whether id waits here, and its time is at least timeMillis. */
  public boolean holdsUpdateSince(UpdateId id, long timeMillis) {
    return byParent.values().stream()
        .anyMatch(
            held -> held.getId().equals(id) && held.update.header().timeMillis() >= timeMillis);
  }

  private void beginChecks(Candidate candidate) {
    if (candidate.stage != Stage.UNCHECKED
        || isVerifierFull()
        || candidate.update.header().chainHeight() > context.chain().getHeight()
        || getPermission(candidate) != UpdateValidator.Permission.APPEND) {
      return;
    }
    boolean hasBadDelivery = rejections.containsKey(candidate.getId().hash());
    if (hasBadDelivery
        && !(candidate.update.header().parent().equals(log.getId().hash())
            && deliveryProofs.proveDeliveries(candidate.update))) {
      return;
    }
    List<SignatureCheck> deliveryChecks =
        hasBadDelivery
            ? List.of()
            : inboundTags.listUntaggedChecks(candidate.update, candidate.tags);
    List<Signed> checks = listRepairChecks(candidate.update);
    if (deliveryChecks == null || checks == null) {
      candidate.stage = Stage.BAD_SIGNATURE;
      return;
    }
    int repairCheckCount = checks.size();
    addRequestChecks(candidate, checks);
    int requestCheckCount = checks.size();
    checks.addAll(deliveryChecks);
    if (checks.isEmpty()) {
      candidate.stage = Stage.VERIFIED;
      return;
    }
    candidate.stage = Stage.VERIFYING;
    verifyingCount++;
    verifyingBytes += candidate.encodedBody.getByteCount();
    context
        .host()
        .verifySignatures(
            checks,
            passed -> {
              boolean wasFull = isVerifierFull();
              verifyingCount--;
              verifyingBytes -= candidate.encodedBody.getByteCount();
              int firstFailed = passed.nextClearBit(0);
              if (candidate.stage == Stage.VERIFYING) {
                if (firstFailed < repairCheckCount) {
                  candidate.stage = Stage.BAD_SIGNATURE;
                } else if (firstFailed < requestCheckCount) {
                  candidate.stage = Stage.BAD_REQUEST;
                } else if (firstFailed < checks.size()) {
                  candidate.stage = Stage.BAD_DELIVERY;
                } else {
                  candidate.stage = Stage.VERIFIED;
                }
                drainCandidates();
              } else if (wasFull) {
                // The update after the head may have waited for its checks.
                drainCandidates();
              }
            });
  }

  /** Adds the requests that this node checks now to checks. */
  private void addRequestChecks(Candidate candidate, List<Signed> checks) {
    List<SignedRequest> requests = UncheckedSignatures.listRequests(candidate.update);
    if (!log.getConfirmedUpdates().containsUpdate(candidate.getId())) {
      candidate.deferredRequests = validator.takeDeferrable(candidate.update.header(), requests);
    } else if (validator.isSelected(candidate.getId())) {
      return;
    }
    checks.addAll(requests);
  }

  /** Returns null if a repair is invalid whatever its signatures. No member shares these checks. */
  private @Nullable List<Signed> listRepairChecks(Update update) {
    List<Signed> checks = new ArrayList<>();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.ChannelRepair repair) {
        List<SignatureCheck> own = EntryChecks.listChecks(repair, context.chain());
        if (own == null) {
          return null;
        }
        checks.addAll(own);
      }
    }
    return checks;
  }

  private boolean isVerifierFull() {
    return verifyingCount >= MAX_VERIFYING_UPDATES || verifyingBytes >= MAX_VERIFYING_BYTES;
  }

  /**
   * Executes the candidates that are ready and extend the head. A quorum commits without its
   * slowest member, so nothing else keeps that member's backlog from delaying its other ledgers.
   */
  public void drainCandidates() {
    if (isDraining || isExecutingLargeUpdate || usedMicros >= SLICE_MICROS || log.isClosed()) {
      return;
    }
    isDraining = true;
    boolean hasAdvanced = false;
    long startMicros = context.getTimeMicros();
    while (usedMicros < SLICE_MICROS && executeNext()) {
      hasAdvanced = true;
      long endMicros = context.getTimeMicros();
      usedMicros += endMicros - startMicros;
      startMicros = endMicros;
    }
    isDraining = false;
    if (usedMicros >= SLICE_MICROS) {
      context
          .host()
          .scheduleTask(
              isFarBehind.getAsBoolean()
                  ? context.catchUpPacer().reserveSlice(startMicros, usedMicros)
                  : 0,
              () -> {
                usedMicros = 0;
                drainCandidates();
              });
    }
    if (hasAdvanced) {
      reportAdvance();
    }
  }

  private void reportAdvance() {
    byParent.values().removeIf(candidate -> candidate.getId().height() <= log.getHeight());
    onAdvanced.run();
  }

  private boolean executeNext() {
    Candidate candidate = findReadyCandidate();
    if (candidate != null && isLarge(candidate)) {
      // The callers of drainCandidates go on to read the state, so hashing cannot start here.
      isExecutingLargeUpdate = true;
      context.host().scheduleTask(0, this::executeLargeUpdate);
      return false;
    }
    long startMicros = context.getTimeMicros();
    PendingExecution pending = candidate == null ? null : applyCandidate(candidate);
    return candidate != null && pending != null && appendCandidate(candidate, pending, startMicros);
  }

  /** A replica that is far behind executes in the slices that {@link CatchUpPacer} grants. */
  private boolean isLarge(Candidate candidate) {
    int itemCount = 0;
    for (Entry entry : candidate.update.body().entries()) {
      itemCount += entry instanceof Entry.Delivery delivery ? delivery.messages().size() : 1;
    }
    return log.getHashingStage().acceptsUpdate(itemCount) && !isFarBehind.getAsBoolean();
  }

  private void executeLargeUpdate() {
    Candidate candidate = log.isClosed() ? null : findReadyCandidate();
    if (candidate == null || !isLarge(candidate)) {
      isExecutingLargeUpdate = false;
      drainCandidates();
      return;
    }
    long startMicros = context.getTimeMicros();
    PendingExecution pending = applyCandidate(candidate);
    isExecutingLargeUpdate = pending != null;
    if (pending != null) {
      log.getHashingStage()
          .startHashing(
              pending::computeHashes, () -> appendLargeUpdate(candidate, pending, startMicros));
    }
  }

  private void appendLargeUpdate(Candidate candidate, PendingExecution pending, long startMicros) {
    boolean isAppended = appendCandidate(candidate, pending, startMicros);
    isExecutingLargeUpdate = false;
    if (isAppended) {
      drainCandidates();
      reportAdvance();
    }
  }

  /** Returns the update after the head, if only the checks of its ids and entries remain. */
  private @Nullable Candidate findReadyCandidate() {
    Ledger ledger = log.findLedger();
    Candidate candidate = byParent.get(log.getId().hash());
    if (ledger == null || candidate == null) {
      return null;
    }
    Header header = candidate.update.header();
    if (log.getEpochs().isVoid(candidate.getId())) {
      byParent.remove(header.parent());
      return null;
    }
    beginChecks(candidate);
    EpochRecord epoch = getEpoch(candidate);
    if (candidate.stage == Stage.UNCHECKED
        || candidate.stage == Stage.VERIFYING
        || candidate.stage == Stage.REPEATED_ID
        || header.chainHeight() > context.chain().getHeight()
        || !log.isNextIn(epoch)
        || getPermission(candidate) != UpdateValidator.Permission.APPEND) {
      return null;
    }
    // The first update of an epoch also depends on the events up to the epoch's registration.
    if (!log.requestExtracts(header.chainHeight()) || !log.requestExtracts(epoch.registeredAt())) {
      return null;
    }
    // It may be valid on the chain that its proposer follows, so there is no verdict.
    if (header.chainHeight() >= ledger.getChainHeight()
        && (context.chain().conflictsWith(candidate.update)
            || postponesUpgrade(candidate, ledger))) {
      byParent.remove(header.parent());
      context
          .host()
          .logEvent(
              "block_mismatch",
              log.getLedgerId(),
              "height=%d chain_height=%d".formatted(header.height(), header.chainHeight()));
      return null;
    }
    return candidate;
  }

  /**
   * No leader may keep older rules than its block's. That decides only votes, since nodes of an
   * earlier release can have committed such an update after the chain's upgrade.
   */
  private boolean postponesUpgrade(Candidate candidate, Ledger ledger) {
    int format = ledger.computeFormat(candidate.update.body());
    return format < Block.VERSION
        && format < context.chain().getBlockVersion(candidate.update.header().chainHeight())
        && candidate.stage != Stage.COMMITTED
        && !validator.isSelected(candidate.getId());
  }

  /** Applies the entries of a ready candidate. Returns null if it must wait or is invalid. */
  private @Nullable PendingExecution applyCandidate(Candidate candidate) {
    Header header = candidate.update.header();
    if (candidate.stage == Stage.VERIFIED && hasUncheckedId(candidate)) {
      isAwaitingIdCheck = true;
      return null;
    }
    if (candidate.stage == Stage.VERIFIED
        && log.getDamagedUpdates()
            .readOrDefault(() -> repeatsForgottenId(candidate.update), true)) {
      candidate.stage = Stage.REPEATED_ID;
      context.host().logEvent("repeated_id", log.getLedgerId(), "height=" + header.height());
      return null;
    }
    byParent.remove(header.parent());
    if (candidate.stage == Stage.BAD_SIGNATURE || !hasValidHandover(header)) {
      rejectUpdate(
          candidate.update,
          candidate.proposal,
          false,
          false,
          "a repair's signature or the handover is invalid");
      return null;
    }
    try {
      return Objects.requireNonNull(log.findLedger())
          .applyUpdate(candidate.update, context.chain());
    } catch (InvalidUpdateException exception) {
      rejectExecution(candidate, exception);
      return null;
    }
  }

  private void rejectExecution(Candidate candidate, InvalidUpdateException exception) {
    writer.undoUpdates();
    rejectUpdate(
        candidate.update, candidate.proposal, false, false, String.valueOf(exception.getMessage()));
  }

  /** Appends an applied candidate, unless it is invalid. Returns whether it did. */
  private boolean appendCandidate(Candidate candidate, PendingExecution pending, long startMicros) {
    Execution execution;
    try {
      execution = pending.finishExecution();
      context.host().recordExecution(execution.results().size());
    } catch (InvalidUpdateException exception) {
      rejectExecution(candidate, exception);
      return false;
    }
    // It is executed first, or that signature would protect the voters on an update that is invalid
    // in any way.
    if (candidate.stage == Stage.BAD_DELIVERY) {
      writer.undoUpdates();
      rejectUpdate(
          candidate.update, candidate.proposal, true, true, "a delivery's signature is invalid");
      return false;
    }
    if (candidate.stage == Stage.BAD_REQUEST) {
      writer.undoUpdates();
      rejectRequestSignature(candidate.update, candidate.proposal);
      return false;
    }
    if (candidate.stage != Stage.COMMITTED) {
      log.getUncheckedSignatures().addChecks(candidate.update, candidate.deferredRequests);
    }
    writer.appendUpdate(
        execution.withEncodedBody(candidate.encodedBody.getPrunedEncoding()),
        candidate.proposal,
        context.getTimeMicros() - startMicros);
    return true;
  }

  /**
   * Returns whether the missing history may hold an id that no honest member is known to have
   * checked.
   */
  private boolean hasUncheckedId(Candidate candidate) {
    if (log.hasHistory()) {
      return false;
    }
    List<UpdateId> branch = new ArrayList<>();
    for (Candidate next = candidate; next != null; next = byParent.get(next.getId().hash())) {
      branch.add(next.getId());
    }
    return !validator.maySkipIdCheck(branch)
        && UncheckedSignatures.listRequests(candidate.update).stream()
            .anyMatch(signed -> HistoryGap.mayHoldId(context, log, signed.request()));
  }

  /** Resumes an update that waits for other members' votes, or for the backfill. */
  public void retryIdCheck() {
    if (isAwaitingIdCheck) {
      isAwaitingIdCheck = false;
      drainCandidates();
    }
  }

  /**
   * Execution finds only recent repeats, which are fraud. An older one is no evidence against its
   * signers, who may lack that part of the history, and stored updates may hold one.
   */
  private boolean repeatsForgottenId(Update update) {
    long minRememberedHeight = update.header().chainHeight() - Limits.MAX_EXPIRY_BLOCKS;
    List<RequestKey> keys =
        UncheckedSignatures.listRequests(update).stream()
            .flatMap(signed -> RequestKey.listKeys(signed.request()).stream())
            .toList();
    for (RequestKey key : keys) {
      Location first = log.getStorage().getIndex().findRequest(key);
      // LedgerHead.findHeader would report a damaged header as absent.
      LedgerLog.SignedHeader applied =
          first == null ? null : log.getStorage().findHeader(first.height());
      if (applied != null && applied.header().chainHeight() < minRememberedHeight) {
        return true;
      }
    }
    return false;
  }

  private boolean hasValidHandover(Header header) {
    if (header.handoverEpoch() == 0) {
      return true;
    }
    EpochRecord successor = log.getEpochs().findEpoch(header.handoverEpoch());
    return successor != null
        && successor.epoch() > header.epoch()
        && successor.registeredAt() <= header.chainHeight();
  }

  /** Rejects an update that executes, but has a request with an invalid signature. */
  public void rejectRequestSignature(Update update, SignedAttestation proposal) {
    boolean isConfirmed = log.getConfirmedUpdates().containsUpdate(proposal.attestation().update());
    rejectUpdate(update, proposal, true, isConfirmed, "a request's signature is invalid");
  }

  private void rejectUpdate(
      Update update,
      SignedAttestation proposal,
      boolean isProposerOnly,
      boolean isExcusable,
      String reason) {
    Header header = update.header();
    context
        .host()
        .logEvent(
            "invalid_update", log.getLedgerId(), "height=" + header.height() + " reason=" + reason);
    invalidProposers.removeIf(
        proposer -> proposer.epoch() < log.getEpochs().getRecord().currentEpoch());
    invalidProposers.add(new Proposer(header.epoch(), proposal.signer()));
    rejections
        .values()
        .removeIf(rejection -> rejection.epoch() < log.getEpochs().getRecord().currentEpoch());
    rejections.put(header.computeId().hash(), new Rejection(header.epoch(), isExcusable));
    if (!update.isTrimmed()) {
      validator.onInvalidUpdate(update, proposal, isProposerOnly);
    }
  }

  /** Returns whether the update with hash has a defect that no tag or proof of a source excuses. */
  public boolean isInvalid(Hash hash) {
    Rejection rejection = rejections.get(hash);
    return rejection != null && !rejection.isExcusable();
  }

  /** Returns whether the update with hash has arrived, and extends the head. */
  boolean isHeld(Hash hash) {
    Candidate next = byParent.get(log.getId().hash());
    return next != null && next.getId().hash().equals(hash);
  }

  /** Repeats the request for a source's proof, while the next update awaits one. */
  void onTick() {
    Candidate next = byParent.get(log.getId().hash());
    if (next != null && validator.isSelected(next.getId())) {
      drainCandidates();
      if (rejections.containsKey(next.getId().hash())) {
        deliveryProofs.requestNextProof();
      }
    }
  }

  public void onSourceProof(HeaderProof proof) {
    if (deliveryProofs.offerProof(proof)) {
      drainCandidates();
    }
  }

  /** Returns whether the update after the head has arrived, and waits for checks or the thread. */
  public boolean isBusy() {
    Candidate next = byParent.get(log.getId().hash());
    return next != null
        && (next.stage == Stage.VERIFYING
            || (next.stage == Stage.UNCHECKED && isVerifierFull())
            || isExecutingLargeUpdate
            || usedMicros >= SLICE_MICROS);
  }
}
