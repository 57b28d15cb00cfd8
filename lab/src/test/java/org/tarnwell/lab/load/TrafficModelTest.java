package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.load.TrafficModel.Parties;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadParser;

class TrafficModelTest {
  private static final int SAMPLE_COUNT = 100_000;

  private final WalletLayout layout = new WalletLayout(10, 1000, 0.8);
  private TrafficModel model;

  private List<Parties> drawSamples(String trafficKeys) {
    Workload workload =
        WorkloadParser.parseText(
            """
        {"network": {"operators": 10, "wallets": 1000}, "traffic": {%s, "phases": [{"duration_s": 1, "rate": 1}]}}
        """
                .formatted(trafficKeys));
    model = new TrafficModel(workload, layout);
    SplittableRandom random = new SplittableRandom(1);
    return Stream.generate(() -> model.drawParties(random, workload.phases().getFirst().mix()))
        .limit(SAMPLE_COUNT)
        .toList();
  }

  private static void assertFraction(
      List<Parties> samples, Predicate<Parties> condition, double expected) {
    assertThat(samples.stream().filter(condition).count() / (double) SAMPLE_COUNT)
        .isCloseTo(expected, within(0.01));
  }

  private boolean isCrossLedger(Parties parties) {
    return layout.getLedger(parties.sender()) != layout.getLedger(parties.receiver());
  }

  @Test
  void followsZipfWeights() {
    List<Parties> samples = drawSamples("\"sender_zipf\": 1");
    int busiestSender = new Seeds(1).createPermutation("senders", 1000)[0];
    assertFraction(samples, parties -> parties.sender() == busiestSender, 1 / 7.4855);
    assertFraction(samples, this::isCrossLedger, 0.9);
    assertThat(samples).noneMatch(parties -> parties.sender() == parties.receiver());
  }

  @Test
  void followsInflowAndOutflow() {
    List<Parties> inflow = drawSamples("\"inflow\": {\"ledger\": 9, \"fraction\": 0.6}");
    assertFraction(inflow, parties -> layout.getLedger(parties.receiver()) == 9, 0.6);
    assertFraction(inflow, this::isCrossLedger, 0.9);
    List<Parties> outflow = drawSamples("\"outflow\": {\"ledger\": 0, \"fraction\": 0.7}");
    assertFraction(outflow, parties -> layout.getLedger(parties.sender()) == 0, 0.7);
    assertFraction(outflow, this::isCrossLedger, 0.9);
  }

  @Test
  void offlineWalletsOnlyReceive() {
    List<Parties> samples = drawSamples("\"offline_wallets\": 50");
    assertThat(samples).noneMatch(parties -> model.isOffline(parties.sender()));
    assertThat(samples.stream().map(Parties::receiver).filter(model::isOffline).distinct())
        .hasSize(50);
  }
}
