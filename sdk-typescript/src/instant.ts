/** A point in time. performance.now() stops while the host is suspended, and Date.now() can step. */
export class Instant {
  readonly #monotonicMs = performance.now();
  readonly #wallMs = Date.now();

  /** Takes the larger of both clocks' intervals, so that nothing old counts as recent. */
  get elapsedMs(): number {
    return Math.max(performance.now() - this.#monotonicMs, Date.now() - this.#wallMs);
  }
}

/** What has never happened is infinitely old. */
export function getAgeMs(instant: Instant | undefined): number {
  return instant?.elapsedMs ?? Number.POSITIVE_INFINITY;
}
