package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.NetworkClient;

/** Ledger 0 has operator 0 and members 1 to 3. Ledger 4 has the other four operators. */
class DeclareBaseIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private static void payAmount(TestCluster cluster, Path payer, String payee, long amount)
      throws Exception {
    TestCluster.waitUntil(
        () -> {
          CommandRun run =
              cluster.runWallet(
                  "pay", payer, "--to", payee, "--amount", amount, "--timeout", "90s");
          assertThat(run.getString("status")).as("%s", run).isIn("completed", "rejected");
          return run;
        },
        run -> run.exitCode() == 0);
  }

  private static void waitForBalance(TestCluster cluster, Path keyFile, long expected)
      throws Exception {
    TestCluster.waitUntil(
        () -> cluster.runWallet("balance", keyFile, "--timeout", "5s"),
        run -> run.exitCode() == 0 && run.getString("balance").equals(String.valueOf(expected)));
  }

  private static void waitForStatus(TestCluster cluster, int ledger, String expectedText)
      throws Exception {
    TestCluster.waitUntil(
        () -> cluster.runChain("status"),
        run ->
            run.output()
                .lines()
                .anyMatch(
                    line ->
                        line.startsWith("ledger=" + ledger + " ") && line.contains(expectedText)));
  }

  private static void restoreBackup(ManagedProcess node) throws Exception {
    Path nodeDirectory = node.getFiles().directory();
    FileTrees.deleteTree(node.getFiles().getDataDirectory());
    CommandRun.runMain("operator", "restore", "--dir", nodeDirectory, nodeDirectory + ".zip")
        .requireSuccess();
  }

  @Test
  void everyCustomerWithdrawsAfterTheMembersRestoreOldBackupsWithoutTheOperator() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(8, 3).withBlockIntervalMs(1000));
        NetworkClient client = cluster.openClient()) {
      Path alice = directory.resolve("alice.key");
      Path bob = directory.resolve("bob.key");
      Path carol = directory.resolve("carol.key");
      String aliceAddress = cluster.createFundedWallet(alice, 0, 10_000);
      String bobAddress = cluster.createFundedWallet(bob, 0, 10_000);
      String carolAddress = cluster.createFundedWallet(carol, 4, 10_000);
      Path feedKey = directory.resolve("feed.key");
      cluster.runWallet("view-key add", alice, "--output", feedKey).requireSuccess();
      long fee = client.getChain().getRoute(0).join().ledger().fee();
      cluster.runChain("declare-base", 0, "--force").requireFailure("lacks the base");
      cluster.runChain("declare-base", 8).requireFailure("ledger=8 does not exist");
      List<ManagedProcess> members = Stream.of(1, 2, 3).map(cluster.processes::getNode).toList();
      for (ManagedProcess member : members) {
        Path path = member.getFiles().directory();
        CommandRun.runMain("operator", "backup", "--dir", path, "--output", path + ".zip")
            .requireSuccess();
      }

      Path voidReceipt = directory.resolve("receipt.json");
      cluster
          .runWallet("pay", alice, "--to", bobAddress, "--amount", 7, "--receipt", voidReceipt)
          .requireSuccess();
      payAmount(cluster, alice, carolAddress, 1000);
      payAmount(cluster, carol, bobAddress, 200);
      Object[] withdrawal = {"--amount", 3000, "--id", UUID.randomUUID(), "--timeout", "60s"};
      cluster.runWallet("withdraw", bob, withdrawal).requireSuccess();
      String voidCursor = cluster.runWallet("feed", feedKey, "--cursor", "0:2").getString("cursor");
      ManagedProcess operator = cluster.processes.getNode(0);
      operator.killProcess();
      for (ManagedProcess member : members) {
        member.killProcess();
      }
      for (ManagedProcess member : members) {
        restoreBackup(member);
        member.startProcess();
      }

      waitForStatus(cluster, 0, "members=[1, 2, 3] lost their data");
      waitForStatus(cluster, 1, "members=[2, 3] lost their data");
      waitForStatus(cluster, 6, "members=[1] lost their data");
      waitForStatus(cluster, 7, "members=[1, 2] lost their data");
      cluster
          .runChain("declare-lost", "0,1,2,3", "--force")
          .requireFailure("operators=[0] do not answer, and may hold a copy");
      cluster.runChain("declare-lost", "0,1,2,3", "--without", 0, "--force").requireSuccess();
      waitForStatus(cluster, 0, "chain declare-base 0");
      cluster.runChain("declare-base", 0, "--force").requireFailure("operator=0 does not answer");
      TestCluster.waitUntil(
              () -> cluster.runChain("declare-base", 0, "--without", 0),
              run -> run.errors().contains("--force"))
          .requireFailure("1 paid withdrawals of amount=3000");
      cluster.runChain("declare-base", 0, "--without", 0, "--force").requireSuccess();

      // Only the local payment of 7 is lost.
      waitForBalance(cluster, alice, 9000 - fee);
      waitForBalance(cluster, bob, 7200);
      cluster.runWallet("withdraw", bob, withdrawal).requireSuccess();
      assertThat(cluster.runWallet("account", bob).getString("balance")).isEqualTo("3000");
      CommandRun.runMain(
              "receipt", "verify", "--network", cluster.processes.getNetworkFile(), voidReceipt)
          .requireFailure("outside epoch");
      operator.startProcess();
      payAmount(cluster, alice, carolAddress, 50);
      payAmount(cluster, carol, aliceAddress, 20);
      cluster.runWallet("feed", feedKey, "--cursor", voidCursor).requireFailure("declared base");
      assertThat(cluster.runWallet("feed", feedKey, "--cursor", "0:1").output())
          .containsSubsequence("\"1000\"", "\"50\"", "\"20\"")
          .hasLineCount(3);

      Map<Path, Long> expectedBalances =
          Map.of(alice, 8970 - 2 * fee, bob, 7200L, carol, 10_830 - 2 * fee);
      for (Map.Entry<Path, Long> expected : expectedBalances.entrySet()) {
        Path customer = expected.getKey();
        assertThat(cluster.getBalance(customer)).isEqualTo(expected.getValue().toString());
        cluster
            .runWallet("withdraw", customer, "--amount", expected.getValue(), "--timeout", "60s")
            .requireSuccess();
        assertThat(cluster.runWallet("account", customer).getString("balance"))
            .isEqualTo(String.valueOf(expected.getValue() + (customer.equals(bob) ? 3000 : 0)));
      }
      cluster.runChain("approve-repair", 0, 4, "00").requireFailure("64 hexadecimal digits");
      cluster.runChain("approve-repair", 0, 4, "01".repeat(32)).requireSuccess();
      cluster.runChain("waive-repair", 0, 4).requireFailure("--force");
      cluster.runChain("waive-repair", 0, 4, "--force").requireSuccess();
      TestCluster.waitUntil(() -> cluster.runChain("status"), run -> run.exitCode() == 0);
      assertThat(TestCluster.listBlocks(client))
          .flatMap(block -> block.operators())
          .noneMatch(record -> record.convicted());
      cluster.requireCleanAudit();
    }
  }
}
