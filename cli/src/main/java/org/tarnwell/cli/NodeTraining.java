package org.tarnwell.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterKeys;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.server.NodeServer;
import org.tarnwell.server.config.NodeConfig;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.runtime.ConfigFiles;
import org.tarnwell.server.runtime.TrainedClasses;

/**
 * The run from which a node's ahead-of-time cache is recorded (journal/node-jvm.md): payments and
 * reads on a temporary loopback network, whose servers are all threads of this JVM.
 */
public final class NodeTraining {
  private static final int OPERATOR_COUNT = 6;
  private static final int WALLETS_PER_LEDGER = 200;
  private static final int BLOCK_INTERVAL_MS = 2000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Bounds the build on a slow machine. */
  private static final Duration MAX_STAGE_DURATION = Duration.ofSeconds(20);

  private NodeTraining() {}

  /** The arguments are an empty directory, and the cache's file. */
  public static void main(String[] arguments) throws Exception {
    // The servers' threads end only with the JVM.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    FutureTask<Boolean> run =
        new FutureTask<>(
            () -> {
              runNetwork(Path.of(arguments[0], "network"));
              return true;
            });
    Thread.ofPlatform().daemon().start(run);
    run.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    TrainedClasses.writeList(Path.of(arguments[1]));
    System.exit(0);
  }

  private static void runNetwork(Path directory) throws IOException, InterruptedException {
    ClusterSpec spec =
        ClusterSpec.createSpec(OPERATOR_COUNT, 5)
            .withBlockIntervalMs(BLOCK_INTERVAL_MS)
            .withSeed(new Random().nextLong());
    ClusterKeys keys = ClusterKeys.createKeys(spec);
    List<Signer> signers =
        IntStream.range(0, WALLETS_PER_LEDGER)
            .mapToObj(_ -> new Signer(Ed25519.SCHEME, keys.networkId(), KeyFiles.generateSeed()))
            .toList();
    List<Entry.OpeningBalance> balances =
        signers.stream()
            .map(signer -> new Entry.OpeningBalance(signer.getPublicKey(), 1_000_000))
            .toList();
    spec = spec.withLedger(0, LedgerSpec.createSpec(List.of(1, 2, 3)));
    for (int ledger = 0; ledger < OPERATOR_COUNT; ledger++) {
      spec = spec.withLedger(ledger, spec.ledgers().get(ledger).withWallets(balances));
    }
    LocalCluster cluster = new ClusterBuilder(spec).buildCluster(directory);
    NodeServer.loadClasses();
    startServer("chain", cluster.getChain());
    for (int index = 0; index < OPERATOR_COUNT; index++) {
      ManagedProcess node = cluster.getNodes().get(index);
      setThreadCount(node.getFiles().getConfigFile(), index % 3 == 2 ? 1 : 0);
      startServer("node", node);
    }
    try (NetworkClient client =
        new NetworkClient(cluster.getNetwork(), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
      List<Wallet> wallets = new ArrayList<>();
      for (int ledger = 0; ledger < OPERATOR_COUNT; ledger++) {
        for (Signer signer : signers) {
          wallets.add(client.getWallet(ledger, signer));
        }
      }
      // Small updates first, then large ones.
      sendTraffic(wallets, 3000, 12);
      sendTraffic(wallets, 12_000, 1000);
    }
  }

  /** The profiles must cover small and large machines, whichever machine records them. */
  private static void setThreadCount(Path configFile, int threadCount) throws IOException {
    NodeConfig config = ConfigFiles.readJson(NodeConfig.class, configFile);
    Files.writeString(
        configFile,
        Json.writeIndented(
            new NodeConfig(
                config.version(),
                config.networkFile(),
                config.keyFile(),
                config.dataDirectory(),
                config.peerListen(),
                config.apiListen(),
                config.adminListen(),
                config.adminTokenFile(),
                null,
                new ResourceLimits(
                    null, null, null, null, null, null, null, threadCount, threadCount),
                null)));
  }

  private static void startServer(String command, ManagedProcess process) {
    String[] arguments = {command, process.getFiles().getConfigFile().toString()};
    Thread.ofPlatform().daemon().start(() -> Main.main(arguments));
  }

  private static void sendTraffic(List<Wallet> wallets, int paymentCount, int maxInFlight)
      throws InterruptedException {
    Random random = new Random(paymentCount);
    Semaphore permits = new Semaphore(maxInFlight);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    long deadlineNanos = System.nanoTime() + MAX_STAGE_DURATION.toNanos();
    for (int index = 0; index < paymentCount && System.nanoTime() - deadlineNanos < 0; index++) {
      permits.acquire();
      int senderIndex = random.nextInt(wallets.size());
      Wallet sender = wallets.get(senderIndex);
      Wallet recipient =
          wallets.get((senderIndex + 1 + random.nextInt(wallets.size() - 1)) % wallets.size());
      calls.add(
          sender
              .sendPayment(recipient.getAddress(), 1, "")
              .whenComplete((_, _) -> permits.release()));
      if (index % 2 == 0) {
        calls.add(index % 8 == 0 ? recipient.getHistory(0, 10) : recipient.getBalance());
      }
    }
    calls.forEach(CompletableFuture::join);
  }
}
