import { parseAddress } from "./address.js";
import { copyOptions, copyProperties } from "./argument-copies.js";
import { BoundedCache } from "./bounded-cache.js";
import { CallDispatcher } from "./call-dispatcher.js";
import { ChainClient } from "./chain-client.js";
import {
  FormatError,
  hasProblemCode,
  ProblemError,
  requireProof,
  VerificationError,
} from "./errors.js";
import { GapScanner } from "./gap-scanner.js";
import { HttpTransport } from "./http.js";
import { decodeJson, decodeScalar, normalizeRecord, parseJson } from "./json.js";
import { parseJsonText } from "./json-text.js";
import { LagDetector } from "./lag-detector.js";
import { MemberTally } from "./member-poll.js";
import type {
  Answer,
  EpochRecord,
  Header,
  Health,
  NetworkDescriptor,
  Receipt,
  UpdateId,
} from "./schema.generated.js";
import { type CallOptions, runWithOptions, runWithTimeout } from "./timeouts.js";
import { getProvenHeader, ProofVerifier, type VerifiedPayment } from "./verification.js";

const DESCRIPTOR_VERSION = 1;

export interface ClientOptions {
  /** Replaces the global fetch, for example to use a proxy. */
  fetch?: typeof fetch;
  /**
   * Called before each watch for new entries, which holds a connection. While its signal is aborted,
   * the client polls five times per block instead.
   */
  getWatchSignal?: () => AbortSignal;
}

export interface HeadOptions extends CallOptions {
  /** Asks further participants, or waits, until a header has at least this chain height. */
  minChainHeight?: bigint;
}

/** What the chain and the nodes say about a ledger. None of it is signed. */
export interface LedgerListing {
  id: number;
  fee: bigint;
  health: Health;
  /** How much the ledger can receive before it refunds payments. */
  headroom: bigint;
  operator: number;
  /** Absent if no node reports one. */
  leader?: number;
}

/** The caches of one network, shared by any number of wallets. It needs no closing. */
export class NetworkClient {
  readonly network: NetworkDescriptor;
  readonly chain: ChainClient;
  readonly verifier: ProofVerifier;
  readonly dispatcher: CallDispatcher;
  readonly getWatchSignal: ClientOptions["getWatchSignal"];
  readonly lagDetector: LagDetector;
  readonly gapScanner: GapScanner;
  readonly #transport: HttpTransport;
  /** By header hash. */
  readonly #confirmations = new BoundedCache<Promise<void>>(4096);

