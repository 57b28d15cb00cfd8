package org.tarnwell.ledger;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Reason;

/**
 * A ledger's totals and its debts to liquidity providers. The net position may be negative during
 * an update, so that credits and acknowledgements in one update offset each other; {@link
 * #closeUpdate} books the remainder as payable.
 */
final class LedgerAccounting {
  /** Liquidity that a provider posted and has not released. */
  record Debt(PublicKey provider, long amount) {}

  /** In ascending order of provider. */
  @Domain(36)
  record DebtList(List<Debt> debts) {}

  /** The peak loses 1/n of its value per block, so it halves in about 700 blocks. */
  private static final int PEAK_DECAY_DIVISOR = 1024;

  /** An idle ledger keeps 1/n of its balances as headroom. */
  private static final int IDLE_HEADROOM_DIVISOR = 20;

  private final UndoLog undoLog;
  private final Map<PublicKey, Long> debts = new TreeMap<>();
  private @Nullable Hash cachedDebtsDigest;
  private long balances;
  private long pendingOutbound;
  private long reserves;
  private long netPosition;
  private long paidToPool;
  private long drawnFromPool;
  private long withdrawn;

  /** The highest drawnFromPool + netPosition of any header: the most that anchors can draw. */
  private long drawLimit;

  /** The highest recent netPosition: the headroom that incoming payments have used at once. */
  private long peakNetPosition;

  /** The minimum of getCreditLimit during the newest update. It is not part of the state. */
  private long lowestCreditLimit;

  final RefusedCredits refusedCredits = new RefusedCredits();

  LedgerAccounting(UndoLog undoLog) {
    this.undoLog = undoLog;
  }

  /** Returns the action that restores the current amounts, other than the debts. */
  Runnable createUndoAction() {
    Totals oldTotals = getTotals();
    long oldDrawLimit = drawLimit;
    long oldPeakNetPosition = peakNetPosition;
    long oldLowestCreditLimit = lowestCreditLimit;
    return () -> {
      restoreTotals(oldTotals, oldDrawLimit);
      peakNetPosition = oldPeakNetPosition;
      lowestCreditLimit = oldLowestCreditLimit;
    };
  }

  void recordRefusedCredit(long amount, long chainHeight) {
    if (undoLog.markChanged(refusedCredits)) {
      undoLog.addAction(refusedCredits.createUndoAction());
    }
    refusedCredits.removeAmounts(getTotalLiquidity());
    if (amount > getTotalLiquidity()) {
      refusedCredits.addAmount(amount, chainHeight);
    }
  }

  long getTotalLiquidity() {
    return getCreditLimit() + netPosition;
  }

  long getLowestCreditLimit() {
    return Math.min(lowestCreditLimit, getCreditLimit());
  }

  void beginUpdate() {
    lowestCreditLimit = getCreditLimit();
  }

  long getPeakNetPosition() {
    return peakNetPosition;
  }

  void raisePeak(long value) {
    peakNetPosition = Math.max(peakNetPosition, value);
  }

  void decayPeak(long blockCount) {
    for (long block = 0; block < blockCount && peakNetPosition > 0; block++) {
      peakNetPosition -= Math.ceilDiv(peakNetPosition, PEAK_DECAY_DIVISOR);
    }
  }

  /** Returns the headroom that the ledger's traffic needs, not counting excludedBalance. */
  long getRequiredHeadroom(long excludedBalance) {
    return Math.max(
        2 * Math.min(peakNetPosition, Long.MAX_VALUE / 2),
        (balances - excludedBalance) / IDLE_HEADROOM_DIVISOR);
  }

  Totals getTotals() {
    return new Totals(
        balances, pendingOutbound, reserves, netPosition, paidToPool, drawnFromPool, withdrawn);
  }

  long getDrawLimit() {
    return drawLimit;
  }

  void restoreTotals(Totals totals, long restoredDrawLimit) {
    balances = totals.balances();
    pendingOutbound = totals.pendingOutbound();
    reserves = totals.reserves();
    netPosition = totals.netPosition();
    paidToPool = totals.paidToPool();
    drawnFromPool = totals.drawnFromPool();
    withdrawn = totals.withdrawn();
    drawLimit = restoredDrawLimit;
  }

  long getHeadroom() {
    return reserves - balances - pendingOutbound + Math.min(netPosition, 0);
  }

  boolean canDeposit(long amount) {
    return amount <= Long.MAX_VALUE - reserves;
  }

  void bookDeposit(long amount) {
    reserves = Math.addExact(reserves, amount);
    balances += amount;
  }

