import type { BatchSender } from "./batch-sender.js";
import type { ChainClient } from "./chain-client.js";
import { DeferredTransfers } from "./deferred-transfers.js";
import { hasProblemCode, TimeoutError, VerificationError } from "./errors.js";
import { LeaderTracker } from "./leader-tracker.js";
import { LookupHistory } from "./lookup-history.js";
import { listParticipants } from "./route-updates.js";
import type { Call, ChainFact_Route } from "./schema.generated.js";
import { addAbortCallback } from "./timeouts.js";

/** Per call kind. Escalation multiplies the load by the quorum size. */
const MAX_ESCALATED_CALLS = 64;

/** The participants of one ledger that may be contacted, and the state that its calls share. */
export class LedgerRouter {
  readonly lookupHistory: LookupHistory;
  readonly tracker = new LeaderTracker();
  readonly deferredTransfers = new DeferredTransfers();
  /** By operator id, for the current and the pending epoch. */
  nodes = new Map<number, BatchSender>();
  #route?: ChainFact_Route;
  readonly #escalatedCallCounts = new Map<Call["kind"], number>();

  constructor(
    readonly ledger: number,
    readonly chain: ChainClient,
    /** Returns undefined for a URL that must not be contacted. */
    private readonly findSender: (apiUrl: string) => BatchSender | undefined,
    /** Called when a node answers expiry_too_far for a read credential. */
    readonly onCredentialRefused: () => void,
  ) {
    this.lookupHistory = new LookupHistory(chain.network.blockIntervalMs);
  }

  /** Returns the cached route, and refreshes it in the background if it is older than maxAgeMs. */
  findRoute(maxAgeMs?: number): ChainFact_Route | undefined {
    const route = this.chain.getCachedRoute(this.ledger, maxAgeMs);
    if (!route || route === this.#route) return route;
    this.#route = route;
    this.nodes = new Map();
    for (const { id, apiUrl } of listParticipants(route)) {
      const sender = this.findSender(apiUrl);
      if (sender) this.nodes.set(id, sender);
    }
    const current = route.epochs.find(({ epoch }) => epoch === route.ledger.currentEpoch);
    this.tracker.setParticipants([...this.nodes.keys()], current?.operator ?? -1);
    return route;
  }

  /** Like findRoute, but asks the chain until there is a route or `signal` aborts. */
  async waitForRoute(signal: AbortSignal, maxAgeMs?: number): Promise<ChainFact_Route> {
    let lastFailure: unknown;
    while (!signal.aborted) {
      const route = this.findRoute(maxAgeMs);
      if (route) return route;
      let removeAbortCallback = () => {};
      try {
        await new Promise((resolve, reject) => {
          removeAbortCallback = addAbortCallback(signal, () => resolve(undefined));
          this.chain.fetchRoute(this.ledger).then(resolve, reject);
        });
      } catch (error) {
        // The chain has no such ledger, or the descriptor belongs to another network.
        if (hasProblemCode(error, "not_found") || error instanceof VerificationError) throw error;
        lastFailure = error;
      } finally {
        removeAbortCallback();
      }
    }
    if (signal.reason instanceof TimeoutError) signal.reason.cause ??= lastFailure;
    throw signal.reason;
  }

  /** A problem's operatorUrl is unsigned, so it only selects among the route's participants. */
  findParticipant(apiUrl: string | undefined): number | undefined {
    return this.#route?.operators.find((node) => node.apiUrl === apiUrl && this.nodes.has(node.id))
      ?.id;
  }

  acquireEscalationSlot(kind: Call["kind"]): boolean {
    const callCount = this.#escalatedCallCounts.get(kind) ?? 0;
    if (callCount < MAX_ESCALATED_CALLS) this.#escalatedCallCounts.set(kind, callCount + 1);
    return callCount < MAX_ESCALATED_CALLS;
  }

  releaseEscalationSlot(kind: Call["kind"]): void {
    this.#escalatedCallCounts.set(kind, (this.#escalatedCallCounts.get(kind) ?? 1) - 1);
  }
}
