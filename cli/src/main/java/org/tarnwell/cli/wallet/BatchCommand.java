package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.ProgressBar;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.client.BatchIds;
import org.tarnwell.client.BatchReview;
import org.tarnwell.client.ClientException;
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
        "Pay every row of a CSV file once. A repeat with the same --id pays only the unpaid and failed rows.")
final class BatchCommand extends WalletSubcommand {
  private static final int MAX_REPORTED_FAILURES = 20;
  private static final RequestReport UNKNOWN_REPORT =
      new RequestReport(
          null, RequestResult.Status.UNKNOWN, null, null, null, null, null, null, null, null);

  @Parameters(
      paramLabel = "FILE.csv",
      description =
          "A header row with the columns address, amount (in minor units) and optionally memo, then one row per payment.")
  private Path file;

  @Option(
      names = "--id",
      paramLabel = "ID",
      required = true,
      description =
          "The batch's name or UUID, such as payroll-2027-01. Every new batch needs a new one.")
  private String batchId;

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
      names = "--allow-similar",
      description = "Also pay rows that may have been paid under another id.")
  private boolean allowsSimilarRows;

  @Option(
      names = "--atomic",
      description =
          "Debit all unpaid rows or none; at most 256. A credit on another ledger can still be refunded.")
  private boolean isAtomic;

  @Option(
      names = "--dry-run",
      description =
          "Check the file, the recipients and the balance, show which rows are paid, and send nothing.")
  private boolean dryRun;

  /**
   * The counts of a batch.
   *
   * @param paidEarlier the completed rows that another run has sent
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
  int runCommand(NetworkClient client, Wallet unlimitedWallet) throws IOException {
    Wallet wallet =
        feeLimit.applyLimit(isAtomic ? unlimitedWallet.withAtomicBatches() : unlimitedWallet);
    UUID uuid = parseBatchId();
    BatchFile batch;
    BatchResults output;
    try {
      batch = readBatchFile();
      output =
          new BatchResults(
              getResultFile(), getReceiptDirectory(), wallet.getAddress(), uuid, batch);
      output.requireOwnFile();
      if (!dryRun) {
        Files.createDirectories(getReceiptDirectory());
      }
    } catch (IOException | RuntimeException refusal) {
      if (!dryRun) {
        recordBatchStart(wallet);
      }
      throw refusal;
    }
    try {
      return dryRun ? printPreview(wallet, uuid, batch) : payRows(wallet, uuid, batch, output);
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof InvalidRowException invalid) {
        throw new CommandException(
            "nothing was sent:\n%s:%d: %s"
                    .formatted(
                        file, batch.rows().get(invalid.getRowIndex()).line(), invalid.getReason())
                + (invalid.getCode() == ProblemCode.CONFLICT
                    ? "\nRestore the sent row: a repeat keeps all paid rows. If the file is a new batch, give a new --id."
                    : ""),
            failure);
      }
      if (isConflict(failure)) {
        throw new CommandException("nothing was sent: " + Errors.describeError(failure), failure);
      }
      if (!dryRun
          && failure.getCause() instanceof ClientException cause
          && cause.getCode() == ProblemCode.TIMEOUT) {
        // This run has sent no row, and does not know what an earlier one paid.
        printDiagnostic("tarnwell: " + Errors.describeError(cause));
        return printSummary(uuid, batch, Collections.nCopies(batch.rows().size(), UNKNOWN_REPORT));
      }
      throw failure;
    }
  }

  private void recordBatchStart(Wallet wallet) {
    try {
      wallet.recordBatchStart(batchId).join();
    } catch (CompletionException failure) {
      printDiagnostic(
          "tarnwell: the ledger has not recorded this run (%s). If you pay rows singly now, remove them from the file."
              .formatted(Errors.describeError(failure)));
    }
  }

  private static boolean isConflict(CompletionException failure) {
    return failure.getCause() instanceof ClientException cause
        && cause.getCode() == ProblemCode.CONFLICT;
  }

  private BatchFile readBatchFile() throws IOException {
    CsvTable table = CsvTable.readTable(file, BatchFile.LAYOUT);
    BatchFile batch = BatchFile.parseBatch(table);
    if (!table.listIgnoredColumns().isEmpty()) {
      printDiagnostic("Ignoring the columns " + table.listIgnoredColumns() + ".");
    }
    return batch;
  }

  private UUID parseBatchId() {
    try {
      return BatchIds.deriveBatchUuid(batchId);
    } catch (IllegalArgumentException invalid) {
      throw createUsageError("--id: " + invalid.getMessage());
    }
  }

  private int printPreview(Wallet wallet, UUID uuid, BatchFile batch) {
    BatchReview review = wallet.summarizeBatch(batchId, batch.listPayments()).join();
    BatchPreview preview = BatchPreview.createPreview(uuid, batch, wallet.getFee().join(), review);
    printResult(preview, preview.describePreview());
    BatchFindings findings = new BatchFindings(file, batch, review);
    findings.describeUncheckedRows().ifPresent(this::printDiagnostic);
    checkSimilarRows(findings);
    findings.requirePayableRows();
    return EXIT_SUCCESS;
  }

  private void checkSimilarRows(BatchFindings findings) {
    if (!allowsSimilarRows) {
      findings.refuseSimilarRows();
    }
    findings.describeEqualRows().ifPresent(this::printDiagnostic);
    findings.describeRepeatedRows().ifPresent(this::printDiagnostic);
  }

  private int payRows(Wallet wallet, UUID uuid, BatchFile batch, BatchResults output)
      throws IOException {
    BackgroundWriter writer = new BackgroundWriter();
    List<RequestReport> results;
    try (writer) {
      results = sendRows(wallet, batch, output, writer);
    }
    try {
      output.writeResults(results);
      writer.throwFailure();
    } catch (IOException failure) {
      printSummary(uuid, batch, results);
      throw new CommandException(
          "the rows were sent, but their result file or receipts are incomplete (%s). Repeat the command with the same --id, which pays no row twice."
              .formatted(Errors.describeError(failure)),
          failure);
    }
    return printSummary(uuid, batch, results);
  }

  private List<RequestReport> sendRows(
      Wallet wallet, BatchFile batch, BatchResults output, BackgroundWriter writer) {
    RequestReport[] results = new RequestReport[batch.rows().size()];
    Arrays.fill(results, UNKNOWN_REPORT);
    AtomicBoolean isReviewed = new AtomicBoolean();
    AtomicBoolean hasNewResult = new AtomicBoolean();
    try (ProgressBar progress = new ProgressBar(getErrors(), results.length)) {
      wallet
          .streamBatch(
              batchId,
              batch.listPayments(),
              review -> {
                BatchFindings findings = new BatchFindings(file, batch, review);
                if (isReviewed.get()) {
                  if (!allowsSimilarRows) {
                    findings.refuseRowsPaidMeanwhile();
                  }
                  return;
                }
                checkSimilarRows(findings);
                // Otherwise streamBatch refuses the batch, which must leave no file.
                if (review.hasSufficientBalance()) {
                  prepareResultFile(output, review, Arrays.asList(results));
                }
                isReviewed.set(true);
              },
              (rowIndex, result) -> {
                hasNewResult.set(isReviewed.get());
                results[rowIndex] = RequestReport.createReport(result);
                writer.submitWrite(() -> output.writeReceipt(result));
                progress.countRow();
              })
          .join();
      return List.of(results);
    } catch (CompletionException failure) {
      boolean isConflict = isConflict(failure);
      if (!hasNewResult.get() && !(isConflict && isReviewed.get())) {
        throw failure;
      }
      throw new CommandException(
          "the batch stopped early (%s). %s"
              .formatted(
                  Errors.describeError(failure),
                  isConflict
                      ? "Two versions of this batch were run at once. Edit the file so that it has every payment of both that was sent, check it with --dry-run, and then run it with the same --id. A new --id would pay its rows again."
                      : "Repeat the command with the same --id."),
          failure);
    }
  }

  /** Replaces an earlier run's failures by unknown, because this run may pay them and be killed. */
  private void prepareResultFile(
      BatchResults output, BatchReview review, List<RequestReport> earlierResults) {
    try {
      if (!output.reserveFile() && review.requiredAmount().signum() > 0) {
        output.writeResults(earlierResults);
      }
    } catch (IOException failure) {
      throw new CommandException(
          "nothing was sent: %s cannot be created (%s). Choose another file with --results."
              .formatted(getResultFile(), Errors.describeError(failure)),
          failure);
    }
  }

  private int printSummary(UUID uuid, BatchFile batch, List<RequestReport> results) {
    int completedCount = 0;
    int earlierCount = 0;
    int unknownCount = 0;
    int failedCount = 0;
    for (int index = 0; index < results.size(); index++) {
      RequestReport result = results.get(index);
      if (result.status() == RequestResult.Status.COMPLETED) {
        completedCount++;
        earlierCount += result.repeat() == null ? 0 : 1;
      } else if (result.status() == RequestResult.Status.UNKNOWN) {
        if (++unknownCount == 1 && result.detail() != null) {
          printDiagnostic(
              "%s:%d: unknown: %s"
                  .formatted(file, batch.rows().get(index).line(), result.detail()));
        }
      } else if (++failedCount <= MAX_REPORTED_FAILURES) {
        printDiagnostic(
            "%s:%d: %s".formatted(file, batch.rows().get(index).line(), result.explainFailure()));
      }
    }
    printOutcome(
        new Summary(
            uuid,
            results.size(),
            completedCount,
            earlierCount,
            failedCount,
            unknownCount,
            getResultFile().toString(),
            getReceiptDirectory().toString()),
        "%d rows paid by this run, %d by other runs, %d failed, %d unknown. Results: %s"
            .formatted(
                completedCount - earlierCount,
                earlierCount,
                failedCount,
                unknownCount,
                getResultFile()));
    if (earlierCount == results.size()) {
      printDiagnostic(
          "Nothing was paid now: this --id has paid every row. A new batch needs a new --id.");
    }
    if (failedCount > 0) {
      printDiagnostic(
          "tarnwell: the failed rows are unpaid. Correct them or the cause, and repeat the command with the same --id.");
    }
    if (unknownCount > 0) {
      printDiagnostic(
          "tarnwell: the unknown rows may still apply. Leave them unchanged, and repeat the command with the same --id.");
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
