// Follows a view key's feed, and detects any gap in it (docs/feed.md, "Protocol").
import { formatAddress } from "./address.js";
import { copyOptions } from "./argument-copies.js";
import { createCredentialSource } from "./credentials.js";
import {
  ConflictError,
  FormatError,
  hasProblemCode,
  requireProof,
  TimeoutError,
} from "./errors.js";
import { hashRecord, hashResult, isValidPath, ZERO_HASH } from "./hashing.js";
import { HistoryReader } from "./history-reader.js";
import { createReadNonce } from "./ids.js";
import { getPublicKey, type WalletKey } from "./keys.js";
import { mergeIterators } from "./merge-iterators.js";
import type { NetworkClient } from "./network-client.js";
import type { Answer_FeedPage, Credential, FeedState } from "./schema.generated.js";
import { addAbortCallback, type CallOptions, runWithOptions } from "./timeouts.js";
import { checkNonce, getProvenHeader, type WalletEntry } from "./verification.js";

const PAGE_ITEM_COUNT = 256;
const CHECKSUM_DIGITS = 12;
const CURSOR_PART_PATTERN = /^([0-9]{1,9}):([0-9]{1,18})(?::([0-9a-f]{12}))?$/;

/** One verified entry of a feed. The wallet and its sequence identify it. */
export interface FeedEvent {
  wallet: string;
  /** The entry's position in its wallet's history. */
  sequence: bigint;
  /** Absent if the wallet has revoked the key, as a majority of its members has confirmed. */
  entry?: WalletEntry;
  /** Resumes the feed after this event. */
  cursor: string;
}

/** The timeout applies to each page. */
export interface FeedOptions extends CallOptions {
  /** An event's cursor, or the start of some ledgers, such as "0:0,2:0". */
  after: string;
}

/** The end of a prefix of one ledger's feed. checksum has the first digits of its head, or none. */
interface Position {
  sequence: bigint;
  checksum: string;
}

type PositionedEvent = Omit<FeedEvent, "cursor"> & { position: Position };

function parseCursor(text: string): Map<number, Position> {
  const positions = new Map<number, Position>();
  for (const part of `${text}`.split(",")) {
    const [, ledger, sequence, checksum = ""] = CURSOR_PART_PATTERN.exec(part) ?? [];
    if (sequence === undefined || positions.has(Number(ledger))) {
      throw new FormatError(
        "after is neither an event's cursor nor LEDGER:SEQUENCE for distinct ledgers, such as 0:0,2:0",
      );
    }
    positions.set(Number(ledger), { sequence: BigInt(sequence), checksum });
  }
  return new Map([...positions].sort(([left], [right]) => left - right));
}

function formatCursor(positions: Map<number, Position>): string {
  return Array.from(
    positions,
    ([ledger, { sequence, checksum }]) => `${ledger}:${sequence}${checksum && `:${checksum}`}`,
  ).join();
}

/** Returns each item with the feed's head before and after it. */
function linkItems({ previous, items }: Answer_FeedPage) {
  let head = previous;
  return items.map((item) => {
    const entry = item.kind === "disclosed" ? item.entry : undefined;
    const { wallet, sequence } = item.kind === "disclosed" ? item.entry : item;
    const entryHash =
      item.kind === "disclosed"
        ? hashResult({ kind: "wallet_entry", ...item.entry })
        : item.entryHash;
    const link = { previous: head, wallet, sequence, entryHash };
    head = hashRecord("FeedLink", link);
    return { ...link, entry, head };
  });
}

/** One pass over one ledger's feed. */
class LedgerPass {
  constructor(
    private readonly client: NetworkClient,
    private readonly ledger: number,
    private readonly key: string,
    private readonly getCredential: (node: number) => Credential,
    private position: Position,
    private readonly options: CallOptions,
  ) {}

