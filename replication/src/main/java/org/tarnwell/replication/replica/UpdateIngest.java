package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.InvalidUpdateException;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;

/** Verifies updates from peers, several at a time, and executes them in order. */
final class UpdateIngest {
  /** How far the head may pass the highest proof, and how far a candidate may pass the head. */
  static final int WINDOW = LedgerHead.WINDOW;

  /** Candidates beyond this many count towards a byte limit. */
  private static final int UNMETERED_CANDIDATES = 6;

  private static final long MAX_METERED_BYTES = 32 << 20;

  private enum Stage {
    WAITING_FOR_CHAIN,
    VERIFYING,
    VERIFIED,
    BAD_SIGNATURE,
    /** Only a delivery has an invalid signature, which other members may accept by its tag. */
    BAD_DELIVERY
  }

  /** An update that its operator signed, whose body matches its header. */
  private static final class Candidate {
    final Update update;
    final SignedAttestation proposal;
    Stage stage;
    long meteredBytes;
    Bytes tags = Bytes.EMPTY;
    List<SignatureCheck> deferredChecks = List.of();

    Candidate(Update update, SignedAttestation proposal, Stage stage) {
      this.update = update;
      this.proposal = proposal;
      this.stage = stage;
    }
  }

  private final Replica replica;
  private final NodeContext context;
  private final Map<Hash, Candidate> byParent = new LinkedHashMap<>();
  private final Set<Hash> invalidHashes = new HashSet<>();
  private final Set<Hash> refusedHashes = new HashSet<>();
  private boolean draining;

  UpdateIngest(Replica replica) {
    this.replica = replica;
    this.context = replica.context;
  }

  /**
   * Accepts an update from any peer.
   *
   * @param saved whether a verified certificate covers it, so that its entries need no checks
   * @param tags see {@link PeerMessage.ProposalTags}
   */
  void offerUpdate(int peer, Update update, boolean saved, Bytes tags) {
    Header header = update.header();
    EpochRecord epoch = context.chain().findEpoch(replica.id, header.epoch());
    if (header.ledger() != replica.id || epoch == null || header.height() < 1) {
      return;
    }
    UpdateId id = header.computeId();
    SignedAttestation proposal =
        SignedAttestation.createProposal(id, epoch.operator(), update.signature());
    EpochSession session = replica.findSession(epoch.epoch());
    // Before the duplicate check: the update may have been held since before the base was decided.
    if (header.height() == replica.head.getHeight() + 1
        && !header.parent().equals(replica.head.getId().hash())
        && context.verifyAttestation(proposal)) {
      replica.synchronizer.onUnlinked(id);
    }
    long headHeight = replica.head.getHeight();
    if (header.height() <= headHeight) {
      if (session != null) {
        session.fraud.inspectAttestation(peer, proposal);
      }
      return;
    }
    if (header.height() > headHeight + WINDOW || replica.head.findLedger() == null) {
      replica.synchronizer.fetchNow(peer, header.height());
      return;
    }
    UpdateId end = replica.findFinalUpdate(epoch);
    Candidate rival = byParent.get(header.parent());
    if (epoch.state() == EpochRecord.State.CANCELLED
        || (end != null && (id.height() > end.height() || id.conflictsWith(end)))
        || invalidHashes.contains(id.hash())
        || (rival != null && !saved && rival.update.header().equals(header))
        || (rival != null && !saved && rival.update.header().epoch() > header.epoch())
        || !context.isProposedBy(update, epoch.operator())) {
      return;
    }
    if (session != null) {
      if (epoch.operator() == context.self()) {
        session.enterAmnesia("a peer holds its proposal at height=" + id.height());
      } else if (rival != null && rival.proposal.attestation().update().conflictsWith(id)) {
        session.fraud.onConflict(rival.proposal, proposal);
      }
    }
    if (byParent.size() >= 2 * WINDOW
        || byParent.values().stream().mapToLong(held -> held.meteredBytes).sum()
            > MAX_METERED_BYTES) {
      byParent.clear();
    }
    Candidate candidate =
        new Candidate(update, proposal, saved ? Stage.VERIFIED : Stage.WAITING_FOR_CHAIN);
    candidate.tags = tags;
    if (byParent.size() >= UNMETERED_CANDIDATES) {
      candidate.meteredBytes = Encoding.encodeValue(UpdateBody.class, update.body()).length;
    }
    byParent.put(header.parent(), candidate);
    beginChecks(candidate);
    if (!header.parent().equals(replica.head.getId().hash()) && !holdsCandidate(header.parent())) {
      replica.synchronizer.fetchNow(peer, header.height());
    }
    drainCandidates();
  }

  private boolean holdsCandidate(Hash hash) {
    for (Candidate candidate : byParent.values()) {
      if (candidate.proposal.attestation().update().hash().equals(hash)) {
        return true;
      }
    }
    return false;
  }

  private void beginChecks(Candidate candidate) {
    if (candidate.stage != Stage.WAITING_FOR_CHAIN
        || candidate.update.header().chainHeight() > context.chain().getHeight()) {
      return;
    }
    List<SignatureCheck> deliveryChecks =
        replica.inboundTags.listUntaggedChecks(candidate.update, candidate.tags);
    if (deliveryChecks == null) {
      candidate.stage = Stage.BAD_SIGNATURE;
      return;
    }
    List<SignatureCheck> checks = listRequestChecks(candidate.update);
    candidate.deferredChecks =
        replica.deferredChecks.takeDeferrable(candidate.update.header(), checks);
    int requestCheckCount = checks.size();
    checks.addAll(deliveryChecks);
    if (checks.isEmpty()) {
      candidate.stage = Stage.VERIFIED;
      return;
    }
    candidate.stage = Stage.VERIFYING;
    context
        .host()
        .verifySignatures(
            checks,
            passed -> {
              int firstFailed = passed.nextClearBit(0);
              if (firstFailed < requestCheckCount) {
                candidate.stage = Stage.BAD_SIGNATURE;
              } else {
                candidate.stage = firstFailed < checks.size() ? Stage.BAD_DELIVERY : Stage.VERIFIED;
              }
              drainCandidates();
            });
  }

