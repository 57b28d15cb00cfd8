// Reads a batch's CSV file as the command line does; test-vectors/batch-files.json tests both.
import type { BatchPayment } from "@tarnwell/sdk";
import Papa from "papaparse";
import { InputError } from "../messages.js";
import { parseAmount, parseMemo, parseRecipient } from "./inputs.js";
import { hasUnitInCell, hasUnitInHeader, hasUnitInTitle, MINOR_SUFFIXES } from "./major-units.js";
import { RowAlignment } from "./row-alignment.js";

const DELIMITERS = [",", ";", "\t", "|"];
const MAX_ROWS_BEFORE_HEADER = 1000;
const MAX_REPORTED_ERRORS = 5;
const MAX_QUOTED_CHARACTERS = 80;
const DESTINATION = /[a-z0-9]{40}/i;
/** A number with a thousands separator or a decimal comma. Any text after it may be a currency. */
const NUMBER_WITH_COMMA = /^(\d{1,3},\d{3}|\d+,\d{1,2})(\D.*)?$/s;
/** Java's Character.isWhitespace without line breaks. The command line ignores it around a cell. */
const SURROUNDING_SPACE = String.raw`[\t\v\f\x1c-\x20\u1680\u2000-\u2006\u2008-\u200a\u2028\u2029\u205f\u3000]`;
/** Java's \h. The command line then removes it from both ends of a cell's content. */
const PADDING = String.raw`[\t\u180e\p{Zs}]`;
/** Java's $, which also matches before a final line break. */
const CELL_END = String.raw`(?=[\n\x85\u2028\u2029]?$)`;
const OUTER_PADDING = new RegExp(`^${PADDING}+|(?<!${PADDING})${PADDING}+${CELL_END}`, "gu");
const COLUMN_NAMES = {
  address: ["address", "to", "recipient"],
  amount: ["", ...MINOR_SUFFIXES].map((suffix) => `amount${suffix}`),
  memo: ["memo", "reference"],
};

export interface BatchRow {
  line: number;
  payment: BatchPayment;
}

interface CsvRecord {
  line: number;
  /** Without padding. */
  cells: string[];
  /** Without the trailing empty cells that spreadsheets add. */
  columnCount: number;
  text: string;
  isMalformed: boolean;
  /** Two stray quotation marks are valid CSV, and make one cell of all the rows between them. */
  containsRows: boolean;
}

function createError(line: number, reason: string): InputError {
  return new InputError(`Line ${line}: ${reason}`);
}

/**
 * The library takes a quotation mark after a space for text, and does not tell which cells were
 * quoted. So this removes the spaces around a quoted cell, and makes those around another padding.
 */
function normalizeSpaces(text: string, delimiter: string): string {
  const space = `(?:(?![${delimiter}])${SURROUNDING_SPACE})`;
  const cell = `${space}*("[^"]*(?:""[^"]*)*")${space}*|[^\\n${delimiter}]+`;
  const outerSpace = new RegExp(`^${space}+|(?<!${space})${space}+$`, "g");
  return text.replace(
    new RegExp(`(?<=^|[\\n${delimiter}])(?:${cell})`, "g"),
    // A space after U+0085 would hide it from CELL_END.
    (match, quotedCell?: string) =>
      quotedCell ??
      match.replace(outerSpace, (spaces) => " ".repeat(spaces.length)).replace(/(?<=\x85) +$/, ""),
  );
}

function splitRecords(fileText: string, delimiter: string, maxCount = 0): CsvRecord[] {
  const text = normalizeSpaces(fileText, delimiter);
  const records: CsvRecord[] = [];
  let line = 1;
  let offset = 0;
  Papa.parse<string[]>(text, {
    delimiter,
    newline: "\n",
    fastMode: false,
    step({ data, errors, meta }, parser) {
      const cells = data.map((cell) => cell.replace(OUTER_PADDING, ""));
      const columnCount = cells.findLastIndex((cell) => cell !== "") + 1;
      const containsRows = data.some((cell) => cell.includes("\n") && DESTINATION.test(cell));
      const recordText = text.slice(offset, meta.cursor);
      records.push({
        line,
        cells,
        columnCount,
        text: recordText,
        isMalformed: errors.length > 0,
        containsRows,
      });
      line += recordText.split("\n").length - 1;
      offset = meta.cursor;
      if (records.length === maxCount) parser.abort();
    },
  });
  return records;
}

