import { getAgeMs, Instant } from "./instant.js";
import type { NetworkClient } from "./network-client.js";
import { MAX_EXPIRY_BLOCKS } from "./request-sender.js";
import type { Header } from "./schema.generated.js";
import { addAbortCallback, waitForDelay } from "./timeouts.js";

const LEADER_TIMEOUT_MS = 1000;
const MEMBERS_TIMEOUT_MS = 2000;
/** After a stall, a ledger that has the chain may first commit updates from before the stall. */
const CATCH_UP_MS = 2000;
/** A node accepts a credential for a height that is at most this far above its own. */
const CREDENTIAL_LAG_BLOCKS = 180n;

/**
 * Lowers expiries for a ledger that commits far below the chain's height, because its nodes cannot
 * reach the chain. A stalled ledger lags too, but resumes at the chain's height, where a lower
 * expiry has passed.
 */
export class LagDetector {
  readonly #confirmations = new Map<number, { updateHeight: bigint; confirmedAt: Instant }>();
  /** By ledger and minimum chain height. Concurrent calls share a check. */
  readonly #checks = new Map<string, Promise<boolean>>();
  /** An idle ledger commits several updates in this time. */
  readonly #observationMs: number;

  constructor(private readonly client: NetworkClient) {
    this.#observationMs = Math.max(client.network.blockIntervalMs, MEMBERS_TIMEOUT_MS);
  }

  /** Returns `expiry`, or the highest one that the ledger accepts if it is proven to lag. */
  async limitExpiry(ledger: number, expiry: bigint, signal: AbortSignal): Promise<bigint> {
    const minChainHeight = expiry - MAX_EXPIRY_BLOCKS;
    if (signal.aborted || this.getLedgerHeight(ledger) >= minChainHeight) return expiry;
    let removeAbortCallback = () => {};
    const isLagging = await new Promise<boolean>((resolve, reject) => {
      removeAbortCallback = addAbortCallback(signal, () => resolve(false));
      this.#startCheck(ledger, minChainHeight).then(resolve, reject);
    }).finally(() => removeAbortCallback());
    return isLagging ? this.#limitHeight(ledger, expiry, MAX_EXPIRY_BLOCKS) : expiry;
  }

  /**
   * Repeats limitExpiry until a stalled ledger resumes. The result may be too far for the ledger if
   * `signal` aborts first.
   */
  async waitForAdmittedExpiry(
    ledger: number,
    estimateExpiry: () => Promise<bigint>,
    signal: AbortSignal,
  ): Promise<bigint> {
    let firstLagAt: Instant | undefined;
    for (;;) {
      const usualExpiry = await estimateExpiry();
      const expiry = await this.limitExpiry(ledger, usualExpiry, signal);
      if (this.getLedgerHeight(ledger) >= usualExpiry - MAX_EXPIRY_BLOCKS) return expiry;
      firstLagAt = expiry < usualExpiry ? (firstLagAt ?? new Instant()) : undefined;
      if (firstLagAt && firstLagAt.elapsedMs >= CATCH_UP_MS) return expiry;
      await this.#waitForPoll(signal);
      try {
        // The check's own timeouts are too short for a slow network.
        await this.client.getHead(ledger, { signal, timeoutMs: Number.POSITIVE_INFINITY });
      } catch {
        return expiry;
      }
    }
  }

  /** Returns the height from which a read credential's expiry is computed. */
  getCredentialHeight(ledger: number): bigint {
    const height = this.client.chain.clock.getHeight(ledger);
    return this.#findConfirmedHeight(ledger) === undefined
      ? height
      : this.#limitHeight(ledger, height, CREDENTIAL_LAG_BLOCKS);
  }

  /** Handles expiry_too_far for a credential. The refused call retries by itself. */
  onCredentialRefused(ledger: number): void {
    const minChainHeight = this.client.chain.clock.getHeight(ledger) - CREDENTIAL_LAG_BLOCKS;
    if (this.getLedgerHeight(ledger) < minChainHeight)
      void this.#startCheck(ledger, minChainHeight);
  }

  /** Returns the chain height of the ledger's newest verified header, or 0. */
  getLedgerHeight(ledger: number): bigint {
    return this.#findHeader(ledger)?.chainHeight ?? 0n;
  }

  #waitForPoll(signal?: AbortSignal): Promise<void> {
    return waitForDelay(Math.min(this.client.chain.pollIntervalMs, 250), signal);
  }

  #findHeader(ledger: number): Header | undefined {
    return this.client.chain.findNewestHeader(ledger);
  }

  #limitHeight(ledger: number, height: bigint, maxLagBlocks: bigint): bigint {
    const limit = this.getLedgerHeight(ledger) + maxLagBlocks;
    return height < limit ? height : limit;
  }

  /** Returns the update height of a lag that was confirmed within a block. */
  #findConfirmedHeight(ledger: number): bigint | undefined {
    const last = this.#confirmations.get(ledger);
    return getAgeMs(last?.confirmedAt) < this.#observationMs ? last?.updateHeight : undefined;
  }

  #startCheck(ledger: number, minChainHeight: bigint): Promise<boolean> {
    const key = `${ledger}/${minChainHeight}`;
    const check =
      this.#checks.get(key) ??
      this.#confirmLag(ledger, minChainHeight).finally(() => this.#checks.delete(key));
    this.#checks.set(key, check);
    return check;
  }

  /** One node could replay an old head, so only the rising heads of a majority confirm a lag. */
  async #confirmLag(ledger: number, minChainHeight: bigint): Promise<boolean> {
    const isReached = () => this.getLedgerHeight(ledger) >= minChainHeight;
    // After a failure, the members may still answer.
    await this.client.getHead(ledger, { timeoutMs: LEADER_TIMEOUT_MS }).catch(() => {});
    let firstHeight = this.#findConfirmedHeight(ledger);
    const startedAt = new Instant();
    while (!isReached() && startedAt.elapsedMs < this.#observationMs) {
      try {
        await this.client.pollHeads(ledger, { timeoutMs: MEMBERS_TIMEOUT_MS });
      } catch {
        return false;
      }
      const updateHeight = this.#findHeader(ledger)?.height;
      if (updateHeight === undefined || isReached()) return false;
      if (firstHeight !== undefined && updateHeight > firstHeight) {
        this.#confirmations.set(ledger, { updateHeight, confirmedAt: new Instant() });
        return true;
      }
      firstHeight = updateHeight;
      await this.#waitForPoll();
    }
    return false;
  }
}
