package org.tarnwell.lab.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadParser;

class ScaleRunTest {
  @Test
  void transfersCompleteOnGenesisLiquidityAndOnTopUps() {
    ScaleRun.Report funded = measureNetwork(25);
    ScaleRun.Report unfunded = measureNetwork(0);

    assertThat(funded.refunded()).isZero();
    assertThat(funded.completed()).isBetween(50L, 150L);
    assertThat(funded.liquidity().worstPercent()).isStrictlyBetween(0.0, 25.0);
    assertThat(funded.perTransfer().signatureChecks()).isGreaterThan(1);
    assertThat(funded.typicalNodePackets())
        .hasEntrySatisfying(
            "Echo", echoes -> assertThat(echoes.acks()).isStrictlyBetween(0.0, echoes.data()));
    assertThat(unfunded.refunded()).isZero();
    assertThat(unfunded.liquidity().worstPercent()).isStrictlyBetween(0.0, 25.0);
  }

  private static ScaleRun.Report measureNetwork(int liquidityPercent) {
    Workload workload =
        WorkloadParser.parseText(
            """
            {"network": {"operators": 8, "wallets": 800, "liquidity_percent": %d},
             "traffic": {"reads_per_transfer": 0.5, "phases": [{"duration_s": 5, "rate": 20}]}}
            """
                .formatted(liquidityPercent));
    return new ScaleRun(workload, _ -> {}).measureLoad(1, 1, 5);
  }
}
