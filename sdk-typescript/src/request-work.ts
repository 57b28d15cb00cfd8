// A flooded ledger saves a request that moves no money only if its id carries work.
import { hashRecord } from "./hashing.js";
import { createRequestId } from "./ids.js";
import { waitForDelay } from "./timeouts.js";

/** The numbers of leading zero bits to try, in turn. */
export const WORK_BIT_COUNTS = [0, 16, 20, 24] as const;
const HASHES_PER_SLICE = 20_000;

/** Returns a new id whose RequestKey hash starts with bitCount zero bits, a multiple of 4. */
export async function findWorkId(
  wallet: string,
  bitCount: number,
  signal: AbortSignal,
): Promise<string> {
  const hashPrefix = "0".repeat(bitCount / 4);
  for (;;) {
    const idPrefix = createRequestId().slice(0, -4);
    for (let counter = 0; counter < HASHES_PER_SLICE; counter++) {
      const id = idPrefix + counter.toString(16).padStart(4, "0");
      if (hashRecord("RequestKey", { wallet, id }).startsWith(hashPrefix)) return id;
    }
    await waitForDelay(0);
    signal.throwIfAborted();
  }
}
