// The chain height from which expiries are computed (docs/client.md, "Paying").

/** An estimate from an older observation is not used. */
const MAX_ESTIMATED_BLOCKS = 5;
/** How far a fact may be behind the chain when it arrives. */
const FACT_LAG_BLOCKS = 3;

class HeightObservation {
  height = 0n;
  seenAtMs = Number.NEGATIVE_INFINITY;

  recordHeight(height: bigint): void {
    if (height < this.height) return;
    this.height = height;
    this.seenAtMs = performance.now();
  }
}

/**
 * A signature whose expiry is too high stays valid after the ledger has forgotten its id. So only
 * the chain's signature sets the height for all ledgers. A header counts for its own ledger alone,
 * and only up to the height that the chain can have reached.
 */
export class ChainClock {
  readonly #newestFact = new HeightObservation();
  readonly #newestBlock = new HeightObservation();
  readonly #newestHeaders = new Map<number, HeightObservation>();

  constructor(private readonly blockIntervalMs: number) {}

  recordFact(height: bigint): void {
    this.#newestFact.recordHeight(height);
  }

  /** A block that a node relays may be old, so unlike a fact it sets no upper bound. */
  recordBlock(height: bigint): void {
    this.#newestBlock.recordHeight(height);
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
    return this.#findHighest(ledger).height;
  }

  /** Returns undefined if the height was last seen MAX_ESTIMATED_BLOCKS or more intervals ago. */
  estimateHeight(ledger: number): bigint | undefined {
    const observation = this.#findHighest(ledger);
    const blockCount = this.#countBlocksSince(observation);
    return blockCount < MAX_ESTIMATED_BLOCKS ? observation.height + BigInt(blockCount) : undefined;
  }

  #countBlocksSince({ seenAtMs }: HeightObservation): number {
    return Math.floor((performance.now() - seenAtMs) / this.blockIntervalMs);
  }

  #findHighest(ledger: number): HeightObservation {
    const selectHigher = (left: HeightObservation, right = left) =>
      right.height > left.height || (right.height === left.height && right.seenAtMs > left.seenAtMs)
        ? right
        : left;
    return selectHigher(
      selectHigher(this.#newestFact, this.#newestBlock),
      this.#newestHeaders.get(ledger),
    );
  }
}
