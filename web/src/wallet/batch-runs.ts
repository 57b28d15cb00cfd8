// A batch is stored while it is being paid, so that any unlocked tab continues it after a reload.
import type { RequestResult } from "@tarnwell/sdk";
import { useEffect, useMemo, useState } from "preact/hooks";
import type { BatchRow } from "./csv.js";
import type { Session } from "./session.js";
import { useStorageVersion, type WalletStorage } from "./wallet-storage.js";

export interface PendingBatch {
  id: string;
  name: string;
  rows: BatchRow[];
  /** The fee per row that the user has accepted. */
  maxFee: bigint;
}

export interface BatchRun extends PendingBatch {
  /** Whether this tab took the batch from storage. */
  isResumed: boolean;
  finishedCount: number;
  results?: RequestResult[];
  error?: unknown;
}

type StoredRow = [line: number, to: string, amount: string, memo: string];

function formatBatch({ name, rows, maxFee }: PendingBatch): string {
  const storedRows = rows.map(
    ({ line, payment: { to, amount, memo = "" } }): StoredRow => [line, to, `${amount}`, memo],
  );
  return JSON.stringify({ name, maxFee: `${maxFee}`, rows: storedRows });
}

function parseBatch(id: string, text: string): PendingBatch {
  const { name, maxFee, rows } = JSON.parse(text);
  return {
    id,
    name,
    maxFee: BigInt(maxFee),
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
  const runningIds = useMemo(() => new Set<string>(), []);
  const getRecordKey = (id: string) => `${wallet.address}/${id}`;
  const dismissRun = (id: string) => setRuns((current) => current.filter((run) => run.id !== id));

  async function runBatch(batch: PendingBatch, text: string, isResumed: boolean) {
    const { id, rows, maxFee } = batch;
    const run: BatchRun = {
      ...batch,
      isResumed,
      finishedCount: 0,
      results: undefined,
      error: undefined,
    };
    const updateRun = (change: Partial<BatchRun>) => {
      const updatedRun = { ...Object.assign(run, change) };
      setRuns((current) => [updatedRun, ...current.filter((other) => other.id !== id)]);
    };
    runningIds.add(id);
    updateRun({});
    try {
      const results = await wallet.sendBatch(
        { id, rows: rows.map(({ payment }) => ({ ...payment, maxFee })) },
        {
          signal,
          timeoutMs: Number.POSITIVE_INFINITY,
          onResult: () => updateRun({ finishedCount: run.finishedCount + 1 }),
        },
      );
      updateRun({ results });
    } catch (error) {
      updateRun({ error });
    }
    // A batch that has stopped for another reason than a lock continues only when the user says so.
    if (signal.aborted) return;
    if (storage.loadRecord("batch", getRecordKey(id)) === text)
      storage.removeRecord("batch", getRecordKey(id));
    runningIds.delete(id);
  }

  useEffect(() => {
    for (const [id, text] of loadPendingBatches(storage, wallet.address))
      if (!runningIds.has(id)) runBatch(parseBatch(id, text), text, true);
  }, [storageVersion]);

  /** Throws, and sends nothing, if the batch cannot be stored. */
  function startRun(batch: PendingBatch) {
    const text = formatBatch(batch);
    storage.requireKeyFile(keyFile);
    storage.saveRecord("batch", getRecordKey(batch.id), text);
    runBatch(batch, text, false);
  }

  return { runs, startRun, dismissRun };
}
