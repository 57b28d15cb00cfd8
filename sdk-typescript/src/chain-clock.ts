// The chain height from which expiries are computed (docs/client.md, "Paying").
import { getAgeMs, Instant } from "./instant.js";

/** An estimate from an older observation is not used. */
const MAX_ESTIMATED_BLOCKS = 5;
/** How far a fact may be behind the chain when it arrives. */
const FACT_LAG_BLOCKS = 3;

class HeightObservation {
  height = 0n;
  seenAt?: Instant;

  recordHeight(height: bigint): void {
    if (height < this.height) return;
    this.height = height;
    this.seenAt = new Instant();
  }
}

/**
 * A signature whose expiry is too high stays valid after the ledger has forgotten its id. So only
 * the chain's signature sets the height for all ledgers. A header counts for its own ledger alone,
 * and only up to the height that the chain can have reached.
 */
export class ChainClock {
  readonly #newestFact = new HeightObservation();
  #newestBlockHeight = 0n;
  readonly #newestHeaders = new Map<number, HeightObservation>();

  constructor(private readonly blockIntervalMs: number) {}

  recordFact(height: bigint): void {
    this.#newestFact.recordHeight(height);
  }

  /** A block that a node relays may be old, so it is only a lower bound, and never makes an estimate. */
  recordBlock(height: bigint): void {
    if (height > this.#newestBlockHeight) this.#newestBlockHeight = height;
  }

  /** `chainHeight` must be that of a verified header of the ledger's current epoch. */
  recordHeader(ledger: number, chainHeight: bigint): void {
    const fact = this.#newestFact;
    if (Number(chainHeight - fact.height) > this.#countBlocksSince(fact) + FACT_LAG_BLOCKS) return;
    const observation = this.#newestHeaders.get(ledger) ?? new HeightObservation();
    this.#newestHeaders.set(ledger, observation);
    observation.recordHeight(chainHeight);
  }

  getHeight(ledger: number): bigint {
    const { height } = this.#findHighest(ledger);
    if (height < this.#newestBlockHeight) return this.#newestBlockHeight;
    return height;
  }

  /**
   * Returns undefined if the height was last seen MAX_ESTIMATED_BLOCKS or more intervals ago, or if a
   * relayed block refutes the estimate.
   */
  estimateHeight(ledger: number): bigint | undefined {
    const observation = this.#findHighest(ledger);
    const blockCount = this.#countBlocksSince(observation);
    if (blockCount >= MAX_ESTIMATED_BLOCKS) return undefined;
    const estimate = observation.height + BigInt(blockCount);
    return estimate < this.#newestBlockHeight ? undefined : estimate;
  }

  #countBlocksSince({ seenAt }: HeightObservation): number {
    return Math.floor(getAgeMs(seenAt) / this.blockIntervalMs);
  }

  #findHighest(ledger: number): HeightObservation {
    const fact = this.#newestFact;
    const header = this.#newestHeaders.get(ledger) ?? fact;
    const isNewer = getAgeMs(header.seenAt) < getAgeMs(fact.seenAt);
    return header.height > fact.height || (header.height === fact.height && isNewer)
      ? header
      : fact;
  }
}
