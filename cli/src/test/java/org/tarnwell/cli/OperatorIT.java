package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.cli.cluster.PortReservations;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.wallet.AccountAddress;

/** Runs the commands of docs/operating.md and of the systemd unit, with TLS, on a real network. */
class OperatorIT {
  /** A restart that silences a node for about 20 s deposes it, and fails the test. */
  private static final int SILENCE_BLOCKS = 7;

  private static final String PASSWORD = "test-only";
  private static final int CUSTOMER_COUNT = 500;
  private static final int JOINED_LEDGER = 5;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private ManagedProcess node;
  private Path operatorDirectory;

  @AfterEach
  void stopProcesses() throws Exception {
    try (TestCluster _ = cluster) {
      if (node != null) {
        node.killProcess();
      }
    }
  }

  @Test
  void walkThroughRunsFromInitToResignation() throws Exception {
    Map<String, String> tls = createCertificate();
    // The trust store stands for a public authority, which the chain's probes trust too.
    cluster =
        TestCluster.startCluster(
            directory,
            ClusterSpec.createSpec(JOINED_LEDGER, 3)
                .withBlockIntervalMs(3000)
                .withSilenceBlocks(SILENCE_BLOCKS),
            tls.get("TARNWELL_JAVA_OPTS").split(" "));
    cluster.environment.putAll(tls);
    assignHost("first-host");
    Path operatorKey = directory.resolve("offline-account.key");
    cluster.environment.put("ACCOUNT_KEY", operatorKey.toString());
    cluster.environment.putAll(
        Map.of(
            "NETWORK",
            cluster.processes.getNetworkFile().toString(),
            "HOST",
            "127.0.0.1",
            "LISTEN_HOST",
            "127.0.0.1",
            "LEDGER",
            Integer.toString(JOINED_LEDGER),
            "BACKUP",
            directory.resolve("backup.zip").toString()));

    runSection("Create the keys and configuration").requireSuccess();
    runSection("Create the keys and configuration").requireFailure("never overwritten");
    cluster
        .runJoined(List.of("operator", "status", "--dir", operatorDirectory))
        .requireFailure("the node is down");
    startNode();

    cluster
        .runCluster(
            "fund",
            "--account",
            new AccountAddress(KeyFiles.readKeyFile(operatorKey).getPublicKey()),
            "--amount",
            5_000_000_000L)
        .requireSuccess();
    assertThat(runSection("Join").requireSuccess().output())
        .contains("runs ledger " + JOINED_LEDGER)
        .containsPattern("operator +serving");
    assertThat(runSection("Join").requireSuccess().errors()).contains("nothing is posted");

    Path customer = importCustomers();
    runSection("Adjust liquidity").requireSuccess();
    assertThat(
            cluster
                .runWallet("balance", operatorKey, "--ledger", JOINED_LEDGER)
                .requireSuccess()
                .getString("balance"))
        .isEqualTo(Long.toString(1_000_000 - CUSTOMER_COUNT * 1000 + 500_000));

    assertThat(
            cluster
                .runWallet("account", operatorDirectory.resolve("key.json"))
                .getString("balance"))
        .isEqualTo("0");
    cluster
        .runWallet(
            "withdraw",
            operatorDirectory.resolve("key.json"),
            "--ledger",
            JOINED_LEDGER,
            "--amount",
            1)
        .requireFailure("not open");

    Path merchant = directory.resolve("merchant.key");
    String merchantAddress = cluster.createWallet(merchant, 0);
    runSection("Back up").requireSuccess();
    // The backup lacks this payment, which the restored node must not forget.
    cluster.runWallet("pay", customer, "--to", merchantAddress, "--amount", 100).requireSuccess();
    runSection("Restore").requireFailure("in use by another process");
    moveToNewHost();
    cluster.runWallet("pay", customer, "--to", merchantAddress, "--amount", 100).requireSuccess();

    runSection("Resign").requireSuccess();
    cluster.runWallet("pay", customer, "--to", merchantAddress, "--amount", 100).requireSuccess();
    assertThat(cluster.getBalance(customer)).isEqualTo("694");
    assertThat(cluster.getBalance(merchant)).isEqualTo("300");
    cluster.requireCleanAudit();
    try (NetworkClient client = cluster.openClient()) {
      assertThat(TestCluster.listBlocks(client))
          .flatMap(Block::stakeEvents)
          .isNotEmpty()
          .noneMatch(event -> event.kind() == StakeEvent.Kind.SEIZED);
    }
    requireMetricsAndRunbookOfAlerts();
  }

