// Reads one wallet's entries by period, and its statements (docs/client-operations.md, "Statements").
import type { ChainClient } from "./chain-client.js";
import { EntryTimes } from "./entry-times.js";
import { ConflictError, FormatError, OpenPeriodError } from "./errors.js";
import { type HistoryPage, type HistoryReader, MAX_PAGE_ENTRIES } from "./history-reader.js";
import { type OriginLookups, OriginResolver, type StatementRow } from "./origin-resolver.js";
import type { OutcomeReader } from "./outcome-reader.js";
import { getLookupId } from "./payment-request.js";
import type { Reason } from "./schema.generated.js";
import { type CallOptions, DEFAULT_TIMEOUT_MS, runWithOptions, waitForDelay } from "./timeouts.js";
import {
  checkEntryLink,
  getBalanceChange,
  NEWEST_ENTRIES,
  type WalletEntry,
} from "./verification.js";

const MIN_POLL_INTERVAL_MS = 100;
/** A ledger refuses only a credit with terms for these. */
const REQUEST_REASONS: Reason[] = [
  "request_expired",
  "expiry_too_far",
  "already_paid",
  "ledger_full",
];

/** The timeout applies to each page. */
export interface StatementOptions extends CallOptions {
  /** Inclusive */
  from?: Date;
  /** Exclusive */
  to?: Date;
}

/**
 * A wallet's verified balances at both ends of a period. They include what holds reserve. The
 * period's rows have openingSequence < sequence <= closingSequence.
 */
export interface WalletStatement {
  openingSequence: bigint;
  openingBalance: bigint;
  closingSequence: bigint;
  closingBalance: bigint;
  /** The time of the read, at which a period without an end closes. */
  ledgerTime: Date;
}

interface Period {
  fromMillis?: bigint;
  toMillis?: bigint;
  /** A linearizable read, without entries. */
  latest: HistoryPage;
  /** Present if the ledger's time has not reached the period's last boundary. */
  error?: OpenPeriodError;
}

function convertToMillis(name: string, date: Date | undefined): bigint | undefined {
  if (date === undefined) return undefined;
  if (!(date instanceof Date) || Number.isNaN(date.getTime()))
    throw new FormatError(`${name} is not a valid Date`);
  return BigInt(date.getTime());
}

/** A genesis gives a balance without an entry, so the first entry's predecessor may have one. */
export function getStateBefore(entry: WalletEntry): { sequence: bigint; balance: bigint } {
  return { sequence: entry.sequence - 1n, balance: entry.balance - getBalanceChange(entry) };
}

export class StatementReader {
  constructor(
    private readonly address: string,
    private readonly chain: ChainClient,
    private readonly history: HistoryReader,
    private readonly outcomes: OutcomeReader,
  ) {}

  async *readEntries(options: StatementOptions): AsyncGenerator<WalletEntry> {
    const { fromMillis, toMillis, latest, error } = await this.#awaitPeriod(options);
    yield* this.#readPeriod(fromMillis, toMillis, latest.sequence, options);
    if (error) throw error;
  }

  async readStatement(options: StatementOptions): Promise<WalletStatement> {
    const { fromMillis, toMillis, latest, error } = await this.#awaitPeriod(options);
    if (error) throw error;
    const findBoundary = async (timeMillis: bigint | undefined) => {
      const entries = this.#readPeriod(timeMillis, undefined, latest.sequence, options, 1);
      for await (const entry of entries) return getStateBefore(entry);
      return latest;
    };
    const opening = await findBoundary(fromMillis);
    const closing = toMillis === undefined ? latest : await findBoundary(toMillis);
    return {
      openingSequence: opening.sequence,
      openingBalance: opening.balance,
      closingSequence: closing.sequence,
      closingBalance: closing.balance,
      ledgerTime: new Date(Number(latest.timeMillis)),
    };
  }

