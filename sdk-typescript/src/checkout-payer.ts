// Pays requests and refunds. Both use a sequence of derived ids, so a repeat needs no stored state.
import { NIL } from "uuid";
import { parseAddress } from "./address.js";
import { ConflictError, ExcessiveRefundError, FormatError, ProblemError } from "./errors.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import { createRepeatableTransfer } from "./payment-fields.js";
import {
  getAttemptId,
  getRequestTerms,
  isLastAttempt,
  MAX_ATTEMPT_COUNT,
  type PaymentRequest,
} from "./payment-request.js";
import {
  createRefundMemo,
  formatRefundName,
  getCreditPayer,
  hasRefundName,
  type RefundLookups,
  RefundSlots,
} from "./refunds.js";
import type { RequestSender, Submission } from "./request-sender.js";
import { SlotReader } from "./slot-reader.js";
import { checkContent, isPosting, type Posting } from "./verification.js";

const SLOT = { isNewId: false, isSlotId: true };

export interface CheckoutContext extends Pick<Submission, "onSigned"> {
  address: string;
  outcomes: RefundLookups & Pick<OutcomeReader, "confirmAttempt" | "isRequestPayment">;
  sender: Pick<RequestSender, "submitOnce">;
  fee: bigint;
  maxFee?: bigint;
  signal: AbortSignal;
}

/** After a timeout the status is open, because an earlier call may have sent the id. */
function convertToUnknown(id: string, cause: unknown, signal: AbortSignal): RequestResult {
  if (!signal.aborted) throw cause;
  return { id, status: "unknown", cause };
}

/**
 * Returns the attempt that has not failed, or else the first that allows no other, or else the index
 * of the first unused one. With `recipient`, it awaits the repair of that ledger's channel.
 */
export async function readAttempts(
  outcomes: CheckoutContext["outcomes"],
  requestId: string,
  recipient: string | undefined,
  signal: AbortSignal,
) {
  const listSlotIds = (attempt: number) => [getAttemptId(requestId, attempt)];
  const ledger = recipient === undefined ? undefined : parseAddress(recipient).ledger;
  const reader = new SlotReader(outcomes, MAX_ATTEMPT_COUNT, listSlotIds, ledger);
  let last: Awaited<ReturnType<OutcomeReader["followOutcome"]>> | undefined;
  for await (const { id, outcome } of reader.readUsedSlots(signal)) {
    const attempt = await outcomes.followOutcome(id, outcome, signal);
    const { status } = attempt.result;
    // No attempt was due under such an id, so a plain payment may have it.
    const { freeSlotIndex } = reader;
    const followsGap = freeSlotIndex !== undefined && id > getAttemptId(requestId, freeSlotIndex);
    if (status === "completed" && (last || followsGap)) {
      const entry = outcome.proof.result;
      const isDebit = isPosting(entry) && entry.type === "debit";
      if (!isDebit || !(await outcomes.isRequestPayment(requestId, entry, signal))) continue;
    }
    if (status === "completed" || status === "unknown") return { last: attempt };
    if (isLastAttempt(attempt.result)) last ??= attempt;
  }
  return { last, freeAttempt: reader.freeSlotIndex };
}

/** The result has the id of the request, and not that of its attempt. */
export async function sendRequestPayment(
  { address, outcomes, sender, fee, maxFee, signal, onSigned }: CheckoutContext,
  request: PaymentRequest,
): Promise<RequestResult> {
  const { to, amount, reference: memo } = request;
  const transfer = createRepeatableTransfer({ to, amount, memo, maxFee }, fee);
  const action = { ...transfer.action, terms: getRequestTerms(request) };
  for (;;) {
    try {
      const { last, freeAttempt } = await readAttempts(outcomes, request.id, to, signal);
      if (last) {
        checkContent({ wallet: address, id: last.result.id, action }, last.outcome);
        return await outcomes.confirmAttempt(request.id, last.result, signal);
      }
      if (freeAttempt === undefined) break;
      const id = getAttemptId(request.id, freeAttempt);
      const submission = { ...SLOT, id, action, onSigned, onUnused: transfer.checkFee };
      const result = await sender.submitOnce(submission, signal);
      if (!result.isRepeat) return await outcomes.confirmAttempt(request.id, result, signal);
    } catch (cause) {
      return convertToUnknown(request.id, cause, signal);
    }
  }
  throw new ProblemError("conflict", `request id=${request.id} failed ${MAX_ATTEMPT_COUNT} times`);
}

