import { BatchSender } from "./batch-sender.js";
import type { ChainClient } from "./chain-client.js";
import { ProblemError } from "./errors.js";
import type { HttpTransport } from "./http.js";
import { LedgerRouter } from "./ledger-router.js";
import { isAllowedNodeUrl } from "./node-urls.js";
import {
  type AnswerOf,
  type CallSpecification,
  PendingCall,
  recordRoutingFailure,
  verifyAnswer,
} from "./pending-call.js";
import type { Answer, NetworkDescriptor } from "./schema.generated.js";
import { addAbortCallback } from "./timeouts.js";

/** Sends calls to ledgers. It has one router per ledger and one sender per node. */
export class CallDispatcher {
  readonly #routers = new Map<number, LedgerRouter>();
  readonly #senders = new Map<string, BatchSender>();

  constructor(
    private readonly chain: ChainClient,
    private readonly transport: HttpTransport,
    private readonly network: NetworkDescriptor,
  ) {}

  /** Resends the same call until an answer verifies or `signal` aborts. */
  async sendUntilVerified<Kind extends Answer["kind"]>(
    specification: CallSpecification<Kind>,
    signal: AbortSignal,
  ): Promise<AnswerOf<Kind>> {
    signal.throwIfAborted();
    const router = this.#getRouter(specification.ledger);
    return new PendingCall(specification, router, this.network.blockIntervalMs, signal).result;
  }

  /** Makes one attempt at the leader, which fails if the leader changes. */
  async sendOnce<Kind extends Answer["kind"]>(
    specification: CallSpecification<Kind>,
    signal: AbortSignal,
  ): Promise<AnswerOf<Kind>> {
    const { ledger, call } = specification;
    const router = this.#getRouter(ledger);
    router.findRoute();
    const { leader = -1, listeners } = router.tracker;
    const sender = router.nodes.get(leader);
    signal.throwIfAborted();
    if (!sender) throw new ProblemError("unavailable", `ledger=${ledger} has no known leader`);
    const cleanups: (() => void)[] = [];
    try {
      const result = await new Promise<Answer | Error>((resolve, reject) => {
        const handleLeaderChange = () => {
          if (router.tracker.leader !== leader)
            reject(new ProblemError("not_operator", `operator=${leader} no longer leads`));
        };
        listeners.add(handleLeaderChange);
        cleanups.push(
          () => listeners.delete(handleLeaderChange),
          addAbortCallback(signal, () => reject(signal.reason)),
          sender.sendCall({ ledger, escalate: false, call }, resolve),
        );
      });
      if (result instanceof Error) recordRoutingFailure(router, leader, result);
      return await verifyAnswer(specification, result);
    } finally {
      for (const runCleanup of cleanups) runCleanup();
    }
  }

  #getRouter(ledger: number): LedgerRouter {
    const router =
      this.#routers.get(ledger) ??
      new LedgerRouter(ledger, this.chain, (apiUrl) => this.#findSender(apiUrl));
    this.#routers.set(ledger, router);
    return router;
  }

  #findSender(apiUrl: string): BatchSender | undefined {
    if (!this.#senders.has(apiUrl) && isAllowedNodeUrl(apiUrl, this.network.chainUrl))
      this.#senders.set(apiUrl, new BatchSender(this.transport, apiUrl));
    return this.#senders.get(apiUrl);
  }
}
