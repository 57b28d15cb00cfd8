import { type HistoryReader, MAX_PAGE_ENTRIES } from "./history-reader.js";
import { getAttemptId, type PaymentRequest } from "./payment-request.js";
import { addAbortCallback, runWithTimeout } from "./timeouts.js";
import { checkEntryLink, NEWEST_ENTRIES, type WalletEntry } from "./verification.js";

/** How far the clock that created a request may be ahead of this process's or the ledger's. */
const CLOCK_MARGIN_MS = 120_000;
const FIRST_PAGE_ENTRIES = 16;

interface Waiter {
  onCredit(entry: WalletEntry): void;
  /** The ledger's time, up to which every entry has been passed on. */
  onTime(timeMillis: bigint): void;
  onError(error: unknown): void;
}

function isPaymentOf(request: PaymentRequest, entry: WalletEntry): boolean {
  return (
    entry.type === "credit" &&
    entry.amount === request.amount &&
    getAttemptId(entry, 0) === request.id
  );
}

/** Finds the credits that pay a wallet's payment requests. All waiting calls share one stream. */
export class CreditWatcher {
  readonly #waiters = new Map<Waiter, PaymentRequest>();
  #stream?: { controller: AbortController; started: Promise<void> };

  constructor(
    private readonly history: HistoryReader,
    /** How long after a request's expiry a payment that was signed in time may still arrive. */
    private readonly graceMs: number,
  ) {}

  /** Returns undefined once the request has expired unpaid. */
  waitForCredit(request: PaymentRequest, parent: AbortSignal): Promise<WalletEntry | undefined> {
    const deadlineMs = (request.expiresAt?.getTime() ?? Number.POSITIVE_INFINITY) + this.graceMs;
    return runWithTimeout(Number.POSITIVE_INFINITY, parent, async (signal) => {
      let failSearch: (error: unknown) => void;
      const failure = new Promise<never>((_, reject) => {
        failSearch = reject;
      });
      const laterCredit = new Promise<WalletEntry | undefined>((resolve) => {
        const waiter: Waiter = {
          onCredit: resolve,
          onTime: (timeMillis) => timeMillis > deadlineMs && resolve(undefined),
          onError: failSearch,
        };
        this.#waiters.set(waiter, request);
        addAbortCallback(signal, () => {
          this.#waiters.delete(waiter);
          if (this.#waiters.size === 0) this.#stopStream();
          failSearch(signal.reason);
        });
      });
      const searchHistory = async () => {
        // The search must end at or after the entry at which the stream starts.
        await this.#startStream();
        const { credit, timeMillis } = await this.#findEarlierCredit(request, signal);
        return credit ?? (timeMillis > deadlineMs ? undefined : laterCredit);
      };
      return Promise.race([searchHistory(), failure]);
    });
  }

  async #findEarlierCredit(request: PaymentRequest, signal: AbortSignal) {
    const page = await this.history.readPage(NEWEST_ENTRIES, FIRST_PAGE_ENTRIES, signal);
    const { id } = request;
    const createdAtMs = id[14] === "7" ? Number.parseInt(id.slice(0, 13).replace("-", ""), 16) : 0;
    const clockLeadMs = Math.max(0, Date.now() - Number(page.timeMillis));
    const earliestMs = createdAtMs - clockLeadMs - CLOCK_MARGIN_MS;
    let credit: WalletEntry | undefined;
    for (let { entries } = page; ; ) {
      credit = entries.find((entry) => isPaymentOf(request, entry)) ?? credit;
      const [oldest] = entries;
      if (!oldest || oldest.sequence === 1n || (oldest.timeMillis ?? 0n) < earliestMs) break;
      const count = Math.min(MAX_PAGE_ENTRIES, entries.length * 4, Number(oldest.sequence - 1n));
      entries = await this.history.readEntries(oldest.sequence - 1n - BigInt(count), count, signal);
      checkEntryLink(entries.at(-1) as WalletEntry, oldest);
    }
    return { credit, timeMillis: page.timeMillis };
  }

  #startStream(): Promise<void> {
    if (this.#stream) return this.#stream.started;
    const controller = new AbortController();
    const { signal } = controller;
    const firstPage = this.history.readPage(NEWEST_ENTRIES, 0, signal);
    this.#stream = { controller, started: firstPage.then(() => {}) };
    firstPage
      .then(({ sequence }) => this.#followWallet(sequence, signal))
      .catch((error) => {
        if (signal.aborted) return;
        this.#stopStream();
        for (const waiter of this.#waiters.keys()) waiter.onError(error);
      });
    return this.#stream.started;
  }

  async #followWallet(after: bigint, signal: AbortSignal): Promise<void> {
    const reportTime = ({ timeMillis = 0n }: { timeMillis?: bigint }) => {
      for (const waiter of this.#waiters.keys()) waiter.onTime(timeMillis);
    };
    for await (const entry of this.history.followEntries(after, signal, reportTime)) {
      for (const [waiter, request] of this.#waiters)
        if (isPaymentOf(request, entry)) waiter.onCredit(entry);
      reportTime(entry);
    }
  }

  #stopStream(): void {
    this.#stream?.controller.abort();
    this.#stream = undefined;
  }
}
