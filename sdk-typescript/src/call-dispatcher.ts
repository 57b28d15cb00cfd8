import { BatchSender } from "./batch-sender.js";
import type { ChainClient } from "./chain-client.js";
import type { HttpTransport } from "./http.js";
import { LedgerRouter } from "./ledger-router.js";
import type { LookupHistory } from "./lookup-history.js";
import { type PollSpecification, pollMembers } from "./member-poll.js";
import { isAllowedNodeUrl } from "./node-urls.js";
import { type AnswerOf, type CallSpecification, PendingCall } from "./pending-call.js";
import type { Answer, ChainFact_Route } from "./schema.generated.js";

/** Sends calls to ledgers. It has one router per ledger and one sender per node. */
export class CallDispatcher {
  readonly #routers = new Map<number, LedgerRouter>();
  readonly #senders = new Map<string, BatchSender>();

  constructor(
    private readonly chain: ChainClient,
    private readonly transport: HttpTransport,
    private readonly onCredentialRefused: (ledger: number) => void,
  ) {}

  /** Resends the same call until an answer verifies or `signal` aborts. */
  async sendUntilVerified<Kind extends Answer["kind"]>(
    specification: CallSpecification<Kind>,
    signal: AbortSignal,
  ): Promise<AnswerOf<Kind>> {
    const router = this.#getRouter(specification.ledger);
    await router.waitForRoute(signal);
    signal.throwIfAborted();
    return new PendingCall(specification, router, signal).result;
  }

  pollMembers(specification: PollSpecification, signal: AbortSignal): Promise<never> {
    return pollMembers(specification, this.#getRouter(specification.ledger), signal);
  }

  getLookupHistory(ledger: number): LookupHistory {
    return this.#getRouter(ledger).lookupHistory;
  }

  waitForRoute(ledger: number, signal: AbortSignal): Promise<ChainFact_Route> {
    return this.#getRouter(ledger).waitForRoute(signal);
  }

  #getRouter(ledger: number): LedgerRouter {
    const router =
      this.#routers.get(ledger) ??
      new LedgerRouter(
        ledger,
        this.chain,
        (apiUrl) => this.#findSender(apiUrl),
        () => this.onCredentialRefused(ledger),
      );
    this.#routers.set(ledger, router);
    return router;
  }

  #findSender(apiUrl: string): BatchSender | undefined {
    if (!this.#senders.has(apiUrl) && isAllowedNodeUrl(apiUrl, this.chain.network.chainUrl))
      this.#senders.set(apiUrl, new BatchSender(this.transport, apiUrl));
    return this.#senders.get(apiUrl);
  }
}
