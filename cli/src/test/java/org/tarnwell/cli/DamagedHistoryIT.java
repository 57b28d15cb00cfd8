package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;

/** Nodes have one inverted bit each, in different updates. */
class DamagedHistoryIT {
  private static final int PAYMENT_COUNT = 400;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void wipedNodeCopiesTheWholeHistoryFromDamagedPeers() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      for (int count = 0; count < PAYMENT_COUNT; count++) {
        assertThat(payer.sendPayment(payee.getAddress(), 1, "").join().status())
            .isEqualTo(RequestResult.Status.COMPLETED);
      }
      List<ManagedProcess> nodes = cluster.processes.getNodes();
      ManagedProcess wiped = nodes.get(3);
      wiped.stopProcess();
      FileTrees.deleteTree(wiped.getFiles().getDataDirectory());
      for (int index = 0; index < 3; index++) {
        invertBit(nodes.get(index).getFiles().getDataDirectory(), 0.3 + 0.2 * index);
      }
      // The damage lasts only until the requests of the wiped node start its repair.
      for (ManagedProcess node : nodes.subList(0, 3)) {
        Path damaged = node.getFiles().directory();
        CommandRun.runMain(
                "operator", "backup", "--dir", damaged, "--output", directory.resolve("0.zip"))
            .requireFailure("fails its checksum");
      }
      // A backup must start no repair, or the wiped node would copy from an intact peer.
      assertThat(nodes).noneMatch(DamagedHistoryIT::hasLoggedDamage);
      wiped.startProcess();

