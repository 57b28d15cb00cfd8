package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SeatAcceptance;
import org.tarnwell.protocol.chain.SignedAcceptance;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.UpdateId;

/** Opens ledgers, and records the members' lottery commitments, which a first epoch waits for. */
final class Formation {
  static final int ACCEPTANCE_BLOCKS = 3;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Stakes stakes;
  private final SeatDraw draw;

  Formation(ChainState state, SignatureCache signatures, Stakes stakes, SeatDraw draw) {
    this.state = state;
    this.signatures = signatures;
    this.stakes = stakes;
    this.draw = draw;
  }

  Runnable prepareOpenLedger(PublicKey account, AccountOrder.OpenLedger opening) {
    OperatorRecord operator = state.findOperatorByKey(account);
    if (operator == null || operator.convicted() || !operator.getAccountKey().equals(account)) {
      throw new RefusedException(
          "account=" + account + " must be a registered operator's account without a conviction");
    }
    long stakeAmount = state.parameters.stakeAmount();
    long openingFee = state.getNetworkParameters().openingFee();
    if (!SeatDraw.isValidQuorumSize(opening.quorumSize())
        || opening.fee() < 0
        || opening.minimumHeadroom() < 0
        || opening.liquidity() < opening.minimumHeadroom()) {
      throw new RefusedException(
          "expected quorumSize 3, 5 or 7, fee >= 0 and 0 <= minimumHeadroom <= liquidity: "
              + opening);
    }
    long balance = state.getAccount(account).balance();
    if (balance < stakeAmount
        || balance - stakeAmount < openingFee
        || balance - stakeAmount - openingFee < opening.liquidity()) {
      throw new RefusedException(
          "stake=%d, openingFee=%d and liquidity=%d exceed balance=%d of account=%s"
              .formatted(stakeAmount, openingFee, opening.liquidity(), balance, account));
    }
    int candidateCount =
        (int)
            state.operators.stream()
                .filter(other -> other.isEligible() && other.id() != operator.id())
                .count();
    if (candidateCount < 3) {
      throw new RefusedException(
          "candidateCount=" + candidateCount + " is below the minimum quorum size 3");
    }
    int memberCount =
        Math.min(
            opening.quorumSize(), candidateCount % 2 == 1 ? candidateCount : candidateCount - 1);
    return () -> {
      state.burnFee(account, openingFee);
      openLedger(operator, opening, memberCount);
    };
  }

  private void openLedger(
      OperatorRecord operator, AccountOrder.OpenLedger opening, int memberCount) {
    int id = state.ledgers.size();
    UpdateId origin = UpdateId.createOrigin(id);
    LedgerState ledger =
        new LedgerState(
            new LedgerRecord(
                id,
                opening.fee(),
                opening.minimumHeadroom(),
                opening.quorumSize(),
                state.getNextHeight(),
                1,
                0,
                2,
                0,
                new Vault(opening.liquidity(), 0, 0, 0, 0),
                null),
            origin,
            state.archive);
    state.ledgers.add(ledger);
    ledger.seats =
        draw.drawOperators(ledger, List.of(operator.id()), memberCount).stream().sorted().toList();
    state.putEpoch(
        new EpochRecord(
            id,
            1,
            operator.id(),
            operator.key(),
            ledger.seats.stream().map(state::createSeat).toList(),
            EpochRecord.State.FORMING,
            0,
            0,
            Hash.ZERO,
            origin,
            null,
            operator.account(),
            0));
    ledger.timerStartedAt = state.getNextHeight();
    ledger.stake = stakes.postStake(id, 1, operator.id(), state.parameters.stakeAmount());
    state.adjustBalance(operator.getAccountKey(), -opening.liquidity());
    state.addVaultEvent(
        new VaultEvent(
            id,
            VaultEvent.Kind.ADD_LIQUIDITY,
            opening.liquidity(),
            operator.getAccountKey(),
            null));
  }

