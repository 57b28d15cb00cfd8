package org.tarnwell.replication.chain;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.LiquidityTopUp;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;

/**
 * Keeps the operator's own liquidity at what its ledger's traffic requires. Others' liquidity does
 * not count, so a successor replaces its predecessor's, which can then be released.
 */
public final class LiquidityManager {
  /** A top-up exceeds the requirement by 1/n, so that slow growth takes few transactions. */
  private static final int MARGIN_DIVISOR = 4;

  /** A shortfall that lasts this long means an empty account, so retries slow to this interval. */
  static final int RETRY_INTERVAL_BLOCKS = 10;

  /** The most liquidity, in stakes, that a node posts by itself on a ledger that another opened. */
  static final int INHERITED_BUDGET_STAKES = 10;

  /** A top-up that has not been booked after this long is reported. */
  private static final int REPORT_DELAY_BLOCKS = 3;

  private final Signer signer;
  private final NodeHost host;
  private final ChainView chain;
  private final int ledgerId;
  private final int self;
  private long submittedAt;
  private long submittedShortfall;

  /** The last chain height at which the operator's liquidity sufficed or changed. */
  private long progressAt;

  /** The last chain height at which missing liquidity called for no top-up. */
  private long idleAt;

  private ChainFact.@Nullable Account account;

  private long liquidity = -1;

  private long missingLiquidity;

  public LiquidityManager(
      NodeSettings settings, NodeHost host, ChainView chain, int ledgerId, int self) {
    this.signer = settings.signer();
    this.host = host;
    this.chain = chain;
    this.ledgerId = ledgerId;
    this.self = self;
  }

  /** Call it on every tick, with the state at the replica's head. */
  public void topUpLiquidity(Ledger ledger) {
    EpochRecord epoch = Objects.requireNonNull(chain.findCurrentEpoch(ledgerId));
    long height = chain.getHeight();
    Vacancy vacancy = Objects.requireNonNull(chain.findLedger(ledgerId)).vacancy();
    // A resignation may never find a successor, and its operator keeps the ledger until it does.
    if (epoch.operator() != self
        || (vacancy != null
            && (vacancy.cause() != Vacancy.Cause.RESIGNATION || vacancy.hasSuccessor()))) {
      missingLiquidity = 0;
      return;
    }
    // A ledger that is behind the chain may not have booked the previous top-up.
    if (ledger.getChainHeight() != height) {
      return;
    }
    long posted = ledger.getLiquidity(getAccountKey());
    long required = ledger.getRequiredHeadroom(chain);
    long refusedShortfall = ledger.getRefusedCreditShortfall(Long.MAX_VALUE);
    boolean isCovered = posted >= required && refusedShortfall == 0;
    if (isCovered || posted != liquidity) {
      progressAt = height;
      liquidity = posted;
    }
    missingLiquidity = 0;
    if (isCovered) {
      return;
    }
    long budget = getBudget() - posted;
    if (budget <= 0 || height >= progressAt + REPORT_DELAY_BLOCKS) {
      // Others' liquidity may cover the ledger while this operator's is short.
      missingLiquidity = Math.max(required - ledger.getTotalLiquidity(), refusedShortfall);
    }
    long shortfall = Math.max(required - posted, pollAffordableShortfall(ledger, budget));
    if (shortfall <= 0) {
      idleAt = height;
      return;
    }
    boolean isDue =
        height < Math.max(progressAt, idleAt) + RETRY_INTERVAL_BLOCKS
            || height >= submittedAt + RETRY_INTERVAL_BLOCKS;
    if (isDue && budget > 0 && shortfall > (submittedAt == height ? submittedShortfall : 0)) {
      submittedAt = height;
      submittedShortfall = shortfall;
      long margin = Math.max(required, shortfall) / MARGIN_DIVISOR;
      long amount = shortfall + Math.min(margin, budget - shortfall);
      LiquidityTopUp topUp = new LiquidityTopUp(ledgerId, epoch.epoch(), amount, height);
      host.submitTransaction(new Transaction.TopUp(topUp, signer.signRecord(topUp)));
    }
  }

  /**
   * Returns the most that a refused credit lacks and the account can supply in full. A part would
   * empty the account, and the repeat would still be refunded. Blocks list no balances, so this is
   * 0 until the chain has answered at the current height.
   */
  private long pollAffordableShortfall(Ledger ledger, long budget) {
    if (ledger.getRefusedCreditShortfall(budget) == 0) {
      return 0;
    }
    if (account == null || account.chainHeight() != chain.getHeight()) {
      host.fetchAccount(getAccountKey(), fetched -> account = fetched);
      return 0;
    }
    return ledger.getRefusedCreditShortfall(Math.min(budget, account.balance()));
  }

  private PublicKey getAccountKey() {
    return Objects.requireNonNull(chain.findOperator(self)).getAccountKey();
  }

  /** Returns the liquidity that the ledger lacks and that top-ups do not supply. */
  public long getMissingLiquidity() {
    return missingLiquidity;
  }

  /** Whoever opens a ledger controls its traffic, and so what a successor would have to post. */
  private long getBudget() {
    if (Objects.requireNonNull(chain.findEpoch(ledgerId, 1)).operator() == self) {
      return Long.MAX_VALUE;
    }
    long fullStake = estimateFullStake(chain);
    return INHERITED_BUDGET_STAKES * Math.min(fullStake, Long.MAX_VALUE / INHERITED_BUDGET_STAKES);
  }

  /** Returns the largest posted stake, because blocks do not state the network's stake amount. */
  static long estimateFullStake(ChainView chain) {
    return chain.listLedgers().stream().mapToLong(LedgerRecord::stake).max().orElse(0);
  }
}