  async *readRows(after: bigint, end: bigint, options: CallOptions): AsyncGenerator<StatementRow> {
    for (let cursor = after; cursor < end; ) {
      const limit = Math.min(Number(end - cursor), MAX_PAGE_ENTRIES);
      const rows = await runWithOptions(options, async (signal) => {
        const { entries } = await this.history.readPage(cursor, limit, signal);
        return new OriginResolver(this.address, this.#createLookups(signal)).createRows(entries);
      });
      if (rows.length === 0)
        throw new RangeError(`closingSequence=${end} exceeds the wallet's sequence=${cursor}`);
      yield* rows;
      cursor += BigInt(rows.length);
    }
  }

  #createLookups(signal: AbortSignal): OriginLookups {
    const { outcomes } = this;
    return {
      findOutcome: async (id) => (await outcomes.findIndexedResult(id, signal))?.result,
      findRowRequest: (rowId) => outcomes.findRowRequest(rowId, signal),
      async findRequestCredit(requestId) {
        const proof = await outcomes.findIndexedResult(getLookupId(requestId), signal);
        if (proof?.result.kind !== "request_payment") return undefined;
        return outcomes.fetchRequestCredit(proof, signal).catch((error) => {
          if (error instanceof ConflictError) return undefined;
          throw error;
        });
      },
      async hasTerms(debit, requestId) {
        if (await outcomes.isRequestPayment(requestId, debit, signal)) return true;
        // The recipient's ledger may have refused the credit, or not yet received it.
        const outcome = await outcomes.fetchOutcome(debit.id, signal);
        const result = await outcomes.completeOutcome(debit.id, outcome, signal);
        return result.status === "refunded"
          ? REQUEST_REASONS.includes(result.reason)
          : outcomes.isRequestPayment(requestId, debit, signal);
      },
    };
  }

  /** Waits for the ledger's time to reach `to`, or `from` without it, unless that outlasts the timeout. */
  async #awaitPeriod(options: StatementOptions): Promise<Period> {
    const fromMillis = convertToMillis("from", options.from);
    const toMillis = convertToMillis("to", options.to);
    if (fromMillis !== undefined && toMillis !== undefined && fromMillis > toMillis)
      throw new FormatError("from is later than to");
    const boundaryMs = Number(toMillis ?? fromMillis ?? 0);
    const deadlineMs = performance.now() + (options.timeoutMs ?? DEFAULT_TIMEOUT_MS);
    while (true) {
      const latest = await runWithOptions(options, (signal) =>
        this.history.readPage(NEWEST_ENTRIES, 0, signal),
      );
      const ledgerTimeMs = Number(latest.timeMillis);
      const delayMs = boundaryMs - ledgerTimeMs;
      if (delayMs <= 0) return { fromMillis, toMillis, latest };
      if (delayMs > deadlineMs - performance.now()) {
        const error = new OpenPeriodError(new Date(boundaryMs), new Date(ledgerTimeMs));
        return { fromMillis, toMillis, latest, error };
      }
      const boundedDelayMs = Math.min(Math.max(delayMs, MIN_POLL_INTERVAL_MS), DEFAULT_TIMEOUT_MS);
      await waitForDelay(boundedDelayMs, options.signal);
    }
  }

  /** Yields the period's entries among the first `sequence`. */
  async *#readPeriod(
    fromMillis: bigint | undefined,
    toMillis: bigint | undefined,
    sequence: bigint,
    options: CallOptions,
    maxPageEntries = MAX_PAGE_ENTRIES,
  ): AsyncGenerator<WalletEntry> {
    const { chain } = this;
    const times = new EntryTimes({
      fetchBlocks: (height) => chain.retryQuery(() => chain.fetchBlocks(height), options),
    });
    const isBefore = async (entry: WalletEntry, timeMillis: bigint) =>
      (await times.getTimeMillis(entry)) < timeMillis;
    let cursor = await runWithOptions(options, async (signal) =>
      fromMillis
        ? this.history.findLastSequenceBefore(
            (entry) => isBefore(entry, fromMillis),
            sequence,
            signal,
          )
        : 0n,
    );
    let previous: WalletEntry | undefined;
    let limit = maxPageEntries;
    while (cursor < sequence) {
      const count = Math.min(limit, Number(sequence - cursor));
      const entries = await runWithOptions(options, (signal) =>
        toMillis === undefined
          ? this.history.readEntries(cursor, count, signal)
          : this.history.readEntriesBeforeGap(cursor, count, signal),
      );
      limit = Math.min(2 * entries.length, maxPageEntries);
      for (const entry of entries) {
        if (previous) checkEntryLink(previous, entry);
        if (toMillis !== undefined && !(await isBefore(entry, toMillis))) return;
        previous = entry;
        // The cursor can precede the period if a read of the search was unavailable.
        if (!fromMillis || !(await isBefore(entry, fromMillis))) yield entry;
      }
      cursor += BigInt(entries.length);
    }
  }
}
