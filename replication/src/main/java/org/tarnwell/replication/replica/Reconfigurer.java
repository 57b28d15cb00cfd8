package org.tarnwell.replication.replica;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Configuration;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SeatAcceptance;
import org.tarnwell.protocol.chain.SignedAcceptance;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerEpochs;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.Lottery;
import org.tarnwell.settlement.PastTakeover;
import org.tarnwell.settlement.SeatDraw;

/**
 * A member's choice of the next configuration, for a takeover or a rotation. Every member draws and
 * invites the newcomers by itself and shares the acceptances, so that honest members converge on
 * one list and the next operator has no say in it.
 */
final class Reconfigurer {
  private static final int MIN_QUORUM_SIZE = 3;
  private static final int SUSPENSION_BLOCKS = 30;

  /** Invitations beyond the open seats, so that dead candidates cost one timeout, not one each. */
  private static final int SPARE_INVITATIONS = 3;

  /** A resigning operator's successors take turns of this length, since one may never accept. */
  private static final int SUCCESSOR_TURN_BLOCKS = 3;

  /**
   * A planned configuration.
   *
   * @param preferred the candidates for its seats, in order
   * @param lastResort used only to reach the minimum size
   */
  private record Plan(
      int operator, List<Integer> preferred, List<Integer> lastResort, @Nullable UpdateId base) {}

  private final EpochSession session;
  private final Replica replica;
  private final NodeContext context;
  private final Map<Integer, Long> invitedAtMicros = new HashMap<>();
  private final Map<Integer, SignedAcceptance> acceptances = new HashMap<>();

  /** Candidates that accepted with two commitments, which would split the endorsements. */
  private final Set<Integer> excluded = new HashSet<>();

  private final Map<Integer, Configuration> endorsed = new HashMap<>();
  private final RotationDelay rotationDelay;
  private int nextEpoch;

  Reconfigurer(EpochSession session) {
    this.session = session;
    this.replica = session.replica;
    this.context = session.context;
    rotationDelay = new RotationDelay(replica, this::endorsePlans);
  }

  void onChainAdvanced() {
    rotationDelay.onChainAdvanced();
    endorsePlans();
  }

  void onTick(boolean isHeartbeat) {
    if (isHeartbeat) {
      endorsed.clear();
    }
    List<Plan> plans = listPlans();
    if (plans.isEmpty()) {
      invitedAtMicros.clear();
      acceptances.clear();
      return;
    }
    if (isHeartbeat) {
      for (int candidate : new TreeSet<>(invitedAtMicros.keySet())) {
        if (!acceptances.containsKey(candidate)) {
          context.sendMessage(candidate, new PeerMessage.Invite(replica.id, nextEpoch));
        }
      }
    }
    plans.forEach(this::endorsePlan);
  }

  void endorsePlans() {
    listPlans().forEach(this::endorsePlan);
  }

  void onAcceptances(List<SignedAcceptance> received) {
    boolean changed = false;
    for (SignedAcceptance signed : received.subList(0, Math.min(received.size(), 7))) {
      SeatAcceptance acceptance = signed.acceptance();
      SignedAcceptance held = acceptances.get(acceptance.operator());
      if (acceptance.ledger() == replica.id
          && acceptance.epoch() == nextEpoch
          && !signed.equals(held)
          && !excluded.contains(acceptance.operator())
          && context.verifySignature(acceptance.operator(), acceptance, signed.signature())) {
        changed = true;
        if (held == null) {
          acceptances.put(acceptance.operator(), signed);
        } else {
          excluded.add(acceptance.operator());
          context.broadcastMessage(
              session.members, new PeerMessage.Accept(replica.id, List.of(held, signed)));
        }
      }
    }
    if (changed) {
      endorsePlans();
    }
  }

