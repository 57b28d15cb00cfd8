import { escapeControls, type Payment, type RequestResult, type WalletEntry } from "@tarnwell/sdk";
import Papa from "papaparse";
import { InputError } from "../messages.js";
import { parseAmount, parseMemo, parseRecipient } from "./inputs.js";

const STATEMENT_COLUMNS = "sequence,chain_height,type,amount,fee,balance,id,counterparty,memo,time";
const BATCH_COLUMNS = {
  to: ["address", "recipient", "to"],
  amount: ["amount"],
  memo: ["memo", "reference"],
  id: ["payment_id"],
};

export interface BatchRow {
  line: number;
  payment: Payment;
}

/**
 * Anyone who pays the wallet chooses the memo. As in the command line, one that a spreadsheet would
 * evaluate, or that starts with an apostrophe, gets a leading apostrophe.
 */
function escapeMemo(memo: string): string {
  return escapeControls(memo).replace(/^(?=\s*[-=+@'\uff1d\uff0b\uff0d\uff20])/, "'");
}

function formatCsv(header: string, rows: unknown[][]): string {
  return `${Papa.unparse([header.split(","), ...rows])}\r\n`;
}

export function formatStatement(entries: WalletEntry[]): string {
  return formatCsv(
    STATEMENT_COLUMNS,
    entries.map(
      ({
        sequence,
        chainHeight,
        type,
        amount,
        fee,
        balance,
        id,
        counterparty,
        memo,
        timeMillis,
      }) => [
        ...[sequence, chainHeight, type, amount, fee, balance, id, counterparty, escapeMemo(memo)],
        timeMillis && new Date(Number(timeMillis)).toISOString(),
      ],
    ),
  );
}

export function formatBatchResults(rows: BatchRow[], results: RequestResult[]): string {
  return formatCsv(
    "line,address,amount,memo,id,status,reason",
    rows.map(({ line, payment: { to, amount, memo = "" } }, index) => {
      const result = results[index] as RequestResult;
      return [
        line,
        to,
        amount,
        escapeMemo(memo),
        result.id,
        result.status,
        "reason" in result ? result.reason : "",
      ];
    }),
  );
}

function splitRecords(text: string): { line: number; cells: string[] }[] {
  const delimiter = /[,;\t|]/.exec(text)?.[0] ?? ",";
  const { data, errors } = Papa.parse<string[]>(text, { delimiter, newline: "\n" });
  let nextLine = 1;
  return data
    .map((cells, index) => {
      const line = nextLine;
      nextLine += cells.join("").split("\n").length;
      if (errors[0]?.row === index)
        throw new InputError(`Line ${line}: a quotation mark is misplaced.`);
      return { line, cells: cells.map((cell) => cell.trim()) };
    })
    .filter(({ cells }) => cells.some(Boolean));
}

/** No row is skipped or guessed at: each is valid, or an InputError that names its line. */
export function parseBatchFile(fileText: string, ledgerCount: number): BatchRow[] {
  const text = fileText.replace(/^\ufeff/, "").replace(/\r\n?/g, "\n");
  const [header, ...records] = splitRecords(text);
  const names = header?.cells.map((name) => name.toLowerCase()) ?? [];
  const [toIndex = -1, amountIndex = -1, memoIndex = -1, idIndex = -1] = Object.values(
    BATCH_COLUMNS,
  ).map((aliases) => {
    if (names.filter((name) => aliases.includes(name)).length > 1)
      throw new InputError(`The first line has more than one ${aliases[0]} column.`);
    return names.findIndex((name) => aliases.includes(name));
  });
  if (toIndex < 0 || amountIndex < 0)
    throw new InputError(
      "The first line must name the columns address and amount, and may name memo and payment_id.",
    );
  if (records.length === 0) throw new InputError("The file has no payments.");
  const hasSplitAmount = (cells: string[]) => {
    const number = `${cells[amountIndex]},${cells[amountIndex + 1]}`;
    return /^(\d{1,3},\d{3}(\.\d+)?|\d+,\d{2})$/.test(number) && text.includes(number);
  };
  return records.map(({ line, cells }, index) => {
    try {
      if (cells.length !== names.length)
        throw new InputError(
          `It has ${cells.length} cells, and the first line has ${names.length}.`,
        );
      if (hasSplitAmount(cells))
        throw new InputError(
          "The amount may contain a comma. Remove it, or put the next cell in quotation marks.",
        );
      if (index === records.length - 1 && amountIndex === names.length - 1 && /\d$/.test(text))
        throw new InputError(
          "The file ends inside the amount, so it may be cut off. If it is complete, add a line break.",
        );
      const payment: Payment = {
        to: parseRecipient(cells[toIndex] ?? "", ledgerCount).address,
        amount: parseAmount(cells[amountIndex] ?? ""),
        memo: parseMemo(cells[memoIndex] ?? ""),
        ...(cells[idIndex] && { id: cells[idIndex] }),
      };
      return { line, payment };
    } catch (error) {
      throw new InputError(`Line ${line}: ${(error as Error).message}`);
    }
  });
}
