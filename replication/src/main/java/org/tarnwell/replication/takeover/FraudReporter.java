package org.tarnwell.replication.takeover;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.consensus.SignatureCollector;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage;

/** Finds, verifies and spreads evidence of conflicting signatures and invalid updates. */
public final class FraudReporter {

  private final NodeContext context;
  private final LedgerHead log;
  private final EpochRecord record;
  private final SignatureCollector collector;
  private final InboundTags inboundTags;
  private final SigningRules rules;
  private final TakeoverCoordinator takeover;

  /** The peers that were sent this node's side of a disagreement since the last heartbeat. */
  private final Set<Integer> answeredPeers = new HashSet<>();

  /** The peers whose claim of an invalid signature was checked since the last heartbeat. */
  private final Set<Integer> inspectedPeers = new HashSet<>();

  /** Each member's last verdict against a proposer alone, with an unverified signature. */
  private final Map<Integer, PeerMessage.Invalid> proposerVerdicts = new TreeMap<>();

  /** The same for the verdicts that also convict the voters. */
  private final Map<Integer, PeerMessage.Invalid> voterVerdicts = new TreeMap<>();

  private final Map<Integer, PeerMessage.Conflict> conflictsByCheater = new TreeMap<>();
  private @Nullable SignedAttestation invalidProposal;
  private @Nullable SignedAttestation abandonedProposal;

  /** Whether this process has signed a report, and synced it. */
  private boolean hasReported;

  public FraudReporter(
      NodeContext context,
      LedgerHead log,
      SigningRules rules,
      SignatureCollector collector,
      InboundTags inboundTags,
      TakeoverCoordinator takeover) {
    this.context = context;
    this.log = log;
    this.record = rules.getRecord();
    this.collector = collector;
    this.inboundTags = inboundTags;
    this.rules = rules;
    this.takeover = takeover;
  }

  /** Keeps the log's proposal at height before a rollback, to compare the committed one with. */
  public void retainProposal(long height) {
    abandonedProposal = log.findProposal(height);
  }

  /**
   * As {@link #retainProposal}, and has the members compare it. They serve an old committed update
   * without its proposer's signature.
   */
  public void shareProposal(long height) {
    retainProposal(height);
    if (abandonedProposal != null && rules.isMember()) {
      PeerMessage message = new PeerMessage.Attest(record.ledger(), abandonedProposal);
      record.listMembers().stream()
          .filter(member -> member != context.self())
          .forEach(member -> context.sendAfterSync(member, message));
    }
  }

  /** Compares an unverified proposal with the log's, and with those that the log has dropped. */
  public void inspectProposal(SignedAttestation proposal) {
    UpdateId update = proposal.attestation().update();
    SignedAttestation own = conflictsWithLog(update) ? log.findProposal(update.height()) : null;
    if (own != null) {
      inspectPair(own, proposal);
    }
    if (invalidProposal != null) {
      inspectPair(invalidProposal, proposal);
    }
    if (abandonedProposal != null) {
      inspectPair(abandonedProposal, proposal);
    }
  }

  /** Handles a member's unverified prevote, vote or co-signature. */
  public void inspectVote(SignedAttestation signed) {
    compareHead(signed.signer(), signed.attestation().update());
    if (invalidProposal != null
        && invalidProposal.attestation().update().equals(signed.attestation().update())) {
      submitInvalidUpdate();
    }
  }

  /** Sends peer the proposal of this node's update if the peer holds another one. */
  public void compareHead(int peer, UpdateId update) {
    SignedAttestation own =
        conflictsWithLog(update) && answeredPeers.add(peer)
            ? log.findProposal(update.height())
            : null;
    if (own != null) {
      // The proposal may be this node's, and not yet durable.
      context.sendAfterSync(peer, new PeerMessage.Attest(record.ledger(), own));
    }
  }

  private boolean conflictsWithLog(UpdateId update) {
    UpdateId own = update.epoch() == record.epoch() ? log.findId(update.height()) : null;
    return own != null && own.conflictsWith(update);
  }

