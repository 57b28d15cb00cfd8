package org.tarnwell.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.settlement.GenesisAccount;

/**
 * The protocol-level description of a new network.
 *
 * @param ledgers one per operator, in order of id
 * @param accounts funded chain accounts beside the operators' own
 * @param silenceBlocks how long an operator may be silent before it loses its ledger
 * @param seed derives all keys and the network id, for tests only; null draws them securely
 * @param capacity null for a network without capacity classes
 */
public record ClusterSpec(
    List<LedgerSpec> ledgers,
    int blockIntervalMs,
    int blockCapacity,
    long stakeAmount,
    List<GenesisAccount> accounts,
    @Nullable Long seed,
    int silenceBlocks,
    @Nullable CapacitySpec capacity) {
  public static final int DEFAULT_BLOCK_INTERVAL_MS = 10_000;
  public static final int DEFAULT_BLOCK_CAPACITY = 50;
  public static final long DEFAULT_STAKE_AMOUNT = 1_000_000_000L;

  /** An operator's chain account holds this many stakes, so that it can claim ledgers. */
  private static final int SPARE_STAKE_COUNT = 100;

  public ClusterSpec {
    ledgers = List.copyOf(ledgers);
    accounts = List.copyOf(accounts);
    if (ledgers.isEmpty() || blockIntervalMs < 1 || blockCapacity < 1 || stakeAmount < 1) {
      throw new IllegalArgumentException(
          "ledgerCount=%d, blockIntervalMs=%d, blockCapacity=%d and stakeAmount=%d must be at least 1"
              .formatted(ledgers.size(), blockIntervalMs, blockCapacity, stakeAmount));
    }
    for (int ledger = 0; ledger < ledgers.size(); ledger++) {
      for (int member : ledgers.get(ledger).members()) {
        if (member < 0 || member >= ledgers.size() || member == ledger) {
          throw new IllegalArgumentException(
              "member=%d of ledger=%d must be another operator within 0..%d"
                  .formatted(member, ledger, ledgers.size() - 1));
        }
      }
    }
  }

  /** Creates a spec with the default silenceBlocks, and no capacity classes. */
  public ClusterSpec(
      List<LedgerSpec> ledgers,
      int blockIntervalMs,
      int blockCapacity,
      long stakeAmount,
      List<GenesisAccount> accounts,
      @Nullable Long seed) {
    this(
        ledgers,
        blockIntervalMs,
        blockCapacity,
        stakeAmount,
        accounts,
        seed,
        NetworkParameters.createDefaults(stakeAmount).silenceBlocks(),
        null);
  }

  /** Returns a network of the given ledgers with default chain parameters and random keys. */
  public static ClusterSpec createSpec(List<LedgerSpec> ledgers) {
    return new ClusterSpec(
        ledgers,
        DEFAULT_BLOCK_INTERVAL_MS,
        DEFAULT_BLOCK_CAPACITY,
        DEFAULT_STAKE_AMOUNT,
        List.of(),
        null);
  }

  /** Returns a network without customers in which every operator holds quorumSize seats. */
  public static ClusterSpec createSpec(int operatorCount, int quorumSize) {
    if (operatorCount <= quorumSize) {
      throw new IllegalArgumentException(
          "operatorCount=%d must exceed quorumSize=%d, because an operator is not on its own quorum"
              .formatted(operatorCount, quorumSize));
    }
    List<LedgerSpec> ledgers = new ArrayList<>();
    for (int ledger = 0; ledger < operatorCount; ledger++) {
      ledgers.add(
          LedgerSpec.createSpec(
              IntStream.rangeClosed(ledger + 1, ledger + quorumSize)
                  .mapToObj(member -> member % operatorCount)
                  .toList()));
    }
    return createSpec(ledgers);
  }

  public ClusterSpec withLedger(int ledger, LedgerSpec spec) {
    List<LedgerSpec> changed = new ArrayList<>(ledgers);
    changed.set(ledger, spec);
    return new ClusterSpec(
        changed,
        blockIntervalMs,
        blockCapacity,
        stakeAmount,
        accounts,
        seed,
        silenceBlocks,
        capacity);
  }

  public ClusterSpec withBlockIntervalMs(int intervalMs) {
    return new ClusterSpec(
        ledgers, intervalMs, blockCapacity, stakeAmount, accounts, seed, silenceBlocks, capacity);
  }

  public ClusterSpec withBlockCapacity(int transactionCount) {
    return new ClusterSpec(
        ledgers,
        blockIntervalMs,
        transactionCount,
        stakeAmount,
        accounts,
        seed,
        silenceBlocks,
        capacity);
  }

  public ClusterSpec withAccounts(List<GenesisAccount> newAccounts) {
    return new ClusterSpec(
        ledgers,
        blockIntervalMs,
        blockCapacity,
        stakeAmount,
        newAccounts,
        seed,
        silenceBlocks,
        capacity);
  }

  public ClusterSpec withSeed(long newSeed) {
    return new ClusterSpec(
        ledgers,
        blockIntervalMs,
        blockCapacity,
        stakeAmount,
        accounts,
        newSeed,
        silenceBlocks,
        capacity);
  }

  public ClusterSpec withSilenceBlocks(int blockCount) {
    return new ClusterSpec(
        ledgers, blockIntervalMs, blockCapacity, stakeAmount, accounts, seed, blockCount, capacity);
  }

  public ClusterSpec withStakeAmount(long amount) {
    return new ClusterSpec(
        ledgers, blockIntervalMs, blockCapacity, amount, accounts, seed, silenceBlocks, capacity);
  }

  public ClusterSpec withCapacity(CapacitySpec classes) {
    return new ClusterSpec(
        ledgers,
        blockIntervalMs,
        blockCapacity,
        stakeAmount,
        accounts,
        seed,
        silenceBlocks,
        classes);
  }

  public int getOperatorCount() {
    return ledgers.size();
  }

  /** Returns the opening balance of each operator's chain account. */
  public long getOperatorAccountBalance() {
    return Math.multiplyExact(stakeAmount, SPARE_STAKE_COUNT);
  }
}
