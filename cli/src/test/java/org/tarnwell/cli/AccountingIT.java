package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Payment;
import org.tarnwell.client.PaymentRequest;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.StatementRow;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletStatement;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.RequestTerms;

/** Statements and an operator's earnings. The last test kills an operator. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AccountingIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startCluster(
            directory,
            ClusterSpec.createSpec(5, 3).withBlockIntervalMs(1000).withSilenceBlocks(15));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  private static CommandRun runStatement(Path key, Object... options) throws Exception {
    Path network = cluster.processes.getNetworkFile();
    return cluster.runJoined(
        List.of("wallet", "statement", "--network", network, "--key", key), options);
  }

  /** Returns each row's type, balance, request, batch and refunded payment. */
  private static List<String> readRows(Path key, Object... options) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of(options));
    arguments.add("--csv");
    List<String> rows = new ArrayList<>();
    for (CSVRecord row :
        CommandRun.parseCsv(runStatement(key, arguments.toArray()).requireSuccess().output())) {
      assertThat(row.isConsistent()).isTrue();
      rows.add(
          String.join(
              "|",
              row.get("type"),
              row.get("balance"),
              row.get("request"),
              (row.get("batch") + " " + row.get("batch_name")).strip(),
              row.get("refunded_payment")));
    }
    return rows;
  }

  /** Returns a time after the wallet's entries so far, and not after any later one. */
  private static Instant readBoundary(Path key) throws Exception {
    Instant time = Instant.parse(cluster.runWallet("statement", key).getString("ledger_time"));
    cluster.runWallet("statement", key, "--to", time.plusMillis(1)).requireSuccess();
    return time.plusMillis(1);
  }

  @Test
  void statementHasBothBalancesAndTheIdsThatTheCommandsPrinted() throws Exception {
    Path customer = directory.resolve("customer.key");
    Path shop = directory.resolve("shop.key");
    String customerAddress = cluster.createFundedWallet(customer, 0, 10_000);
    String shopAddress = cluster.createWallet(shop, 1);
    Instant start = readBoundary(customer);
    Instant shopStart = readBoundary(shop);

    String uri = cluster.runWallet("request", shop, "--amount", 450).getString("uri");
    String requestId =
        cluster.runWallet("pay", customer, "--request", uri).requireSuccess().getString("id");
    cluster
        .runWallet("refund", shop, "--id", requestId, "--amount", 50, "--refund-id", "a")
        .requireSuccess();
    Path file =
        Files.writeString(
            directory.resolve("rows.csv"),
            "address,amount\n%s,100\n%s,200\n"
                .formatted(shopAddress, KeyFile.generateKey(1).getAddress()));
    CommandRun batch = cluster.runWallet("pay-batch", customer, file, "--id", "=Payroll, \"01\"");
    assertThat(batch.getValue("failed")).as("%s", batch).isEqualTo(1);
    List<CSVRecord> results =
        CommandRun.parseCsv(Files.readString(Path.of(batch.getString("results"))));
    String paidRowId = results.get(0).get("id");
    cluster
        .runWallet("refund", shop, "--id", paidRowId, "--from", customerAddress)
        .requireSuccess();
    Object[] hold = {
      "--to",
      shopAddress,
      "--amount",
      5000,
      "--expires-in",
      "1d",
      "--output",
      directory.resolve("hold.key")
    };
    cluster.runWallet("hold create", customer, hold).requireSuccess();
    Instant end = readBoundary(customer);
    Instant laterEnd = readBoundary(customer);
    cluster.runCluster("fund", "--to", customerAddress, "--amount", 7).requireSuccess();

    String batchCell = batch.getString("id") + " '=Payroll, \"01\"";
    assertThat(readRows(customer, "--from", start, "--to", end))
        .containsExactly(
            "opening_balance|10000|||",
            "debit|9549|%s||".formatted(requestId),
            "credit|9599|%s||%s".formatted(requestId, requestId),
            "debit|9498||%s|".formatted(batchCell),
            "debit|9297||%s|".formatted(batchCell),
            "refund|9498||%s|%s".formatted(batchCell, results.get(1).get("id")),
            "credit|9598||%s|%s".formatted(batchCell, paidRowId),
            "closing_balance|9598|||");
    assertThat(readRows(shop, "--from", shopStart))
        .containsExactly(
            "opening_balance|0|||",
            "credit|450|%s||".formatted(requestId),
            "debit|399|%s||%s".formatted(requestId, requestId),
            "credit|499|||",
            "debit|398|||" + paidRowId,
            "closing_balance|398|||");
    assertThat(readRows(customer, "--from", end, "--to", laterEnd))
        .containsExactly("opening_balance|9598|||", "closing_balance|9598|||");
    assertThat(readRows(customer, "--to", "2020-01-31"))
        .containsExactly("opening_balance|0|||", "closing_balance|0|||");
    assertThat(readRows(customer, "--to", start))
        .startsWith("opening_balance|0|||", "open|0|||")
        .endsWith("credit|10000|||", "closing_balance|10000|||");

    CommandRun json = cluster.runWallet("statement", customer, "--from", start).requireSuccess();
    assertThat(json.getString("opening_balance")).isEqualTo("10000");
    assertThat(json.getString("closing_balance")).isEqualTo("9605");
    assertThat(json.getString("rows", 2, "batch")).isEqualTo(batch.getString("id"));
    assertThat(json.getString("rows", 2, "batch_name")).isEqualTo("=Payroll, \"01\"");
    assertThat(json.getString("rows", 2, "entry", "id")).isEqualTo(paidRowId);
    assertThat(runStatement(customer).requireSuccess().output())
        .containsSubsequence(
            "opening_balance", "refunded payment " + requestId, "closing_balance", "9605");
    assertThat(runStatement(customer, "--to", "2999-01-01").requireFailure("incomplete").output())
        .isEmpty();
    assertThat(runStatement(customer, "--from", end, "--to", start).exitCode()).isEqualTo(2);
  }

  @Test
  void longStatementNamesEachRowsBatchAndStartsAtTheGenesisBalance() throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      Wallet payer = client.loadWallet(cluster.processes.getNode(2).getFiles().getKeyFile());
      long genesisBalance = payer.getBalance().join().getBalance();
      assertThat(genesisBalance).isPositive();
      Wallet payee = cluster.openWallet(client, 2, 0);
      List<Payment> rows =
          IntStream.range(1, 600)
              .mapToObj(row -> new Payment(payee.getAddress(), row, ""))
              .toList();
      payer.sendBatch("first", rows, (_, _) -> {}).join();
      IntStream.range(0, 500)
          .mapToObj(_ -> payer.sendPayment(payee.getAddress(), 1000, ""))
          .toList()
          .forEach(payment -> assertThat(payment.join().status()).isEqualTo(Status.COMPLETED));

      WalletStatement statement = payer.getStatement(null, null).join();
      List<StatementRow> read = new ArrayList<>();
      payer.readStatementRows(statement, read::add).join();
      long balance = statement.openingBalance();
      int batchRowCount = 0;
      for (StatementRow row : read) {
        long total = row.entry().amount() + row.entry().fee();
        balance += row.entry().type().isOutflow() ? -total : total;
        boolean isBatchRow = row.entry().type().isOutflow() && row.entry().amount() < 1000;
        assertThat(row.origin().batchName()).isEqualTo(isBatchRow ? "first" : null);
        batchRowCount += isBatchRow ? 1 : 0;
      }
      assertThat(batchRowCount).isEqualTo(rows.size());
      assertThat(balance)
          .isEqualTo(statement.closingBalance())
          .isEqualTo(genesisBalance - 599 * 300 - 500 * 1000);
    }
  }

  @Test
  void noIdOrMemoMakesAStatementFailOrShowAnUnpaidRequest() throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      Wallet payer = cluster.openWallet(client, 0, 1000);
      Wallet shop = cluster.openWallet(client, 1, 9);
      Wallet rival = cluster.openWallet(client, 0, 99);
      PaymentRequest paid = createRequest(shop.getAddress());
      PaymentRequest taken = createRequest(shop.getAddress());
      PaymentRequest undeliverable = createRequest(KeyFile.generateKey(1).getAddress());
      rival.payRequest(taken).join();
      for (PaymentRequest request : List.of(paid, taken, undeliverable, undeliverable)) {
        payer.payRequest(request).join();
      }
      UUID unpaidId = createRequest(shop.getAddress()).id();
      UUID rowId =
          new UUID(unpaidId.getMostSignificantBits(), unpaidId.getLeastSignificantBits() + 1);
      sendTransfer(client, payer, rowId, shop, "");
      sendTransfer(client, shop, RequestTerms.computeLookupId(unpaidId), rival, "");
      UUID lookupId = RequestTerms.computeLookupId(paid.id());
      UUID refundId = RequestIds.deriveRefundId(lookupId, shop.getAddress(), 0);
      sendTransfer(client, payer, refundId, shop, "refund " + lookupId);

      assertThat(shop.getStatementRows(2, 100).join())
          .map(row -> row.origin().request())
          .containsExactly(taken.id(), paid.id(), null, null, null);
      UUID returnedId = undeliverable.id();
      assertThat(payer.getStatementRows(2, 100).join())
          .map(row -> row.origin().request())
          .containsExactly(
              paid.id(),
              taken.id(),
              taken.id(),
              returnedId,
              returnedId,
              returnedId,
              returnedId,
              null,
              null);
    }
  }

  private static PaymentRequest createRequest(Address recipient) {
    return PaymentRequest.createRequest(recipient, 5, "", null);
  }

  /** Skips the SDK's check of reserved ids, as a batch of 0.3.0 does for its rows. */
  private static void sendTransfer(
      NetworkClient client, Wallet payer, UUID id, Wallet recipient, String memo) {
    long expiry = client.chooseExpiry(payer.getAddress().ledger()).join();
    Action transfer = new Action.Transfer(recipient.getAddress(), 1, 1, memo);
    assertThat(client.sendRequest(payer.signRequest(id, expiry, transfer)).join().status())
        .isEqualTo(Status.COMPLETED);
  }

  private static CommandRun runOperator(ManagedProcess node, String command, Object... options)
      throws Exception {
    return cluster.runJoined(
        List.of("operator", command, "--dir", node.getFiles().directory()), options);
  }

  private static List<Object> listEarnings(ManagedProcess node, int ledger) throws Exception {
    return ((List<?>) runOperator(node, "status", "--json").getValue("earnings", "ledgers"))
        .stream()
            .map(row -> (Map<?, ?>) row)
            .filter(row -> row.get("ledger").equals(ledger))
            .<Object>map(row -> row.get("amount"))
            .toList();
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void earningsSurviveAFeeChangeARestartAndATakeover() throws Exception {
    int ledger = 3;
    ManagedProcess node = cluster.processes.getNode(ledger);
    assertThat(listEarnings(node, ledger)).containsExactly("0");
    Path payer = directory.resolve("payer.key");
    Object[] payment = {"--to", cluster.createFundedWallet(payer, ledger, 1000), "--amount", 1};
    cluster.runWallet("pay", payer, payment).requireSuccess();
    assertThat(listEarnings(node, ledger)).containsExactly("2");

    node.killProcess();
    node.startProcess();
    TestCluster.waitUntil(() -> runOperator(node, "status"), run -> run.exitCode() == 0);
    assertThat(runOperator(node, "status").output())
        .containsPattern("earnings +2\n")
        .containsPattern("earnings on ledger 3 +2\n")
        .containsPattern("earnings exclude +any fees from before the upgrade to 0.4.0\n");
    assertThat(runOperator(node, "status", "--json").getString("earnings", "since_release"))
        .isEqualTo("0.4.0");

    node.killProcess();
    CommandRun takenOver =
        TestCluster.waitUntil(
            () -> cluster.runCluster("status"),
            run ->
                !run.getValue("ledgers", ledger, "operator").equals(ledger)
                    && run.getString("ledgers", ledger, "state").equals("active"));
    ManagedProcess successor =
        cluster.processes.getNode((Integer) takenOver.getValue("ledgers", ledger, "operator"));
    cluster.runWallet("pay", payer, payment).requireSuccess();
    assertThat(listEarnings(successor, ledger)).containsExactly("1");

    runOperator(successor, "set-fee", "--ledger", ledger, "--fee", 0).requireSuccess();
    long balance = Long.parseLong(cluster.getBalance(payer));
    int[] paymentCount = {0};
    TestCluster.waitUntil(
        () -> {
          paymentCount[0]++;
          return cluster.runWallet("pay", payer, payment).requireSuccess();
        },
        run -> run.getString("fee").equals("0"));
    long laterFees = balance - Long.parseLong(cluster.getBalance(payer));
    assertThat(laterFees).isEqualTo(paymentCount[0] - 1);
    assertThat(listEarnings(successor, ledger)).containsExactly(Long.toString(1 + laterFees));
    assertThat(runOperator(node, "status", "--json").getString("earnings", "total")).isEqualTo("2");
  }
}
