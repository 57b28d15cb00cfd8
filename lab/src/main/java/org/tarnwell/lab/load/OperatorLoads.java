package org.tarnwell.lab.load;

import java.util.List;
import java.util.SplittableRandom;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.Workload.Phase;

/**
 * Estimates each operator's CPU use under a workload without faults. The unit costs are those of
 * small virtual machines; see journal/placement.md.
 */
public final class OperatorLoads {
  private static final int SAMPLE_COUNT = 1_000_000;

  // CPU seconds per operation.
  private static final double OPERATOR_DEBIT_S = 380e-6;
  private static final double OPERATOR_DELIVERY_S = 740e-6;
  private static final double OPERATOR_READ_S = 160e-6;
  private static final double MEMBER_DEBIT_S = 85e-6;
  private static final double MEMBER_DELIVERY_S = 40e-6;
  private static final double REPLICA_UPDATE_S = 1650e-6;

  /** The time between updates at a 40 ms round trip, and the queue length that halves it. */
  private static final double UPDATE_INTERVAL_S = 0.03;

  private static final double HALVING_QUEUE_LENGTH = 64;

  // Operations per second, by ledger.
  private final double[] debitRates;
  private final double[] deliveryRates;
  private final double[] readRates;

  private OperatorLoads(int ledgerCount) {
    debitRates = new double[ledgerCount];
    deliveryRates = new double[ledgerCount];
    readRates = new double[ledgerCount];
  }

  /** Returns cores by operator index, at the mean rates of the timed phases, or else of all. */
  public static double[] estimateCores(Workload workload, List<List<Integer>> quorums) {
    WalletLayout layout = WalletLayout.createLayout(workload.network());
    OperatorLoads loads = new OperatorLoads(layout.getLedgerCount());
    loads.sampleTraffic(workload, layout);

    double[] cores = new double[quorums.size()];
    for (int ledger = 0; ledger < quorums.size(); ledger++) {
      cores[ledger] += loads.estimateOperatorCores(ledger);
      for (int member : quorums.get(ledger)) {
        cores[member] += loads.estimateMemberCores(ledger);
      }
    }
    return cores;
  }

  private void sampleTraffic(Workload workload, WalletLayout layout) {
    TrafficModel model = new TrafficModel(workload, layout);
    SplittableRandom random = new Seeds(workload.seed()).createRandom("placement", 0);
    List<Phase> timed = workload.phases().stream().filter(phase -> !phase.warmup()).toList();
    List<Phase> phases = timed.isEmpty() ? workload.phases() : timed;
    double durationS = phases.stream().mapToDouble(Phase::durationS).sum();
    int phaseSampleCount = Math.ceilDiv(SAMPLE_COUNT, phases.size());
    for (Phase phase : phases) {
      double sampleRate = phase.rate() * phase.durationS() / durationS / phaseSampleCount;
      for (int sample = 0; sample < phaseSampleCount; sample++) {
        TrafficModel.Parties parties = model.drawParties(random, phase.mix());
        int source = layout.getLedger(parties.sender());
        int destination = layout.getLedger(parties.receiver());
        debitRates[source] += sampleRate;
        readRates[source] += sampleRate * phase.mix().readsPerTransfer();
        deliveryRates[destination] += destination == source ? 0 : sampleRate;
      }
    }
  }

  private double estimateOperatorCores(int ledger) {
    return estimateUpdateRate(ledger) * REPLICA_UPDATE_S
        + debitRates[ledger] * OPERATOR_DEBIT_S
        + deliveryRates[ledger] * OPERATOR_DELIVERY_S
        + readRates[ledger] * OPERATOR_READ_S;
  }

  private double estimateMemberCores(int ledger) {
    return estimateUpdateRate(ledger) * REPLICA_UPDATE_S
        + debitRates[ledger] * MEMBER_DEBIT_S
        + deliveryRates[ledger] * MEMBER_DELIVERY_S;
  }

  /** An update follows the previous one after the interval, or after the next operation. */
  private double estimateUpdateRate(int ledger) {
    double operationRate = debitRates[ledger] + deliveryRates[ledger] + readRates[ledger];
    double intervalS =
        UPDATE_INTERVAL_S
            / (1 + Math.min(2, operationRate * UPDATE_INTERVAL_S / HALVING_QUEUE_LENGTH));
    return 1 / (intervalS + Math.exp(-operationRate * intervalS) / operationRate);
  }
}
