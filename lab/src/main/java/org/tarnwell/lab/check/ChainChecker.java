package org.tarnwell.lab.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tarnwell.lab.check.ChainAudit.TakeoverRecord;
import org.tarnwell.lab.fault.FaultImpact;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.lab.record.Violation;
import org.tarnwell.lab.record.Violations;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Address;

/** Checks reserves, conservation and stake in the chain's blocks, and extracts the takeovers. */
public final class ChainChecker {
  private record Payout(Address wallet, long amount, Hash entryHash) {}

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

  /** Checks P4 on a committed header that was fetched before the blocks were. */
  public static void checkReserves(Header header, Vault vault, Violations violations) {
    Totals totals = header.totals();
    // An anchor of a later header may have moved payments that this header has not booked.
    long reserves = vault.balance() + Math.max(0, vault.paidToPool() - totals.paidToPool());
    if (totals.getHeadroom() < 0 || totals.reserves() > reserves) {
      violations.addViolation(
          "P4",
          "ledger " + header.ledger() + " has " + totals + ", but the chain has " + vault,
          header.ledger());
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
            + summary.stakeBalances()
            + summary.burned();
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

  /**
   * Checks that the final history holds each withdrawal that the chain has paid during the run.
   *
   * @param readHistory returns all entries of a wallet
   */
  public void checkPayouts(
      IntPredicate isAvailable, Function<Address, List<Result.WalletEntry>> readHistory) {
    Map<Address, Set<Hash>> hashesByWallet = new HashMap<>();
    blocks.stream()
        .filter(block -> block.timestampMs() >= startAtMs)
        .flatMap(ChainChecker::listPayouts)
        .filter(payout -> isAvailable.test(payout.wallet().ledger()))
        .forEach(
            payout -> {
              Set<Hash> hashes =
                  hashesByWallet.computeIfAbsent(
                      payout.wallet(),
                      wallet ->
                          readHistory.apply(wallet).stream()
                              .map(Result::computeHash)
                              .collect(Collectors.toSet()));
              if (!hashes.remove(payout.entryHash())) {
                violations.addViolation(
                    "P4",
                    "the chain paid " + payout + " twice, or the final history lacks it",
                    payout.wallet().ledger());
              }
            });
  }

  public ChainAudit auditBlocks() {
    ChainState state = new ChainState();
    state.applyBlock(blocks.getFirst());
    long expectedReserves = sumVaults(state) + blocks.getFirst().poolBalance();
    TakeoverFinder finder = new TakeoverFinder(blocks, impact, startAtMs);
    List<TakeoverRecord> takeovers = new ArrayList<>();
    List<Long> handoversAtMs = new ArrayList<>();
    long honestStakeLost = 0;
    for (Block block : blocks.subList(1, blocks.size())) {
      if (block.timestampMs() >= startAtMs) {
        takeovers.addAll(finder.listTakeovers(state, block));
        honestStakeLost += sumHonestForfeits(block);
        block.epochs().stream()
            .filter(epoch -> isHandedOver(epoch, takeovers))
            .forEach(_ -> handoversAtMs.add(block.timestampMs()));
      }
      state.applyBlock(block);
      // No workload deposits, and checkPayouts checks what a Byzantine operator withdraws.
      expectedReserves -= listPayouts(block).mapToLong(Payout::amount).sum();
      expectedReserves +=
          block.vaultEvents().stream()
              .filter(event -> event.kind() == VaultEvent.Kind.ADD_LIQUIDITY)
              .mapToLong(VaultEvent::amount)
              .sum();
      long reserves = sumVaults(state) + block.poolBalance();
      if (reserves != expectedReserves) {
        violations.addViolation(
            "P4",
            "vaults and pool hold %d at block %d, expected %d"
                .formatted(reserves, block.height(), expectedReserves));
      }
    }
    return new ChainAudit(
        blocks.getLast().height(),
        TakeoverFinder.joinVacancies(takeovers),
        handoversAtMs,
        honestStakeLost);
  }

  private static Stream<Payout> listPayouts(Block block) {
    return block.transactions().stream()
        .mapMulti(
            (transaction, payouts) -> {
              switch (transaction) {
                case Transaction.Withdrawal withdrawal ->
                    payouts.accept(
                        createPayout(
                            withdrawal.proof().header().getHeader().ledger(),
                            withdrawal.proof().result()));
                case Transaction.ApprovePayout approved ->
                    payouts.accept(createPayout(approved.ledger(), approved.entry()));
                default -> {}
              }
            });
  }

  private static Payout createPayout(int ledger, Result result) {
    Result.Posting entry = (Result.Posting) result;
    return new Payout(new Address(ledger, entry.wallet()), entry.amount(), entry.computeHash());
  }

  private static boolean isHandedOver(EpochRecord epoch, List<TakeoverRecord> takeovers) {
    return epoch.state() == EpochRecord.State.ENDED
        && takeovers.stream()
            .noneMatch(
                takeover ->
                    takeover.frozen()
                        && takeover.ledger() == epoch.ledger()
                        && takeover.epoch() == epoch.epoch());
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
}
