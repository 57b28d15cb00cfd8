import { useState } from "preact/hooks";
import { formatCompact, formatFee } from "../formatting.js";
import { updateView } from "../location.js";
import { HEALTH_VALUES, type LedgerSummary } from "../overview.js";
import { Term } from "../terms.js";
import type { NodePoller } from "./node-poller.js";

const PAGE_ROWS = 10;

interface Props {
  ledgers: LedgerSummary[];
  filter: string;
  poller: NodePoller;
  selected: LedgerSummary;
  onSelect(ledger: number): void;
}

export function LedgerTable({ ledgers, filter, poller, selected, onSelect }: Props) {
  const [requestedPage, setPage] = useState(0);
  const query = filter.trim().toLowerCase();
  // Rows move only when their health changes, so that a click or key press hits the intended one.
  const rows = ledgers
    .filter(({ id, health }) => `${id}` === query || health.startsWith(query))
    .sort(
      (left, right) => HEALTH_VALUES.indexOf(left.health) - HEALTH_VALUES.indexOf(right.health),
    );
  const pageCount = Math.max(1, Math.ceil(rows.length / PAGE_ROWS));
  const page = Math.min(requestedPage, pageCount - 1);
  return (
    <section id="ledgers" class="wide">
      <h2>
        Ledgers <small>as their nodes report them, outages first</small>
      </h2>
      <table class="stacked">
        <thead>
          <tr>
            <th>
              <Term name="ledger">Ledger</Term>
            </th>
            <th>
              <Term name="health">Health</Term>
            </th>
            {(["leader", "fee", "balances", "reserves", "headroom"] as const).map((name) => (
              <th key={name} class="number capitalized">
                <Term name={name}>{name}</Term>
              </th>
            ))}
            <th>Reserves in use</th>
          </tr>
        </thead>
        <tbody>
          {rows.slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS).map((ledger) => {
            const { id, health, leader } = ledger;
            const totals = poller.findTotals(ledger);
            const percentUsed =
              totals && Math.floor((100 * totals.liabilities) / (totals.reserves || 1));
            const cells = {
              Leader: leader < 0 || health === "unknown" ? "–" : leader,
              Fee: formatFee(ledger),
              Balances: formatCompact(totals?.liabilities),
              Reserves: formatCompact(totals?.reserves),
              Headroom: leader < 0 ? "–" : formatCompact(Number(ledger.headroom)),
            };
            return (
              <tr key={id} class={id === selected.id ? "selected" : ""}>
                <td>
                  <button
                    type="button"
                    class="link"
                    aria-label={`Select ledger ${id}`}
                    onClick={() => onSelect(id)}
                  >
                    Ledger {id}
                  </button>
                </td>
                <td>
                  <span class={`status ${health}`}>{health}</span>
                </td>
                {Object.entries(cells).map(([label, value]) => (
                  <td key={label} class="number" data-label={label}>
                    {value}
                  </td>
                ))}
                <td data-label="In use">
                  {percentUsed !== undefined && (
                    <>
                      <progress
                        class={percentUsed >= 95 ? "degraded" : "serving"}
                        max={100}
                        value={percentUsed}
                      />
                      {percentUsed}%
                    </>
                  )}
                </td>
              </tr>
            );
          })}
        </tbody>
      </table>
      {(ledgers.length > PAGE_ROWS || filter) && (
        <p class="controls">
          <input
            type="search"
            aria-label="Ledger number or health"
            placeholder="Number or health"
            defaultValue={filter}
            onInput={(event) =>
              updateView({ filter: event.currentTarget.value }, { replace: true })
            }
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