  /** A wait cannot prove that nothing happened, so a linearizable read follows each block. */
  async *readPages(follows: boolean): AsyncGenerator<PositionedEvent[]> {
    do {
      const { sequence, head } = await this.#readState();
      if (this.position.sequence >= sequence) this.#requirePosition(sequence, head);
      while (this.position.sequence < sequence) {
        const minCount = Math.min(Number(sequence - this.position.sequence), PAGE_ITEM_COUNT);
        yield await this.#readEvents(minCount);
      }
      const deadlineMs = performance.now() + this.client.network.blockIntervalMs;
      while (follows && performance.now() < deadlineMs)
        yield await this.#readEvents(1, Math.ceil(deadlineMs - performance.now()));
    } while (follows);
  }

  /** Throws unless the cursor is at `sequence`, where the feed has `head`. */
  #requirePosition(sequence: bigint, head: string): void {
    const { position, ledger } = this;
    if (position.sequence === sequence && head.startsWith(position.checksum)) return;
    throw new ConflictError(
      `the cursor's sequence=${position.sequence} on ledger=${ledger} is no position in this key's feed. It is another key's, or a declared base has voided its event`,
    );
  }

  #readState(): Promise<FeedState> {
    const { client, ledger, key, getCredential } = this;
    const nonce = createReadNonce();
    return runWithOptions(this.options, async (signal) => {
      // The chain's not_found for an unknown ledger is no statement about the feed.
      await client.dispatcher.waitForRoute(ledger, signal);
      try {
        const answer = await client.dispatcher.sendUntilVerified(
          {
            ledger,
            call: { kind: "get_feed_head", key, nonce },
            answerKind: "feed_head",
            getCredential,
            finalCodes: ["not_found"],
            async verifyAnswer({ state, statePath, header: proof, noncePath }) {
              const header = await client.verifier.verifyHeader(ledger, proof);
              requireProof(
                state.key === key &&
                  isValidPath(hashRecord("FeedState", state), statePath, header.stateRoot),
                `feed of key=${key} is not proven at height=${header.height}`,
              );
              checkNonce(nonce, noncePath, header);
            },
          },
          signal,
        );
        client.chain.recordHeader(getProvenHeader(answer.header));
        return answer.state;
      } catch (error) {
        if (hasProblemCode(error, "not_found")) return { key, sequence: 0n, head: ZERO_HASH };
        throw error;
      }
    });
  }

  /** Returns at least minCount new items. With waitMs, returns none after that time. */
  async #readPage(minCount: number, waitMs: number | undefined) {
    const { client, ledger, key, getCredential, options } = this;
    const [after, waits] = [this.position.sequence, waitMs !== undefined];
    const verifyPage = async (page: Answer_FeedPage) => {
      const [segment, links] = [page.anchor.result, linkItems(page)];
      requireProof(
        segment.kind === "feed_segment" &&
          segment.state.key === key &&
          segment.state.head === links.at(-1)?.head,
        `items of the page do not end at a segment of key=${key}`,
      );
      const newCount = Number(segment.state.sequence - after);
      requireProof(
        newCount >= minCount && newCount <= links.length,
        `page of ${links.length} items has ${newCount} after=${after}, expected at least ${minCount}`,
      );
      await client.verifier.verifyResult(ledger, page.anchor);
      newLinksByPage.set(page, links.slice(-newCount));
    };
    const newLinksByPage = new Map<Answer_FeedPage, ReturnType<typeof linkItems>>();
    const call = { kind: "get_feed_page" as const, key, after, waits };
    try {
      const timeoutMs = waitMs ?? options.timeoutMs;
      const page = await runWithOptions({ ...options, timeoutMs }, (signal) =>
        client.dispatcher.sendUntilVerified(
          { ledger, call, answerKind: "feed_page", getCredential, verifyAnswer: verifyPage },
          signal,
        ),
      );
      return newLinksByPage.get(page) ?? [];
    } catch (error) {
      if (waits && error instanceof TimeoutError) return [];
      throw error;
    }
  }

  async #readEvents(minCount: number, waitMs?: number): Promise<PositionedEvent[]> {
    const events: PositionedEvent[] = [];
    const revokedWallets = new Set<string>();
    for (const link of await this.#readPage(minCount, waitMs)) {
      this.#requirePosition(this.position.sequence, link.previous);
      const checksum = link.head.slice(0, CHECKSUM_DIGITS);
      this.position = { sequence: this.position.sequence + 1n, checksum };
      const wallet = formatAddress({ ledger: this.ledger, key: link.wallet });
      let { sequence, entry } = link;
      if (!entry && !revokedWallets.has(wallet)) entry = await this.#findEntry(wallet, sequence);
      if (!entry) revokedWallets.add(wallet);
      events.push({ wallet, sequence, ...(entry && { entry }), position: this.position });
    }
    return events;
  }

  /** Reads a withheld entry from its wallet's history. Returns undefined if the key is revoked. */
  async #findEntry(wallet: string, sequence: bigint): Promise<WalletEntry | undefined> {
    const history = new HistoryReader(this.client, wallet, this.getCredential);
    try {
      const { entries } = await runWithOptions(this.options, (signal) =>
        history.readPage(sequence - 1n, 1, signal),
      );
      requireProof(entries[0], `wallet=${wallet} has no entry with sequence=${sequence}`);
      return entries[0];
    } catch (error) {
      if (hasProblemCode(error, "unauthorized")) return undefined;
      throw error;
    }
  }
}

