package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.client.Payment;

/**
 * Compares a batch with its last result file, to refuse the edits that the ledger cannot detect: a
 * sent row with another address, and an edit of a row whose signature may still apply.
 */
final class BatchEdits {
  /** A spreadsheet may have saved the result file with another delimiter. */
  private static final Pattern DELIMITER = Pattern.compile("batch_id\"?([,;\t|])");

  /** The cells of a row, as the result file has them. */
  private record Cells(String address, String amount, String memo) {
    List<String> getContent() {
      return List.of(amount, memo);
    }
  }

  private record EarlierRow(Cells cells, String status) {}

  private BatchEdits() {}

  /** Throws if a row of batch replaces one that resultFile reports as completed or unknown. */
  static void refuseReplacedRows(Path batchPath, BatchFile batch, Path resultFile)
      throws IOException {
    if (!Files.exists(resultFile)) {
      return;
    }
    Map<Cells, Queue<Long>> addedLines = new HashMap<>();
    for (BatchFile.Row row : batch.rows()) {
      addedLines
          .computeIfAbsent(formatCells(row.payment()), _ -> new ArrayDeque<>(1))
          .add(row.line());
    }
    Map<List<String>, EarlierRow> removedByContent = new HashMap<>();
    Map<String, EarlierRow> removedByAddress = new HashMap<>();
    for (EarlierRow earlier : readSentRows(resultFile)) {
      Queue<Long> lines = addedLines.get(earlier.cells);
      if (lines == null || lines.poll() == null) {
        removedByContent.put(earlier.cells.getContent(), earlier);
        if (earlier.status.equals("unknown")) {
          removedByAddress.put(earlier.cells.address, earlier);
        }
      }
    }
    addedLines.forEach(
        (cells, lines) -> {
          EarlierRow replaced =
              removedByContent.getOrDefault(
                  cells.getContent(), removedByAddress.get(cells.address));
          if (replaced != null && !lines.isEmpty()) {
            throw createRefusal(batchPath + ":" + lines.element(), replaced, resultFile);
          }
        });
  }

  private static CommandException createRefusal(
      String location, EarlierRow replaced, Path resultFile) {
    return new CommandException(
        "nothing was sent:\n%s: the row replaces one that %s reports as %s, with address=%s and amount=%s.\n%s"
            .formatted(
                location,
                resultFile,
                replaced.status,
                replaced.cells.address,
                replaced.cells.amount,
                replaced.status.equals("unknown")
                    ? "Restore that row. Or wait 30 blocks for its signature to expire, and if wallet history then lacks it, remove the result file."
                    : "Restore the paid row. To pay the new row as well, keep both."));
  }

  private static Cells formatCells(Payment payment) {
    return new Cells(
        payment.recipient().toString(),
        Long.toString(payment.amount()),
        CsvText.protectText(payment.memo()));
  }

  /** Returns the completed and unknown rows. */
  private static List<EarlierRow> readSentRows(Path resultFile) throws IOException {
    String text = new String(Files.readAllBytes(resultFile), StandardCharsets.UTF_8);
    Matcher delimiter = DELIMITER.matcher(text);
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter.find() ? delimiter.group(1) : ",")
            .setHeader()
            .setAllowMissingColumnNames(true)
            .get();
    List<EarlierRow> rows = new ArrayList<>();
    try (CSVParser parser = format.parse(new StringReader(text))) {
      parser.forEach(
          record -> {
            String status = record.get("status");
            if (status.equals("completed") || status.equals("unknown")) {
              Cells cells =
                  new Cells(record.get("address"), record.get("amount"), record.get("memo"));
              rows.add(new EarlierRow(cells, status));
            }
          });
    } catch (IllegalArgumentException | UncheckedIOException malformed) {
      throw new CommandException(
          resultFile
              + " has lost a column or is not valid CSV. Choose another file with --results.",
          malformed);
    }
    return rows;
  }
}
