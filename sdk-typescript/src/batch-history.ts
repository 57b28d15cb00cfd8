// Collects what a wallet's history shows about a batch beyond the ids of its rows: the recipients
// that an edit may have removed, and payments under other ids (docs/client.md, "Batches").
import type { RowFields } from "./batch-plan.js";
import { canBeRowId, isNamedId } from "./ids.js";
import { isAttemptId } from "./payment-request.js";
import { isRefundMemo } from "./refunds.js";
import type { WalletEntry } from "./verification.js";

/** Five days, which is below the period of a weekly payroll. */
const LOOKBACK_MILLIS = 5n * 86_400_000n;
const MAX_EARLY_ATTEMPTS = 8;
/** Of a recipient without rows. Release 0.2 may have used a later slot and not slot 0. */
const MAX_FIRST_SLOTS = 16;

/** A debit under another id that equals a row, or differs from it in one field. */
export interface SimilarPayment {
  debit: WalletEntry;
  /**
   * It may be this row's payment, by an earlier release or at most 5 days before the batch's first
   * run, or later, or after the batch's reviewedSequence. See allowsSimilarRows.
   */
  needsConfirmation: boolean;
}

export function getFields({ counterparty = "", amount, memo }: WalletEntry): RowFields {
  return { recipient: counterparty, amount, memo };
}

export function countEqualFields(left: RowFields, right: RowFields): number {
  return (["recipient", "amount", "memo"] as const).filter((name) => left[name] === right[name])
    .length;
}

/** From format 3 on, a salt starts with 32 zero bits. */
export function predatesFormatThree({ salt }: WalletEntry): boolean {
  return !salt?.startsWith("00000000");
}

/** True for the debit of every row of a request with rows, and for 1 in 256 other debits. */
export function mayBeRow({ salt }: WalletEntry): boolean {
  return salt?.startsWith("00000000-00") === true;
}

/** True for every id that a gateway derives from a key, and for 1 in 4 others of version 8. */
function mayBeGatewayId(id: string): boolean {
  return /^[0-7].{13}8.{18}[13579bdf]..$/.test(id);
}

/** Later attempts are rare, and 1 in 256 rows of release 0.2 has the form of one. */
function isEarlyAttemptId(id: string): boolean {
  return isAttemptId(id) && Number.parseInt(id.slice(-2), 16) <= MAX_EARLY_ATTEMPTS;
}

export class BatchHistory {
  /** Per recipient, the number of debits whose ids may be the batch's. */
  readonly #debitCounts = new Map<string, number>();
  /** The chain height of each of those debits, by id. */
  readonly debitHeights = new Map<string, bigint>();
  readonly refundedIds = new Set<string>();
  /** Has every key of a row. */
  readonly #debitsByKey = new Map<string, WalletEntry[] | undefined>();
  /** A key has the index of a row with its recipient, which is shorter than the address. */
  readonly #rowIndexes = new Map<string, number>();
  #startTimeMillis?: bigint;
  #hasEntryOfEarlierFormat = false;

  constructor(
    private readonly batchUuid: string,
    rows: RowFields[],
    private readonly reviewedSequence?: bigint,
  ) {
    for (const [index, { recipient }] of rows.entries()) this.#rowIndexes.set(recipient, index);
    for (const row of rows)
      for (const key of this.#listKeys(row)) this.#debitsByKey.set(key, undefined);
  }

  /** Each has two of the three fields, so that a row with one edited cell still shares a key. */
  #listKeys({ recipient, amount, memo }: RowFields): string[] {
    const index = this.#rowIndexes.get(recipient) ?? -1;
    return [
      [index, amount, ""],
      [index, "", memo],
      ["", amount, memo],
    ].map((fields) => fields.join(":"));
  }

  /** Takes the ledger time of this run, or of a part, claim or slot of the batch. The earliest counts. */
  recordBatchTime(timeMillis = 0n): void {
    if (this.#startTimeMillis === undefined || timeMillis < this.#startTimeMillis)
      this.#startTimeMillis = timeMillis;
  }

  /** Takes the wallet's entries, oldest first. */
  addEntry(entry: WalletEntry): void {
    this.#hasEntryOfEarlierFormat ||= predatesFormatThree(entry);
    if (entry.type === "refund") this.refundedIds.add(entry.id);
    if (entry.type !== "debit") return;
    const fields = getFields(entry);
    if (canBeRowId(this.batchUuid, entry.id)) {
      this.#debitCounts.set(fields.recipient, (this.#debitCounts.get(fields.recipient) ?? 0) + 1);
      this.debitHeights.set(entry.id, entry.chainHeight);
    }
    for (const key of this.#listKeys(fields)) {
      const debits = this.#debitsByKey.get(key);
      if (debits) debits.push(entry);
      else if (this.#debitsByKey.has(key)) this.#debitsByKey.set(key, [entry]);
    }
  }

  /** Returns, for each recipient of a debit that may be the batch's, how many first slots to read. */
  countFirstSlots(rowCounts: Map<string, number>): Map<string, number> {
    return new Map(
      Array.from(this.#debitCounts, ([recipient, debitCount]) => [
        recipient,
        rowCounts.get(recipient) ?? Math.min(debitCount + 1, MAX_FIRST_SLOTS),
      ]),
    );
  }

  /** Keeps for each key only the newest debit that was not refunded and is not the batch's own. */
  excludeOwnDebits(isOwn: (id: string) => boolean): void {
    for (const [key, debits] of this.#debitsByKey) {
      const others = debits?.filter(({ id }) => !isOwn(id) && !this.refundedIds.has(id));
      this.#debitsByKey.set(key, others?.slice(-1));
    }
  }

  /** Ignores the entries through approvedSequence. Call excludeOwnDebits first. */
  findSimilarPayment(row: RowFields, approvedSequence = 0n): SimilarPayment | undefined {
    const debits = this.#listKeys(row)
      .flatMap((key) => this.#debitsByKey.get(key) ?? [])
      .filter(({ sequence }) => sequence > approvedSequence);
    const equalDebits = debits.filter((debit) => countEqualFields(getFields(debit), row) === 3);
    const debit =
      [...equalDebits, ...debits].find((other) => this.#needsConfirmation(other, row)) ??
      equalDebits[0];
    return debit && { debit, needsConfirmation: this.#needsConfirmation(debit, row) };
  }

  /**
   * Release 0.2 derived batch ids that its user never saw, also on an upgraded ledger. A recent debit
   * may have paid the row by hand or in another batch, under any memo.
   */
  #needsConfirmation(debit: WalletEntry, row: RowFields): boolean {
    const mayBeOfEarlierRelease =
      predatesFormatThree(debit) ||
      (isNamedId(this.batchUuid) &&
        debit.id[14] === "8" &&
        !isNamedId(debit.id) &&
        !isEarlyAttemptId(debit.id) &&
        !isRefundMemo(debit.memo) &&
        // Release 0.2 has no requests with rows, and a gateway's wallet is younger than format 3.
        !mayBeRow(debit) &&
        (!mayBeGatewayId(debit.id) || this.#hasEntryOfEarlierFormat));
    const mayReplaceRow = row.recipient === debit.counterparty && row.amount === debit.amount;
    const isRecent = (debit.timeMillis ?? 0n) >= (this.#startTimeMillis ?? 0n) - LOOKBACK_MILLIS;
    const isAfterReview = debit.sequence > (this.reviewedSequence ?? debit.sequence);
    return mayBeOfEarlierRelease || (mayReplaceRow && (isRecent || isAfterReview));
  }
}
