// Finds the rows of a CSV file whose cells may be in other columns than the header assigns, because
// of an unquoted delimiter or an omitted cell. The command line's RowAlignment has the same rules.

/** Includes invalid amounts, which a shift would hide from the amount's parser. */
const NUMBER = /^[-\p{Sc}\p{Zs}]*\d[\d.,'\p{Sc}\p{Zs}]*$/u;
const WHOLE_DESTINATION = /^[a-z0-9]{40,}$/i;

export interface HeaderLayout {
  delimiter: string;
  /** Includes the trailing empty cells, unlike columnCount. */
  cellCount: number;
  columnCount: number;
  addressIndex: number;
  amountIndex: number;
  /** -1 without such a column. */
  memoIndex: number;
}

function listNumberIndexes(cells: string[]): number[] {
  return [...cells.keys()].filter((index) => isNumber(cells[index]));
}

function isNumber(cell = ""): boolean {
  return NUMBER.test(cell);
}

export class RowAlignment {
  /** An address has a checksum, so a valid row is aligned up to it; -1 if a row has two. */
  #anchorIndex: number;
  /** The columns in which some row has a number. */
  readonly #numberColumns = new Set<number>();
  #minCellCount = Number.POSITIVE_INFINITY;
  #maxCellCount = 0;
  #hasNumberAfterAmount = false;
  /** Whether some row has text directly before its amount, and a number directly after it. */
  #hasNumberOnlyAfterAmount = false;

  /** `rows` has the cells, without padding, of each row that is not empty. */
  constructor(
    private readonly header: HeaderLayout,
    rows: string[][],
  ) {
    const { addressIndex, amountIndex } = header;
    this.#anchorIndex = addressIndex;
    for (const cells of rows) {
      this.#minCellCount = Math.min(this.#minCellCount, cells.length);
      this.#maxCellCount = Math.max(this.#maxCellCount, cells.length);
      for (const index of listNumberIndexes(cells)) {
        this.#hasNumberAfterAmount ||= index > amountIndex;
        this.#numberColumns.add(index);
      }
      const precedingCell = cells[amountIndex - 1];
      if (
        cells.length <= header.cellCount &&
        precedingCell &&
        !isNumber(precedingCell) &&
        isNumber(cells[amountIndex + 1])
      )
        this.#hasNumberOnlyAfterAmount = true;
      const length = cells[addressIndex]?.length;
      if (cells.filter((cell) => cell.length === length && WHOLE_DESTINATION.test(cell)).length > 1)
        this.#anchorIndex = -1;
    }
  }

  /** Returns why the row may be misaligned. `text` is the row as the file has it. */
  findProblem(cells: string[], text: string): string | undefined {
    const { delimiter, cellCount, columnCount, amountIndex } = this.header;
    const anchorIndex = this.#anchorIndex;
    const numberIndexes = listNumberIndexes(cells);
    const laterIndexes = numberIndexes.filter((index) => index > amountIndex);
    const mayHaveShiftedAmount = amountIndex > anchorIndex + 1 && laterIndexes.length > 0;
    const quotingAdvice = `Put each cell that contains "${delimiter}" in quotation marks`;
    if (
      cells.length > cellCount &&
      (mayHaveShiftedAmount ||
        !this.#hasFixedMemo() ||
        (cells.length > this.#minCellCount && !this.#hasFixedColumns()))
    )
      return `It has ${cells.length} columns, and the header ${cellCount}. ${quotingAdvice}, and remove additional separators.`;
    // Without fixed columns, the longer rows are the ones that are refused.
    const expectedCount = Math.max(cellCount, this.#hasFixedColumns() ? this.#maxCellCount : 0);
    if (
      this.#mayLackInnerCell(cells, numberIndexes) ||
      (this.#isShort(cells, expectedCount) &&
        amountIndex > anchorIndex &&
        this.#hasNumberAfterAmount)
    )
      return `It has ${cells.length} columns instead of ${expectedCount}. Add a separator for each empty cell.`;
    const splitText = this.#findSplitText(cells, text, mayHaveShiftedAmount);
    if (splitText)
      return `"${splitText}" may be one cell or two. Put it in quotation marks, or remove the space.`;
    // The row has text where another has a number, and a number as far after the amount.
    const isShifted = (index: number) => {
      const earlierIndex = 2 * amountIndex - index;
      return (
        earlierIndex > anchorIndex &&
        this.#numberColumns.has(earlierIndex) &&
        cells[earlierIndex] !== "" &&
        !isNumber(cells[earlierIndex])
      );
    };
    let otherIndex: number | undefined;
    if (mayHaveShiftedAmount && (this.#minCellCount < columnCount || laterIndexes.some(isShifted)))
      otherIndex = laterIndexes[0];
    else if (this.#isShiftedLeft(cells)) otherIndex = amountIndex - 1;
    if (otherIndex !== undefined)
      return `${cells[amountIndex]} or ${cells[otherIndex]} may be the amount, because the rows' columns differ. ${quotingAdvice}, or move the amount's column directly after the address.`;
    return undefined;
  }

  /** A spreadsheet that deletes a cell shifts the others left, and leaves the last one empty. */
  #isShiftedLeft(cells: string[]): boolean {
    const { amountIndex, columnCount } = this.header;
    return (
      this.#hasNumberOnlyAfterAmount &&
      amountIndex > this.#anchorIndex + 1 &&
      isNumber(cells[amountIndex - 1]) &&
      !cells[columnCount - 1]
    );
  }

  /** A row that fills the last named column lacks at most trailing separators. */
  #isShort(cells: string[], expectedCount: number): boolean {
    return cells.length < expectedCount && !cells[this.header.columnCount - 1];
  }

  /** Whether a short row may lack another cell than the memo, which moves the amount or the memo. */
  #mayLackInnerCell(cells: string[], numberIndexes: number[]): boolean {
    const { cellCount, amountIndex, memoIndex } = this.header;
    const anchorIndex = this.#anchorIndex;
    return (
      this.#isShort(cells, cellCount) &&
      Math.max(amountIndex, memoIndex) > anchorIndex &&
      (!this.#isMemoOnlyTrailingColumn() ||
        numberIndexes.some((index) => index > anchorIndex && index < amountIndex))
    );
  }

  /** Whether no unquoted delimiter can change the amount or the memo without adding a column. */
  #hasFixedColumns(): boolean {
    const anchorIndex = this.#anchorIndex;
    return anchorIndex >= 0 && this.header.amountIndex <= anchorIndex + 1 && this.#hasFixedMemo();
  }

  /** Whether the memo is aligned in every row whose address and amount are. */
  #hasFixedMemo(): boolean {
    const { amountIndex, memoIndex } = this.header;
    return memoIndex < Math.max(this.#anchorIndex, amountIndex) || this.#isMemoOnlyTrailingColumn();
  }

  /** Whether the memo, and no other column, follows both the address and the amount. */
  #isMemoOnlyTrailingColumn(): boolean {
    const { amountIndex, memoIndex, columnCount } = this.header;
    return (
      memoIndex === columnCount - 1 && memoIndex === Math.max(this.#anchorIndex, amountIndex) + 1
    );
  }

  /**
   * Returns two cells that the amount or the memo depends on, and that are separated as in prose,
   * unless the row has a space beside its address too.
   */
  #findSplitText(cells: string[], text: string, mayHaveShiftedAmount: boolean) {
    const { delimiter, addressIndex, amountIndex, memoIndex } = this.header;
    const separator = `${delimiter} `;
    const address = cells[addressIndex] ?? "";
    if (text.includes(address + separator) || text.includes(separator + address)) return undefined;
    const end = Math.min(Math.max(amountIndex, memoIndex + 1), cells.length - 1);
    for (let index = this.#anchorIndex + 1; index < end; index++) {
      const joined = `${cells[index]}${separator}${cells[index + 1]}`;
      const isRelevant = index < amountIndex ? mayHaveShiftedAmount : index > amountIndex;
      if (isRelevant && cells[index] && cells[index + 1] && text.includes(joined)) return joined;
    }
    return undefined;
  }
}
