import { parseAddress } from "./address.js";
import { hasProblemCode, ProblemError } from "./errors.js";
import { normalizeRecord } from "./json.js";
import { createRandomId } from "./keys.js";
import { type CallOptions, type NetworkClient, runWithOptions } from "./network-client.js";
import type { Answer_WalletPage } from "./schema.generated.js";
import { runWithTimeout, waitForDelay } from "./timeouts.js";
import {
  checkEntryLink,
  getProvenHeader,
  isOutcomeEntry,
  NEWEST_ENTRIES,
  type WalletEntry,
} from "./verification.js";

export const MAX_PAGE_ENTRIES = 1000;
const DEFAULT_PAGE_ENTRIES = 100;

export interface HistoryOptions extends CallOptions {
  /** Returns the entries with a higher sequence. Without it, returns the newest entries. */
  after?: bigint;
  /** 0 to 1,000. Defaults to 100. */
  limit?: number;
}

export interface HistoryPage {
  balance: bigint;
  /** The sequence of the wallet's newest entry. */
  sequence: bigint;
  /** The chain height of the header that proves this page. */
  chainHeight: bigint;
  entries: WalletEntry[];
}

export interface FollowOptions {
  /** The cursor: the sequence of the last entry that the caller has processed. Defaults to 0. */
  after?: bigint;
  /** Ends the stream. */
  signal?: AbortSignal;
}

/** Verified, linearizable reads of one wallet. They need only its address. */
export class WalletReader {
  readonly address: string;
  readonly ledger: number;
  readonly publicKey: string;

  constructor(
    protected readonly client: NetworkClient,
    address: string,
  ) {
    ({ ledger: this.ledger, key: this.publicKey } = parseAddress(address));
    this.address = address.toLowerCase();
  }

  async getBalance(options: CallOptions = {}): Promise<bigint> {
    return (await this.getHistory({ ...options, limit: 0 })).balance;
  }

  /** Throws ProblemError with code not_found if the wallet is not open. */
  async getHistory(options: HistoryOptions = {}): Promise<HistoryPage> {
    const { after = NEWEST_ENTRIES, limit = DEFAULT_PAGE_ENTRIES } = options;
    if (after < NEWEST_ENTRIES || limit < 0 || limit > MAX_PAGE_ENTRIES) {
      throw new RangeError(
        `after=${after} must not be negative, and limit=${limit} must be 0 to ${MAX_PAGE_ENTRIES}`,
      );
    }
    return runWithOptions(options, (signal) => this.#readPage(after, limit, signal));
  }

  /** Reads linearizably, unless a cached page from at least minChainHeight suffices. */
  async #readPage(
    after: bigint,
    limit: number,
    signal: AbortSignal,
    minChainHeight?: bigint,
  ): Promise<HistoryPage> {
    const { dispatcher, verifier, chain } = this.client;
    const { ledger, publicKey: wallet } = this;
    const nonce = minChainHeight === undefined ? createRandomId() : undefined;
    const read = normalizeRecord("Call.Read", { wallet, nonce, after, limit });
    const verifyAnswer = async (page: Answer_WalletPage) => {
      await verifier.verifyPage(ledger, read, page);
      const { chainHeight } = getProvenHeader(page.header);
      if (chainHeight < (minChainHeight ?? 0n)) {
        throw new ProblemError(
          "unavailable",
          `chainHeight=${chainHeight} is below minChainHeight=${minChainHeight}`,
        );
      }
      if (after !== NEWEST_ENTRIES && nonce === undefined && page.entries.length < limit) {
        throw new ProblemError("unavailable", `cached page has fewer entries than limit=${limit}`);
      }
    };
    const { state, header, entries } = await dispatcher.sendUntilVerified(
      {
        ledger,
        call: { kind: "read", ...read },
        answerKind: "wallet_page",
        acceptsNotFound: true,
        verifyAnswer,
      },
      signal,
    );
    const { chainHeight } = getProvenHeader(header);
    chain.recordHeight(chainHeight);
    return { balance: state.balance, sequence: state.sequence, chainHeight, entries };
  }

