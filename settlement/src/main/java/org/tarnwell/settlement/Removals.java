package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.MemberPresence;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Removal;
import org.tarnwell.protocol.chain.Transaction;

/** Removes a member that a majority reports as absent, unless it proves its presence in time. */
final class Removals {
  static final int WAIT_BLOCKS = 3;

  /** Includes the 3 blocks for which members wait before they accuse one of absence. */
  static final int MISSING_VOTES_WAIT_BLOCKS = 3 + WAIT_BLOCKS;

  /** How long after its presence no accusation starts a member's removal, to save block space. */
  static final int COOLDOWN_BLOCKS = 6;

  private final ChainState state;
  private final SignatureCache signatures;

  Removals(ChainState state, SignatureCache signatures) {
    this.state = state;
    this.signatures = signatures;
  }

  /** Returns the effect of a majority's accusation of absence, or null if it has none. */
  @Nullable Effect prepareRemoval(LedgerState ledger, int member) {
    if (!isAccusable(ledger, member)) {
      return null;
    }
    return Effect.createEffect(
        Priority.ROTATION, ledger.removals.size(), () -> applyAccusation(ledger, member));
  }

  /**
   * One presence cancels all of a member's removals, so one accusation starts them all, and a dead
   * operator costs one slot in place of one per seat. A freeze or a formation has its own timers.
   */
  private void applyAccusation(LedgerState accuser, int member) {
    requestRemoval(accuser, member);
    if (state.requiresEndorsements()) {
      state.ledgers.stream()
          .filter(ledger -> !ledger.isForming() && !ledger.isFrozen())
          .forEach(ledger -> requestRemoval(ledger, member));
    }
  }

  /**
   * Returns the effect of a majority's MISSING_VOTES, or null if it has none. It publishes the
   * other members' removals before a freeze would, so that the freeze can end in its first block.
   */
  @Nullable Effect prepareMissingVotes(LedgerState ledger, Set<Integer> accusers) {
    List<Integer> missingMembers =
        ledger.getCurrentEpoch().listMembers().stream()
            .filter(member -> !accusers.contains(member) && isAccusable(ledger, member))
            .toList();
    if (!state.hasFormatFiveRules() || ledger.isFrozen() || missingMembers.isEmpty()) {
      return null;
    }
    return Effect.createEffect(
        Priority.DEADLINE,
        0,
        () ->
            missingMembers.forEach(
                member -> requestRemoval(ledger, member, MISSING_VOTES_WAIT_BLOCKS)));
  }

  void requestRemoval(LedgerState ledger, int member) {
    requestRemoval(ledger, member, WAIT_BLOCKS);
  }

  /** A pending removal keeps its request height, and gets the earlier of the two deadlines. */
  private void requestRemoval(LedgerState ledger, int member, int waitBlocks) {
    long height = state.getNextHeight();
    Removal pending = ledger.removals.get(member);
    if (pending == null ? isRemovable(ledger, member) : pending.deadline() > height + waitBlocks) {
      long requestedAt = pending == null ? height : pending.requestedAt();
      ledger.removals.put(member, new Removal(member, requestedAt, height + waitBlocks));
    }
  }

  private boolean isAccusable(LedgerState ledger, int member) {
    Long presentAt = state.presences.get(member);
    return isRemovable(ledger, member)
        && (presentAt == null || state.getNextHeight() > presentAt + COOLDOWN_BLOCKS);
  }

  private boolean isRemovable(LedgerState ledger, int member) {
    return ledger.seats.contains(member)
        && !ledger.removals.containsKey(member)
        && !state.isConvicted(member)
        && !(ledger.vacatedSeats.contains(member) && state.absences.containsKey(member));
  }

  @Nullable Effect preparePresence(Transaction.ProvePresence transaction) {
    MemberPresence presence = transaction.presence();
    OperatorRecord operator = state.requireOperator(presence.operator());
    if (presence.chainHeight() > state.getHeight()) {
      throw new RefusedException(
          "presence has chainHeight="
              + presence.chainHeight()
              + " above height="
              + state.getHeight());
    }
    List<Integer> ledgers = new ArrayList<>();
    for (LedgerState ledger : state.ledgers) {
      Removal removal = ledger.removals.get(operator.id());
      if (removal != null && removal.requestedAt() <= presence.chainHeight()) {
        ledgers.add(ledger.id);
      }
    }
    Long absentAt = state.absences.get(operator.id());
    boolean endsAbsence = absentAt != null && absentAt <= presence.chainHeight();
    if (ledgers.isEmpty() && !endsAbsence) {
      return prepareStandby(operator, transaction);
    }
    signatures.requireValid(operator.key(), presence, transaction.signature());
    return Effect.createDeferring(
        Priority.DEADLINE,
        ledgers,
        () -> {
          state.presences.put(operator.id(), state.getNextHeight());
          ledgers.forEach(id -> state.ledgers.get(id).removals.remove(operator.id()));
          if (endsAbsence) {
            state.absences.remove(operator.id());
            if (!operator.convicted()) {
              state.lostOperators.remove(operator.id());
            }
            state.putOperator(operator.withStanding(operator.convicted(), false));
            Seats.restoreAbsentSeats(state, operator.id());
          }
        });
  }

  /** A recent presence that cancels nothing is an offer to take a seat that has no candidate. */
  private @Nullable Effect prepareStandby(
      OperatorRecord operator, Transaction.ProvePresence transaction) {
    if (transaction.presence().chainHeight() + WAIT_BLOCKS < state.getNextHeight()
        || state.blockStandbys.contains(operator.id())
        || state.ledgers.stream()
            .noneMatch(ledger -> Seats.canStandBy(state, ledger, operator.id()))) {
      return null;
    }
    signatures.requireValid(operator.key(), transaction.presence(), transaction.signature());
    return Effect.createEffect(Priority.ROTATION, 0, () -> state.blockStandbys.add(operator.id()));
  }

  /** Vacates the seats whose wait has ended, and those of earlyRemovals; runs at a block's end. */
  void expireRemovals(LedgerState ledger, List<Removal> earlyRemovals) {
    for (Removal removal : List.copyOf(ledger.removals.values())) {
      if (state.getNextHeight() >= removal.deadline() || earlyRemovals.contains(removal)) {
        OperatorRecord member = state.operators.get(removal.member());
        ledger.removals.remove(member.id());
        Seats.vacateAbsentSeat(state, ledger, member.id());
        state.absences.putIfAbsent(member.id(), state.getNextHeight());
        state.putOperator(member.withStanding(member.convicted(), true));
      }
    }
  }
}
