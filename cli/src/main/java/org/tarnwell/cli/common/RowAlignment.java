package org.tarnwell.cli.common;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a CSV file whose cells may be in other columns than the header assigns, because
 * of an unquoted delimiter or an omitted cell. A destination has a checksum or a fixed length, so
 * the cells up to a valid one are aligned. The web page's row-alignment.ts has the same rules.
 */
final class RowAlignment {
  /** Includes invalid amounts, which a shift would hide from the amount's parser. */
  private static final Pattern NUMBER =
      Pattern.compile("[-\\p{Sc}\\p{Zs}]*[0-9][0-9.,'\\p{Sc}\\p{Zs}]*");

  /**
   * @param cellCount includes the trailing empty cells, unlike columnCount
   * @param memoIndex -1 without such a column
   */
  record Header(
      char delimiter,
      int cellCount,
      int columnCount,
      int destinationIndex,
      int amountIndex,
      int memoIndex) {}

  private final Header header;

  /** The index up to which every valid row is aligned; -1 if a row has two destinations. */
  private final int anchorIndex;

  /** The columns in which some row has a number. */
  private final BitSet numberColumns = new BitSet();

  private int minCellCount = Integer.MAX_VALUE;
  private int maxCellCount;

  /** Whether some row has text directly before its amount, and a number directly after it. */
  private boolean hasNumberOnlyAfterAmount;

  /** rows has the cells, without padding, of each row that is not empty. */
  RowAlignment(Header header, Iterable<List<String>> rows) {
    this.header = header;
    boolean hasOtherDestination = false;
    int amountIndex = header.amountIndex();
    for (List<String> cells : rows) {
      minCellCount = Math.min(minCellCount, cells.size());
      maxCellCount = Math.max(maxCellCount, cells.size());
      BitSet numbers = findNumbers(cells);
      numberColumns.or(numbers);
      hasNumberOnlyAfterAmount |=
          cells.size() <= header.cellCount()
              && amountIndex > 0
              && !numbers.get(amountIndex - 1)
              && !getCell(cells, amountIndex - 1).isEmpty()
              && numbers.get(amountIndex + 1);
      int length = getCell(cells, header.destinationIndex()).length();
      hasOtherDestination |=
          cells.stream()
                  .filter(cell -> cell.length() == length)
                  .filter(CsvTable.DESTINATION.asMatchPredicate())
                  .count()
              > 1;
    }
    this.anchorIndex = hasOtherDestination ? -1 : header.destinationIndex();
  }

  /** Returns why the row may be misaligned, or null. text is the row as the file has it. */
  @Nullable String findProblem(List<String> cells, String text) {
    int amountIndex = header.amountIndex();
    BitSet numbers = findNumbers(cells);
    boolean mayHaveShiftedAmount =
        amountIndex > anchorIndex + 1 && numbers.length() > amountIndex + 1;
    if (cells.size() > header.cellCount()
        && (mayHaveShiftedAmount
            || !hasFixedMemo()
            || (cells.size() > minCellCount && !hasFixedColumns()))) {
      return "the row has %d columns and the header %d. Put each cell that contains '%s' in quotes, and remove additional separators."
          .formatted(cells.size(), header.cellCount(), header.delimiter());
    }
    // Without fixed columns, the longer rows are the ones that are refused.
    int expectedCount = Math.max(header.cellCount(), hasFixedColumns() ? maxCellCount : 0);
    boolean hasNumberAfterAmount = numberColumns.length() > amountIndex + 1;
    if (mayLackInnerCell(cells, numbers)
        || (isShort(cells, expectedCount) && amountIndex > anchorIndex && hasNumberAfterAmount)) {
      return "the row has %d columns instead of %d. Add a separator for each empty cell."
          .formatted(cells.size(), expectedCount);
    }
    String splitText = findSplitText(cells, text, mayHaveShiftedAmount);
    if (splitText != null) {
      return "'%s' may be one cell or two. Put it in quotes, or remove the space."
          .formatted(splitText);
    }
    int otherIndex = -1;
    if (mayHaveShiftedAmount
        && (minCellCount < header.columnCount() || isShifted(cells, numbers))) {
      otherIndex = numbers.nextSetBit(amountIndex + 1);
    } else if (isShiftedLeft(cells, numbers)) {
      otherIndex = amountIndex - 1;
    }
    if (otherIndex >= 0) {
      return "'%s' or '%s' may be the amount, because the rows' columns differ. Put each cell that contains '%s' in quotes, or move the amount's column directly after the address."
          .formatted(cells.get(amountIndex), cells.get(otherIndex), header.delimiter());
    }
    return null;
  }

