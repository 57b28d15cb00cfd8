import {
  createPaymentRequest,
  createRequestId,
  formatPaymentUri,
  type PaymentRequest,
  parsePaymentUri,
  type RequestResult,
  type WalletEntry,
} from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { Form } from "../form.js";
import { formatDate, formatExact } from "../formatting.js";
import { describeError } from "../messages.js";
import { AMOUNT_FIELD, parseMemo } from "./inputs.js";
import { describeRefunds, useRefunds } from "./refunds.js";
import { downloadResultReceipt } from "./results.js";
import { FORM_TIMEOUT_MS, type Session } from "./session.js";
import { Shareable } from "./shareable.js";
import { useStorageVersion } from "./wallet-storage.js";

const LIFETIMES_IN_MINUTES: [string, string][] = [
  ["60", "1 hour"],
  ["15", "15 minutes"],
  ["1440", "1 day"],
  ["43200", "30 days"],
];

function describeRequest(result: RequestResult | undefined): [color: string, text: string] {
  if (!result) return ["pending", "Waiting for the payment"];
  if (result.status === "unknown") return ["degraded", describeError(result.cause)];
  return result.status === "completed"
    ? ["serving", "Paid"]
    : ["idle", "Expired without a payment"];
}

interface Props {
  session: Session;
  newestEntries: WalletEntry[];
}

/** Returns undefined for a URI from before release 0.3.0, which no ledger enforces. */
function parseStoredUri(uri: string): PaymentRequest | undefined {
  return uri.includes("&nonce=") ? parsePaymentUri(uri) : undefined;
}

/** Returns undefined until the ledger proves that the request is paid, or never will be. */
function useRequestResult({ wallet }: Session, request: PaymentRequest) {
  const [result, setResult] = useState<RequestResult>();
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    wallet
      .waitForPayment(request, { timeoutMs: Number.POSITIVE_INFINITY, signal })
      .then(setResult, (cause) => setResult({ id: request.id, status: "unknown", cause }));
    return () => controller.abort();
  }, [request.id]);
  return result;
}

function RemovedRequestNotice({ session, request }: { session: Session; request: PaymentRequest }) {
  const result = useRequestResult(session, request);
  const subject = `The one for ${formatExact(request.amount)}`;
  const expiry = formatDate(request.expiresAt.getTime());
  const describeState = () => {
    switch (result?.status) {
      case undefined:
        return `${subject} can still be paid until ${expiry}. Its payment would appear in the history, where you can refund it.`;
      case "completed":
        return `${subject} has been paid. You can refund it in the history.`;
      case "unknown":
        return `${subject} may be paid until ${expiry}. ${describeError(result.cause)}`;
      default:
        return `${subject} has expired without a payment.`;
    }
  };
  return (
    <p class="notice" role="status">
      A request cannot be withdrawn. {describeState()}
    </p>
  );
}

function RequestItem(
  props: Props & { request: PaymentRequest; onRemove(isPayable: boolean): void },
) {
  const { session, request, onRemove } = props;
  const result = useRequestResult(session, request);
  const credit = result?.status === "completed" ? result.credit : undefined;
  const refundList = useRefunds(props, credit);
  const refundText = credit && describeRefunds(credit, refundList);
  const [color, text] = refundText ? ["idle", `Paid. ${refundText}`] : describeRequest(result);
  const receipt = result?.status === "completed" && result.receipt;
  return (
    <li>
      <b>{formatExact(request.amount)}</b> <bdi class="memo">{request.reference}</bdi>{" "}
      <small>until {formatDate(request.expiresAt.getTime())}</small>
      <div class={`status ${color}`} role="status">
        {text}
      </div>
      {!result && <Shareable text={formatPaymentUri(request)} name="request" />}
      <p class="controls">
        {receipt && (
          <button type="button" onClick={() => downloadResultReceipt(result)}>
            Download receipt
          </button>
        )}
        <button type="button" onClick={() => onRemove(!result || result.status === "unknown")}>
          {result ? "Dismiss" : "Stop waiting"}
        </button>
      </p>
    </li>
  );
}

export function RequestsPanel(props: Props) {
  const { wallet, storage, signal } = props.session;
  const storageVersion = useStorageVersion(storage);
  /** The last request that the user has removed before it was paid or had expired. */
  const [payableRequest, setPayableRequest] = useState<PaymentRequest>();
  const records = useMemo(
    () =>
      storage
        .listRecords("request")
        .filter(([, uri]) => uri.startsWith(`tarnwell:${wallet.address}?`))
        .sort(([left], [right]) => right.localeCompare(left))
        .map(([key, uri]) => ({ key, uri, request: parseStoredUri(uri) })),
    [storageVersion],
  );
  return (
    <section id="requests">
      <h2>Request a payment</h2>
      <Form
        fields={{
          amount: AMOUNT_FIELD,
          reference: {
            label: "Reference",
            hint: "Optional, such as an order number",
            parse: parseMemo,
          },
          minutes: { label: "Valid for", options: LIFETIMES_IN_MINUTES, parse: Number },
        }}
        submitLabel="Create request"
        onSubmit={async ({ amount, reference, minutes }) => {
          // The ledger's clock decides the expiry, and this device's may be wrong.
          const options = { limit: 0, signal, timeoutMs: FORM_TIMEOUT_MS };
          const { timeMillis } = await wallet.getHistory(options);
          const expiresAt = new Date(Number(timeMillis) + minutes * 60_000);
          const request = createPaymentRequest({
            to: wallet.address,
            amount,
            reference,
            expiresAt,
          });
          // A version 7 UUID sorts the records by their creation.
          storage.saveRecord("request", createRequestId(), formatPaymentUri(request));
        }}
      />
      {payableRequest && (
        <RemovedRequestNotice
          key={payableRequest.id}
          session={props.session}
          request={payableRequest}
        />
      )}
      <ul class="list">
        {records.map(({ key, uri, request }) => {
          const onRemove = (isPayable: boolean) => {
            storage.removeRecord("request", key);
            if (isPayable) setPayableRequest(request);
          };
          return request ? (
            <RequestItem key={key} {...props} {...{ request, onRemove }} />
          ) : (
            <li key={key}>
              <code>{uri}</code>
              <div class="status degraded">
                This request is from an earlier release, and can no longer be paid. If the history
                does not have its payment, create a new one.
              </div>
              <p class="controls">
                <button type="button" onClick={() => onRemove(false)}>
                  Dismiss
                </button>
              </p>
            </li>
          );
        })}
      </ul>
    </section>
  );
}
