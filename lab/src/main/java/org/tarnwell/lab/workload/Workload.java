package org.tarnwell.lab.workload;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.CapacityPolicy;

/**
 * A validated workload file (docs/lab.md).
 *
 * @param faults in ascending order of start time, then in file order
 * @param machines null for a network without capacity classes
 */
public record Workload(
    String name,
    long seed,
    NetworkSpec network,
    int offlineWallets,
    List<Phase> phases,
    List<Fault> faults,
    @Nullable Machines machines) {

  /** The network section. The maps are sorted, because seeded choices iterate over them. */
  public record NetworkSpec(
      int operators,
      int wallets,
      SortedMap<Integer, Double> quorumSizes,
      double ledgerSizeZipf,
      SortedMap<Integer, Integer> seatCounts,
      long initialBalance,
      double liquidityPercent,
      long fee,
      double roundTripMs,
      int blockIntervalMs,
      int blockCapacity,
      int silenceBlocks) {}

  /** An interval with a constant arrival rate. startS counts from the start of the first phase. */
  public record Phase(double startS, double durationS, double rate, boolean warmup, Mix mix) {
    public double getEndS() {
      return startS + durationS;
    }
  }

  /** The traffic keys that a phase may override. */
  public record Mix(
      double crossLedgerFraction,
      double senderZipf,
      double receiverZipf,
      double amountMedian,
      double amountSigma,
      double readsPerTransfer,
      double duplicateFraction,
      double overdraftFraction,
      double doubleSpendFraction,
      @Nullable Flow outflow,
      @Nullable Flow inflow) {}

  /** The fraction of senders or receivers that is on one ledger. */
  public record Flow(int ledger, double fraction) {}

  public double getDurationS() {
    return phases.getLast().getEndS();
  }

  /** Returns a copy in which every phase has the given transfers per second. */
  public Workload overrideRate(double rate) {
    if (!(rate >= 0 && rate <= WorkloadParser.MAX_RATE)) {
      throw new WorkloadException("--rate", rate + " is outside 0.." + WorkloadParser.MAX_RATE);
    }
    List<Phase> changed =
        phases.stream()
            .map(
                phase ->
                    new Phase(phase.startS(), phase.durationS(), rate, phase.warmup(), phase.mix()))
            .toList();
    return new Workload(name, seed, network, offlineWallets, changed, faults, machines);
  }

  /** Returns a copy with the given number of machines for each number of cores. */
  public Workload overrideMachines(Map<Integer, Integer> countsByCores) {
    countsByCores.forEach(
        (cores, count) -> {
          if (cores < 1 || cores > Machines.MAX_CORES || count < 1) {
            throw new WorkloadException(
                "--machines",
                "expected cores=%d within 1..%d and count=%d >= 1"
                    .formatted(cores, Machines.MAX_CORES, count));
          }
        });
    Machines changed =
        new Machines(
            new TreeMap<>(countsByCores),
            machines == null ? Machines.DEFAULT_CORE_CAPACITY : machines.coreCapacity(),
            machines == null ? Machines.DEFAULT_RESERVED_CORES : machines.reservedCores(),
            machines == null ? CapacityPolicy.DEFAULT_MIN_POOL_SIZE : machines.minPoolSize());
    changed.checkCounts("--machines", network.operators());
    return new Workload(name, seed, network, offlineWallets, phases, faults, changed);
  }
}
