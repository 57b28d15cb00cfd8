package org.tarnwell.cli.common;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.Texts;

/**
 * A CSV file of destinations and amounts, as a spreadsheet or a person writes it. A row is never
 * skipped or guessed at: unless it is empty, it is either valid or an error that names its line.
 */
public final class CsvTable {
  private static final long MAX_FILE_BYTES = 256L << 20;
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final int MAX_ROWS_BEFORE_HEADER = 1000;
  private static final int MAX_REPORTED_ERRORS = 20;
  private static final int MAX_ERROR_CHARACTERS = 300;
  private static final int MAX_QUOTED_CHARACTERS = 80;
  private static final Pattern NAME_PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
  private static final Pattern PADDING = Pattern.compile("^\\h++|(?<!\\h)\\h++$");
  static final Pattern DESTINATION = Pattern.compile("\\p{Alnum}{40,}");

  /**
   * A number with a thousands separator or a decimal comma. Any text after it may be a currency.
   */
  private static final Pattern NUMBER_WITH_COMMA =
      Pattern.compile("([0-9]{1,3},[0-9]{3}|[0-9]+,[0-9]{1,2})([^0-9].*)?", Pattern.DOTALL);

  /** A column, which the header may call by any one of names. */
  public record Column(List<String> names) {
    public Column(String... names) {
      this(List.of(names));
    }

    /** Returns a column of amounts. Every name but the first states that they are minor units. */
    public static Column createAmount(String name) {
      return new Column(
          Stream.concat(Stream.of(""), MajorUnits.MINOR_SUFFIXES.stream())
              .map(name::concat)
              .toList());
    }
  }

  /** The columns of one kind of file. The first optional one is text. Others are ignored. */
  public record Layout(Column destination, Column amount, List<Column> optionalColumns) {
    List<Column> listColumns() {
      List<Column> columns = new ArrayList<>(List.of(destination, amount));
      columns.addAll(optionalColumns);
      return columns;
    }
  }

  private record Position(int index, String name) {}

  private record Header(
      char delimiter,
      long line,
      long recordNumber,
      Map<Column, Position> positions,
      List<String> names,
      int cellCount) {}

  /** One row that is not empty. Its accessors throw {@link IllegalArgumentException}. */
  public final class Row {
    private final CSVRecord record;
    private final long line;

    private Row(CSVRecord record, long line) {
      this.record = record;
      this.line = line;
    }

    public long getLine() {
      return line;
    }

    /** Returns the cell without padding; empty if the file lacks the column. */
    public String getText(Column column) {
      Position position = header.positions().get(column);
      String cell = position == null ? "" : getCell(record, position.index());
      if (cell.contains("\uFFFD")) {
        throw new IllegalArgumentException(
            getColumnName(column) + " is not valid UTF-8. Save the file as CSV in UTF-8.");
      }
      return cell;
    }

    /** Returns the cell's value. An error quotes the cell, which may be a total or a unit. */
    public <T> T parseCell(Column column, Function<String, T> parser) {
      String cell = getText(column);
      try {
        return parser.apply(cell);
      } catch (IllegalArgumentException invalid) {
        throw new IllegalArgumentException(
            "'%s' is not a valid %s%s"
                .formatted(
                    abbreviateCell(cell),
                    column.names().getFirst(),
                    DESTINATION.matcher(cell).find()
                        ? ": " + invalid.getMessage()
                        : ". Remove any row of totals, units or notes."),
            invalid);
      }
    }

    public long getAmount(long minimum) {
      return Arguments.parseAmount(getText(layout.amount()), minimum);
    }

    /**
     * Returns the amount and the next cell, if together they read as one unquoted number. Other
     * rows cannot decide that, because any row may omit its last cells.
     *
     * @param rowText the row as the file has it
     */
    private @Nullable String findSplitNumber(String rowText) {
      String number = getCell(record, amountIndex) + "," + getCell(record, amountIndex + 1);
      return header.delimiter() == ','
              && NUMBER_WITH_COMMA.matcher(number).matches()
              && rowText.contains(number)
          ? number
          : null;
    }

    private List<String> listCells() {
      return IntStream.range(0, record.size()).mapToObj(index -> getCell(record, index)).toList();
    }

    private int getStart() {
      return (int) record.getCharacterPosition();
    }
  }

  private final String fileName;
  private final String text;
  private final Layout layout;
  private final Header header;
  private final int amountIndex;

  /** Throws {@link CommandException} unless content has a header row for layout. */
  public CsvTable(String fileName, String content, Layout layout) throws IOException {
    int nulIndex = content.indexOf('\0');
    if (nulIndex >= 0) {
      throw new CommandException(
          "%s:%d: the line has a NUL byte, as in UTF-16 or a workbook. Save the file as CSV in UTF-8."
              .formatted(fileName, content.substring(0, nulIndex + 1).lines().count()));
    }
    this.fileName = fileName;
    this.text =
        (content.startsWith("\uFEFF") ? content.substring(1) : content)
            .replace("\r\n", "\n")
            .replace('\r', '\n');
    this.layout = layout;
    this.header = findHeader(fileName, text, layout);
    this.amountIndex = getIndex(layout.amount());
  }