/** Reads the entries of all wallets that have added one view key. Events of different ledgers have no order. */
export class FeedReader {
  readonly publicKey: string;
  readonly #seed: Uint8Array;

  constructor(
    private readonly client: NetworkClient,
    viewKey: WalletKey,
  ) {
    if (viewKey?.role !== "view")
      throw new FormatError(
        `key has role=${viewKey?.role ?? "signing"}, and only a view key has a feed`,
      );
    this.#seed = Uint8Array.from(viewKey.seed);
    this.publicKey = getPublicKey(viewKey);
  }

  /** Ends once it has yielded every event from before its start. Another feed's cursor throws ConflictError. */
  readEvents(options: FeedOptions): AsyncGenerator<FeedEvent> {
    return this.#mergeLedgers(parseCursor(options.after), copyOptions(options), false);
  }

  /** Like readEvents, but continues across outages and takeovers until `signal` aborts. */
  followEvents({ after, signal }: Omit<FeedOptions, "timeoutMs">): AsyncGenerator<FeedEvent> {
    const options = { signal, timeoutMs: Number.POSITIVE_INFINITY };
    return this.#mergeLedgers(parseCursor(after), options, true);
  }

  async *#mergeLedgers(
    positions: Map<number, Position>,
    { signal, timeoutMs }: CallOptions,
    follows: boolean,
  ): AsyncGenerator<FeedEvent> {
    const { client, publicKey } = this;
    const controller = new AbortController();
    const removeCallback = addAbortCallback(signal, () => controller.abort(signal?.reason));
    const options = { signal: controller.signal, timeoutMs };
    const passes = new Map<number, AsyncIterator<PositionedEvent[]>>();
    try {
      signal?.throwIfAborted();
      for (const [ledger, position] of positions) {
        const getCredential = createCredentialSource(client, this.#seed, ledger);
        const pass = new LedgerPass(client, ledger, publicKey, getCredential, position, options);
        passes.set(ledger, pass.readPages(follows));
      }
      for await (const [ledger, events] of mergeIterators(passes)) {
        for (const { position, ...event } of events) {
          signal?.throwIfAborted();
          yield { ...event, cursor: formatCursor(positions.set(ledger, position)) };
        }
      }
    } catch (error) {
      if (!follows || !signal?.aborted) throw error;
    } finally {
      removeCallback();
      controller.abort();
    }
  }
}
