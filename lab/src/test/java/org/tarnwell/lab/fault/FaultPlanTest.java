package org.tarnwell.lab.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.lab.byzantine.Behavior;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.WorkloadParser;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Hash;

class FaultPlanTest {
  private static final int OPERATOR_COUNT = 20;

  private Workload workload;

  /** In epoch e, ledger l has operator l + e - 1 and the five operators after it as members. */
  private static Block createBlock(int epoch, long timestampMs) {
    List<LedgerRecord> ledgers = new ArrayList<>();
    List<EpochRecord> epochs = new ArrayList<>();
    for (int ledger = 0; ledger < OPERATOR_COUNT; ledger++) {
      List<Seat> seats =
          IntStream.range(ledger + epoch, ledger + epoch + 5)
              .map(index -> index % OPERATOR_COUNT)
              .sorted()
              .mapToObj(member -> new Seat(member, null, Hash.ZERO))
              .toList();
      ledgers.add(new LedgerRecord(ledger, 1, 0, 5, 1, epoch, 0, epoch + 1, 0, null, null));
      epochs.add(
          new EpochRecord(
              ledger,
              epoch,
              (ledger + epoch - 1) % OPERATOR_COUNT,
              null,
              seats,
              EpochRecord.State.ACTIVE,
              epoch,
              0,
              Hash.ZERO,
              null,
              null));
    }
    return new Block(
        epoch,
        Hash.ZERO,
        timestampMs,
        List.of(),
        List.of(),
        ledgers,
        epochs,
        List.of(),
        List.of(),
        List.of(),
        0,
        List.of());
  }

  @Test
  void operatorThatJoinedDuringTheRunIsNoTarget() {
    Workload smaller =
        WorkloadParser.parseText(
            """
            {"network": {"operators": 10, "wallets": 20},
             "traffic": {"phases": [{"duration_s": 1, "rate": 1}]},
             "faults": [{"at_s": 1, "action": "kill", "target": "members_of:6:all"}]}
            """);
    FaultPlan plan = new FaultPlan(smaller, 0, () -> List.of(createBlock(1, 0)));
    assertThat(plan.resolveFaults(100).getFirst().targets()).containsExactly(7, 8, 9);
  }

  private List<ResolvedFault> resolveFaults(String faults) {
    workload =
        WorkloadParser.parseText(
            """
        {"network": {"operators": 20, "wallets": 20, "round_trip_ms": 40},
         "traffic": {"phases": [{"duration_s": 1, "rate": 1}]}, "faults": [%s]}
        """
                .formatted(faults.replace('\'', '"')));
    return new FaultPlan(workload, 0, () -> List.of(createBlock(1, 0), createBlock(2, 10_000)))
        .resolveFaults(100);
  }

  @Test
  void resolvesTargetsAsOfTheFaultsStart() {
    assertThat(
            resolveFaults(
                """
        {'at_s': 5, 'action': 'kill', 'target': ['operator_of:3', 'members_of:0:minority']},
        {'at_s': 15, 'action': 'kill', 'target': ['operator_of:3', 'chain', 'members_of:8:1']}
        """))
        .extracting(ResolvedFault::targets)
        .containsExactly(List.of(1, 2, 3), List.of(ResolvedFault.CHAIN, 4, 10));
  }

  @Test
  void randomTargetsLeaveEveryQuorumAMajority() {
    List<Integer> faulty =
        resolveFaults(
                """
        {'at_s': 1, 'action': 'kill', 'target': 'members_of:0:minority'}, {'at_s': 2, 'action': 'pause', 'target': 'random:5'}
        """)
            .stream()
            .flatMap(fault -> fault.targets().stream())
            .distinct()
            .toList();
    assertThat(faulty).hasSize(7);
    assertThat(createBlock(1, 0).epochs())
        .allMatch(
            epoch ->
                epoch.members().stream().filter(seat -> faulty.contains(seat.operator())).count()
                    <= 2);
    assertThatThrownBy(() -> resolveFaults("{'at_s': 2, 'action': 'pause', 'target': 'random:9'}"))
        .hasMessageContaining("random:9");
  }

  @Test
  void oneWayPartitionsDropOneDirection() {
    List<ResolvedFault> faults =
        resolveFaults(
            """
        {'at_s': 1, 'action': 'partition_inbound', 'target': 'operator:0', 'duration_s': 1},
        {'at_s': 3, 'action': 'partition_outbound', 'target': 'operator:0', 'duration_s': 1}
        """);
    Workload.NetworkSpec network = workload.network();
    assertThat(FaultState.computeState(network, faults, 0, 1).unreachablePeers()).isEmpty();
    assertThat(FaultState.computeState(network, faults, 1, 1).unreachablePeers())
        .containsExactly(0);
    assertThat(FaultState.computeState(network, faults, 0, 3).unreachablePeers())
        .hasSize(OPERATOR_COUNT - 1);
    assertThat(FaultState.computeState(network, faults, 1, 3).unreachablePeers()).isEmpty();
  }

  @Test
  void stacksAndUndoesFaults() {
    List<ResolvedFault> faults =
        resolveFaults(
            """
        {'at_s': 1, 'action': 'partition', 'target': ['operator:0', 'operator:1'], 'duration_s': 2},
        {'at_s': 2, 'action': 'isolate', 'target': 'operator:2', 'duration_s': 2},
        {'at_s': 1, 'action': 'delay', 'target': 'operator:0', 'delay_ms': 5, 'duration_s': 3},
        {'at_s': 1, 'action': 'censor', 'target': 'operator:0', 'duration_s': 3}
        """);
    FaultState partitioned = FaultState.computeState(workload.network(), faults, 0, 2);
    assertThat(partitioned.unreachablePeers()).hasSize(18).doesNotContain(1);
    assertThat(partitioned.chainUnreachable()).isFalse();
    assertThat(partitioned.sendDelayUs()).isEqualTo(25_000);
    assertThat(partitioned.behaviors()).containsExactly(Behavior.CENSOR);
    assertThat(FaultState.computeState(workload.network(), faults, 5, 2).unreachablePeers())
        .containsExactly(0, 1, 2);
    assertThat(FaultState.computeState(workload.network(), faults, 2, 3).chainUnreachable())
        .isTrue();
    assertThat(FaultState.computeState(workload.network(), faults, 0, 4))
        .isEqualTo(FaultState.computeState(workload.network(), List.of(), 0, 0));
  }
}
