package org.tarnwell.replication.takeover;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EndorsedBase;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.WitnessSet;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.consensus.SigningRules;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.LockId;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.sync.BranchFetcher;
import org.tarnwell.replication.witness.WitnessReader;
import org.tarnwell.settlement.ReportedChain;

/**
 * Takes a frozen epoch from its reports to an endorsed base (docs/protocol-freeze.md): reads the
 * witnesses, selects, fetches, endorses, and collects the members' endorsements. Nothing is stored.
 * Every base that a member may select holds every commit, so it may endorse several.
 */
final class BaseEndorser {
  private final NodeContext context;
  private final LedgerHead log;
  private final SigningRules rules;
  private final ReportPool reports;
  private final WitnessReader witnesses;
  private final BranchFetcher fetcher;
  private final Thresholds thresholds;

  /** Each member's newest verified endorsement. */
  private final Map<Integer, PeerMessage.Endorse> endorsements = new TreeMap<>();

  /** The highest lock that this node has read from the witnesses, or that a member has relayed. */
  private @Nullable LockId witnessedLock;

  private @Nullable ReportedChain selection;

  /** The last base that this node has endorsed, or will endorse after the sync. */
  private @Nullable UpdateId ownBase;

  private @Nullable EndorsedBase endorsedBase;
  private boolean hasStartedRead;

  BaseEndorser(
      NodeContext context,
      LedgerHead log,
      SigningRules rules,
      ReportPool reports,
      WitnessReader witnesses,
      BranchFetcher fetcher) {
    this.context = context;
    this.log = log;
    this.rules = rules;
    this.reports = reports;
    this.witnesses = witnesses;
    this.fetcher = fetcher;
    thresholds = rules.getRecord().getThresholds();
  }

  @Nullable EndorsedBase findEndorsedBase() {
    return endorsedBase;
  }

  /** A pending epoch has no start to select from. */
  boolean isSelecting() {
    EpochRecord record = rules.getRecord();
    return rules.isMember()
        && rules.isFrozen()
        && !rules.isClosed()
        && record.state() != EpochRecord.State.REGISTERED
        && log.getEpochs().findFinalUpdate(record) == null;
  }

  /** Takes the next step that the event has made possible. */
  void advanceEndorsement() {
    if (!isSelecting()) {
      return;
    }
    if (!hasStartedRead) {
      readWitnesses();
    }
    LockId read = witnesses.findHighestLock();
    if (read != null && isHigherLock(read)) {
      witnessedLock = read;
      relayWitnessedLock();
    }
    ReportedChain next = selectBase();
    if (next != null && !next.equals(selection)) {
      fetcher.fetchSelection(next, getEpoch(), listSupporters(next.getHead(getEpoch())));
    }
    selection = next;
    if (next != null) {
      endorseIfChecked(next);
    }
  }

  private int getEpoch() {
    return rules.getRecord().epoch();
  }

  private UpdateId getStart() {
    return Objects.requireNonNull(rules.getRecord().start());
  }

  private int countIntactReports() {
    return (int) reports.listReporters().stream().filter(reports::hasIntactReport).count();
  }

  private boolean needsWitnesses() {
    return countIntactReports() >= thresholds.majority()
        && !BaseSelector.hasEnoughReports(
            thresholds, countIntactReports(), witnesses.hasReadQuorum());
  }

  private void readWitnesses() {
    if (needsWitnesses()) {
      hasStartedRead = true;
      witnesses.requestLocks(
          rules.getRecord().state() == EpochRecord.State.FROZEN
              ? List.of()
              : reports.listReports().subList(0, thresholds.majority()));
    }
  }

  private @Nullable ReportedChain selectBase() {
    int reportCount = countIntactReports();
    if (!BaseSelector.hasEnoughReports(thresholds, reportCount, witnesses.hasReadQuorum())) {
      return null;
    }
    Header proven = findProvenHeader();
    WitnessSet witnessSet = context.chain().findWitnessSet(log.getLedgerId(), getEpoch());
    if (reportCount < thresholds.memberCount()
        && BaseSelector.needsEveryReport(
            thresholds,
            rules.getRecord().registeredAt(),
            witnessSet == null ? Long.MAX_VALUE : witnessSet.assignedAt(),
            proven == null ? 0 : proven.chainHeight())) {
      return null;
    }
    UpdateId proof = proven == null ? getStart() : proven.computeId();
    if (witnessedLock != null && witnessedLock.update().height() > proof.height()) {
      proof = witnessedLock.update();
    }
    return BaseSelector.selectBase(
        thresholds, getEpoch(), proof, List.copyOf(reports.listIntactChains(getStart()).values()));
  }

  /** Returns the header of the highest lock or certificate, which only a witness omits. */
  private @Nullable Header findProvenHeader() {
    return Stream.concat(
            Stream.ofNullable(rules.getState().proof()),
            reports.listAllReports().stream()
                .flatMap(signed -> Stream.ofNullable(signed.report().proof())))
        .map(QuorumProof::header)
        .reduce((first, second) -> second.height() > first.height() ? second : first)
        .orElse(null);
  }

