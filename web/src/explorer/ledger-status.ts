import type { LedgerSummary } from "../overview.js";
import type { NodePoller } from "./node-poller.js";

/** Most urgent first. Each is also a CSS class. */
export const STATUSES = ["frozen", "unreachable", "rotating", "forming", "active"] as const;
export type Status = (typeof STATUSES)[number];

export function getLedgerStatus(ledger: LedgerSummary, poller: NodePoller): Status {
  if (ledger.state === "frozen" || ledger.state === "forming") return ledger.state;
  if (poller.isUnreachable(ledger.operator)) return "unreachable";
  return ledger.rotating ? "rotating" : "active";
}

export function isServing(status: Status): boolean {
  return status === "active" || status === "rotating";
}
