// The payments that this browser has tried. localStorage holds the signed ones, so that every tab
// shows them, and any unlocked tab finishes them.
import {
  ConflictError,
  formatJson,
  OverloadedError,
  parseJson,
  type RequestResult,
  type SendOptions,
  type SignedRequest,
  TimeoutError,
} from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { describeError } from "../messages.js";
import type { Session } from "./session.js";
import { useStorageVersion, type WalletStorage } from "./wallet-storage.js";

/** After this without a signature, the user is told that nothing was sent. */
const SIGNING_TIMEOUT_MS = 10_000;
/** Without an answer, the payment is stored and waits for the connection. */
const ACCESS_CHECK_TIMEOUT_MS = 2000;
const MAX_FINISHED_ATTEMPTS = 10;

export interface PaymentSummary {
  to: string;
  amount: bigint;
  memo: string;
}

export interface Attempt extends PaymentSummary {
  /** The key of its records if the attempt is stored. */
  key: string;
  timeMs: number;
  /** Present if the attempt is stored. */
  signed?: SignedRequest;
  result?: RequestResult;
  /** Why this attempt paid nothing. */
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

let nextUnsignedKey = 0;

export function isFinished({ result, failure }: Attempt): boolean {
  return failure !== undefined || (result !== undefined && result.status !== "unknown");
}

/** Two tabs can sign different refunds under one id, and two wallets can pay one request. */
function formatRecordKey({ request: { wallet, id, action } }: SignedRequest): string {
  const content = action.kind === "transfer" ? [action.amount, action.memo] : [];
  return [wallet, id, ...content].join("/");
}

function compareNewestFirst(left: Attempt, right: Attempt): number {
  return right.timeMs - left.timeMs;
}

/** Newest first */
export function loadAttempts(storage: WalletStorage, address: string) {
  const notes = new Map(storage.listRecords("attempt"));
  return storage
    .listRecords("payment")
    .flatMap(([key, text]): (Attempt & { signed: SignedRequest })[] => {
      const signed = parseJson("SignedRequest", text);
      const { action, wallet } = signed.request;
      if (wallet !== address || action.kind !== "transfer") return [];
      const { timeMs = 0, result, failure } = JSON.parse(notes.get(key) ?? "{}");
      const { recipient: to, amount, memo } = action;
      return [{ key, to, amount, memo, timeMs, result, failure, signed }];
    })
    .sort(compareNewestFirst);
}

/** The oldest go first, so that a failure never outlasts the payment that repeated it. */
export function removeFinishedAttempts(storage: WalletStorage, address: string, keptCount = 0) {
  for (const { key } of loadAttempts(storage, address).filter(isFinished).slice(keptCount))
    removeAttempt(storage, key);
}

function removeAttempt(storage: WalletStorage, key: string): void {
  storage.removeRecord("payment", key);
  storage.removeRecord("attempt", key);
}

export function useAttempts({ wallet, storage, signal, keyFile }: Session): Attempts {
  const storageVersion = useStorageVersion(storage);
  const storedAttempts = useMemo(() => loadAttempts(storage, wallet.address), [storageVersion]);
  /** Attempts that have signed nothing, and stored ones whose status this key cannot learn. */
  const [localAttempts, setLocalAttempts] = useState<Attempt[]>([]);
  const sentIds = useMemo(() => new Set<string>(), []);
  const setLocalAttempt = (key: string, attempt?: Attempt) =>
    setLocalAttempts((current) => [
      ...current.filter((other) => other.key !== key),
      ...(attempt ? [attempt] : []),
    ]);

  function saveOutcome({ key, timeMs }: Attempt, outcome: Pick<Attempt, "result" | "failure">) {
    // Another tab may have finished and dismissed it.
    if (storage.loadRecord("payment", key) === undefined) return;
    storage.saveRecord("attempt", key, JSON.stringify({ timeMs, ...outcome }));
  }

  async function finishAttempt(attempt: Attempt, signed: SignedRequest) {
    try {
      const options = { timeoutMs: Number.POSITIVE_INFINITY, signal };
      await storage.flushWrites();
      recordResult(attempt, await wallet.sendRequest(signed, options));
    } catch (error) {
      recordError(attempt, error);
    }
  }

  function recordResult(attempt: Attempt, result: RequestResult) {
    if (!attempt.signed || result.status === "unknown")
      return setLocalAttempt(attempt.key, { ...attempt, result });
    const { id } = attempt.signed.request;
    const { status, isRepeat } = result;
    saveOutcome(attempt, {
      result: status === "completed" ? { id, status, isRepeat } : result,
    });
  }

  function recordError(attempt: Attempt, cause: unknown) {
    const { key, signed } = attempt;
    const isConflict = cause instanceof ConflictError;
    const failure = isConflict
      ? "It was already made with another amount or memo."
      : describeError(cause);
    if (!signed) setLocalAttempt(key, { ...attempt, failure });
    else if (isConflict || cause instanceof OverloadedError) saveOutcome(attempt, { failure });
    else recordResult(attempt, { id: signed.request.id, status: "unknown", cause });
  }

  useEffect(() => {
    for (const attempt of storedAttempts) {
      if (isFinished(attempt) || sentIds.has(attempt.key)) continue;
      sentIds.add(attempt.key);
      finishAttempt(attempt, attempt.signed);
    }
  }, [storedAttempts]);

  const startAttempt: StartAttempt = async (summary, sendPayment) => {
    let attempt: Attempt = { ...summary, key: `${nextUnsignedKey++}`, timeMs: Date.now() };
    setLocalAttempt(attempt.key, attempt);
    // Not when an attempt finishes, which could remove its own result before the user has seen it.
    removeFinishedAttempts(storage, wallet.address, MAX_FINISHED_ATTEMPTS - 1);
    // Once signed, the call has no timeout, because only it can end the payment under overload.
    const signing = new AbortController();
    let signingTimer: ReturnType<typeof setTimeout> | undefined;
    const abortSigning = () => signing.abort(signal.reason);
    signal.addEventListener("abort", abortSigning);
    // Stored first: after a reload the same id is sent, so the payment applies once.
    const onSigned = (signed: SignedRequest) => {
      clearTimeout(signingTimer);
      const key = formatRecordKey(signed);
      storage.requireKeyFile(keyFile);
      sentIds.add(key);
      storage.saveRecord("attempt", key, JSON.stringify({ timeMs: attempt.timeMs }));
      storage.saveRecord("payment", key, formatJson("SignedRequest", signed));
      // A refund is signed again if another one has taken its id.
      dismissAttempt(attempt);
      attempt = { ...attempt, key, signed };
      return storage.flushWrites();
    };
    try {
      // A replaced key cannot read the outcome of what it signs, so it is refused before signing.
      await wallet.getBalance({ timeoutMs: ACCESS_CHECK_TIMEOUT_MS, signal }).catch((error) => {
        if (!(error instanceof TimeoutError)) throw error;
      });
      signingTimer = setTimeout(
        () => signing.abort(new TimeoutError(`no signature within ${SIGNING_TIMEOUT_MS} ms`)),
        SIGNING_TIMEOUT_MS,
      );
      const timeoutMs = Number.POSITIVE_INFINITY;
      const result = await sendPayment({ timeoutMs, signal: signing.signal, onSigned });
      if (result.status !== "unknown") recordResult(attempt, result);
      else if (attempt.signed) await finishAttempt(attempt, attempt.signed);
      else recordError(attempt, result.cause);
    } catch (error) {
      recordError(attempt, error);
    } finally {
      clearTimeout(signingTimer);
      signal.removeEventListener("abort", abortSigning);
    }
  };

  function dismissAttempt({ key, signed }: Attempt) {
    if (signed) removeAttempt(storage, key);
    setLocalAttempt(key);
  }

  const findLocalAttempt = (key: string) => localAttempts.find((other) => other.key === key);
  const items = [
    ...storedAttempts.map((item) => (!isFinished(item) && findLocalAttempt(item.key)) || item),
    ...localAttempts.filter(({ signed }) => !signed),
  ].sort(compareNewestFirst);
  return { items, startAttempt, dismissAttempt };
}
