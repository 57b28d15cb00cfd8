import { escapeControls, type RequestResult, type WalletEntry } from "@tarnwell/sdk";
import Papa from "papaparse";
import type { BatchRow } from "./batch-file.js";
import { formatCounterparty } from "./counterparty.js";

const STATEMENT_COLUMNS = "sequence,chain_height,type,amount,fee,balance,id,counterparty,memo,time";

/**
 * A spreadsheet that splits at another character than the comma ignores this file's quotation marks,
 * so a cell can also start after a semicolon, a bar or a space.
 */
const FORMULA_START =
  /(?<=^|[;|])(?=[\p{Zs}"]*[-=+@'\uff1d\uff0b\uff0d\uff20])|(?<= )(?=["']*=[^ ])/gu;

/** Anyone who pays the wallet chooses the memo. test-vectors/exported-memos.json has the cases. */
function escapeMemo(memo: string): string {
  return escapeControls(memo).replace(FORMULA_START, "'");
}

function formatCsv(header: string, rows: unknown[][]): string {
  const columns = header.split(",");
  const quotes = columns.map((column) => column === "memo");
  return `${Papa.unparse([columns, ...rows], { quotes })}\r\n`;
}

export function formatStatement(entries: WalletEntry[]): string {
  return formatCsv(
    STATEMENT_COLUMNS,
    entries.map((entry) => {
      const { sequence, chainHeight, type, amount, fee, balance, id, memo, timeMillis } = entry;
      return [
        ...[sequence, chainHeight, type, amount, fee, balance, id, formatCounterparty(entry)],
        escapeMemo(memo),
        timeMillis && new Date(Number(timeMillis)).toISOString(),
      ];
    }),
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
