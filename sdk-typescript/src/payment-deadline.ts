// Ends a payment within 3 blocks under overload (docs/client-calls.md, "The deadline").
import { hasProblemCode, OverloadedError } from "./errors.js";
import { getOverloadPeriodMs, type LookupHistory } from "./lookup-history.js";
import type { CallObserver } from "./pending-call.js";
import { runWithTimeout, waitForDelay } from "./timeouts.js";

const ABOVE_RATE = "destination_unavailable: the recipient's ledger is above its rate";
const STALLED_QUEUE = "overloaded: the ledger is stalled, and its queue is full";

/** Whether a node claims that ledgers which commit have no capacity for the call. */
export function showsFullCapacity(error: unknown): boolean {
  if (hasProblemCode(error, "overloaded")) return error.message !== STALLED_QUEUE;
  return hasProblemCode(error, "destination_unavailable") && error.message === ABOVE_RATE;
}

/** A payment's signature expires early, and is renewed unless an overload has delayed it. */
export class PaymentDeadline implements CallObserver {
  readonly #startedAtMs = performance.now();
  readonly #periodMs: number;
  /** The last early signature is valid through the block of this time. */
  readonly #lastBlockAtMs: number;
  readonly #refusingMembers = new Set<number>();
  #memberCount = 0;
  #wasRefused = false;
  #isInterrupted = false;
  #submittedAtMs?: number;
  #escalatedAtMs?: number;
  #deferredAtMs?: number;

  constructor(private readonly blockIntervalMs: number) {
    this.#periodMs = getOverloadPeriodMs(blockIntervalMs);
    this.#lastBlockAtMs = this.#startedAtMs + 1.5 * this.#periodMs;
  }

  get cancellationTimeoutMs(): number {
    return this.#periodMs / 4;
  }

  /** Fails lookUp, which precedes the signature, once only the members' overload has delayed it. */
  async limitLookup<T>(
    lookUp: (signal: AbortSignal) => Promise<T>,
    history: LookupHistory,
    parent: AbortSignal,
  ): Promise<T> {
    const hasWaitedThroughOutage = () =>
      history.getLastOutageEndMs() - this.#startedAtMs >= this.#periodMs / 2;
    const result = await runWithTimeout(Number.POSITIVE_INFINITY, parent, (signal) => {
      const lookup = lookUp(signal);
      const watchRefusals = async () => {
        await waitForDelay(this.#periodMs, signal);
        while (!signal.aborted && !hasWaitedThroughOutage()) {
          const nowMs = performance.now();
          const followsOutage = nowMs - history.getLastOutageEndMs() < 2 * this.#periodMs;
          if (!followsOutage && nowMs - history.lastRefusalMs < this.#periodMs / 2)
            throw new OverloadedError();
          await waitForDelay(this.#periodMs / 4, signal);
        }
        return lookup;
      };
      return Promise.race([lookup, watchRefusals()]);
    });
    history.recordAnswer();
    this.#isInterrupted ||= hasWaitedThroughOutage();
    return result;
  }

  /** Returns an expiry from minExpiry to maxExpiry, for a signature at chainHeight. */
  chooseExpiry(chainHeight: bigint, minExpiry: bigint, maxExpiry: bigint): bigint {
    const remainingMs = this.#lastBlockAtMs - performance.now();
    const isRenewal = this.#submittedAtMs !== undefined;
    if (this.#hasOtherDelay() || (isRenewal && remainingMs <= 0)) return maxExpiry;
    const blockCount = Math.floor(Math.max(0, remainingMs) / this.blockIntervalMs);
    const expiry = chainHeight + BigInt(blockCount);
    if (expiry >= maxExpiry) return maxExpiry;
    return expiry < minExpiry ? minExpiry : expiry;
  }

  /** Whether the expiry of an early signature ends the payment. */
  isMissed(): boolean {
    return performance.now() >= this.#lastBlockAtMs && this.#wasRefused && !this.#hasOtherDelay();
  }

  #hasOtherDelay(): boolean {
    // An honest leader takes an escalated request first, so this one may be a censor.
    const isHeldByMembers =
      this.#escalatedAtMs !== undefined &&
      performance.now() - this.#escalatedAtMs >= this.#periodMs / 4 &&
      this.#refusingMembers.size <= this.#memberCount / 2;
    return this.#isInterrupted || isHeldByMembers;
  }

  recordStart(): number {
    this.#submittedAtMs ??= performance.now();
    return this.#submittedAtMs;
  }

  recordEscalation(memberCount: number): void {
    this.#memberCount = memberCount;
    this.#escalatedAtMs ??= performance.now();
  }

  recordFailure(error: unknown, member?: number): void {
    this.#isInterrupted ||= hasProblemCode(error, "unauthorized");
    if (member !== undefined) {
      if (showsFullCapacity(error)) this.#refusingMembers.add(member);
    } else if (showsFullCapacity(error)) {
      this.#wasRefused = true;
      this.#deferredAtMs = undefined;
    } else if (!hasProblemCode(error, "expired")) {
      this.#deferredAtMs ??= performance.now();
      this.#isInterrupted ||= performance.now() - this.#deferredAtMs >= this.#periodMs / 2;
    }
  }
}
