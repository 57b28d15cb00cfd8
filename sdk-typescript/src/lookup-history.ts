// Tells an overload of a ledger's members from an outage (docs/client-calls.md, "The deadline").

/** Queues do not shrink with the block interval. */
const MIN_PERIOD_MS = 4000;

export function getOverloadPeriodMs(blockIntervalMs: number): number {
  return Math.max(blockIntervalMs, MIN_PERIOD_MS);
}

/** When a payment's lookup on one ledger completed, or a majority refused a poll as overloaded. */
export class LookupHistory {
  lastRefusalMs = Number.NEGATIVE_INFINITY;
  #lastServiceMs = performance.now();
  #lastOutageEndMs = Number.NEGATIVE_INFINITY;

  constructor(private readonly blockIntervalMs: number) {}

  recordAnswer(): void {
    this.#lastOutageEndMs = this.getLastOutageEndMs();
    this.#lastServiceMs = performance.now();
  }

  recordRefusal(): void {
    this.recordAnswer();
    this.lastRefusalMs = this.#lastServiceMs;
  }

  /** Returns the current time during an outage. An idle interval counts as one too. */
  getLastOutageEndMs(): number {
    const nowMs = performance.now();
    const isOutage = nowMs - this.#lastServiceMs >= getOverloadPeriodMs(this.blockIntervalMs) / 2;
    return isOutage ? nowMs : this.#lastOutageEndMs;
  }
}
