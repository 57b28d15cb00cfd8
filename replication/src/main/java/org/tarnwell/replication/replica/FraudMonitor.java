package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/** Finds, verifies and spreads evidence of conflicting signatures and invalid updates. */
final class FraudMonitor {
  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;

  /** The peers that were sent this node's side of a disagreement since the last heartbeat. */
  private final Set<Integer> answeredPeers = new HashSet<>();

  /** Each member's unverified signature on the verdict that it last sent. */
  private final Map<Integer, PeerMessage.Invalid> verdicts = new TreeMap<>();

  private @Nullable PeerMessage evidence;
  private @Nullable SignedAttestation invalidProposal;

  FraudMonitor(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
  }

  /** Compares an unverified attestation from peer with the log. */
  void inspectAttestation(int peer, SignedAttestation signed) {
    UpdateId update = signed.attestation().update();
    if (signed.attestation().kind() != Attestation.Kind.PROPOSE) {
      compareHead(peer, update);
      if (invalidProposal != null && invalidProposal.attestation().update().equals(update)) {
        submitInvalidUpdate();
      }
      return;
    }
    SignedAttestation own = findConflictingProposal(update);
    if (own != null) {
      onEvidence(new Transaction.Equivocation(own, signed));
    } else if (invalidProposal != null) {
      onEvidence(new Transaction.Equivocation(invalidProposal, signed));
    }
  }

  /** Sends peer the operator's signature on this node's update if the peer holds another one. */
  void compareHead(int peer, UpdateId update) {
    SignedAttestation own = findConflictingProposal(update);
    if (own != null && session.isMember() && answeredPeers.add(peer)) {
      context.sendMessage(peer, new PeerMessage.Attest(replica.id, own));
    }
  }

  private @Nullable SignedAttestation findConflictingProposal(UpdateId update) {
    UpdateId own = update.epoch() == session.epoch ? replica.head.findId(update.height()) : null;
    return own != null && own.conflictsWith(update)
        ? replica.head.findProposal(update.height())
        : null;
  }

  /** Handles unverified evidence of two conflicting attestations. */
  void onEvidence(Transaction.Equivocation equivocation) {
    SignedAttestation first = equivocation.first();
    SignedAttestation second = equivocation.second();
    UpdateId update = first.attestation().update();
    // The chain refuses a signer without the role, which must not displace evidence that it
    // accepts.
    if (first.signer() == second.signer()
        && session.getRecord().hasSignerRole(first)
        && session.getRecord().hasSignerRole(second)
        && update.ledger() == replica.id
        && update.epoch() == session.epoch
        && update.conflictsWith(second.attestation().update())
        && !(first.signer() == session.operator && evidence instanceof PeerMessage.Conflict)
        && context.verifyAttestation(first)
        && context.verifyAttestation(second)) {
      onConflict(first, second);
    }
  }

  /** Handles two verified, conflicting attestations of one signer. */
  void onConflict(SignedAttestation first, SignedAttestation second) {
    int signer = first.signer();
    if (signer == context.self()) {
      session.enterAmnesia("a peer holds a signature that conflicts with its log");
      return;
    }
    Transaction.Equivocation equivocation = new Transaction.Equivocation(first, second);
    context.duties().submitEvidence(signer, equivocation);
    if (signer == session.operator && !(evidence instanceof PeerMessage.Conflict)) {
      context.host().logEvent("equivocation", replica.id, "operator=" + signer);
      evidence = new PeerMessage.Conflict(replica.id, equivocation);
      context.broadcastMessage(session.members, evidence);
      session.freezer.freezeEpoch(Verdict.FRAUD, null);
    }
  }