  static List<SignatureCheck> listRequestChecks(Update update) {
    List<SignatureCheck> checks = new ArrayList<>();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission submission) {
        checks.add(submission.request().createCheck());
      }
    }
    return checks;
  }

  /** Executes every candidate that is ready and extends the head. */
  void drainCandidates() {
    if (draining || replica.isClosed()) {
      return;
    }
    draining = true;
    boolean advanced = false;
    while (executeNext()) {
      advanced = true;
    }
    draining = false;
    if (advanced) {
      long headHeight = replica.head.getHeight();
      byParent.values().removeIf(candidate -> candidate.update.header().height() <= headHeight);
      replica.synchronizer.onAdvanced();
    }
  }

  private boolean executeNext() {
    Ledger ledger = replica.head.findLedger();
    Candidate candidate = byParent.get(replica.head.getId().hash());
    if (ledger == null || candidate == null) {
      return false;
    }
    beginChecks(candidate);
    Header header = candidate.update.header();
    EpochRecord epoch =
        Objects.requireNonNull(context.chain().findEpoch(replica.id, header.epoch()));
    UpdateId end = replica.findFinalUpdate(epoch);
    if (end != null
        && (header.height() > end.height()
            || end.conflictsWith(candidate.proposal.attestation().update()))) {
      byParent.remove(header.parent());
      return false;
    }
    if (candidate.stage == Stage.VERIFYING
        || header.chainHeight() > context.chain().getHeight()
        || !replica.isNextIn(epoch)
        || (end == null && header.height() > getAppendLimit(epoch))) {
      return false;
    }
    byParent.remove(header.parent());
    if (candidate.stage == Stage.BAD_SIGNATURE || !hasValidHandover(header)) {
      rejectUpdate(
          candidate.update, candidate.proposal, "an entry's signature or the handover is invalid");
      return false;
    }
    // Such an update may be saved. Once the epoch's end is decided nobody attests or reports in it,
    // and the hash chain to that end decides whether the update stays.
    if (candidate.stage == Stage.BAD_DELIVERY && end == null) {
      refuseDelivery(ledger, candidate);
      return false;
    }
    Execution execution = executeOrReject(ledger, candidate);
    if (execution == null) {
      return false;
    }
    replica.deferredChecks.addChecks(
        candidate.update, candidate.proposal, candidate.deferredChecks);
    replica.appendUpdate(execution, candidate.update.signature());
    return true;
  }

  /** Returns null, with the state reloaded, if the update is invalid. */
  private @Nullable Execution executeOrReject(Ledger ledger, Candidate candidate) {
    try {
      return ledger.executeUpdate(candidate.update, context.chain());
    } catch (InvalidUpdateException exception) {
      replica.reloadState();
      rejectUpdate(candidate.update, candidate.proposal, String.valueOf(exception.getMessage()));
      return null;
    }
  }

  /**
   * Refuses an update with an invalid signature in a delivery. A member still executes it, once:
   * otherwise that signature would protect the voters on an update that is invalid in any way.
   */
  private void refuseDelivery(Ledger ledger, Candidate candidate) {
    UpdateId id = candidate.proposal.attestation().update();
    EpochSession session = replica.findSession(id.epoch());
    if (session == null || !session.isMember() || !addBounded(refusedHashes, id.hash())) {
      return;
    }
    if (executeOrReject(ledger, candidate) != null) {
      replica.reloadState();
      session.fraud.onInvalidDelivery(candidate.update);
    }
  }

  /** Returns whether hash is new to hashes, which is emptied when it reaches WINDOW elements. */
  private static boolean addBounded(Set<Hash> hashes, Hash hash) {
    if (hashes.size() >= WINDOW) {
      hashes.clear();
    }
    return hashes.add(hash);
  }

  /** Bounds what a dishonest operator can make this node store. */
  private long getAppendLimit(EpochRecord epoch) {
    EpochSession session = replica.findSession(epoch.epoch());
    long startHeight = epoch.start() == null ? 0 : epoch.start().height();
    long proofHeight = session == null ? startHeight : session.getProofHeight();
    return Math.max(proofHeight, replica.getProvenHeight()) + WINDOW;
  }

  private boolean hasValidHandover(Header header) {
    if (header.handoverEpoch() == 0) {
      return true;
    }
    EpochRecord successor = context.chain().findEpoch(replica.id, header.handoverEpoch());
    return successor != null
        && successor.epoch() > header.epoch()
        && successor.registeredAt() <= header.chainHeight();
  }

  void rejectUpdate(Update update, SignedAttestation proposal, String reason) {
    UpdateId id = proposal.attestation().update();
    context
        .host()
        .logEvent("invalid_update", replica.id, "height=" + id.height() + " reason=" + reason);
    addBounded(invalidHashes, id.hash());
    EpochSession session = replica.findSession(id.epoch());
    if (session != null) {
      session.fraud.onInvalidUpdate(update, proposal);
    }
  }

  /** Returns whether the update after the head has arrived and is being verified. */
  boolean isBusy() {
    Candidate next = byParent.get(replica.head.getId().hash());
    return next != null && next.stage == Stage.VERIFYING;
  }
}
