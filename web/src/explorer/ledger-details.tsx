import type { Header, NetworkClient } from "@tarnwell/sdk";
import { useEffect, useRef, useState } from "preact/hooks";
import { Age } from "../age.js";
import { formatExact, formatFee } from "../formatting.js";
import type { LedgerSummary } from "../overview.js";
import { Term, type TermName } from "../terms.js";
import { type BlockedLedger, describeWait, needsAdministrator } from "./blocked-ledgers.js";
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
  blocked,
  client,
  chainHeight,
}: {
  ledger: LedgerSummary;
  blocked?: BlockedLedger;
  chainHeight: bigint;
  client: NetworkClient;
}) {
  const [head, setHead] = useState<{ header: Header; currentAtMs: number }>();
  const newestChainHeight = useRef(chainHeight);
  newestChainHeight.current = chainHeight;
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    let hasHead = false;
    /** A cut-off node still answers with its last header, which is current only in its own block. */
    async function fetchHead() {
      const minChainHeight = newestChainHeight.current;
      const header = await client.getHead(ledger.id, {
        signal,
        ...(hasHead && { minChainHeight }),
      });
      hasHead = true;
      const blockCount = Math.max(0, Number(minChainHeight - header.chainHeight));
      setHead({ header, currentAtMs: Date.now() - blockCount * client.network.blockIntervalMs });
    }
    async function pollHead() {
      // The last verified header stays on display, with its age, while the ledger does not answer.
      if (!document.hidden) await fetchHead().catch(() => {});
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
      {blocked && (
        <p id="wait" class="notice">
          {describeWait(blocked)}
        </p>
      )}
      {isKnown &&
        !(blocked && needsAdministrator(blocked)) &&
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
          ["fee", "Fee", formatFee(ledger)],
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
              <Age sinceMs={head.currentAtMs} staleAfterMs={3 * HEAD_POLL_INTERVAL_MS} />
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