  /** Handles two unverified attestations, which are evidence only if one key signed both. */
  public void inspectPair(SignedAttestation first, SignedAttestation second) {
    UpdateId update = first.attestation().update();
    int signer = first.signer();
    // The chain refuses a signer without the role, which must not displace evidence that it
    // accepts.
    if (signer != second.signer()
        || !record.hasSignerRole(first)
        || !record.hasSignerRole(second)
        || update.ledger() != record.ledger()
        || update.epoch() != record.epoch()
        || !update.conflictsWith(second.attestation().update())
        || conflictsByCheater.containsKey(signer)
        || !context.verifyAttestation(first)
        || !context.verifyAttestation(second)) {
      return;
    }
    if (signer == context.self()) {
      markStateLost("a peer holds two conflicting signatures of its key");
      return;
    }
    context.host().logEvent("equivocation", record.ledger(), "operator=" + signer);
    PeerMessage.Conflict conflict =
        new PeerMessage.Conflict(record.ledger(), new Transaction.Equivocation(first, second));
    conflictsByCheater.put(signer, conflict);
    context.submitter().submitEvidence(signer, conflict.evidence());
    context.broadcastMessage(record.listMembers(), conflict);
    freezeForFraud(signer, null);
  }

  /** Checks whether a signature of this node that a peer holds shows a rollback of its disk. */
  public void inspectOwnSignature(SignedAttestation signed) {
    UpdateId update = signed.attestation().update();
    if (signed.signer() == context.self()
        && update.ledger() == record.ledger()
        && update.epoch() == record.epoch()
        && !rules.getState().hasLostState()
        && !rules.isExplained(update)
        // After a takeover's base is decided, a log rightly lacks its void updates.
        && log.getEpochs().findFinalUpdate(rules.getRecord()) == null
        && context.verifyAttestation(signed)) {
      markStateLost("a peer holds its signature at height=" + update.height());
    }
  }

  private void markStateLost(String reason) {
    if (!rules.getState().hasLostState()) {
      context
          .host()
          .logEvent("amnesia", record.ledger(), "epoch=" + record.epoch() + " reason=" + reason);
      rules.markStateLost();
    }
  }

  /**
   * Any other cheater cannot have split the members, and could otherwise freeze all its quorums for
   * free.
   *
   * @param invalidUpdate null for two conflicting signatures
   */
  private void freezeForFraud(int cheater, @Nullable UpdateId invalidUpdate) {
    if (invalidUpdate == null && log.getEpochs().isDeposed(cheater, record.registeredAt())) {
      // It leads view 0, but no member has appended a proposal of it.
      return;
    }
    if (cheater == record.operator()
        && (invalidUpdate != null
            || cheater == rules.getLeader()
            || !context.submitter().isConvicted(cheater))) {
      takeover.freezeEpoch(Verdict.FRAUD, invalidUpdate);
    } else if (cheater == rules.getLeader() || invalidUpdate != null) {
      takeover.freezeEpoch(Verdict.BLAMELESS, null);
    }
  }

  /**
   * Handles a proposal that this node found invalid. If it has only found an invalid signature, the
   * verdict convicts the proposer alone: an honest voter may have accepted a delivery's by its tag.
   * Members check different requests first, so each then checks all for {@link #inspectRequests}.
   */
  public void onInvalidUpdate(Update update, SignedAttestation proposal, boolean isProposerOnly) {
    if (record.findSeat(context.self()) == null) {
      return;
    }
    UpdateId id = proposal.attestation().update();
    if (invalidProposal == null) {
      invalidProposal = proposal;
      publishVerdict(update, isProposerOnly);
      inspectRequests();
    }
    inspectProposal(proposal);
    freezeForFraud(proposal.signer(), id);
  }

  private Map<Integer, PeerMessage.Invalid> getVerdicts(boolean isProposerOnly) {
    return isProposerOnly ? proposerVerdicts : voterVerdicts;
  }

  private void publishVerdict(Update update, boolean isProposerOnly) {
    PeerMessage.Invalid verdict =
        new PeerMessage.Invalid(
            record.ledger(),
            update,
            isProposerOnly,
            context.signRecord(new FraudVerdict(update.header().computeId(), isProposerOnly)));
    getVerdicts(isProposerOnly).put(context.self(), verdict);
    context.broadcastMessage(record.listMembers(), verdict);
    submitInvalidUpdate();
  }

  /** Call it once the report that this process has signed is durable. */
  public void onOwnReport() {
    hasReported = true;
    inspectRequests();
  }

  /**
   * Signs a verdict against the voters too if a request's signature is invalid, unless they may
   * have accepted it by format 4's tags. That needed this member's confirmation, which a lost disk
   * hides. The report shows that the peers have found no such loss.
   */
  private void inspectRequests() {
    PeerMessage.Invalid own = proposerVerdicts.get(context.self());
    if (own != null
        && hasReported
        && !rules.getState().hasLostState()
        && !log.getConfirmedUpdates().containsUpdate(own.update().header().computeId())) {
      runIfAnyInvalid(
          UncheckedSignatures.listRequests(own.update()),
          () -> publishVerdict(own.update(), false));
    }
  }

