import type { RequestResult } from "@tarnwell/sdk";
import { ActionButton } from "../action-button.js";
import { abbreviateAddress, formatDate, formatExact } from "../formatting.js";
import { type Attempt, type Attempts, isFinished } from "./attempts.js";
import { describeResult, downloadResultReceipt, RECEIPT_TIMEOUT_MS } from "./results.js";
import type { Session } from "./session.js";

function describeAttempt({ signed, result, failure }: Attempt): [color: string, text: string] {
  if (failure) return ["stalled", `Not sent. ${failure}`];
  if (!signed && !result) return ["pending", "Preparing. Nothing is sent yet."];
  const [color, text] = describeResult(result);
  return result?.isRepeat
    ? ["idle", `Nothing was sent now, because this was sent earlier. ${text}`]
    : [color, text];
}

export function AttemptList({
  session: { wallet, signal },
  attempts: { items, dismissAttempt },
}: {
  session: Session;
  attempts: Attempts;
}) {
  /** A stored result has no receipt. */
  const fetchReceipt = async (result: RequestResult) =>
    downloadResultReceipt(
      "receipt" in result
        ? result
        : await wallet.getStatus(result.id, { signal, timeoutMs: RECEIPT_TIMEOUT_MS }),
    );
  return (
    <div id="attempts" tabIndex={-1}>
      {items.length > 0 && (
        <h3>
          Payments from this browser <small>newest first</small>
        </h3>
      )}
      <ul class="list" aria-live="polite">
        {items.map((attempt) => {
          const { key, to, amount, memo, timeMs, result } = attempt;
          const [color, text] = describeAttempt(attempt);
          return (
            <li key={key}>
              <b>{formatExact(amount)}</b> to <code title={to}>{abbreviateAddress(to)}</code>{" "}
              <small>{formatDate(timeMs)}</small>
              <div class="memo">
                <bdi>{memo}</bdi>
              </div>
              <div class={`status ${color}`}>{text}</div>
              <div class="controls">
                {result?.status === "completed" && (
                  <ActionButton onClick={() => fetchReceipt(result)}>Download receipt</ActionButton>
                )}
                {isFinished(attempt) && (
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
