import { formatJson, type Reason, type RequestResult } from "@tarnwell/sdk";
import { describeError, InputError } from "../messages.js";
import { downloadText } from "./download.js";

export const RECEIPT_TIMEOUT_MS = 15_000;

const REASONS: Partial<Record<Reason, string>> = {
  insufficient_funds:
    "The available balance, without what holds reserve, does not cover the amount and the fee.",
  fee_too_high: "The fee is higher than the one you accepted.",
  unknown_wallet: "Your wallet is not open on its ledger.",
  unknown_recipient: "No wallet has this address.",
  unknown_ledger: "The recipient's ledger does not exist.",
  no_headroom: "The recipient's ledger cannot take this much right now.",
  amount_overflow: "The amount is too large.",
  not_permitted: "This key is not allowed to do that.",
  ledger_full: "The ledger has no room for this right now.",
  request_expired: "The request has expired.",
  already_paid: "Another wallet has already paid this request.",
  expiry_too_far: "The request's expiry is more than 90 days away.",
  no_grant: "The grant or hold has ended.",
  limit_exceeded: "The payment exceeds the limit of its grant or hold.",
  too_many_grants: "The wallet has too many open grants and holds.",
};

export function describeReason(reason: Reason): string {
  return REASONS[reason] ?? `The ledger's reason: ${reason.replaceAll("_", " ")}.`;
}

/** Returns a CSS class and a sentence. A payment without a result is in flight. */
export function describeResult(result: RequestResult | undefined): [color: string, text: string] {
  switch (result?.status) {
    case undefined:
      return ["pending", "In progress. Do not send it again: it continues, also after a reload."];
    case "completed":
      return ["serving", "Completed. The money has arrived."];
    case "rejected":
      return ["stalled", `Not paid. ${describeReason(result.reason)}`];
    case "refunded":
      return [
        "stalled",
        `Not paid; the amount and the fee are back. ${describeReason(result.reason)}`,
      ];
    case "expired":
      return ["stalled", "Not paid. It could not be delivered in time, and never will be."];
    case "unknown":
      return [
        "degraded",
        `Not confirmed yet, so do not send it again. ${describeError(result.cause)}`,
      ];
  }
}

/** Throws unless the result is a completed payment. */
export function downloadResultReceipt(result: RequestResult): void {
  if (result.status === "unknown" && result.cause) throw result.cause;
  if (result.status !== "completed" || !result.receipt)
    throw new InputError(`It has no receipt. ${describeResult(result)[1]}`);
  downloadText(`receipt-${result.id}.json`, formatJson("Receipt", result.receipt));
}
