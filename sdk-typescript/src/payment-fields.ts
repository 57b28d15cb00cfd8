// Checks of what a caller passes, before anything is signed.
import { escapeText, FormatError } from "./errors.js";

export const MAX_MEMO_BYTES = 128;
export const MAX_AMOUNT = 2n ** 63n - 1n;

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
