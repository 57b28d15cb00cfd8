package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;

/** Ledger 0 has operator 0, and the next operators as its members. */
class DeclareLostIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster startCluster(int operatorCount, int quorumSize) throws Exception {
    return TestCluster.startCluster(
        directory, ClusterSpec.createSpec(operatorCount, quorumSize).withBlockIntervalMs(1000));
  }

  private static void waitForStatus(TestCluster cluster, String expectedText) throws Exception {
    TestCluster.waitUntil(
            () -> cluster.runChain("status"),
            run ->
                run.output()
                    .lines()
                    .anyMatch(line -> line.startsWith("ledger=0 ") && line.contains(expectedText)))
        .requireFailure("");
  }

  private static String waitForBalance(TestCluster cluster, Path keyFile) throws Exception {
    return TestCluster.waitUntil(
            () -> cluster.runWallet("balance", keyFile, "--timeout", "5s"),
            run -> run.exitCode() == 0)
        .getString("balance");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"1,2,3;[1, 2, 3]", "0,3,4,5;[3, 4, 5]"})
  void customerWithdrawsHerWholeBalanceAfterThreeOfFiveMembersAreGone(
      String lostOperators, String lostMembers) throws Exception {
    try (TestCluster cluster = startCluster(9, 5)) {
      Path customer = directory.resolve("customer.key");
      cluster.createFundedWallet(customer, 0, 500_000);
      cluster.runChain("status").requireSuccess();
      cluster.runChain("declare-lost", 7).requireFailure("operators=[7] answer");
      cluster.runChain("declare-lost", 7, "--ledger", 0).requireFailure("ledger=0 is not frozen");
      cluster.runChain("declare-lost", 7, "--ledger", 99).requireFailure("does not exist");
      cluster.runChain("declare-lost", 9).requireFailure("operator=9 is not registered");
      for (String operator : lostOperators.split(",", -1)) {
        cluster.processes.getNode(Integer.parseInt(operator)).killProcess();
      }
      waitForStatus(cluster, "members=" + lostMembers + " do not answer");

      cluster
          .runChain("declare-lost", lostOperators)
          .requireFailure("can lose completed payments: ledger=0 ");
      cluster
          .runChain("declare-lost", lostOperators, "--force")
          .requireFailure("do not answer, and may hold a copy");
      cluster
          .runChain("declare-lost", lostOperators, "--without", lostOperators, "--force")
          .requireSuccess();

      cluster
          .runWallet("withdraw", customer, "--amount", 500_000, "--timeout", "60s")
          .requireSuccess();
      assertThat(cluster.runWallet("account", customer).getString("balance")).isEqualTo("500000");
      assertThat(cluster.getBalance(customer)).isEqualTo("0");
      TestCluster.waitUntil(() -> cluster.runChain("status"), run -> run.exitCode() == 0);
      cluster.requireCleanAudit();
    }
  }

  /** Member 1 is gone, and member 2 has lost its disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ledgerWaitsForAMissingMemberUntilItIsDeclaredLost(boolean namesLedger) throws Exception {
    try (TestCluster cluster = startCluster(6, 3)) {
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

      waitForStatus(cluster, "members=[1] have not reported; members=[2] lost their data");
      Object[] payment = {
        "--to", payeeAddress, "--amount", 10, "--id", UUID.randomUUID(), "--timeout", "10s"
      };
      assertThat(cluster.runWallet("pay", payer, payment).getString("status")).isEqualTo("unknown");
      CommandRun.runMain("operator", "status", "--dir", wiped.getFiles().directory())
          .requireFailure("ledger=0");

      for (ManagedProcess process : List.of(wiped, cluster.processes.getChain())) {
        Path config = process.getFiles().getConfigFile();
        Path outdated =
            Files.writeString(
                config.resolveSibling("outdated.json"),
                Files.readString(config).replaceFirst("\\{", "{\"lost_operators\": [1],"));
        CommandRun.runTarnwell(process == wiped ? "node" : "chain", "--config", outdated)
            .requireFailure("tarnwell chain declare-lost");
      }
      if (namesLedger) {
        cluster.runChain("declare-lost", 1, 5, "--ledger", 0).requireFailure("must be among");
        cluster.runChain("declare-lost", 1, "--ledger", 0, "--withheld").requireFailure("excludes");
        cluster.runChain("declare-lost", 1, 2, "--ledger", 0).requireFailure("--force");
        cluster
            .runChain("declare-lost", 1, 2, "--ledger", 0, "--without", 1, "--force")
            .requireSuccess();
      } else {
        cluster.runChain("declare-lost", 1, 2, "--without", 1, "--force").requireSuccess();
      }

      assertThat(waitForBalance(cluster, payee)).isIn("100", "110");
      cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 1).requireSuccess();
    }
  }

  /** A read needs 5 of the 8 witnesses. */
  @Test
  void statusNamesTheWipedWitnessesThatAFreezeWaitsFor() throws Exception {
    try (TestCluster cluster = startCluster(8, 5)) {
      Path payer = directory.resolve("payer.key");
      cluster.createFundedWallet(payer, 0, 1000);
      for (int witness : List.of(6, 7)) {
        ManagedProcess wiped = cluster.processes.getNode(witness);
        wiped.killProcess();
        FileTrees.deleteTree(wiped.getFiles().getDataDirectory());
        wiped.startProcess();
      }
      cluster.processes.getNode(4).killProcess();
      cluster.processes.getNode(5).killProcess();

      waitForStatus(
          cluster,
          "members=[4, 5] have not reported; a witness read needs 1 more; witnesses=[4, 5] do not answer; witnesses=[6, 7] run, but lost their data");

      cluster.processes.getNode(4).startProcess();
      assertThat(waitForBalance(cluster, payer)).isEqualTo("1000");
    }
  }

  @Test
  void salvagedStoreKeepsAPaymentThatEveryParticipantLost() throws Exception {
    try (TestCluster cluster = startCluster(8, 3)) {
      Path payer = directory.resolve("payer.key");
      Path payee = directory.resolve("payee.key");
      cluster.createFundedWallet(payer, 0, 1000);
      String payeeAddress = cluster.createWallet(payee, 0);
      cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 100).requireSuccess();
      List<ManagedProcess> participants =
          List.of(0, 1, 2, 3).stream().map(cluster.processes::getNode).toList();
      for (ManagedProcess node : participants) {
        node.stopProcess();
      }
      for (ManagedProcess node : participants) {
        Path data = node.getFiles().getDataDirectory();
        Files.move(data.resolve("store"), data.resolve("store-corrupt-1"));
        node.startProcess();
      }
      waitForStatus(cluster, "members=[1, 2, 3] lost their data");

      for (ManagedProcess node : participants) {
        Object[] salvage = {
          "operator",
          "salvage",
          "--dir",
          node.getFiles().directory(),
          node.getFiles().getDataDirectory().resolve("store-corrupt-1")
        };
        assertThat(CommandRun.runMain(salvage).exitCode()).as("while the node runs").isOne();
        node.stopProcess();
        CommandRun.runMain(salvage).requireSuccess();
        node.startProcess();
      }
      waitForStatus(cluster, "members=[1, 2, 3] lost their data");
      cluster.previewUntilNodesAnswer("1,2,3").requireFailure("--force");
      assertThat(cluster.runChain("declare-lost", 1, 2, 3, "--force").requireSuccess().errors())
          .contains("can lose completed payments: ledger=0 ");

      assertThat(waitForBalance(cluster, payee)).isEqualTo("100");
      cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 1).requireSuccess();
    }
  }
}
