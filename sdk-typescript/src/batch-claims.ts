// One run's view of a claim log (docs/client.md, "Claims"). No lookup shows a signature that
// is still in flight, so a run first commits a claim with the digest of its rows, and signs nothing
// that outlives that claim.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { RowFields } from "./batch-history.js";
import { computeMarkerId } from "./derived-ids.js";
import { BatchInUseError, ConflictError } from "./errors.js";
import { BATCH_NAMESPACE, deriveId } from "./ids.js";
import type { OutcomeReader } from "./outcome-reader.js";
import { MAX_EXPIRY_BLOCKS, type RequestSender } from "./request-sender.js";
import type { Answer_Outcome } from "./schema.generated.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { getProvenHeader } from "./verification.js";

const MEMO_PATTERN = /^(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})$/;
const NONCE_BYTES = 6;
/** No balance covers this amount, and the rejection stores the request. */
const RECORD_AMOUNT = 2n ** 63n - 1n;
/** A third of a signature's lifetime. */
const RENEWAL_BLOCKS = 10n;

export interface ClaimContext {
  wallet: { address: string };
  outcomes: Pick<OutcomeReader, "findOutcome">;
  sender: Pick<RequestSender, "submitOnce">;
}

/** Names a log, and what the runs that share it must agree on. */
export interface ClaimLog {
  uuid: string;
  rowCount: number;
  hashFirstRows(rowCount: number): string;
  /** Whether a conflicting run has another batch id, and not other rows. */
  comparesIds: boolean;
}

function hashText(text: string): string {
  return bytesToHex(sha256(utf8ToBytes(text)));
}

/** Does not depend on the order of rows. */
function hashRows(rows: RowFields[]): string {
  const lines = rows.map(
    ({ recipient, amount, memo }) => `${recipient}:${amount}:${bytesToHex(utf8ToBytes(memo))}`,
  );
  return hashText(lines.sort().join(","));
}

/** Returns the log of a batch, in which runs with other rows conflict. */
export function createBatchLog(batchUuid: string, rows: RowFields[]): ClaimLog {
  const hashFirstRows = (rowCount: number) => hashRows(rows.slice(0, rowCount));
  return { uuid: batchUuid, rowCount: rows.length, hashFirstRows, comparesIds: false };
}

/**
 * Returns the log of all batches with the recipients and amounts of `rows`, in which runs with another
 * batchUuid conflict.
 */
export function createRowLog(batchUuid: string, rows: RowFields[]): ClaimLog {
  const digest = hashRows(rows.map((row) => ({ ...row, memo: "" })));
  const uuid = deriveId(BATCH_NAMESPACE, `rows:${digest}`);
  return { uuid, rowCount: 0, hashFirstRows: () => hashText(batchUuid), comparesIds: true };
}

export class BatchClaims {
  /** The ledger time of the log's first record. */
  firstTimeMillis?: bigint;
  readonly #nonce = bytesToHex(randomBytes(NONCE_BYTES));
  readonly #digestsByRowCount = new Map<number, string>();
  /** By nonce, the unreleased claims whose rows are not the first rows of this run. */
  readonly #conflictingExpiries = new Map<string, bigint>();
  /** By nonce, the other unreleased claims of other runs. */
  readonly #compatibleExpiries = new Map<string, bigint>();
  #nextIndex = 0;
  #ownExpiry?: bigint;
  /** Concurrent rows await one promise, so they go on together and still share a signature. */
  #claim?: Promise<bigint>;
  /** Absent while #claim is pending or rejected. */
  #committedExpiry?: bigint;

  constructor(
    private readonly context: ClaimContext,
    private readonly log: ClaimLog,
    private readonly options: CallOptions,
  ) {}

  /**
   * Skips the records that had expired before chainHeight, by an exponential search. A row log grows
   * with each payment of its rows, and its records are in the order of their commits.
   */
  async skipExpiredRecords(chainHeight: bigint): Promise<void> {
    const skipRecords = async (recordCount: number) => {
      const outcome = await this.#findRecord(this.#nextIndex + recordCount - 1);
      const isExpired =
        outcome !== undefined &&
        getProvenHeader(outcome.proof.header).chainHeight + MAX_EXPIRY_BLOCKS < chainHeight;
      if (isExpired) this.#nextIndex += recordCount;
      return isExpired;
    };
    let step = 1;
    while (await skipRecords(step)) step *= 2;
    for (step /= 2; step >= 1; step /= 2) await skipRecords(step);
  }

