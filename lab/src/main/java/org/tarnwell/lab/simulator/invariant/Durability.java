package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulatedNode;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.InvalidUpdateException;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.ExecutedUpdate;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.storage.LedgerLog;

/**
 * P1. An update counts as committed from the moment that a majority of co-signatures, or all
 * prevotes, exist anywhere, even if no node has collected them. Every committed update and every
 * takeover base must extend one history per ledger, and must be valid when executed on a reference
 * ledger. Every base that an honest member endorses must extend that history, whether or not the
 * chain takes it.
 */
public final class Durability implements SimulationObserver {
  private static final String NAME = "Durability";

  private final World world;
  private final FaultModel model;
  private final List<CommittedUpdateListener> listeners;

  /** Updates that lack only signatures of Byzantine members, who could add them at any time. */
  private final Set<UpdateId> certifiableUpdates = new LinkedHashSet<>();

  /** The honest members' endorsements in the epochs that have not ended. */
  private final Set<Endorsement> endorsements = new LinkedHashSet<>();

  /** By ledger and epoch. Unlike the history, it omits the updates that only a base committed. */
  private final Map<List<Integer>, UpdateId> certifiedHeads = new HashMap<>();

  private final Set<UpdateId> unseenBases = new HashSet<>();
  private final Map<Hash, Update> proposals = new HashMap<>();
  private final Map<Attestation, BitSet> cosigners = new HashMap<>();
  private final List<Ledger> ledgers = new ArrayList<>();
  private final List<List<UpdateId>> histories = new ArrayList<>();

  /** The histories of the ledgers that {@link FaultModel#mayLoseCommits}. */
  private final Map<Integer, List<ExecutedUpdate>> revocableUpdates = new HashMap<>();

  /** By ledger, the newest epoch that started below the committed head. */
  private final Map<Integer, Integer> resumedEpochs = new HashMap<>();

  private @Nullable Update lastProposal;

  public Durability(World world, FaultModel model, List<CommittedUpdateListener> listeners) {
    this.model = model;
    this.world = world;
    this.listeners = new ArrayList<>(listeners);
  }

  /** Call it before the simulation starts. */
  public void addListener(CommittedUpdateListener listener) {
    listeners.add(listener);
  }

  public UpdateId getCommittedHead(int ledger) {
    return histories.get(ledger).getLast();
  }

  public boolean isCommitted(UpdateId id) {
    List<UpdateId> history = histories.get(id.ledger());
    return id.height() < history.size() && history.get((int) id.height()).equals(id);
  }

  /** Checks a proof that a wallet has accepted. */
  public void checkAcknowledged(HeaderProof proof) {
    recordCertificate(proof.certificate());
    UpdateId id = proof.getHeader().computeId();
    if (!isCommitted(id)) {
      throw new InvariantViolation(NAME, "a wallet accepted update=%s, which is not committed", id);
    }
  }

  /**
   * Commits the updates that the nodes' stores certify. A leading member sends neither its own
   * signature nor the certificate at once, so a crash can hide a commit from the messages.
   */
  public void recordStoredCertificates() {
    for (SimulatedNode node : world.getNodes()) {
      for (Store store : node.getDisk().listStores()) {
        for (int ledger = 0; ledger < ledgers.size(); ledger++) {
          recordCertificate(new LedgerLog(store, ledger).findLastCertificate(Integer.MAX_VALUE));
        }
      }
    }
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    switch (message) {
      case PeerMessage.Propose propose -> {
        recordProposal(propose.update());
        recordCertificate(propose.certificate());
      }
      case PeerMessage.Updates updates -> {
        updates.updates().forEach(this::recordProposal);
        recordCertificate(updates.certificate());
      }
      case PeerMessage.Branch branch -> branch.updates().forEach(this::recordProposal);
      case PeerMessage.Endorse endorse when !model.isByzantine(sender) ->
          endorsements.add(endorse.endorsement());
      case PeerMessage.Invalid invalid -> recordProposal(invalid.update());
      case PeerMessage.Attest attest -> {
        Attestation attestation = attest.attestation().attestation();
        if (attestation.kind() == Attestation.Kind.COSIGN
            || attestation.kind() == Attestation.Kind.PREVOTE) {
          recordCosignature(attest.attestation());
        }
      }
      case PeerMessage.Certified certified -> recordCertificate(certified.proof());
      case PeerMessage.ViewChange change when change.suffix() != null ->
          recordCertificate(change.suffix().certificate());
      case PeerMessage.NewView view -> recordCertificate(view.suffix().certificate());
      case PeerMessage.Deliver deliver ->
          recordCertificate(deliver.delivery().proof().header().certificate());
      case PeerMessage.Reports reports ->
          reports.reports().forEach(signed -> recordCertificate(signed.report().proof()));
      default -> {}
    }
  }

