import { type BatchRowState, MAX_AMOUNT, type WalletEntry } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { formatExact } from "../formatting.js";
import type { BatchRun } from "./batch-runs.js";
import type { Session } from "./session.js";

/** A part in flight adds many entries at once, and a review reads every row. */
const REVIEW_DELAY_MS = 1000;

interface Props {
  session: Session;
  run: BatchRun;
  newestEntries: WalletEntry[];
}

/** Counts the paid rows of a stopped batch on the ledger, again after each later debit. */
export function PaidRowCount({ session: { wallet, signal }, run, newestEntries }: Props) {
  const [rowStates, setRowStates] = useState<BatchRowState[]>();
  const debitSequence = newestEntries.findLast(({ type }) => type === "debit")?.sequence;
  useEffect(() => {
    const controller = new AbortController();
    // A review pays nothing, so no fee may refuse it.
    const rows = run.rows.map(({ payment }) => ({ ...payment, maxFee: MAX_AMOUNT }));
    const batch = { id: run.id, rows };
    async function reviewRows() {
      const options = { signal: AbortSignal.any([signal, controller.signal]) };
      const review = await wallet.reviewBatch(batch, options).catch(() => undefined);
      if (options.signal.aborted) return;
      setRowStates(review?.rows);
      if (review?.rows.some(({ status }) => status === "unknown"))
        timer = setTimeout(reviewRows, REVIEW_DELAY_MS);
    }
    let timer = setTimeout(reviewRows, REVIEW_DELAY_MS);
    return () => {
      clearTimeout(timer);
      controller.abort();
    };
  }, [run.id, debitSequence]);
  const countRows = (status: BatchRowState["status"]) =>
    rowStates?.filter((row) => row.status === status).length ?? 0;
  const unknownCount = countRows("unknown");
  return (
    <p class="paid-count" role="status">
      Lines paid:{" "}
      {rowStates ? formatExact(countRows("paid")) : `at least ${formatExact(run.paidCount)}`} of{" "}
      {formatExact(run.rows.length)}.
      {unknownCount > 0 && ` Not confirmed yet: ${formatExact(unknownCount)}.`}
    </p>
  );
}