  private void runIfAnyInvalid(List<? extends Signed> checks, Runnable task) {
    if (!checks.isEmpty()) {
      context
          .host()
          .verifySignatures(
              checks,
              passed -> {
                if (passed.cardinality() < checks.size() && !log.isClosed()) {
                  task.run();
                }
              });
    }
  }

  /** Records a member's verdict, which proves nothing until this node finds the same. */
  public void onVerdict(int member, PeerMessage.Invalid verdict) {
    // Only the signature is used later, and the body may have 32 MiB.
    Update withoutBody =
        new Update(
            verdict.update().header(),
            verdict.update().signature(),
            new UpdateBody(List.of(), List.of()));
    getVerdicts(verdict.isProposerOnly())
        .put(
            member,
            new PeerMessage.Invalid(
                verdict.ledger(),
                withoutBody,
                verdict.isProposerOnly(),
                verdict.verdictSignature()));
    if (verdict.isProposerOnly() && invalidProposal == null && inspectedPeers.add(member)) {
      inspectTaggedEntries(verdict.update());
    }
    submitInvalidUpdate();
  }

  /**
   * Checks the entries of an update in the log whose tags this node may have accepted. It stays
   * there.
   */
  private void inspectTaggedEntries(Update update) {
    Header header = update.header();
    SignedAttestation proposal =
        header.equals(log.findHeader(header.height())) && update.hasMatchingBody()
            ? log.findProposal(header.height())
            : null;
    List<SignatureCheck> deliveryChecks =
        proposal == null ? null : inboundTags.listUntaggedChecks(update, Bytes.EMPTY);
    if (proposal == null || deliveryChecks == null) {
      return;
    }
    List<Signed> checks = new ArrayList<>(deliveryChecks);
    if (log.getConfirmedUpdates().containsUpdate(proposal.attestation().update())) {
      checks.addAll(UncheckedSignatures.listRequests(update));
    }
    runIfAnyInvalid(
        checks,
        () ->
            onInvalidUpdate(
                new Update(header, proposal.signature(), update.body()), proposal, true));
  }

  private void submitInvalidUpdate() {
    submitVerdicts(voterVerdicts);
    submitVerdicts(proposerVerdicts);
  }

  private void submitVerdicts(Map<Integer, PeerMessage.Invalid> verdicts) {
    PeerMessage.Invalid own = verdicts.get(context.self());
    int majority = record.getThresholds().majority();
    if (invalidProposal == null || own == null || verdicts.size() < majority) {
      return;
    }
    FraudVerdict verdict =
        new FraudVerdict(invalidProposal.attestation().update(), own.isProposerOnly());
    List<SignedAttestation> accused = new ArrayList<>(List.of(invalidProposal));
    if (!verdict.isProposerOnly()) {
      collector.listAttestations(verdict.invalidUpdate()).stream()
          .filter(
              signed ->
                  !context.submitter().isEvidenceSubmitted(signed.signer())
                      && context.verifyAttestation(signed))
          .forEach(accused::add);
    }
    if (accused.stream()
        .allMatch(signed -> context.submitter().isEvidenceSubmitted(signed.signer()))) {
      return;
    }
    List<NodeSignature> signatures =
        verdicts.entrySet().stream()
            .map(entry -> new NodeSignature(entry.getKey(), entry.getValue().verdictSignature()))
            .filter(
                signature ->
                    context.verifySignature(signature.signer(), verdict, signature.signature()))
            .limit(majority)
            .toList();
    if (signatures.size() == majority) {
      Transaction transaction =
          new Transaction.InvalidUpdate(verdict, signatures, List.copyOf(accused));
      accused.forEach(signed -> context.submitter().submitEvidence(signed.signer(), transaction));
    }
  }

  /** Repeats the evidence until the chain shows its conviction. Called with each heartbeat. */
  public void repeatEvidence() {
    answeredPeers.clear();
    inspectedPeers.clear();
    conflictsByCheater.forEach(
        (cheater, conflict) -> {
          if (!context.submitter().isConvicted(cheater)) {
            context.broadcastMessage(record.listMembers(), conflict);
          }
        });
    if (invalidProposal != null && !context.submitter().isConvicted(invalidProposal.signer())) {
      for (Map<Integer, PeerMessage.Invalid> verdicts : List.of(proposerVerdicts, voterVerdicts)) {
        PeerMessage.Invalid own = verdicts.get(context.self());
        if (own != null) {
          context.broadcastMessage(record.listMembers(), own);
        }
      }
    }
  }
}