  private List<Plan> listPlans() {
    LedgerRecord ledger = replica.getRecord();
    if (ledger.nextEpoch() != nextEpoch) {
      nextEpoch = ledger.nextEpoch();
      invitedAtMicros.clear();
      acceptances.clear();
      excluded.clear();
    }
    if (!session.isMember()
        || session.isClosed()
        || ledger.currentEpoch() != session.epoch
        || session.roster.countAnswers() < session.thresholds.majority()
        || (session.getState().amnesia() && !session.roster.hasRecovered())) {
      return List.of();
    }
    if (session.isFrozen() && !Objects.requireNonNull(session.detector).isFrozenAlone()) {
      return listTakeoverPlans();
    }
    Plan rotation = ledger.pendingEpoch() == 0 ? findRotationPlan(ledger) : null;
    return rotation == null ? List.of() : List.of(rotation);
  }

  private List<Plan> listTakeoverPlans() {
    TakeoverOutcome outcome = session.freezer.findOutcome();
    if (outcome == null || !replica.head.containsUpdate(outcome.base())) {
      return List.of();
    }
    List<Integer> retained = outcome.retainedMembers().stream().filter(this::isEligible).toList();
    List<Plan> plans = new ArrayList<>();
    for (int rank = 0; rank < outcome.ranking().size(); rank++) {
      if (session.freezer.isTurnOpen(outcome, rank)) {
        plans.add(
            createPlan(outcome.ranking().get(rank), retained, outcome.seed(), outcome.base()));
      }
    }
    return plans;
  }

  private @Nullable Plan findRotationPlan(LedgerRecord ledger) {
    FaultDetector detector = Objects.requireNonNull(session.detector);
    PeerMessage.Status operatorStatus = session.roster.findRecentStatus(session.operator);
    List<Integer> retained =
        session.members.stream()
            .filter(member -> isEligible(member) && !detector.isDead(member))
            .toList();
    if (operatorStatus == null
        || (retained.size() >= ledger.quorumSize() && !operatorStatus.resigning())) {
      return null;
    }
    // Only the first invitations wait, so a new block does not interrupt a draw.
    if (invitedAtMicros.isEmpty() && rotationDelay.deferStep()) {
      return null;
    }
    Hash seed = session.getRecord().drawSeed();
    int operator = session.operator;
    if (operatorStatus.resigning()) {
      List<OperatorRecord> successors =
          retained.stream()
              .map(member -> Objects.requireNonNull(context.chain().findOperator(member)))
              .toList();
      List<Integer> ranking = new ArrayList<>(SeatDraw.rankCandidates(seed, successors, Set.of()));
      if (retained.size() < ledger.quorumSize()) {
        // A resignation that nobody accepts must not block the replacement of a member.
        ranking.add(session.operator);
      }
      operator =
          ranking.get(
              Math.floorMod(context.chain().getHeight() / SUCCESSOR_TURN_BLOCKS, ranking.size()));
    }
    return createPlan(operator, retained, seed, null);
  }

  private Plan createPlan(
      int operator, List<Integer> retained, Hash seed, @Nullable UpdateId base) {
    List<Integer> preferred = new ArrayList<>(retained);
    Map<Integer, Integer> suspended = listSuspended();
    Set<Integer> undrawn = new HashSet<>(suspended.keySet());
    undrawn.addAll(session.participants);
    preferred.addAll(SeatDraw.rankCandidates(seed, context.chain().listOperators(), undrawn));
    Set<Integer> others = new LinkedHashSet<>(session.members);
    others.add(session.operator);
    context.chain().listOperators().forEach(record -> others.add(record.id()));
    preferred.forEach(others::remove);
    List<Integer> lastResort = new ArrayList<>(others);
    lastResort.sort(
        Comparator.<Integer, Boolean>comparing(context.duties()::isConvicted)
            .thenComparing(candidate -> suspended.getOrDefault(candidate, 0)));
    if (base == null) {
      // With no other candidate, a member that answers again is better than a smaller quorum.
      lastResort.stream()
          .filter(candidate -> isEligible(candidate) && !suspended.containsKey(candidate))
          .forEach(preferred::add);
      lastResort.removeAll(preferred);
    }
    preferred.remove(Integer.valueOf(operator));
    lastResort.remove(Integer.valueOf(operator));
    return new Plan(operator, preferred, lastResort, base);
  }

