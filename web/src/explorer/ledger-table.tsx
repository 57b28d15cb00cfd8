import { useState } from "preact/hooks";
import { formatCompact } from "../formatting.js";
import type { LedgerSummary } from "../overview.js";
import { getLedgerStatus, isServing } from "./ledger-status.js";
import type { NodePoller } from "./node-poller.js";

const PAGE_ROWS = 10;

interface Props {
  ledgers: LedgerSummary[];
  poller: NodePoller;
  selected: LedgerSummary;
  onSelect(ledger: number): void;
}

export function LedgerTable({ ledgers, poller, selected, onSelect }: Props) {
  const [filter, setFilter] = useState("");
  const [requestedPage, setPage] = useState(0);
  const rows = ledgers
    .map((ledger) => {
      const totals = poller.findTotals(ledger);
      const percentUsed = totals
        ? Math.floor((100 * totals.liabilities) / (totals.reserves || 1))
        : 0;
      return { ledger, totals, percentUsed, status: getLedgerStatus(ledger, poller) };
    })
    .filter(({ ledger, status }) => `${ledger.id}` === filter || status.startsWith(filter))
    .sort(
      (left, right) =>
        Number(isServing(left.status)) - Number(isServing(right.status)) ||
        right.percentUsed - left.percentUsed,
    );
  const pageCount = Math.max(1, Math.ceil(rows.length / PAGE_ROWS));
  const page = Math.min(requestedPage, pageCount - 1);
  return (
    <section id="ledgers">
      <h2>
        Reserves against balances{" "}
        <small>as nodes report them, outages first, then least headroom</small>
      </h2>
      <div class="scroll">
        <table>
          <thead>
            <tr>
              <th>Ledger</th>
              <th>Status</th>
              <th class="number">Operator</th>
              <th class="number">Wallets</th>
              <th class="number">Balances</th>
              <th class="number">Reserves</th>
              <th>Reserves in use</th>
            </tr>
          </thead>
          <tbody>
            {rows
              .slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS)
              .map(({ ledger, totals, percentUsed, status }) => (
                <tr key={ledger.id} class={ledger === selected ? "selected" : ""}>
                  <td>
                    <button
                      type="button"
                      class="link"
                      aria-label={`Select ledger ${ledger.id}`}
                      onClick={() => onSelect(ledger.id)}
                    >
                      {ledger.id}
                    </button>
                  </td>
                  <td>
                    <span class={`status ${status}`}>{status}</span>
                  </td>
                  <td class="number">{ledger.operator}</td>
                  <td class="number">{formatCompact(totals?.walletCount)}</td>
                  <td class="number">{formatCompact(totals?.liabilities)}</td>
                  <td class="number">{formatCompact(totals?.reserves)}</td>
                  <td>
                    {totals && (
                      <>
                        <progress
                          class={percentUsed >= 95 ? "frozen" : "active"}
                          max={100}
                          value={percentUsed}
                        />{" "}
                        {percentUsed}%
                      </>
                    )}
                  </td>
                </tr>
              ))}
          </tbody>
        </table>
      </div>
      {ledgers.length > PAGE_ROWS && (
        <p class="controls">
          <input
            type="search"
            aria-label="Ledger id or status"
            placeholder="Ledger id or status"
            onInput={(event) => setFilter(event.currentTarget.value.trim().toLowerCase())}
          />
          <button type="button" disabled={page === 0} onClick={() => setPage(page - 1)}>
            Previous
          </button>
          <span class="muted">
            {page + 1} of {pageCount}
          </span>
          <button type="button" disabled={page === pageCount - 1} onClick={() => setPage(page + 1)}>
            Next
          </button>
        </p>
      )}
    </section>
  );
}