  constructor(network: NetworkDescriptor, options: ClientOptions = {}) {
    this.network = copyProperties(network, [
      "version",
      "networkId",
      "chainKey",
      "chainUrl",
      "blockIntervalMs",
    ]);
    const { version, blockIntervalMs, networkId } = network;
    if (version !== DESCRIPTOR_VERSION || blockIntervalMs <= 0) {
      throw new FormatError(
        `network file has unsupported version=${version} or block_interval_ms=${blockIntervalMs}`,
      );
    }
    this.getWatchSignal = options.getWatchSignal;
    const fetchFunction = (options.fetch ?? fetch).bind(globalThis);
    this.#transport = new HttpTransport(fetchFunction, Math.max(3000, blockIntervalMs * 1.5));
    this.chain = new ChainClient(this.network, this.#transport);
    this.lagDetector = new LagDetector(this);
    this.dispatcher = new CallDispatcher(this.chain, this.#transport, (ledger) =>
      this.lagDetector.onCredentialRefused(ledger),
    );
    this.gapScanner = new GapScanner(this.dispatcher);
    this.verifier = new ProofVerifier(networkId, {
      findEpoch: (ledger, epoch) => this.chain.findEpoch(ledger, epoch),
      confirmCommit: (update) => this.#confirmCommit(update),
      onCertificate: (certificate) => this.chain.recordCertificate(certificate),
    });
  }

  /** `text` is the content of network.json. */
  static parseNetworkFile(text: string, options?: ClientOptions): NetworkClient {
    return new NetworkClient(parseJson("NetworkDescriptor", text.replace(/^\ufeff/, "")), options);
  }

  /** Verifies a receipt from someone else. Throws VerificationError unless it proves debit and credit. */
  async verifyReceipt(
    untrustedReceipt: Receipt,
    options: CallOptions = {},
  ): Promise<VerifiedPayment> {
    // The copy is canonical, and the caller cannot change it between the checks.
    const receipt = normalizeRecord("Receipt", untrustedReceipt);
    return runWithOptions(options, async (signal) => {
      const stepOptions = { signal, timeoutMs: Number.POSITIVE_INFINITY };
      await this.#refreshEpochs(receipt, stepOptions);
      return this.chain.retryQuery(() => this.verifier.verifyReceipt(receipt), stepOptions);
    });
  }

  /** A cached epoch may have ended since, which voids certificates past its end. */
  async #refreshEpochs(receipt: Receipt, options: CallOptions): Promise<void> {
    const fetchEpochs = () =>
      Promise.all(
        [receipt.debit, receipt.credit].map(async ({ header }) => {
          const { ledger } = getProvenHeader(header);
          await this.chain.fetchRoute(ledger, 0);
          await this.chain.findEpoch(ledger, header.certificate.header.epoch);
        }),
      );
    await this.chain.retryQuery(fetchEpochs, options).catch((error) => {
      if (hasProblemCode(error, "not_found"))
        throw new VerificationError(`receipt names an unknown ledger or epoch: ${error.message}`);
      // The caller takes these two types for a defect of the receipt.
      if (!(error instanceof FormatError || error instanceof VerificationError)) throw error;
      throw new ProblemError("unavailable", `the chain gave no valid answer: ${error.message}`);
    });
  }

  /** Returns a certified header of the ledger. Nothing proves that it is the newest. */
  async getHead(ledger: number, options: HeadOptions = {}): Promise<Header> {
    const { minChainHeight = 0n } = options;
    const { certificate } = await runWithOptions(options, (signal) =>
      this.dispatcher.sendUntilVerified(
        {
          ledger,
          call: { kind: "get_head" },
          answerKind: "head",
          verifyAnswer: async (head) => {
            const proof = { ancestors: [], certificate: head.certificate };
            const { chainHeight } = await this.verifier.verifyHeader(ledger, proof);
            requireProof(
              chainHeight >= minChainHeight,
              `head has chainHeight=${chainHeight}, expected at least ${minChainHeight}`,
            );
          },
        },
        signal,
      ),
    );
    return certificate.header;
  }

  /**
   * Gives the clock a current height: the chain's, or the highest among the heads of a majority of
   * the members, who also answer while the chain is down. One node could replay an old head.
   */
  refreshHeight(ledger: number, options: CallOptions = {}): Promise<void> {
    return runWithOptions(
      options,
      (signal) =>
        new Promise<void>((resolve, reject) => {
          this.chain.fetchRoute(ledger).then(
            () => resolve(),
            () => {},
          );
          this.pollHeads(ledger, { signal, timeoutMs: Number.POSITIVE_INFINITY }).then(
            resolve,
            reject,
          );
        }),
    );
  }

  /** Resolves once a majority of the members has sent a verified head. */
  pollHeads(ledger: number, options: CallOptions = {}): Promise<void> {
    const tally = new MemberTally();
    const headers: Header[] = [];
    const pollMembers = (signal: AbortSignal) =>
      new Promise<void>((resolve, reject) => {
        const onResult = async (result: Answer | Error, member: number, epoch: EpochRecord) => {
          if (result instanceof Error || result.kind !== "head") return;
          const proof = { ancestors: [], certificate: result.certificate };
          const header = await this.verifier.verifyHeader(ledger, proof).catch(() => undefined);
          if (!header) return;
          headers.push(header);
          if (!tally.addMember(member, epoch)) return;
          for (const candidate of headers) this.chain.recordHeader(candidate);
          resolve();
        };
        const createCall = () => ({ kind: "get_head" as const });
        this.dispatcher.pollMembers({ ledger, createCall, onResult }, signal).catch(reject);
      });
    return runWithOptions(options, pollMembers);
  }