function normalizeName(name: string): string {
  return name.replace(/[^\p{L}\p{N}]/gu, "").toLowerCase();
}

/** The delimiter is the one under which an early row names the address and the amount. */
function findHeader(text: string) {
  let error = { line: 0, cause: "No header precedes the payments." };
  for (const delimiter of DELIMITERS) {
    const records = splitRecords(text, delimiter, MAX_ROWS_BEFORE_HEADER + 1);
    for (const [recordIndex, { line, cells, columnCount, isMalformed }] of records.entries()) {
      if (isMalformed) {
        // Quotes are also misplaced under a wrong delimiter, so the latest line is reported.
        if (line > error.line)
          error = { line, cause: "A quotation mark is misplaced, and no header precedes it." };
        break;
      }
      const names = cells.slice(0, columnCount).map(normalizeName);
      const hasColumn = (aliases: string[]) => names.some((name) => aliases.includes(name));
      if (hasColumn(COLUMN_NAMES.address) && hasColumn(COLUMN_NAMES.amount))
        return {
          delimiter,
          recordIndex,
          line,
          names,
          cells,
          cellCount: cells.length,
          titles: records.slice(0, recordIndex),
        };
      // A row of data above the header would be dropped silently.
      if (cells.some((cell) => DESTINATION.test(cell))) {
        if (line >= error.line)
          error = { line, cause: "It has an address, and no header precedes it." };
        break;
      }
    }
  }
  throw createError(
    Math.max(error.line, 1),
    `${error.cause} Start the file with a row that names the columns address and amount, in the smallest unit like cents, and optionally memo.`,
  );
}

function listRows(text: string, { delimiter, recordIndex }: ReturnType<typeof findHeader>) {
  const records = splitRecords(text, delimiter);
  for (const { line, isMalformed, containsRows } of records) {
    if (isMalformed) throw createError(line, "A quotation mark is misplaced or never closed.");
    if (containsRows)
      throw createError(line, "A quotation mark opens a cell that contains other rows. Remove it.");
  }
  return records.slice(recordIndex + 1).filter(({ columnCount }) => columnCount > 0);
}

function parseCell<T>(name: string, cell: string, parse: (cell: string) => T): T {
  if (cell.includes("\ufffd"))
    throw new InputError(`The ${name} is not valid UTF-8. Save the file as CSV in UTF-8.`);
  try {
    return parse(cell);
  } catch (error) {
    const quotedCell = cell.slice(0, MAX_QUOTED_CHARACTERS);
    throw new InputError(`The ${name} is "${quotedCell}". ${(error as Error).message}`);
  }
}

function normalizeText(fileText: string): string {
  return fileText.replace(/^\ufeff+/, "").replace(/\r\n?/g, "\n");
}

/** Returns the header's names that no row's payment uses, which may be misspelled ones. */
export function listIgnoredColumns(fileText: string): string[] {
  const knownNames = ["", ...Object.values(COLUMN_NAMES).flat()];
  const { cells } = findHeader(normalizeText(fileText));
  return cells.filter((cell) => !knownNames.includes(normalizeName(cell)));
}

/**
 * No row is skipped or guessed at: each is valid, or an InputError that names its line. `fileText`
 * has U+FFFD for invalid UTF-8, which is an error only in a column that is used.
 */
