package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SeatAcceptance;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.UpdateId;

/** Opens ledgers, and draws their first quorum until every member has accepted. */
final class Formation {
  static final int ACCEPTANCE_BLOCKS = 3;

  private final ChainState state;
  private final SignatureCache signatures;
  private final Stakes stakes;
  private final Signer chainSigner;

  Formation(ChainState state, SignatureCache signatures, Stakes stakes, Signer chainSigner) {
    this.state = state;
    this.signatures = signatures;
    this.stakes = stakes;
    this.chainSigner = chainSigner;
  }

  Runnable prepareOpenLedger(PublicKey account, AccountOrder.OpenLedger opening) {
    OperatorRecord operator = state.findOperatorByKey(account);
    if (operator == null || operator.convicted()) {
      throw new RefusedException(
          "account=" + account + " must be a registered operator without a conviction");
    }
    long stakeAmount = state.parameters.stakeAmount();
    if (!SeatDraw.isValidQuorumSize(opening.quorumSize())
        || opening.fee() < 0
        || opening.minimumHeadroom() < 0
        || opening.liquidity() < opening.minimumHeadroom()
        || opening.liquidity() > Long.MAX_VALUE - stakeAmount) {
      throw new RefusedException(
          "expected quorumSize 3, 5 or 7, fee >= 0 and 0 <= minimumHeadroom <= liquidity: "
              + opening);
    }
    state.requireBalance(account, stakeAmount + opening.liquidity());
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
    return () -> openLedger(operator, opening, memberCount);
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
            origin);
    state.ledgers.add(ledger);
    List<Seat> members =
        rankCandidates(id, Set.of(operator.id())).stream()
            .limit(memberCount)
            .sorted()
            .map(this::createSeat)
            .toList();
    EpochRecord epoch =
        new EpochRecord(
            id,
            1,
            operator.id(),
            operator.key(),
            members,
            EpochRecord.State.FORMING,
            0,
            0,
            Lottery.drawRandomness(chainSigner, id, 1, 0),
            origin,
            null);
    state.putEpoch(epoch);
    ledger.timerStartedAt = state.getNextHeight();
    ledger.stake = stakes.postStake(epoch, state.parameters.stakeAmount());
    state.adjustBalance(operator.key(), -opening.liquidity());
    state.addVaultEvent(
        new VaultEvent(
            id, VaultEvent.Kind.ADD_LIQUIDITY, opening.liquidity(), operator.key(), null));
  }

  @Nullable Effect prepareAcceptSeat(Transaction.AcceptSeat transaction) {
    SeatAcceptance acceptance = transaction.acceptance().acceptance();
    EpochRecord epoch = state.requireEpoch(acceptance.ledger(), acceptance.epoch());
    Seat seat = epoch.findSeat(acceptance.operator());
    if (seat == null || acceptance.commitment().equals(Hash.ZERO)) {
      throw new RefusedException(
          "operator="
              + acceptance.operator()
              + " needs a seat in ledger="
              + epoch.ledger()
              + " and a non-zero commitment");
    }
    if (epoch.state() != EpochRecord.State.FORMING || hasAccepted(seat)) {
      return null;
    }
    signatures.requireValid(seat.key(), acceptance, transaction.acceptance().signature());
    Seat accepted = new Seat(seat.operator(), seat.key(), acceptance.commitment());
    // A forming ledger holds no payments yet, so it follows every rotation.
    return new Effect(
        Priority.ROTATION,
        Long.MIN_VALUE,
        epoch.ledger(),
        () -> true,
        () ->
            putMembers(
                epoch,
                epoch.members().stream()
                    .map(other -> other.equals(seat) ? accepted : other)
                    .toList()));
  }

  /** Replaces the members that have not accepted in time, as far as candidates exist. */
  void redrawExpiredSeats(LedgerState ledger) {
    EpochRecord epoch = ledger.getCurrentEpoch();
    if (epoch.state() != EpochRecord.State.FORMING
        || state.getNextHeight() < ledger.timerStartedAt + ACCEPTANCE_BLOCKS) {
      return;
    }
    ledger.timerStartedAt = state.getNextHeight();
    Set<Integer> excluded = new HashSet<>(List.of(epoch.operator()));
    epoch.members().forEach(seat -> excluded.add(seat.operator()));
    // Unresponsive operators hold no seats and so are the least loaded; load must not order a
    // redraw.
    Iterator<Integer> candidates =
        Lottery.shuffleOperators(computeDrawSeed(ledger.id), rankCandidates(ledger.id, excluded))
            .iterator();
    List<Seat> members = new ArrayList<>();
    for (Seat seat : epoch.members()) {
      members.add(
          hasAccepted(seat) || !candidates.hasNext() ? seat : createSeat(candidates.next()));
    }
    members.sort(Comparator.comparingInt(Seat::operator));
    if (!members.equals(epoch.members())) {
      putMembers(epoch, List.copyOf(members));
    }
  }

  private void putMembers(EpochRecord epoch, List<Seat> members) {
    boolean isComplete = members.stream().allMatch(Formation::hasAccepted);
    state.putEpoch(
        new EpochRecord(
            epoch.ledger(),
            epoch.epoch(),
            epoch.operator(),
            epoch.operatorKey(),
            members,
            isComplete ? EpochRecord.State.ACTIVE : EpochRecord.State.FORMING,
            isComplete ? state.getNextHeight() : 0,
            0,
            epoch.drawSeed(),
            epoch.start(),
            null));
    if (isComplete) {
      state.ledgers.get(epoch.ledger()).timerStartedAt = 0;
    }
  }

  private List<Integer> rankCandidates(int ledger, Set<Integer> excluded) {
    return SeatDraw.rankCandidates(computeDrawSeed(ledger), state.operators, excluded);
  }

  private Hash computeDrawSeed(int ledger) {
    return Lottery.drawRandomness(chainSigner, ledger, 1, state.getNextHeight());
  }

  private Seat createSeat(int operator) {
    return new Seat(operator, state.operators.get(operator).key(), Hash.ZERO);
  }

  private static boolean hasAccepted(Seat seat) {
    return !seat.commitment().equals(Hash.ZERO);
  }
}
