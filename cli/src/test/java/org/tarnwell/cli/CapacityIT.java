package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorClass;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.server.chain.OperatorAdmission;

/** Ledger 0 starts with the small operators 1 to 3 as its members. All others are large. */
class CapacityIT {
  private static final List<Integer> LARGE_CANDIDATES = List.of(4, 5, 6, 7, 8);
  private static final int CONCURRENT_PAYMENTS = 20;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private int paymentCount;

  @Test
  void busyLedgerMovesToLargeOperatorsAndItsRedrawAvoidsSmallOnes() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(9, 3).withBlockIntervalMs(1000));
        NetworkClient client = cluster.openClient()) {
      defineClasses(cluster);
      Wallet payer = cluster.openWallet(client, 0, 1_000_000);
      Wallet payee = cluster.openWallet(client, 0, 0);

      EpochRecord relocated = payUntil(client, payer, payee, epoch -> epoch.epoch() > 1);

      assertThat(relocated.listMembers()).isSubsetOf(LARGE_CANDIDATES);
      assertThat(TestCluster.listBlocks(client)).allMatch(block -> block.outcomes().isEmpty());
      assertThat(cluster.runChain("status").requireSuccess().output())
          .containsPattern("(?m)^0 +[0-9]+ +[0-9]+ +1 +- +false$");

      int killed = relocated.listMembers().getFirst();
      cluster.processes.getNode(killed).killProcess();
      payUntil(client, payer, payee, epoch -> epoch.findSeat(killed) == null);

      assertThat(TestCluster.listBlocks(client))
          .flatMap(block -> block.epochs())
          .filteredOn(epoch -> epoch.ledger() == 0 && epoch.epoch() > 1)
          .flatMap(EpochRecord::listMembers)
          .isSubsetOf(LARGE_CANDIDATES);
      assertThat(payee.getBalance().join().getBalance()).isEqualTo(paymentCount);
      checkAdministration(cluster, client);
      checkConcurrentChanges(cluster, client);
      cluster.processes.getNode(killed).startProcess();
      TestCluster.waitUntil(() -> cluster.runChain("status"), run -> run.exitCode() == 0);
      cluster.requireCleanAudit();
    }
  }

  /** A ledger needs class 1 above 5 entries per second. */
  private static void defineClasses(TestCluster cluster) throws Exception {
    cluster.runChain("set-class", "--class", 1, 0).requireFailure("define-classes");
    cluster
        .runChain(
            "define-classes",
            "--capacity-classes=20:1000000,100000:1000000",
            "--min-pool-size=2",
            "--load-window-blocks=3")
        .requireSuccess();
    cluster.runChain("set-class", "--class", 2, 0).requireFailure("must be within 0..1");
    cluster.runChain("set-class", "--class", 1, 9).requireFailure("operator=9 is not registered");
    cluster.runChain("set-class", "--class", 1, "0,4,5,6,7,8").requireSuccess();
  }

  /** Of several changes in one block, each either applies or fails with the advice to repeat it. */
  private static void checkConcurrentChanges(TestCluster cluster, NetworkClient client)
      throws Exception {
    List<Integer> operators = List.of(1, 2, 3);
    List<Future<CommandRun>> runs;
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      runs =
          operators.stream()
              .map(id -> executor.submit(() -> cluster.runChain("set-class", "--class", 1, id)))
              .toList();
    }
    CapacityStatus status = client.getChain().getCapacity().join();
    List<Integer> classes = new ArrayList<>();
    for (int index = 0; index < operators.size(); index++) {
      classes.add(status.operators().get(operators.get(index)).capacityClass());
      if (classes.getLast() == 1) {
        runs.get(index).get().requireSuccess();
      } else {
        runs.get(index).get().requireFailure("repeat this one");
      }
    }
    assertThat(classes).contains(1);
  }

  private static void checkAdministration(TestCluster cluster, NetworkClient client)
      throws Exception {
    Path operatorDirectory = cluster.processes.getNode(0).getFiles().directory();
    cluster.runChain("set-class", "--class", 0, 0).requireSuccess();
    CommandRun status =
        CommandRun.runMain("operator", "status", "--dir", operatorDirectory)
            .requireFailure("operator=0 has class=0, but its ledger=0 needs class=1");
    assertThat(status.output()).containsPattern("capacity class +0");

    cluster.runChain("set-load", "--ledger", 0, "--entry-count", 777_777).requireSuccess();
    assertThat(client.getChain().getCapacity().join().ledgers().getFirst().peakLoad())
        .matches(load -> load.entryCount() == 777_777 && load.entryRate() > 5);

    PublicKey newcomer = KeyFile.generateKey(0).getPublicKey();
    cluster.runChain("admit", newcomer, "--class", 1).requireSuccess();
    Path data = cluster.processes.getChain().getFiles().getDataDirectory();
    assertThat(data.resolve(OperatorAdmission.DIRECTORY).resolve(newcomer.toString())).exists();
    assertThat(TestCluster.listBlocks(client))
        .flatMap(block -> block.capacity() == null ? List.of() : block.capacity().operators())
        .contains(new OperatorClass(newcomer, 1));
  }

  /** Pays 1 at a time, and returns the first epoch of ledger 0 that meets condition. */
  private EpochRecord payUntil(
      NetworkClient client, Wallet payer, Wallet payee, Predicate<EpochRecord> condition) {
    Instant deadline = Instant.now().plus(TestCluster.TIMEOUT);
    while (true) {
      Stream.generate(() -> payer.sendPayment(payee.getAddress(), 1, ""))
          .limit(CONCURRENT_PAYMENTS)
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .forEach(result -> assertThat(result.status()).isEqualTo(Status.COMPLETED));
      paymentCount += CONCURRENT_PAYMENTS;
      EpochRecord epoch = ChainQueries.getCurrentEpoch(client.getChain().getRoute(0).join());
      if (condition.test(epoch)) {
        return epoch;
      }
      assertThat(Instant.now()).as("last epoch: %s", epoch).isBefore(deadline);
    }
  }
}
