import type { Header, NetworkClient } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { formatExact } from "../formatting.js";
import type { LedgerSummary } from "../overview.js";
import type { Status } from "./ledger-status.js";

const HEAD_POLL_INTERVAL_MS = 2000;

/** Give it the ledger's id as its key, so that no header of another ledger is shown. */
export function LedgerDetails({
  ledger,
  status,
  client,
}: {
  ledger: LedgerSummary;
  status: Status;
  client: NetworkClient;
}) {
  const [header, setHeader] = useState<Header>();
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    async function pollHead() {
      // The last verified header stays on display while the ledger does not answer.
      if (!document.hidden) await client.getHead(ledger.id, { signal }).then(setHeader, () => {});
      if (!signal.aborted) setTimeout(pollHead, HEAD_POLL_INTERVAL_MS);
    }
    pollHead();
    return () => controller.abort();
  }, [client, ledger.id]);
  const totals = header?.totals;
  const formatRows = (rows: Record<string, string | bigint | undefined>) =>
    Object.entries(rows).map(([label, value]) => (
      <div key={label}>
        <dt>{label}</dt>
        <dd>{typeof value === "bigint" ? formatExact(value) : (value ?? "–")}</dd>
      </div>
    ));
  return (
    <section id="ledger-details">
      <h2>
        Ledger {ledger.id} <span class={`status ${status}`}>{status}</span>
      </h2>
      <dl>
        {formatRows({
          Epoch: `${ledger.epoch}`,
          Operator: `${ledger.operator}`,
          Quorum: ledger.members.join(", "),
          Fee: BigInt(ledger.fee),
          Stake: BigInt(ledger.stake),
          "Vault on the chain": BigInt(ledger.vault_balance),
        })}
      </dl>
      <h3>
        {header
          ? `Update ${formatExact(header.height)}, certificate verified`
          : "Waiting for a certificate"}
      </h3>
      <dl>
        {formatRows({
          Reserves: totals?.reserves,
          Balances: totals?.balances,
          "Pending outbound": totals?.pendingOutbound,
          Headroom: totals && totals.reserves - totals.balances - totals.pendingOutbound,
          "Receivable from the pool": totals?.netPosition,
        })}
      </dl>
    </section>
  );
}
