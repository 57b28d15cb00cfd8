import { parseAccountAddress, parsePublicKey } from "./address.js";
import { ChainClock } from "./chain-clock.js";
import {
  FormatError,
  hasProblemCode,
  ProblemError,
  requireProof,
  TimeoutError,
  VerificationError,
} from "./errors.js";
import { hashRecord, hashResult, hashVariant } from "./hashing.js";
import type { HttpTransport } from "./http.js";
import { getAgeMs, Instant } from "./instant.js";
import { formatJson, parseJson } from "./json.js";
import { isAllowedNodeUrl } from "./node-urls.js";
import { applyBlock, listParticipants } from "./route-updates.js";
import type {
  Block,
  ChainFact,
  ChainFact_Account,
  ChainFact_Route,
  EpochRecord,
  Header,
  NetworkDescriptor,
  QuorumProof_Certificate,
  ResultProof,
} from "./schema.generated.js";
import { isValidSignature } from "./signatures.js";
import { addAbortCallback, type CallOptions, runWithOptions, waitForDelay } from "./timeouts.js";
import { getProvenHeader } from "./verification.js";

interface RouteCache {
  route?: ChainFact_Route;
  queriedAt?: Instant;
  queryStartedAt?: Instant;
  query?: Promise<ChainFact_Route> | undefined;
  /** The highest verified certificate. */
  certificate?: QuorumProof_Certificate | undefined;
  /** How many more blocks the route is refreshed for, to notice a freeze after that certificate. */
  freezeWatchBlocks?: number;
  /** The URLs of the participants whose blocks are being read. */
  relayUrls?: Set<string>;
  isFetchingEpochs?: boolean;
}

/** The members of an older route may be former ones, so a proof first waits for the chain. */
const MAX_ROUTE_AGE_BLOCKS = 2;
/** That wait ends this long after the query's start, since payments go on without the chain. */
const ROUTE_WAIT_BLOCKS = 0.2;
const MIN_ROUTE_WAIT_MS = 1000;
const FREEZE_WATCH_BLOCKS = 6;
/** In flight per ledger, while closed epochs are prefetched. */
const MAX_EPOCH_QUERIES = 16;

/** A custom fetch may fail with any type of error. */
function isTransientFailure(error: unknown): boolean {
  return error instanceof ProblemError
    ? hasProblemCode(error, "unavailable", "overloaded", "timeout", "rationed")
    : !(error instanceof FormatError || error instanceof VerificationError);
}

/** Reads and caches facts that the chain signed (docs/client-verification.md, "Chain facts"). */
export class ChainClient {
  readonly pollIntervalMs: number;
  readonly clock: ChainClock;
  readonly #routes = new Map<number, RouteCache>();
  /** Only closed epochs, whose records nothing but a declared base changes. */
  readonly #finalEpochs = new Map<string, EpochRecord>();
  #nextNodeIndex = 0;

  constructor(
    readonly network: NetworkDescriptor,
    private readonly transport: HttpTransport,
  ) {
    this.pollIntervalMs = Math.max(20, network.blockIntervalMs / 20);
    this.clock = new ChainClock(network.blockIntervalMs);
  }