interface RefundFields {
  amount?: bigint;
  refundId?: string;
  /** Whether the amount is that of a credit which was found by its payer and id. */
  mayBeAmbiguous: boolean;
}

/** A payer with a dishonest leader can apply an id twice, and a lookup returns only one credit. */
export async function refuseAmbiguousCredit(entries: AsyncIterable<Posting>, credit: Posting) {
  for await (const { type, id, counterparty, amount } of entries) {
    const hasSameName =
      type === "credit" && id === credit.id && counterparty === credit.counterparty;
    if (hasSameName && amount !== credit.amount) {
      throw new ConflictError(
        `payer=${counterparty} used id=${id} for several payments, with amount=${credit.amount} and amount=${amount}: pass the amount, or the history entry`,
      );
    }
  }
}

/**
 * An unknown result has the nil id, because its slot could still become another refund's. With
 * mayBeAmbiguous it signs nothing, and returns undefined unless the slots decide the result.
 */
export async function sendRefund(
  { address, outcomes, sender, fee, maxFee, signal, onSigned }: CheckoutContext,
  credit: Posting,
  { amount = credit.amount, refundId, mayBeAmbiguous }: RefundFields,
): Promise<RequestResult | undefined> {
  const payer = getCreditPayer(address, credit);
  const name = formatRefundName(credit.id, refundId);
  const memo = createRefundMemo(name);
  const { action, checkFee } = createRepeatableTransfer({ to: payer, amount, memo, maxFee }, fee);
  if (refundId === undefined && amount < credit.amount)
    throw new FormatError(`amount=${amount} is a partial refund, which needs a refundId`);
  let slots = new RefundSlots(outcomes, payer, credit.id);
  let epoch = 0;
  for (;;) {
    try {
      await slots.readSlots(signal, name);
    } catch (cause) {
      return convertToUnknown(NIL, cause, signal);
    }
    const last = slots.refunds.at(-1);
    if (last && hasRefundName(last.memo, name)) {
      if (last.amount === amount) return last.result;
      throw new ConflictError(`${name} was already made with amount=${last.amount}`);
    }
    if (last?.result.status === "unknown")
      return { id: NIL, status: "unknown", cause: last.result.cause };
    const mayBeVoid = slots.epoch > epoch && slots.hasOutcomeOfEarlierEpoch;
    epoch = slots.epoch;
    if (mayBeVoid) {
      // The client read these outcomes before it knew where their epoch ended.
      slots = new RefundSlots(outcomes, payer, credit.id);
      continue;
    }
    const remainingAmount = credit.amount - slots.refundedAmount;
    if (amount > remainingAmount) throw new ExcessiveRefundError(amount, remainingAmount);
    if (mayBeAmbiguous) return undefined;
    try {
      const id = await slots.selectFreeId(signal);
      if (id === undefined) continue;
      const submission = { ...SLOT, id, action, epoch, onSigned, onUnused: checkFee };
      const result = await sender.submitOnce(submission, signal);
      if (result.status === "unknown") return { ...result, id: NIL };
      // After a cancellation, another slot may hold this refund.
      if (!result.isRepeat && result.status !== "expired") return result;
    } catch (error) {
      // A concurrent refund has taken the slot.
      if (!(error instanceof ConflictError)) return convertToUnknown(NIL, error, signal);
    }
  }
}
