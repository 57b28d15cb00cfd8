package org.tarnwell.server.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.api.NodeHealth;
import org.tarnwell.protocol.api.NodeHealth.LedgerHealth;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;

class NodeMonitorTest {
  @ParameterizedTest
  @CsvSource({
    "SERVING SERVING SERVING SERVING SERVING, SERVING",
    "STALLED SERVING STALLED SERVING SERVING, SERVING",
    "SERVING STALLED STALLED SERVING STALLED, STALLED",
    "SERVING DEGRADED SERVING, DEGRADED",
    "SERVING SERVING, STALLED"
  })
  void takesTheBestHealthThatAMajorityOfFiveReports(String reported, Health expected) {
    List<LedgerHealth> reports =
        Stream.of(reported.split(" "))
            .map(name -> new LedgerHealth(0, 1, Health.valueOf(name), 0, 0, 5, 9))
            .toList();
    assertThat(NodeMonitor.combineReports(0, 1, 5, reports).health()).isEqualTo(expected);
  }

  /** Members 1 and 2 leave, and newcomers 4 and 5 report no stall even before the handover. */
  @ParameterizedTest
  @CsvSource({"true, SERVING", "false, STALLED"})
  void asksThePendingEpochOnlyAfterItsHandover(boolean hasHandedOver, Health expected) {
    LedgerHealth serving = new LedgerHealth(0, 2, Health.SERVING, 0, 0, 3, 9);
    LedgerHealth stalled = new LedgerHealth(0, 1, Health.STALLED, 0, 0, 1, 9);
    IntFunction<NodeHealth> findStatus =
        operator -> {
          List<LedgerHealth> reports = List.of(operator > 3 || hasHandedOver ? serving : stalled);
          return new NodeHealth(
              operator, 1, operator < 3 && hasHandedOver ? List.of() : reports, List.of());
        };

    assertThat(
            NodeMonitor.getLedgerHealth(
                    createEpoch(1, 1, 2, 3), createEpoch(2, 3, 4, 5), findStatus)
                .health())
        .isEqualTo(expected);
  }

  private static EpochRecord createEpoch(int epoch, int... members) {
    PublicKey key = PublicKey.wrapArray(new byte[PublicKey.LENGTH]);
    return new EpochRecord(
        0,
        epoch,
        0,
        key,
        IntStream.of(members).mapToObj(member -> new Seat(member, key, Hash.ZERO)).toList(),
        epoch == 1 ? EpochRecord.State.ACTIVE : EpochRecord.State.REGISTERED,
        1,
        0,
        Hash.ZERO,
        null,
        null,
        null,
        0);
  }
}
