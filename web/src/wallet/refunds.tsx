import type { Posting, RefundList, WalletEntry } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { Form } from "../form.js";
import { formatExact } from "../formatting.js";
import { InputError, isUnauthorized } from "../messages.js";
import type { StartAttempt } from "./attempts.js";
import { AMOUNT_FIELD, parseAmount } from "./inputs.js";
import { Review } from "./review.js";
import type { Session } from "./session.js";

const RETRY_DELAY_MS = 1000;

export interface RefundContext {
  session: Session;
  fee: bigint;
  /** Oldest first */
  newestEntries: WalletEntry[];
  onRefund: StartAttempt;
}

/** Reads a credit's refunds from the ledger, and again whenever the history shows a further one. */
export function useRefunds(
  { session: { wallet }, newestEntries }: Pick<RefundContext, "session" | "newestEntries">,
  credit: Posting | undefined,
): RefundList | undefined {
  const [list, setList] = useState<RefundList>();
  const newestRefund = newestEntries.findLast(
    ({ type, memo, counterparty }) =>
      type !== "credit" &&
      counterparty === credit?.counterparty &&
      memo.startsWith(`refund ${credit?.id}`),
  );
  useEffect(() => {
    if (!credit) return undefined;
    const controller = new AbortController();
    const { signal } = controller;
    async function readRefunds(credit: Posting) {
      const newList = await wallet.listRefunds(credit, { signal }).catch((error) => {
        if (isUnauthorized(error)) controller.abort();
        return undefined;
      });
      if (signal.aborted) return;
      if (newList) setList(newList);
      if (!newList || hasUnconfirmedRefund(newList))
        setTimeout(() => readRefunds(credit), RETRY_DELAY_MS);
    }
    readRefunds(credit);
    return () => controller.abort();
  }, [credit?.id, newestRefund?.sequence]);
  return list;
}

function hasUnconfirmedRefund({ refunds }: RefundList): boolean {
  return refunds.some(({ result }) => result.status === "unknown");
}

export function canRefund(credit: Posting, list: RefundList): boolean {
  return list.refundedAmount < credit.amount && !hasUnconfirmedRefund(list);
}

/** Returns undefined if nothing is refunded. */
export function describeRefunds(credit: Posting, list: RefundList | undefined) {
  if (!list?.refundedAmount) return undefined;
  if (hasUnconfirmedRefund(list)) return "A refund is not confirmed yet";
  return list.refundedAmount >= credit.amount
    ? "Refunded"
    : `${formatExact(list.refundedAmount)} of ${formatExact(credit.amount)} refunded`;
}

interface Props extends RefundContext {
  credit: Posting;
  /** As of the moment when the user began this refund. */
  refundedAmount: bigint;
  onClose(): void;
}

export function RefundForm(props: Props) {
  const { session, credit, refundedAmount, fee, onRefund, onClose } = props;
  const [amount, setAmount] = useState<bigint>();
  const remainingAmount = credit.amount - refundedAmount;
  const to = credit.counterparty ?? "";

  function confirmRefund(amount: bigint) {
    // Two tabs that show the same state choose the same id, so only one of their refunds is paid.
    const refundId = amount === credit.amount ? undefined : `after-${refundedAmount}`;
    onRefund({ to, amount, memo: `refund ${credit.id}` }, (options) =>
      session.wallet.refundPayment({ payment: credit, amount, refundId, maxFee: fee }, options),
    );
    onClose();
    document.getElementById("attempts")?.focus();
  }

  return amount === undefined ? (
    <Form
      fields={{
        amount: {
          ...AMOUNT_FIELD,
          label: "Amount to refund",
          initialValue: `${remainingAmount}`,
          parse(text) {
            if (parseAmount(text) <= remainingAmount) return parseAmount(text);
            throw new InputError(`At most ${formatExact(remainingAmount)} is left to refund.`);
          },
        },
      }}
      submitLabel="Review refund"
      onSubmit={(values) => setAmount(values.amount)}
    >
      <button type="button" onClick={onClose}>
        Cancel
      </button>
    </Form>
  ) : (
    <Review
      details={{ "Refund to": <code>{to}</code> }}
      amounts={[amount]}
      fee={fee}
      onConfirm={() => confirmRefund(amount)}
      onCancel={() => setAmount(undefined)}
    />
  );
}
