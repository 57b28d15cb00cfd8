import { useState } from "preact/hooks";
import { abbreviateAddress, formatExact } from "../formatting.js";
import type { BatchRow } from "./batch-file.js";

const PAGE_ROWS = 10;
/** Rows that need attention come first. */
const COLOR_ORDER = ["stalled", "degraded", "idle", "serving"];

export interface RowStatus {
  /** One of COLOR_ORDER */
  color: string;
  label: string;
  detail?: string;
}

/** Shows how many rows have each status, and a page of the rows. */
export function BatchTable({ rows, statuses }: { rows: BatchRow[]; statuses: RowStatus[] }) {
  const [page, setPage] = useState(0);
  const items = rows
    .map((row, index) => ({ ...row, ...(statuses[index] as RowStatus) }))
    .sort((left, right) => COLOR_ORDER.indexOf(left.color) - COLOR_ORDER.indexOf(right.color));
  const counts = [...Map.groupBy(items, ({ label }) => label.toLowerCase())];
  const pageCount = Math.ceil(items.length / PAGE_ROWS);
  return (
    <>
      <h3 aria-live="polite">
        {counts.map(([label, group]) => `${formatExact(group.length)} ${label}`).join(", ")}
      </h3>
      <ul class="list">
        {items
          .slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS)
          .map(({ line, payment: { to, amount, memo }, color, label, detail }) => (
            <li key={line}>
              Line {line}: <b>{formatExact(amount)}</b> to{" "}
              <code title={to}>{abbreviateAddress(to)}</code> <bdi class="memo">{memo}</bdi>
              <div class={`status ${color}`}>
                {label}. {detail}
              </div>
            </li>
          ))}
      </ul>
      {pageCount > 1 && (
        <p class="controls">
          <button type="button" disabled={page === 0} onClick={() => setPage(page - 1)}>
            Previous
          </button>
          <span class="muted">
            {page + 1} of {formatExact(pageCount)}
          </span>
          <button type="button" disabled={page === pageCount - 1} onClick={() => setPage(page + 1)}>
            Next
          </button>
        </p>
      )}
    </>
  );
}