  @Nullable Effect prepareAcceptSeats(Transaction.AcceptSeats transaction) {
    if (transaction.acceptances().isEmpty()) {
      throw new RefusedException("expected at least one acceptance");
    }
    SeatAcceptance first = transaction.acceptances().getFirst().acceptance();
    EpochRecord epoch = state.requireEpoch(first.ledger(), first.epoch());
    if (epoch.stoppedAt() != 0) {
      return null;
    }
    Map<Integer, Hash> commitments = new HashMap<>();
    for (SignedAcceptance signed : transaction.acceptances()) {
      SeatAcceptance acceptance = signed.acceptance();
      Seat seat = epoch.findSeat(acceptance.operator());
      if (seat == null
          || acceptance.ledger() != epoch.ledger()
          || acceptance.epoch() != epoch.epoch()
          || acceptance.commitment().equals(Hash.ZERO)
          || commitments.put(seat.operator(), acceptance.commitment()) != null) {
        throw new RefusedException(
            "expected one non-zero commitment per member of one epoch: " + acceptance);
      }
      signatures.requireValid(seat.key(), acceptance, signed.signature());
    }
    List<Seat> members =
        epoch.members().stream()
            .map(
                seat ->
                    seat.hasCommitment()
                        ? seat
                        : new Seat(
                            seat.operator(),
                            seat.key(),
                            commitments.getOrDefault(seat.operator(), Hash.ZERO)))
            .toList();
    if (members.equals(epoch.members())) {
      // No block of an earlier release holds a repeat, so each of them replays as before.
      return canFormWithMajority(epoch)
          ? Effect.createDeferring(
              Priority.ROTATION, epoch.ledger(), () -> putMembers(epoch, members, true))
          : null;
    }
    Runnable action =
        () -> putMembers(epoch, members, members.stream().allMatch(Seat::hasCommitment));
    return epoch.state() == EpochRecord.State.FORMING
        ? Effect.createDeferring(Priority.ROTATION, epoch.ledger(), action)
        : Effect.createEffect(Priority.COMMITMENT, 0, action);
  }

  /**
   * Returns whether a first epoch waits only for a minority that no candidate can replace. A
   * majority can freeze it, so the rules for absent members then apply as in any other epoch.
   */
  private boolean canFormWithMajority(EpochRecord epoch) {
    LedgerState ledger = state.requireLedger(epoch.ledger());
    return epoch.state() == EpochRecord.State.FORMING
        && state.getNextHeight() >= ledger.published.createdAt() + ACCEPTANCE_BLOCKS
        && epoch.members().stream().filter(Seat::hasCommitment).count()
            >= epoch.getThresholds().majority()
        && state.operators.stream()
            .noneMatch(
                other -> other.isEligible() && !epoch.listParticipants().contains(other.id()));
  }

  /** Replaces the members of a first epoch that have not accepted, as far as candidates exist. */
  void redrawExpiredSeats(LedgerState ledger) {
    if (!ledger.isForming() || state.getNextHeight() < ledger.timerStartedAt + ACCEPTANCE_BLOCKS) {
      return;
    }
    ledger.timerStartedAt = state.getNextHeight();
    EpochRecord epoch = ledger.getCurrentEpoch();
    Iterator<Integer> candidates =
        draw.drawOperators(ledger, epoch.listParticipants(), epoch.members().size()).iterator();
    List<Seat> members = new ArrayList<>();
    for (Seat seat : epoch.members()) {
      members.add(
          seat.hasCommitment() || !candidates.hasNext()
              ? seat
              : state.createSeat(candidates.next()));
    }
    members.sort(Comparator.comparingInt(Seat::operator));
    if (!members.equals(epoch.members())) {
      putMembers(epoch, List.copyOf(members), false);
      ledger.seats = ledger.getCurrentEpoch().listMembers();
      ledger.vacatedSeats.retainAll(ledger.seats);
      ledger.absentSeats.retainAll(ledger.seats);
    }
  }

  private void putMembers(EpochRecord epoch, List<Seat> members, boolean isAccepted) {
    boolean isFormed = epoch.state() == EpochRecord.State.FORMING && isAccepted;
    state.putEpoch(
        new EpochRecord(
            epoch.ledger(),
            epoch.epoch(),
            epoch.operator(),
            epoch.operatorKey(),
            members,
            isFormed ? EpochRecord.State.ACTIVE : epoch.state(),
            isFormed ? state.getNextHeight() : epoch.registeredAt(),
            0,
            epoch.drawSeed(),
            epoch.start(),
            null,
            epoch.operatorAccount(),
            0));
    if (isFormed) {
      state.ledgers.get(epoch.ledger()).timerStartedAt = 0;
    }
  }
}
