package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;

class LostOperatorIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Of ledger 0's members, 1 is gone and 2 has lost its disk. Both settings are necessary. */
  @Test
  void ledgerWaitsForAMissingMemberUntilItIsListedAsLost() throws Exception {
    try (TestCluster cluster =
        TestCluster.startCluster(
            directory, ClusterSpec.createSpec(6, 3).withBlockIntervalMs(1000))) {
      Path payer = directory.resolve("payer.key");
      Path payee = directory.resolve("payee.key");
      cluster.createFundedWallet(payer, 0, 1000);
      String payeeAddress = cluster.createWallet(payee, 0);
      cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 100).requireSuccess();

      ManagedProcess wiped = cluster.processes.getNode(2);
      cluster.processes.getNode(1).killProcess();
      wiped.killProcess();
      FileTrees.deleteTree(wiped.getFiles().getDataDirectory());
      wiped.startProcess();
      UUID id = UUID.randomUUID();
      Object[] payment = {"--to", payeeAddress, "--amount", 10, "--id", id, "--timeout", "5s"};
      TestCluster.waitUntil(
          () -> cluster.runWallet("pay", payer, payment),
          run -> {
            assertThat(run.getString("status")).isEqualTo("unknown");
            return isAwaitingOperator(wiped, 1);
          });
      CommandRun.runMain("operator", "status", "--dir", wiped.getFiles().directory())
          .requireFailure("ledger=0 is stalled");

      for (ManagedProcess process : List.of(wiped, cluster.processes.getChain())) {
        process.stopProcess();
        Path config = process.getFiles().getConfigFile();
        Files.writeString(
            config, Files.readString(config).replaceFirst("\\{", "{\"lost_operators\": [1],"));
        process.startProcess();
      }

      // The payment may have expired meanwhile, so a read shows that the ledger commits again.
      CommandRun balance =
          TestCluster.waitUntil(
              () -> cluster.runWallet("balance", payee, "--timeout", "5s"),
              run -> run.exitCode() == 0);
      assertThat(balance.getString("balance")).isIn("100", "110");
      cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 1).requireSuccess();
    }
  }

  private static boolean isAwaitingOperator(ManagedProcess node, int operator) {
    return linesOf(node.getFiles().getLogFile()).stream()
        .anyMatch(
            line ->
                line.contains("recovery_waiting")
                    && line.contains("\"ledger\":0")
                    && line.contains("operators=[" + operator + "]"));
  }
}
