// A batch is stored while it is being paid, so that any unlocked tab continues it after a reload.
import {
  ConflictError,
  computeBatchUuid,
  FormatError,
  InsufficientFundsError,
  InvalidRowError,
  type RequestResult,
} from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import { InputError } from "../messages.js";
import type { BatchRow } from "./batch-file.js";
import { describeBatchError } from "./batch-messages.js";
import type { Session } from "./session.js";
import { useStorageVersion, type WalletStorage } from "./wallet-storage.js";

export interface PendingBatch {
  id: string;
  name: string;
  rows: BatchRow[];
  /** The fee per row that the user has accepted. */
  maxFee: bigint;
  /** Whether the user has confirmed rows that may have been paid under other ids. */
  allowsSimilarRows?: boolean;
  /** The newest history entry when the user confirmed. A later payment needs another confirmation. */
  reviewedSequence: bigint;
  /** The ledger's height at that review. No tab retries a later failure, which another may show. */
  reviewedHeight: bigint;
}

export interface BatchRun extends PendingBatch {
  /** Whether this tab took the batch from storage. */
  isResumed: boolean;
  finishedCount: number;
  /** The rows that this run has seen paid. A row that it had sent may be paid later. */
  paidCount: number;
  /** Whether the user has ended it. */
  isStopped?: boolean;
  results?: RequestResult[];
  error?: unknown;
  /** Whether it ended on an earlier page or in another tab. Its results have only a status and a reason. */
  isRestored?: boolean;
}

const STOP_MESSAGE = "Lines that were already sent may still be paid. Review it to pay the others.";

/** The errors that refuse a batch itself, so that only the user can resolve them. */
const REFUSALS = [ConflictError, FormatError, InsufficientFundsError, InvalidRowError];

/**
 * Whether something else, such as an outage or a replaced key, has ended the run. Its batch stays
 * stored, and continues at the next unlock.
 */
export function isInterrupted({ results = [], error, isRestored }: BatchRun): boolean {
  if (error !== undefined)
    return !isRestored && !REFUSALS.some((refusal) => error instanceof refusal);
  return results.some(({ status }) => status === "unknown");
}

export function isPaid({ results }: BatchRun): boolean {
  return results?.every(({ status }) => status === "completed") ?? false;
}

type StoredRow = [line: number, to: string, amount: string, memo: string];

function formatBatch(batch: PendingBatch): string {
  const { name, rows, maxFee, allowsSimilarRows, reviewedSequence, reviewedHeight } = batch;
  const storedRows = rows.map(
    ({ line, payment: { to, amount, memo = "" } }): StoredRow => [line, to, `${amount}`, memo],
  );
  return JSON.stringify({
    name,
    maxFee: `${maxFee}`,
    allowsSimilarRows,
    reviewedSequence: `${reviewedSequence}`,
    reviewedHeight: `${reviewedHeight}`,
    rows: storedRows,
  });
}

function parseBatch(id: string, text: string): PendingBatch {
  const {
    name,
    maxFee,
    allowsSimilarRows,
    reviewedSequence = 0,
    reviewedHeight = 0,
    rows,
  } = JSON.parse(text);
  return {
    id,
    name,
    maxFee: BigInt(maxFee),
    allowsSimilarRows,
    reviewedSequence: BigInt(reviewedSequence),
    reviewedHeight: BigInt(reviewedHeight),
    rows: rows.map(([line, to, amount, memo]: StoredRow) => ({
      line,
      payment: { to, amount: BigInt(amount), memo },
    })),
  };
}

/** Stores only the failed rows' results, so that it needs little more space than the batch. */
function formatUnpaidRun(run: BatchRun, batchText: string): string {
  const { results, error, rows, paidCount, isStopped } = run;
  const failures = results?.flatMap((result, index) =>
    result.status === "completed" ? [] : [[index, result]],
  );
  const message = error === undefined ? undefined : describeBatchError(error, rows);
  return JSON.stringify({ ...JSON.parse(batchText), failures, message, paidCount, isStopped });
}

function parseUnpaidRun(id: string, text: string): BatchRun {
  const batch = parseBatch(id, text);
  const { failures, message, paidCount = 0, isStopped } = JSON.parse(text);
  const failedResults = new Map<number, RequestResult>(failures);
  return {
    ...batch,
    isResumed: true,
    isRestored: true,
    finishedCount: 0,
    paidCount,
    isStopped,
    results:
      failures &&
      batch.rows.map((_, index) => failedResults.get(index) ?? { id, status: "completed" }),
    error: message && new InputError(message),
  };
}

/** An earlier page may have stored a name that is now invalid. Its run reports that error. */
function normalizeBatchId(id: string): string {
  try {
    return computeBatchUuid(id);
  } catch {
    return id;
  }
}

/** Earlier pages keyed a record by the typed name, so one batch may have several. */
function listBatchRecords(storage: WalletStorage, address: string) {
  return storage
    .listRecords("batch")
    .filter(([key]) => key.startsWith(`${address}/`))
    .map(([key, text]) => ({ key, text, id: normalizeBatchId(key.slice(address.length + 1)) }));
}

/** Returns a record's text for each batch UUID. */
export function loadPendingBatches(storage: WalletStorage, address: string): Map<string, string> {
  return new Map(listBatchRecords(storage, address).map(({ id, text }) => [id, text]));
}

