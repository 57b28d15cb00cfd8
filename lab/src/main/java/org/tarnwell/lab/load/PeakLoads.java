package org.tarnwell.lab.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.chain.Load;

/** Estimates the loads that a workload's ledgers would report to the chain. */
public final class PeakLoads {
  private static final int SAMPLE_COUNT = 1_000_000;

  private PeakLoads() {}

  /** Returns, by ledger, its rate in its busiest phase and its size after the last one. */
  public static List<Load> estimateLoads(Workload workload) {
    WalletLayout layout = WalletLayout.createLayout(workload.network());
    TrafficModel model = new TrafficModel(workload, layout);
    int ledgerCount = layout.getLedgerCount();
    double[] peakRates = new double[ledgerCount];
    double[] entryCounts = new double[ledgerCount];
    Map<Workload.Mix, double[]> sharesByMix = new HashMap<>();
    for (Workload.Phase phase : workload.phases()) {
      double[] shares =
          sharesByMix.computeIfAbsent(
              phase.mix(), mix -> sampleShares(workload, layout, model, mix));
      for (int ledger = 0; ledger < ledgerCount; ledger++) {
        double rate = shares[ledger] * phase.rate();
        peakRates[ledger] = Math.max(peakRates[ledger], rate);
        entryCounts[ledger] += rate * phase.durationS();
      }
    }
    return IntStream.range(0, ledgerCount)
        .mapToObj(
            ledger ->
                new Load(
                    Math.round(peakRates[ledger]),
                    Math.round(entryCounts[ledger]) + layout.getLedgerSize(ledger)))
        .toList();
  }

  /** Returns each ledger's entries per transfer of the network. */
  private static double[] sampleShares(
      Workload workload, WalletLayout layout, TrafficModel model, Workload.Mix mix) {
    SplittableRandom random = new Seeds(workload.seed()).createRandom("peak-loads", 0);
    double[] shares = new double[layout.getLedgerCount()];
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      TrafficModel.Parties parties = model.drawParties(random, mix);
      shares[layout.getLedger(parties.sender())] += 1.0 / SAMPLE_COUNT;
      shares[layout.getLedger(parties.receiver())] += 1.0 / SAMPLE_COUNT;
    }
    return shares;
  }
}
