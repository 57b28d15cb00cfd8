package org.tarnwell.lab.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.tarnwell.lab.check.ChainAudit.TakeoverRecord;
import org.tarnwell.lab.fault.FaultImpact;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;

/** Checks reserves, conservation and stake in the chain's blocks, and extracts the takeovers. */
public final class ChainChecker {
  private final List<Block> blocks;
  private final FaultImpact impact;
  private final long startAtMs;
  private final Violations violations;

  /** blocks starts at height 1. Events before startAtMs belong to earlier runs. */
  public ChainChecker(
      List<Block> blocks, FaultImpact impact, long startAtMs, Violations violations) {
    this.blocks = blocks;
    this.impact = impact;
    this.startAtMs = startAtMs;
    this.violations = violations;
  }

  /** Checks P4 on a saved header that was fetched before the blocks were. */
  public static void checkReserves(Header header, Vault vault, Violations violations) {
    Totals totals = header.totals();
    // An anchor of a later header may have moved payments that this header has not booked.
    long reserves = vault.balance() + Math.max(0, vault.paidToPool() - totals.paidToPool());
    if (totals.getHeadroom() < 0 || totals.reserves() > reserves) {
      violations.addViolation(
          "P4", "ledger " + header.ledger() + " has " + totals + ", but the chain has " + vault);
    }
  }

  /** Checks that the chain's holdings at the summary's height add up to the genesis supply. */
  public void checkSupply(ChainFact.Summary summary, long genesisSupply) {
    ChainState state =
        ChainState.replayBlocks(blocks.subList(0, Math.toIntExact(summary.chainHeight())));
    long supply =
        sumVaults(state)
            + summary.poolBalance()
            + summary.accountBalances()
            + summary.stakeBalances();
    if (supply != genesisSupply) {
      violations.addViolation(
          "P4",
          "the chain holds "
              + supply
              + ", but its genesis holds "
              + genesisSupply
              + ": "
              + summary);
    }
  }

  public ChainAudit auditBlocks() {
    ChainState state = new ChainState();
    state.applyBlock(blocks.getFirst());
    long genesisReserves = sumVaults(state) + blocks.getFirst().poolBalance();
    List<TakeoverRecord> takeovers = new ArrayList<>();
    int rotationCount = 0;
    List<Long> handoversAtMs = new ArrayList<>();
    long honestStakeLost = 0;
    for (Block block : blocks.subList(1, blocks.size())) {
      if (block.timestampMs() >= startAtMs) {
        for (TakeoverOutcome outcome : block.outcomes()) {
          takeovers.add(
              describeTakeover(state.getCurrentEpoch(outcome.base().ledger()), outcome, block));
        }
        rotationCount +=
            (int)
                block.transactions().stream()
                    .filter(Transaction.Rotation.class::isInstance)
                    .count();
        honestStakeLost += sumHonestForfeits(block);
        block.epochs().stream()
            .filter(epoch -> isHandedOver(epoch, takeovers))
            .forEach(_ -> handoversAtMs.add(block.timestampMs()));
      }
      state.applyBlock(block);
      // No workload deposits or withdraws, so value may move only between the vaults and the pool.
      long reserves = sumVaults(state) + block.poolBalance();
      if (reserves != genesisReserves) {
        violations.addViolation(
            "P4",
            "vaults and pool hold "
                + reserves
                + " at block "
                + block.height()
                + ", expected "
                + genesisReserves);
      }
    }
    return new ChainAudit(
        blocks.getLast().height(), takeovers, rotationCount, handoversAtMs, honestStakeLost);
  }

  private static boolean isHandedOver(EpochRecord epoch, List<TakeoverRecord> takeovers) {
    return epoch.state() == EpochRecord.State.ENDED
        && takeovers.stream()
            .noneMatch(
                takeover ->
                    takeover.ledger() == epoch.ledger() && takeover.epoch() == epoch.epoch());
  }

  private static long sumVaults(ChainState state) {
    return state.listLedgers().stream().mapToLong(ledger -> ledger.vault().balance()).sum();
  }

  private long sumHonestForfeits(Block block) {
    long amount = 0;
    for (StakeEvent event : block.stakeEvents()) {
      if (event.kind() == StakeEvent.Kind.FORFEITED
          && event.amount() > 0
          && impact.isHonest(event.operator(), (block.timestampMs() - startAtMs) / 1000.0)) {
        violations.addViolation(
            Violation.STAKE,
            "an honest operator lost stake in block " + block.height() + ": " + event);
        amount += event.amount();
      }
    }
    return amount;
  }

  private TakeoverRecord describeTakeover(
      EpochRecord epoch, TakeoverOutcome outcome, Block closingBlock) {
    Long claimedAtMs =
        blocks.stream()
            .filter(
                block ->
                    block.height() >= closingBlock.height()
                        && block.ledgers().stream()
                            .anyMatch(
                                ledger ->
                                    ledger.id() == epoch.ledger()
                                        && ledger.currentEpoch() > epoch.epoch()))
            .map(Block::timestampMs)
            .findFirst()
            .orElse(null);
    long transactionCount =
        blocks.stream()
            .flatMap(block -> block.transactions().stream())
            .filter(transaction -> isTakeoverTransaction(transaction, epoch))
            .count();
    long frozenAtMs =
        epoch.stoppedAt() == 0 ? closingBlock.timestampMs() : getTimestampMs(epoch.stoppedAt());
    return new TakeoverRecord(
        epoch.ledger(),
        epoch.epoch(),
        outcome.verdict(),
        findFaultTimeMs(epoch, frozenAtMs),
        claimedAtMs,
        (int) transactionCount);
  }

  /** Blames the last fault of the operator, else of a member, that began before the freeze. */
  private long findFaultTimeMs(EpochRecord epoch, long frozenAtMs) {
    long epochStartMs = getTimestampMs(Math.max(1, epoch.registeredAt()));
    for (List<Integer> suspects : List.of(List.of(epoch.operator()), epoch.listMembers())) {
      Optional<Long> faultAtMs =
          suspects.stream()
              .flatMap(impact::listFaults)
              .map(fault -> startAtMs + Math.round(fault.atS() * 1000))
              .filter(timeMs -> timeMs <= frozenAtMs)
              .max(Comparator.naturalOrder());
      if (faultAtMs.isPresent()) {
        return Math.max(faultAtMs.get(), epochStartMs);
      }
    }
    return frozenAtMs;
  }

  private long getTimestampMs(long height) {
    return blocks.get(Math.toIntExact(height - 1)).timestampMs();
  }

  private static boolean isTakeoverTransaction(Transaction transaction, EpochRecord epoch) {
    List<Integer> position =
        switch (transaction) {
          case Transaction.Freeze freeze ->
              List.of(
                  freeze.reports().getFirst().report().ledger(),
                  freeze.reports().getFirst().report().epoch());
          case Transaction.Claim claim ->
              List.of(
                  claim.configuration().configuration().ledger(),
                  claim.configuration().configuration().previousEpoch());
          case Transaction.AddCertificate addition ->
              List.of(
                  addition.certificate().header().ledger(),
                  addition.certificate().header().epoch());
          default -> List.of();
        };
    return position.equals(List.of(epoch.ledger(), epoch.epoch()));
  }
}
