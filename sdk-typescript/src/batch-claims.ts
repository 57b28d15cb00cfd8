// One run's view of a claim log (docs/client.md, "Claims"). No lookup shows a signature that
// is still in flight, so a run first commits a claim with the digest of its rows, and signs nothing
// that outlives that claim.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { RowFields } from "./batch-history.js";
import { computeMarkerId } from "./derived-ids.js";
import { BatchInUseError, ConflictError, TimeoutError } from "./errors.js";
import { BATCH_NAMESPACE, deriveId } from "./ids.js";
import type { OutcomeReader } from "./outcome-reader.js";
import type { RequestSender } from "./request-sender.js";
import { listFingerprintRecordIds, MAX_STORED_COUNT, RowFingerprints } from "./row-fingerprints.js";
import type { Answer_Outcome } from "./schema.generated.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { getProvenHeader } from "./verification.js";

const MEMO_PATTERN =
  /^(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})(?: ([0-9]{1,9}) (\S*))?$/;
/** In the row log, a digest has this many digits for the batch, and as many for the rows. */
const BATCH_DIGITS = 32;
const MAX_CONCURRENT_CALLS = 256;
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
  /** Only in the row log, where a conflicting run has another batch id, and not other rows. */
  fingerprints?: RowFingerprints;
}

type ClaimRecord = NonNullable<ReturnType<typeof parseRecord>>;

function findRecordRequest(outcome: Answer_Outcome | undefined) {
  const result = outcome?.proof.result;
  if (result?.kind !== "rejection" || result.request.action.kind !== "transfer") return undefined;
  return { memo: result.request.action.memo, expiry: result.request.expiry };
}

function parseRecord(outcome: Answer_Outcome) {
  const request = findRecordRequest(outcome);
  const match = request && MEMO_PATTERN.exec(request.memo);
  if (!match) return undefined;
  const [, kind, nonce = "", count, digest = "", firstOpenIndex, inlineText = ""] = match;
  return {
    isClaim: kind === "claim",
    nonce,
    count: Number(count),
    digest,
    firstOpenIndex: firstOpenIndex === undefined ? undefined : Number(firstOpenIndex),
    inlineText,
    expiry: request.expiry,
  };
}

async function mapInGroups<T, R>(items: T[], mapItem: (item: T) => Promise<R>): Promise<R[]> {
  const results: R[] = [];
  for (let start = 0; start < items.length; start += MAX_CONCURRENT_CALLS)
    results.push(
      ...(await Promise.all(items.slice(start, start + MAX_CONCURRENT_CALLS).map(mapItem))),
    );
  return results;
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
  return { uuid: batchUuid, rowCount: rows.length, hashFirstRows };
}

/**
 * Returns the log of all batches of the wallet, in which runs conflict that have another batchUuid, and
 * the recipient and amount of one of openRows, the rows that this run may still sign.
 */
export function createRowLog(batchUuid: string, rows: RowFields[], openRows = rows): ClaimLog {
  const fingerprints = new RowFingerprints(openRows);
  const digest =
    hashText(batchUuid).slice(0, BATCH_DIGITS) +
    hashText(new RowFingerprints(rows).text).slice(0, BATCH_DIGITS);
  const uuid = deriveId(BATCH_NAMESPACE, "rows");
  return { uuid, rowCount: fingerprints.count, hashFirstRows: () => digest, fingerprints };
}

