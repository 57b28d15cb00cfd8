package org.tarnwell.cli.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.cluster.LaunchOptions;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Errors;
import picocli.CommandLine.Command;

/** Runs {@link DemoScenario} on a temporary cluster. */
@Command(
    name = "demo",
    description =
        "Start a network, pay across ledgers, kill an operator, show the failover and the takeover, and clean up.")
public final class DemoCommand extends BaseCommand {
  private static final int OPERATOR_COUNT = 7;
  private static final int QUORUM_SIZE = 5;
  private static final int BLOCK_INTERVAL_MS = 2000;

  /** The default of 30 would make the viewer wait a minute for the reassignment. */
  private static final int SILENCE_BLOCKS = 6;

  /** The demo ends before the optimizing compiler would pay off. */
  private static final List<String> JVM_FLAGS = List.of("-XX:TieredStopAtLevel=1");

  private @Nullable Path directory;
  private boolean closed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::destroyCluster, "demo-cleanup"));
    long startNs = System.nanoTime();
    Consumer<String> narrator =
        text -> {
          String line =
              "[%4.1f s] %s"
                  .formatted(
                      (System.nanoTime() - startNs) / 1e9, text.replace("\n", "\n         "));
          if (isJson()) {
            printDiagnostic(line);
          } else {
            printResult(line, line);
          }
        };
    DemoScenario.Outcome outcome;
    try {
      narrator.accept(
          "Starting a chain and %d operators: one ledger each, quorums of %d, a block every %d s."
              .formatted(OPERATOR_COUNT, QUORUM_SIZE, BLOCK_INTERVAL_MS / 1000));
      outcome = new DemoScenario(startCluster(), narrator).runScenes();
    } finally {
      destroyCluster();
    }
    return printResult(
        outcome,
        "Stopped all processes and deleted their data. For a network that stays up, run: tarnwell cluster up --dir DIR");
  }

  /** Excludes the shutdown hook, which would otherwise miss a process that starts after it. */
  private synchronized LocalCluster startCluster() throws IOException {
    if (closed) {
      throw new CommandException("the demo was interrupted");
    }
    directory = Files.createTempDirectory("tarnwell-demo-");
    LocalCluster cluster =
        new ClusterBuilder(
                ClusterSpec.createSpec(OPERATOR_COUNT, QUORUM_SIZE)
                    .withBlockIntervalMs(BLOCK_INTERVAL_MS)
                    .withSilenceBlocks(SILENCE_BLOCKS))
            .setLaunchOptions(
                new LaunchOptions(LaunchOptions.DEFAULT.nodeMainClass(), null, JVM_FLAGS))
            .buildCluster(directory);
    for (ManagedProcess process : cluster.listProcesses()) {
      process.startProcess();
    }
    return cluster;
  }

  private synchronized void destroyCluster() {
    closed = true;
    if (directory == null) {
      return;
    }
    try {
      if (LocalCluster.isCluster(directory)) {
        LocalCluster.openCluster(directory).killAll();
      }
      FileTrees.deleteTree(directory);
    } catch (IOException | InterruptedException failure) {
      printDiagnostic(
          "Cleanup failed (%s). Run: tarnwell cluster down --dir %s"
              .formatted(Errors.describeError(failure), directory));
    }
  }
}
