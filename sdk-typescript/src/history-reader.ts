// Reads one wallet's verified entries (docs/client-verification.md, "Wallet page" and "Following a wallet").
import { parseAddress } from "./address.js";
import { hasProblemCode, ProblemError, TimeoutError } from "./errors.js";
import { createReadNonce } from "./ids.js";
import { normalizeRecord } from "./json.js";
import type { NetworkClient } from "./network-client.js";
import type { Credential, ProblemCode, WalletKeys } from "./schema.generated.js";
import { addAbortCallback, runWithTimeout, waitForDelay } from "./timeouts.js";
import {
  checkEntryLink,
  getProvenHeader,
  NEWEST_ENTRIES,
  type WalletEntry,
} from "./verification.js";

const POLLS_PER_BLOCK = 5;
export const MAX_PAGE_ENTRIES = 1000;
/** A read of at most this many entries is never split. */
const MIN_PART_ENTRIES = 16;
const PART_DIVISOR = 8;
const MIN_PART_TIMEOUT_MS = 2000;
const MAX_PART_TIMEOUT_MS = 10_000;

export interface HistoryPage {
  balance: bigint;
  /** The sequence of the wallet's newest entry. */
  sequence: bigint;
  keys: WalletKeys;
  /** The chain height of the header that proves this page. */
  chainHeight: bigint;
  /** The height of that header in its ledger. */
  height: bigint;
  /** The epoch of that header. */
  epoch: number;
  /** The Unix time of that header. */
  timeMillis: bigint;
  entries: WalletEntry[];
}

export class HistoryReader {
  readonly #ledger: number;
  readonly #wallet: string;

