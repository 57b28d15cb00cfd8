// Translates the SDK's errors for people who are not programmers.
import {
  ExcessiveRefundError,
  OverloadedError,
  PassphraseError,
  ProblemError,
  TimeoutError,
  UnexpectedRecoveryKeyError,
} from "@tarnwell/sdk";
import { formatExact } from "./formatting.js";

/** An error whose message is already in plain words. */
export class InputError extends Error {
  override name = "InputError";
}

export function isUnauthorized(error: unknown): boolean {
  return error instanceof ProblemError && error.code === "unauthorized";
}

export function isNotFound(error: unknown): boolean {
  return error instanceof ProblemError && error.code === "not_found";
}

export function describeError(error: unknown): string {
  if (error instanceof InputError) return error.message;
  if (error instanceof PassphraseError) return "That passphrase is wrong.";
  if (
    error instanceof TimeoutError ||
    (error instanceof TypeError && /fetch|load/i.test(error.message))
  )
    return "The network did not answer. The ledger, the chain or your connection may be down. Try again.";
  if (error instanceof OverloadedError)
    return "The network is too busy, so nothing was paid. Try again.";
  if (error instanceof UnexpectedRecoveryKeyError)
    return "The key was not replaced, because the wallet's recovery key could undo that. Confirm its file under Recovery key. If you do not have it, move your money to a new wallet now.";
  if (error instanceof ExcessiveRefundError)
    return `Only ${formatExact(error.remainingAmount)} of the payment is left to refund.`;
  if (isUnauthorized(error))
    return "This key no longer has access to the wallet. It was replaced or revoked.";
  if (error instanceof DOMException && error.name === "QuotaExceededError")
    return "This browser's storage is full, so nothing was sent.";
  return `Something went wrong: ${error instanceof Error ? error.message : error}`;
}
