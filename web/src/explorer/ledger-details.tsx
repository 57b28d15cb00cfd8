import type { Header, NetworkClient } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";
import { Age } from "../age.js";
import { formatExact } from "../formatting.js";
import type { LedgerSummary } from "../overview.js";
import { Term, type TermName } from "../terms.js";
import { describeChanges } from "./ledger-changes.js";

const HEAD_POLL_INTERVAL_MS = 2000;

type Row = [term: TermName, label: string, value: string | number | bigint | undefined];

function Rows({ rows }: { rows: Row[] }) {
  return (
    <dl class="rows">
      {rows.map(([term, label, value]) => (
        <div key={label}>
          <dt>
            <Term name={term}>{label}</Term>
          </dt>
          <dd>{typeof value === "bigint" ? formatExact(value) : (value ?? "–")}</dd>
        </div>
      ))}
    </dl>
  );
}

/** Give it the ledger's id as its key, so that no header of another ledger is shown. */
export function LedgerDetails({
  ledger,
  client,
}: {
  ledger: LedgerSummary;
  client: NetworkClient;
}) {
  const [head, setHead] = useState<{ header: Header; receivedAtMs: number }>();
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    async function pollHead() {
      if (!document.hidden) {
        // The last verified header stays on display, with its age, while the ledger does not answer.
        await client.getHead(ledger.id, { signal }).then(
          (header) => setHead({ header, receivedAtMs: Date.now() }),
          () => {},
        );
      }
      if (!signal.aborted) setTimeout(pollHead, HEAD_POLL_INTERVAL_MS);
    }
    pollHead();
    return () => controller.abort();
  }, [client, ledger.id]);
  const { id, health, leader, members } = ledger;
  const totals = head?.header.totals;
  const route = client.chain.getCachedRoute(id, HEAD_POLL_INTERVAL_MS);
  const isKnown = health !== "unknown";
  return (
    <>
      <h2>
        Ledger {id}{" "}
        <span class={`status ${health}`}>
          <Term name="health">{health}</Term>
        </span>
      </h2>
      {isKnown &&
        route?.ledger.currentEpoch === ledger.epoch &&
        describeChanges(route).map((sentence) => (
          <p key={sentence} class="notice">
            {sentence}
          </p>
        ))}
      <Rows
        rows={[
          ["operator", "Operator", ledger.operator],
          ["leader", "Leader", isKnown && leader >= 0 ? leader : undefined],
          ["quorum", "Members", members.join(", ")],
          [
            "quorum",
            "Members voting",
            isKnown ? `${ledger.voting_member_count} of ${members.length}` : undefined,
          ],
          ["epoch", "Epoch", ledger.epoch],
          ["fee", "Fee", BigInt(ledger.fee)],
          ["stake", "Stake", BigInt(ledger.stake)],
          ["vault", "Vault", BigInt(ledger.vault_balance)],
        ]}
      />
      <h3>
        {head ? (
          <>
            Update {formatExact(head.header.height)}{" "}
            <small>
              <Term name="certificate">certificate verified</Term>{" "}
              <Age sinceMs={head.receivedAtMs} staleAfterMs={3 * HEAD_POLL_INTERVAL_MS} />
            </small>
          </>
        ) : (
          "Waiting for the ledger"
        )}
      </h3>
      <Rows
        rows={[
          ["reserves", "Reserves", totals?.reserves],
          ["balances", "Balances", totals?.balances],
          ["outbound", "On its way out", totals?.pendingOutbound],
          [
            "headroom",
            "Headroom",
            totals && totals.reserves - totals.balances - totals.pendingOutbound,
          ],
          ["pool", "Owed by other ledgers", totals?.netPosition],
        ]}
      />
    </>
  );
}
