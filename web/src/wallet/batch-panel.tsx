import {
  ConflictError,
  deriveId,
  InsufficientFundsError,
  InvalidRowError,
  type RequestResult,
} from "@tarnwell/sdk";
import { useState } from "preact/hooks";
import { Form, readTextFile } from "../form.js";
import { formatExact } from "../formatting.js";
import { describeError, InputError } from "../messages.js";
import { type BatchRow, formatBatchResults, parseBatchFile } from "./csv.js";
import { downloadText } from "./download.js";
import { Review } from "./review.js";
import type { Session } from "./session.js";

/** A batch's id is derived from this and its name, so that every browser computes the same one. */
const BATCH_NAMESPACE = "00000000-0000-8000-8000-000000000000";

interface Draft {
  name: string;
  rows: BatchRow[];
}

type Run = Draft & { finishedCount: number; results?: RequestResult[]; failure?: string };

function describeFailure(error: unknown, rows: BatchRow[]): string {
  if (error instanceof InsufficientFundsError)
    return `The unpaid rows need ${formatExact(error.requiredAmount)}, and the balance is ${formatExact(error.balance)}.`;
  if (!(error instanceof InvalidRowError)) return describeError(error);
  const reason =
    error.cause instanceof ConflictError
      ? "It was already paid with other details. For a new batch, use a new name."
      : "Its id is not a UUID, or an earlier line has the same id.";
  return `Line ${rows[error.rowIndex]?.line}: ${reason}`;
}

function describeResults(results: RequestResult[]): string {
  const counts = Map.groupBy(results, ({ status, isRepeat }) => {
    if (status === "completed") return isRepeat ? "paid earlier" : "paid now";
    return status === "unknown"
      ? "not confirmed (repeat the batch with the same name)"
      : "not paid";
  });
  return [...counts].map(([label, group]) => `${formatExact(group.length)} ${label}`).join(", ");
}

export function BatchPanel({
  session,
  ledgerCount,
  fee,
}: {
  session: Session;
  ledgerCount: number;
  fee: bigint;
}) {
  const { wallet, storage, keyFile, signal } = session;
  const [draft, setDraft] = useState<Draft>();
  const [run, setRun] = useState<Run>();

  async function sendBatch({ name, rows }: Draft) {
    const newRun: Run = { name, rows, finishedCount: 0 };
    const updateRun = (change: Partial<Run>) => setRun({ ...Object.assign(newRun, change) });
    setDraft(undefined);
    updateRun({});
    try {
      storage.requireKeyFile(keyFile);
      const results = await wallet.sendBatch(
        {
          id: deriveId(BATCH_NAMESPACE, `batch:${name}`),
          rows: rows.map(({ payment }) => ({ ...payment, maxFee: fee })),
        },
        { signal, onResult: () => updateRun({ finishedCount: newRun.finishedCount + 1 }) },
      );
      updateRun({ results });
    } catch (error) {
      updateRun({ failure: describeFailure(error, rows) });
    }
  }

  const { results, failure } = run ?? {};
  const isRunning = run !== undefined && !results && !failure;
  return (
    <section id="batch">
      <h2>Pay many people</h2>
      <div hidden={draft !== undefined || isRunning}>
        <Form
          keepsValues
          fields={{
            rows: {
              label: "CSV file",
              hint: "With the columns address, amount and, if you like, memo",
              type: "file",
              async parse(text, input) {
                const fileText = await readTextFile(text, input);
                if (fileText === undefined) throw new InputError("Choose a file.");
                return parseBatchFile(fileText, ledgerCount);
              },
            },
            name: {
              label: "Batch name",
              hint: "Such as Payroll January 2027. Repeating a name never pays a row twice.",
              parse(text) {
                if (text.trim() === "") throw new InputError("Enter a name.");
                return text.trim().normalize("NFKC").replace(/\s+/g, " ").toLowerCase();
              },
            },
          }}
          submitLabel="Review batch"
          onSubmit={(values) => {
            setRun(undefined);
            setDraft(values);
          }}
        />
      </div>
      {draft && (
        <Review
          details={{ Name: draft.name, Payments: formatExact(draft.rows.length) }}
          amounts={draft.rows.map(({ payment }) => payment.amount)}
          fee={fee}
          onConfirm={() => sendBatch(draft)}
          onCancel={() => setDraft(undefined)}
        />
      )}
      {isRunning && (
        <p class="controls">
          <progress class="pending" max={run.rows.length} value={run.finishedCount} />
          {formatExact(run.finishedCount)} of {formatExact(run.rows.length)}
        </p>
      )}
      <p role="status" class={failure ? "error" : ""}>
        {failure ? `Nothing was sent. ${failure}` : results && describeResults(results)}
      </p>
      {run && results && (
        <button
          type="button"
          onClick={() => downloadText("batch-results.csv", formatBatchResults(run.rows, results))}
        >
          Download results
        </button>
      )}
    </section>
  );
}
