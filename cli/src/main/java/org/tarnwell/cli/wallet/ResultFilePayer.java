package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.protocol.wallet.Address;

/** Checks which wallet wrote a result file, which a user may have edited since. */
final class ResultFilePayer {
  /** The only header that needs no payer. Spreadsheets add empty columns. */
  private static final Pattern RELEASE_0_2_HEADER =
      Pattern.compile("batch_id,line,address,amount,memo,status,reason,id,fee,receipt,*");

  private static final Set<String> NON_PAYER_COLUMNS = Set.of("address", "memo", "receipt");
  private static final Pattern ADDRESS = Pattern.compile("tw1[a-z0-9]{20,}");
  private static final Pattern BATCH_ID = Pattern.compile("[0-9a-f-]{36}");
  private static final Pattern DELIMITER = Pattern.compile("\\W*batch_id\"? *([^\\w\"\r\n])");

  private static final Pattern PREFIX = Pattern.compile("\\W*?(?=\"?batch_id)");

  private final Path file;
  private final String head;
  private final UUID batchUuid;
  private final boolean ignoresQuotes;
  private List<String> header = List.of();

  private ResultFilePayer(Path file, String head, UUID batchUuid, boolean ignoresQuotes) {
    this.file = file;
    this.head = head;
    this.batchUuid = batchUuid;
    this.ignoresQuotes = ignoresQuotes;
  }

  /**
   * Throws unless file shows wallet as the payer, or is of release 0.2 and shows no payer. If its
   * quotes are malformed, all are ignored.
   *
   * @param head the start of file in ISO 8859-1, with its header
   */
  static void requirePayer(Path file, String head, UUID batchUuid, BatchFile batch, Address wallet)
      throws IOException {
    try {
      new ResultFilePayer(file, head, batchUuid, false).requirePayer(batch, wallet);
    } catch (UncheckedIOException _) {
      new ResultFilePayer(file, head, batchUuid, true).requirePayer(batch, wallet);
    }
  }

  private void requirePayer(BatchFile batch, Address wallet) throws IOException {
    Set<String> payers = new TreeSet<>();
    readRows(row -> payers.addAll(listColumnAddresses(row, header.indexOf("payer"))));
    if (payers.isEmpty()) {
      payers.addAll(inferPayers(batch));
      if (payers.isEmpty() && RELEASE_0_2_HEADER.matcher(String.join(",", header)).matches()) {
        return;
      }
      if (payers.size() != 1) {
        throw new CommandException(
            "nothing was sent: %s does not show which wallet paid the batch, and another one would pay every row again. Put that wallet's address in a column named payer."
                .formatted(file));
      }
    }
    if (payers.size() > 1) {
      throw new CommandException(
          "nothing was sent: %s holds the results of several wallets, %s. A batch belongs to its wallet, so each would pay the others' rows again. Keep one input file and one result file per wallet."
              .formatted(file, String.join(" and ", payers)));
    }
    if (!payers.contains(wallet.toString())) {
      throw new CommandException(
          "nothing was sent: %s holds the results of the wallet %s. A batch belongs to its wallet, so another one would pay every row again. Give that wallet's --key."
              .formatted(file, payers.iterator().next()));
    }
  }

  /**
   * For a renamed or shifted payer column: returns the addresses that every row has besides those
   * of its recipient and its memo.
   */
  private Set<String> inferPayers(BatchFile batch) throws IOException {
    Set<String> inputAddresses = new HashSet<>();
    for (BatchFile.Row row : batch.rows()) {
      inputAddresses.add(row.payment().recipient().toString());
      inputAddresses.addAll(listAddresses(row.payment().memo().toLowerCase(Locale.ROOT)));
    }
    Set<String> payers = new HashSet<>();
    AtomicBoolean isFirstRow = new AtomicBoolean(true);
    readRows(
        cells -> {
          Set<String> candidates = new HashSet<>();
          for (int index = 0; index < cells.size(); index++) {
            if (index >= header.size() || !NON_PAYER_COLUMNS.contains(header.get(index))) {
              candidates.addAll(listAddresses(cells.get(index)));
            }
          }
          if (listColumnAddresses(cells, header.indexOf("address")).isEmpty()
              || !header.contains("memo")) {
            candidates.removeIf(inputAddresses::contains);
          }
          if (isFirstRow.getAndSet(false)) {
            payers.addAll(candidates);
          }
          payers.retainAll(candidates);
        });
    return payers;
  }

  /**
   * Sets the header, and passes consumer the cells of each row of the batch in lower case. A record
   * without a batch id continues the preceding row.
   */
  private void readRows(Consumer<List<String>> consumer) throws IOException {
    String batchId = batchUuid.toString();
    List<String> row = new ArrayList<>();
    try (Reader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
      for (CSVRecord record : parseCsv(reader)) {
        List<String> cells = record.stream().map(this::normalizeCell).toList();
        if (record.getRecordNumber() == 1) {
          header = cells;
        } else if (BATCH_ID.matcher(cells.getFirst()).lookingAt()) {
          if (!row.isEmpty()) {
            consumer.accept(row);
          }
          row = new ArrayList<>(cells.getFirst().startsWith(batchId) ? cells : List.of());
        } else if (!row.isEmpty()) {
          row.addAll(cells);
        }
      }
    }
    if (!row.isEmpty()) {
      consumer.accept(row);
    }
  }

  private CSVParser parseCsv(Reader reader) throws IOException {
    Matcher prefix = PREFIX.matcher(head);
    var _ = reader.skip(prefix.lookingAt() ? prefix.end() : 0);
    Matcher delimiter = DELIMITER.matcher(head);
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter.lookingAt() ? delimiter.group(1) : ",")
        .setQuote(ignoresQuotes ? null : Character.valueOf('"'))
        .setIgnoreSurroundingSpaces(true)
        .get()
        .parse(reader);
  }

  private String normalizeCell(String cell) {
    return (ignoresQuotes ? cell.replace("\"", "") : cell).trim().toLowerCase(Locale.ROOT);
  }

  private static List<String> listColumnAddresses(List<String> cells, int index) {
    return index >= 0 && index < cells.size() ? listAddresses(cells.get(index)) : List.of();
  }

  private static List<String> listAddresses(String text) {
    return ADDRESS.matcher(text).results().map(MatchResult::group).toList();
  }
}