      TestCluster.waitUntil(() -> cluster.runCluster("status"), _ -> hasWholeHistory(wiped));
      cluster.requireCleanAudit();
      requireNoStoreMovedAside(nodes);
    }
  }

  @Test
  void scrubberRepairsAnUpdateThatNobodyReads() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(500));
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      for (int count = 0; count < PAYMENT_COUNT; count++) {
        assertThat(payer.sendPayment(payee.getAddress(), 1, "").join().status())
            .isEqualTo(RequestResult.Status.COMPLETED);
      }
      ManagedProcess node = cluster.processes.getNode(1);
      invertBit(node.getFiles().getDataDirectory(), 0.3);
      // A backup checks every archived row, and starts no repair.
      Callable<CommandRun> backup =
          () ->
              CommandRun.runMain(
                  "operator",
                  "backup",
                  "--dir",
                  node.getFiles().directory(),
                  "--output",
                  directory.resolve("1.zip"));
      backup.call().requireFailure("fails its checksum");

      CheckpointIT.waitForEvent(node, "scrub_defect");
      TestCluster.waitUntil(backup, run -> run.exitCode() == 0);
      assertThat(hasLoggedDamage(node)).isTrue();
      requireNoStoreMovedAside(cluster.processes.getNodes());
      cluster.requireCleanAudit();
    }
  }

  /**
   * The archives' sizes stand in for a disk quota, which a test cannot set without privileges.
   * Sparse files use up the free space until the old archives are gone.
   */
  @Test
  void recoveryFitsADiskThatWasThreeQuartersFull() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      for (int count = 0; count < PAYMENT_COUNT; count++) {
        assertThat(payer.sendPayment(payee.getAddress(), 1, "").join().status())
            .isEqualTo(RequestResult.Status.COMPLETED);
      }
      ManagedProcess node = cluster.processes.getNode(3);
      Path data = node.getFiles().getDataDirectory();
      long capacityBytes = measureArchiveBytes(data) * 4 / 3;
      assertThat(capacityBytes).isPositive();
      node.stopProcess();
      Files.delete(data.resolve("store/CURRENT"));
      addSparseFiles(data.resolve("store"));
      try {
        node.startProcess();
        TestCluster.waitUntil(
            () -> cluster.runCluster("status"),
            _ -> hasLoggedDamage(node) && listFiles(data, "store-corrupt-", ".archive").isEmpty());
      } finally {
        listFiles(data, "store", ".sparse").forEach(File::delete);
      }
      TestCluster.waitUntil(() -> cluster.runCluster("status"), _ -> hasWholeHistory(node));
      assertThat(hasLoggedDamage(node)).isTrue();

      assertThat(measureArchiveBytes(data)).isLessThanOrEqualTo(capacityBytes);
      cluster.requireCleanAudit();
    }
  }

  /** Sparse files make the damaged store so large that no free space covers its reserve. */
  @Test
  void backfillPausesBeforeTheDiskIsFull() throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000));
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      ManagedProcess node = cluster.processes.getNode(0);
      Path data = node.getFiles().getDataDirectory();
      node.stopProcess();
      Path damaged = Files.move(data.resolve("store"), data.resolve("store-corrupt-1"));
      addSparseFiles(damaged);
      Supplier<CommandRun> status =
          () -> CommandRun.runMain("operator", "status", "--dir", node.getFiles().directory());
      try {
        node.startProcess();
        TestCluster.waitUntil(
            status::get,
            run -> run.errors().lines().allMatch(line -> line.contains("store-corrupt-*")));
        assertThat(payer.sendPayment(payee.getAddress(), 1, "").join().status())
            .isEqualTo(RequestResult.Status.COMPLETED);

        assertThat(status.get().requireFailure("the disk is nearly full").output())
            .contains("missing up to")
            .doesNotContain("complete");
      } finally {
        FileTrees.deleteTree(damaged);
      }
      TestCluster.waitUntil(status::get, run -> run.exitCode() == 0 && hasWholeHistory(node));
    }
  }

  private static long measureArchiveBytes(Path dataDirectory) throws Exception {
    // A checkpoint moves the updates from the log to the archive.
    AdminClient.findClient(dataDirectory).createCheckpoint(dataDirectory);
    return listFiles(dataDirectory, "store", ".archive").stream().mapToLong(File::length).sum();
  }

  private static List<File> listFiles(Path dataDirectory, String storePrefix, String suffix) {
    return Stream.of(dataDirectory.toFile().listFiles((_, name) -> name.startsWith(storePrefix)))
        .flatMap(store -> Stream.of(store.listFiles((_, name) -> name.endsWith(suffix))))
        .toList();
  }

  static void addSparseFiles(Path store) throws IOException {
    long fileBytes = 1L << 40;
    for (int index = 0; index * fileBytes < 10 * store.toFile().getTotalSpace(); index++) {
      try (RandomAccessFile file =
          new RandomAccessFile(store.resolve(index + ".sparse").toFile(), "rw")) {
        file.setLength(fileBytes);
      }
    }
  }

  enum Query {
    HISTORY,
    STATUS,
    REPEAT
  }

  /** One page of the history covers the damage of every node, so it needs a repair. */
  @ParameterizedTest
  @EnumSource
  void clientReadsUpdatesThatAreDamagedOnEveryNode(Query query) throws Exception {
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000));
        NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      List<UUID> ids = new ArrayList<>();
      // A node holds the results of the newest 256 updates in memory.
      for (int count = 0; count < 2 * PAYMENT_COUNT; count++) {
        RequestResult result = payer.sendPayment(payee.getAddress(), 1, "").join();
        assertThat(result.status()).isEqualTo(RequestResult.Status.COMPLETED);
        ids.add(result.id());
      }
      List<ManagedProcess> nodes = cluster.processes.getNodes();
      for (int index = 0; index < nodes.size(); index++) {
        invertBit(nodes.get(index).getFiles().getDataDirectory(), 0.2 + 0.1 * index);
      }

      if (query != Query.HISTORY) {
        List<CompletableFuture<RequestResult>> results =
            ids.stream()
                .map(
                    id ->
                        query == Query.STATUS
                            ? payer.getStatus(id)
                            : payer.sendPayment(id, payee.getAddress(), 1, ""))
                .toList();
        assertThat(results)
            .map(result -> result.join().status())
            .containsOnly(RequestResult.Status.COMPLETED);
      }
      assertThat(payee.getHistory(0, 1000).join().entries())
          .filteredOn(entry -> entry.type() == EntryType.CREDIT)
          .map(Result.WalletEntry::id)
          .isEqualTo(ids);

      requireNoStoreMovedAside(nodes);
      assertThat(nodes).anyMatch(DamagedHistoryIT::hasLoggedDamage);
      assertThat(payer.sendPayment(payee.getAddress(), 1, "").join().status())
          .isEqualTo(RequestResult.Status.COMPLETED);
      cluster.requireCleanAudit();
    }
  }

  private static boolean hasLoggedDamage(ManagedProcess node) {
    try {
      return Files.readString(node.getFiles().getLogFile()).contains("store_corrupt");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void requireNoStoreMovedAside(List<ManagedProcess> nodes) throws IOException {
    for (ManagedProcess node : nodes) {
      try (Stream<Path> entries = Files.list(node.getFiles().getDataDirectory())) {
        assertThat(entries).noneMatch(entry -> entry.toString().contains("store-corrupt-"));
      }
    }
  }

  private static void invertBit(Path dataDirectory, double fraction) throws Exception {
    // A checkpoint moves the updates from the log to the archive.
    AdminClient.findClient(dataDirectory).createCheckpoint(dataDirectory);
    try (RandomAccessFile file =
        new RandomAccessFile(dataDirectory.resolve("store/000001.archive").toFile(), "rw")) {
      long offset = (long) (file.length() * fraction);
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  private static boolean hasWholeHistory(ManagedProcess node) {
    try {
      AdminClient admin = AdminClient.findClient(node.getFiles().getDataDirectory());
      return admin != null
          && admin.getStatus().replicas().stream()
                  .filter(replica -> replica.certifiedHeight() > 0 && replica.backfillHeight() == 0)
                  .count()
              == 4;
    } catch (IOException _) {
      return false;
    } catch (InterruptedException interrupted) {
      throw new AssertionError(interrupted);
    }
  }
}