  /** Handles an operator-signed update that this node found invalid. */
  void onInvalidUpdate(Update update, SignedAttestation proposal) {
    if (!session.isMember()) {
      return;
    }
    UpdateId id = proposal.attestation().update();
    if (invalidProposal != null) {
      onEvidence(new Transaction.Equivocation(invalidProposal, proposal));
      return;
    }
    invalidProposal = proposal;
    PeerMessage.Invalid verdict =
        new PeerMessage.Invalid(replica.id, update, context.signRecord(new FraudVerdict(id)));
    verdicts.put(context.self(), verdict);
    if (!(evidence instanceof PeerMessage.Conflict)) {
      evidence = verdict;
    }
    context.broadcastMessage(session.members, verdict);
    session.freezer.freezeEpoch(Verdict.FRAUD, id);
    submitInvalidUpdate();
  }

  /** Executes an update that a member calls invalid; its verdict alone proves nothing. */
  void onVerdict(int peer, PeerMessage.Invalid verdict) {
    if (peer != session.operator && verdict.update().header().epoch() == session.epoch) {
      verdicts.put(peer, verdict);
      replica.offerPushedUpdate(peer, verdict.update(), Bytes.EMPTY);
      replica.deferredChecks.checkAll();
      submitInvalidUpdate();
    }
  }

  /**
   * Handles an operator-signed update with an invalid signature in a delivery. Honest members may
   * have accepted that signature by its tag and voted, so this node signs no {@link FraudVerdict},
   * which would convict them. The reports convict the operator, who must check every signature.
   */
  void onInvalidDelivery(Update update) {
    if (session.isMember() && !session.isClosed() && evidence == null) {
      context.host().logEvent("invalid_delivery", replica.id, "height=" + update.header().height());
      evidence = new PeerMessage.InvalidDelivery(replica.id, update);
      context.broadcastMessage(session.members, evidence);
      session.freezer.freezeEpoch(Verdict.FRAUD, null);
    }
  }

  /** Checks the deliveries of a disputed update, which stays in the log if it is there. */
  void inspectDeliveries(Update update) {
    Header header = update.header();
    if (evidence != null
        || header.ledger() != replica.id
        || header.epoch() != session.epoch
        || header.chainHeight() > context.chain().getHeight()
        || !context.isProposedBy(update, session.operator)) {
      return;
    }
    List<SignatureCheck> checks = replica.inboundTags.listUntaggedChecks(update, Bytes.EMPTY);
    if (checks != null && !checks.isEmpty()) {
      context
          .host()
          .verifySignatures(
              checks,
              passed -> {
                if (passed.cardinality() < checks.size()) {
                  onInvalidDelivery(update);
                }
              });
    }
  }

  /** Notices a valid update at the position of an invalid one. */
  void onAppended(UpdateId update) {
    if (invalidProposal != null && invalidProposal.attestation().update().conflictsWith(update)) {
      onConflict(
          invalidProposal, Objects.requireNonNull(replica.head.findProposal(update.height())));
    }
  }

  private void submitInvalidUpdate() {
    if (invalidProposal == null || verdicts.size() < session.thresholds.majority()) {
      return;
    }
    FraudVerdict verdict = new FraudVerdict(invalidProposal.attestation().update());
    List<SignedAttestation> accused = new ArrayList<>(List.of(invalidProposal));
    accused.addAll(session.collector.listAttestations(verdict.invalidUpdate()));
    accused.removeIf(
        signed ->
            context.duties().isEvidenceSubmitted(signed.signer())
                || !context.verifyAttestation(signed));
    if (accused.isEmpty()) {
      return;
    }
    List<NodeSignature> signatures = new ArrayList<>();
    verdicts.forEach(
        (member, message) -> {
          if (context.verifySignature(member, verdict, message.verdictSignature())) {
            signatures.add(new NodeSignature(member, message.verdictSignature()));
          }
        });
    if (signatures.size() >= session.thresholds.majority()) {
      List<NodeSignature> majority = signatures.subList(0, session.thresholds.majority());
      Transaction transaction =
          new Transaction.InvalidUpdate(verdict, List.copyOf(majority), List.copyOf(accused));
      accused.forEach(signed -> context.duties().submitEvidence(signed.signer(), transaction));
    }
  }

  void repeatEvidence() {
    answeredPeers.clear();
    if (evidence != null && !context.duties().isConvicted(session.operator)) {
      context.broadcastMessage(session.members, evidence);
    }
  }
}