  @Override
  public void onSubmit(int sender, Transaction transaction) {
    switch (transaction) {
      case Transaction.Anchor anchor -> recordCertificate(anchor.certificate());
      case Transaction.AddCertificate added -> recordCertificate(added.certificate());
      case Transaction.Withdrawal withdrawal ->
          recordCertificate(withdrawal.proof().header().certificate());
      default -> {}
    }
  }

  @Override
  public void onBlock(Block block) {
    for (int ledger = ledgers.size(); ledger < world.getChainLedgerCount(); ledger++) {
      ledgers.add(Ledger.createEmpty(ledger));
      histories.add(new ArrayList<>(List.of(UpdateId.createOrigin(ledger))));
    }
    if (block.height() == 1) {
      world.getGenesis().updates().forEach(updates -> updates.forEach(this::executeUpdate));
    }
    block.epochs().forEach(this::voidLostCommits);
    endorsements.removeIf(endorsement -> isExempt(endorsement.ledger(), endorsement.epoch()));
    endorsements.forEach(this::checkEndorsement);
    endorsements.removeIf(
        endorsement ->
            world.getChain().getEpoch(endorsement.ledger(), endorsement.epoch()).end() != null);
    block.outcomes().stream()
        .filter(outcome -> !model.isCaptured(outcome.base().ledger()))
        .forEach(outcome -> checkEnd(outcome.base(), "the takeover's base"));
    certifiableUpdates.removeIf(id -> isCommitted(id) || isExempt(id.ledger(), id.epoch()));
    for (UpdateId id : certifiableUpdates) {
      if (world.getChain().getEpoch(id.ledger(), id.epoch()).end() != null
          && unseenBases.stream().noneMatch(base -> base.ledger() == id.ledger())) {
        throw new InvariantViolation(
            NAME,
            "update=%s is outside its ended epoch, yet Byzantine members could certify it",
            id);
      }
    }
    for (EpochRecord epoch : block.epochs()) {
      UpdateId head = getCommittedHead(epoch.ledger());
      if (epoch.state() == EpochRecord.State.CANCELLED
          && head.epoch() == epoch.epoch()
          && !model.isCaptured(epoch.ledger())) {
        throw new InvariantViolation(
            NAME, "the chain cancelled the epoch of committed update=%s", head);
      }
    }
  }

  private boolean isExempt(int ledger, int epoch) {
    return model.isCaptured(ledger) || epoch < resumedEpochs.getOrDefault(ledger, 0);
  }

  /** Undoes the committed updates above the start of a new epoch, where the model permits it. */
  private void voidLostCommits(EpochRecord epoch) {
    int ledger = epoch.ledger();
    UpdateId start = epoch.start();
    List<ExecutedUpdate> updates = revocableUpdates.get(ledger);
    if (updates == null
        || start == null
        || epoch.state() != EpochRecord.State.ACTIVE
        || epoch.epoch() <= getCommittedHead(ledger).epoch()) {
      return;
    }
    long commonHeight = getCommonHeight(start);
    if (updates.size() <= commonHeight) {
      return;
    }
    resumedEpochs.put(ledger, epoch.epoch());
    while (updates.size() > commonHeight) {
      ExecutedUpdate voided = updates.removeLast();
      histories.get(ledger).removeLast();
      listeners.forEach(listener -> listener.onVoided(voided.update(), voided.results()));
    }
    Ledger reference = Ledger.createEmpty(ledger);
    reference.replayUpdates(
        updates.stream().map(ExecutedUpdate::update).iterator(),
        world.getChain().getReader(),
        _ -> {});
    ledgers.set(ledger, reference);
  }

  /**
   * Returns the height of base, or of its last committed ancestor if it is on an abandoned branch.
   */
  private long getCommonHeight(UpdateId base) {
    List<UpdateId> history = histories.get(base.ledger());
    Hash hash = base.hash();
    for (long height = base.height(); ; height--) {
      Update proposal = proposals.get(hash);
      if (proposal == null
          || (height < history.size() && history.get((int) height).hash().equals(hash))) {
        return height;
      }
      hash = proposal.header().parent();
    }
  }

