package org.tarnwell.replication.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.MemberPresence;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Presence;
import org.tarnwell.protocol.chain.RevealedSecret;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.chain.Succession;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.settlement.Lottery;

/**
 * The transactions that a node derives from the chain's records alone. Each is repeated with every
 * block until the records show its effect, so none needs durable state.
 */
public final class TransactionSubmitter {
  private static final int CONVICTION_RETRY_BLOCKS = 100;

  /**
   * The number of ledgers from which a node passes its turn. It bounds the stake that others can
   * make it post by opening ledgers and abandoning them.
   */
  private static final int MAX_LEDGERS_BY_CONSENT = 3;

  /** The same bound for the ledger of a deposed operator, once every ranked member has passed. */
  private static final int MAX_LEDGERS_AS_LAST_RESORT = 8;

  /**
   * The balance, in stakes per operated ledger, with which a node exceeds that bound. Half of it
   * remains if every ledger takes a stake and its whole liquidity budget.
   */
  private static final int RESERVE_STAKES_PER_LEDGER =
      2 * (1 + LiquidityManager.INHERITED_BUDGET_STAKES);

  /** How long after the last turn such a node leaves the ledger to members below the bound. */
  private static final int RESERVE_DELAY_BLOCKS = 2;

  private record Conviction(Transaction evidence, long firstHeight) {}

  private final Signer signer;
  private final NodeHost host;
  private final ChainView chain;
  private final ResignationSearch resignations;
  private final Map<Integer, Conviction> convictions = new TreeMap<>();
  private final List<Transaction.Redeem> redemptions = new ArrayList<>();
  private IntPredicate hasCapacity = _ -> true;
  private BooleanSupplier canHoldSeats = () -> true;

  public TransactionSubmitter(NodeSettings settings, NodeHost host, ChainView chain) {
    this.signer = settings.signer();
    this.host = host;
    this.chain = chain;
    resignations = new ResignationSearch(chain, host);
  }

  /** Sets the check of whether this node can operate a ledger; if it cannot, it passes its turn. */
  public void setCapacityCheck(IntPredicate check) {
    hasCapacity = check;
  }

  /** Sets the check without which this node claims no seat, so that the chain redraws them. */
  public void setSeatCheck(BooleanSupplier check) {
    canHoldSeats = check;
  }

  /** Submits verified evidence against an operator until the chain shows the conviction. */
  public void submitEvidence(int operator, Transaction evidence) {
    if (!isEvidenceSubmitted(operator)) {
      convictions.put(operator, new Conviction(evidence, chain.getHeight()));
      host.submitTransaction(evidence);
    }
  }

  public boolean isEvidenceSubmitted(int operator) {
    return isConvicted(operator) || convictions.containsKey(operator);
  }

  public boolean isConvicted(int operator) {
    OperatorRecord record = chain.findOperator(operator);
    return record != null && record.convicted();
  }

  /** Submits what is still outstanding. Called once per block. */
  public void submitOutstanding(int self) {
    redemptions.clear();
    convictions
        .entrySet()
        .removeIf(
            entry ->
                isConvicted(entry.getKey())
                    || chain.getHeight()
                        > entry.getValue().firstHeight() + CONVICTION_RETRY_BLOCKS);
    convictions.values().forEach(conviction -> host.submitTransaction(conviction.evidence()));
    OperatorRecord operator = chain.findOperator(self);
    if (operator == null || operator.convicted()) {
      return;
    }
    boolean isUnstaked = operator.stakedLedgerCount() == 0 && !chain.hasResigned(self);
    boolean isStandby =
        isUnstaked && chain.listLedgers().stream().anyMatch(ledger -> needsStandby(ledger, self));
    if (isStandby || (isUnstaked && operator.seatCount() > 0)) {
      resignations.continueSearch();
    }
    if (canHoldSeats.getAsBoolean()
        && (operator.absent()
            || (isStandby && !resignations.isPending() && !chain.hasResigned(self))
            || chain.listLedgers().stream().anyMatch(ledger -> ledger.isRemovalPending(self)))) {
      MemberPresence presence = new MemberPresence(self, chain.getHeight());
      submitAfterSync(new Transaction.ProvePresence(presence, signer.signRecord(presence)));
    }
    int acceptedCount = 0;
    for (LedgerRecord ledger : chain.listLedgers()) {
      submitRedemptions(ledger, self);
      submitCommitment(ledger.id(), ledger.currentEpoch(), self);
      if (ledger.pendingEpoch() != 0) {
        submitCommitment(ledger.id(), ledger.pendingEpoch(), self);
      }
      Vacancy vacancy = ledger.vacancy();
      if (vacancy == null || vacancy.hasSuccessor()) {
        continue;
      }
      if (vacancy.rankedAt() == 0) {
        submitReveal(ledger.id(), vacancy, self);
      } else if (vacancy.ranking().contains(self)
          && !resignations.isPending()
          && submitSuccession(ledger.id(), vacancy, self, acceptedCount)) {
        acceptedCount++;
      }
    }
    submitSuccessionFromReserve(operator);
  }

