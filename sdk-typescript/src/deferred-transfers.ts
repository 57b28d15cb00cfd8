/** The backlog drains exponentially, and a destination that stays limited costs few attempts. */
const RESUMED_CALLS_PER_ANSWER = 2;

/** The transfers that one ledger has refused as destination_unavailable, oldest first. */
export class DeferredTransfers {
  readonly #byDestination = new Map<number | undefined, Set<() => void>>();

  /** Returns the function that removes the call. */
  addCall(destination: number | undefined, resume: () => void): () => void {
    const calls = this.#byDestination.get(destination) ?? new Set();
    if (destination !== undefined) this.#byDestination.set(destination, calls.add(resume));
    return () => calls.delete(resume);
  }

  /** Call it for each answered transfer, which shows that destination takes debits again. */
  resumeCalls(destination: number | undefined): void {
    const calls = this.#byDestination.get(destination);
    let resumedCount = 0;
    for (const resume of calls ?? []) {
      if (resumedCount++ === RESUMED_CALLS_PER_ANSWER) return;
      calls?.delete(resume);
      resume();
    }
  }
}