  /**
   * Whether a short row may lack another cell than the memo, which moves the amount or the memo.
   */
  private boolean mayLackInnerCell(List<String> cells, BitSet numbers) {
    int amountIndex = header.amountIndex();
    return isShort(cells, header.cellCount())
        && Math.max(amountIndex, header.memoIndex()) > anchorIndex
        && (!isMemoOnlyTrailingColumn() || numbers.previousSetBit(amountIndex - 1) > anchorIndex);
  }

  /** Whether no unquoted delimiter can change the amount or the memo without adding a column. */
  private boolean hasFixedColumns() {
    return anchorIndex >= 0 && header.amountIndex() <= anchorIndex + 1 && hasFixedMemo();
  }

  /** Whether the memo is aligned in every row whose destination and amount are. */
  private boolean hasFixedMemo() {
    return header.memoIndex() < Math.max(anchorIndex, header.amountIndex())
        || isMemoOnlyTrailingColumn();
  }

  /** Whether the memo, and no other column, follows both the destination and the amount. */
  private boolean isMemoOnlyTrailingColumn() {
    return header.memoIndex() == header.columnCount() - 1
        && header.memoIndex() == Math.max(anchorIndex, header.amountIndex()) + 1;
  }

  /** Whether the row has text where another has a number, and a number as far after the amount. */
  private boolean isShifted(List<String> cells, BitSet numbers) {
    int amountIndex = header.amountIndex();
    return numbers.stream()
        .map(index -> index - amountIndex)
        .filter(distance -> distance > 0 && amountIndex - distance > anchorIndex)
        .anyMatch(
            distance ->
                numberColumns.get(amountIndex - distance)
                    && !numbers.get(amountIndex - distance)
                    && !cells.get(amountIndex - distance).isEmpty());
  }

  /** A spreadsheet that deletes a cell shifts the others left, and leaves the last one empty. */
  private boolean isShiftedLeft(List<String> cells, BitSet numbers) {
    return hasNumberOnlyAfterAmount
        && header.amountIndex() > anchorIndex + 1
        && numbers.get(header.amountIndex() - 1)
        && getCell(cells, header.columnCount() - 1).isEmpty();
  }

  /**
   * Returns two cells that the amount or the memo depends on, and that are separated as in prose,
   * unless the row has a space beside its destination too.
   */
  private @Nullable String findSplitText(
      List<String> cells, String text, boolean mayHaveShiftedAmount) {
    String separator = header.delimiter() + " ";
    String destination = getCell(cells, header.destinationIndex());
    if (!text.contains(separator)
        || text.contains(destination + separator)
        || text.contains(separator + destination)) {
      return null;
    }
    int amountIndex = header.amountIndex();
    int end = Math.min(Math.max(amountIndex, header.memoIndex() + 1), cells.size() - 1);
    for (int index = anchorIndex + 1; index < end; index++) {
      String joined = cells.get(index) + separator + cells.get(index + 1);
      if ((index < amountIndex ? mayHaveShiftedAmount : index > amountIndex)
          && !cells.get(index).isEmpty()
          && !cells.get(index + 1).isEmpty()
          && text.contains(joined)) {
        return joined;
      }
    }
    return null;
  }

  /** A row that fills the last named column lacks at most trailing separators. */
  private boolean isShort(List<String> cells, int expectedCount) {
    return cells.size() < expectedCount && getCell(cells, header.columnCount() - 1).isEmpty();
  }

  private static BitSet findNumbers(List<String> cells) {
    BitSet numbers = new BitSet();
    for (int index = 0; index < cells.size(); index++) {
      numbers.set(index, NUMBER.matcher(cells.get(index)).matches());
    }
    return numbers;
  }

  private static String getCell(List<String> cells, int index) {
    return index < cells.size() ? cells.get(index) : "";
  }
}
