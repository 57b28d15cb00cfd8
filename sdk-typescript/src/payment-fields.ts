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

export function isUnusualFee(amount: bigint, fee: bigint): boolean {
  return fee > MAX_USUAL_FLAT_FEE && fee > amount / 100n;
}

function selectMaxFee(amount: bigint, fee: bigint, maxFee: bigint | undefined): bigint {
  if (maxFee === undefined && isUnusualFee(amount, fee)) throw new UnusualFeeError(fee, amount);
  checkAmount(maxFee ?? fee, "maxFee", 0n);
  return maxFee ?? fee;
}

/** Returns the action, and a check of its fee that only an id without an outcome must pass. */
export function createRepeatableTransfer(payment: Payment, fee: bigint) {
  const action = createTransfer(
    { ...payment, maxFee: payment.maxFee === undefined ? fee : payment.maxFee },
    fee,
  );
  const checkFee = async () => void selectMaxFee(payment.amount, fee, payment.maxFee);
  return { action, checkFee };
}

export function createTransfer(payment: Payment, fee: bigint): Action & { kind: "transfer" } {
  const { id: _, to, amount, memo = "", maxFee, ...remainder } = payment;
  refuseUnknownProperties(remainder);
  parseAddress(to);
  checkAmount(amount);
  checkMemo(memo);
  const recipient = to.toLowerCase();
  return { kind: "transfer", recipient, amount, maxFee: selectMaxFee(amount, fee, maxFee), memo };
}
