package org.tarnwell.lab.simulator.scale;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.SimulationObserver;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.settlement.GenesisLedger;

/** Tracks how much of its headroom each ledger has used, and how often it anchors. */
public final class LiquidityMeter implements SimulationObserver {
  /**
   * Percentages are each ledger's peak use of headroom over its opening balances; networkPercent is
   * the sum of the peaks over the sum of the balances.
   */
  public record Liquidity(
      double medianPercent,
      double p99Percent,
      double worstPercent,
      int worstLedger,
      double networkPercent,
      double anchorsPerBlock,
      int anchoredLedgerCount) {}

  private final List<GenesisLedger> ledgers;
  private final long[] peakUses;

  /** Each ledger's liquidity, top-ups included, from each chain height on. */
  private final List<TreeMap<Long, Long>> liquidityByHeight;

  private final BitSet anchoredLedgers = new BitSet();
  private long anchorCount;
  private long blockCount;

  LiquidityMeter(List<GenesisLedger> ledgers) {
    this.ledgers = ledgers;
    peakUses = new long[ledgers.size()];
    liquidityByHeight =
        ledgers.stream().map(ledger -> new TreeMap<>(Map.of(0L, ledger.liquidity()))).toList();
  }

  @Override
  public void onSend(int sender, int recipient, PeerMessage message) {
    if (message instanceof PeerMessage.Propose propose) {
      int ledger = propose.ledger();
      Header header = propose.update().header();
      long use = getLiquidity(ledger, header.chainHeight()) - header.totals().getHeadroom();
      peakUses[ledger] = Math.max(peakUses[ledger], use);
    }
  }

  @Override
  public void onBlock(Block block) {
    if (!block.outcomes().isEmpty()) {
      throw new InvariantViolation(
          "HealthyOperatorsAreNeverDeposed", "outcomes=%s", block.outcomes());
    }
    blockCount++;
    for (VaultEvent event : block.vaultEvents()) {
      if (event.kind() == VaultEvent.Kind.ADD_LIQUIDITY) {
        liquidityByHeight
            .get(event.ledger())
            .put(block.height(), getLiquidity(event.ledger(), block.height()) + event.amount());
      }
    }
    for (Transaction transaction : block.transactions()) {
      if (transaction instanceof Transaction.Anchor anchor) {
        anchorCount++;
        anchoredLedgers.set(anchor.certificate().header().ledger());
      }
    }
  }

  private long getLiquidity(int ledger, long chainHeight) {
    return Objects.requireNonNull(liquidityByHeight.get(ledger).floorEntry(chainHeight)).getValue();
  }

  Liquidity summarizeLiquidity() {
    List<Integer> ranking =
        IntStream.range(0, peakUses.length)
            .boxed()
            .sorted(Comparator.comparingDouble(this::computePercent))
            .toList();
    return new Liquidity(
        computePercent(ranking.get(ranking.size() / 2)),
        computePercent(ranking.get(Math.ceilDiv(ranking.size() * 99, 100) - 1)),
        computePercent(ranking.getLast()),
        ranking.getLast(),
        100.0
            * Arrays.stream(peakUses).sum()
            / ledgers.stream().mapToLong(GenesisLedger::allocated).sum(),
        (double) anchorCount / Math.max(1, blockCount),
        anchoredLedgers.cardinality());
  }

  private double computePercent(int ledger) {
    return 100.0 * peakUses[ledger] / ledgers.get(ledger).allocated();
  }
}