  /**
   * Returns whether the newest epoch of ledger lacks self and has a seat that may need a holder.
   */
  private boolean needsStandby(LedgerRecord ledger, int self) {
    EpochRecord epoch =
        Objects.requireNonNull(
            chain.findEpoch(ledger.id(), Math.max(ledger.currentEpoch(), ledger.pendingEpoch())));
    return !epoch.listParticipants().contains(self)
        && epoch.listMembers().stream()
            .map(member -> Objects.requireNonNull(chain.findOperator(member)))
            .anyMatch(member -> !member.isEligible());
  }

  private void submitRedemptions(LedgerRecord ledger, int self) {
    for (StakeRecord stake : ledger.heldStakes()) {
      if (stake.operator() == self && stake.status() == StakeRecord.Status.SEIZED) {
        Presence presence = new Presence(ledger.id(), stake.epoch());
        redemptions.add(new Transaction.Redeem(presence, signer.signRecord(presence)));
        host.submitTransaction(redemptions.getLast());
      }
    }
  }

  /** Returns this node's redemptions whose effect the newest block does not show. */
  public List<Transaction.Redeem> listOutstandingRedemptions() {
    return List.copyOf(redemptions);
  }

  private void submitCommitment(int ledger, int epoch, int self) {
    EpochRecord record = Objects.requireNonNull(chain.findEpoch(ledger, epoch));
    Seat seat = record.findSeat(self);
    // A repeat forms a new ledger whose remaining members the chain cannot replace.
    if (seat != null
        && canHoldSeats.getAsBoolean()
        && (!seat.hasCommitment() || record.state() == EpochRecord.State.FORMING)
        && record.stoppedAt() == 0) {
      submitAfterSync(
          new Transaction.AcceptSeats(List.of(Lottery.acceptSeat(signer, self, ledger, epoch))));
    }
  }

  private void submitReveal(int ledger, Vacancy vacancy, int self) {
    Seat seat = Objects.requireNonNull(chain.findEpoch(ledger, vacancy.epoch())).findSeat(self);
    if (seat != null && seat.hasCommitment() && !vacancy.revealers().contains(self)) {
      RevealedSecret secret =
          new RevealedSecret(self, Lottery.deriveSecret(signer, ledger, vacancy.epoch()));
      host.submitTransaction(new Transaction.Reveal(ledger, vacancy.epoch(), List.of(secret)));
    }
  }

  /** Accepts in turn or passes at once. Returns whether it accepted. */
  private boolean submitSuccession(int ledger, Vacancy vacancy, int self, int acceptedCount) {
    long ledgerCount = countLedgers(self) + acceptedCount;
    boolean isLastResort =
        vacancy.cause() != Vacancy.Cause.RESIGNATION && vacancy.isExhausted(chain.getHeight());
    // An operator that has resigned its last ledger is about to stop its node.
    boolean isLeaving = ledgerCount == 0 && chain.hasResigned(self);
    boolean accepts =
        !isLeaving
            && (isLastResort
                ? ledgerCount < MAX_LEDGERS_AS_LAST_RESORT
                : ledgerCount < MAX_LEDGERS_BY_CONSENT && hasCapacity.test(ledger));
    if (accepts ? !vacancy.isTurnOpen(self, chain.getHeight()) : vacancy.passed().contains(self)) {
      return false;
    }
    signAndSubmitSuccession(new Succession(ledger, vacancy.epoch(), self, accepts));
    return accepts;
  }

  /** Accepts at most one ledger beyond MAX_LEDGERS_AS_LAST_RESORT, if the account allows it. */
  private void submitSuccessionFromReserve(OperatorRecord operator) {
    int self = operator.id();
    for (LedgerRecord ledger : chain.listLedgers()) {
      Vacancy vacancy = ledger.vacancy();
      if (vacancy != null
          && vacancy.cause() != Vacancy.Cause.RESIGNATION
          && vacancy.isTurnOpen(self, chain.getHeight())
          && chain.getHeight()
              >= vacancy.rankedAt() + vacancy.ranking().size() + RESERVE_DELAY_BLOCKS
          && countLedgers(self) >= MAX_LEDGERS_AS_LAST_RESORT
          && hasCapacity.test(ledger.id())) {
        host.fetchAccount(
            operator.getAccountKey(),
            account -> {
              long stakeCount = RESERVE_STAKES_PER_LEDGER * (countLedgers(self) + 1);
              if (account.balance() / stakeCount >= LiquidityManager.estimateFullStake(chain)) {
                signAndSubmitSuccession(new Succession(ledger.id(), vacancy.epoch(), self, true));
              }
            });
        return;
      }
    }
  }

  private void signAndSubmitSuccession(Succession succession) {
    submitAfterSync(new Transaction.Succeed(succession, signer.signRecord(succession)));
  }

  /** For a claim to a seat or a ledger: a node whose syncs hang can neither vote nor lead. */
  private void submitAfterSync(Transaction transaction) {
    host.syncStore(() -> host.submitTransaction(transaction));
  }

  /** Counts the ledgers that self operates or has accepted. */
  private long countLedgers(int self) {
    return chain.listLedgers().stream()
        .filter(
            ledger -> {
              Vacancy vacancy = ledger.vacancy();
              return self
                  == (vacancy != null
                      ? vacancy.successor()
                      : Objects.requireNonNull(chain.findCurrentEpoch(ledger.id())).operator());
            })
        .count();
  }
}
