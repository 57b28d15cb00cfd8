import { isFinished, loadAttempts } from "./attempts.js";
import { loadPendingBatches } from "./batch-runs.js";
import type { WalletStorage } from "./wallet-storage.js";

/** Returns a sentence about what this browser will still pay from the wallet, or undefined. */
export function describeUnfinishedWork(storage: WalletStorage, address: string) {
  const formatCount = (count: number, singular: string, plural: string) =>
    count > 0 && `${count} unfinished ${count === 1 ? singular : plural}`;
  const attempts = loadAttempts(storage, address).filter((attempt) => !isFinished(attempt));
  const parts = [
    formatCount(attempts.length, "payment", "payments"),
    formatCount(loadPendingBatches(storage, address).size, "batch", "batches"),
  ].filter(Boolean);
  return parts.length > 0
    ? `This wallet has ${parts.join(" and ")} in this browser. Do not pay again: paying continues whenever the wallet is unlocked here.`
    : undefined;
}
