import { HttpTransport, isAllowedNodeUrl } from "@tarnwell/sdk";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import type { LedgerSummary, OperatorSummary, Overview, Timeline } from "../overview.js";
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
const MAX_METRICS_CHARACTERS = 1 << 20;
const MAX_TRAFFIC_POINTS = 300;
/** A longer pause between polls, such as in a hidden tab, is a gap in the plots. */
const MAX_POLL_GAP_SECONDS = 5;
const NO_TRAFFIC_DATA: Traffic = { requestsPerSecond: null, p50Ms: null, p99Ms: null };

interface NodeState {
  previous?: NodeSample;
  latest?: NodeSample;
  isInFlight?: boolean;
  isUnreachable?: boolean;
}

function isCausedByAbsence({ events }: Timeline): boolean {
  return events.some(({ kind, verdict }) => kind === "lottery" && verdict === "unresponsive");
}

/**
 * Polls the ledgers' participants in turn at a fixed total rate, whatever their number. An operator
 * that is replaced because it is down stays among them.
 */
export class NodePoller {
  traffic: (Traffic & { timeSeconds: number })[] = [];
  readonly #nodes = new Map<number, NodeState>();
  readonly #transport = new HttpTransport(
    fetch.bind(globalThis),
    FETCH_TIMEOUT_MS,
    MAX_METRICS_CHARACTERS,
  );
  #nextIndex = 0;

  constructor(private readonly chainUrl: string) {}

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
  pollNodes({
    operators: registered,
    ledgers,
    history,
  }: Pick<Overview, "operators" | "ledgers" | "history">): void {
    // Registering needs no stake, so anyone could otherwise choose a URL that every visitor requests.
    const participants = new Set([
      ...ledgers.flatMap(({ operator, members }) => [operator, ...members]),
      ...history.takeovers.filter(isCausedByAbsence).map(({ operator }) => operator),
    ]);
    const operators = registered.filter(
      ({ id, convicted, api_url }) =>
        (participants.has(id) || this.isUnreachable(id)) &&
        !convicted &&
        isAllowedNodeUrl(api_url, this.chainUrl),
    );
    const polledIds = new Set(operators.map(({ id }) => id));
    for (const id of this.#nodes.keys()) if (!polledIds.has(id)) this.#nodes.delete(id);
    this.#appendTraffic(operators.length);
    const rate =
      this.#nextIndex < 2 * operators.length ? INITIAL_NODES_PER_SECOND : NODES_PER_SECOND;
    for (let count = 0; count < Math.min(rate, operators.length); count++) {
      const operator = operators[this.#nextIndex++ % operators.length];
      if (operator) this.#pollNode(operator);
    }
  }

  #appendTraffic(nodeCount: number): void {
    const timeSeconds = Date.now() / 1000;
    const lastPoint = this.traffic.at(-1);
    if (lastPoint && timeSeconds - lastPoint.timeSeconds > MAX_POLL_GAP_SECONDS) {
      this.#nodes.clear();
      this.#nextIndex = 0;
    }
    const states = [...this.#nodes.values()];
    const intervals = states.flatMap(({ previous, latest }): [NodeSample, NodeSample][] =>
      previous && latest ? [[previous, latest]] : [],
    );
    // Before every node has two samples, the sum would understate the rate.
    const isComplete =
      intervals.length > 0 &&
      states.length >= nodeCount &&
      states.every((state) => state.previous || state.isUnreachable);
    this.traffic = [
      ...this.traffic.slice(1 - MAX_TRAFFIC_POINTS),
      { ...(isComplete ? computeTraffic(intervals) : NO_TRAFFIC_DATA), timeSeconds },
    ];
  }

  async #pollNode({ id, api_url }: OperatorSummary): Promise<void> {
    const state = this.#nodes.get(id) ?? {};
    if (state.isInFlight) return;
    this.#nodes.set(id, { ...state, isInFlight: true });
    try {
      const text = await this.#transport.fetchText(`${api_url}/metrics`);
      const latest = parseMetrics(text, performance.now());
      this.#nodes.set(id, { previous: state.latest, latest, isUnreachable: false });
    } catch {
      this.#nodes.set(id, { isUnreachable: true });
    }
  }
}

export function useNodePoller(overview: Overview): NodePoller {
  const poller = useMemo(() => new NodePoller(location.origin), []);
  const newestOverview = useRef(overview);
  newestOverview.current = overview;
  const [, setTickCount] = useState(0);
  useEffect(() => {
    const runTick = () => {
      if (document.hidden) return;
      poller.pollNodes(newestOverview.current);
      setTickCount((count) => count + 1);
    };
    runTick();
    const timer = setInterval(runTick, 1000);
    return () => clearInterval(timer);
  }, [poller]);
  return poller;
}
