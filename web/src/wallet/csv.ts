import {
  escapeControls,
  type RequestResult,
  type StatementOptions,
  type StatementRow,
  type WalletEntry,
  type WalletStatement,
} from "@tarnwell/sdk";
import Papa from "papaparse";
import type { BatchRow } from "./batch-file.js";
import { formatCounterparty } from "./counterparty.js";

const HISTORY_COLUMNS = "sequence,chain_height,type,amount,fee,balance,id,counterparty,memo,time";

/**
 * A spreadsheet that splits at another character than the comma ignores this file's quotation marks,
 * so a cell can also start after a semicolon, a bar or a space.
 */
const FORMULA_START =
  /(?<=^|[;|])(?=[\p{Zs}"]*[-=+@'\uff1d\uff0b\uff0d\uff20])|(?<= )(?=["']*=[^ ])/gu;

/** Spelling and emoji need the other format characters. */
const UNSAFE_IN_MEMO = /[\p{Cc}\p{Cs}\p{Zl}\p{Zp}\u202a-\u202e\u2066-\u2069\ufeff]/gu;

/** Anyone who pays the wallet chooses the memo. test-vectors/exported-memos.json has the cases. */
function escapeMemo(memo: string): string {
  return memo.replace(UNSAFE_IN_MEMO, escapeControls).replace(FORMULA_START, "'");
}

function formatCsv(header: string, rows: unknown[][]): string {
  const columns = header.split(",");
  const quotes = columns.map((column) => column === "memo" || column === "batch_name");
  return `${Papa.unparse([columns, ...rows], { quotes })}\r\n`;
}

function listEntryCells(entry: WalletEntry): unknown[] {
  const { sequence, chainHeight, type, amount, fee, balance, id, memo, timeMillis } = entry;
  return [
    ...[sequence, chainHeight, type, amount, fee, balance, id, formatCounterparty(entry)],
    escapeMemo(memo),
    timeMillis ? new Date(Number(timeMillis)).toISOString() : "",
  ];
}

export function formatHistory(entries: WalletEntry[]): string {
  return formatCsv(HISTORY_COLUMNS, entries.map(listEntryCells));
}

function listBalanceCells(type: string, balance: bigint, time: Date | undefined): unknown[] {
  return ["", "", type, "", "", balance, "", "", "", time?.toISOString(), "", "", "", ""];
}

export function formatStatement(
  { from, to }: StatementOptions,
  { openingBalance, closingBalance, ledgerTime }: WalletStatement,
  rows: StatementRow[],
): string {
  return formatCsv(`${HISTORY_COLUMNS},request,batch,batch_name,refunded_payment`, [
    listBalanceCells("opening_balance", openingBalance, from),
    ...rows.map(({ entry, request, batch, batchName = "", refundedPayment }) => [
      ...listEntryCells(entry),
      ...[request, batch, escapeMemo(batchName), refundedPayment],
    ]),
    listBalanceCells("closing_balance", closingBalance, to ?? ledgerTime),
  ]);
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
