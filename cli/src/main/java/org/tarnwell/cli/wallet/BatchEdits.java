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
 * Compares a batch with its last result file, to refuse the edit of a row whose signature may still
 * apply, which the ledger cannot know yet.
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

  private BatchEdits() {}

  /** Throws if a row of batch replaces one that resultFile reports as unknown. */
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
    Map<List<String>, Cells> removedByContent = new HashMap<>();
    Map<String, Cells> removedByAddress = new HashMap<>();
    for (Cells earlier : readUnknownRows(resultFile)) {
      Queue<Long> lines = addedLines.get(earlier);
      if (lines == null || lines.poll() == null) {
        removedByContent.put(earlier.getContent(), earlier);
        removedByAddress.put(earlier.address, earlier);
      }
    }
    addedLines.forEach(
        (cells, lines) -> {
          Cells replaced =
              removedByContent.getOrDefault(
                  cells.getContent(), removedByAddress.get(cells.address));
          if (replaced != null && !lines.isEmpty()) {
            throw createRefusal(batchPath + ":" + lines.element(), replaced, resultFile);
          }
        });
  }

  private static CommandException createRefusal(String location, Cells replaced, Path resultFile) {
    return new CommandException(
        "nothing was sent:\n%s: the row replaces one that %s reports as unknown, with address=%s and amount=%s.\nRestore that row. Or wait 30 blocks for its signature to expire, and remove the result file."
            .formatted(location, resultFile, replaced.address, replaced.amount));
  }

  private static Cells formatCells(Payment payment) {
    return new Cells(
        payment.recipient().toString(),
        Long.toString(payment.amount()),
        CsvText.protectText(payment.memo()));
  }

  private static List<Cells> readUnknownRows(Path resultFile) throws IOException {
    String text = new String(Files.readAllBytes(resultFile), StandardCharsets.UTF_8);
    Matcher delimiter = DELIMITER.matcher(text);
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(delimiter.find() ? delimiter.group(1) : ",")
            .setHeader()
            .setAllowMissingColumnNames(true)
            .get();
    List<Cells> rows = new ArrayList<>();
    try (CSVParser parser = format.parse(new StringReader(text))) {
      parser.forEach(
          record -> {
            if (record.get("status").equals("unknown")) {
              rows.add(new Cells(record.get("address"), record.get("amount"), record.get("memo")));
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