  /** Takes a verified header. The members of an ended epoch have no stake, so theirs is ignored. */
  recordHeader({ ledger, epoch, chainHeight }: Header): void {
    if (epoch === this.#routes.get(ledger)?.route?.ledger.currentEpoch)
      this.clock.recordHeader(ledger, chainHeight);
  }

  /** Returns the cached route without waiting, and refreshes it if it is older than maxAgeMs. */
  getCachedRoute(
    ledger: number,
    maxAgeMs = this.network.blockIntervalMs,
  ): ChainFact_Route | undefined {
    const cache = this.#routes.get(ledger);
    if (cache?.route && getAgeMs(cache.queriedAt) >= maxAgeMs) {
      // Payments continue on the cached route while the chain is down.
      this.fetchRoute(ledger).catch(() => {});
    }
    return cache?.route;
  }

  /** Joins the query in flight, or starts one minIntervalMs after the end of the previous query. */
  fetchRoute(ledger: number, minIntervalMs = this.pollIntervalMs): Promise<ChainFact_Route> {
    const cache: RouteCache = this.#routes.get(ledger) ?? {};
    this.#routes.set(ledger, cache);
    cache.query ??= this.#queryRoute(ledger, cache, minIntervalMs)
      .catch((error) => {
        this.#advanceRouteFromNode(cache);
        throw error;
      })
      .finally(() => {
        cache.query = undefined;
        cache.queriedAt = new Instant();
      });
    return cache.query;
  }

  /** Keeps a verified certificate, to submit it if its epoch freezes. */
  recordCertificate(certificate: QuorumProof_Certificate): void {
    const { ledger, epoch, height } = certificate.header;
    const cache = this.#routes.get(ledger);
    const kept = cache?.certificate?.header;
    if (!cache || (kept && (epoch < kept.epoch || (epoch === kept.epoch && height <= kept.height))))
      return;
    cache.certificate = certificate;
    if (!cache.freezeWatchBlocks) this.#scheduleFreezeWatch(ledger, cache);
    cache.freezeWatchBlocks = FREEZE_WATCH_BLOCKS;
    this.#submitFrozenCertificate(cache);
  }

  /** Returns the newest verified header, unless it is from before the ledger's current epoch. */
  findNewestHeader(ledger: number): Header | undefined {
    const { certificate, route } = this.#routes.get(ledger) ?? {};
    return certificate && route && certificate.header.epoch >= route.ledger.currentEpoch
      ? certificate.header
      : undefined;
  }

  async findEpoch(ledger: number, epoch: number): Promise<EpochRecord | undefined> {
    const finalRecord = this.#finalEpochs.get(`${ledger}/${epoch}`);
    if (finalRecord) return finalRecord;
    const cache = this.#routes.get(ledger);
    if (
      cache?.route &&
      getAgeMs(cache.queriedAt) > MAX_ROUTE_AGE_BLOCKS * this.network.blockIntervalMs
    )
      await this.#waitForRouteQuery(ledger, cache);
    let route = this.getCachedRoute(ledger);
    const isForming = route?.epochs.some(
      (record) => record.epoch === epoch && record.state === "forming",
    );
    if (!route || isForming || epoch >= route.ledger.nextEpoch)
      route = await this.fetchRoute(ledger);
    const routeRecord = route.epochs.find((record) => record.epoch === epoch);
    if (routeRecord || epoch < 1 || epoch >= route.ledger.nextEpoch) return routeRecord;
    return this.#fetchFinalEpoch(ledger, epoch);
  }

  async #waitForRouteQuery(ledger: number, cache: RouteCache): Promise<void> {
    const query = this.fetchRoute(ledger).catch(() => {});
    const waitMs = Math.max(MIN_ROUTE_WAIT_MS, ROUTE_WAIT_BLOCKS * this.network.blockIntervalMs);
    const timer = new AbortController();
    await Promise.race([
      query,
      waitForDelay(waitMs - getAgeMs(cache.queryStartedAt), timer.signal),
    ]);
    timer.abort();
  }

