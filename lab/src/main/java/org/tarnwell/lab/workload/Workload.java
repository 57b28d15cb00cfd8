package org.tarnwell.lab.workload;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload file (docs/lab.md).
 *
 * @param faults in ascending order of start time, then in file order
 */
public record Workload(
    String name,
    long seed,
    NetworkSpec network,
    int offlineWallets,
    List<Phase> phases,
    List<Fault> faults) {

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
    return new Workload(name, seed, network, offlineWallets, changed, faults);
  }
}
