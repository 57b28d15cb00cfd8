import { getBalanceChange, type StatementRow, type WalletEntry } from "@tarnwell/sdk";
import { formatExact } from "../formatting.js";
import { formatCounterparty } from "./counterparty.js";

/** Shorter text occurs by chance in most ids and addresses. */
const MIN_IDENTIFIER_CHARACTERS = 8;

const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/;
/** The id of a payment of a request, of a row or of a refund starts with this much of its origin's. */
const ORIGIN_PREFIX_CHARACTERS = 13;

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

function listWords(text: string): string[] {
  return normalizeText(text).split(/\s+/);
}

/** Whether the query has an id that may be the entry's request or batch, which only a lookup proves. */
export function mayNameOrigin({ id }: WalletEntry, { text }: Query): boolean {
  const prefix = id.slice(0, ORIGIN_PREFIX_CHARACTERS);
  return listWords(text).some((word) => UUID_PATTERN.test(word) && word.startsWith(prefix));
}

function hasWord(
  { entry, request, batch }: StatementRow,
  paymentMemo: string,
  word: string,
): boolean {
  if (word === request || word === batch) return true;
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
export function isMatch(row: StatementRow, { text, from, to }: Query, paymentMemo = ""): boolean {
  const { timeMillis } = row.entry;
  if (timeMillis && ((from && timeMillis < from.getTime()) || (to && timeMillis >= to.getTime())))
    return false;
  return listWords(text).every((word) => hasWord(row, paymentMemo, word));
}