  boolean canWithdraw(long amount) {
    return amount <= Long.MAX_VALUE - withdrawn;
  }

  void bookWithdrawal(long amount) {
    withdrawn += amount;
    reserves -= amount;
    balances -= amount;
  }

  /**
   * Returns whether paidToPool stays in range even if every pending credit is acknowledged and
   * every anchored draw must be paid back. Neither can be refused later.
   */
  boolean canSend(long amount) {
    long drawable = Math.max(drawLimit - drawnFromPool, Math.max(netPosition, 0));
    return isSumInRange(paidToPool, pendingOutbound, amount, drawable - netPosition);
  }

  void bookDebit(long amountWithFee) {
    balances -= amountWithFee;
    pendingOutbound += amountWithFee;
  }

  void bookRefund(long amountWithFee) {
    bookDebit(-amountWithFee);
  }

  /** Releases an acknowledged credit. The fee becomes part of the operator's balance. */
  void bookAcknowledgement(long amount, long fee) {
    pendingOutbound -= amount + fee;
    balances += fee;
    netPosition -= amount;
  }

  boolean isCreditInRange(long amount) {
    return amount > 0 && isSumInRange(drawnFromPool, Math.max(netPosition, 0), amount, 0);
  }

  /** Returns why a credit of amount, which repays up to owedAmount, must be refused, or null. */
  @Nullable Reason checkCredit(long amount, long owedAmount) {
    if (!isCreditInRange(amount)) {
      return Reason.AMOUNT_OVERFLOW;
    }
    return amount - owedAmount > getCreditLimit() ? Reason.NO_HEADROOM : null;
  }

  /** A negative net position is omitted: a credit cancels it before it uses any headroom. */
  long getCreditLimit() {
    return reserves - balances - pendingOutbound;
  }

  void bookCredit(long amount) {
    balances += amount;
    netPosition += amount;
    lowestCreditLimit = getLowestCreditLimit();
  }

  void bookDraw(long amount) {
    reserves = Math.addExact(reserves, amount);
    drawnFromPool = Math.addExact(drawnFromPool, amount);
    netPosition -= amount;
  }

  long getDebt(PublicKey provider) {
    return debts.getOrDefault(provider, 0L);
  }

  void setDebt(PublicKey provider, long amount) {
    long oldAmount = getDebt(provider);
    undoLog.addAction(() -> setDebt(provider, oldAmount));
    if (amount == 0) {
      debts.remove(provider);
    } else {
      debts.put(provider, amount);
    }
    cachedDebtsDigest = null;
  }

  List<Debt> listDebts() {
    return debts.entrySet().stream().map(debt -> new Debt(debt.getKey(), debt.getValue())).toList();
  }

  void bookLiquidity(PublicKey provider, long amount) {
    reserves = Math.addExact(reserves, amount);
    setDebt(provider, Math.addExact(getDebt(provider), amount));
  }

  void bookRelease(PublicKey provider, long amount) {
    balances += amount;
    setDebt(provider, getDebt(provider) - amount);
    lowestCreditLimit = getLowestCreditLimit();
  }

  /** Moves amount from the headroom to the balances; a negative amount moves it back. */
  void bookAdvance(long amount) {
    balances += amount;
    lowestCreditLimit = getLowestCreditLimit();
  }

  /** Adds a deficit to the reserves, or with a negative amount removes it. */
  void adjustReserves(long amount) {
    reserves = Math.addExact(reserves, amount);
    lowestCreditLimit = getLowestCreditLimit();
  }

  Hash computeDebtsDigest() {
    if (cachedDebtsDigest == null) {
      cachedDebtsDigest = Hashing.hashRecord(new DebtList(listDebts()));
    }
    return cachedDebtsDigest;
  }

  /** Books a negative net position as payable and checks solvency. */
  void closeUpdate() {
    if (netPosition < 0) {
      paidToPool = Math.subtractExact(paidToPool, netPosition);
      reserves += netPosition;
      netPosition = 0;
    }
    drawLimit = Math.max(drawLimit, Math.addExact(drawnFromPool, netPosition));
    if (balances < 0 || pendingOutbound < 0 || getHeadroom() < 0) {
      throw new IllegalStateException(
          "expected 0 <= balances + pendingOutbound <= reserves, actual " + getTotals());
    }
  }

  /** Returns whether the sum of four non-negative values fits in a long. */
  private static boolean isSumInRange(long first, long second, long third, long fourth) {
    long left = first + second;
    long right = third + fourth;
    return left >= 0 && right >= 0 && left + right >= 0;
  }
}
