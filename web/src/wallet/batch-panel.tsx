import { BatchInUseError, type BatchReview, deriveId, type Wallet } from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { ActionButton } from "../action-button.js";
import { Form, readFileBytes } from "../form.js";
import { formatExact } from "../formatting.js";
import { describeError, InputError } from "../messages.js";
import { type BatchRow, parseBatchFile } from "./batch-file.js";
import { describeBatchError, describeReviewedRow, describeRowResult } from "./batch-messages.js";
import { type BatchRun, isInterrupted, type PendingBatch, useBatchRuns } from "./batch-runs.js";
import { BatchTable } from "./batch-table.js";
import { formatBatchResults } from "./csv.js";
import { downloadText } from "./download.js";
import { Review } from "./review.js";
import type { Session } from "./session.js";

/** Release 0.2.0 derived an id under this from every name, also from one that is a UUID. */
const BATCH_NAMESPACE = "00000000-0000-8000-8000-000000000000";
const UUID_PATTERN = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;

type Draft = Pick<PendingBatch, "id" | "name" | "rows" | "maxFee"> & { review: BatchReview };

interface Props {
  session: Session;
  ledgerCount: number;
  fee: bigint;
}

async function reviewDraft(
  wallet: Wallet,
  batch: Omit<Draft, "id" | "review">,
  signal: AbortSignal,
): Promise<Draft> {
  const { name, rows, maxFee } = batch;
  const payments = rows.map(({ payment }) => ({ ...payment, maxFee }));
  const reviewId = async (id: string) => ({
    ...{ id, name, rows, maxFee },
    review: await wallet.reviewBatch({ id, rows: payments }, { signal }),
  });
  try {
    if (UUID_PATTERN.test(name)) {
      const draft = await reviewId(deriveId(BATCH_NAMESPACE, `batch:${name.toLowerCase()}`)).catch(
        (error) => {
          // The other id may be `name`. If it is a third one, the next review fails alike.
          if (!(error instanceof BatchInUseError && error.hasOtherId)) throw error;
          return undefined;
        },
      );
      if (draft?.review.rows.some(({ status }) => status !== "unpaid")) return draft;
    }
    return await reviewId(name);
  } catch (error) {
    throw new InputError(describeBatchError(error, rows));
  }
}

function needsConfirmation({ rows }: BatchReview): boolean {
  return rows.some(({ similarPayment }) => similarPayment?.needsConfirmation);
}

function RunStatus(props: { run: BatchRun; onRetry(): Promise<void>; onAbandon(): void }) {
  const { run, onRetry, onAbandon } = props;
  const { name, rows, isResumed, finishedCount, results, error } = run;
  const isRunning = !results && error === undefined;
  return (
    <div class="batch-run">
      <h3>
        <bdi>{name}</bdi>{" "}
        {isResumed && <small>continued from an earlier page or another tab</small>}
      </h3>
      {isRunning && (
        <p class="controls">
          <progress class="pending" max={rows.length} value={finishedCount} />
          {formatExact(finishedCount)} of {formatExact(rows.length)}. It continues after a reload.
        </p>
      )}
      {error !== undefined && (
        <p class="error" role="alert">
          The batch has stopped. {describeBatchError(error, rows)}
        </p>
      )}
      {results && (
        <BatchTable
          rows={rows}
          statuses={results.map((result) => describeRowResult(result, isResumed))}
        />
      )}
      {isInterrupted(run) && (
        <p class="notice">
          This batch is unfinished, and continues when you next unlock the wallet.{" "}
          <button type="button" onClick={onAbandon}>
            Do not continue
          </button>
        </p>
      )}
      <p class="controls">
        {!isRunning && !results?.every(({ status }) => status === "completed") && (
          <ActionButton onClick={onRetry}>Review and retry</ActionButton>
        )}
        {results && (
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
  const { name, rows, maxFee, review } = draft;
  const [error, setError] = useState<unknown>();
  const openRows = rows.filter((_, index) => review.rows[index]?.status !== "paid");
  const similarCount = review.rows.filter(({ similarPayment }) => similarPayment).length;
  const unopenedCount = review.rows.filter((row) => row.isRecipientOpen === false).length;
  const table = <BatchTable rows={rows} statuses={review.rows.map(describeReviewedRow)} />;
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
        balance={hasUnknownRows ? undefined : review.balance}
        warnings={[
          hasUnknownRows &&
            "The total includes the rows that are not confirmed yet. Those that have been paid are not paid again.",
          similarCount > 0 &&
            `Your history has earlier payments like ${formatExact(similarCount)} of these lines. Under this name, they are paid again.`,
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

export function BatchPanel({ session, ledgerCount, fee }: Props) {
  const { wallet, signal } = session;
  const { runs, startRun, abandonRun, dismissFinishedRuns } = useBatchRuns(session);
  const [draft, setDraft] = useState<Draft>();

  async function showReview({ name, rows }: { name: string; rows: BatchRow[] }) {
    setDraft(await reviewDraft(wallet, { name, rows, maxFee: fee }, signal));
  }

  return (
    <section id="batch">
      <h2>Pay many people</h2>
      <div hidden={draft !== undefined}>
        <div hidden={runs.some(({ results, error }) => !results && error === undefined)}>
          <Form
            keepsValues
            fields={{
              rows: {
                label: "CSV file",
                hint: "With the columns address, amount and, if you like, memo",
                type: "file",
                async parse(_, input) {
                  const bytes = await readFileBytes(input);
                  if (!bytes) throw new InputError("Choose a file.");
                  return parseBatchFile(new TextDecoder().decode(bytes), ledgerCount);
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
            onSubmit={showReview}
          />
        </div>
        {runs.map((run) => (
          <RunStatus
            key={run.id}
            run={run}
            onRetry={() => showReview(run)}
            onAbandon={() => abandonRun(run)}
          />
        ))}
      </div>
      {draft && (
        <DraftReview
          draft={draft}
          onPay={() => {
            dismissFinishedRuns();
            const { review, ...batch } = draft;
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
