import type { ProblemCode } from "./schema.generated.js";

/** Input that does not match its documented format. */
export class FormatError extends Error {
  override name = "FormatError";
}

/** A proof that does not prove its claim. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A request id that already has an outcome with another action, recipient, amount or memo. */
export class ConflictError extends Error {
  override name = "ConflictError";
}

/** A refusal by a node or the chain. It carries no proof. */
export class ProblemError extends Error {
  override name = "ProblemError";

  constructor(
    readonly code: ProblemCode,
    detail: string,
    readonly retryAfterMs = 0,
  ) {
    super(`${code}: ${detail}`);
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