  private List<Integer> listSupporters(UpdateId update) {
    return reports.listIntactChains(getStart()).entrySet().stream()
        .filter(entry -> entry.getValue().containsUpdate(update))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether the endorsement awaits the deferred signature checks of the log. */
  boolean needsChecks() {
    return isSelecting()
        && selection != null
        && !selection.hashes().isEmpty()
        && log.getCheckedHeight() < Math.min(log.getHeight(), selection.getHeadHeight());
  }

  private void endorseIfChecked(ReportedChain selected) {
    UpdateId base = selected.getHead(getEpoch());
    if (base.equals(ownBase) || (!selected.hashes().isEmpty() && !hasCheckedChain(selected))) {
      return;
    }
    Header header = findHeader(base);
    if (header != null || base.equals(getStart())) {
      ownBase = base;
      Endorsement endorsement = Endorsement.createEndorsement(rules.getRecord(), header);
      // This node may be the only honest holder of the updates above the proof.
      context.host().syncStore(() -> publishEndorsement(endorsement));
    }
  }

  /**
   * Returns whether the log holds every update of selected, with all checks done. Its head alone
   * proves nothing: a dishonest report can list an update of a fork after a committed one.
   */
  private boolean hasCheckedChain(ReportedChain selected) {
    return log.containsUpdate(selected.proven())
        && log.getCheckedHeight() >= selected.getHeadHeight()
        && LongStream.rangeClosed(selected.proven().height() + 1, selected.getHeadHeight())
            .mapToObj(log::findId)
            .allMatch(own -> own != null && selected.containsUpdate(own));
  }

  private @Nullable Header findHeader(UpdateId update) {
    return Stream.of(
            findProvenHeader(), log.findHeader(update.height()), fetcher.findHeader(update))
        .filter(header -> header != null && header.computeId().equals(update))
        .findFirst()
        .orElse(null);
  }

  private void publishEndorsement(Endorsement endorsement) {
    if (rules.isClosed()) {
      return;
    }
    context
        .host()
        .logEvent(
            "endorsement",
            log.getLedgerId(),
            "epoch=" + getEpoch() + " height=" + endorsement.base().height());
    PeerMessage.Endorse message =
        new PeerMessage.Endorse(log.getLedgerId(), endorsement, context.signRecord(endorsement));
    context.broadcastMessage(rules.listParticipants(), message);
    addEndorsement(context.self(), message);
  }

  void onEndorsement(int member, PeerMessage.Endorse message) {
    Endorsement endorsement = message.endorsement();
    if (endorsement.ledger() == log.getLedgerId()
        && rules.getRecord().findSeat(member) != null
        && !message.equals(endorsements.get(member))
        && context.verifySignature(member, endorsement, message.signature())) {
      addEndorsement(member, message);
    }
  }

  private void addEndorsement(int member, PeerMessage.Endorse message) {
    endorsements.put(member, message);
    List<NodeSignature> signatures =
        endorsements.entrySet().stream()
            .filter(entry -> entry.getValue().endorsement().equals(message.endorsement()))
            .map(entry -> new NodeSignature(entry.getKey(), entry.getValue().signature()))
            .toList();
    if (endorsedBase == null && signatures.size() >= thresholds.majority()) {
      endorsedBase = new EndorsedBase(message.endorsement(), signatures);
    }
  }

  void onRelayedLock(LockId lock) {
    if (isHigherLock(lock) && lock.isValid(rules.getRecord(), context.settings().verifier())) {
      witnessedLock = lock;
    }
  }

  private boolean isHigherLock(LockId lock) {
    return lock.update().height() > rules.getProofHeight()
        && (witnessedLock == null || lock.update().height() > witnessedLock.update().height());
  }

  private void relayWitnessedLock() {
    if (witnessedLock != null && witnessedLock.update().height() > rules.getProofHeight()) {
      context.broadcastMessage(
          rules.getRecord().listMembers(),
          new PeerMessage.RelayLock(log.getLedgerId(), witnessedLock));
    }
  }

  /** Repeats what the other members need to reach the same base. */
  void onTick(boolean isHeartbeat) {
    if (!isSelecting()) {
      return;
    }
    readWitnesses();
    if (!isHeartbeat) {
      return;
    }
    relayWitnessedLock();
    QuorumProof proof = rules.getState().proof();
    if (proof != null) {
      context.broadcastMessage(
          rules.getRecord().listMembers(), new PeerMessage.Certified(log.getLedgerId(), proof));
    }
    PeerMessage.Endorse own = endorsements.get(context.self());
    if (own != null) {
      context.broadcastMessage(rules.listParticipants(), own);
    }
  }

  /** Returns the members whose intact report, or else whose endorsement, would end the freeze. */
  List<Integer> listAwaitedMembers() {
    if (!isSelecting() || endorsedBase != null) {
      return List.of();
    }
    UpdateId base = selection == null ? null : selection.getHead(getEpoch());
    boolean isEndorsable = base != null && base.equals(ownBase);
    return rules.getRecord().listMembers().stream()
        .filter(
            member -> {
              PeerMessage.Endorse held = endorsements.get(member);
              return isEndorsable
                  ? held == null || !held.endorsement().base().equals(base)
                  : !reports.hasIntactReport(member);
            })
        .toList();
  }

  List<Integer> listAwaitedWitnesses() {
    return isSelecting() && endorsedBase == null && needsWitnesses()
        ? witnesses.listAwaitedWitnesses()
        : List.of();
  }
}