  constructor(
    private readonly client: NetworkClient,
    address: string,
    private readonly getCredential: (node: number) => Credential,
  ) {
    ({ ledger: this.#ledger, key: this.#wallet } = parseAddress(address));
  }

  /** Reads linearizably. The cursor of another wallet or network would skip the entries up to it. */
  async readPage(after: bigint, limit: number, signal: AbortSignal): Promise<HistoryPage> {
    const page = await this.#assemblePage(after, limit, createReadNonce(), signal);
    if (after > page.sequence) {
      throw new RangeError(
        `after=${after} exceeds the wallet's sequence=${page.sequence}, so it is no cursor of this wallet`,
      );
    }
    return page;
  }

  /** Reads entries that are known to exist. They never change, so a cached read suffices. */
  async readEntries(after: bigint, count: number, signal: AbortSignal): Promise<WalletEntry[]> {
    return (await this.#assemblePage(after, count, undefined, signal)).entries;
  }

  /** Halves an unavailable page, because a period may end before its lost entry. */
  async readEntriesBeforeGap(
    after: bigint,
    limit: number,
    signal: AbortSignal,
  ): Promise<WalletEntry[]> {
    for (let count = limit; count > 1; count = Math.floor(count / 2)) {
      const entries = await this.#findEntries(after, count, signal);
      if (entries.length > 0) return entries;
    }
    return this.readEntries(after, 1, signal);
  }

  /**
   * Returns the sequence of the last entry that isBefore a time, among the first entryCount. If
   * that entry is unavailable, it returns the sequence of a verified earlier one, or 0.
   */
  async findLastSequenceBefore(
    isBefore: (entry: WalletEntry) => Promise<boolean>,
    entryCount: bigint,
    signal: AbortSignal,
  ): Promise<bigint> {
    let [cursor, high] = [0n, entryCount];
    for (const isGapEarlier of [true, false]) {
      // Recent times are the common case, so the search first steps back from the end, doubling.
      for (let step = 1n, low = cursor; low < high; step *= 2n) {
        const middle = (low + high + 1n) / 2n;
        const sequence = high - step + 1n > middle ? high - step + 1n : middle;
        const [entry] = await this.#findEntries(sequence - 1n, 1, signal);
        if (entry ? await isBefore(entry) : isGapEarlier) {
          low = sequence;
          if (entry) cursor = sequence;
        } else high = sequence - 1n;
      }
    }
    return cursor;
  }

  /**
   * Returns no entries if a majority of the members answers unavailable, as for a page with a lost
   * entry. That proves nothing, so it may only select the next read.
   */
  async #findEntries(after: bigint, count: number, signal: AbortSignal): Promise<WalletEntry[]> {
    try {
      return (await this.#assemblePage(after, count, undefined, signal, ["unavailable"])).entries;
    } catch (error) {
      if (hasProblemCode(error, "unavailable")) return [];
      throw error;
    }
  }

  /**
   * Yields every entry after the cursor once, in order, until `signal` aborts. It calls onCurrent
   * whenever it has yielded all entries of a linearizable read.
   */
  async *followEntries(
    after: bigint,
    signal: AbortSignal,
    onCurrent?: (page: HistoryPage) => void,
  ): AsyncGenerator<WalletEntry> {
    let previous: WalletEntry | undefined;
    let isCaughtUp = false;
    while (!signal.aborted) {
      const cursor = previous?.sequence ?? after;
      let entries: WalletEntry[] = [];
      let currentPage: HistoryPage | undefined;
      try {
        if (isCaughtUp) {
          entries = await this.#watchEntries(cursor, signal);
          // Silence proves nothing, so a watch without entries is followed by a read.
          isCaughtUp = entries.length > 0;
        } else {
          const page = await this.readPage(cursor, MAX_PAGE_ENTRIES, signal);
          entries = page.entries;
          isCaughtUp = cursor + BigInt(entries.length) >= page.sequence;
          if (isCaughtUp) currentPage = page;
        }
      } catch (error) {
        if (signal.aborted) return;
        if (!hasProblemCode(error, "not_found")) throw error;
        await waitForDelay(this.client.network.blockIntervalMs / 2, signal);
      }
      for (const entry of entries) {
        if (signal.aborted) return;
        if (previous) checkEntryLink(previous, entry);
        previous = entry;
        yield entry;
      }
      if (currentPage) onCurrent?.(currentPage);
    }
  }

  /**
   * Reads a page in smaller parts if it does not arrive in time. On a slow link, the escalated
   * copies of a large answer would otherwise keep each other from completing.
   */
  async #assemblePage(
    after: bigint,
    limit: number,
    nonce: string | undefined,
    signal: AbortSignal,
    finalCodes: ProblemCode[] = [],
  ): Promise<HistoryPage> {
    const whole = await this.#readUnlessSlow(after, limit, nonce, signal, finalCodes);
    if (whole) return whole;
    const state = await this.#sendRead(NEWEST_ENTRIES, 0, nonce, signal, finalCodes);
    const start =
      after === NEWEST_ENTRIES ? BigInt(Math.max(0, Number(state.sequence) - limit)) : after;
    const entryCount =
      nonce === undefined ? limit : Math.min(limit, Number(state.sequence - start));
    const reduceLimit = (count: number, divisor: number) =>
      Math.max(MIN_PART_ENTRIES, Math.floor(count / divisor));
    const entries: WalletEntry[] = [];
    for (let partLimit = reduceLimit(limit, PART_DIVISOR); entries.length < entryCount; ) {
      const count = Math.min(partLimit, entryCount - entries.length);
      const cursor = start + BigInt(entries.length);
      const startMs = performance.now();
      const part = await this.#readUnlessSlow(cursor, count, undefined, signal, finalCodes);
      if (!part) partLimit = reduceLimit(count, PART_DIVISOR);
      // Such a part was escalated, and shared the link with its copies.
      else if (performance.now() - startMs > this.client.network.blockIntervalMs / 5)
        partLimit = reduceLimit(count, 2);
      const [previous, next] = [entries.at(-1), part?.entries[0]];
      if (previous && next) checkEntryLink(previous, next);
      entries.push(...(part?.entries ?? []));
    }
    return { ...state, entries };
  }

  async #readUnlessSlow(
    after: bigint,
    limit: number,
    nonce: string | undefined,
    parent: AbortSignal,
    finalCodes: ProblemCode[],
  ): Promise<HistoryPage | undefined> {
    const sendRead = (signal: AbortSignal) =>
      this.#sendRead(after, limit, nonce, signal, finalCodes);
    if (limit <= MIN_PART_ENTRIES) return sendRead(parent);
    const { blockIntervalMs } = this.client.network;
    const timeoutMs = Math.min(Math.max(blockIntervalMs, MIN_PART_TIMEOUT_MS), MAX_PART_TIMEOUT_MS);
    try {
      return await runWithTimeout(timeoutMs, parent, sendRead);
    } catch (error) {
      if (error instanceof TimeoutError && !parent.aborted) return undefined;
      throw error;
    }
  }

  async #sendRead(
    after: bigint,
    limit: number,
    nonce: string | undefined,
    signal: AbortSignal,
    finalCodes: ProblemCode[],
  ): Promise<HistoryPage> {
    const { dispatcher, verifier, chain } = this.client;
    const ledger = this.#ledger;
    const read = normalizeRecord("Call.Read", { wallet: this.#wallet, nonce, after, limit });
    const { state, header, entries } = await dispatcher.sendUntilVerified(
      {
        ledger,
        call: { kind: "read", ...read },
        answerKind: "wallet_page",
        getCredential: this.getCredential,
        finalCodes: ["not_found", "unauthorized", ...finalCodes],
        async verifyAnswer(page) {
          await verifier.verifyPage(ledger, read, page);
          if (nonce === undefined && page.entries.length < limit)
            throw new ProblemError("timeout", `cached page has fewer entries than limit=${limit}`);
        },
      },
      signal,
    );
    const { chainHeight, height, epoch, timeMillis = 0n } = getProvenHeader(header);
    // A cached read may be of any age.
    if (nonce !== undefined) chain.recordHeader(getProvenHeader(header));
    const { balance, sequence, keys = { signingKey: state.key, viewKeys: [] } } = state;
    return { balance, sequence, keys, chainHeight, height, epoch, timeMillis, entries };
  }

  /** Returns no entries after one block interval without any, or earlier if the client must poll. */
  async #watchEntries(after: bigint, parent: AbortSignal): Promise<WalletEntry[]> {
    const { dispatcher, verifier, network, getWatchSignal } = this.client;
    const [ledger, wallet] = [this.#ledger, this.#wallet];
    const watchSignal = getWatchSignal?.();
    if (watchSignal?.aborted) {
      await waitForDelay(network.blockIntervalMs / POLLS_PER_BLOCK, parent);
      return [];
    }
    const sendWatch = (signal: AbortSignal) =>
      new Promise<WalletEntry[]>((resolve, reject) => {
        const removeCallback = addAbortCallback(watchSignal, () => resolve([]));
        addAbortCallback(signal, removeCallback);
        dispatcher
          .sendUntilVerified(
            {
              ledger,
              call: { kind: "watch", wallet, after },
              answerKind: "wallet_page",
              getCredential: this.getCredential,
              verifyAnswer: (page) => verifier.verifyPage(ledger, { wallet, after }, page),
            },
            signal,
          )
          .then(({ entries }) => resolve(entries), reject);
      });
    try {
      return await runWithTimeout(network.blockIntervalMs, parent, sendWatch);
    } catch (error) {
      if (error instanceof TimeoutError) return [];
      throw error;
    }
  }
}
