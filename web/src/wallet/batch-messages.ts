import {
  BatchInUseError,
  type BatchRowState,
  ChangedRowError,
  InsufficientFundsError,
  InvalidRowError,
  type RequestResult,
  SimilarRowError,
  type WalletEntry,
} from "@tarnwell/sdk";
import { abbreviateAddress, formatDate, formatExact } from "../formatting.js";
import { describeError } from "../messages.js";
import type { BatchRow } from "./batch-file.js";
import type { RowStatus } from "./batch-table.js";
import { describeReason } from "./results.js";

function describeRowReason(result: RequestResult | undefined): string | undefined {
  return result && "reason" in result ? describeReason(result.reason) : undefined;
}

function describeDebit({ amount, counterparty = "", timeMillis }: WalletEntry): string {
  return `You sent ${formatExact(amount)} to ${abbreviateAddress(counterparty)}${timeMillis ? ` on ${formatDate(Number(timeMillis))}` : " earlier"}.`;
}

function describeFindings({
  status,
  similarPayment,
  isRecipientOpen,
}: BatchRowState): string | undefined {
  if (isRecipientOpen === false) return describeReason("unknown_recipient");
  if (similarPayment) return describeDebit(similarPayment.debit);
  return status === "unpaid" && isRecipientOpen === undefined
    ? "The recipient's ledger did not answer, so the address is unchecked."
    : undefined;
}

export function describeReviewedRow(row: BatchRowState, rows: BatchRow[]): RowStatus {
  const equalRow = rows[row.equalRowIndex ?? -1];
  const detail = describeFindings(row) ?? (equalRow && `It repeats line ${equalRow.line}.`);
  switch (row.status) {
    case "paid":
      return { color: "serving", label: "Paid earlier" };
    case "unpaid":
      return { color: detail ? "degraded" : "idle", label: "To pay", detail };
    case "failed":
      return {
        color: "stalled",
        label: "To try again",
        detail: detail ?? describeRowReason(row.result),
      };
    case "unknown":
      return { color: "degraded", label: "Not confirmed yet", detail };
  }
}

export function describeRowResult(result: RequestResult, isResumed: boolean): RowStatus {
  if (result.status === "completed") {
    const label = isResumed ? "Paid" : result.isRepeat ? "Paid earlier" : "Paid during this run";
    return { color: "serving", label };
  }
  return result.status === "unknown"
    ? { color: "degraded", label: "Not confirmed yet", detail: describeError(result.cause) }
    : { color: "stalled", label: "Not paid", detail: describeRowReason(result) };
}

export function describeBatchError(error: unknown, rows: BatchRow[]): string {
  if (error instanceof InsufficientFundsError)
    return `The unpaid rows need ${formatExact(error.requiredAmount)}, and the available balance, without what holds reserve, is ${formatExact(error.balance)}.`;
  if (error instanceof BatchInUseError)
    return `This batch was also started with other lines, which may still be paid. Choose that file again, or wait ${error.remainingBlocks} blocks. A new name would pay every line again.`;
  if (error instanceof ChangedRowError)
    return `This batch has already sent ${formatExact(error.paidAmount)} to ${error.paidRecipient}${error.paidMemo && ` with the memo "${error.paidMemo}"`}, and no line has that payment any more. Restore that line. A new name would pay every line again.`;
  if (!(error instanceof InvalidRowError)) return describeError(error);
  const { cause, rowIndex } = error;
  if (cause instanceof SimilarRowError)
    return `Line ${rows[rowIndex]?.line}: ${describeDebit(cause.debit)} That may have paid this line.`;
  return `Line ${rows[rowIndex]?.line}: ${describeBatchError(cause, rows)}`;
}
