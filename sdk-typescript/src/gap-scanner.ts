// Decides whether a repair can have left outcomes after an unused id, and bounds the scans for them
// (docs/client-operations.md, "Sequences of ids").
import type { CallDispatcher } from "./call-dispatcher.js";
import { requireProof } from "./errors.js";
import { MemberTally } from "./member-poll.js";
import { addAbortCallback, runWithTimeout } from "./timeouts.js";

/** Per channel, because a scan waits while its channel is held. */
export const MAX_CONCURRENT_SCANS = 16;
const POLL_TIMEOUT_MS = 3000;

export class GapScanner {
  readonly #pollsByLedger = new Map<number, { chainHeight: bigint; result: Promise<boolean> }>();
  readonly #queuesByChannel = new Map<string, { scanCount: number; waiters: Set<() => void> }>();

  constructor(private readonly dispatcher: Pick<CallDispatcher, "pollMembers">) {}

  /** Returns false only on proof that the ledger has no declared base through chainHeight. */
  mayHaveGaps(ledger: number, chainHeight: bigint): Promise<boolean> {
    const cached = this.#pollsByLedger.get(ledger);
    if (cached && cached.chainHeight >= chainHeight) return cached.result;
    const result = runWithTimeout(POLL_TIMEOUT_MS, undefined, (signal) =>
      this.#hasDeclaredBase(ledger, chainHeight, signal),
    ).catch(() => {
      this.#pollsByLedger.delete(ledger);
      return true;
    });
    this.#pollsByLedger.set(ledger, { chainHeight, result });
    return result;
  }

  #hasDeclaredBase(ledger: number, chainHeight: bigint, signal: AbortSignal): Promise<boolean> {
    const [confirming, denying] = [new MemberTally(), new MemberTally()];
    return new Promise((resolve, reject) => {
      this.dispatcher
        .pollMembers(
          {
            ledger,
            createCall: () => ({ kind: "get_declaration" }),
            onStatement(statement, member, epoch) {
              requireProof(
                statement.kind === "declaration" && statement.ledger === ledger,
                `statement of member=${member} is not a declaration for ledger=${ledger}`,
              );
              if (statement.hasDeclaredBase) {
                if (confirming.addMember(member, epoch)) resolve(true);
              } else if (statement.chainHeight >= chainHeight && denying.addMember(member, epoch))
                resolve(false);
            },
          },
          signal,
        )
        .catch(reject);
    });
  }

  /** Calls `scan` once fewer than MAX_CONCURRENT_SCANS others of its channel are running. */
  async runScan<T>(
    ledger: number,
    counterparty: number | undefined,
    scan: () => Promise<T>,
    signal: AbortSignal,
  ): Promise<T> {
    signal.throwIfAborted();
    const channel = `${ledger}/${counterparty}`;
    const queue = this.#queuesByChannel.get(channel) ?? { scanCount: 0, waiters: new Set() };
    this.#queuesByChannel.set(channel, queue);
    if (queue.scanCount < MAX_CONCURRENT_SCANS) queue.scanCount++;
    else
      await new Promise<void>((resolve, reject) => {
        queue.waiters.add(resolve);
        addAbortCallback(signal, () => queue.waiters.delete(resolve) && reject(signal.reason));
      });
    try {
      return await scan();
    } finally {
      const [startNext] = queue.waiters;
      if (startNext) {
        queue.waiters.delete(startNext);
        startNext();
      } else queue.scanCount--;
    }
  }
}