export function useBatchRuns({ wallet, storage, keyFile, signal }: Session) {
  const storageVersion = useStorageVersion(storage);
  const [runs, setRuns] = useState<BatchRun[]>([]);
  const startedIds = useMemo(() => new Set<string>(), []);
  const abortControllers = useMemo(() => new Map<string, AbortController>(), []);
  // Carries the ids of abandoned batches. A removed record could also mean a finished batch.
  const abandonChannel = useMemo(
    () => new BroadcastChannel(`tarnwell/abandon/${wallet.address}`),
    [],
  );
  const getRecordKey = (id: string) => `${wallet.address}/${id}`;
  const unpaidRuns = useMemo(
    () =>
      storage
        .listRecords("unpaid-batch")
        .filter(([key]) => key.startsWith(getRecordKey("")))
        .map(([key, text]) => parseUnpaidRun(key.slice(getRecordKey("").length), text)),
    [storageVersion],
  );
  const dismissFinishedRuns = () =>
    setRuns((current) => current.filter(({ id }) => startedIds.has(id)));

  function dismissRun({ id }: BatchRun) {
    storage.removeRecord("unpaid-batch", getRecordKey(id));
    setRuns((current) => current.filter((run) => run.id !== id));
  }

  function listOwnRecords(id: string) {
    return listBatchRecords(storage, wallet.address).filter((record) => record.id === id);
  }

  function removeRecords(id: string, retainedKey?: string) {
    for (const { key } of listOwnRecords(id))
      if (key !== retainedKey) storage.removeRecord("batch", key);
  }

  function stopRun(run: BatchRun) {
    const { id } = run;
    removeRecords(id);
    abandonChannel.postMessage(id);
    abortRun(id);
    const error = new InputError(STOP_MESSAGE);
    const stoppedRun = { ...run, results: undefined, error, isStopped: true };
    const text = formatUnpaidRun(stoppedRun, formatBatch(run));
    storage.saveRecord("unpaid-batch", getRecordKey(id), text);
  }

  function abortRun(id: string) {
    abortControllers.get(id)?.abort();
    startedIds.delete(id);
    setRuns((current) => current.filter((run) => run.id !== id));
  }

  async function runBatch(batch: PendingBatch, text: string, isResumed: boolean) {
    const { id, name, rows, maxFee, allowsSimilarRows, reviewedSequence, reviewedHeight } = batch;
    const run: BatchRun = { ...batch, isResumed, finishedCount: 0, paidCount: 0 };
    const controller = new AbortController();
    abortControllers.set(id, controller);
    const runSignal = AbortSignal.any([signal, controller.signal]);
    const updateRun = (change: Partial<BatchRun>) => {
      if (controller.signal.aborted) return;
      const updatedRun = { ...Object.assign(run, change) };
      setRuns((current) => [updatedRun, ...current.filter((other) => other.id !== id)]);
    };
    startedIds.add(id);
    updateRun({});
    try {
      if (listOwnRecords(id).length > 1)
        throw new InputError("This browser holds several versions of it. Review the current file.");
      await storage.flushWrites();
      const results = await wallet.sendBatch(
        {
          // The ledger stores a name for statements. An earlier page derived some ids in another way.
          id: normalizeBatchId(name) === id ? name : id,
          allowsSimilarRows,
          reviewedSequence,
          reviewedHeight,
          rows: rows.map(({ payment }) => ({ ...payment, maxFee })),
        },
        {
          signal: runSignal,
          onResult: (_, { status }) =>
            updateRun({
              finishedCount: run.finishedCount + 1,
              paidCount: run.paidCount + Number(status === "completed"),
            }),
        },
      );
      // Another run has paid other rows, so a continuation would be refused.
      const conflict = results.find(
        (result) => result.status === "unknown" && result.cause instanceof ConflictError,
      );
      updateRun(conflict?.status === "unknown" ? { error: conflict.cause } : { results });
    } catch (error) {
      updateRun({ error });
    }
    if (runSignal.aborted || isInterrupted(run)) return;
    const isStored = loadPendingBatches(storage, wallet.address).get(id) === text;
    if (isStored) removeRecords(id);
    startedIds.delete(id);
    if (isStored && !isPaid(run))
      storage.saveRecord("unpaid-batch", getRecordKey(id), formatUnpaidRun(run, text));
  }

  useEffect(() => {
    // A run that has finished here keeps its results.
    abandonChannel.onmessage = ({ data: id }) => {
      if (startedIds.has(id)) abortRun(id);
    };
    return () => abandonChannel.close();
  }, []);

  useEffect(() => {
    for (const [id, text] of loadPendingBatches(storage, wallet.address))
      if (!startedIds.has(id)) runBatch(parseBatch(id, text), text, true);
  }, [storageVersion]);

  /** Throws, and sends nothing, if the batch cannot be stored. */
  function startRun(batch: PendingBatch) {
    const text = formatBatch(batch);
    storage.requireKeyFile(keyFile);
    const id = computeBatchUuid(batch.id);
    const key = getRecordKey(id);
    storage.saveRecord("batch", key, text);
    removeRecords(id, key);
    storage.removeRecord("unpaid-batch", key);
    runBatch({ ...batch, id }, text, false);
  }

  const restoredRuns = unpaidRuns.filter(({ id }) => !runs.some((run) => run.id === id));
  return {
    runs: [...runs, ...restoredRuns],
    startRun,
    stopRun,
    dismissRun,
    dismissFinishedRuns,
  };
}
