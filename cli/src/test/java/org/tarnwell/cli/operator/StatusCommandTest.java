package org.tarnwell.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.client.KeyFile;
import org.tarnwell.protocol.api.Health;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.replication.host.DiskLevel;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.storage.DiskUsage;

class StatusCommandTest {
  private static List<String> listProblems(boolean isConvicted) {
    OperatorRecord row =
        new OperatorRecord(
            3, KeyFile.generateKey(null).getPublicKey(), "a:1", "http://a", isConvicted, 0, 0);
    return StatusCommand.listChainProblems(
        new StatusCommand.Status("", 0L, row, List.of(), null, null, null));
  }

  @ParameterizedTest
  @CsvSource({
    "MEMBER, AMNESIA, 0, false, lost its state,",
    "MEMBER, SYNCING, 0, false, is syncing,",
    "MEMBER, SERVING, 9, true, keep store-corrupt,",
    "MEMBER, SERVING, 9, false,,",
    "MEMBER, SERVING, 0, true,,",
    "MEMBER, SERVING, 0, false, ledgers=[4] refuse payments, 4",
    "MEMBER, FROZEN, 0, false, 'members=[4, 5], or witnesses=[9]',",
    "NEWCOMER, SYNCING, 9, false,,"
  })
  void replicaIsAProblemIfItCannotSignOrNeedsAQuarantinedStoreOrHasDiverged(
      NodeStatus.Role role,
      NodeStatus.Phase phase,
      long backfillHeight,
      boolean hasQuarantinedStore,
      String expectedText,
      Integer divergedLedger) {
    NodeStatus.ReplicaStatus replica =
        new NodeStatus.ReplicaStatus(
            0,
            1,
            role,
            phase,
            9,
            9,
            0,
            0,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0,
            0,
            backfillHeight,
            Health.DEGRADED,
            0,
            0,
            4,
            0,
            divergedLedger == null ? null : List.of(divergedLedger),
            phase == NodeStatus.Phase.FROZEN
                ? new NodeStatus.FreezeWait(List.of(4, 5), List.of(9))
                : null);
    assertThat(
            StatusCommand.listProblems(
                new AdminStatus(
                    3,
                    1,
                    List.of(replica),
                    List.of(),
                    new DiskUsage(DiskLevel.NORMAL, 0, 0, 0, null, List.of())),
                hasQuarantinedStore))
        .hasSize(expectedText == null ? 0 : 1)
        .allMatch(problem -> problem.contains(expectedText));
  }

  @Test
  void convictionIsAProblemAfterTheStakeIsForfeited() {
    assertThat(listProblems(true)).singleElement().asString().contains("operator=3 is convicted");
    assertThat(listProblems(false)).isEmpty();
  }
}
