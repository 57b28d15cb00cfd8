// GET /v1/blocked-ledgers, which has what `tarnwell chain status` prints.
import { useEffect, useState } from "preact/hooks";
import { formatExact } from "../formatting.js";
import type { LedgerSummary } from "../overview.js";

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 5000;

export interface BlockedLedger {
  id: number;
  epoch: number;
  members: number[];
  frozen_at: string;
  unreachable_members: number[];
  stalled_members: number[];
  missing_members: number[];
  recovered_members: number[];
  lost_members: number[];
  is_endorsed: boolean;
  unreachable_witnesses: number[];
  silent_witnesses: number[];
  witness_shortfall: number;
  missing_base_height: string;
  is_recovering: boolean;
  awaited_nodes: number[];
  has_fork: boolean;
}

function isWaiting({ health, state }: LedgerSummary): boolean {
  return health === "stalled" || (health !== "unknown" && state === "frozen");
}

/** Polls only while a ledger waits. Returns nothing that the overview has outdated. */
export function useBlockedLedgers(ledgers: LedgerSummary[]): BlockedLedger[] {
  const [blocked, setBlocked] = useState<BlockedLedger[]>([]);
  const hasWaitingLedger = ledgers.some(isWaiting);
  useEffect(() => {
    let isStopped = !hasWaitingLedger;
    async function pollChain() {
      if (isStopped) return;
      const signal = AbortSignal.timeout(FETCH_TIMEOUT_MS);
      const status = await fetch("/v1/blocked-ledgers", { signal })
        .then((response) => (response.ok ? response.json() : undefined))
        .catch(() => undefined);
      if (!isStopped) setBlocked(status?.ledgers ?? []);
      setTimeout(pollChain, POLL_INTERVAL_MS);
    }
    setBlocked([]);
    pollChain();
    return () => {
      isStopped = true;
    };
  }, [hasWaitingLedger]);
  return blocked.filter(({ id, epoch }) => {
    const ledger = ledgers[id];
    return ledger?.epoch === epoch && isWaiting(ledger);
  });
}

/** Whether no node's return can end the wait (docs/protocol-freeze.md, "What a freeze waits for"). */
export function needsAdministrator(ledger: BlockedLedger): boolean {
  const { members, recovered_members: recovered, lost_members: lost } = ledger;
  if (ledger.is_endorsed) return false;
  if (ledger.is_recovering) return ledger.has_fork;
  return recovered.length > 0 && 2 * (recovered.length + lost.length) >= members.length;
}

export function awaitsNodes(ledger: BlockedLedger): boolean {
  if (ledger.is_recovering) return ledger.awaited_nodes.length > 0;
  return !ledger.is_endorsed && ledger.missing_members.length + ledger.recovered_members.length > 0;
}

function formatClause(text: string, operators: number[]): string | false {
  return operators.length > 0 && `${text}: ${operators.join(", ")}.`;
}

function describeSelection(ledger: BlockedLedger): (string | false)[] {
  const recovered = formatClause("Members that lost their data", ledger.recovered_members);
  if (ledger.is_endorsed) return ["Its last change is agreed, and it waits for its next members."];
  if (ledger.is_recovering) {
    return [
      recovered,
      ledger.has_fork
        ? "Its next members hold conflicting changes, and the administrator must choose one."
        : "Its next members are selecting its last change.",
      formatClause("Operators that they wait for", ledger.awaited_nodes),
    ];
  }
  const witnesses = [...ledger.unreachable_witnesses, ...ledger.silent_witnesses];
  return [
    recovered,
    formatClause("Members that have not reported", ledger.missing_members),
    ledger.witness_shortfall > 0 &&
      formatClause(
        `It needs an answer from ${ledger.witness_shortfall} of these witnesses`,
        witnesses,
      ),
  ];
}

/** Returns sentences about whom the ledger waits for. */
export function describeWait(ledger: BlockedLedger): string {
  const isFrozen = ledger.frozen_at !== "0";
  const lacksBase = ledger.missing_base_height !== "0";
  return [
    isFrozen
      ? `The ledger is frozen since block ${formatExact(ledger.frozen_at)}.`
      : "The ledger is stalled.",
    formatClause("Members that do not answer", ledger.unreachable_members),
    formatClause("Members that answer, but do not serve it", ledger.stalled_members),
    formatClause("Members that are declared lost", ledger.lost_members),
    ...describeSelection(ledger),
    lacksBase && "Most members lack the change that it continues from.",
    needsAdministrator(ledger)
      ? "Payments wait until the network's administrator acts."
      : (awaitsNodes(ledger) || lacksBase) &&
        "If that lasts, the network's administrator must end the wait.",
  ]
    .filter(Boolean)
    .join(" ");
}