  /** Reads the log. Returns the chain height from which no signature of other rows can apply. */
  async readClaims(): Promise<bigint> {
    for (let outcome = await this.#findRecord(); outcome; outcome = await this.#findRecord())
      this.#recordOutcome(outcome);
    return [...this.#conflictingExpiries.values()].reduce(
      (height, expiry) => (expiry < height ? height : expiry + 1n),
      0n,
    );
  }

  /** Commits a claim, unless this run has one that expires at minExpiry or later. Returns its expiry. */
  commitClaim(minExpiry = 0n): Promise<bigint> {
    if (this.#committedExpiry !== undefined && this.#committedExpiry < minExpiry)
      this.#claim = undefined;
    this.#claim ??= this.#appendClaim();
    return this.#claim;
  }

  async #appendClaim(): Promise<bigint> {
    this.#committedExpiry = undefined;
    this.#ownExpiry = undefined;
    while (this.#ownExpiry === undefined)
      if (await this.#appendRecord("claim"))
        throw new BatchInUseError(undefined, this.log.comparesIds);
    this.#committedExpiry = this.#ownExpiry;
    return this.#ownExpiry;
  }

  /** Returns the expiry for a row's signature, at most `expiry`, after any claim that it needs. */
  async limitExpiry(expiry: bigint): Promise<bigint> {
    const ownExpiry = await this.commitClaim(expiry - RENEWAL_BLOCKS);
    return expiry < ownExpiry ? expiry : ownExpiry;
  }

  /** Call it only if no signature of this run can still apply. */
  async releaseClaim(): Promise<void> {
    try {
      while (this.#ownExpiry !== undefined) await this.#appendRecord("release");
    } catch {
      // The rows' results stand, and the claim expires.
    }
  }

  /** Returns the other runs whose claims are in force at chainHeight, and do not conflict. */
  listCompatibleNonces(chainHeight: bigint): string[] {
    return [...this.#compatibleExpiries]
      .filter(([, expiry]) => expiry >= chainHeight)
      .map(([nonce]) => nonce);
  }

  /** Call it only if the runs with these nonces can pay nothing more. */
  async releaseOtherClaims(nonces: string[]): Promise<void> {
    for (const nonce of nonces)
      while (this.#compatibleExpiries.has(nonce)) await this.#appendRecord("release", nonce);
  }

  /** Gives an empty log a record, so that its time is that of a run that pays nothing. */
  async recordRefusal(): Promise<void> {
    // The caller needs the reason for the refusal, and not this error.
    if (this.#nextIndex === 0) await this.#appendRecord("release").catch(() => {});
  }

  /** Makes one attempt. Returns true if a conflicting claim has taken the index. */
  async #appendRecord(kind: "claim" | "release", nonce = this.#nonce): Promise<boolean> {
    const memo = `${kind} ${nonce} ${this.log.rowCount} ${this.#computeDigest(this.log.rowCount)}`;
    await this.#commitRecord(this.#deriveRecordId(this.#nextIndex), memo);
    const outcome = await this.#findRecord();
    return outcome !== undefined && this.#recordOutcome(outcome);
  }

  /** Records that rowId, which has the form of a payment request's id, is that of a row. */
  commitMarker(rowId: string): Promise<void> {
    return this.#commitRecord(computeMarkerId(rowId), "marker");
  }

  /** Returns once the id has an outcome, which may be that of another run's record. */
  async #commitRecord(id: string, memo: string): Promise<void> {
    const { wallet, sender } = this.context;
    const transfer = { recipient: wallet.address, amount: RECORD_AMOUNT, maxFee: 0n, memo };
    const action = { kind: "transfer" as const, ...transfer };
    try {
      const result = await runWithOptions(this.options, (signal) =>
        sender.submitOnce({ id, action, isNewId: false }, signal),
      );
      if (result.status === "unknown") throw result.cause;
    } catch (error) {
      if (!(error instanceof ConflictError)) throw error;
    }
  }

  #findRecord(index = this.#nextIndex): Promise<Answer_Outcome | undefined> {
    return runWithOptions(this.options, (signal) =>
      this.context.outcomes.findOutcome(this.#deriveRecordId(index), "current", signal),
    );
  }

  /** Takes the outcome at the next index. Returns whether it is a conflicting claim. */
  #recordOutcome({ proof: { result, header } }: Answer_Outcome): boolean {
    this.#nextIndex++;
    this.firstTimeMillis ??= getProvenHeader(header).timeMillis ?? 0n;
    if (result.kind !== "rejection" || result.request.action.kind !== "transfer") return false;
    const [, kind, nonce, countText, digest] = MEMO_PATTERN.exec(result.request.action.memo) ?? [];
    if (nonce === undefined) return false;
    const { expiry } = result.request;
    const rowCount = Number(countText);
    if (nonce === this.#nonce) {
      this.#ownExpiry = kind === "claim" ? expiry : undefined;
    } else if (kind === "release") {
      this.#conflictingExpiries.delete(nonce);
      this.#compatibleExpiries.delete(nonce);
    } else if (rowCount > this.log.rowCount || this.#computeDigest(rowCount) !== digest) {
      const earlier = this.#conflictingExpiries.get(nonce) ?? 0n;
      this.#conflictingExpiries.set(nonce, expiry > earlier ? expiry : earlier);
      return true;
    } else {
      this.#compatibleExpiries.set(nonce, expiry);
    }
    return false;
  }

  #deriveRecordId(index: number): string {
    return deriveId(this.log.uuid, `claim:${index}`);
  }

  #computeDigest(rowCount: number): string {
    const digest = this.#digestsByRowCount.get(rowCount) ?? this.log.hashFirstRows(rowCount);
    this.#digestsByRowCount.set(rowCount, digest);
    return digest;
  }
}
