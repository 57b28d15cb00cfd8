// Pays requests and refunds. Both use a sequence of derived ids, so a repeat needs no stored state.
import { NIL } from "uuid";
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
import { createRefundMemo, formatRefundName, hasRefundName, RefundSlots } from "./refunds.js";
import type { RequestSender, Submission } from "./request-sender.js";
import { checkContent, type Posting } from "./verification.js";
import type { WalletReader } from "./wallet-reader.js";

export interface CheckoutContext extends Pick<Submission, "onSigned"> {
  reader: WalletReader;
  outcomes: OutcomeReader;
  sender: RequestSender;
  fee: bigint;
  maxFee?: bigint;
  signal: AbortSignal;
}

/** After a timeout the status is open, because an earlier call may have sent the id. */
function convertToUnknown(id: string, cause: unknown, signal: AbortSignal): RequestResult {
  if (!signal.aborted) throw cause;
  return { id, status: "unknown", cause };
}

/** The result has the id of the request, and not that of its attempt. */
export async function sendRequestPayment(
  { reader, outcomes, sender, fee, maxFee, signal, onSigned }: CheckoutContext,
  request: PaymentRequest,
): Promise<RequestResult> {
  const { to, amount, reference: memo } = request;
  const transfer = createRepeatableTransfer({ to, amount, memo, maxFee }, fee);
  const action = { ...transfer.action, terms: getRequestTerms(request) };
  for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
    const id = getAttemptId(request.id, attempt);
    try {
      const saved = await outcomes.findResult(id, "current", signal);
      if (saved && isLastAttempt(saved.result))
        checkContent({ wallet: reader.address, id, action }, saved.outcome);
      const result =
        saved?.result ??
        (await sender.submitOnce(
          { id, action, isNewId: false, onSigned, onUnused: transfer.checkFee },
          signal,
        ));
      if (!result.isRepeat || isLastAttempt(result))
        return await outcomes.confirmAttempt(request.id, result, signal);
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
  { reader, outcomes, sender, fee, maxFee, signal, onSigned }: CheckoutContext,
  credit: Posting,
  { amount = credit.amount, refundId, mayBeAmbiguous }: RefundFields,
): Promise<RequestResult | undefined> {
  const options = { signal, timeoutMs: Number.POSITIVE_INFINITY };
  const slots = new RefundSlots(outcomes, reader.address, credit);
  const name = formatRefundName(credit.id, refundId);
  const memo = createRefundMemo(name);
  const { action, checkFee } = createRepeatableTransfer(
    { to: slots.payer, amount, memo, maxFee },
    fee,
  );
  if (refundId === undefined && amount < credit.amount)
    throw new FormatError(`amount=${amount} is a partial refund, which needs a refundId`);
  for (;;) {
    try {
      await slots.selectSignableIds(() => reader.getHistory({ ...options, limit: 0 }));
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
    const remainingAmount = credit.amount - slots.refundedAmount;
    if (amount > remainingAmount) throw new ExcessiveRefundError(amount, remainingAmount);
    slots.requireFreeSlot();
    if (mayBeAmbiguous) return undefined;
    try {
      const submission = { id: slots.nextId, action, isNewId: false, onSigned, onUnused: checkFee };
      const result = await sender.submitOnce(submission, signal);
      if (result.status === "unknown") return { ...result, id: NIL };
      if (!result.isRepeat) return result;
    } catch (error) {
      // A concurrent refund has taken the slot.
      if (!(error instanceof ConflictError)) throw error;
    }
  }
}
