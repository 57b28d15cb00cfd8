import { getBalanceChange, type WalletEntry } from "@tarnwell/sdk";
import { formatExact } from "../formatting.js";
import { formatCounterparty } from "./counterparty.js";

/** Shorter text occurs by chance in most ids and addresses. */
const MIN_IDENTIFIER_CHARACTERS = 8;

export interface Query {
  text: string;
  /** Inclusive */
  from?: Date;
  /** Exclusive */
  to?: Date;
}

function normalizeText(text: string): string {
  return text.normalize("NFKC").toLowerCase();
}

function hasWord(entry: WalletEntry, paymentMemo: string, word: string): boolean {
  const { memo, id, amount, balance } = entry;
  const change = getBalanceChange(entry);
  const figures = [amount, change, change < 0n ? -change : change, balance];
  const number = word.replace(/^\+/, "");
  if (figures.some((figure) => number === `${figure}` || number === formatExact(figure)))
    return true;
  if (normalizeText(`${memo} ${paymentMemo}`).includes(word)) return true;
  // NFKC turns the ellipsis of an abbreviated address into three periods.
  const parts = word.split("...");
  return (
    parts.join("").length >= MIN_IDENTIFIER_CHARACTERS &&
    [id, formatCounterparty(entry)].some((identifier) =>
      parts.every((part) => identifier.includes(part)),
    )
  );
}

/**
 * Each word must match something that the history shows. The period of an entry without a time is
 * left to Wallet.readStatement. paymentMemo is that of the payment that the entry refunds.
 */
export function isMatch(entry: WalletEntry, { text, from, to }: Query, paymentMemo = ""): boolean {
  const { timeMillis } = entry;
  if (timeMillis && ((from && timeMillis < from.getTime()) || (to && timeMillis >= to.getTime())))
    return false;
  return normalizeText(text)
    .split(/\s+/)
    .every((word) => hasWord(entry, paymentMemo, word));
}
