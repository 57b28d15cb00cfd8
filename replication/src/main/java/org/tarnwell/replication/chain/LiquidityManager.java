package org.tarnwell.replication.chain;

import java.util.Objects;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LiquidityTopUp;
import org.tarnwell.protocol.chain.Transaction;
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

  private final Signer signer;
  private final NodeHost host;
  private final ChainView chain;
  private final int ledgerId;
  private final int self;
  private long submittedAt;
  private long submittedShortfall;

  /** The last chain height at which the operator's liquidity sufficed or changed. */
  private long progressAt;

  private long liquidity = -1;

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
    // A ledger that is behind the chain may not have booked the previous top-up.
    if (epoch.operator() != self
        || ledger.getChainHeight() != height
        || Objects.requireNonNull(chain.findLedger(ledgerId)).vacancy() != null) {
      return;
    }
    long required = ledger.getRequiredHeadroom(chain);
    long posted =
        ledger.getLiquidity(Objects.requireNonNull(chain.findOperator(self)).getAccountKey());
    long shortfall = required - posted;
    if (shortfall <= 0 || posted != liquidity) {
      progressAt = height;
      liquidity = posted;
    }
    boolean isDue =
        height < progressAt + RETRY_INTERVAL_BLOCKS
            || height >= submittedAt + RETRY_INTERVAL_BLOCKS;
    if (isDue && shortfall > (submittedAt == height ? submittedShortfall : 0)) {
      submittedAt = height;
      submittedShortfall = shortfall;
      long amount = shortfall + Math.min(required / MARGIN_DIVISOR, Long.MAX_VALUE - shortfall);
      LiquidityTopUp topUp = new LiquidityTopUp(ledgerId, epoch.epoch(), amount, height);
      host.submitTransaction(new Transaction.TopUp(topUp, signer.signRecord(topUp)));
    }
  }
}