  /** Old proofs need closed epochs, which only the chain serves. After a failure, the next route query goes on. */
  async #prefetchClosedEpochs(
    { ledger, epochs }: ChainFact_Route,
    cache: RouteCache,
  ): Promise<void> {
    const isKnown = (epoch: number) =>
      this.#finalEpochs.has(`${ledger.id}/${epoch}`) ||
      epochs.some((record) => record.epoch === epoch);
    let epoch = ledger.nextEpoch - 1;
    cache.isFetchingEpochs = true;
    while (epoch > 0) {
      const queries: Promise<EpochRecord>[] = [];
      for (; epoch > 0 && queries.length < MAX_EPOCH_QUERIES; epoch--)
        if (!isKnown(epoch)) queries.push(this.#fetchFinalEpoch(ledger.id, epoch));
      if ((await Promise.allSettled(queries)).some(({ status }) => status === "rejected")) break;
    }
    cache.isFetchingEpochs = false;
  }

  async #fetchFinalEpoch(ledger: number, epoch: number): Promise<EpochRecord> {
    const fact = await this.#fetchFact(`/v1/ledgers/${ledger}/epochs/${epoch}`, "epoch");
    const record = fact.epoch;
    requireProof(
      record.ledger === ledger &&
        record.epoch === epoch &&
        (record.end || record.state === "cancelled"),
      `chain did not answer with the final record of ledger=${ledger} epoch=${epoch}`,
    );
    this.#dropOutdatedEpochs(record);
    this.#finalEpochs.set(`${ledger}/${epoch}`, record);
    return record;
  }

  /** An end above the start of a later epoch has since been lowered by a declared base. */
  #dropOutdatedEpochs({ ledger, epoch, start }: EpochRecord): void {
    for (let earlier = epoch - 1; start && earlier >= start.epoch; earlier--) {
      const end = this.#finalEpochs.get(`${ledger}/${earlier}`)?.end;
      if (end && end.height > start.height) this.#finalEpochs.delete(`${ledger}/${earlier}`);
    }
  }

  /** Returns a page of verified blocks, starting at fromHeight. Nodes serve the recent ones too. */
  async fetchBlocks(fromHeight: bigint, url = this.network.chainUrl): Promise<Block[]> {
    const text = await this.transport.fetchText(`${url}/v1/blocks?from=${fromHeight}`);
    const { blocks } = parseJson("BlockPage", text);
    return Promise.all(
      blocks.map(async ({ block, signature }, index) => {
        await this.#checkSignature(hashRecord("Block", block), signature);
        requireProof(
          block.height === fromHeight + BigInt(index),
          `block at index=${index} has height=${block.height}`,
        );
        return block;
      }),
    );
  }

  /** Repeats `query` after each transient failure. The last one is the cause of the TimeoutError. */
  retryQuery<T>(query: (signal: AbortSignal) => Promise<T>, options: CallOptions): Promise<T> {
    return runWithOptions(options, async (signal) => {
      let lastFailure: unknown;
      while (!signal.aborted) {
        try {
          // A query that other calls share ignores `signal`.
          return await new Promise<T>((resolve, reject) => {
            const removeCallback = addAbortCallback(signal, () => reject(signal.reason));
            query(signal).then(resolve, reject).finally(removeCallback);
          });
        } catch (error) {
          if (signal.aborted) break;
          if (!isTransientFailure(error)) throw error;
          lastFailure = error;
        }
        await waitForDelay(this.pollIntervalMs, signal);
      }
      if (signal.reason instanceof TimeoutError) signal.reason.cause ??= lastFailure;
      throw signal.reason;
    });
  }

  async fetchLedgerCount(options: CallOptions): Promise<number> {
    const fetchSummary = (signal: AbortSignal) => this.#fetchFact("/v1/chain", "summary", signal);
    return (await this.retryQuery(fetchSummary, options)).ledgerCount;
  }

  /** Takes an account address, or a public key in hexadecimal. */
  async fetchAccount(addressOrKey: string, options: CallOptions = {}): Promise<ChainFact_Account> {
    const key = (/^twa/i.test(addressOrKey) ? parseAccountAddress : parsePublicKey)(addressOrKey);
    const account = await this.retryQuery(
      (signal) => this.#fetchFact(`/v1/accounts/${key}`, "account", signal),
      options,
    );
    requireProof(account.key === key, `account is for key=${account.key}, expected ${key}`);
    return account;
  }

  /** Repeats fetchAccount until the chain answers. */
  async waitForAccount(key: string, signal: AbortSignal): Promise<ChainFact_Account> {
    while (true) {
      try {
        return await this.fetchAccount(key, { signal });
      } catch {
        await waitForDelay(this.pollIntervalMs, signal);
        signal.throwIfAborted();
      }
    }
  }

  /** Waits until the chain signs that a verified withdrawal is paid. Returns its slot fee. */
  async waitForPayout(proof: ResultProof, signal: AbortSignal): Promise<bigint> {
    const { ledger } = getProvenHeader(proof.header);
    const entryHash = hashResult(proof.result);
    let lastFailure: unknown;
    while (!signal.aborted) {
      try {
        const path = `/v1/ledgers/${ledger}/payouts/${entryHash}/status`;
        const payout = await this.#fetchFact(path, "payout_status", signal);
        requireProof(
          payout.ledger === ledger && payout.entryHash === entryHash,
          `fact at path=${path} is for another payout`,
        );
        if (payout.paid) return payout.slotFee;
      } catch (error) {
        if (!signal.aborted) lastFailure = error;
      }
      await waitForDelay(this.pollIntervalMs, signal);
    }
    throw lastFailure ?? signal.reason;
  }

  async #queryRoute(
    ledger: number,
    cache: RouteCache,
    minIntervalMs: number,
  ): Promise<ChainFact_Route> {
    cache.queryStartedAt = new Instant();
    const delayMs = minIntervalMs - getAgeMs(cache.queriedAt);
    if (delayMs > 0) await waitForDelay(delayMs);
    const route = await this.#fetchFact(`/v1/ledgers/${ledger}`, "route");
    requireProof(
      route.ledger.id === ledger,
      `route is for ledger=${route.ledger.id}, expected ${ledger}`,
    );
    if (!cache.route || route.chainHeight >= cache.route.chainHeight) cache.route = route;
    for (const record of route.epochs) this.#dropOutdatedEpochs(record);
    this.#submitFrozenCertificate(cache);
    if (!cache.isFetchingEpochs) this.#prefetchClosedEpochs(cache.route, cache);
    return cache.route;
  }

  /**
   * While the chain is down, one participant per failed query supplies all blocks that the route
   * lacks. Reads overlap, so that a slow participant blocks no other; one that falls behind ends.
   */
  async #advanceRouteFromNode(cache: RouteCache): Promise<void> {
    if (!cache.route) return;
    const nodes = listParticipants(cache.route).filter(({ apiUrl }) =>
      isAllowedNodeUrl(apiUrl, this.network.chainUrl),
    );
    const url = nodes[this.#nextNodeIndex++ % nodes.length]?.apiUrl;
    cache.relayUrls ??= new Set();
    if (url === undefined || cache.relayUrls.has(url)) return;
    cache.relayUrls.add(url);
    for (let hasAdvanced = true; hasAdvanced; ) {
      const blocks = await this.fetchBlocks(cache.route.chainHeight + 1n, url).catch(() => []);
      hasAdvanced = false;
      for (const block of blocks) {
        if (block.height === cache.route.chainHeight + 1n) {
          cache.route = applyBlock(cache.route, block);
          hasAdvanced = true;
        }
        this.clock.recordBlock(block.height);
      }
    }
    cache.relayUrls.delete(url);
  }

  #scheduleFreezeWatch(ledger: number, cache: RouteCache): void {
    const { blockIntervalMs } = this.network;
    const timer = setTimeout(() => {
      this.getCachedRoute(ledger, blockIntervalMs / 2);
      cache.freezeWatchBlocks = (cache.freezeWatchBlocks ?? 1) - 1;
      if (cache.freezeWatchBlocks > 0) this.#scheduleFreezeWatch(ledger, cache);
    }, blockIntervalMs);
    // It must not keep a Node.js process alive. A browser's timer is a number.
    timer.unref?.();
  }

  /** The members' reports could omit the update, which the next epoch would then not include. */
  #submitFrozenCertificate(cache: RouteCache): void {
    const { route, certificate } = cache;
    const { takeover, currentEpoch } = route?.ledger ?? {};
    if (!certificate || !takeover || takeover.outcome) return;
    const { epoch, height } = certificate.header;
    if (epoch !== currentEpoch || height <= takeover.highestHeight) return;
    // Every refresh of the route repeats this, until the chain's record shows the height.
    const body = formatJson("Transaction", { kind: "add_certificate", certificate });
    this.transport.fetchText(`${this.network.chainUrl}/v1/transactions`, body).catch(() => {});
  }

  async #fetchFact<Kind extends ChainFact["kind"]>(
    path: string,
    kind: Kind,
    signal?: AbortSignal,
  ): Promise<Extract<ChainFact, { kind: Kind }>> {
    const text = await this.transport.fetchText(this.network.chainUrl + path, undefined, signal);
    const { fact, signature } = parseJson("SignedFact", text);
    await this.#checkSignature(hashVariant("ChainFact", fact), signature);
    requireProof(
      fact.kind === kind,
      `fact at path=${path} has kind=${fact.kind}, expected ${kind}`,
    );
    this.clock.recordFact(fact.chainHeight);
    return fact as Extract<ChainFact, { kind: Kind }>;
  }

  async #checkSignature(recordHash: string, signature: string): Promise<void> {
    const { chainKey, networkId } = this.network;
    requireProof(
      await isValidSignature(chainKey, networkId, recordHash, signature),
      `answer is not signed by chain_key=${chainKey}`,
    );
  }
}
