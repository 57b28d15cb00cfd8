package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.client.Payment;
import org.tarnwell.client.RequestResult;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.server.storage.DurableFiles;

/**
 * The result file and the receipts of a batch. They are reports; only the ledger says what is paid.
 */
final class BatchResults {
  private static final String HEADER =
      "batch_id,line,address,amount,memo,status,reason,id,fee,receipt,paid_earlier,payer";

  /** A spreadsheet may save 16,384 empty columns. */
  private static final int MAX_HEADER_BYTES = 1 << 20;

  private static final String UNKNOWN_CELLS = "unknown,,,,,";

  private final Path file;
  private final Path receiptDirectory;
  private final Address payer;
  private final String payerText;
  private final UUID batchUuid;
  private final BatchFile batch;

  BatchResults(Path file, Path receiptDirectory, Address payer, UUID batchUuid, BatchFile batch) {
    this.file = file;
    this.receiptDirectory = receiptDirectory;
    this.payer = payer;
    this.payerText = payer.toString();
    this.batchUuid = batchUuid;
    this.batch = batch;
  }

  /** Throws if writing would overwrite anything but this batch's results. */
  void requireOwnFile() throws IOException {
    if (!Files.exists(file)) {
      if (!Files.isWritable(file.toAbsolutePath().resolveSibling("."))) {
        throw new CommandException(
            file + " cannot be created. Choose another file with --results.");
      }
      return;
    }
    // Tolerates a spreadsheet's delimiters, quotes and encoding.
    String head;
    try (InputStream input = Files.newInputStream(file)) {
      head = new String(input.readNBytes(MAX_HEADER_BYTES), StandardCharsets.ISO_8859_1);
    }
    Matcher matcher =
        Pattern.compile("(?s)\\W*batch_id\\W[^\\n]*\\n\"?([0-9a-f-]{36})").matcher(head);
    if (!matcher.lookingAt()) {
      throw new CommandException(
          file
              + " is not the result file of a batch, and is never overwritten. Choose another with --results.");
    }
    if (!matcher.group(1).equals(batchUuid.toString())) {
      throw new CommandException(
          "%s holds the results of another batch. To continue that batch, give --id %s. For a new batch, choose another file with --results."
              .formatted(file, matcher.group(1)));
    }
    ResultFilePayer.requirePayer(file, head, batchUuid, batch, payer);
  }

  /**
   * Creates the file with unknown results unless it exists, so that a concurrent batch is refused
   * before it pays. Returns whether it has. Throws like {@link #requireOwnFile}.
   */
  boolean reserveFile() throws IOException {
    if (Files.exists(file)) {
      requireOwnFile();
      return false;
    }
    Path partial = createPartialFile();
    try {
      writeRows(partial, null);
      try {
        // Unlike a move, a link fails atomically if the file exists.
        Files.createLink(file, partial);
      } catch (FileSystemException | UnsupportedOperationException _) {
        // The file exists, or the file system has no hard links.
        Files.move(partial, file);
      }
      return true;
    } catch (FileAlreadyExistsException _) {
      requireOwnFile();
      return false;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Atomically replaces the file. Without results, every row's status is unknown. */
  void writeResults(@Nullable List<RequestReport> results) throws IOException {
    Path partial = createPartialFile();
    try {
      writeRows(partial, results);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncParent(file);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private Path createPartialFile() throws IOException {
    return Files.createTempFile(file.toAbsolutePath().resolveSibling("."), "results", ".partial");
  }

  private void writeRows(Path partial, @Nullable List<RequestReport> results) throws IOException {
    try (Writer writer = Files.newBufferedWriter(partial)) {
      writer.write(HEADER + "\n");
      for (int index = 0; index < batch.rows().size(); index++) {
        BatchFile.Row row = batch.rows().get(index);
        Payment payment = row.payment();
        String resultCells =
            results == null || results.get(index).status() == RequestResult.Status.UNKNOWN
                ? UNKNOWN_CELLS
                : CSVFormat.RFC4180.format(listResultCells(results.get(index)).toArray());
        writer.write(
            String.join(
                ",",
                batchUuid + "," + row.line() + "," + payment.recipient() + "," + payment.amount(),
                CsvText.formatCell(payment.memo()),
                resultCells,
                payerText + "\n"));
      }
    }
    DurableFiles.syncPath(partial);
  }

  /** A repeat of the batch writes every receipt again, so they are not synced. */
  void writeReceipt(RequestResult result) throws IOException {
    Receipt receipt = result.getReceipt();
    if (receipt != null) {
      Files.write(getReceiptFile(result.id()), Json.writeValue(receipt));
    }
  }

  private List<Object> listResultCells(RequestReport result) {
    boolean completed = result.status() == RequestResult.Status.COMPLETED;
    UUID id = Objects.requireNonNull(result.id());
    return List.of(
        result.status().name().toLowerCase(Locale.ROOT),
        Objects.toString(result.reason(), "").toLowerCase(Locale.ROOT),
        id,
        completed ? Objects.requireNonNull(result.fee()) : "",
        completed ? CsvText.protectText(getReceiptFile(id).toString()) : "",
        completed ? result.repeat() != null : "");
  }

  /** A row's id does not depend on its payer, and wallets may share the directory. */
  private Path getReceiptFile(UUID rowId) {
    return receiptDirectory.resolve(rowId + "-" + payerText + ".json");
  }
}
