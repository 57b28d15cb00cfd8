package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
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

  private ResultFilePayer() {}

  /** Throws unless text shows wallet as the payer, or is of release 0.2 and shows no payer. */
  static void requirePayer(Path file, String text, UUID batchUuid, BatchFile batch, Address wallet)
      throws IOException {
    List<List<String>> records = parseRecords(text);
    List<String> header = records.getFirst();
    List<List<String>> rows = groupRows(records, batchUuid);
    Set<String> payers = new TreeSet<>();
    rows.forEach(row -> payers.addAll(listColumnAddresses(row, header.indexOf("payer"))));
    if (payers.isEmpty()) {
      payers.addAll(inferPayers(header, rows, batch));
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
  private static Set<String> inferPayers(
      List<String> header, List<List<String>> rows, BatchFile batch) {
    Set<String> inputAddresses = new HashSet<>();
    for (BatchFile.Row row : batch.rows()) {
      inputAddresses.add(row.payment().recipient().toString());
      inputAddresses.addAll(listAddresses(row.payment().memo().toLowerCase(Locale.ROOT)));
    }
    Set<String> payers = new HashSet<>();
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      List<String> cells = rows.get(rowIndex);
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
      if (rowIndex == 0) {
        payers.addAll(candidates);
      }
      payers.retainAll(candidates);
    }
    return payers;
  }

  /** Returns the rows of batchUuid. A record without a batch id continues the preceding row. */
  private static List<List<String>> groupRows(List<List<String>> records, UUID batchUuid) {
    List<List<String>> rows = new ArrayList<>();
    for (List<String> cells : records) {
      if (BATCH_ID.matcher(cells.getFirst()).lookingAt()) {
        rows.add(new ArrayList<>(cells));
      } else if (!rows.isEmpty()) {
        rows.getLast().addAll(cells);
      }
    }
    rows.removeIf(row -> !row.getFirst().startsWith(batchUuid.toString()));
    return rows;
  }

  /** Returns the cells in lower case. If the quotes of text are malformed, all are ignored. */
  private static List<List<String>> parseRecords(String text) throws IOException {
    String normalized = text.replaceFirst("^\\W*?(?=\"?batch_id)", "").toLowerCase(Locale.ROOT);
    try {
      return parseCsv(normalized);
    } catch (UncheckedIOException _) {
      return parseCsv(normalized.replace("\"", ""));
    }
  }

  private static List<List<String>> parseCsv(String text) throws IOException {
    Matcher delimiter = DELIMITER.matcher(text);
    try (CSVParser parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter.lookingAt() ? delimiter.group(1) : ",")
            .setIgnoreSurroundingSpaces(true)
            .setTrim(true)
            .get()
            .parse(new StringReader(text))) {
      return parser.stream().map(CSVRecord::toList).toList();
    }
  }

  private static List<String> listColumnAddresses(List<String> cells, int index) {
    return index >= 0 && index < cells.size() ? listAddresses(cells.get(index)) : List.of();
  }

  private static List<String> listAddresses(String text) {
    return ADDRESS.matcher(text).results().map(MatchResult::group).toList();
  }
}
