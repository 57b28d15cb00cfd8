import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { LedgerSummary, OperatorSummary, Overview } from "../overview.js";
import {
  computeTraffic,
  type LedgerTotals,
  type NodeSample,
  parseMetrics,
  type Traffic,
} from "./node-metrics.js";

const NODES_PER_SECOND = 40;
/** Until every node has been polled twice, which the first traffic point needs. */
const INITIAL_NODES_PER_SECOND = 100;
const FETCH_TIMEOUT_MS = 3000;
const MAX_TRAFFIC_POINTS = 300;

interface NodeState {
  previous?: NodeSample;
  latest?: NodeSample;
  isInFlight?: boolean;
  isUnreachable?: boolean;
}

/** Polls the nodes in turn at a fixed total rate, whatever the size of the network. */
export class NodePoller {
  traffic: (Traffic & { timeSeconds: number })[] = [];
  readonly #nodes = new Map<number, NodeState>();
  #nextIndex = 0;

  isUnreachable(operator: number): boolean {
    return this.#nodes.get(operator)?.isUnreachable ?? false;
  }

  /** Prefers the operator's report, and falls back to a member's. */
  findTotals({ id, operator, members }: LedgerSummary): LedgerTotals | undefined {
    return [operator, ...members]
      .map((node) => this.#nodes.get(node)?.latest?.ledgers.get(id))
      .find(Boolean);
  }

  /** Call it once per second. */
  pollNodes(operators: OperatorSummary[]): void {
    const states = [...this.#nodes.values()];
    // Before every node has two samples, the sum would understate the rate.
    if (
      states.length >= operators.length &&
      states.every((state) => state.previous || state.isUnreachable !== false)
    ) {
      const intervals = states.flatMap(({ previous, latest }): [NodeSample, NodeSample][] =>
        previous && latest ? [[previous, latest]] : [],
      );
      if (intervals.length > 0) {
        this.traffic = [
          ...this.traffic.slice(1 - MAX_TRAFFIC_POINTS),
          { ...computeTraffic(intervals), timeSeconds: Date.now() / 1000 },
        ];
      }
    }
    const rate =
      this.#nextIndex < 2 * operators.length ? INITIAL_NODES_PER_SECOND : NODES_PER_SECOND;
    for (let count = 0; count < Math.min(rate, operators.length); count++) {
      const operator = operators[this.#nextIndex++ % operators.length];
      if (operator) this.#pollNode(operator);
    }
  }

  async #pollNode({ id, api_url }: OperatorSummary): Promise<void> {
    const state = this.#nodes.get(id) ?? {};
    if (state.isInFlight) return;
    this.#nodes.set(id, { ...state, isInFlight: true });
    try {
      const response = await fetch(`${api_url}/metrics`, {
        signal: AbortSignal.timeout(FETCH_TIMEOUT_MS),
        redirect: "error",
      });
      if (!response.ok) throw new Error(`status=${response.status}`);
      const latest = parseMetrics(await response.text(), performance.now());
      this.#nodes.set(id, { previous: state.latest, latest, isUnreachable: false });
    } catch {
      this.#nodes.set(id, { isUnreachable: true });
    }
  }
}

export function useNodePoller(overview: Overview): NodePoller {
  const poller = useMemo(() => new NodePoller(), []);
  const operators = useRef(overview.operators);
  operators.current = overview.operators;
  const [, setTickCount] = useState(0);
  useEffect(() => {
    const runTick = () => {
      if (document.hidden) return;
      poller.pollNodes(operators.current);
      setTickCount((count) => count + 1);
    };
    runTick();
    const timer = setInterval(runTick, 1000);
    return () => clearInterval(timer);
  }, [poller]);
  return poller;
}
