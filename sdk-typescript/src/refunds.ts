// The refunds of one credit (docs/client-operations.md, "Refunds").
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { parseAddress } from "./address.js";
import { escapeText, FormatError, ProblemError } from "./errors.js";
import { computeGatewayId, computeRefundId, hasRecoveryPrefix, mayBeDerivedId } from "./ids.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import { type SlotLookups, SlotReader, type UsedSlot } from "./slot-reader.js";
import { isPosting, type Posting } from "./verification.js";

const SLOT_COUNT = 256;
const NONCE_SEPARATOR = " #";
const NONCE_BYTES = 6;
/** A gateway's memo holds a hash of its key, and each letter doubles the hashes to compare. */
const MAX_VARIED_LETTERS = 10;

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

/** Case does not distinguish refund ids, and a gateway's Idempotency-Key equals its id. */
export function hasRefundName(memo: string, name: string | undefined): boolean {
  if (name === undefined) return false;
  const savedName = memo.split(NONCE_SEPARATOR)[0] as string;
  return (
    name.toLowerCase() === savedName.toLowerCase() ||
    isGatewayName(savedName, name) ||
    isGatewayName(name, savedName)
  );
}

/** Whether gatewayName is that of a gateway's refund whose Idempotency-Key is name's refund id. */
function isGatewayName(gatewayName: string, name: string): boolean {
  const [, prefix, key] = /^(refund \S+ )(.+)$/.exec(name) ?? [];
  if (!prefix || !key || mayBeDerivedId(key)) return false;
  const expectedName = gatewayName.toLowerCase();
  return (
    mayBeDerivedId(expectedName.slice(prefix.length)) &&
    listCaseVariants(key).some(
      (variant) => prefix.toLowerCase() + computeGatewayId(variant) === expectedName,
    )
  );
}

/** Above MAX_VARIED_LETTERS letters, returns key only as given, in lower and in upper case. */
function listCaseVariants(key: string): string[] {
  const lowerCaseKey = key.toLowerCase();
  const letters = [...lowerCaseKey.matchAll(/[a-z]/g)];
  if (letters.length > MAX_VARIED_LETTERS) return [key, lowerCaseKey, key.toUpperCase()];
  const variants = [lowerCaseKey];
  for (const { 0: letter, index } of letters) {
    for (const variant of [...variants])
      variants.push(variant.slice(0, index) + letter.toUpperCase() + variant.slice(index + 1));
  }
  return variants;
}

/** Whether a memo has the form that createRefundMemo returns. */
export function isRefundMemo(memo: string): boolean {
  return /^refund [0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}( \S+)? #[0-9a-f]{12}$/.test(memo);
}

/** Returns a slot's id, and a substitute for it if only a recovery key may sign its prefix. */
function listSlotIds(payer: string, paymentId: string, slotIndex: number): string[] {
  const id = computeRefundId(payer, paymentId, slotIndex);
  return hasRecoveryPrefix(id) ? [id, `fe${id.slice(2)}`] : [id];
}

/** Whether a refund of payer's payment with paymentId can have the id. */
export function isRefundId(id: string, paymentId: string, payer: string): boolean {
  for (let slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++)
    if (listSlotIds(payer, paymentId, slotIndex).includes(id)) return true;
  return false;
}

export type RefundLookups = SlotLookups & Pick<OutcomeReader, "followOutcome">;

/** Returns the address that the refunds of a credit pay. */
export function getCreditPayer(address: string, credit: Posting): string {
  const { id, type, wallet, counterparty } = credit;
  if (type !== "credit" || !counterparty || wallet !== parseAddress(address).key)
    throw new FormatError(`entry id=${id} is not a credit of wallet=${address}`);
  return counterparty;
}

/** The slots of one credit. A later readSlots adds the newly used ones. */
export class RefundSlots implements RefundList {
  readonly refunds: SentRefund[] = [];
  refundedAmount = 0n;
  readonly #reader: SlotReader;

  constructor(
    private readonly outcomes: RefundLookups,
    private readonly payer: string,
    private readonly paymentId: string,
  ) {
    const listIds = (slotIndex: number) => listSlotIds(payer, paymentId, slotIndex);
    this.#reader = new SlotReader(outcomes, SLOT_COUNT, listIds, parseAddress(payer).ledger);
  }

  /** The epoch of the read that followed the slots, or 0. */
  get epoch(): number {
    return this.#reader.page?.epoch ?? 0;
  }

  get hasOutcomeOfEarlierEpoch(): boolean {
    return this.#reader.oldestEpoch < this.epoch;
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

  /** Stops after a refund that is unknown or has `lastName`. */
  async readSlots(signal: AbortSignal, lastName: string): Promise<void> {
    for await (const slot of this.#reader.readUsedSlots(signal)) {
      const refund = await this.#recordRefund(slot, signal);
      if (refund && (refund.result.status === "unknown" || hasRefundName(refund.memo, lastName)))
        return;
    }
  }

  /** Finds every debit before it waits for a credit, so that a timeout omits no refund. */
  async readAllSlots(signal: AbortSignal): Promise<void> {
    const slots: UsedSlot[] = [];
    for await (const slot of this.#reader.readUsedSlots(signal, "confirmed")) slots.push(slot);
    for (const slot of slots) await this.#recordRefund(slot, signal);
  }

  /** Returns the id to sign for the first unused slot, or undefined if that slot is now used. */
  async selectFreeId(signal: AbortSignal): Promise<string | undefined> {
    const { freeSlotIndex, page } = this.#reader;
    const [id, alternateId] =
      freeSlotIndex === undefined ? [] : listSlotIds(this.payer, this.paymentId, freeSlotIndex);
    if (id === undefined) {
      throw new ProblemError(
        "conflict",
        `payment id=${this.paymentId} has ${SLOT_COUNT} attempted refunds`,
      );
    }
    if (alternateId === undefined || page?.keys.recoveryKey === undefined) return id;
    // A wallet keeps a recovery key for good, so an id that is unused after that read stays unused.
    const outcome = await this.outcomes.findOutcome(id, page.chainHeight + 1n, signal);
    return outcome ? undefined : alternateId;
  }
}
