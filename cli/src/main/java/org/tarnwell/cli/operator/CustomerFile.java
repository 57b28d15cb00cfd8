package org.tarnwell.cli.operator;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * Reads the CSV file of {@code operator import}: a header row that names the columns public_key and
 * balance, and then one row per customer. A row is never skipped or guessed at: unless it is empty,
 * it is either a valid customer or an error.
 */
final class CustomerFile {
  static final long MAX_FILE_BYTES = 256L << 20;

  private static final String KEY_COLUMN = "publickey";
  private static final String BALANCE_COLUMN = "balance";
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_ROWS_BEFORE_HEADER = 20;
  private static final int MAX_REPORTED_ERRORS = 20;
  private static final int MAX_ERROR_CHARACTERS = 240;
  private static final Pattern NAME_PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Pattern PADDING = Pattern.compile("^\\h++|(?<!\\h)\\h++$");

  /** One valid row. */
  record Customer(long line, PublicKey key, long balance) {}

  private record Header(
      char delimiter, long recordNumber, int keyIndex, int balanceIndex, int columnCount) {}

  private CustomerFile() {}

  /**
   * Returns all customers, or throws {@link CommandException} with the line and cause of errors.
   */
  static List<Customer> readCustomers(Path file) throws IOException {
    if (!Files.isRegularFile(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new CommandException(
          "%s is not a regular file of at most %d MiB".formatted(file, MAX_FILE_BYTES >> 20));
    }
    // The two columns in use are ASCII, so the encoding of any other column does not matter.
    return parseCustomers(
        file.toString(), new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
  }

  static List<Customer> parseCustomers(String fileName, String content) throws IOException {
    int nulIndex = content.indexOf('\0');
    if (nulIndex >= 0) {
      throw new CommandException(
          "%s:%d: the line has a NUL byte, as in UTF-16 or a workbook. Save the file as CSV in UTF-8."
              .formatted(fileName, content.substring(0, nulIndex + 1).lines().count()));
    }
    String text = content.startsWith("\uFEFF") ? content.substring(1) : content;
    Header header = findHeader(fileName, text);
    Map<PublicKey, Customer> customers = new LinkedHashMap<>();
    List<String> errors = new ArrayList<>();
    long line = 1;
    try (CSVParser parser = createParser(text, header.delimiter())) {
      for (CSVRecord row : parser) {
        if (row.getRecordNumber() > header.recordNumber() && countUsedColumns(row) > 0) {
          try {
            Customer customer = parseRow(row, line, header);
            Customer earlier = customers.putIfAbsent(customer.key(), customer);
            if (earlier != null) {
              throw new IllegalArgumentException(
                  "public_key repeats line " + earlier.line() + ". Merge the two rows.");
            }
          } catch (IllegalArgumentException invalid) {
            errors.add(describeError(fileName, line, invalid));
          }
        }
        line = parser.getCurrentLineNumber() + 1;
        if (errors.size() == MAX_REPORTED_ERRORS) {
          errors.add("Stopped after " + MAX_REPORTED_ERRORS + " errors.");
          break;
        }
      }
    } catch (UncheckedIOException malformed) {
      errors.add(describeError(fileName, line, Objects.requireNonNull(malformed.getCause())));
    }
    if (!errors.isEmpty()) {
      throw new CommandException("nothing was imported:\n" + String.join("\n", errors));
    }
    if (customers.isEmpty()) {
      throw new CommandException(fileName + " has no rows after its header");
    }
    return List.copyOf(customers.values());
  }

  /** The delimiter is the one under which an early row names both columns. */
  private static Header findHeader(String fileName, String text) throws IOException {
    for (char delimiter : DELIMITERS) {
      try (CSVParser parser = createParser(text, delimiter)) {
        for (CSVRecord row : parser) {
          List<String> names =
              row.stream()
                  .map(
                      cell ->
                          NAME_PUNCTUATION.matcher(cell).replaceAll("").toLowerCase(Locale.ROOT))
                  .toList();
          if (names.contains(KEY_COLUMN) && names.contains(BALANCE_COLUMN)) {
            if (Collections.frequency(names, KEY_COLUMN)
                    + Collections.frequency(names, BALANCE_COLUMN)
                > 2) {
              throw new CommandException(
                  "%s:%d: the header repeats public_key or balance. Rename the extra column."
                      .formatted(fileName, parser.getCurrentLineNumber()));
            }
            return new Header(
                delimiter,
                row.getRecordNumber(),
                names.indexOf(KEY_COLUMN),
                names.indexOf(BALANCE_COLUMN),
                countUsedColumns(row));
          }
          // A customer above the header would be dropped silently.
          if (row.getRecordNumber() > MAX_ROWS_BEFORE_HEADER
              || row.stream().anyMatch(cell -> cell.matches("\\p{XDigit}{64}"))) {
            break;
          }
        }
      } catch (UncheckedIOException _) {
        // Quotes are misplaced under a wrong delimiter.
      }
    }
    throw new CommandException(
        fileName
            + ":1: no header row precedes the data. Name the columns public_key and balance, and save the file as CSV in UTF-8.");
  }

  private static CSVParser createParser(String text, char delimiter) throws IOException {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(true)
        .get()
        .parse(new StringReader(text));
  }

  private static Customer parseRow(CSVRecord row, long line, Header header) {
    if (countUsedColumns(row) > header.columnCount()) {
      throw new IllegalArgumentException(
          "the row has %d columns and the header %d. Remove thousands separators from the balance, and quote other cells."
              .formatted(countUsedColumns(row), header.columnCount()));
    }
    String keyText = getCell(row, header.keyIndex());
    if (!keyText.matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException(
          "public_key must be 64 hexadecimal digits, but is '" + keyText + "'");
    }
    return new Customer(
        line,
        PublicKey.parseHex(keyText.toLowerCase(Locale.ROOT)),
        Arguments.parseAmount(getCell(row, header.balanceIndex()), 0));
  }

  private static String getCell(CSVRecord row, int index) {
    return index < row.size() ? PADDING.matcher(row.get(index)).replaceAll("") : "";
  }

  /** Returns the column count without trailing empty cells, which spreadsheets add. */
  private static int countUsedColumns(CSVRecord row) {
    int columnCount = row.size();
    while (columnCount > 0 && getCell(row, columnCount - 1).isEmpty()) {
      columnCount--;
    }
    return columnCount;
  }

  private static String describeError(String fileName, long line, Throwable error) {
    String reason = String.valueOf(error.getMessage());
    return "%s:%d: %s"
        .formatted(
            fileName,
            line,
            TextTable.escapeControls(
                reason.substring(0, Math.min(reason.length(), MAX_ERROR_CHARACTERS))));
  }
}
