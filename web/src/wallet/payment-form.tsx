import { type PaymentRequest, parseAddress, parsePaymentUri } from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { Form } from "../form.js";
import { formatDate, formatFee } from "../formatting.js";
import { InputError } from "../messages.js";
import type { LedgerSummary } from "../overview.js";
import { Term } from "../terms.js";
import { type Attempt, type Attempts, isFinished, type PaymentSummary } from "./attempts.js";
import { AMOUNT_FIELD, parseMemo, parseRecipient } from "./inputs.js";
import { Review } from "./review.js";
import type { Session } from "./session.js";

interface Props {
  session: Session;
  ledgers: LedgerSummary[];
  fee: bigint;
  ledgerTimeMs: number;
  initialRecipient: string;
  attempts: Attempts;
}

function isPaymentUri(text: string): boolean {
  return /^\s*tarnwell:/i.test(text);
}

function parseRequest(text: string, ledgerCount: number): PaymentRequest {
  let request: PaymentRequest;
  try {
    request = parsePaymentUri(text);
  } catch {
    if (/[?&]id=/i.test(text) && !/[?&]nonce=/i.test(text))
      throw new InputError(
        "This request is from an earlier release, and cannot be paid. Ask for a new one.",
      );
    throw new InputError("This payment request is incomplete or mistyped. Copy it again.");
  }
  parseRecipient(request.to, ledgerCount);
  return request;
}

function describeEqualAttempt(attempts: Attempt[], { to, amount }: PaymentSummary) {
  const equalAttempts = attempts.filter((other) => other.to === to && other.amount === amount);
  if (!equalAttempts.every(isFinished))
    return "A payment of this amount to this recipient is still in progress. This would be a second one.";
  const paid = equalAttempts.find(({ result }) => result?.status === "completed");
  return paid && `You paid this amount to this recipient on ${formatDate(paid.timeMs)}.`;
}

export function PaymentForm({
  session: { wallet },
  ledgers,
  fee,
  ledgerTimeMs,
  initialRecipient,
  attempts,
}: Props) {
  const [draft, setDraft] = useState<PaymentSummary & { request?: PaymentRequest }>();
  const [hasRequest, setHasRequest] = useState(isPaymentUri(initialRecipient));
  /** As the form's key, it empties the form. */
  const [paymentCount, setPaymentCount] = useState(0);

  const ledger = ledgers[wallet.ledger];

  function confirmPayment({ request, ...summary }: NonNullable<typeof draft>) {
    attempts.startAttempt(summary, (options) =>
      request
        ? wallet.payRequest(request, { ...options, maxFee: fee })
        : wallet.sendPayment({ ...summary, maxFee: fee }, options),
    );
    setDraft(undefined);
    setHasRequest(false);
    setPaymentCount(paymentCount + 1);
    document.getElementById("attempts")?.focus();
  }

  return (
    <>
      <h2>
        {draft ? "Check this payment" : "Pay"}{" "}
        <small>
          <Term name="fee">fee</Term> {ledger && formatFee(ledger)}
        </small>
      </h2>
      <div hidden={draft !== undefined}>
        <Form<{ recipient: string | PaymentRequest; amount?: bigint; memo?: string }>
          key={paymentCount}
          keepsValues
          fields={{
            recipient: {
              label: "Recipient",
              hint: "An address, or a payment request that starts with tarnwell:",
              initialValue: paymentCount === 0 ? initialRecipient : "",
              parse: (text) =>
                isPaymentUri(text)
                  ? parseRequest(text, ledgers.length)
                  : parseRecipient(text, ledgers.length).address,
            },
            ...(!hasRequest && {
              amount: AMOUNT_FIELD,
              memo: {
                label: "Memo",
                hint: "Optional. The recipient sees it, as do those who run or audit the two ledgers.",
                parse: parseMemo,
              },
            }),
          }}
          submitLabel="Review payment"
          onEdit={({ target }) => {
            const { name, value } = target as HTMLInputElement;
            if (name === "recipient") setHasRequest(isPaymentUri(value));
          }}
          onSubmit={({ recipient, amount = 0n, memo = "" }) =>
            setDraft(
              typeof recipient === "string"
                ? { to: recipient, amount, memo }
                : {
                    to: recipient.to,
                    amount: recipient.amount,
                    memo: recipient.reference,
                    request: recipient,
                  },
            )
          }
        />
      </div>
      {draft && (
        <Review
          details={{
            To: <code>{draft.to}</code>,
            Memo: <bdi>{draft.memo || "none"}</bdi>,
            ...(draft.request && { "Valid until": formatDate(draft.request.expiresAt.getTime()) }),
          }}
          amounts={[draft.amount]}
          fee={fee}
          warnings={[
            draft.request &&
              draft.request.expiresAt.getTime() <= ledgerTimeMs &&
              "This request has expired, so the ledger will accept no new payment of it.",
            !draft.request && describeEqualAttempt(attempts.items, draft),
            ledgers[parseAddress(draft.to).ledger]?.health === "stalled" &&
              "The recipient's ledger is stalled, so this payment will wait.",
          ]}
          onConfirm={() => confirmPayment(draft)}
          onCancel={() => setDraft(undefined)}
        />
      )}
    </>
  );
}
