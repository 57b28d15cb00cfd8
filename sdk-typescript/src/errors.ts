import type { ProblemCode, Result_WalletEntry } from "./schema.generated.js";

const MAX_QUOTED_CHARACTERS = 512;

/** Makes untrusted text safe for a terminal or a log. */
export function escapeControls(text: string): string {
  return text.replace(/[\p{Cc}\p{Cf}\p{Cs}\p{Zl}\p{Zp}]/gu, (match) =>
    match.replace(/./gs, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`),
  );
}

/** Shortens and escapes untrusted text for an error message. */
export function escapeText(text: string): string {
  return escapeControls(text.slice(0, MAX_QUOTED_CHARACTERS));
}

/** Input that does not match its documented format. */
export class FormatError extends Error {
  override name = "FormatError";
}

/** An encrypted key file with a missing, empty or wrong passphrase. */
export class PassphraseError extends Error {
  override name = "PassphraseError";
}

/** A ledger's fee that is unusual for the amount, in a payment without maxFee. Nothing was signed. */
export class UnusualFeeError extends Error {
  override name = "UnusualFeeError";

  constructor(
    readonly fee: bigint,
    amount: bigint,
  ) {
    super(`fee=${fee} is unusually high for amount=${amount}: pass maxFee to accept it`);
  }
}

/** A row of a batch that cannot be paid. No row was sent. */
export class InvalidRowError extends Error {
  override name = "InvalidRowError";

  constructor(
    readonly rowIndex: number,
    override readonly cause: Error,
  ) {
    super(`rowIndex=${rowIndex}: ${cause.message}`);
  }
}

/** A batch whose unpaid rows cost more than the balance. No row was sent. */
export class InsufficientFundsError extends Error {
  override name = "InsufficientFundsError";

  constructor(
    readonly requiredAmount: bigint,
    readonly balance: bigint,
  ) {
    super(`requiredAmount=${requiredAmount}, with fees, exceeds balance=${balance}`);
  }
}

/** A wallet whose recovery key the caller has not named. Its holder can replace any signing key. */
export class UnexpectedRecoveryKeyError extends Error {
  override name = "UnexpectedRecoveryKeyError";

  constructor(
    readonly recoveryKey: string,
    /** Whether the new key has become the signing key nevertheless. */
    readonly isRotated: boolean,
  ) {
    super(
      `recoveryKey=${recoveryKey} can take this wallet${isRotated ? " from its new signing key" : ""}: pass it as expectedRecoveryKey if you hold it, and otherwise move the funds now`,
    );
  }
}

/** A refund above what earlier refunds have left of the payment. It was not sent. */
export class ExcessiveRefundError extends FormatError {
  override name = "ExcessiveRefundError";

  constructor(
    amount: bigint,
    readonly remainingAmount: bigint,
  ) {
    super(`amount=${amount} exceeds the payment's remainingAmount=${remainingAmount}`);
  }
}

/** A proof that does not prove its claim. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A request id that already has an outcome with another action, recipient, amount or memo. */
export class ConflictError extends Error {
  override name = "ConflictError";
}

/** A client of release 0.3.0 has begun the batch with other rows, which may still apply. */
export class BatchInUseError extends ConflictError {
  override name = "BatchInUseError";
  /** Batches with different ids never wait for each other. */
  readonly hasOtherId = false;

  constructor(readonly remainingBlocks: bigint) {
    super(
      `an earlier release has begun this batch with other rows, which may still be paid: repeat it with those rows, or wait ${remainingBlocks} blocks`,
    );
  }
}

/** An unpaid row of a batch that has sent a payment which no row has any more. */
export class ChangedRowError extends ConflictError {
  override name = "ChangedRowError";

  constructor(
    readonly paidAmount: bigint,
    readonly paidMemo: string,
    readonly paidRecipient: string,
  ) {
    super(
      `this batch has already sent amount=${paidAmount} with memo='${escapeText(paidMemo)}' to ${paidRecipient}, and no row has that payment`,
    );
  }
}

/** An unpaid row that may have been paid under another id. */
export class SimilarRowError extends ConflictError {
  override name = "SimilarRowError";

  constructor(readonly debit: Result_WalletEntry) {
    super(
      `this row may have been paid outside this batch, as id=${debit.id} with amount=${debit.amount} to ${debit.counterparty}: remove the paid rows, or pass allowsSimilarRows`,
    );
  }
}

/** A statement whose period is ahead of its ledger's time, so that it can still gain entries. */
export class OpenPeriodError extends Error {
  override name = "OpenPeriodError";

  constructor(
    boundary: Date,
    /** Every entry of the period that precedes this time has been yielded. */
    readonly ledgerTime: Date,
  ) {
    super(
      `the statement is incomplete: the period's boundary=${boundary.toISOString()} is after ledgerTime=${ledgerTime.toISOString()}. Repeat the read after the boundary, or omit that boundary`,
    );
  }
}

/** A refusal by a node or the chain. It carries no proof. */
export class ProblemError extends Error {
  override name = "ProblemError";

  readonly retryAfterMs: number;
  /** With not_operator, the unsigned URL of the node that leads. */
  readonly operatorUrl?: string;

  constructor(
    readonly code: ProblemCode,
    detail: string,
    { retryAfterMs = 0, operatorUrl }: { retryAfterMs?: number; operatorUrl?: string } = {},
  ) {
    super(`${code}: ${escapeText(detail)}`);
    this.retryAfterMs = retryAfterMs;
    this.operatorUrl = operatorUrl;
  }
}

/**
 * A payment for which the ledgers had no capacity in time. This call has paid nothing and never will,
 * but an earlier one may have, so repeat with the same id.
 */
export class OverloadedError extends ProblemError {
  override name = "OverloadedError";

  constructor() {
    super(
      "overloaded",
      "the ledgers had no capacity for the payment before its deadline; this attempt has paid nothing and never will. To pay, repeat it with the same id",
    );
  }
}

/** A call without a verified answer before its timeout. `cause` is the last failure. */
export class TimeoutError extends Error {
  override name = "TimeoutError";
}

export function requireProof(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}

export function hasProblemCode(error: unknown, ...codes: ProblemCode[]): error is ProblemError {
  return error instanceof ProblemError && codes.includes(error.code);
}
