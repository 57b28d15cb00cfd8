package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.AdminClient;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.storage.ArchiveLink;
import org.tarnwell.server.storage.DiskUsage;

/** A node on a file system that another program fills. */
class FullDiskIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void nodeKeepsItsLedgerAtTheReserveAndResignsOnAFullDisk() throws Exception {
    try (SmallDisk disk = new SmallDisk(directory.resolve("disk"), 160 << 20);
        TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(5, 3).withBlockIntervalMs(1000));
        NetworkClient client = cluster.openClient()) {
      ManagedProcess node = cluster.processes.getNode(0);
      Path operator = node.getFiles().directory();
      Callable<CommandRun> status =
          () -> CommandRun.runMain("operator", "status", "--dir", operator);
      node.stopProcess();
      disk.moveDirectory(node.getFiles().getDataDirectory());
      node.startProcess();
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      TestCluster.waitUntil(
          status, run -> run.exitCode() == 0 && run.output().matches("(?s).*until full +[0-9].*"));
      assertThat(status.call().output()).contains("size of ledger 0");
      DiskUsage usage = getStatus(node).disk();
      assertThat(usage.ledgers()).hasSizeGreaterThan(1).allMatch(ledger -> ledger.bytes() > 0);

      disk.fillUntil(usage.reserveBytes() - (1 << 20));
      TestCluster.waitUntil(
          status, run -> run.errors().contains("only the ledgers that it operates"));
      TestCluster.waitUntil(
          status, run -> !run.output().matches("(?s).* (member|newcomer|former) .*"));
      requirePayment(payer, payee);
      assertThat(getStatus(node).replicas())
          .map(NodeStatus.ReplicaStatus::role)
          .containsExactly(NodeStatus.Role.OPERATOR);

      disk.fillUntil(0);
      TestCluster.waitUntil(status, run -> run.errors().contains("is full"));
      requirePayment(payer, payee);
      node.killProcess();
      disk.fillUntil(0);
      node.startProcess();
      CommandRun.runMain("operator", "resign", "--dir", operator).requireSuccess();
      status.call().requireFailure("is full");
      node.requireRunning();

      disk.deleteFiller();
      TestCluster.waitUntil(status, run -> run.output().contains("store size"));
      requirePayment(payer, payee);
      assertThat(payee.getHistory(0, 100).join().entries().getLast().balance()).isEqualTo(3);
      assertThat(Files.readString(node.getFiles().getLogFile()))
          .contains("disk_full")
          .doesNotContain("process_halted", "store_corrupt");
      cluster.requireCleanAudit();
    }
  }

  @Test
  void archiveOnAnotherVolumeIsMonitoredBackedUpAndNeverTakenForLost() throws Exception {
    try (SmallDisk disk = new SmallDisk(directory.resolve("disk"), 160 << 20);
        TestCluster cluster =
            TestCluster.startCluster(
                directory, ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000));
        NetworkClient client = cluster.openClient()) {
      ManagedProcess node = cluster.processes.getNode(0);
      Path operator = node.getFiles().directory();
      Path data = node.getFiles().getDataDirectory();
      Path config = node.getFiles().getConfigFile();
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      // A checkpoint moves the updates from the log to the archive.
      AdminClient.findClient(data).createCheckpoint(data);
      node.stopProcess();
      Files.writeString(
          config,
          Files.readString(config)
              .replaceFirst("\\{", "{\"archive_directory\": \"" + disk.getRoot() + "\","));
      node.startProcess();
      LocalCluster.waitUntilReady(List.of(node), TestCluster.TIMEOUT);
      requirePayment(payer, payee);
      Path backup = directory.resolve("running.zip");
      CommandRun.runMain("operator", "backup", "--dir", operator, "--output", backup)
          .requireSuccess();
      List<Path> linkedFiles = ArchiveLink.listLinkedFiles(data.resolve("store"));
      assertThat(linkedFiles).isNotEmpty().allMatch(file -> file.startsWith(disk.getRoot()));
      assertThat(listArchiveEntries(backup)).hasSizeGreaterThan(linkedFiles.size());

      Callable<CommandRun> status =
          () -> CommandRun.runMain("operator", "status", "--dir", operator);
      disk.fillUntil(1 << 20);
      TestCluster.waitUntil(status, run -> run.errors().contains("is full"));
      assertThat(getStatus(node).disk().freeBytes()).isLessThanOrEqualTo(1 << 20);
      assertThat(ChainJournalIT.fetchText(node.getUrl() + "/metrics"))
          .contains("tarnwell_archive_disk_free_bytes");
      node.stopProcess();
      node.startProcess();
      TestCluster.waitUntil(status, _ -> readLog(node).contains("the node starts once it has"));
      assertThat(status.call().errors()).contains("the disk of " + disk.getRoot() + " is full");
      CommandRun.runMain(
              "operator", "backup", "--dir", operator, "--output", directory.resolve("full.zip"))
          .requireSuccess();
      disk.deleteFiller();
      node.stopProcess();
      Path stoppedBackup = directory.resolve("stopped.zip");
      CommandRun.runMain("operator", "backup", "--dir", operator, "--output", stoppedBackup)
          .requireSuccess();
      assertThat(listArchiveEntries(stoppedBackup)).containsAll(listArchiveEntries(backup));

      Path linked = ArchiveLink.findTarget(data.resolve("store"));
      Path hidden = Files.move(linked, linked.resolveSibling("unmounted"));
      node.startProcess();
      TestCluster.waitUntil(status, _ -> readLog(node).contains("mount its volume"));
      node.killProcess();
      Files.move(hidden, linked);
      CommandRun.runMain("operator", "restore", "--discard", "--dir", operator, stoppedBackup)
          .requireSuccess();
      node.startProcess();
      LocalCluster.waitUntilReady(List.of(node), TestCluster.TIMEOUT);
      requirePayment(payer, payee);
      assertThat(readLog(node)).doesNotContain("store_corrupt");
      cluster.requireCleanAudit();
    }
  }

  @Test
  void backupBesideAFullVolumeLeavesTheNodeRunning() throws Exception {
    try (SmallDisk archiveDisk = new SmallDisk(directory.resolve("archive"), 160 << 20);
        SmallDisk dataDisk = new SmallDisk(directory.resolve("disk"), 160 << 20);
        TestCluster cluster =
            TestCluster.startCluster(
                directory,
                ClusterSpec.createSpec(4, 3).withBlockIntervalMs(1000).withSilenceBlocks(300));
        NetworkClient client = cluster.openClient()) {
      ManagedProcess node = cluster.processes.getNode(0);
      Path operator = node.getFiles().directory();
      Path config = node.getFiles().getConfigFile();
      node.stopProcess();
      Files.writeString(
          config,
          Files.readString(config)
              .replaceFirst("\\{", "{\"archive_directory\": \"" + archiveDisk.getRoot() + "\","));
      node.startProcess();
      LocalCluster.waitUntilReady(List.of(node), TestCluster.TIMEOUT);
      Wallet payer = cluster.openWallet(client, 0, 10_000);
      Wallet payee = cluster.openWallet(client, 0, 0);
      requirePayment(payer, payee);

      archiveDisk.fillUntil(0);
      Path backup = directory.resolve("full-archive.zip");
      runBackup(node, backup).requireSuccess();
      archiveDisk.fillUntil(0);
      runBackup(node, archiveDisk.getRoot().resolve("backup.zip"))
          .requireFailure("Choose another volume");
      assertThat(getStatus(node).disk().freeBytes()).isZero();
      assertThat(readLog(node)).doesNotContain("write_failed");

      node.stopProcess();
      archiveDisk.deleteFiller();
      CommandRun.runMain("operator", "restore", "--discard", "--dir", operator, backup)
          .requireSuccess();
      node.startProcess();
      LocalCluster.waitUntilReady(List.of(node), TestCluster.TIMEOUT);
      requirePayment(payer, payee);
      assertThat(readLog(node)).doesNotContain("store_corrupt");

      ManagedProcess member = cluster.processes.getNode(1);
      member.stopProcess();
      dataDisk.moveDirectory(member.getFiles().getDataDirectory());
      member.startProcess();
      LocalCluster.waitUntilReady(List.of(member), TestCluster.TIMEOUT);
      dataDisk.fillUntil(2 << 20);
      runBackup(member, directory.resolve("full-data.zip")).requireFailure("Free some space");
      assertThat(getStatus(member).disk().freeBytes()).isPositive();
      assertThat(readLog(member)).doesNotContain("write_failed");
    }
  }

  private static CommandRun runBackup(ManagedProcess node, Path output) {
    return CommandRun.runMain(
        "operator", "backup", "--dir", node.getFiles().directory(), "--output", output);
  }

  private static List<String> listArchiveEntries(Path backup) throws IOException {
    try (ZipFile zip = new ZipFile(backup.toFile())) {
      return zip.stream().map(ZipEntry::getName).filter(name -> name.endsWith(".archive")).toList();
    }
  }

  private static String readLog(ManagedProcess node) {
    try {
      return Files.readString(node.getFiles().getLogFile());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static AdminStatus getStatus(ManagedProcess node) throws Exception {
    return AdminClient.findClient(node.getFiles().getDataDirectory()).getStatus();
  }

  private static void requirePayment(Wallet payer, Wallet payee) {
    assertThat(payer.sendPayment(payee.getAddress(), 1, "").join().status())
        .isEqualTo(RequestResult.Status.COMPLETED);
  }

  /** Members 1 and 2 of ledger 0 are at the level disk_full, and member 3 sees the stall. */
  @Test
  void chainStatusNamesALedgerWhoseMembersAnswerButCannotRunIt() throws Exception {
    try (SmallDisk first = new SmallDisk(directory.resolve("first"), 160 << 20);
        SmallDisk second = new SmallDisk(directory.resolve("second"), 160 << 20);
        TestCluster cluster =
            TestCluster.startCluster(
                directory,
                ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000).withSilenceBlocks(300))) {
      List<SmallDisk> disks = List.of(first, second);
      List<ManagedProcess> members = cluster.processes.getNodes().subList(1, 3);
      cluster.processes.getChain().stopProcess();
      for (int index = 0; index < disks.size(); index++) {
        members.get(index).stopProcess();
        disks.get(index).moveDirectory(members.get(index).getFiles().getDataDirectory());
        disks.get(index).fillUntil(28 << 20);
        members.get(index).startProcess();
      }
      cluster.processes.getChain().startProcess();
      Path config = cluster.processes.getChain().getFiles().getConfigFile();

      TestCluster.waitUntil(
          () -> CommandRun.runMain("chain", "status", "--config", config, "--json"),
          run ->
              run.exitCode() == 1
                  && run.output().replaceAll("\\s", "").contains("\"stalled_members\":[1,2,3]"));
    }
  }
}