  /**
   * Yields every entry after the cursor once, in order, across outages and takeovers. Waits for a
   * wallet that is not open yet.
   */
  async *followHistory({ after = 0n, signal }: FollowOptions = {}): AsyncGenerator<WalletEntry> {
    let previous: WalletEntry | undefined;
    let isCaughtUp = false;
    while (!signal?.aborted) {
      const cursor = previous?.sequence ?? after;
      let entries: WalletEntry[] = [];
      try {
        if (isCaughtUp) {
          entries = (await this.#watchOnce(cursor, signal))?.entries ?? [];
          // Silence proves nothing, so a watch without entries is followed by a read.
          isCaughtUp = entries.length > 0;
        } else {
          const page = await this.getHistory({
            after: cursor,
            limit: MAX_PAGE_ENTRIES,
            timeoutMs: Number.POSITIVE_INFINITY,
            signal,
          });
          entries = page.entries;
          isCaughtUp = cursor + BigInt(entries.length) >= page.sequence;
        }
      } catch (error) {
        if (signal?.aborted) return;
        if (!hasProblemCode(error, "not_found")) throw error;
        await waitForDelay(this.client.network.blockIntervalMs / 2, signal);
      }
      for (const entry of entries) {
        if (signal?.aborted) return;
        if (previous) checkEntryLink(previous, entry);
        previous = entry;
        yield entry;
      }
    }
  }

  /**
   * Searches the whole history, newest first. If it returns no entry, none existed at the returned
   * chainHeight. With minChainHeight it uses cached reads, which members answer under a flood too.
   */
  protected async findEntry(
    isMatch: (entry: WalletEntry) => boolean,
    signal: AbortSignal,
    minChainHeight?: bigint,
  ): Promise<{ entry?: WalletEntry; chainHeight: bigint }> {
    let { entries, chainHeight } = await this.#readPage(
      NEWEST_ENTRIES,
      DEFAULT_PAGE_ENTRIES,
      signal,
      minChainHeight,
    );
    for (;;) {
      const entry = entries.findLast(isMatch);
      const oldest = entries[0];
      if (entry || !oldest || oldest.sequence === 1n) return { entry, chainHeight };
      const limit = Math.min(MAX_PAGE_ENTRIES, Number(oldest.sequence - 1n));
      const after = oldest.sequence - 1n - BigInt(limit);
      ({ entries } = await this.#readPage(after, limit, signal, minChainHeight));
      checkEntryLink(entries.at(-1) as WalletEntry, oldest);
    }
  }

  /** Like findEntry, for the entry that a request made. A wallet that is not open has none. */
  protected async findOutcomeEntry(
    id: string,
    signal: AbortSignal,
    minChainHeight?: bigint,
  ): Promise<{ entry?: WalletEntry; chainHeight?: bigint }> {
    try {
      return await this.findEntry(
        (entry) => entry.id === id && isOutcomeEntry(entry),
        signal,
        minChainHeight,
      );
    } catch (error) {
      if (hasProblemCode(error, "not_found")) return {};
      throw error;
    }
  }

  async #watchOnce(after: bigint, parent?: AbortSignal): Promise<Answer_WalletPage | undefined> {
    const { dispatcher, verifier, chain, network } = this.client;
    const { ledger, publicKey: wallet } = this;
    try {
      return await runWithTimeout(network.blockIntervalMs, parent, (signal) =>
        dispatcher.sendOnce(
          {
            ledger,
            call: { kind: "watch", wallet, after },
            answerKind: "wallet_page",
            verifyAnswer: (page) => verifier.verifyPage(ledger, { wallet, after }, page),
          },
          signal,
        ),
      );
    } catch {
      await waitForDelay(chain.pollIntervalMs, parent);
      return undefined;
    }
  }
}
