package org.tarnwell.replication.takeover;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.SelectedBase;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.LogWriter;
import org.tarnwell.replication.witness.WitnessReader;
import org.tarnwell.settlement.OfferTree;

/**
 * Gathers the holders' offers, the proofs and the members' selections for one selection of a base.
 */
final class OfferCollector {
  /** Bounds the signature checks of one offer. */
  private static final int MAX_PROOFS = 8;

  /** Null if the ledger's base is lost. It changes with the blocks. */
  @Nullable Recovery recovery;

  final OfferValidator validator;

  private final NodeContext context;
  private final LedgerHead log;
  private final LogWriter writer;
  private final EpochRecord epoch;
  private final WitnessReader witnesses;
  private final Set<Integer> lostWitnesses = new HashSet<>();

  /** The height of the highest committed update of each node that has answered. */
  private final Map<Integer, Long> committedHeights = new HashMap<>();

  private final Map<Integer, SignedSelection> selections = new TreeMap<>();
  private @Nullable LockId highestLock;
  private @Nullable UpdateId highestCertified;

  /** epoch is the ledger's current one. */
  OfferCollector(
      NodeContext context,
      LedgerHead log,
      LogWriter writer,
      OfferValidator validator,
      EpochRecord epoch) {
    this.context = context;
    this.log = log;
    this.writer = writer;
    this.validator = validator;
    this.epoch = epoch;
    witnesses = new WitnessReader(context, epoch);
  }

  private UpdateId getStart() {
    return Objects.requireNonNull(
        Objects.requireNonNull(context.chain().findCurrentEpoch(log.getLedgerId())).start());
  }

  /** Returns the nodes that may hold an update after the floor. */
  NavigableSet<Integer> listHolders() {
    int firstEpoch =
        recovery != null || log.findLedger() == null
            ? getStart().epoch()
            : Math.min(getStart().epoch(), log.getId().epoch());
    NavigableSet<Integer> holders =
        OfferTree.listParticipants(context.chain(), log.getLedgerId(), firstEpoch, Long.MAX_VALUE);
    for (int number = Math.max(1, firstEpoch);
        number <= log.getEpochs().getRecord().currentEpoch();
        number++) {
      holders.addAll(context.chain().listOtherHolders(log.getLedgerId(), number));
    }
    return holders;
  }

  /** Without a declaration, nobody has named the former participants that are gone. */
  Set<Integer> listAwaitedHolders() {
    if (recovery == null) {
      return Set.of();
    }
    boolean isDeclared =
        !context.chain().listLostMembers(log.getLedgerId(), epoch.epoch()).isEmpty();
    NavigableSet<Integer> holders =
        OfferTree.listParticipants(
            context.chain(),
            log.getLedgerId(),
            isDeclared ? getStart().epoch() : epoch.epoch(),
            epoch.stoppedAt());
    holders.addAll(recovery.otherHolders());
    recovery.ignoredNodes().forEach(holders::remove);
    return holders;
  }

  void requestOffers() {
    PeerMessage request =
        new PeerMessage.FetchOffer(log.getLedgerId(), recovery == null ? 0 : recovery.startedAt());
    listHolders().forEach(holder -> context.sendMessage(holder, request));
    if (recovery != null && !witnesses.hasReadQuorum()) {
      witnesses.requestLocks(List.of());
    }
  }

  void onOffer(int holder, PeerMessage.Offered message) {
    if (!listHolders().contains(holder)
        || (recovery != null && message.chainHeight() < recovery.startedAt())) {
      return;
    }
    HeldUpdate held = message.held();
    committedHeights.put(holder, held.computeId(log.getLedgerId()).height());
    held.offer().proofs().stream()
        .sorted(Comparator.comparingLong(proof -> -proof.header().height()))
        .filter(proof -> proof.header().ledger() == log.getLedgerId())
        .limit(MAX_PROOFS)
        .forEach(this::addProof);
    addLock(message.lock());
    validator.addOffer(holder, held.offer());
    SignedSelection signed = held.selection() == null ? null : held.selection().selection();
    if (signed != null
        && signed.member() == holder
        && !signed.equals(selections.get(holder))
        && context.verifySignature(holder, signed.selection(), signed.signature())) {
      selections.put(holder, signed);
    }
  }

  private void addProof(QuorumProof proof) {
    UpdateId update = proof.header().computeId();
    if (update.epoch() == epoch.epoch()
        && (highestCertified == null || update.height() > highestCertified.height())
        && context.verifyProof(proof)) {
      highestCertified = update;
      if (proof instanceof QuorumProof.Certificate certificate) {
        context.submitToReportWindow(certificate);
      }
    }
    writer.offerProof(proof);
  }

  private void addLock(@Nullable LockId lock) {
    if (lock != null
        && (highestLock == null || lock.update().height() > highestLock.update().height())
        && lock.isValid(epoch, context.settings().verifier())) {
      highestLock = lock;
    }
  }

  void onLockRead(int witness, PeerMessage.LockRead read) {
    if (read.epoch() == epoch.epoch()) {
      witnesses.onAnswer(witness, read.lock());
      addLock(witnesses.findHighestLock());
    }
  }

  void onWitnessLost(int witness, int lostEpoch) {
    if (lostEpoch == epoch.epoch()) {
      lostWitnesses.add(witness);
    }
  }

  @Nullable LockId findHighestLock() {
    return highestLock;
  }

  /**
   * Returns the highest update of the frozen epoch that the chain, an offer or a witness proves.
   */
  UpdateId getFloor(Recovery current) {
    return Stream.of(
            current.floor(), highestCertified, highestLock == null ? null : highestLock.update())
        .flatMap(Stream::ofNullable)
        .reduce(
            current.floor(), (first, second) -> second.height() > first.height() ? second : first);
  }

  boolean hasOffer(int holder) {
    return committedHeights.containsKey(holder);
  }

  /** Returns the holders and witnesses without whose answers a recovery selects nothing. */
  List<Integer> listAwaitedNodes(Recovery current) {
    return Stream.concat(
            listAwaitedHolders().stream().filter(holder -> !hasOffer(holder)),
            witnesses.hasReadQuorum()
                ? Stream.empty()
                : witnesses.listAwaitedWitnesses().stream()
                    .filter(
                        witness ->
                            !lostWitnesses.contains(witness)
                                && !current.ignoredNodes().contains(witness)))
        .distinct()
        .toList();
  }

  /** Returns whether a majority of quorum has answered that it lacks the current epoch's start. */
  boolean isBaseMissing(EpochRecord quorum) {
    long baseHeight = getStart().height();
    return quorum.listMembers().stream()
            .filter(member -> committedHeights.getOrDefault(member, baseHeight) < baseHeight)
            .count()
        >= quorum.getThresholds().majority();
  }

  /** Returns the signatures of the members of quorum on selection. */
  List<SignedSelection> listSelections(SelectedBase selection, EpochRecord quorum) {
    return selections.values().stream()
        .filter(
            signed ->
                signed.selection().equals(selection) && quorum.findSeat(signed.member()) != null)
        .toList();
  }
}
