package org.tarnwell.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.crypto.Ed25519;

/**
 * The JVM's ahead-of-time cache for a node: its classes parsed and linked, and its method profiles.
 * All nodes of a dense cluster map this one file in place of repeating that work. It is recorded
 * from a node of a temporary network (journal/dense-clusters.md).
 */
final class AotCache {
  private static final String FILE_NAME = "node.aot";
  private static final int QUORUM_SIZE = 5;
  private static final int BLOCK_INTERVAL_MS = 2000;
  private static final int PAYMENTS_PER_ROUND = 2;
  private static final Duration TRAINING_DURATION = Duration.ofSeconds(6);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private AotCache() {}

  static Path getFile(Path clusterDirectory) {
    return clusterDirectory.resolve(FILE_NAME);
  }

  /** The JVM caches classes only if the class path consists of jar files. */
  static boolean isSupported(LaunchOptions launch) {
    return Arrays.stream(JvmCommand.getClassPath(launch).split(File.pathSeparator))
        .allMatch(entry -> Files.isRegularFile(Path.of(entry)));
  }

  static void createFile(Path clusterDirectory, LaunchOptions launch)
      throws IOException, InterruptedException {
    ClusterSpec spec =
        ClusterSpec.createSpec(QUORUM_SIZE + 1, QUORUM_SIZE)
            .withBlockIntervalMs(BLOCK_INTERVAL_MS)
            .withSeed(new SecureRandom().nextLong());
    LocalCluster cluster =
        new ClusterBuilder(spec)
            .setLaunchOptions(
                new LaunchOptions(
                    LaunchOptions.DEFAULT.nodeMainClass(),
                    launch.classPath(),
                    List.of(JvmCommand.C1_ONLY_FLAG)))
            .buildCluster(clusterDirectory.resolve("training"));
    try {
      String configurationFlag =
          "-XX:AOTConfiguration=" + cluster.getDirectory().resolve("node.aotconf");
      ManagedProcess recorder =
          cluster.createNodeProcess(0, List.of("-XX:AOTMode=record", configurationFlag));
      recorder.startProcess();
      cluster.startAll(TIMEOUT);
      sendTraffic(cluster, ClusterKeys.createKeys(spec));
      cluster.stopAll();
      ManagedProcess assembler =
          cluster.createNodeProcess(
              0,
              List.of(
                  "-XX:AOTMode=create",
                  configurationFlag,
                  "-XX:AOTCache=" + getFile(clusterDirectory).toAbsolutePath()));
      assembler.startProcess();
      if (!assembler.waitForExit(TIMEOUT) || !Files.exists(getFile(clusterDirectory))) {
        throw new IOException("the JVM created no AOT cache. " + assembler.describeLog());
      }
    } catch (CompletionException failure) {
      throw new IOException("the training run for the AOT cache failed: " + failure, failure);
    } finally {
      cluster.destroyCluster();
    }
  }

  private static void sendTraffic(LocalCluster cluster, ClusterKeys keys) {
    try (NetworkClient client =
        new NetworkClient(cluster.getNetwork(), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      List<Wallet> wallets = new ArrayList<>();
      for (int ledger = 0; ledger < cluster.getNodes().size(); ledger++) {
        wallets.add(client.getWallet(ledger, keys.createOperatorSigner(Ed25519.SCHEME, ledger)));
      }
      long deadlineNs = System.nanoTime() + TRAINING_DURATION.toNanos();
      for (int round = 0; System.nanoTime() - deadlineNs < 0; round++) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int index = 0; index < wallets.size(); index++) {
          Wallet wallet = wallets.get(index);
          for (int payment = 0; payment < PAYMENTS_PER_ROUND; payment++) {
            int distance = 1 + (round + payment) % QUORUM_SIZE;
            Wallet recipient = wallets.get((index + distance) % wallets.size());
            calls.add(wallet.sendPayment(recipient.getAddress(), 1, ""));
          }
          calls.add(round % 2 == 0 ? wallet.getBalance() : wallet.getHistory(round, 10));
        }
        calls.forEach(CompletableFuture::join);
      }
    }
  }
}
