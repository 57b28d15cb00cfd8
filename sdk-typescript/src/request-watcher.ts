// The recipient's view of its payment requests (docs/client-operations.md, "Payment requests").
import type { HistoryReader } from "./history-reader.js";
import type { OutcomeReader } from "./outcome-reader.js";
import type { PaymentRequest } from "./payment-request.js";
import type { ResultProof } from "./schema.generated.js";
import { addAbortCallback, runWithTimeout } from "./timeouts.js";
import { NEWEST_ENTRIES, type WalletEntry } from "./verification.js";

/** A committed header's values. The stream has passed on every entry before it. */
type Position = Pick<WalletEntry, "chainHeight" | "timeMillis">;

interface Waiter {
  onPosition(position: Position, entry?: WalletEntry): void;
  onError(error: unknown): void;
}

interface Stream {
  controller: AbortController;
  position?: Position;
}

/** The proof of the request's RequestPayment, or its expiry. */
export type RequestOutcome = ResultProof | "expired";

function hasExpired({ expiresAt }: PaymentRequest, { timeMillis = 0n }: Position): boolean {
  return timeMillis >= expiresAt.getTime();
}

/** All waiting calls share one stream of the wallet's entries, which tells them when to look again. */
export class RequestWatcher {
  readonly #waiters = new Set<Waiter>();
  #stream?: Stream;

  constructor(
    private readonly history: HistoryReader,
    private readonly outcomes: OutcomeReader,
  ) {}

  /** Returns undefined if the request can still be paid. */
  async findOutcome(
    request: PaymentRequest,
    signal: AbortSignal,
  ): Promise<RequestOutcome | undefined> {
    const page = await this.history.readPage(NEWEST_ENTRIES, 0, signal);
    return hasExpired(request, page)
      ? this.#findOutcomeThrough(request, page, signal)
      : this.outcomes.findRequestPayment(request.id, "current", signal);
  }

  waitForOutcome(request: PaymentRequest, parent: AbortSignal): Promise<RequestOutcome> {
    return runWithTimeout(Number.POSITIVE_INFINITY, parent, (signal) => {
      return new Promise((resolve, reject) => {
        let isFirstPosition = true;
        let isExpirySeen = false;
        const waiter: Waiter = {
          onPosition: (position, entry) => {
            const mayBePayment =
              entry?.type === "credit" &&
              entry.amount === request.amount &&
              entry.memo === request.reference;
            const isExpiry = !isExpirySeen && hasExpired(request, position);
            if (!isFirstPosition && !mayBePayment && !isExpiry) return;
            isFirstPosition = false;
            isExpirySeen ||= isExpiry;
            this.#findOutcomeThrough(request, position, signal).then(
              (outcome) => outcome && resolve(outcome),
              reject,
            );
          },
          onError: reject,
        };
        this.#waiters.add(waiter);
        addAbortCallback(signal, () => {
          this.#waiters.delete(waiter);
          if (this.#waiters.size === 0) this.#stopStream();
          reject(signal.reason);
        });
        const { position } = this.#stream ?? this.#startStream();
        if (position) waiter.onPosition(position);
      });
    });
  }

  /** A member whose header has a higher chain height has committed the update at `position`. */
  async #findOutcomeThrough(request: PaymentRequest, position: Position, signal: AbortSignal) {
    const minChainHeight = position.chainHeight + 1n;
    const isExpired = hasExpired(request, position);
    const bound = { minChainHeight, isCounterparty: () => isExpired };
    const payment = await this.outcomes.findRequestPayment(request.id, bound, signal);
    return payment ?? (isExpired ? "expired" : undefined);
  }

  #startStream(): Stream {
    const stream: Stream = { controller: new AbortController() };
    const { signal } = stream.controller;
    const reportPosition = (position: Position, entry?: WalletEntry) => {
      if (signal.aborted) return;
      stream.position = position;
      for (const waiter of this.#waiters) waiter.onPosition(position, entry);
    };
    const followWallet = async () => {
      const page = await this.history.readPage(NEWEST_ENTRIES, 0, signal);
      reportPosition(page);
      for await (const entry of this.history.followEntries(page.sequence, signal, reportPosition))
        reportPosition(entry, entry);
    };
    followWallet().catch((error) => {
      if (signal.aborted) return;
      this.#stopStream();
      for (const waiter of this.#waiters) waiter.onError(error);
    });
    this.#stream = stream;
    return stream;
  }

  #stopStream(): void {
    this.#stream?.controller.abort();
    this.#stream = undefined;
  }
}