  /** Returns the state after the committed updates, which the caller must not change. */
  public Ledger getReferenceLedger(int ledger) {
    return ledgers.get(ledger);
  }

  private void checkEndorsement(Endorsement endorsement) {
    Stream.concat(
            Stream.ofNullable(
                certifiedHeads.get(List.of(endorsement.ledger(), endorsement.epoch()))),
            certifiableUpdates.stream()
                .filter(
                    id -> id.ledger() == endorsement.ledger() && id.epoch() == endorsement.epoch()))
        .filter(id -> omitsUpdate(endorsement.base(), id))
        .findFirst()
        .ifPresent(
            id -> {
              throw new InvariantViolation(
                  NAME, "honest endorsement=%s omits committed update=%s", endorsement, id);
            });
  }

  /** Returns false also if an ancestor of base has never been sent. */
  private boolean omitsUpdate(UpdateId base, UpdateId update) {
    List<UpdateId> history = histories.get(base.ledger());
    Hash hash = base.hash();
    for (long height = base.height(); height > update.height(); height--) {
      if (height < history.size() && history.get((int) height).hash().equals(hash)) {
        return !isCommitted(update);
      }
      Update proposal = proposals.get(hash);
      if (proposal == null) {
        return false;
      }
      hash = proposal.header().parent();
    }
    return !hash.equals(update.hash());
  }