export function parseBatchFile(fileText: string, ledgerCount: number): BatchRow[] {
  const text = normalizeText(fileText);
  if (text.includes("\0")) {
    throw createError(
      text.slice(0, text.indexOf("\0")).split("\n").length,
      "It has a NUL byte, as in UTF-16 or a workbook. Save the file as CSV in UTF-8.",
    );
  }
  const header = findHeader(text);
  const { names } = header;
  const [addressIndex = -1, amountIndex = -1, memoIndex = -1] = Object.values(COLUMN_NAMES).map(
    (aliases) => {
      const [first, second] = names.filter((name) => aliases.includes(name));
      if (second)
        throw createError(header.line, `The header has both ${first} and ${second}. Rename one.`);
      return names.findIndex((name) => aliases.includes(name));
    },
  );
  if (names.includes("paymentid")) {
    throw createError(
      header.line,
      "The column payment_id is not supported: the name identifies the whole batch. Remove the rows whose payment_id is in the exported history, because they are paid, and then the column.",
    );
  }
  const requireMinorUnits = (
    { line, cells }: Pick<CsvRecord, "line" | "cells">,
    suggestsMajorUnits: (cell: string, index: number) => boolean,
  ) => {
    const cell = names[amountIndex] === "amount" && cells.find(suggestsMajorUnits);
    if (!cell) return;
    throw createError(
      line,
      `"${cell.slice(0, MAX_QUOTED_CHARACTERS)}" suggests major units, but amounts are in the smallest unit, like cents: 1250 is 12.50. Convert the column if necessary, and name it amount_minor.`,
    );
  };
  for (const title of header.titles) requireMinorUnits(title, hasUnitInTitle);
  requireMinorUnits(header, (name, index) =>
    hasUnitInHeader(name, normalizeName(name), index === amountIndex),
  );
  const rows = listRows(text, header);
  if (rows.length === 0) throw new InputError("The file has no payments.");

  const findSplitNumber = ({ cells, text: rowText }: CsvRecord) => {
    const number = `${cells[amountIndex]},${cells[amountIndex + 1]}`;
    const isSplit =
      header.delimiter === "," && NUMBER_WITH_COMMA.test(number) && rowText.includes(number);
    return isSplit ? number : undefined;
  };
  const alignment = new RowAlignment(
    { ...header, columnCount: names.length, addressIndex, amountIndex, memoIndex },
    rows.map(({ cells }) => cells),
  );
  const parseRow = (row: CsvRecord): BatchRow => {
    const { line, cells, columnCount } = row;
    try {
      const splitNumber = findSplitNumber(row);
      if (splitNumber) {
        throw new InputError(
          `${splitNumber} may be one number or two cells. Remove the comma, put the next cell in quotation marks, or separate the columns by semicolons.`,
        );
      }
      if (columnCount > names.length)
        throw new InputError(`It has ${columnCount} columns, and the header ${names.length}.`);
      const payment = {
        to: parseCell(
          "address",
          cells[addressIndex] ?? "",
          (cell) => parseRecipient(cell, ledgerCount).address,
        ),
        amount: parseCell("amount", cells[amountIndex] ?? "", parseAmount),
        // Saving a file may change how its accents are composed, which must not make it another row.
        memo: parseCell("memo", (cells[memoIndex] ?? "").normalize("NFC"), parseMemo),
      };
      // An invalid cell, such as that of a totals row, is the more specific cause.
      const problem = alignment.findProblem(cells, row.text);
      if (problem) throw new InputError(problem);
      return { line, payment };
    } catch (error) {
      throw createError(line, (error as Error).message);
    }
  };
  // Two rows may contradict each other, so the first error alone may name the correct one.
  const batchRows: BatchRow[] = [];
  const errors: string[] = [];
  for (const row of rows) {
    try {
      batchRows.push(parseRow(row));
    } catch (error) {
      if (errors.push((error as Error).message) === MAX_REPORTED_ERRORS) break;
    }
  }
  if (errors.length > 0) throw new InputError(errors.join("\n"));
  for (const row of rows)
    requireMinorUnits(row, (cell) => hasUnitInCell(cell, row.cells[amountIndex] as string));
  return batchRows;
}
