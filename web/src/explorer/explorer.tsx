import type { NetworkClient } from "@tarnwell/sdk";
import { useEffect, useMemo } from "preact/hooks";
import { formatCompact, formatExact } from "../formatting.js";
import { updateView } from "../location.js";
import type { Overview } from "../overview.js";
import { Term, type TermName } from "../terms.js";
import { needsAdministrator, useBlockedLedgers } from "./blocked-ledgers.js";
import { LedgerDetails } from "./ledger-details.js";
import { LedgerTable } from "./ledger-table.js";
import { Lookup } from "./lookup.js";
import { NetworkMap } from "./network-map.js";
import { useNodePoller } from "./node-poller.js";
import { describeOutages } from "./outages.js";
import { Plot } from "./plot.js";
import { Takeovers } from "./takeovers.js";

const COLORS = {
  green: "#12805c",
  blue: "#2970ff",
  orange: "#dc6803",
  red: "#d92d20",
  gray: "#98a2b3",
};

interface Props {
  overview: Overview;
  client: NetworkClient;
  parameters: URLSearchParams;
}

/** The panel may be off screen, so it takes the focus, which scrolls to it. */
function focusLedgerDetails(): void {
  document.getElementById("ledger-details")?.focus();
}

function selectLedger(ledger: number): void {
  updateView({ ledger: `${ledger}` });
  focusLedgerDetails();
}

export function Explorer({ overview, client, parameters }: Props) {
  const { summary, ledgers, operators, history } = overview;
  const poller = useNodePoller(overview);
  const requestedId = parameters.get("ledger");
  const requested = ledgers.find(({ id }) => `${id}` === requestedId);
  // Until the user selects a ledger, the selection follows the newest takeover.
  const selected = requested ?? ledgers[history.takeovers.at(-1)?.ledger ?? 0];
  const blockedLedgers = useBlockedLedgers(ledgers);
  const administratorLedgerIds = blockedLedgers.filter(needsAdministrator).map(({ id }) => id);
  const takeovers = useMemo(
    () => <Takeovers takeovers={history.takeovers} blockedLedgers={blockedLedgers} />,
    [history, JSON.stringify(blockedLedgers)],
  );
  useEffect(() => {
    if (requested) focusLedgerDetails();
  }, [requested?.id]);
  if (!selected) return <p class="muted">This network has no ledger yet.</p>;

  const { traffic } = poller;
  const times = traffic.map((point) => point.timeSeconds);
  const payingCount = ledgers.filter(({ health }) => health !== "stalled").length;
  const figures: [label: string, value: string | number, term?: TermName][] = [
    ["Newest block", formatExact(summary.chain_height), "block"],
    [
      "Ledgers paying",
      selected.health === "unknown" ? "–" : `${payingCount} of ${ledgers.length}`,
      "ledger",
    ],
    ["Operators", operators.length, "operator"],
    ["Requests per second", formatCompact(traffic.at(-1)?.requestsPerSecond)],
    ["Queued for a block", summary.mempool_size, "queue"],
  ];
  const selection = { poller, selected, onSelect: selectLedger };
  const outages = describeOutages(
    ledgers,
    operators.map(({ id }) => id).filter((id) => poller.isUnreachable(id)),
    administratorLedgerIds,
  );
  return (
    <div class="explorer">
      {outages.length > 0 && (
        <p id="outages" class="notice wide" role="status">
          <b>{outages[0]}</b> {outages.slice(1).join(" ")}
        </p>
      )}
      <dl class="figures">
        {figures.map(([label, value, term]) => (
          <div key={label}>
            <dt>{term ? <Term name={term}>{label}</Term> : label}</dt>
            <dd>{value}</dd>
          </div>
        ))}
      </dl>
      <Lookup client={client} ledgerCount={ledgers.length} onSelect={selectLedger} />
      {requestedId !== null && !requested && (
        <p class="notice wide" role="alert">
          The link names a ledger that this network does not have.
        </p>
      )}
      <section id="map">
        <h2>
          Operators and <Term name="quorum">quorums</Term>
        </h2>
        <p class="muted">
          Each circle is an operator. The dark lines go from the leader of ledger {selected.id} to
          its members. A dotted word explains itself when you select it.
        </p>
        <NetworkMap overview={overview} {...selection} />
      </section>
      <section id="ledger-details" tabIndex={-1}>
        <LedgerDetails
          key={selected.id}
          ledger={selected}
          blocked={blockedLedgers.find(({ id }) => id === selected.id)}
          client={client}
          chainHeight={BigInt(summary.chain_height)}
        />
      </section>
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
          <Term name="latency">Latency</Term> <small>in milliseconds</small>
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
          <Term name="block space">Block space</Term>{" "}
          <small>transactions of {summary.block_capacity} per block</small>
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
      <LedgerTable ledgers={ledgers} filter={parameters.get("filter") ?? ""} {...selection} />
    </div>
  );
}
