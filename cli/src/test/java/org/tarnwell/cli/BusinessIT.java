package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.awt.image.BufferedImage;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LedgerSpec;
import org.tarnwell.client.BatchIds;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.RequestIds;
import org.tarnwell.protocol.wallet.Address;

/** Payrolls, checkouts, fees and keys, through the command line. The tests share one cluster. */
class BusinessIT {
  private static final int EXPENSIVE_LEDGER = 3;
  private static final long EXPENSIVE_FEE = 900_000;
  private static final long OPENING_BALANCE = 100_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static TestCluster cluster;

  @TempDir Path directory;
  private Path payer;
  private Path payee;
  private String payerAddress;
  private String payeeAddress;

  @BeforeAll
  static void startCluster() throws Exception {
    ClusterSpec spec = ClusterSpec.createSpec(4, 3).withBlockIntervalMs(2000);
    LedgerSpec ledger = spec.ledgers().get(EXPENSIVE_LEDGER);
    cluster =
        TestCluster.startCluster(
            clusterDirectory,
            spec.withLedger(
                EXPENSIVE_LEDGER,
                new LedgerSpec(
                    ledger.members(),
                    List.of(),
                    ledger.operatorBalance(),
                    ledger.liquidity(),
                    EXPENSIVE_FEE,
                    0)));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TestCluster _ = cluster) {
      cluster.requireCleanAudit();
    }
  }

  @BeforeEach
  void createWallets() throws Exception {
    payer = directory.resolve("payer.key");
    payee = directory.resolve("payee.key");
    payerAddress = cluster.createFundedWallet(payer, 0, OPENING_BALANCE);
    payeeAddress = cluster.createWallet(payee, 1);
  }

  @Test
  void invalidFileDatesItsBatch() throws Exception {
    Path file = Files.writeString(directory.resolve("invalid.csv"), "address,amount\nnobody,5\n");
    UUID partId = RequestIds.derivePartId(BatchIds.deriveBatchUuid("March"), 0);
    cluster
        .runWallet("pay-batch", payer, file, "--id", "March", "--dry-run")
        .requireFailure("invalid.csv:2");
    assertThat(cluster.runWallet("status", payer, "--id", partId).getString("status"))
        .isEqualTo("unknown");
    cluster.runWallet("pay-batch", payer, file, "--id", "March").requireFailure("invalid.csv:2");
    assertThat(cluster.runWallet("status", payer, "--id", partId).getString("status"))
        .isEqualTo("expired");
  }

  @Test
  void killedBatchPaysEachRowOnce() throws Exception {
    int rowCount = 6000;
    StringBuilder rows = new StringBuilder("address,amount,memo\n");
    for (int index = 0; index < rowCount; index++) {
      rows.append(payeeAddress).append(",2,salary ").append(index).append('\n');
    }
    Path file = Files.writeString(directory.resolve("payroll.csv"), rows);
    Process first =
        CommandRun.createBuilder(
                Map.of(),
                "wallet",
                "pay-batch",
                "--network",
                cluster.processes.getNetworkFile(),
                "--key",
                payer,
                "--id",
                "January",
                file)
            .start();
    try (BufferedReader progress = first.errorReader()) {
      assertThat(progress.lines().anyMatch(line -> line.contains(" of 6000 rows"))).isTrue();
    } finally {
      first.destroyForcibly().waitFor();
    }

    Files.deleteIfExists(directory.resolve("payroll.results.csv"));
    Files.writeString(file, rows + payeeAddress + ",2,bonus\n");
    CommandRun second = payBatch(file, "January").requireSuccess();
    assertThat(second.getValue("completed")).isEqualTo(rowCount + 1);
    assertThat((Integer) second.getValue("paid_earlier")).isBetween(1, rowCount);
    List<CSVRecord> results =
        CommandRun.parseCsv(Files.readString(directory.resolve("payroll.results.csv")));
    assertThat(results)
        .hasSize(rowCount + 1)
        .allMatch(
            row ->
                row.get("status").equals("completed") && Files.exists(Path.of(row.get("receipt"))));
    assertThat(cluster.verifyReceipt(Path.of(results.get(17).get("receipt"))).getString("memo"))
        .isEqualTo("salary 17");

    Path copy = Files.writeString(directory.resolve("payroll (1).csv"), rows);
    assertThat(payBatch(copy, "january").requireSuccess().getValue("paid_earlier"))
        .isEqualTo(rowCount);
    assertThat(cluster.getBalance(payee)).isEqualTo(Long.toString(2L * (rowCount + 1)));
    assertThat(cluster.getBalance(payer))
        .isEqualTo(Long.toString(OPENING_BALANCE - 3L * (rowCount + 1)));
  }

  /** The rows fit in this heap, and their proofs do not. */
  @Test
  void batchAndItsRepeatKeepNoProofs() throws Exception {
    Path file = writePayroll(12_000);
    for (int earlierCount : List.of(0, 12_000)) {
      assertThat(payBatchInHeap(file, "56m").requireSuccess().getValue("paid_earlier"))
          .isEqualTo(earlierCount);
    }
    assertThat(cluster.getBalance(payee)).isEqualTo("12000");
  }

  @Test
  void lackOfMemoryIsAnErrorAndNoOutcome() throws Exception {
    CommandRun run = payBatchInHeap(writePayroll(400_000), "24m");
    assertThat(run.exitCode()).isEqualTo(1);
    assertThat(run.errors()).contains("OutOfMemoryError");
    assertThat(run.output()).isEmpty();
  }

  private Path writePayroll(int rowCount) throws IOException {
    return Files.write(
        directory.resolve("payroll.csv"),
        Stream.concat(
                Stream.of("address,amount,memo"),
                IntStream.range(0, rowCount).mapToObj(index -> payeeAddress + ",1,row " + index))
            .toList());
  }

  private CommandRun payBatchInHeap(Path file, String heapSize) throws Exception {
    return CommandRun.runProcess(
        CommandRun.createBuilder(
            Map.of("TARNWELL_JAVA_OPTS", "-Xmn8m -Xmx" + heapSize),
            "wallet",
            "pay-batch",
            "--json",
            "--network",
            cluster.processes.getNetworkFile(),
            "--key",
            payer,
            "--id",
            "January",
            file));
  }

  @Test
  void batchNamesBadAndFailedRowsAndRetriesTheFailedOnes() throws Exception {
    String header = "address,amount\n" + payeeAddress + ",5\n";
    Path file = directory.resolve("batch.csv");
    Path resultFile = directory.resolve("batch.results.csv");
    for (String row :
        List.of(
            payeeAddress + ",1.50",
            "x" + payeeAddress + ",1",
            KeyFile.generateKey(99).getAddress() + ",1")) {
      payBatch(Files.writeString(file, header + row + "\n"), "a").requireFailure("batch.csv:3: ");
    }
    Files.writeString(file, header + payeeAddress + "," + OPENING_BALANCE + "\n");
    payBatch(file, "a", "--dry-run").requireFailure("exceeds the balance");
    payBatch(file, "a").requireFailure("exceeds the balance");
    payBatch(file, "a", "--results", payee).requireFailure("never overwritten");
    assertThat(resultFile).doesNotExist();
    assertThat(cluster.getBalance(payee)).isEqualTo("0");

    KeyFile unopened = KeyFile.generateKey(1);
    String rows = header + unopened.getAddress() + ",1\n";
    payBatch(Files.writeString(file, rows), "a", "--dry-run")
        .requireFailure("batch.csv:3: the recipient's wallet is not open");
    cluster
        .runWallet("pay", payer, "--to", unopened.getAddress(), "--amount", 1, "--dry-run")
        .requireFailure("not open");
    CommandRun failed = payBatch(file, "a");
    assertThat(failed.exitCode()).isEqualTo(3);
    assertThat(failed.errors()).contains("batch.csv:3: unknown_recipient");
    Path unopenedFile = directory.resolve("unopened.key");
    KeyFiles.writeKeyFile(unopenedFile, unopened, null);
    cluster.runWallet("open", unopenedFile).requireSuccess();
    assertThat(payBatch(file, "a", "--dry-run").requireSuccess().output())
        .contains(
            "{\"line\":2,\"status\":\"paid\"},"
                + "{\"line\":3,\"status\":\"failed\",\"reason\":\"unknown_recipient\",\"recipient_open\":true}");
    payBatch(file, "a").requireSuccess();
    assertThat(CommandRun.parseCsv(Files.readString(resultFile)))
        .extracting(row -> row.get("status") + " " + row.get("paid_earlier"))
        .containsExactly("completed true", "completed false");
    cluster
        .runWallet("pay-batch", payee, file, "--id", "a")
        .requireFailure("would pay every row again");
    payBatch(Files.writeString(file, rows.replace(",5", ",6")), "a")
        .requireFailure("batch.csv:2: ");
    Files.delete(resultFile);
    payBatch(Files.writeString(file, rows.replace(payeeAddress, "" + unopened.getAddress())), "a")
        .requireFailure("batch.csv:2: this batch has already sent amount=5");
    assertThat(cluster.getBalance(payee)).isEqualTo("5");
  }

  /** The notice of a repeated line is printed between the review and the first part. */
  @Test
  void runThatLosesToAnotherVersionAdvisesAnEditThatWorks() throws Exception {
    String header = "address,amount\n";
    String rows = (payeeAddress + ",5\n").repeat(2);
    String otherRow = payeeAddress + ",7\n";
    Path file = Files.writeString(directory.resolve("batch.csv"), header + rows);
    Path otherFile = Files.writeString(directory.resolve("other.csv"), header + otherRow);
    StringWriter errors =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            if (text.contains("repeats line")) {
              assertDoesNotThrow(() -> payBatch(otherFile, "a")).requireSuccess();
            }
            super.write(text, offset, length);
          }
        };
    String[] arguments =
        Stream.of(
                "wallet",
                "pay-batch",
                file,
                "--id",
                "a",
                "--key",
                payer,
                "--network",
                cluster.processes.getNetworkFile())
            .map(Object::toString)
            .toArray(String[]::new);
    assertThat(
            Main.executeCommand(
                new PrintWriter(new StringWriter()), new PrintWriter(errors), arguments))
        .isOne();
    assertThat(errors.toString()).contains("amount=7", "Edit the file").doesNotContain("Repeat");
    payBatch(Files.writeString(file, header + rows + otherRow), "a").requireSuccess();
    assertThat(cluster.getBalance(payee)).isEqualTo("17");
  }

  @Test
  void equalRowsUnderANewIdNeedConfirmation() throws Exception {
    Path file = directory.resolve("batch.csv");
    Files.writeString(file, "address,amount\n" + payeeAddress + ",5\n");
    payBatch(file, "January").requireSuccess();
    payBatch(file, "February").requireFailure("results of another batch");
    payBatch(file, "February", "--results", directory.resolve("2.csv"))
        .requireFailure("batch.csv:2: amount=5 was sent to " + payeeAddress);
    payBatch(file, "February", "--results", directory.resolve("2.csv"), "--allow-similar")
        .requireSuccess();
    String implicitId =
        UUID.nameUUIDFromBytes(
                "[\"%s\",\"5\",\"\"]".formatted(payeeAddress).getBytes(StandardCharsets.UTF_8))
            .toString();
    payBatch(file, implicitId, "--results", directory.resolve("3.csv"), "--allow-similar")
        .requireSuccess();
    payBatch(file, "March", "--results", directory.resolve("4.csv"))
        .requireFailure("--id " + implicitId);
    assertThat(cluster.getBalance(payee)).isEqualTo("15");
  }

  @Test
  void rejectedRowThatWasPaidByHandNeedsConfirmation() throws Exception {
    Path file = directory.resolve("batch.csv");
    String header = "address,amount,memo\n";
    Files.writeString(file, header + KeyFile.generateKey(0).getAddress() + ",5,salary\n");
    assertThat(payBatch(file, "a").exitCode()).isEqualTo(3);
    cluster.runWallet("pay", payer, "--to", payeeAddress, "--amount", 5).requireSuccess();
    payBatch(Files.writeString(file, header + payeeAddress + ",5,salary\n"), "a")
        .requireFailure("--allow-similar");
    assertThat(cluster.getBalance(payee)).isEqualTo("5");
  }

  @Test
  void concurrentBatchWithTheSameResultFileIsRefusedBeforeItPays() throws Exception {
    Path resultFile = directory.resolve("results.csv");
    List<Future<CommandRun>> runs = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int amount : List.of(5, 7)) {
        Path file = directory.resolve(amount + ".csv");
        Files.writeString(file, "address,amount\n" + payeeAddress + "," + amount + "\n");
        runs.add(executor.submit(() -> payBatch(file, "batch " + amount, "--results", resultFile)));
      }
    }
    String paidAmount = CommandRun.parseCsv(Files.readString(resultFile)).getFirst().get("amount");
    assertThat(cluster.getBalance(payee)).isEqualTo(paidAmount);
    int paidIndex = paidAmount.equals("5") ? 0 : 1;
    runs.get(paidIndex).get().requireSuccess();
    runs.get(1 - paidIndex).get().requireFailure("holds the results of another batch");
  }

  private CommandRun payBatch(Path file, String id, Object... options) throws Exception {
    return cluster.runWallet(
        "pay-batch",
        payer,
        Stream.concat(Stream.of(file, "--id", id), Stream.of(options)).toArray());
  }

  @Test
  void checkoutIsPaidOnceAndRefundedInParts() throws Exception {
    Path viewKey = directory.resolve("till.key");
    Path image = directory.resolve("request.png");
    Path receipt = directory.resolve("receipt.json");
    cluster.runCluster("fund", "--to", payeeAddress, "--amount", 10).requireSuccess();
    cluster.runWallet("view-key add", payee, "--output", viewKey).requireSuccess();
    String uri =
        cluster
            .runWallet("request", viewKey, "--amount", 450, "--reference", "17 café", "--qr", image)
            .requireSuccess()
            .getString("uri");
    assertThat(decodeQrCode(image)).isEqualTo(uri);
    assertThat(cluster.runWallet("wait", viewKey, "--request", uri, "--timeout", "1s").exitCode())
        .isEqualTo(4);

    String id = cluster.runWallet("pay", payer, "--request", uri).requireSuccess().getString("id");
    CommandRun repeat = cluster.runWallet("pay", payer, "--request", uri).requireSuccess();
    assertThat(repeat.getString("id")).isEqualTo(id);
    assertThat(repeat.getValue("repeat")).isEqualTo(true);
    cluster.runWallet("pay", payee, "--request", uri).requireFailure("already_paid");
    cluster
        .runWallet("pay", payer, "--to", payeeAddress, "--amount", 1, "--id", id)
        .requireFailure("--request");
    cluster.runWallet("status", payer, "--id", id).requireSuccess();
    cluster.runWallet("status", viewKey, "--id", id).requireSuccess();
    assertThat(
            cluster
                .runWallet("wait", viewKey, "--request", uri, "--receipt", receipt)
                .requireSuccess()
                .getString("id"))
        .isEqualTo(id);
    assertThat(cluster.verifyReceipt(receipt).getString("memo")).isEqualTo("17 café");
    assertThat(cluster.verifyReceipt(receipt).getString("request")).isEqualTo(id);
    assertThat(cluster.runWallet("history", viewKey).output()).containsOnlyOnce(id);

    cluster.runWallet("refund", viewKey, "--id", id).requireFailure("view key");
    cluster.runWallet("refund", payee, "--id", id, "--amount", 451).requireFailure("451");
    cluster.runWallet("refund", payee, "--id", id, "--amount", 225).requireFailure("--refund-id");
    for (String refundId : List.of("item-1", "item-2", "item-1")) {
      repeat =
          cluster
              .runWallet(
                  "refund",
                  payee,
                  "--id",
                  id,
                  "--amount",
                  225,
                  "--refund-id",
                  refundId,
                  "--receipt",
                  directory.resolve(refundId + ".json"))
              .requireSuccess();
    }
    assertThat(repeat.getValue("repeat")).isEqualTo(true);
    cluster.runWallet("refund", payee, "--id", id).requireFailure("remaining 0");
    assertThat(cluster.verifyReceipt(directory.resolve("item-1.json")).getString("memo"))
        .matches("refund .{36} item-1 #[0-9a-f]{12}");
    assertThat(cluster.getBalance(payer)).isEqualTo(Long.toString(OPENING_BALANCE - 1));
    assertThat(cluster.getBalance(payee)).isEqualTo("8");

    String expired =
        cluster.runWallet("request", payee, "--amount", 1, "--expires-in", "1ms").getString("uri");
    assertThat(cluster.runWallet("wait", payee, "--request", expired).getString("status"))
        .isEqualTo("expired");
    cluster.runWallet("pay", payer, "--request", expired).requireFailure("expired");
  }

  private static String decodeQrCode(Path file) throws Exception {
    BufferedImage image = ImageIO.read(file.toFile());
    int size = image.getWidth();
    RGBLuminanceSource pixels =
        new RGBLuminanceSource(size, size, image.getRGB(0, 0, size, size, null, 0, size));
    return new QRCodeReader()
        .decode(
            new BinaryBitmap(new HybridBinarizer(pixels)),
            Map.of(DecodeHintType.PURE_BARCODE, true))
        .getText();
  }

  @Test
  void unusualFeeIsListedAndNeedsConsent() throws Exception {
    CommandRun ledgers =
        CommandRun.runMain(
                "ledgers", "list", "--json", "--network", cluster.processes.getNetworkFile())
            .requireSuccess();
    assertThat(ledgers.getString("ledgers", EXPENSIVE_LEDGER, "fee")).isEqualTo("900000");
    assertThat(ledgers.getString("ledgers", EXPENSIVE_LEDGER, "health")).isEqualTo("serving");
    assertThat(Long.parseLong(ledgers.getString("ledgers", EXPENSIVE_LEDGER, "headroom")))
        .isPositive();

    Path key = directory.resolve("expensive.key");
    String address = cluster.createWallet(key, EXPENSIVE_LEDGER);
    cluster.runCluster("fund", "--to", address, "--amount", 1_000_000).requireSuccess();
    cluster
        .runWallet("pay", key, "--to", payeeAddress, "--amount", 1)
        .requireFailure("--max-fee 900000");
    Path batch =
        Files.writeString(
            directory.resolve("batch.csv"), "address,amount\n" + payeeAddress + ",1\n");
    cluster.runWallet("pay-batch", key, batch, "--id", "a").requireFailure("--max-fee 900000");
    assertThat(
            cluster
                .runWallet("pay", key, "--to", payeeAddress, "--amount", 1, "--dry-run")
                .requireSuccess()
                .getString("fee"))
        .isEqualTo("900000");
    assertThat(cluster.getBalance(key)).isEqualTo("1000000");
    cluster
        .runWallet("pay", key, "--to", payeeAddress, "--amount", 1, "--max-fee", EXPENSIVE_FEE)
        .requireSuccess();
    assertThat(cluster.getBalance(key)).isEqualTo("99999");
  }

  @Test
  void recoveryKeyTakesTheWalletBackFromAThief() throws Exception {
    Path recovery = directory.resolve("recovery.key");
    Path thief = directory.resolve("thief.key");
    Path thiefView = directory.resolve("thief-view.key");
    Path replacement = directory.resolve("replacement.key");
    Files.move(KeyFiles.getRecoveryFile(payer), recovery);
    cluster.runWallet("recovery-key", payer, "--output", thief).requireFailure("only that key");
    cluster.runWallet("rotate-key", payer, "--output", payee).requireFailure("never overwritten");
    cluster.runWallet("rotate-key", payer, "--output", thief).requireFailure("can take the wallet");
    assertThat(thief).doesNotExist();
    String recoveryKey = cluster.runWallet("keys", payer).getString("recovery_key");
    for (int run = 0; run < 2; run++) {
      cluster
          .runWallet("rotate-key", payer, "--output", thief, "--recovery-public-key", recoveryKey)
          .requireSuccess();
    }
    cluster.runWallet("view-key add", thief, "--output", thiefView).requireSuccess();
    cluster.runWallet("balance", payer).requireFailure("replaced or revoked");

    // An interrupted recovery has written its key, and sent nothing.
    KeyFiles.writeKeyFile(
        replacement,
        KeyFile.generateKey(Address.parseAddress(payerAddress), KeyFile.Role.SIGNING),
        null);
    for (int run = 0; run < 2; run++) {
      cluster.runWallet("recover", recovery, "--output", replacement).requireSuccess();
    }
    for (Path stolen : List.of(payer, thief)) {
      cluster
          .runWallet("recover", recovery, "--output", stolen)
          .requireFailure(stolen.equals(payer) ? "never overwritten" : "has been replaced");
    }
    cluster
        .runWallet("pay", thief, "--to", payeeAddress, "--amount", 1)
        .requireFailure("replaced or revoked");
    cluster.runWallet("history", thiefView).requireFailure("replaced or revoked");
    assertThat(cluster.runWallet("address", replacement).getString("address"))
        .isEqualTo(payerAddress);
    cluster.runWallet("pay", replacement, "--to", payeeAddress, "--amount", 99).requireSuccess();
    assertThat(cluster.getBalance(replacement)).isEqualTo(Long.toString(OPENING_BALANCE - 100));
    assertThat(cluster.runWallet("history", replacement).getString("entries", 2, "type"))
        .isEqualTo("credit");
  }

  @Test
  void rotationFailsIfAThiefHasNamedTheRecoveryKey() throws Exception {
    Path owner = directory.resolve("owner.key");
    Path rotated = directory.resolve("rotated.key");
    KeyFiles.createKeyFile(owner, 0);
    cluster.runWallet("open", owner).requireSuccess();
    cluster
        .runWallet("recovery-key", owner, "--output", directory.resolve("thief.key"))
        .requireSuccess();
    cluster.runWallet("rotate-key", owner, "--output", rotated).requireFailure("move the funds");

    // A recovery key that is still beside its wallet's key needs no option.
    Path recovery = directory.resolve("recovery.key");
    cluster.runWallet("rotate-key", payee, "--output", rotated).requireSuccess();
    cluster.runWallet("recovery-key", payer, "--output", recovery).requireSuccess();
    assertThat(cluster.runWallet("keys", payer).getString("recovery_key"))
        .isEqualTo(KeyFiles.readKeyFile(recovery).getPublicKey().toString());
  }

  @Test
  void viewKeyReadsUntilItIsRevoked() throws Exception {
    Path viewKey = directory.resolve("view.key");
    String publicKey =
        cluster
            .runWallet("view-key add", payer, "--output", viewKey)
            .requireSuccess()
            .getString("public_key");
    assertThat(cluster.runWallet("keys", payer).getString("view_keys", 0)).isEqualTo(publicKey);
    assertThat(cluster.getBalance(viewKey)).isEqualTo(Long.toString(OPENING_BALANCE));
    cluster
        .runWallet("pay", viewKey, "--to", payeeAddress, "--amount", 1)
        .requireFailure("view key");
    CommandRun tokens = cluster.runWallet("token", viewKey).requireSuccess();
    assertThat(readOverHttp(tokens)).isEqualTo(200);

    cluster.runWallet("view-key revoke", payer, payee).requireFailure("not a view key");
    cluster.runWallet("view-key revoke", payer, viewKey).requireSuccess();
    cluster.runWallet("balance", viewKey).requireFailure("replaced or revoked");
    assertThat(readOverHttp(tokens)).isEqualTo(401);
  }

  private int readOverHttp(CommandRun tokens) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri =
          URI.create(
              tokens.getString("nodes", 0, "url")
                  + "/v1/wallets/"
                  + payerAddress
                  + "/balance?escalate=true");
      return client
          .send(
              HttpRequest.newBuilder(uri)
                  .header("Authorization", "Bearer " + tokens.getString("nodes", 0, "token"))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  @Test
  void keyFilesAreEncryptedAndPrivate() throws Exception {
    Path key = directory.resolve("encrypted.key");
    TestCluster withPassphrase = cluster.withLauncher();
    withPassphrase.environment.put("TARNWELL_PASSPHRASE", "sésame");
    String address = withPassphrase.createWallet(key, 2);
    assertThat(key).content().doesNotContain("\"seed\"");
    assertThat(cluster.runWallet("address", key).getString("address")).isEqualTo(address);
    cluster.runWallet("balance", key).requireFailure("TARNWELL_PASSPHRASE");
    withPassphrase.environment.put("TARNWELL_NEW_PASSPHRASE", "other");
    withPassphrase.runJoined(List.of("wallet", "passphrase", "--key", key)).requireSuccess();
    withPassphrase.runWallet("balance", key).requireFailure("passphrase is wrong");

    // script(1) gives the command a terminal, to which the passphrase is typed.
    String command =
        "%s wallet balance --network %s --key %s"
            .formatted(
                CommandRun.ROOT.resolve("bin/tarnwell"), cluster.processes.getNetworkFile(), key);
    Process terminal =
        new ProcessBuilder("script", "--quiet", "--return", "--command", command, "/dev/null")
            .start();
    try (BufferedReader screen = terminal.inputReader()) {
      for (int character = 0; character >= 0 && character != ':'; ) {
        character = screen.read();
      }
      terminal.outputWriter().append("other\n").flush();
      assertThat(screen.readAllAsString().strip()).isEqualTo("0");
    } finally {
      terminal.destroyForcibly();
    }

    Files.setPosixFilePermissions(payer, PosixFilePermissions.fromString("rw-r--r--"));
    cluster.runWallet("balance", payer).requireFailure("chmod 600");
  }
}
