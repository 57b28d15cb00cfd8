package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.network.QuorumPlanner;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadParser;

class OperatorLoadsTest {
  private static double[] estimateCores(String seatCounts, double receiverZipf, int rate) {
    Workload workload =
        WorkloadParser.parseText(
            """
            {"network": {"operators": 40, "wallets": 4000, "ledger_size_zipf": 0, "seat_counts": {%s}},
             "traffic": {"receiver_zipf": %s, "phases": [{"duration_s": 1, "rate": %d}]}}
            """
                .formatted(seatCounts, receiverZipf, rate));
    return OperatorLoads.estimateCores(
        workload, QuorumPlanner.planQuorums(workload.network(), new Seeds(workload.seed())));
  }

  @Test
  void ranksBusiestRecipientsOperatorFirst() {
    int ledger =
        new WalletLayout(40, 4000, 0)
            .getLedger(new Seeds(1).createPermutation("receivers", 4000)[0]);
    double[] cores = estimateCores("", 1.5, 5000);
    assertThat(cores[ledger]).isEqualTo(Arrays.stream(cores).max().orElseThrow());
  }

  @Test
  void countsSeats() {
    double[] cores = estimateCores("\"7\": 30", 0, 5000);
    assertThat(cores[7]).isGreaterThan(3 * cores[8]);
  }

  @Test
  void estimatesZeroWithoutTraffic() {
    assertThat(estimateCores("", 1, 0)).containsOnly(0);
  }
}
