// The refunds of one credit (docs/client-operations.md, "Refunds").
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { parseAddress } from "./address.js";
import { escapeText, FormatError, ProblemError } from "./errors.js";
import type { HistoryPage } from "./history-reader.js";
import { computeRefundId, hasRecoveryPrefix } from "./ids.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import type { Answer_Outcome } from "./schema.generated.js";
import { isPosting, type Posting } from "./verification.js";

const SLOT_COUNT = 256;
const NONCE_SEPARATOR = " #";
const NONCE_BYTES = 6;

interface UsedSlot {
  id: string;
  outcome: Answer_Outcome;
}

/** A refund that has been debited, and has not come back. */
export interface SentRefund {
  amount: bigint;
  memo: string;
  /** Completed; or unknown, if the payer's ledger has not confirmed it. */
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

/** Whether a memo has the form that createRefundMemo returns. */
export function isRefundMemo(memo: string): boolean {
  return /^refund [0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}( \S+)? #[0-9a-f]{12}$/.test(memo);
}

/** Replaces the prefix that only a recovery key may sign. */
function getAlternateId(id: string): string {
  return `fe${id.slice(2)}`;
}

/** Whether a refund of payer's payment with paymentId can have the id. */
export function isRefundId(id: string, paymentId: string, payer: string): boolean {
  for (let slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
    const slotId = computeRefundId(payer, paymentId, slotIndex);
    if (id === slotId || (hasRecoveryPrefix(slotId) && id === getAlternateId(slotId))) return true;
  }
  return false;
}

/** Reads a credit's slots in order. A slot's outcome never changes, so each is read once. */
export class RefundSlots implements RefundList {
  readonly refunds: SentRefund[] = [];
  readonly payer: string;
  refundedAmount = 0n;
  #slotIndex = 0;
  /** The chain height of a read that showed a recovery key, if the slots' ids have its prefix. */
  #recoveryKeyHeight?: bigint;

  constructor(
    private readonly outcomes: OutcomeReader,
    address: string,
    private readonly credit: Posting,
    private readonly bound: "current" | "confirmed" = "current",
  ) {
    const { id, type, wallet, counterparty } = credit;
    if (type !== "credit" || !counterparty || wallet !== parseAddress(address).key)
      throw new FormatError(`entry id=${id} is not a credit of wallet=${address}`);
    this.payer = counterparty;
  }

  /** The id to sign for the first slot that has not been read. */
  get nextId(): string {
    return this.#recoveryKeyHeight === undefined ? this.#slotId : getAlternateId(this.#slotId);
  }

  get #slotId(): string {
    return computeRefundId(this.payer, this.credit.id, this.#slotIndex);
  }

  /**
   * Call it before readSlots, to sign nextId. A wallet keeps a recovery key for good, so an id with
   * its prefix that is unused after that read stays unused, and the alternate id can replace it.
   */
  async selectSignableIds(readWallet: () => Promise<HistoryPage>): Promise<void> {
    if (!hasRecoveryPrefix(this.credit.id)) return;
    const { keys, chainHeight } = await readWallet();
    if (keys.recoveryKey !== undefined) this.#recoveryKeyHeight = chainHeight;
  }

  async #findNextOutcome(signal: AbortSignal) {
    const id = this.#slotId;
    const bound = this.#recoveryKeyHeight === undefined ? this.bound : this.#recoveryKeyHeight + 1n;
    const outcome = await this.outcomes.findOutcome(id, bound, signal);
    if (outcome || !hasRecoveryPrefix(id)) return outcome && { id, outcome };
    const alternate = await this.outcomes.findOutcome(getAlternateId(id), this.bound, signal);
    return alternate && { id: getAlternateId(id), outcome: alternate };
  }

  /** Yields the unread slots, up to the first without an outcome. */
  async *#readOutcomes(signal: AbortSignal): AsyncGenerator<UsedSlot> {
    while (this.#slotIndex < SLOT_COUNT) {
      const slot = await this.#findNextOutcome(signal);
      if (!slot) return;
      this.#slotIndex++;
      yield slot;
    }
  }

  async #recordRefund({ id, outcome }: UsedSlot, signal: AbortSignal) {
    const debit = outcome.proof.result;
    if (!isPosting(debit) || debit.type !== "debit" || debit.counterparty !== this.payer)
      return undefined;
    const { result } = await this.outcomes.followOutcome(id, outcome, signal);
    if (result.status === "refunded") return undefined;
    const refund = { amount: debit.amount, memo: debit.memo, result };
    this.refunds.push(refund);
    this.refundedAmount += debit.amount;
    return refund;
  }

  /** Stops at a slot without an outcome, or after one that is unknown or has `lastName`. */
  async readSlots(signal: AbortSignal, lastName: string): Promise<void> {
    for await (const slot of this.#readOutcomes(signal)) {
      const refund = await this.#recordRefund(slot, signal);
      if (refund && (refund.result.status === "unknown" || hasRefundName(refund.memo, lastName)))
        return;
    }
  }

  /** Finds every debit before it waits for a credit, so that a timeout omits no refund. */
  async readAllSlots(signal: AbortSignal): Promise<void> {
    const slots: UsedSlot[] = [];
    for await (const slot of this.#readOutcomes(signal)) slots.push(slot);
    for (const slot of slots) await this.#recordRefund(slot, signal);
  }

  requireFreeSlot(): void {
    if (this.#slotIndex < SLOT_COUNT) return;
    throw new ProblemError(
      "conflict",
      `payment id=${this.credit.id} has ${SLOT_COUNT} attempted refunds`,
    );
  }
}
