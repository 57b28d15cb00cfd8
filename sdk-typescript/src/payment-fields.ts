// Checks of what a caller passes, before anything is signed.
import { parseAddress } from "./address.js";
import { escapeText, FormatError, UnusualFeeError } from "./errors.js";
import type { Action } from "./schema.generated.js";

export const MAX_MEMO_BYTES = 128;
export const MAX_AMOUNT = 2n ** 63n - 1n;

const MAX_USUAL_FLAT_FEE = 100n;

export interface Payment {
  /** A UUID. Every call with one id makes one payment in total. Defaults to a new id. */
  id?: string;
  to: string;
  amount: bigint;
  memo?: string;
  /** Needed if the ledger's fee is above both 100 and 1% of the amount. */
  maxFee?: bigint;
}

export function checkAmount(amount: bigint, name = "amount", minAmount = 1n): void {
  if (typeof amount !== "bigint" || amount < minAmount || amount > MAX_AMOUNT)
    throw new FormatError(`${name}=${amount} is not a bigint from ${minAmount} to ${MAX_AMOUNT}`);
}

export function checkMemo(memo: string, name = "memo"): void {
  if (typeof memo !== "string" || !memo.isWellFormed())
    throw new FormatError(`${name} is not a string without unpaired surrogates`);
  const byteCount = new TextEncoder().encode(memo).length;
  if (byteCount > MAX_MEMO_BYTES) {
    throw new FormatError(
      `${name} has ${byteCount} bytes of UTF-8, at most ${MAX_MEMO_BYTES} are allowed`,
    );
  }
}

/** An ignored property, such as a misspelled id or maxFee, could cost money. */
export function refuseUnknownProperties(remainder: object): void {
  const [property] = Object.keys(remainder);
  if (property !== undefined)
    throw new FormatError(`property=${escapeText(property)} is not supported by this call`);
}

export function getDefaultMaxFee(amount: bigint): bigint {
  return amount / 100n > MAX_USUAL_FLAT_FEE ? amount / 100n : MAX_USUAL_FLAT_FEE;
}

export function isUnusualFee(amount: bigint, fee: bigint): boolean {
  return fee > getDefaultMaxFee(amount);
}

/** Throws if the ledger's fee needs a maxFee that the caller has not given. */
export function checkUsualFee(amount: bigint, fee: bigint, maxFee: bigint | undefined): void {
  if (maxFee === undefined && isUnusualFee(amount, fee)) throw new UnusualFeeError(fee, amount);
}

/** Returns the action, and a check of its fee that only an id without an outcome must pass. */
export function createRepeatableTransfer(payment: Payment, fee: bigint) {
  const action = createTransfer(payment, 0n);
  const checkFee = async () => checkUsualFee(payment.amount, fee, payment.maxFee);
  return { action, checkFee };
}

/** Signs the limit and not `fee`, since the ledger may charge another fee than a cached route shows. */
export function createTransfer(payment: Payment, fee: bigint): Action & { kind: "transfer" } {
  const { id: _, to, amount, memo = "", maxFee, ...remainder } = payment;
  refuseUnknownProperties(remainder);
  parseAddress(to);
  checkAmount(amount);
  checkMemo(memo);
  checkUsualFee(amount, fee, maxFee);
  const limit = maxFee === undefined ? getDefaultMaxFee(amount) : maxFee;
  checkAmount(limit, "maxFee", 0n);
  return { kind: "transfer", recipient: to.toLowerCase(), amount, maxFee: limit, memo };
}
