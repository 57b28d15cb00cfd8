package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.ProgressBar;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.client.InvalidRowException;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "pay-batch",
    description =
        "Pay every row of a CSV file once. Checks the whole file first, and is safe to interrupt and repeat.")
final class BatchCommand extends WalletSubcommand {
  private static final int RECEIPT_THREAD_COUNT = 4;

  @Parameters(
      paramLabel = "FILE.csv",
      description =
          "A header row with the columns address, amount and optionally memo, then one row per payment.")
  private Path file;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "The batch's UUID. Default: the one in the result file, or else derived from the rows.")
  private @Nullable UUID chosenId;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "The result file. Default: FILE.results.csv.")
  private @Nullable Path resultFile;

  @Option(
      names = "--receipts",
      paramLabel = "DIR",
      description = "The directory of the receipts. Default: FILE.receipts.")
  private @Nullable Path receiptDirectory;

  @Mixin private FeeOption feeLimit;

  @Option(
      names = "--dry-run",
      description = "Check the file, print its total and fees, and send nothing.")
  private boolean dryRun;

  record Preview(UUID id, int rows, String amount, String fees) {}

  /**
   * The counts of a batch.
   *
   * @param paidEarlier the completed rows that an earlier run paid
   * @param failed rows that were rejected, refunded or expired
   */
  record Summary(
      UUID id,
      int rows,
      int completed,
      int paidEarlier,
      int failed,
      int unknown,
      String results,
      String receipts) {}

  @Override
  int runCommand(NetworkClient client, Wallet wallet) throws IOException {
    CsvTable table = CsvTable.readTable(file, BatchFile.LAYOUT);
    BatchFile batch = BatchFile.parseBatch(table);
    if (!table.listIgnoredColumns().isEmpty()) {
      printDiagnostic("Ignoring the columns " + table.listIgnoredColumns() + ".");
    }
    BatchResults output = new BatchResults(getResultFile(), getReceiptDirectory());
    UUID storedId = output.findBatchId();
    if (storedId != null && chosenId != null && !storedId.equals(chosenId)) {
      throw new CommandException(
          "%s belongs to batch id=%s. Choose another file with --results."
              .formatted(getResultFile(), storedId));
    }
    UUID batchId =
        storedId != null ? storedId : Objects.requireNonNullElseGet(chosenId, batch::deriveBatchId);
    int rowCount = batch.rows().size();
    Preview preview =
        new Preview(
            batchId,
            rowCount,
            batch.rows().stream()
                .map(row -> BigInteger.valueOf(row.payment().amount()))
                .reduce(BigInteger.ZERO, BigInteger::add)
                .toString(),
            BigInteger.valueOf(wallet.getFee().join())
                .multiply(BigInteger.valueOf(rowCount))
                .toString());
    String terms =
        "Batch %s has %d rows with a total of %s, plus %s in fees."
            .formatted(batchId, rowCount, preview.amount(), preview.fees());
    if (dryRun) {
      return printResult(preview, terms);
    }
    printDiagnostic(terms);
    long startHeight = wallet.getBalance().join().header().height();
    Files.createDirectories(getReceiptDirectory());
    if (storedId == null) {
      output.writeResults(batchId, batch, null);
    }
    List<RequestResult> results = sendRows(feeLimit.applyLimit(wallet), batchId, batch, output);
    output.writeResults(batchId, batch, results);
    return printSummary(batchId, results, startHeight);
  }

  private List<RequestResult> sendRows(
      Wallet wallet, UUID batchId, BatchFile batch, BatchResults output) {
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    try (ExecutorService writers = Executors.newFixedThreadPool(RECEIPT_THREAD_COUNT);
        ProgressBar progress = new ProgressBar(getErrors(), batch.rows().size())) {
      List<RequestResult> results =
          wallet
              .sendBatch(
                  batchId,
                  batch.listPayments(),
                  (_, result) -> {
                    writes.add(
                        CompletableFuture.runAsync(() -> output.writeReceipt(result), writers));
                    progress.countRow();
                  })
              .join();
      writes.forEach(CompletableFuture::join);
      return results;
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof InvalidRowException invalid) {
        throw new CommandException(
            "nothing was sent:\n%s:%d: %s"
                    .formatted(
                        file, batch.rows().get(invalid.getRowIndex()).line(), invalid.getReason())
                + (invalid.getCode() == ProblemCode.CONFLICT
                    ? "\nRestore the row. If the file is a new batch, give it a new name."
                    : ""),
            failure);
      }
      if (writes.isEmpty()) {
        throw failure;
      }
      throw new CommandException(
          "the batch stopped early (%s). Repeat the command; no row is paid twice."
              .formatted(Errors.describeError(failure)),
          failure);
    }
  }

  private int printSummary(UUID batchId, List<RequestResult> results, long startHeight) {
    List<RequestResult> completed =
        results.stream()
            .filter(result -> result.status() == RequestResult.Status.COMPLETED)
            .toList();
    int earlierCount =
        (int)
            completed.stream()
                .filter(
                    result ->
                        Objects.requireNonNull(result.outcome()).header().getHeader().height()
                            <= startHeight)
                .count();
    int unknownCount =
        (int)
            results.stream()
                .filter(result -> result.status() == RequestResult.Status.UNKNOWN)
                .count();
    int failedCount = results.size() - completed.size() - unknownCount;
    printResult(
        new Summary(
            batchId,
            results.size(),
            completed.size(),
            earlierCount,
            failedCount,
            unknownCount,
            getResultFile().toString(),
            getReceiptDirectory().toString()),
        "%d rows paid now, %d paid earlier, %d failed, %d unknown. Results: %s"
            .formatted(
                completed.size() - earlierCount,
                earlierCount,
                failedCount,
                unknownCount,
                getResultFile()));
    if (earlierCount == results.size()) {
      printDiagnostic(
          "Nothing was paid now. To pay the same rows again on purpose, give a new --id and --results.");
    }
    if (failedCount > 0) {
      printDiagnostic(
          "tarnwell: the result file gives each failed row's reason. Pay those rows in a new file, with a new --id.");
    }
    if (unknownCount > 0) {
      printDiagnostic(
          "tarnwell: some rows may still apply. Repeat the command; no row is paid twice.");
      return RequestReport.getExitCode(RequestResult.Status.UNKNOWN);
    }
    return RequestReport.getExitCode(
        failedCount > 0 ? RequestResult.Status.REJECTED : RequestResult.Status.COMPLETED);
  }

  private Path getResultFile() {
    return Objects.requireNonNullElse(resultFile, deriveSibling(".results.csv"));
  }

  private Path getReceiptDirectory() {
    return Objects.requireNonNullElse(receiptDirectory, deriveSibling(".receipts"));
  }

  private Path deriveSibling(String suffix) {
    return Path.of(file.toString().replaceFirst("(?i)\\.csv$", "") + suffix);
  }
}