  private void checkEnd(UpdateId base, String description) {
    // A leader's report may name an update that it has stored and not yet sent.
    if (base.height() > getCommittedHead(base.ledger()).height()
        && !proposals.containsKey(base.hash())) {
      unseenBases.add(base);
      return;
    }
    markCommitted(base, description);
    List<UpdateId> history = histories.get(base.ledger());
    if (base.height() + 1 < history.size()) {
      UpdateId successor = history.get((int) base.height() + 1);
      Update handover = proposals.get(base.hash());
      if (handover == null || handover.header().handoverEpoch() != successor.epoch()) {
        throw new InvariantViolation(
            NAME, "%s=%s drops committed update=%s", description, base, successor);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Skips hashing a broadcast once per recipient.
  private void recordProposal(Update update) {
    if (update != lastProposal) {
      lastProposal = update;
      Hash hash = Hashing.hashRecord(update.header());
      if (!proposals.containsKey(hash) && update.hasMatchingBody()) {
        proposals.put(hash, update);
        if (!unseenBases.isEmpty() && unseenBases.remove(update.header().computeId())) {
          markCommitted(update.header().computeId(), "the takeover's base");
        }
        // A node that leads both ledgers passes a delivery on without a message.
        for (Entry entry : update.body().entries()) {
          if (entry instanceof Entry.Delivery delivery) {
            recordCertificate(delivery.proof().header().certificate());
          }
        }
      }
    }
  }

  private void recordCertificate(@Nullable QuorumProof proof) {
    if (proof instanceof QuorumProof.Certificate certificate) {
      UpdateId id = certificate.header().computeId();
      EpochRecord epoch = findEpochIfUncommitted(id);
      if (epoch != null) {
        List<SignatureCheck> checks = QuorumChecks.listChecksIgnoringEnd(certificate, epoch);
        if (checks != null && checks.stream().allMatch(world.getVerifier()::verifySignature)) {
          commitCertified(
              id, epoch, certificate.signatures().stream().mapToInt(NodeSignature::signer));
        }
      }
    }
  }

  private void recordCosignature(SignedAttestation signed) {
    UpdateId id = signed.attestation().update();
    EpochRecord epoch = findEpochIfUncommitted(id);
    Seat seat = epoch == null ? null : epoch.findSeat(signed.signer());
    if (epoch == null
        || seat == null
        || !world
            .getVerifier()
            .verifySignature(seat.key(), signed.attestation(), signed.signature())) {
      return;
    }
    BitSet signers = cosigners.computeIfAbsent(signed.attestation(), _ -> new BitSet());
    signers.set(signed.signer());
    boolean isPrevote = signed.attestation().kind() == Attestation.Kind.PREVOTE;
    int requiredCount = isPrevote ? epoch.members().size() : epoch.getThresholds().majority();
    if (signers.cardinality() >= requiredCount) {
      cosigners.remove(signed.attestation());
      commitCertified(id, epoch, signers.stream());
      return;
    }
    List<Integer> possibleSigners =
        epoch.listMembers().stream()
            .filter(member -> signers.get(member) || model.wasCorruptSeat(member, epoch))
            .toList();
    // Members that turn Byzantine after an epoch's end can form its majority.
    boolean needsNoHonestSigner =
        epoch.end() != null
            && possibleSigners.stream().filter(model::isByzantine).count() >= requiredCount;
    if (possibleSigners.size() >= requiredCount && !needsNoHonestSigner) {
      certifiableUpdates.add(id);
    }
  }

  private @Nullable EpochRecord findEpochIfUncommitted(UpdateId id) {
    EpochRecord epoch = world.getChain().getReader().findEpoch(id.ledger(), id.epoch());
    return epoch == null || id.height() < 0 || isExempt(id.ledger(), id.epoch()) || isCommitted(id)
        ? null
        : epoch;
  }

  private void commitCertified(UpdateId id, EpochRecord epoch, IntStream signers) {
    // Members that turn Byzantine after an epoch's end can form its majority.
    if (epoch.end() != null
        && signers.filter(model::isByzantine).count() >= epoch.getThresholds().majority()) {
      model.recordCapture(epoch);
      return;
    }
    if (epoch.state() == EpochRecord.State.ENDED || epoch.state() == EpochRecord.State.CANCELLED) {
      throw new InvariantViolation(
          NAME, "update=%s was certified past the end of its epoch, state=%s", id, epoch.state());
    }
    markCommitted(id, "certified update");
    certifiedHeads.put(List.of(id.ledger(), id.epoch()), id);
  }

  /** Appends id and its uncommitted ancestors to the ledger's history. */
  private void markCommitted(UpdateId id, String description) {
    List<UpdateId> history = histories.get(id.ledger());
    Deque<Update> uncommitted = new ArrayDeque<>();
    Hash hash = id.hash();
    long height = id.height();
    for (; height >= history.size(); height--) {
      Update update = proposals.get(hash);
      if (update == null) {
        throw new InvariantViolation(
            NAME,
            "%s=%s has an ancestor at height=%d that was never proposed",
            description,
            id,
            height);
      }
      uncommitted.addFirst(update);
      hash = update.header().parent();
    }
    UpdateId committed = history.get((int) height);
    if (!committed.hash().equals(hash)) {
      throw new InvariantViolation(
          "NoConflictingCertificates",
          "%s=%s forks from committed update=%s",
          description,
          id,
          committed);
    }
    uncommitted.forEach(this::executeUpdate);
  }

  /** Only a Byzantine signer of a delivery's certificate can tag an invalid signature. */
  private boolean isAuthentic(Entry entry, List<SignatureCheck> checks) {
    for (int index = 0; index < checks.size(); index++) {
      if (!world.getVerifier().verifySignature(checks.get(index))) {
        if (!(entry instanceof Entry.Delivery delivery)
            || !model.isByzantine(
                delivery.proof().header().certificate().signatures().get(index).signer())) {
          return false;
        }
        world.logEvent("invalid_signature_committed", "source=" + delivery.getSource());
      }
    }
    return true;
  }

  private void executeUpdate(Update update) {
    int ledger = update.header().ledger();
    for (Entry entry : update.body().entries()) {
      List<SignatureCheck> checks = EntryChecks.listChecks(entry, world.getChain().getReader());
      if (checks == null || !isAuthentic(entry, checks)) {
        throw new InvariantViolation(
            "CommittedUpdatesAreValid",
            "update=%s has an invalid signature in entry=%s",
            update.header().computeId(),
            entry);
      }
    }
    Execution execution;
    try {
      execution = ledgers.get(ledger).executeUpdate(update, world.getChain().getReader());
    } catch (InvalidUpdateException exception) {
      throw new InvariantViolation(
          "CommittedUpdatesAreValid",
          "update=%s: %s",
          update.header().computeId(),
          String.valueOf(exception.getMessage()));
    }
    histories.get(ledger).add(execution.id());
    if (model.mayLoseCommits(ledger)) {
      revocableUpdates
          .computeIfAbsent(ledger, _ -> new ArrayList<>())
          .add(new ExecutedUpdate(update, execution.results()));
    }
    // Only checkEnd reads a committed update, and only a handover.
    if (update.header().handoverEpoch() == 0) {
      proposals.remove(execution.id().hash());
    }
    listeners.forEach(listener -> listener.onCommitted(update, execution.results()));
  }
}
