package org.tarnwell.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Address;

/**
 * Starts this build on networks that commits 0acc51e, 3baa6b2, 0d0bfe35 and 22cc4dc4 (formats 1 to
 * 4) wrote and then killed. WriteFixture.java, beside each archive, is the scenario.
 */
@Execution(ExecutionMode.CONCURRENT)
class MigrationIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void oldNetworkOpensWholeAndFinishesItsRequests(int format) throws Exception {
    Path fixture =
        CommandRun.ROOT.resolve(
            "cli/src/test/resources/format-%d/network.tar.xz".formatted(format));
    CommandRun.runProcess(
            new ProcessBuilder("tar", "-xf", fixture.toString(), "-C", directory.toString()))
        .requireSuccess();
    cluster = new TestCluster(directory, LocalCluster.openCluster(directory.resolve("cluster")));
    // A fixture's ports are fixed, so concurrent runs on one machine take turns.
    Path portLock =
        Path.of(
            "/tmp/tarnwell-migration-%s-%d.lock"
                .formatted(System.getProperty("user.name"), format));
    try (FileChannel channel = FileChannel.open(portLock, CREATE, WRITE);
        FileLock _ = channel.lock();
        TestCluster _ = cluster) {
      if (format == 1) {
        nameAuditor();
      }
      cluster.runCluster("up").requireSuccess();
      finishRequests();
      requireOldOutcomes();
      restoreOldBackup();
      sendNewPayments();
      requireOldHistories("alice", "bob", "carol", "dave");
      requireOldReceipts(
          Map.of("first-epoch", "1000", "same-ledger", "200", "second-epoch", "300"));
      if (format == 2) {
        requireOldBusinessPayments();
      } else if (format >= 3) {
        repeatBusinessPayments(format);
      }
      if (format == 4) {
        continueOldGrant();
      }
      cluster.requireCleanAudit();
      startFromACheckpointOfOldBlocks();
      try (NetworkClient client = cluster.openClient()) {
        assertThat(TestCluster.listBlocks(client))
            .flatMap(Block::operators)
            .isNotEmpty()
            .noneMatch(operator -> operator.convicted());
      }
    }
  }

  /** The upgrade step after which the audit can replay the ledgers again. */
  private void nameAuditor() throws IOException {
    KeyFile auditor = KeyFiles.createKeyFile(directory.resolve("cluster/auditor.key"), null);
    NetworkParameters parameters =
        NetworkParameters.createDefaults(ClusterSpec.DEFAULT_STAKE_AMOUNT)
            .withAuditors(List.of(auditor.getPublicKey()));
    Path genesis = directory.resolve("cluster/chain/genesis.json");
    Files.writeString(
        genesis,
        Files.readString(genesis)
            .replaceFirst("\\{", "{\"parameters\":" + Json.writeString(parameters) + ","));
  }

  private void finishRequests() throws Exception {
    // Signed and stored, but never delivered.
    sendPayment("carol", "dave", 90, 9).requireSuccess();
    // Debited, but not credited.
    cluster.runWallet("status", getKey("alice"), "--id", createId(8)).requireSuccess();
    // Debited, but not paid out. The ledger's nodes must submit it.
    TestCluster.waitUntil(
        () -> cluster.runWallet("account", getKey("alice")),
        run -> run.getString("balance").equals("700"));
    cluster.runWallet("status", getKey("alice"), "--id", createId(7)).requireSuccess();
  }

  private void requireOldOutcomes() throws Exception {
    assertThat(sendPayment("alice", "dave", 200, 2).getString("status")).isEqualTo("completed");
    assertThat(sendPayment("alice", "bob", 1_000_000, 3).getString("status")).isEqualTo("rejected");
    assertThat(sendPayment("alice", "unopened", 50, 4).getString("status")).isEqualTo("refunded");
    cluster
        .runWallet("withdraw", getKey("bob"), "--amount", 600, "--id", createId(5))
        .requireSuccess();
    assertThat(cluster.runWallet("account", getKey("bob")).getString("balance")).isEqualTo("500");
    assertThat(
            cluster
                .runJoined(
                    List.of("operator", "import", "--json", "--dir", getOperatorDirectory()),
                    directory.resolve("customers.csv"),
                    "--ledger",
                    0)
                .requireSuccess()
                .getValue("already_imported"))
        .isEqualTo(1);
  }

  private void restoreOldBackup() throws Exception {
    ManagedProcess node = cluster.processes.getNode(0);
    node.stopProcess();
    CommandRun.runMain(
            "operator",
            "restore",
            "--discard",
            "--dir",
            getOperatorDirectory(),
            directory.resolve("operator-0.zip"))
        .requireSuccess();
    cluster.runCluster("up").requireSuccess();
  }

  private void startFromACheckpointOfOldBlocks() throws Exception {
    CheckpointIT.shortenInterval(cluster);
    ManagedProcess node = cluster.processes.getNode(0);
    node.stopProcess();
    CheckpointIT.moveStore(node);
    cluster.runCluster("up").requireSuccess();
    CheckpointIT.waitForEvent(node, "checkpoint_applied");
    sendPayment("alice", "bob", 1, 102).requireSuccess();
    cluster.requireCleanAudit();
  }

  private void sendNewPayments() throws Exception {
    sendPayment("alice", "bob", 10, 100).requireSuccess();
    sendPayment("bob", "carol", 20, 101).requireSuccess();
    assertThat(cluster.getBalance(getKey("alice"))).isEqualTo("8006");
    assertThat(cluster.getBalance(getKey("bob"))).isEqualTo("10789");
    assertThat(cluster.getBalance(getKey("carol"))).isEqualTo("9708");
    assertThat(cluster.getBalance(getKey("dave"))).isEqualTo("790");
  }

  /** The request and the batch are paid, and repeating either moves no money. */
  private void requireOldBusinessPayments() throws Exception {
    String uri = Files.readString(directory.resolve("paid-request.uri"));
    cluster.runWallet("wait", getKey("erin-view"), "--request", uri).requireFailure("predates");
    String id = uri.replaceAll("(?s).*[?&]id=([^&]+).*", "$1");
    String payer = cluster.runWallet("address", getKey("frank")).getString("address");
    assertThat(
            cluster
                .runWallet("status", getKey("erin-view"), "--id", id, "--from", payer)
                .requireSuccess()
                .getString("status"))
        .isEqualTo("completed");
    assertThat(cluster.runWallet("status", getKey("erin-view"), "--id", id).getString("status"))
        .isEqualTo("completed");
    cluster.runWallet("pay", getKey("frank"), "--request", uri).requireFailure("predates");
    String batchId =
        CommandRun.parseCsv(Files.readString(directory.resolve("payroll.results.csv")))
            .getFirst()
            .get("batch_id");
    Path payroll = directory.resolve("payroll.csv");
    cluster
        .runWallet(
            "pay-batch",
            getKey("frank"),
            payroll,
            "--id",
            "new",
            "--results",
            directory.resolve("new.csv"))
        .requireFailure("--id " + batchId);
    List<String> lines = Files.readAllLines(payroll);
    Path edited = Files.write(directory.resolve("edited.csv"), lines.subList(0, lines.size() - 1));
    cluster
        .runWallet("pay-batch", getKey("frank"), edited, "--id", UUID.randomUUID())
        .requireFailure("edited.csv:2: amount=");
    assertThat(
            cluster
                .runWallet("pay-batch", getKey("frank"), payroll, "--id", batchId)
                .requireSuccess()
                .getValue("paid_earlier"))
        .isEqualTo(2);
    assertThat(cluster.getBalance(getKey("erin"))).isEqualTo("500");
    assertThat(cluster.getBalance(getKey("frank"))).isEqualTo("4497");
    requireOldHistories("erin");
    requireOldReceipts(Map.of("paid-request", "450"));

    cluster.runWallet("refund", getKey("erin"), "--id", id).requireSuccess();
    cluster.runWallet("refund", getKey("erin"), "--id", id, "--from", payer).requireSuccess();
    assertThat(cluster.getBalance(getKey("frank"))).isEqualTo(Long.toString(4497 + 450));
    // Anybody can choose the id of a new payment, so that alone does not name it.
    sendPayment("frank", "erin", 1, 102).requireSuccess();
    assertThat(
            cluster.runWallet("status", getKey("erin"), "--id", createId(102)).getString("status"))
        .isEqualTo("unknown");
    cluster
        .runWallet("refund", getKey("erin"), "--id", createId(102))
        .requireFailure("name the payer");
  }

  /** Repeats a payment request and a batch of format 3 or 4, and appends a row to the batch. */
  private void repeatBusinessPayments(int format) throws Exception {
    String uri = Files.readString(directory.resolve("paid-request.uri"));
    cluster.runWallet("wait", getKey("erin-view"), "--request", uri).requireSuccess();
    cluster.runWallet("pay", getKey("frank"), "--request", uri).requireSuccess();
    Path payroll = directory.resolve("payroll.csv");
    String erin = cluster.runWallet("address", getKey("erin")).getString("address");
    Files.writeString(payroll, erin + ",7,July\n", APPEND);
    assertThat(
            cluster
                .runWallet("pay-batch", getKey("frank"), payroll, "--id", "payroll")
                .requireSuccess()
                .getValue("paid_earlier"))
        .isEqualTo(2);
    assertThat(cluster.getBalance(getKey("erin"))).isEqualTo("507");
    assertThat(cluster.getBalance(getKey("frank"))).isEqualTo("4489");
    requireOldHistories("erin");
    String request = "\"request\":\"" + PaymentRequest.parseUri(uri).id();
    assertThat(cluster.runWallet("statement", getKey("erin-view")).output())
        .containsOnlyOnce(request);
    String statement = cluster.runWallet("statement", getKey("frank")).output();
    assertThat(statement).containsOnlyOnce(request);
    // The rows of format 3 do not store the batch's name.
    assertThat(statement.split("\"batch_name\":\"payroll\"").length - 1)
        .isEqualTo(format == 3 ? 1 : 3);
    requireOldReceipts(Map.of("paid-request", "450"));
  }

  /** The grant has spent 60 of 100. The fixture's holds expire, so only their captures remain. */
  private void continueOldGrant() throws Exception {
    requireOldHistories("grace");
    String payee = cluster.runWallet("address", getKey("heidi")).getString("address");
    assertThat(
            cluster
                .runWallet("pay", getKey("mandate"), "--to", payee, "--amount", 41)
                .getString("reason"))
        .isEqualTo("limit_exceeded");
    cluster.runWallet("pay", getKey("mandate"), "--to", payee, "--amount", 40).requireSuccess();
    assertThat(cluster.getBalance(getKey("heidi"))).isEqualTo("800");
  }

  /** Later formats may add properties to an entry, but every old one keeps its value. */
  private void requireOldHistories(String... names) throws Exception {
    for (String name : names) {
      String saved = Files.readString(directory.resolve(name + ".history.json"));
      List<?> expected = (List<?>) new CommandRun(List.of(), 0, saved, "").getValue("entries");
      CommandRun history = cluster.runWallet("history", getKey(name)).requireSuccess();
      assertThat(expected).isNotEmpty();
      for (int index = 0; index < expected.size(); index++) {
        assertThat(Map.<Object, Object>copyOf((Map<?, ?>) history.getValue("entries", index)))
            .containsAllEntriesOf(convertCounterparty((Map<?, ?>) expected.get(index)));
      }
      requireBalancedStatement(name, (List<?>) history.getValue("entries"));
    }
  }

  private void requireBalancedStatement(String name, List<?> entries) throws Exception {
    CommandRun statement =
        cluster.runWallet("statement", getKey(name), "--from", "2020-01-01").requireSuccess();
    assertThat((List<?>) statement.getValue("rows"))
        .<Object>map(row -> createHistoryEntry((Map<?, ?>) row))
        .isEqualTo(entries);
    assertThat(statement.getString("opening_balance")).isEqualTo("0");
    assertThat(statement.getString("closing_balance")).isEqualTo(cluster.getBalance(getKey(name)));
  }

  /** A statement has a credit's request in its row, and a history in its entry. */
  private static Map<Object, Object> createHistoryEntry(Map<?, ?> row) {
    Map<Object, Object> entry = new HashMap<>((Map<?, ?>) row.get("entry"));
    if (entry.get("type").equals("credit") && row.get("request") != null) {
      entry.put("request", row.get("request"));
    }
    return entry;
  }

  /** Formats 1 and 2 printed a chain account and a view key as the address of a wallet. */
  private static Map<Object, Object> convertCounterparty(Map<?, ?> entry) {
    Map<Object, Object> converted = new HashMap<>(entry);
    if (entry.get("counterparty") instanceof String address && address.startsWith("tw1")) {
      PublicKey key = Address.parseAddress(address).key();
      converted.put(
          "counterparty",
          switch ((String) entry.get("type")) {
            case "deposit", "withdrawal" -> new AccountAddress(key).toString();
            case "view_key_added" -> key.toString();
            default -> address;
          });
    }
    return converted;
  }

  private void requireOldReceipts(Map<String, String> amounts) {
    amounts.forEach(
        (name, amount) ->
            assertThat(
                    CommandRun.runMain(
                            "receipt",
                            "verify",
                            "--json",
                            "--network",
                            cluster.processes.getNetworkFile(),
                            directory.resolve(name + ".receipt"))
                        .requireSuccess()
                        .getString("amount"))
                .isEqualTo(amount));
  }

  private CommandRun sendPayment(String payer, String payee, long amount, int idNumber)
      throws Exception {
    String address = cluster.runWallet("address", getKey(payee)).getString("address");
    return cluster.runWallet(
        "pay", getKey(payer), "--to", address, "--amount", amount, "--id", createId(idNumber));
  }

  private Path getKey(String name) {
    return directory.resolve(name + ".key");
  }

  private Path getOperatorDirectory() {
    return cluster.processes.getNode(0).getFiles().directory();
  }

  private static String createId(int number) {
    return "00000000-0000-4000-8000-%012d".formatted(number);
  }
}
