import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";

const DEFINITIONS = {
  ledger: "One of the network's account books. Every wallet is on one ledger.",
  operator: "The company or person who runs a ledger, earns its fees and has put up its stake.",
  leader:
    "The node that puts the ledger's payments in order right now. It is normally the operator's. If it stops, a member takes over.",
  quorum:
    "The other operators that keep a copy of the ledger. They are its members, and a majority of them must sign every change.",
  health:
    "Serving: payments complete. Degraded: a member is not voting, or new payments wait because most members lack some history. Stalled: all payments wait.",
  epoch: "A period with the same operator and members. The number rises when either changes.",
  block: "The chain is the shared record of who runs each ledger. It grows by one block at a time.",
  queue: "Transactions that wait for room in a block. Payments between wallets need none.",
  fee: "What the sender pays to the operator for each payment.",
  stake: "The operator's deposit, which it loses if it cheats or abandons the ledger.",
  vault: "The ledger's money that the chain holds.",
  certificate: "The members' signatures on a change to the ledger. This browser has checked them.",
  reserves: "All money that backs the ledger: its vault, plus what other ledgers owe it.",
  balances: "The sum of all wallets on the ledger.",
  outbound:
    "Money that has left a wallet here for another ledger, until that ledger acknowledges it.",
  headroom: "Reserves that no balance needs. The ledger can receive payments up to this amount.",
  pool: "What other ledgers owe this one, or if negative what it owes them, until they settle on the chain.",
  takeover:
    "A change of operator. The members hold a lottery when an operator cheats, resigns or stays away.",
  latency:
    "How long a node takes to save or refuse a request. Half take less than p50, and 99 of 100 less than p99.",
  "block space":
    "Takeovers change an operator, rotations change members, and anchors settle what ledgers owe each other.",
} as const;

export type TermName = keyof typeof DEFINITIONS;

/** A label that shows its definition on a click or key press. A tooltip would need a mouse. */
export function Term({ name, children }: { name: TermName; children: ComponentChildren }) {
  const [isExpanded, setExpanded] = useState(false);
  return (
    <>
      <button
        type="button"
        class="term"
        title={DEFINITIONS[name]}
        aria-expanded={isExpanded}
        onClick={() => setExpanded(!isExpanded)}
      >
        {children}
      </button>
      {isExpanded && <span class="definition">{DEFINITIONS[name]}</span>}
    </>
  );
}
