// A batch is stored while it is being paid, so that any unlocked tab continues it after a reload.
import {
  BatchInUseError,
  FormatError,
  InsufficientFundsError,
  InvalidRowError,
  type RequestResult,
} from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import type { BatchRow } from "./batch-file.js";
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
  results?: RequestResult[];
  error?: unknown;
}

/** The errors that refuse a batch itself, so that only the user can resolve them. */
const REFUSALS = [BatchInUseError, FormatError, InsufficientFundsError, InvalidRowError];

/**
 * Whether something else, such as an outage or a replaced key, has ended the run. Its batch stays
 * stored, and continues at the next unlock.
 */
export function isInterrupted({ results = [], error }: BatchRun): boolean {
  if (error !== undefined) return !REFUSALS.some((refusal) => error instanceof refusal);
  return results.some(({ status }) => status === "unknown");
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

/** Returns each batch's id and text. */
export function loadPendingBatches(storage: WalletStorage, address: string) {
  return storage
    .listRecords("batch")
    .filter(([key]) => key.startsWith(`${address}/`))
    .map(([key, text]) => [key.slice(address.length + 1), text] as const);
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
  const dismissFinishedRuns = () =>
    setRuns((current) => current.filter(({ id }) => startedIds.has(id)));

  function abandonRun({ id }: BatchRun) {
    storage.removeRecord("batch", getRecordKey(id));
    abandonChannel.postMessage(id);
    abortRun(id);
  }

  function abortRun(id: string) {
    abortControllers.get(id)?.abort();
    startedIds.delete(id);
    setRuns((current) => current.filter((run) => run.id !== id));
  }

  async function runBatch(batch: PendingBatch, text: string, isResumed: boolean) {
    const { id, rows, maxFee, allowsSimilarRows, reviewedSequence, reviewedHeight } = batch;
    const run: BatchRun = { ...batch, isResumed, finishedCount: 0 };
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
      await storage.flushWrites();
      const results = await wallet.sendBatch(
        {
          id,
          allowsSimilarRows,
          reviewedSequence,
          reviewedHeight,
          rows: rows.map(({ payment }) => ({ ...payment, maxFee })),
        },
        {
          signal: runSignal,
          onResult: () => updateRun({ finishedCount: run.finishedCount + 1 }),
        },
      );
      updateRun({ results });
    } catch (error) {
      updateRun({ error });
    }
    if (runSignal.aborted || isInterrupted(run)) return;
    if (storage.loadRecord("batch", getRecordKey(id)) === text)
      storage.removeRecord("batch", getRecordKey(id));
    startedIds.delete(id);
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
    storage.saveRecord("batch", getRecordKey(batch.id), text);
    runBatch(batch, text, false);
  }

  return { runs, startRun, abandonRun, dismissFinishedRuns };
}
