import { escapeControls, type RequestResult, type WalletEntry } from "@tarnwell/sdk";
import Papa from "papaparse";
import type { BatchRow } from "./batch-file.js";
import { formatCounterparty } from "./counterparty.js";

const STATEMENT_COLUMNS = "sequence,chain_height,type,amount,fee,balance,id,counterparty,memo,time";

/**
 * Anyone who pays the wallet chooses the memo. As in the command line, one that a spreadsheet would
 * evaluate, or that starts with an apostrophe, gets a leading apostrophe.
 */
function escapeMemo(memo: string): string {
  return escapeControls(memo).replace(/^(?=\s*[-=+@'\uff1d\uff0b\uff0d\uff20])/, "'");
}

/** A spreadsheet may also split at a semicolon or a space, which would start a new cell in a memo. */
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
