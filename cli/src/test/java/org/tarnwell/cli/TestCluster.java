package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.tarnwell.cli.cluster.ClusterBuilder;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LaunchOptions;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.chain.Block;

/** A real cluster, started and used through the command line. */
final class TestCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  final Path directory;
  final LocalCluster processes;
  final Map<String, String> environment = new HashMap<>();

  TestCluster(Path directory, LocalCluster processes) {
    this.directory = directory;
    this.processes = processes;
  }

  /** Omits the optimizing compiler, which would take most of a two-core machine. */
  static TestCluster startCluster(Path directory, ClusterSpec spec, String... jvmFlags)
      throws Exception {
    List<String> flags = new ArrayList<>(List.of(jvmFlags));
    flags.add("-XX:TieredStopAtLevel=1");
    TestCluster cluster =
        new TestCluster(
            directory,
            new ClusterBuilder(spec)
                .setLaunchOptions(
                    new LaunchOptions(LaunchOptions.DEFAULT.nodeMainClass(), null, flags))
                .buildCluster(directory.resolve("cluster")));
    try {
      cluster.runCluster("up").requireSuccess();
    } catch (Exception | AssertionError failure) {
      cluster.close();
      throw failure;
    }
    return cluster;
  }

  CommandRun runCluster(String command, Object... options) throws Exception {
    return runJoined(
        List.of("cluster", command, "--dir", processes.getDirectory(), "--json"), options);
  }

  CommandRun runChain(String command, Object... options) throws Exception {
    return runJoined(
        List.of("chain", command, "--config", processes.getChain().getFiles().getConfigFile()),
        options);
  }

  CommandRun runWallet(String command, Path keyFile, Object... options) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of(("wallet " + command).split(" ")));
    arguments.addAll(List.of("--network", processes.getNetworkFile(), "--key", keyFile, "--json"));
    return runJoined(arguments, options);
  }

  /** Returns a view of this cluster that runs every command as a process of its own. */
  TestCluster withLauncher() {
    TestCluster view = new TestCluster(directory, processes);
    view.environment.put("LC_ALL", "C");
    return view;
  }

  /** Uses the launcher if the command needs an environment or may start processes. */
  CommandRun runJoined(List<Object> arguments, Object... options) throws Exception {
    Object[] joined = Stream.concat(arguments.stream(), Arrays.stream(options)).toArray();
    return environment.isEmpty() && !arguments.contains("up")
        ? CommandRun.runMain(joined)
        : CommandRun.runProcess(CommandRun.createBuilder(environment, joined));
  }

  /** Returns the address of a new wallet. */
  String createWallet(Path keyFile, int ledger) throws Exception {
    return runWallet("create", keyFile, "--ledger", ledger).requireSuccess().getString("address");
  }

  String getBalance(Path keyFile) throws Exception {
    return runWallet("balance", keyFile).requireSuccess().getString("balance");
  }

  /** Returns the address of a new wallet that holds balance. */
  String createFundedWallet(Path keyFile, int ledger, long balance) throws Exception {
    String address = createWallet(keyFile, ledger);
    runCluster("fund", "--to", address, "--amount", balance).requireSuccess();
    return address;
  }

  CommandRun verifyReceipt(Path receipt) {
    return CommandRun.runMain(
            "receipt", "verify", "--json", "--network", processes.getNetworkFile(), receipt)
        .requireSuccess();
  }

  /** Repeats command until its run meets condition, and returns that run. */
  static CommandRun waitUntil(Callable<CommandRun> command, Predicate<CommandRun> condition)
      throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    CommandRun run = command.call();
    while (!condition.test(run)) {
      assertThat(Instant.now()).as("last run: %s", run).isBefore(deadline);
      Thread.sleep(POLL_INTERVAL);
      run = command.call();
    }
    return run;
  }

  /** Repeats `chain declare-lost` without --force until the nodes that are starting answer. */
  CommandRun previewUntilNodesAnswer(String operators) throws Exception {
    return waitUntil(
        () -> runChain("declare-lost", operators), run -> !run.errors().contains("do not answer"));
  }

  void requireCleanAudit() throws Exception {
    CommandRun audit =
        runJoined(List.of("audit", "--json", "--network", processes.getNetworkFile()));
    assertThat(audit.requireSuccess().getValue("replayed")).isEqualTo(true);
  }

  NetworkClient openClient() throws IOException {
    return NetworkClient.openNetwork(
        processes.getNetworkFile(),
        ClientOptions.DEFAULTS.withTimeout(TIMEOUT).withExpiryBlocks(Limits.MAX_EXPIRY_BLOCKS));
  }

  /** Opens a new wallet, and pays it balance from the wallet of the ledger's first operator. */
  Wallet openWallet(NetworkClient client, int ledger, long balance) throws IOException {
    Wallet wallet = client.getWallet(ledger, KeyFiles.generateSeed());
    assertThat(wallet.openWallet().join().status()).isEqualTo(Status.COMPLETED);
    if (balance > 0) {
      Wallet operator = client.loadWallet(processes.getNode(ledger).getFiles().getKeyFile());
      assertThat(operator.sendPayment(wallet.getAddress(), balance, "").join().status())
          .isEqualTo(Status.COMPLETED);
    }
    return wallet;
  }

  static List<Block> listBlocks(NetworkClient client) {
    List<Block> blocks = new ArrayList<>();
    BlockPage page;
    do {
      page = client.getChain().getBlocks(blocks.size() + 1, false).join();
      page.blocks().forEach(signed -> blocks.add(signed.block()));
    } while (blocks.size() < page.tipHeight());
    return blocks;
  }

  @Override
  public void close() throws IOException {
    try {
      processes.killAll();
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IOException(interrupted);
    }
  }
}
