// A batch's log of claims, in which a client without parts announces the rows that it may have in
// flight (docs/client-formats.md, "Claims"). Each part appends a claim atomically, so that the ledger orders
// parts and those clients' runs.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { formatAddress, parseAddress } from "./address.js";
import type { BatchPlan } from "./batch-plan.js";
import { BatchInUseError } from "./errors.js";
import type { HistoryPage } from "./history-reader.js";
import { deriveId } from "./ids.js";
import type { Action_Row, ResultProof } from "./schema.generated.js";
import { getProvenHeader } from "./verification.js";

/** Never exists, so a row to it is stored as a rejection, which costs nothing. */
const CLAIM_LEDGER = 2 ** 31 - 1;
const CLAIM_MEMO = /^(claim|release) ([0-9a-f]{12}) ([0-9]{1,9}) ([0-9a-f]{64})$/;

export function isClaim({ recipient }: { recipient: string }): boolean {
  return parseAddress(recipient).ledger === CLAIM_LEDGER;
}

export class LegacyClaims {
  recordCount = 0;
  readonly #conflictingExpiries = new Map<string, bigint>();
  readonly #digestsByRowCount = new Map<number, string>();

  /** The run knows every payment up to firstPage. */
  constructor(
    private readonly plan: BatchPlan,
    private readonly firstPage: HistoryPage,
  ) {}

  get nextId(): string {
    return deriveId(this.plan.batchUuid, `claim:${this.recordCount}`);
  }

  /** Returns the row that a part needs to take the next index. */
  createClaimRow(payer: string, nonce: string): Action_Row {
    const rowCount = this.plan.rows.length;
    const recipient = formatAddress({ ...parseAddress(payer), ledger: CLAIM_LEDGER });
    const memo = `claim ${nonce.slice(24)} ${rowCount} ${this.#getDigest(rowCount)}`;
    return { id: this.nextId, recipient, amount: 1n, memo };
  }

  /** Takes the claim of a part. Parts are ordered already, so it conflicts with nothing. */
  addClaimRow({ id }: Action_Row): void {
    if (id === this.nextId) this.recordCount++;
  }

  /** Takes the outcome of nextId. */
  addRecord({ result, header }: ResultProof): void {
    this.recordCount++;
    if (result.kind !== "rejection") return;
    const { action, expiry } = result.request;
    if (action.kind !== "transfer" || isClaim(action)) return;
    const [, kind, nonce = "", count, digest] = CLAIM_MEMO.exec(action.memo) ?? [];
    const expiries = this.#conflictingExpiries;
    if (kind === "release" && getProvenHeader(header).height <= this.firstPage.height)
      expiries.delete(nonce);
    if (kind === "claim" && this.#getDigest(Number(count)) !== digest)
      if (expiry > (expiries.get(nonce) ?? -1n)) expiries.set(nonce, expiry);
  }

  /** Throws if a run with other rows can have paid one since firstPage, or still can. */
  requireNoConflict(): void {
    const expiry = [...this.#conflictingExpiries.values()].reduce((a, b) => (a > b ? a : b), -1n);
    const remainingBlocks = expiry + 1n - this.firstPage.chainHeight;
    if (remainingBlocks > 0n) throw new BatchInUseError(remainingBlocks);
  }

  #getDigest(rowCount: number): string {
    let digest = this.#digestsByRowCount.get(rowCount);
    if (digest) return digest;
    const lines = this.plan.rows
      .slice(0, rowCount)
      .map(({ recipient, amount, memo }) =>
        [recipient, amount, bytesToHex(utf8ToBytes(memo))].join(":"),
      );
    const hash = sha256.create();
    for (const [index, line] of lines.sort().entries())
      hash.update(utf8ToBytes(index === 0 ? line : `,${line}`));
    digest = bytesToHex(hash.digest());
    this.#digestsByRowCount.set(rowCount, digest);
    return digest;
  }
}
