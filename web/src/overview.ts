// GET /v1/overview, as docs/openapi.json specifies it. 64-bit integers are decimal strings.
import type { EpochRecord_State, Verdict } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";

/** Most urgent first. Each is also a CSS class. */
export const HEALTH_VALUES = ["stalled", "degraded", "unknown", "serving"] as const;
export type Health = (typeof HEALTH_VALUES)[number];

export interface OperatorSummary {
  id: number;
  api_url: string;
  convicted: boolean;
}

export interface LedgerSummary {
  id: number;
  epoch: number;
  state: EpochRecord_State;
  rotating: boolean;
  operator: number;
  members: number[];
  fee: string;
  stake: string;
  vault_balance: string;
  /** The page sets unknown while the chain does not answer. */
  health: Health;
  /** An operator id, or -1. */
  leader: number;
  voting_member_count: number;
  headroom: string;
  /** An announced fee, and the height of its first block. */
  next_fee?: { fee: string; effective_at: string };
}

export interface BlockUsage {
  height: string;
  takeovers: number;
  rotations: number;
  anchors: number;
  others: number;
}

export interface TakeoverEvent {
  kind:
    | "equivocation"
    | "invalid_update"
    | "reports"
    | "lottery"
    | "winner"
    | "stake_seized"
    | "stake_forfeited"
    | "stake_awarded"
    | "stake_returned";
  height: string;
  timestamp_ms: string;
  operators: number[];
  verdict?: Verdict;
  amount: string;
}

export interface Timeline {
  ledger: number;
  epoch: number;
  operator: number;
  events: TakeoverEvent[];
}

export interface Overview {
  network_id: string;
  chain_key: string;
  block_interval_ms: number;
  summary: { chain_height: string; block_capacity: number; mempool_size: number };
  operators: OperatorSummary[];
  ledgers: LedgerSummary[];
  history: { blocks: BlockUsage[]; takeovers: Timeline[] };
}

export interface OverviewState {
  overview?: Overview;
  isConnected: boolean;
  /** The Date.now() of the chain's last answer. */
  answeredAtMs?: number;
}

/** Health changes between blocks, and nodes report it this often. */
const MAX_POLL_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 5000;

export function useOverview(): OverviewState {
  const [state, setState] = useState<OverviewState>({ isConnected: true });
  useEffect(() => {
    let pollIntervalMs = MAX_POLL_INTERVAL_MS;
    async function pollChain() {
      try {
        const signal = AbortSignal.timeout(FETCH_TIMEOUT_MS);
        const response = await fetch("/v1/overview", { signal });
        if (!response.ok) throw new Error(`overview has status=${response.status}`);
        const overview: Overview = await response.json();
        pollIntervalMs = Math.min(MAX_POLL_INTERVAL_MS, overview.block_interval_ms / 2);
        setState({ overview, isConnected: true, answeredAtMs: Date.now() });
      } catch {
        setState(({ overview, answeredAtMs }) => ({
          overview: overview && {
            ...overview,
            ledgers: overview.ledgers.map((ledger) => ({ ...ledger, health: "unknown" })),
          },
          isConnected: false,
          answeredAtMs,
        }));
      }
      setTimeout(pollChain, pollIntervalMs);
    }
    pollChain();
  }, []);
  return state;
}
