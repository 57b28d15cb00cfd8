import {
  type Action_Transfer,
  formatJson,
  type RequestResult,
  type SignedRequest,
  type Wallet,
} from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { formatError, formatExact } from "../formatting.js";
import { downloadJson } from "./download.js";
import type { WalletStorage } from "./wallet-storage.js";

interface PaymentState {
  signed: SignedRequest;
  /** Absent while the payment is in flight. */
  result?: RequestResult;
}

function describeResult(result: RequestResult | undefined): [status: string, text: string] {
  switch (result?.status) {
    case undefined:
      return ["rotating", "in progress; it continues after a reload"];
    case "completed":
      return ["active", "completed; debit and credit verified"];
    case "rejected":
    case "refunded":
      return ["unreachable", `${result.status}: ${result.reason.replaceAll("_", " ")}`];
    case "expired":
      return ["idle", "expired; nothing was paid"];
    case "unknown":
      return ["frozen", `not yet resolved; reload to continue (${formatError(result.cause)})`];
  }
}

export function PaymentForm({
  wallet,
  storage,
  fee,
}: {
  wallet: Wallet;
  storage: WalletStorage;
  fee: bigint;
}) {
  const [payments, setPayments] = useState<PaymentState[]>([]);
  const [isSigning, setSigning] = useState(false);
  const [error, setError] = useState<unknown>();
  const controller = useMemo(() => new AbortController(), []);

  async function sendPayment(signed: SignedRequest) {
    setPayments((current) => [
      { signed },
      ...current.filter(({ result }) => !result || result.status === "unknown"),
    ]);
    const result = await wallet.sendRequest(signed, {
      timeoutMs: Number.POSITIVE_INFINITY,
      signal: controller.signal,
    });
    if (result.status !== "unknown") storage.removePayment(result.id);
    setPayments((current) =>
      current.map((payment) => (payment.signed === signed ? { signed, result } : payment)),
    );
  }

  useEffect(() => {
    for (const signed of storage.listPayments(wallet.address)) sendPayment(signed).catch(setError);
    return () => controller.abort();
  }, []);

  async function submitForm(form: HTMLFormElement) {
    const { to, amount, memo } = Object.fromEntries(new FormData(form)) as Record<
      "to" | "amount" | "memo",
      string
    >;
    setError(undefined);
    setSigning(true);
    try {
      const signed = await wallet.preparePayment(
        { to: to.trim(), amount: BigInt(amount), memo, maxFee: fee },
        { signal: controller.signal },
      );
      // Stored first: after a reload the same bytes are sent, so the payment applies once.
      storage.savePayment(signed);
      form.reset();
      sendPayment(signed).catch(setError);
    } catch (error) {
      setError(error);
    } finally {
      setSigning(false);
    }
  }

  return (
    <section>
      <h2>
        Pay <small>fee {formatExact(fee)}</small>
      </h2>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          if (!isSigning) submitForm(event.currentTarget);
        }}
      >
        <label>
          Recipient
          <input name="to" required placeholder="tw1…" autocomplete="off" spellcheck={false} />
        </label>
        <label>
          Amount, in minor units
          <input
            name="amount"
            required
            inputmode="numeric"
            pattern="[0-9]+"
            title="A whole number"
            autocomplete="off"
          />
        </label>
        <label>
          Memo, which anyone can read
          <input name="memo" autocomplete="off" />
        </label>
        <button type="submit" class="primary" disabled={isSigning}>
          Pay
        </button>
      </form>
      {error !== undefined && (
        <p class="error" role="alert">
          {formatError(error)}
        </p>
      )}
      <div role="status">
        {payments.map(({ signed: { request }, result }) => {
          const [status, text] = describeResult(result);
          const receipt = result?.status === "completed" && result.receipt;
          return (
            <p key={request.id} class="payment">
              <span class={`status ${status}`}>
                Payment of {formatExact((request.action as Action_Transfer).amount)}: {text}
              </span>{" "}
              {receipt && (
                <button
                  type="button"
                  class="link"
                  onClick={() =>
                    downloadJson(`receipt-${request.id}.json`, formatJson("Receipt", receipt))
                  }
                >
                  Download receipt
                </button>
              )}
            </p>
          );
        })}
      </div>
    </section>
  );
}
