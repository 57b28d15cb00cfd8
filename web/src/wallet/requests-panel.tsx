import {
  createPaymentRequest,
  formatPaymentUri,
  type PaymentRequest,
  parsePaymentUri,
  type RequestResult,
} from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { Form } from "../form.js";
import { formatDate, formatExact } from "../formatting.js";
import { describeError } from "../messages.js";
import { AMOUNT_FIELD, parseMemo } from "./inputs.js";
import { downloadResultReceipt } from "./results.js";
import type { Session } from "./session.js";
import { Shareable } from "./shareable.js";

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

function RequestItem({
  session,
  request,
  onRemove,
}: {
  session: Session;
  request: PaymentRequest;
  onRemove(): void;
}) {
  const [result, setResult] = useState<RequestResult>();
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    session.wallet
      .waitForPayment(request, { timeoutMs: Number.POSITIVE_INFINITY, signal })
      .then(setResult, (cause) => setResult({ id: request.id, status: "unknown", cause }));
    return () => controller.abort();
  }, [request]);
  const [color, text] = describeRequest(result);
  const receipt = result?.status === "completed" && result.receipt;
  return (
    <li>
      <b>{formatExact(request.amount)}</b> <bdi class="memo">{request.reference}</bdi>{" "}
      <small>until {formatDate(request.expiresAt?.getTime())}</small>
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
        <button type="button" onClick={onRemove}>
          {result ? "Dismiss" : "Stop waiting"}
        </button>
      </p>
    </li>
  );
}

export function RequestsPanel({ session }: { session: Session }) {
  const { wallet, storage } = session;
  const [requests, setRequests] = useState(() =>
    storage
      .listRecords("request")
      .map(([, uri]) => parsePaymentUri(uri))
      .filter(({ to }) => to === wallet.address)
      .sort((left, right) => right.id.localeCompare(left.id)),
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
        onSubmit={({ amount, reference, minutes }) => {
          const expiresAt = new Date(Date.now() + minutes * 60_000);
          const request = createPaymentRequest({
            to: wallet.address,
            amount,
            reference,
            expiresAt,
          });
          storage.saveRecord("request", request.id, formatPaymentUri(request));
          setRequests([request, ...requests]);
        }}
      />
      <ul class="list">
        {requests.map((request) => (
          <RequestItem
            key={request.id}
            session={session}
            request={request}
            onRemove={() => {
              storage.removeRecord("request", request.id);
              setRequests(requests.filter((other) => other !== request));
            }}
          />
        ))}
      </ul>
    </section>
  );
}