export class BatchClaims {
  /** The ledger time of the log's first record. */
  firstTimeMillis?: bigint;
  readonly #nonce: string;
  readonly #digestsByRowCount = new Map<number, string>();
  /** By nonce, the unreleased claims that conflict with this run. */
  readonly #conflictingExpiries = new Map<string, bigint>();
  /** By nonce, the other unreleased claims of runs that have no row beyond this run's. */
  readonly #compatibleExpiries = new Map<string, bigint>();
  /** By nonce, the unreleased claims of all runs. */
  readonly #openClaims = new Map<string, { index: number; expiry: bigint }>();
  /** A chain height that the wallet's ledger has committed. */
  #ledgerChainHeight = 0n;
  #hasStoredFingerprints = false;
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
    /** In the row log, this run's view of its batch's log, where it has the same nonce. */
    private readonly batchLog?: BatchClaims,
  ) {
    this.#nonce = batchLog ? batchLog.#nonce : bytesToHex(randomBytes(NONCE_BYTES));
  }

  /**
   * Finds the row log's last record by an exponential search, and reads the log from the index that it
   * names. All earlier claims are released or expired. chainHeight is that of a linearizable read.
   */
  async readRecentRecords(chainHeight: bigint): Promise<void> {
    this.#ledgerChainHeight = chainHeight;
    let endIndex = 0;
    let isGrowing = true;
    for (let step = 1; step >= 1; step = isGrowing ? step * 2 : step / 2) {
      const outcome = await this.#findRecord(endIndex + step - 1);
      isGrowing &&= outcome !== undefined;
      if (!outcome) continue;
      endIndex += step;
      this.#nextIndex = parseRecord(outcome)?.firstOpenIndex ?? this.#nextIndex;
    }
    const indexes = Array.from(
      { length: endIndex - this.#nextIndex },
      (_, offset) => this.#nextIndex + offset,
    );
    for (const outcome of await mapInGroups(indexes, (index) => this.#findRecord(index))) {
      if (!outcome) return;
      await this.#recordOutcome(outcome);
    }
  }

  /** Reads the log. Returns the chain height from which no signature of other rows can apply. */
  async readClaims(): Promise<bigint> {
    let isAtEnd = false;
    await this.#repeatStep(
      () => !isAtEnd,
      async () => {
        const outcome = await this.#findRecord();
        if (outcome) await this.#recordOutcome(outcome);
        else isAtEnd = true;
      },
    );
    return [...this.#conflictingExpiries.values()].reduce(
      (height, expiry) => (expiry < height ? height : expiry + 1n),
      0n,
    );
  }

  /** Has a timeout in the row log, to which other batches can append faster than this run reads. */
  #repeatStep(isPending: () => boolean, runStep: () => Promise<unknown>): Promise<void> {
    return runWithOptions(this.options, async (signal) => {
      while (isPending()) {
        this.options.signal?.throwIfAborted();
        if (this.log.fingerprints && signal.aborted)
          throw new TimeoutError(
            `timed out at index=${this.#nextIndex} of the wallet's row log, to which its other batches keep appending`,
          );
        await runStep();
      }
    });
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
    const { fingerprints } = this.log;
    if (fingerprints && !this.#hasStoredFingerprints) {
      await mapInGroups(fingerprints.listRecords(this.#nonce), ({ id, memo }) =>
        this.#commitRecord(id, memo, true),
      );
      this.#hasStoredFingerprints = true;
    }
    let expiry = 0n;
    await this.#repeatStep(
      () => this.#ownExpiry === undefined,
      async () => {
        if (await this.#appendRecord("claim"))
          throw new BatchInUseError(undefined, fingerprints !== undefined);
        expiry = this.#ownExpiry ?? 0n;
      },
    );
    this.#committedExpiry = expiry;
    return expiry;
  }

  /** Returns the expiry for a row's signature, at most `expiry`, after any claim that it needs. */
  async limitExpiry(expiry: bigint): Promise<bigint> {
    const ownExpiry = await this.commitClaim(expiry - RENEWAL_BLOCKS);
    return expiry < ownExpiry ? expiry : ownExpiry;
  }

  /** Call it only if no signature of this run can still apply. */
  async releaseClaim(): Promise<void> {
    try {
      await this.#repeatStep(
        () => this.#ownExpiry !== undefined,
        () => this.#appendRecord("release"),
      );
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
      await this.#repeatStep(
        () => this.#compatibleExpiries.has(nonce),
        () => this.#appendRecord("release", nonce),
      );
  }

  /** Gives an empty log a record, so that its time is that of a run that pays nothing. */
  async recordRefusal(): Promise<void> {
    // The caller needs the reason for the refusal, and not this error.
    if (this.#nextIndex === 0) await this.#appendRecord("release").catch(() => {});
  }

  /** Makes one attempt. Returns true if a conflicting claim has taken the index. */
  async #appendRecord(kind: "claim" | "release", nonce = this.#nonce): Promise<boolean> {
    const { rowCount, fingerprints } = this.log;
    let memo = `${kind} ${nonce} ${rowCount} ${this.#computeDigest(rowCount)}`;
    if (fingerprints)
      memo +=
        kind === "claim"
          ? ` ${this.#findFirstOpenIndex()} ${fingerprints.formatInlineText()}`
          : ` ${this.#findFirstOpenIndex(nonce)} `;
    await this.#commitRecord(this.#deriveRecordId(this.#nextIndex), memo);
    const outcome = await this.#findRecord();
    return outcome !== undefined && this.#recordOutcome(outcome);
  }

  /** Returns the index of the first claim that is in force after a record at the next index. */
  #findFirstOpenIndex(releasedNonce?: string): number {
    let firstIndex = this.#nextIndex;
    for (const [nonce, { index, expiry }] of this.#openClaims)
      if (nonce !== releasedNonce && expiry >= this.#ledgerChainHeight)
        firstIndex = Math.min(firstIndex, index);
    return firstIndex;
  }

  /** Records that rowId, which has the form of a payment request's id, is that of a row. */
  commitMarker(rowId: string): Promise<void> {
    return this.#commitRecord(computeMarkerId(rowId), "marker");
  }

  /** Returns once the id has an outcome, which may be that of another run's record. */
  async #commitRecord(id: string, memo: string, isNewId = false): Promise<void> {
    const { wallet, sender } = this.context;
    const transfer = { recipient: wallet.address, amount: RECORD_AMOUNT, maxFee: 0n, memo };
    const action = { kind: "transfer" as const, ...transfer };
    try {
      const result = await runWithOptions(this.options, (signal) =>
        sender.submitOnce({ id, action, isNewId }, signal),
      );
      if (result.status === "unknown") throw result.cause;
    } catch (error) {
      if (!(error instanceof ConflictError)) throw error;
    }
  }

  #findRecord(index = this.#nextIndex): Promise<Answer_Outcome | undefined> {
    return this.#findOutcome(this.#deriveRecordId(index));
  }

  #findOutcome(id: string): Promise<Answer_Outcome | undefined> {
    return runWithOptions(this.options, (signal) =>
      this.context.outcomes.findOutcome(id, "current", signal),
    );
  }

  /** Takes the outcome at the next index. Returns whether it is a conflicting claim. */
  async #recordOutcome(outcome: Answer_Outcome): Promise<boolean> {
    const record = parseRecord(outcome);
    const { timeMillis, chainHeight } = getProvenHeader(outcome.proof.header);
    // If this throws, the next index must still name the record.
    const isConflict =
      record?.isClaim === true && (await this.#isConflictingClaim(record, chainHeight));
    const index = this.#nextIndex++;
    this.firstTimeMillis ??= timeMillis ?? 0n;
    if (chainHeight > this.#ledgerChainHeight) this.#ledgerChainHeight = chainHeight;
    if (!record) return false;
    const { isClaim, nonce, digest, expiry } = record;
    if (!isClaim) this.#openClaims.delete(nonce);
    else if (expiry >= (this.#openClaims.get(nonce)?.expiry ?? 0n))
      this.#openClaims.set(nonce, { index, expiry });
    if (nonce === this.#nonce) {
      this.#ownExpiry = isClaim ? expiry : undefined;
    } else if (!isClaim) {
      this.#conflictingExpiries.delete(nonce);
      this.#compatibleExpiries.delete(nonce);
    } else if (isConflict) {
      const earlier = this.#conflictingExpiries.get(nonce) ?? 0n;
      this.#conflictingExpiries.set(nonce, expiry > earlier ? expiry : earlier);
    } else if (
      !this.log.fingerprints ||
      this.batchLog?.listCompatibleNonces(0n).includes(nonce) ||
      digest === this.#computeDigest(this.log.rowCount)
    ) {
      this.#compatibleExpiries.set(nonce, expiry);
    }
    return isConflict;
  }

  async #isConflictingClaim(
    { nonce, count, digest, inlineText }: ClaimRecord,
    commitChainHeight: bigint,
  ): Promise<boolean> {
    const { rowCount, fingerprints } = this.log;
    if (!fingerprints) return count > rowCount || this.#computeDigest(count) !== digest;
    if (digest.startsWith(this.#computeDigest(rowCount).slice(0, BATCH_DIGITS))) return false;
    // That run has compared its rows with each claim that was in force when it committed its own.
    if (count > MAX_STORED_COUNT)
      return (this.#openClaims.get(this.#nonce)?.expiry ?? -1n) < commitChainHeight;
    if (fingerprints.hasSharedFingerprint(inlineText)) return true;
    const outcomes = await mapInGroups(listFingerprintRecordIds(nonce, count), (id) =>
      this.#findOutcome(id),
    );
    // A fingerprint that cannot be read may be that of any row.
    return outcomes
      .map(findRecordRequest)
      .some((request) => !request || fingerprints.hasSharedFingerprint(request.memo));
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
