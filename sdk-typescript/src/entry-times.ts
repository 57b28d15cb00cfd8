import type { ChainClient } from "./chain-client.js";
import { requireProof } from "./errors.js";
import type { WalletEntry } from "./verification.js";

/** Dates the entries of one read of a history. */
export class EntryTimes {
  readonly #blockTimes = new Map<bigint, bigint>();

  constructor(private readonly chain: Pick<ChainClient, "fetchBlocks">) {}

  /** An entry of format 1 or of a genesis has no time, and gets that of its chain height's block. */
  async getTimeMillis({ timeMillis, chainHeight }: WalletEntry): Promise<bigint> {
    if (timeMillis) return timeMillis;
    const height = chainHeight > 1n ? chainHeight : 1n;
    if (!this.#blockTimes.has(height)) {
      for (const block of await this.chain.fetchBlocks(height))
        this.#blockTimes.set(block.height, block.timestampMs);
    }
    const blockTime = this.#blockTimes.get(height);
    requireProof(blockTime !== undefined, `the chain has no block at height=${height}`);
    return blockTime;
  }
}