  /** Returns the key file of one customer, who has a balance of 1000. */
  private Path importCustomers() throws Exception {
    Path customer = directory.resolve("customer.key");
    StringBuilder rows =
        new StringBuilder(
            "address,balance\n"
                + KeyFiles.createKeyFile(customer, JOINED_LEDGER).getAddress()
                + ",1000\n");
    for (int index = 1; index < CUSTOMER_COUNT; index++) {
      rows.append(KeyFile.generateKey(JOINED_LEDGER).getAddress()).append(",1000\n");
    }
    Path file = Files.writeString(directory.resolve("customers.csv"), rows);
    List<Object> importCommand =
        List.of(
            "operator",
            "import",
            "--dir",
            operatorDirectory,
            file,
            "--json",
            "--account-key",
            cluster.environment.get("ACCOUNT_KEY"));
    cluster.runJoined(importCommand.subList(0, 6)).requireFailure("--account-key");
    cluster.runJoined(importCommand).requireFailure("the rows need 500000");
    assertThat(runSection("Import customers").requireSuccess().output())
        .contains("Would import 500 wallets", "Imported 500 wallets");
    assertThat(cluster.runJoined(importCommand).requireSuccess().getValue("already_imported"))
        .isEqualTo(CUSTOMER_COUNT);
    Files.writeString(
        file,
        rows.toString().replaceFirst(",1000\n", ",999\n")
            + KeyFile.generateKey(JOINED_LEDGER).getAddress()
            + ",1\n");
    cluster
        .runJoined(importCommand)
        .requireFailure("customers.csv:2: the wallet was imported with balance=1000");
    return customer;
  }

  private void moveToNewHost() throws Exception {
    Map<String, String> previous = Map.copyOf(cluster.environment);
    assignHost("second-host");
    runSection("Restore").requireSuccess();
    Path configFile = operatorDirectory.resolve("config.json");
    String config = Files.readString(configFile);
    for (String port : List.of("PEER_PORT", "API_PORT")) {
      config = config.replace(":" + previous.get(port), ":" + cluster.environment.get(port));
    }
    Files.writeString(configFile, config);
    node.stopProcess();
    startNode();
    TestCluster.waitUntil(
        () -> cluster.runJoined(List.of("operator", "status", "--dir", operatorDirectory)),
        run -> run.errors().contains("cannot reach api_url"));
    runSection("Change the address").requireSuccess();
  }

  private void assignHost(String name) throws IOException {
    operatorDirectory = directory.resolve(name);
    List<Integer> ports = PortReservations.reservePorts(directory, 2);
    cluster.environment.putAll(
        Map.of(
            "DIR", operatorDirectory.toString(),
            "PEER_PORT", ports.get(0).toString(),
            "API_PORT", ports.get(1).toString()));
  }

  private void startNode() throws IOException {
    String command = findFirst("deploy/tarnwell-node.service", "(?m)^ExecStart=(.*)$");
    node =
        new ManagedProcess(
            "the joining operator",
            new ProcessFiles(operatorDirectory),
            "https://127.0.0.1:" + cluster.environment.get("API_PORT"),
            Stream.of(command.split(" "))
                .map(
                    word ->
                        word.replace("/opt/tarnwell", CommandRun.ROOT.toString())
                            .replace("/var/lib/tarnwell", operatorDirectory.toString()))
                .toList());
    node.startProcess();
  }

  private CommandRun runSection(String heading) throws Exception {
    return CommandRun.runDocumentedScript(
        "docs/operating.md", heading, directory, cluster.environment);
  }

  private void requireMetricsAndRunbookOfAlerts() throws IOException {
    String rules = Files.readString(CommandRun.ROOT.resolve("deploy/alerts.yml"));
    StringBuilder metrics = new StringBuilder();
    for (ManagedProcess process :
        List.of(cluster.processes.getNode(0), cluster.processes.getChain())) {
      try (InputStream page = URI.create(process.getUrl() + "/metrics").toURL().openStream()) {
        metrics.append(new String(page.readAllBytes(), StandardCharsets.UTF_8));
      }
    }
    assertThat(metrics)
        .contains(
            Pattern.compile("tarnwell_\\w+")
                .matcher(rules)
                .results()
                .map(name -> "\n" + name.group())
                .toList());
    assertThat(Files.readString(CommandRun.ROOT.resolve("docs/operating.md")))
        .contains(
            Pattern.compile("alert: (\\w+)")
                .matcher(rules)
                .results()
                .map(alert -> "### " + alert.group(1))
                .toList());
  }

  private static String findFirst(String file, String pattern) throws IOException {
    Matcher matcher =
        Pattern.compile(pattern).matcher(Files.readString(CommandRun.ROOT.resolve(file)));
    assertThat(matcher.find()).as("%s contains %s", file, pattern).isTrue();
    return matcher.group(1);
  }

  private Map<String, String> createCertificate() throws Exception {
    Path store = directory.resolve("tls.p12");
    CommandRun.runProcess(
            new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                "node",
                "-keyalg",
                "EC",
                "-dname",
                "CN=node",
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                store.toString(),
                "-storepass",
                PASSWORD))
        .requireSuccess();
    KeyStore keys = KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
    return Map.of(
        "CERTIFICATE",
        writePem("CERTIFICATE", keys.getCertificate("node").getEncoded()),
        "TLS_KEY",
        writePem("PRIVATE KEY", keys.getKey("node", PASSWORD.toCharArray()).getEncoded()),
        "TARNWELL_JAVA_OPTS",
        "-Djavax.net.ssl.trustStore=" + store + " -Djavax.net.ssl.trustStorePassword=" + PASSWORD);
  }

  private String writePem(String label, byte[] content) throws IOException {
    String pem =
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
    return Files.writeString(Files.createTempFile(directory, "tls", ".pem"), pem).toString();
  }
}