  async hasLedger(ledger: number, options: CallOptions = {}): Promise<boolean> {
    try {
      await runWithOptions(options, (signal) => this.dispatcher.waitForRoute(ledger, signal));
      return true;
    } catch (error) {
      if (hasProblemCode(error, "not_found")) return false;
      throw error;
    }
  }

  /** Returns what a majority of the members answers. It needs no key of that wallet. */
  async isWalletOpen(address: string, options: CallOptions = {}): Promise<boolean> {
    options = copyOptions(options);
    const { ledger, key: wallet } = parseAddress(address);
    const [confirming, denying] = [new MemberTally(), new MemberTally()];
    const pollMembers = (signal: AbortSignal) =>
      new Promise<boolean>((resolve, reject) => {
        const onResult = (result: Answer | Error, member: number, epoch: EpochRecord) => {
          if (hasProblemCode(result, "not_found")) {
            if (denying.addMember(member, epoch)) resolve(false);
          } else if ("kind" in result && result.kind === "head") {
            if (confirming.addMember(member, epoch)) resolve(true);
          }
        };
        const createCall = () => ({ kind: "check_open" as const, wallet });
        this.dispatcher.pollMembers({ ledger, createCall, onResult }, signal).catch(reject);
      });
    return (await this.hasLedger(ledger, options)) && runWithOptions(options, pollMembers);
  }

  async listLedgers(options: CallOptions = {}): Promise<LedgerListing[]> {
    const text = await this.chain.retryQuery(
      (signal) =>
        this.#transport.fetchText(`${this.network.chainUrl}/v1/overview`, undefined, signal),
      options,
    );
    const { ledgers } = Object(parseJsonText(text));
    if (!Array.isArray(ledgers)) throw new FormatError("overview has no array of ledgers");
    return ledgers.map(Object).map(({ id, fee, health, headroom, operator, leader }) => ({
      id: decodeScalar("int", id),
      fee: decodeScalar("long", fee),
      health: decodeJson("Health", health),
      headroom: decodeScalar("long", headroom),
      operator: decodeScalar("int", operator),
      ...(decodeScalar("int", leader) >= 0 && { leader }),
    }));
  }

  /** Resolves once a majority of the current members has signed that the update is committed. */
  #confirmCommit(update: UpdateId): Promise<void> {
    const { ledger, height, hash } = update;
    const [confirming, denying] = [new MemberTally(), new MemberTally()];
    const pollMembers = (signal: AbortSignal) =>
      new Promise<void>((resolve, reject) => {
        this.dispatcher
          .pollMembers(
            {
              ledger,
              createCall: () => ({ kind: "get_commit", height }),
              onStatement(statement, member, epoch) {
                requireProof(
                  statement.kind === "commit" &&
                    statement.update.ledger === ledger &&
                    statement.update.height === height,
                  `statement of member=${member} is not a commit at height=${height}`,
                );
                if (statement.update.hash === hash) {
                  if (confirming.addMember(member, epoch)) resolve();
                } else if (denying.addMember(member, epoch)) {
                  reject(
                    new VerificationError(
                      `ledger=${ledger} has another update at height=${height}`,
                    ),
                  );
                }
              },
            },
            signal,
          )
          .catch(reject);
      });
    return this.#confirmations.getOrCompute(hash, () =>
      runWithTimeout(this.#transport.timeoutMs, undefined, pollMembers).catch((error) => {
        this.#confirmations.deleteValue(hash);
        throw error;
      }),
    );
  }
}
