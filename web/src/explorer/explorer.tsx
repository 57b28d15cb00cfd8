import type { NetworkClient } from "@tarnwell/sdk";
import { useMemo, useState } from "preact/hooks";
import { formatCompact, formatExact } from "../formatting.js";
import type { Overview } from "../overview.js";
import { LedgerDetails } from "./ledger-details.js";
import { getLedgerStatus, isServing } from "./ledger-status.js";
import { LedgerTable } from "./ledger-table.js";
import { NetworkMap } from "./network-map.js";
import { useNodePoller } from "./node-poller.js";
import { Plot } from "./plot.js";
import { Takeovers } from "./takeovers.js";

const COLORS = {
  green: "#12805c",
  blue: "#2970ff",
  orange: "#dc6803",
  red: "#d92d20",
  gray: "#98a2b3",
};

export function Explorer({ overview, client }: { overview: Overview; client: NetworkClient }) {
  const { summary, ledgers, operators, history } = overview;
  const poller = useNodePoller(overview);
  const [selectedId, setSelectedId] = useState<number>();
  // Until the user selects a ledger, the selection follows the newest takeover.
  const selected = ledgers[selectedId ?? history.takeovers.at(-1)?.ledger ?? 0];
  const takeovers = useMemo(() => <Takeovers takeovers={history.takeovers} />, [history]);
  if (!selected) return <p class="muted">This network has no ledger yet.</p>;

  const { traffic } = poller;
  const times = traffic.map((point) => point.timeSeconds);
  const servingCount = ledgers.filter((ledger) =>
    isServing(getLedgerStatus(ledger, poller)),
  ).length;
  const figures = {
    "Block height": formatExact(summary.chain_height),
    "Ledgers serving": `${servingCount} of ${ledgers.length}`,
    Operators: operators.length,
    "Requests per second": formatCompact(traffic.at(-1)?.requestsPerSecond),
    "Queued for a block": summary.mempool_size,
  };
  const selection = { poller, selected, onSelect: setSelectedId };
  return (
    <div class="explorer">
      <dl class="figures">
        {Object.entries(figures).map(([label, value]) => (
          <div key={label}>
            <dt>{label}</dt>
            <dd>{value}</dd>
          </div>
        ))}
      </dl>
      <section id="map">
        <h2>
          Ledgers and quorums{" "}
          <small>one circle per operator; lines lead to the members of ledger {selected.id}</small>
        </h2>
        <NetworkMap overview={overview} {...selection} />
      </section>
      <LedgerDetails
        key={selected.id}
        ledger={selected}
        status={getLedgerStatus(selected, poller)}
        client={client}
      />
      {takeovers}
      <section class="chart">
        <h2>
          Throughput <small>per second</small>
        </h2>
        <Plot
          xValues={times}
          series={[
            {
              label: "saved wallet requests",
              color: COLORS.green,
              values: traffic.map((point) => point.requestsPerSecond),
            },
          ]}
        />
      </section>
      <section class="chart">
        <h2>
          Latency <small>ms to save or refuse a request</small>
        </h2>
        <Plot
          xValues={times}
          isLogarithmic
          series={[
            { label: "p50", color: COLORS.blue, values: traffic.map((point) => point.p50Ms) },
            { label: "p99", color: COLORS.orange, values: traffic.map((point) => point.p99Ms) },
          ]}
        />
      </section>
      <section class="chart">
        <h2>
          Block space <small>transactions of {summary.block_capacity} per block</small>
        </h2>
        <Plot
          xValues={history.blocks.map((block) => Number(block.height))}
          barCapacity={summary.block_capacity}
          series={(
            [
              ["others", COLORS.gray],
              ["anchors", COLORS.green],
              ["rotations", COLORS.blue],
              ["takeovers", COLORS.red],
            ] as const
          ).map(([label, color]) => ({
            label,
            color,
            values: history.blocks.map((block) => block[label]),
          }))}
        />
      </section>
      <LedgerTable ledgers={ledgers} {...selection} />
    </div>
  );
}