  /** Invalid UTF-8 is an error only in a column of layout. */
  public static CsvTable readTable(Path file, Layout layout) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES || !Files.isRegularFile(file)) {
      throw new CommandException(
          "%s is not a regular file of at most %d MiB".formatted(file, MAX_FILE_BYTES >> 20));
    }
    return new CsvTable(
        file.toString(), new String(Files.readAllBytes(file), StandardCharsets.UTF_8), layout);
  }

  /** Returns the one of column's names that the header uses; empty if it has none. */
  public String getColumnName(Column column) {
    Position position = header.positions().get(column);
    return position == null ? "" : position.name();
  }

  /** Returns -1 if the file lacks the column. */
  private int getIndex(Column column) {
    Position position = header.positions().get(column);
    return position == null ? -1 : position.index();
  }

  public CommandException createHeaderError(String reason) {
    return createRefusal("%s:%d: %s".formatted(fileName, header.line(), reason));
  }

  /** Returns the header's names that the layout lacks, which may be misspelled ones. */
  public List<String> listIgnoredColumns() {
    return IntStream.range(0, header.names().size())
        .filter(
            index -> header.positions().values().stream().noneMatch(used -> used.index() == index))
        .mapToObj(header.names()::get)
        .toList();
  }

  /**
   * Returns every row's value, or throws {@link CommandException} with the line and cause of each
   * error.
   *
   * @param parser throws {@link IllegalArgumentException} for an invalid row
   */
  public <T> List<T> parseRows(Function<Row, T> parser) throws IOException {
    List<Row> rows = listRows();
    RowAlignment alignment =
        new RowAlignment(
            new RowAlignment.Header(
                header.delimiter(),
                header.cellCount(),
                header.names().size(),
                getIndex(layout.destination()),
                amountIndex,
                layout.optionalColumns().stream().mapToInt(this::getIndex).findFirst().orElse(-1)),
            () -> rows.stream().map(Row::listCells).iterator());
    List<T> values = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      try {
        int end = index + 1 < rows.size() ? rows.get(index + 1).getStart() : text.length();
        String rowText = text.substring(row.getStart(), end);
        requireIntactRow(row, rowText);
        T value = parser.apply(row);
        // An invalid cell, such as that of a totals row, is the more specific cause.
        String problem = alignment.findProblem(row.listCells(), rowText);
        if (problem != null) {
          throw new IllegalArgumentException(problem);
        }
        requireMinorUnits(row);
        values.add(value);
      } catch (IllegalArgumentException invalid) {
        errors.add(describeError(row.line, invalid));
      }
      if (errors.size() == MAX_REPORTED_ERRORS) {
        errors.add("Stopped after " + MAX_REPORTED_ERRORS + " errors.");
        break;
      }
    }
    if (!errors.isEmpty()) {
      throw createRefusal(String.join("\n", errors));
    }
    if (values.isEmpty()) {
      throw new CommandException(fileName + " has no rows after its header");
    }
    return values;
  }

  private List<Row> listRows() throws IOException {
    List<Row> rows = new ArrayList<>();
    long line = 1;
    try (CSVParser parser = createParser(text, header.delimiter())) {
      for (CSVRecord record : parser) {
        if (record.stream().anyMatch(CsvTable::containsRows)) {
          throw createRefusal(
              "%s:%d: a quotation mark opens a cell that contains other rows. Remove the mark."
                  .formatted(fileName, line));
        }
        if (record.getRecordNumber() <= header.recordNumber()) {
          requireMinorUnits(new Row(record, line));
        } else if (countUsedColumns(record) > 0) {
          rows.add(new Row(record, line));
        }
        line = parser.getCurrentLineNumber() + 1;
      }
    } catch (UncheckedIOException malformed) {
      throw new CommandException(
          "nothing was sent:\n%s:%d: a quotation mark is misplaced or never closed."
              .formatted(fileName, line),
          malformed);
    }
    return rows;
  }

  /** Refuses the file if its header does not state the unit, and row suggests a major one. */
  private void requireMinorUnits(Row row) {
    String name = layout.amount().names().getFirst();
    if (!getColumnName(layout.amount()).equals(name)) {
      return;
    }
    List<String> cells = row.listCells();
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      boolean suggestsMajorUnits =
          switch (Long.signum(row.record.getRecordNumber() - header.recordNumber())) {
            case -1 -> MajorUnits.isInTitle(cell);
            case 0 -> MajorUnits.isInHeader(cell, normalizeName(cell), index == amountIndex);
            default -> MajorUnits.isInCell(cell, cells.get(amountIndex));
          };
      if (suggestsMajorUnits) {
        throw createRefusal(
            "%s:%d: '%s' suggests major units, but %s is in minor units, such as cents: 1250 is 12.50. Convert the column if necessary, and name it %s_minor."
                .formatted(
                    fileName, row.line, Texts.escapeControls(abbreviateCell(cell)), name, name));
      }
    }
  }

  private static String abbreviateCell(String cell) {
    return cell.substring(0, Math.min(cell.length(), MAX_QUOTED_CHARACTERS));
  }

  /** Two stray quotation marks are valid CSV, and make one cell of all the rows between them. */
  private static boolean containsRows(String cell) {
    return cell.contains("\n") && DESTINATION.matcher(cell).find();
  }

  private void requireIntactRow(Row row, String rowText) {
    String splitNumber = row.findSplitNumber(rowText);
    if (splitNumber != null) {
      throw new IllegalArgumentException(
          "'%s' may be one number or two cells. Write %s in minor units without a comma, or put the next cell in quotes, or separate the columns by semicolons."
              .formatted(splitNumber, getColumnName(layout.amount())));
    }
    if (countUsedColumns(row.record) > header.names().size()) {
      throw new IllegalArgumentException(
          "the row has %d columns and the header %d. Remove separators from %s, and quote other cells."
              .formatted(
                  countUsedColumns(row.record),
                  header.names().size(),
                  getColumnName(layout.amount())));
    }
  }

  /** The delimiter is the one under which an early row names the destination and the amount. */
  private static Header findHeader(String fileName, String text, Layout layout) throws IOException {
    long errorLine = 0;
    String cause = "no header row precedes the data";
    for (char delimiter : DELIMITERS) {
      long line = 1;
      try (CSVParser parser = createParser(text, delimiter)) {
        for (CSVRecord record : parser) {
          Map<Column, List<Position>> matches = matchColumns(record, layout);
          if (matches.containsKey(layout.destination()) && matches.containsKey(layout.amount())) {
            Map<Column, Position> positions = new HashMap<>();
            matches.forEach(
                (column, found) -> {
                  if (found.size() > 1) {
                    throw new CommandException(
                        "%s:%d: the header has both %s and %s. Rename the column that is not to be used."
                            .formatted(
                                fileName,
                                parser.getCurrentLineNumber(),
                                found.get(0).name(),
                                found.get(1).name()));
                  }
                  positions.put(column, found.getFirst());
                });
            return new Header(
                delimiter,
                parser.getCurrentLineNumber(),
                record.getRecordNumber(),
                positions,
                record.toList().subList(0, countUsedColumns(record)),
                record.size());
          }
          // A row of data above the header would be dropped silently.
          if (record.stream().anyMatch(cell -> DESTINATION.matcher(cell).find())) {
            if (line >= errorLine) {
              errorLine = line;
              cause = "the line has an address, and no header row precedes it";
            }
            break;
          }
          if (record.getRecordNumber() > MAX_ROWS_BEFORE_HEADER) {
            break;
          }
          line = parser.getCurrentLineNumber() + 1;
        }
      } catch (UncheckedIOException _) {
        // Quotes are also misplaced under a wrong delimiter, so the latest line is reported.
        if (line > errorLine) {
          errorLine = line;
          cause = "a quotation mark is misplaced, and no header row precedes it";
        }
      }
    }
    throw new CommandException(
        "%s:%d: %s. Start the file with a row that names the columns %s and %s, in minor units such as cents, and save it as CSV in UTF-8."
            .formatted(
                fileName,
                Math.max(errorLine, 1),
                cause,
                layout.destination().names().getFirst(),
                layout.amount().names().getFirst()));
  }

  private static Map<Column, List<Position>> matchColumns(CSVRecord record, Layout layout) {
    Map<Column, List<Position>> matches = new HashMap<>();
    for (int index = 0; index < record.size(); index++) {
      for (Column column : layout.listColumns()) {
        for (String name : column.names()) {
          if (normalizeName(name).equals(normalizeName(record.get(index)))) {
            matches.computeIfAbsent(column, _ -> new ArrayList<>()).add(new Position(index, name));
          }
        }
      }
    }
    return matches;
  }

  private static String normalizeName(String name) {
    return NAME_PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  private static CSVParser createParser(String text, char delimiter) throws IOException {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(true)
        .get()
        .parse(new StringReader(text));
  }

  private static String getCell(CSVRecord record, int index) {
    String cell = index < record.size() ? record.get(index) : "";
    boolean isUnpadded =
        cell.isEmpty()
            || (Character.isLetterOrDigit(cell.charAt(0))
                && Character.isLetterOrDigit(cell.charAt(cell.length() - 1)));
    return isUnpadded ? cell : PADDING.matcher(cell).replaceAll("");
  }

  /** Returns the column count without trailing empty cells, which spreadsheets add. */
  private static int countUsedColumns(CSVRecord record) {
    int columnCount = record.size();
    while (columnCount > 0 && getCell(record, columnCount - 1).isEmpty()) {
      columnCount--;
    }
    return columnCount;
  }

  private String describeError(long line, Throwable error) {
    String reason = String.valueOf(error.getMessage());
    return "%s:%d: %s"
        .formatted(
            fileName,
            line,
            Texts.escapeControls(
                reason.substring(0, Math.min(reason.length(), MAX_ERROR_CHARACTERS))));
  }

  private static CommandException createRefusal(String errors) {
    return new CommandException("nothing was sent:\n" + errors);
  }
}
