// GET /v1/overview, as docs/openapi.json specifies it. 64-bit integers are decimal strings.
import type { EpochRecord_State, Verdict } from "@tarnwell/sdk";
import { useEffect, useState } from "preact/hooks";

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

/** Polls the chain's height, and fetches the overview once per block. */
export function useOverview(): { overview?: Overview; isConnected: boolean } {
  const [overview, setOverview] = useState<Overview>();
  const [isConnected, setConnected] = useState(true);
  useEffect(() => {
    let current: Overview | undefined;
    async function fetchJson(path: string) {
      const response = await fetch(path, { signal: AbortSignal.timeout(10_000) });
      if (!response.ok) throw new Error(`path=${path} answered status=${response.status}`);
      return response.json();
    }
    async function pollChain() {
      try {
        if (
          !current ||
          (await fetchJson("/health")).chain_height !== current.summary.chain_height
        ) {
          current = await fetchJson("/v1/overview");
          setOverview(current);
        }
        setConnected(true);
      } catch {
        setConnected(false);
      }
      setTimeout(pollChain, Math.min(1000, (current?.block_interval_ms ?? 2000) / 2));
    }
    pollChain();
  }, []);
  return { overview, isConnected };
}
