import { type CallOptions, runWithOptions, waitForDelay } from "./timeouts.js";

const MIN_LOOKUP_COUNT = 64;
const MAX_LOOKUP_COUNT = 2048;
const TARGET_LATENCY_MS = 1000;

/**
 * Bounds the lookups in flight, and gives each its own timeout. The bound shrinks on a slow link, so
 * that no lookup spends its timeout behind the others.
 */
export class LookupWindow {
  readonly #lookups = new Set<Promise<void>>();
  #maxOpenCount = MIN_LOOKUP_COUNT;
  #openCount = 0;
  #failure?: { error: unknown };
  #onRoom?: () => void;

  constructor(private readonly options: CallOptions) {}

  get isFull(): boolean {
    return this.#openCount >= this.#maxOpenCount;
  }

  /**
   * Await it only if isFull: lookups that start in one microtask share their requests and the
   * members' signatures. Calls must not overlap. Throws the first error that no onError has taken.
   */
  async waitForRoom(): Promise<void> {
    await new Promise<void>((resolve) => (this.#onRoom = resolve));
    if (this.#failure) throw this.#failure.error;
  }

  /** `follow` may wait for another ledger, so it counts only for TARGET_LATENCY_MS. */
  startLookup<T>(
    lookUp: (signal: AbortSignal) => Promise<T>,
    follow: (answer: T, signal: AbortSignal) => Promise<void>,
    onError = (error: unknown): unknown => (this.#failure ??= { error }),
  ): void {
    this.#openCount++;
    let isCounted = true;
    const releaseRoom = () => {
      if (isCounted && --this.#openCount <= this.#maxOpenCount / 2) this.#onRoom?.();
      isCounted = false;
    };
    const startedAtMs = performance.now();
    const lookup = runWithOptions(this.options, async (signal) => {
      const answer = await lookUp(signal);
      const step = performance.now() - startedAtMs < TARGET_LATENCY_MS ? 1 : -1;
      this.#maxOpenCount = Math.min(
        Math.max(this.#maxOpenCount + step, MIN_LOOKUP_COUNT),
        MAX_LOOKUP_COUNT,
      );
      if (answer) waitForDelay(TARGET_LATENCY_MS, signal).then(releaseRoom);
      await follow(answer, signal);
    })
      .catch(onError)
      .then(() => {
        releaseRoom();
        this.#lookups.delete(lookup);
      });
    this.#lookups.add(lookup);
  }

  /** As awaitLookups, after the caller has handled a failure. */
  async drainLookups(): Promise<void> {
    await Promise.all(this.#lookups);
    this.#failure = undefined;
  }

  async awaitLookups(): Promise<void> {
    await Promise.all(this.#lookups);
    if (this.#failure) throw this.#failure.error;
  }
}
