// Every payment that this browser has tried. A failed one is in no ledger history, so it is kept here.
import {
  ConflictError,
  formatJson,
  parseJson,
  type RequestResult,
  type SendOptions,
  type SignedRequest,
} from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { abbreviateAddress, formatDate, formatExact } from "../formatting.js";
import { describeError } from "../messages.js";
import { describeResult, downloadReceipt } from "./results.js";
import type { Session } from "./session.js";

/** After this without a signature, the user is told that nothing was sent. */
const SIGNING_TIMEOUT_MS = 10_000;

export interface PaymentSummary {
  to: string;
  amount: bigint;
  memo: string;
}

interface Attempt extends PaymentSummary {
  key: number;
  timeMs?: number;
  /** Present once the request is stored. */
  id?: string;
  result?: RequestResult;
  /** Why this attempt sent nothing. */
  failure?: string;
}

export type StartAttempt = (
  summary: PaymentSummary,
  sendPayment: (options: SendOptions) => Promise<RequestResult>,
) => void;

export interface Attempts {
  /** Newest first */
  items: Attempt[];
  startAttempt: StartAttempt;
  dismissAttempt(attempt: Attempt): void;
}

let nextAttemptKey = 0;

function loadAttempts({ storage, wallet }: Session): (Attempt & { signed: SignedRequest })[] {
  const notes = new Map(storage.listRecords("attempt"));
  return storage
    .listRecords("payment")
    .flatMap(([id, text]) => {
      const signed = parseJson("SignedRequest", text);
      const { action } = signed.request;
      if (signed.request.wallet !== wallet.address || action.kind !== "transfer") return [];
      const { timeMs, result } = JSON.parse(notes.get(id) ?? "{}");
      const { recipient: to, amount, memo } = action;
      return [{ key: nextAttemptKey++, id, to, amount, memo, timeMs, result, signed }];
    })
    .sort((left, right) => (right.timeMs ?? 0) - (left.timeMs ?? 0));
}

export function useAttempts(session: Session): Attempts {
  const { wallet, storage, signal, keyFile } = session;
  const [items, setItems] = useState<Attempt[]>([]);
  const updateAttempt = (key: number, change: Partial<Attempt>) =>
    setItems((current) =>
      current.map((item) => (item.key === key ? { ...item, ...change } : item)),
    );

  function forgetPayment(id: string) {
    storage.removeRecord("payment", id);
    storage.removeRecord("attempt", id);
  }

  function recordResult({ key, timeMs }: Attempt, result: RequestResult) {
    if (result.status === "completed") forgetPayment(result.id);
    else if (result.status !== "unknown")
      storage.saveRecord("attempt", result.id, JSON.stringify({ timeMs, result }));
    updateAttempt(key, { result });
  }

  function recordFailure({ key, id }: Attempt, error: unknown) {
    const isConflict = error instanceof ConflictError;
    if (isConflict && id) forgetPayment(id);
    const failure = isConflict
      ? "It was already made with another amount or memo."
      : describeError(error);
    updateAttempt(key, { failure });
  }

  useEffect(() => {
    const storedAttempts = loadAttempts(session);
    setItems(storedAttempts);
    for (const attempt of storedAttempts.filter(({ result }) => !result)) {
      wallet.sendRequest(attempt.signed, { timeoutMs: Number.POSITIVE_INFINITY, signal }).then(
        (result) => recordResult(attempt, result),
        (error) => recordFailure(attempt, error),
      );
    }
  }, [wallet]);

  const startAttempt: StartAttempt = async (summary, sendPayment) => {
    const attempt: Attempt = { ...summary, key: nextAttemptKey++, timeMs: Date.now() };
    setItems((current) => [attempt, ...current]);
    let signedRequest: SignedRequest | undefined;
    // Stored first: after a reload the same bytes are sent, so the payment applies once.
    const onSigned = (signed: SignedRequest) => {
      const { id } = signed.request;
      storage.requireKeyFile(keyFile);
      storage.saveRecord("attempt", id, JSON.stringify({ timeMs: attempt.timeMs }));
      storage.saveRecord("payment", id, formatJson("SignedRequest", signed));
      signedRequest = signed;
      attempt.id = id;
      updateAttempt(attempt.key, { id });
    };
    try {
      let result = await sendPayment({ timeoutMs: SIGNING_TIMEOUT_MS, signal, onSigned });
      if (result.status === "unknown") {
        if (!signedRequest) throw result.cause;
        result = await wallet.sendRequest(signedRequest, {
          timeoutMs: Number.POSITIVE_INFINITY,
          signal,
        });
      }
      if (signedRequest) recordResult(attempt, result);
      else updateAttempt(attempt.key, { result });
    } catch (error) {
      if (!signal.aborted) recordFailure(attempt, error);
    }
  };

  function dismissAttempt({ key, id }: Attempt) {
    if (id) forgetPayment(id);
    setItems((current) => current.filter((item) => item.key !== key));
  }
  return { items, startAttempt, dismissAttempt };
}

export function AttemptList({ attempts: { items, dismissAttempt } }: { attempts: Attempts }) {
  return (
    <div id="attempts" tabIndex={-1}>
      {items.length > 0 && (
        <h3>
          Payments from this browser <small>newest first</small>
        </h3>
      )}
      <ul class="list" aria-live="polite">
        {items.map((attempt) => {
          const { key, to, amount, memo, timeMs, result, failure } = attempt;
          const [color, text] = failure
            ? ["stalled", `Not sent. ${failure}`]
            : describeResult(result);
          const receipt = result?.status === "completed" && result.receipt;
          return (
            <li key={key}>
              <b>{formatExact(amount)}</b> to <code title={to}>{abbreviateAddress(to)}</code>{" "}
              <small>{timeMs && formatDate(timeMs)}</small>
              <div class="memo">
                <bdi>{memo}</bdi>
              </div>
              <div class={`status ${color}`}>
                {result?.isRepeat && "This was sent earlier, and was not sent again. "}
                {text}
              </div>
              <div class="controls">
                {receipt && (
                  <button type="button" onClick={() => downloadReceipt(result.id, receipt)}>
                    Download receipt
                  </button>
                )}
                {(failure || (result && result.status !== "unknown")) && (
                  <button type="button" onClick={() => dismissAttempt(attempt)}>
                    Dismiss
                  </button>
                )}
              </div>
            </li>
          );
        })}
      </ul>
    </div>
  );
}
