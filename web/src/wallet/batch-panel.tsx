import { type BatchReview, deriveId, type Wallet, type WalletEntry } from "@tarnwell/sdk";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form, readFileBytes } from "../form.js";
import { formatExact } from "../formatting.js";
import { describeError, InputError } from "../messages.js";
import { type BatchRow, listIgnoredColumns, parseBatchFile } from "./batch-file.js";
import { describeBatchError, describeReviewedRow, describeRowResult } from "./batch-messages.js";
import {
  type BatchRun,
  isInterrupted,
  isPaid,
  type PendingBatch,
  useBatchRuns,
} from "./batch-runs.js";
import { BatchTable } from "./batch-table.js";
import { formatBatchResults } from "./csv.js";
import { downloadText } from "./download.js";
import { PaidRowCount } from "./paid-row-count.js";
import { Review } from "./review.js";
import type { Session } from "./session.js";

/** Release 0.2.0 derived an id under this from every name, also from one that is a UUID. */
const BATCH_NAMESPACE = "00000000-0000-8000-8000-000000000000";
const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;

type Draft = Pick<PendingBatch, "id" | "name" | "rows" | "maxFee"> & {
  review: BatchReview;
  ignoredColumns: string[];
};

interface Props {
  session: Session;
  ledgerCount: number;
  fee: bigint;
  newestEntries: WalletEntry[];
}

async function reviewDraft(
  wallet: Wallet,
  batch: Omit<Draft, "id" | "review">,
  signal: AbortSignal,
): Promise<Draft> {
  const { name, rows, maxFee } = batch;
  const payments = rows.map(({ payment }) => ({ ...payment, maxFee }));
  const reviewId = async (id: string) => ({
    ...batch,
    id,
    review: await wallet.reviewBatch({ id, rows: payments }, { signal }),
  });
  try {
    if (UUID_PATTERN.test(name)) {
      const draft = await reviewId(deriveId(BATCH_NAMESPACE, `batch:${name.toLowerCase()}`));
      if (draft.review.rows.some(({ status }) => status !== "unpaid")) return draft;
    }
    return await reviewId(name);
  } catch (error) {
    throw new InputError(describeBatchError(error, rows));
  }
}

function needsConfirmation({ rows }: BatchReview): boolean {
  return rows.some(({ similarPayment }) => similarPayment?.needsConfirmation);
}

interface RunProps {
  run: BatchRun;
  children: ComponentChildren;
  onRetry(): Promise<void>;
  onStop(): void;
  onDismiss(): void;
}

function RunStatus({ run, children, onRetry, onStop, onDismiss }: RunProps) {
  const { name, rows, isResumed, isRestored, finishedCount, results, error } = run;
  const isRunning = !results && error === undefined;
  return (
    <div class="batch-run">
      <h3>
        <bdi>{name}</bdi>{" "}
        {isResumed && !isRestored && <small>continued from an earlier page or another tab</small>}
      </h3>
      {isRunning && (
        <p class="controls">
          <progress class="pending" max={rows.length} value={finishedCount} />
          {formatExact(finishedCount)} of {formatExact(rows.length)}. It continues after a reload.
          <button type="button" onClick={onStop}>
            Stop
          </button>
        </p>
      )}
      {error !== undefined && (
        <p class="error" role="alert">
          The batch has stopped. {describeBatchError(error, rows)}
        </p>
      )}
      {children}
      {results && (
        <BatchTable
          rows={rows}
          statuses={results.map((result) => describeRowResult(result, isResumed))}
        />
      )}
      {isInterrupted(run) && (
        <p class="notice">
          This batch is unfinished, and continues when you next unlock the wallet.{" "}
          <button type="button" onClick={onStop}>
            Do not continue
          </button>
        </p>
      )}
      <p class="controls">
        {!isRunning && !isPaid(run) && (
          <ActionButton onClick={onRetry}>Review and retry</ActionButton>
        )}
        {!isRunning && !isInterrupted(run) && (
          <button type="button" onClick={onDismiss}>
            Dismiss
          </button>
        )}
        {results && !isRestored && (
          <button
            type="button"
            onClick={() => downloadText("batch-results.csv", formatBatchResults(rows, results))}
          >
            Download results
          </button>
        )}
      </p>
    </div>
  );
}

