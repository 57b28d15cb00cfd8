// The refunds of one credit (docs/client.md, "Refunds").
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { parseAddress } from "./address.js";
import { escapeText, FormatError, ProblemError } from "./errors.js";
import { computeRefundId } from "./ids.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import { isPosting, type Posting } from "./verification.js";

const SLOT_COUNT = 256;
const NONCE_SEPARATOR = " #";
const NONCE_BYTES = 6;

/** A refund that has been debited, and has not come back. */
export interface SentRefund {
  amount: bigint;
  memo: string;
  /** Completed; or unknown, which ends the list. */
  result: RequestResult;
}

export interface RefundList {
  refunds: SentRefund[];
  /** The sum of `refunds` */
  refundedAmount: bigint;
}

/** Returns the start of the memo, which identifies a refund among those of its credit. */
export function formatRefundName(paymentId: string, refundId: string | undefined): string {
  if (refundId === undefined) return `refund ${paymentId}`;
  if (typeof refundId !== "string" || !/^[A-Za-z0-9._:-]{1,64}$/.test(refundId)) {
    throw new FormatError(
      `refundId=${escapeText(`${refundId}`)} is not 1 to 64 ASCII letters, digits or characters of ._:-`,
    );
  }
  return `refund ${paymentId} ${refundId}`;
}

/** The memo ends in a new nonce, so that the debit shows which of several calls has applied. */
export function createRefundMemo(name: string): string {
  return `${name}${NONCE_SEPARATOR}${bytesToHex(randomBytes(NONCE_BYTES))}`;
}

/** Case does not distinguish refund ids. */
export function hasRefundName(memo: string, name: string | undefined): boolean {
  return (memo.split(NONCE_SEPARATOR)[0] as string).toLowerCase() === name?.toLowerCase();
}

/** Reads a credit's slots in order. A slot's outcome never changes, so each is read once. */
export class RefundSlots implements RefundList {
  readonly refunds: SentRefund[] = [];
  readonly payer: string;
  refundedAmount = 0n;
  #slotIndex = 0;

  constructor(
    private readonly outcomes: OutcomeReader,
    address: string,
    private readonly credit: Posting,
  ) {
    const { id, type, wallet, counterparty } = credit;
    if (type !== "credit" || !counterparty || wallet !== parseAddress(address).key)
      throw new FormatError(`entry id=${id} is not a credit of wallet=${address}`);
    this.payer = counterparty;
  }

  /** The id of the first slot that has not been read. */
  get nextId(): string {
    return computeRefundId(this.payer, this.credit.id, this.#slotIndex);
  }

  /** Stops at a slot without an outcome, or after one that is unknown or has `lastName`. */
  async readSlots(signal: AbortSignal, lastName?: string): Promise<void> {
    while (this.#slotIndex < SLOT_COUNT) {
      const saved = await this.outcomes.findResult(this.nextId, "current", signal);
      if (!saved) return;
      this.#slotIndex++;
      const { result, outcome } = saved;
      const debit = outcome.proof.result;
      if (!isPosting(debit) || debit.type !== "debit" || debit.counterparty !== this.payer)
        continue;
      if (result.status === "refunded") continue;
      this.refunds.push({ amount: debit.amount, memo: debit.memo, result });
      this.refundedAmount += debit.amount;
      if (result.status === "unknown" || hasRefundName(debit.memo, lastName)) return;
    }
  }

  requireFreeSlot(): void {
    if (this.#slotIndex < SLOT_COUNT) return;
    throw new ProblemError(
      "conflict",
      `payment id=${this.credit.id} has ${SLOT_COUNT} attempted refunds`,
    );
  }
}