  /**
   * Maps each operator that a recent takeover of this ledger has unseated to that epoch. Seating a
   * member that withholds its votes again would stall the ledger again, so even an unstaked one is
   * preferred.
   */
  private Map<Integer, Integer> listSuspended() {
    Map<Integer, Integer> suspended = new HashMap<>();
    TakeoverOutcome outcome = session.isFrozen() ? session.freezer.findOutcome() : null;
    if (outcome != null) {
      session.members.forEach(member -> suspended.put(member, session.epoch));
      outcome.retainedMembers().forEach(suspended::remove);
    }
    long oldestHeight = context.chain().getHeight() - SUSPENSION_BLOCKS;
    for (PastTakeover takeover :
        PastTakeover.listTakeovers(context.chain(), session.getRecord(), oldestHeight)) {
      for (Seat seat : takeover.frozen().members()) {
        if (!LedgerEpochs.isParticipant(takeover.successor(), seat.operator())) {
          suspended.putIfAbsent(seat.operator(), takeover.frozen().epoch());
        }
      }
    }
    return suspended;
  }

  private boolean isEligible(int operator) {
    OperatorRecord record = context.chain().findOperator(operator);
    return record != null && record.isEligible();
  }

  private void endorsePlan(Plan plan) {
    List<SignedAcceptance> seats = new ArrayList<>();
    if (!fillSeats(seats, plan.preferred(), replica.getRecord().quorumSize())
        || !fillSeats(seats, plan.lastResort(), MIN_QUORUM_SIZE)
        || seats.size() < MIN_QUORUM_SIZE) {
      return;
    }
    if (seats.size() % 2 == 0) {
      seats.removeLast();
    }
    seats.sort(Comparator.comparingInt(seat -> seat.acceptance().operator()));
    if (plan.base() == null && plan.operator() == session.operator && isQuorumUnchanged(seats)) {
      return;
    }
    Configuration configuration =
        new Configuration(
            replica.id, session.epoch, nextEpoch, plan.operator(), seats, plan.base());
    if (!configuration.equals(endorsed.put(plan.operator(), configuration))) {
      Signature signature = context.signRecord(configuration);
      context.broadcastMessage(
          session.participants, new PeerMessage.Endorse(replica.id, configuration, signature));
      session.onOwnEndorsement(configuration, signature);
    }
  }

  /** Returns whether seats are the current members, none of which needs a new epoch to vote. */
  private boolean isQuorumUnchanged(List<SignedAcceptance> seats) {
    return seats.stream().map(seat -> seat.acceptance().operator()).toList().equals(session.members)
        && !session.getState().amnesia()
        && session.members.stream()
            .filter(member -> member != context.self())
            .map(session.roster::findRecentStatus)
            .noneMatch(status -> status != null && (status.amnesia() || !status.ready()));
  }

  /** Fills seats up to size in order. Returns false while a candidate may still answer in time. */
  private boolean fillSeats(List<SignedAcceptance> seats, List<Integer> candidates, int size) {
    int awaitedCount = 0;
    long now = context.getTimeMicros();
    for (int candidate : candidates) {
      int limit = awaitedCount == 0 ? size : size + SPARE_INVITATIONS;
      if (seats.size() + awaitedCount >= limit) {
        break;
      }
      if (excluded.contains(candidate)) {
        continue;
      }
      if (candidate == context.self()) {
        acceptances.computeIfAbsent(
            candidate,
            self -> Lottery.acceptSeat(context.settings().signer(), self, replica.id, nextEpoch));
      }
      SignedAcceptance acceptance = acceptances.get(candidate);
      if (acceptance != null) {
        seats.add(acceptance);
        continue;
      }
      Long invitedAt = invitedAtMicros.putIfAbsent(candidate, now);
      if (invitedAt == null) {
        context.sendMessage(candidate, new PeerMessage.Invite(replica.id, nextEpoch));
      }
      if (invitedAt == null || now - invitedAt < context.getTickMicros()) {
        awaitedCount++;
      }
    }
    return awaitedCount == 0;
  }
}