function DraftReview(props: { draft: Draft; onPay(): void; onCancel(): void }) {
  const { draft, onPay, onCancel } = props;
  const { name, rows, maxFee, review, ignoredColumns } = draft;
  const [error, setError] = useState<unknown>();
  const openRows = rows.filter((_, index) => review.rows[index]?.status !== "paid");
  const similarCount = review.rows.filter(({ similarPayment }) => similarPayment).length;
  const unopenedCount = review.rows.filter((row) => row.isRecipientOpen === false).length;
  const repeatedCount = review.rows.filter(
    ({ status, equalRowIndex }) => status !== "paid" && equalRowIndex !== undefined,
  ).length;
  const table = (
    <BatchTable rows={rows} statuses={review.rows.map((row) => describeReviewedRow(row, rows))} />
  );
  if (openRows.length === 0 || error !== undefined) {
    return (
      <>
        {table}
        <p class="notice" role="alert">
          {error === undefined
            ? "Nothing is left to pay under this name. To pay these people again, choose a new name."
            : describeError(error)}
        </p>
        <button type="button" onClick={onCancel}>
          Back
        </button>
      </>
    );
  }
  const hasUnknownRows = review.rows.some(({ status }) => status === "unknown");
  return (
    <>
      {table}
      <Review
        details={{ Name: <bdi>{name}</bdi>, Payments: formatExact(openRows.length) }}
        amounts={openRows.map(({ payment }) => payment.amount)}
        fee={maxFee}
        mayBeDebited={hasUnknownRows}
        warnings={[
          hasUnknownRows &&
            "The total includes the rows that are not confirmed yet. Those that have been paid are not paid again.",
          similarCount > 0 &&
            `Your history has earlier payments like ${formatExact(similarCount)} of these lines. Under this name, they are paid again.`,
          repeatedCount > 0 &&
            `An earlier line has the same address, amount and memo as ${formatExact(repeatedCount)} of these lines. Each line is paid.`,
          ignoredColumns.length > 0 &&
            `These columns are ignored: ${ignoredColumns.join(", ")}. A memo is read only from a column named memo or reference.`,
          unopenedCount > 0 &&
            `No wallet has the address of ${formatExact(unopenedCount)} of these lines, so they would fail.`,
        ]}
        acceptance={
          needsConfirmation(review) &&
          "You may have paid these lines outside this batch. Pay them anyway."
        }
        onConfirm={() => {
          try {
            onPay();
          } catch (cause) {
            setError(cause);
          }
        }}
        onCancel={onCancel}
      />
    </>
  );
}

export function BatchPanel({ session, ledgerCount, fee, newestEntries }: Props) {
  const { wallet, signal } = session;
  const { runs, startRun, stopRun, dismissRun, dismissFinishedRuns } = useBatchRuns(session);
  const [draft, setDraft] = useState<Draft>();

  /** A user who cannot pay the batch now may pay its rows singly, which a later review must find. */
  function recordRefusal(name: string) {
    if (name !== "") wallet.recordBatchStart(name, { signal }).catch(() => {});
  }

  async function showReview(name: string, rows: BatchRow[], ignoredColumns: string[] = []) {
    try {
      const next = await reviewDraft(wallet, { name, rows, ignoredColumns, maxFee: fee }, signal);
      const { review } = next;
      if (needsConfirmation(review) || review.requiredAmount > review.balance)
        recordRefusal(next.id);
      setDraft(next);
    } catch (error) {
      recordRefusal(name);
      throw error;
    }
  }

  return (
    <section id="batch">
      <h2>Pay many people</h2>
      <div hidden={draft !== undefined}>
        <div hidden={runs.some(({ results, error }) => !results && error === undefined)}>
          <Form
            keepsValues
            fields={{
              file: {
                label: "CSV file",
                hint: "With the columns address, amount in the smallest unit and, if you like, memo",
                type: "file",
                async parse(_, input) {
                  const bytes = await readFileBytes(input);
                  if (!bytes) throw new InputError("Choose a file.");
                  const text = new TextDecoder().decode(bytes);
                  try {
                    const rows = parseBatchFile(text, ledgerCount);
                    return { rows, ignoredColumns: listIgnoredColumns(text) };
                  } catch (error) {
                    const name = input.form?.elements.namedItem("name") as HTMLInputElement;
                    recordRefusal(name.value.trim());
                    throw error;
                  }
                },
              },
              name: {
                label: "Batch name",
                hint: "Such as Payroll January 2027. Repeating a name, here or as the command line's --id, pays no row twice.",
                parse(text) {
                  if (text.trim() === "") throw new InputError("Enter a name.");
                  return text.trim();
                },
              },
            }}
            submitLabel="Review batch"
            onSubmit={({ name, file }) => showReview(name, file.rows, file.ignoredColumns)}
          />
        </div>
        {runs.map((run) => (
          <RunStatus
            key={run.id}
            run={run}
            onRetry={() => showReview(run.name, run.rows)}
            onStop={() => stopRun(run)}
            onDismiss={() => dismissRun(run)}
          >
            {run.isStopped && <PaidRowCount {...{ session, run, newestEntries }} />}
          </RunStatus>
        ))}
      </div>
      {draft && (
        <DraftReview
          draft={draft}
          onPay={() => {
            dismissFinishedRuns();
            const { review, ignoredColumns: _, ...batch } = draft;
            startRun({
              ...batch,
              allowsSimilarRows: needsConfirmation(review),
              reviewedSequence: review.sequence,
              reviewedHeight: review.height,
            });
            setDraft(undefined);
          }}
          onCancel={() => setDraft(undefined)}
        />
      )}
    </section>
  );
}
