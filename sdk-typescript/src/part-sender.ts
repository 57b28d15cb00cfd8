// Sends a reviewed batch's open rows as its next parts (docs/client.md, "Batches"). Each part is
// computed from all parts before it, and the ledger applies one request per id, so any signature
// may be abandoned.
import { v4 } from "uuid";
import type { BatchPlan } from "./batch-plan.js";
import type { BatchReader } from "./batch-reader.js";
import { computeMarkerId, needsMarker } from "./derived-ids.js";
import {
  ChangedRowError,
  hasProblemCode,
  InvalidRowError,
  ProblemError,
  TimeoutError,
} from "./errors.js";
import { computePartId } from "./ids.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import type { RequestSender } from "./request-sender.js";
import type { Action_Row, Header, ProblemCode, ResultProof } from "./schema.generated.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { getProvenHeader } from "./verification.js";

/** Without the part's claim. */
const MAX_PART_ROWS = 255;
/** An atomic part has no claim, which is a rejected row and would reject it. */
export const MAX_ATOMIC_ROWS = MAX_PART_ROWS + 1;

export interface SendContext {
  wallet: { address: string };
  outcomes: Pick<OutcomeReader, "mayHaveGaps">;
  sender: Pick<RequestSender, "commitAction">;
  /** The lowest limit of the rows. */
  maxFee: bigint;
}

export class PartSender {
  readonly #nonce = v4();
  readonly #deferredLedgers = new Set<number>();
  #maxRowCount = MAX_PART_ROWS;
  #separatesLedgers = false;
  #isConflictRefuted = false;
  #hasSubmittedPart = false;
  /**
   * The last epoch that may execute a part that skips a used slot. A declared base can void that
   * slot, and a repeat then pays a row there that the part pays in a later one.
   */
  #lastEpoch: number;

  constructor(
    private readonly context: SendContext,
    private readonly plan: BatchPlan,
    private readonly reader: BatchReader,
    private readonly options: CallOptions,
    /** See formatStoredBatchId. */
    private readonly batchId: string,
    /** Whether all open rows go into one atomic part. */
    private readonly isAtomic = false,
    /** Throws to stop the run. Absent for a split, which no client without parts can repeat. */
    private readonly reviewNewDebits?: () => Promise<void>,
  ) {
    this.#lastEpoch = reader.firstPage.epoch;
  }

  /** Gives every open row a result. An error would discard those of the rows that are paid. */
  async sendParts(): Promise<void> {
    const { plan, reader } = this;
    reader.isSending = true;
    try {
      while (plan.hasOpenRows) {
        await this.reviewNewDebits?.();
        if (!plan.hasOpenRows) break;
        reader.claims.requireNoConflict();
        const payment = await reader.findNewUnmatchedPayment();
        if (payment) throw new ChangedRowError(payment.amount, payment.memo, payment.recipient);
        if (reader.unreviewedRejection) this.#closeRows(reader.unreviewedRejection);
        else await this.#sendNextPart();
      }
    } catch (cause) {
      if (cause instanceof InvalidRowError && !this.#hasSubmittedPart) throw cause;
      this.#closeRows({ id: plan.batchUuid, status: "unknown", cause });
    }
    await reader.reportFailures();
  }

  async #sendNextPart(): Promise<void> {
    const { plan, reader, isAtomic } = this;
    const openLedger = (plan.findOpenLedger(this.#deferredLedgers) ??
      plan.findOpenLedger()) as number;
    const isDeferred = this.#deferredLedgers.has(openLedger);
    const ledger = this.#separatesLedgers ? openLedger : undefined;
    const rows = plan.planPart(isAtomic ? MAX_ATOMIC_ROWS : this.#maxRowCount, ledger);
    // A problem proves nothing. So one ends the call only if the next attempt then differs, or no
    // longer ends at that problem.
    const endingCodes: ProblemCode[] = [];
    if (!isDeferred && !isAtomic) endingCodes.push("destination_unavailable");
    if (!this.#isConflictRefuted) endingCodes.push("conflict");
    if (rows.length > 1 && !isAtomic) endingCodes.push("too_large");
    const epoch = plan.skipsUsedSlot(rows) ? this.#lastEpoch : undefined;
    let proof: ResultProof;
    try {
      proof = await runWithOptions(this.options, (signal) =>
        this.#commitPart(rows, epoch, endingCodes, signal),
      );
    } catch (cause) {
      if (hasProblemCode(cause, "too_large")) this.#maxRowCount = rows.length >> 1;
      else if (hasProblemCode(cause, "conflict")) {
        if (await reader.readClaims()) return;
        await reader.readSlotIds(rows);
        this.#isConflictRefuted = !rows.some(({ id }) => plan.isUsed(id));
      } else if (hasProblemCode(cause, "destination_unavailable")) {
        if (this.#separatesLedgers) this.#deferredLedgers.add(openLedger);
        this.#separatesLedgers = true;
      } else if (isDeferred && cause instanceof TimeoutError)
        this.#closeRows({ id: plan.batchUuid, status: "unknown", cause }, ledger);
      else throw cause;
      return;
    }
    this.#isConflictRefuted = false;
    const part = proof.result;
    const action = "request" in part ? part.request.action : undefined;
    const isOwn = action?.kind === "multi_transfer" && action.nonce === this.#nonce;
    await reader.addPart(proof, !isOwn);
    if (epoch) await this.#adoptEpoch(getProvenHeader(proof.header));
    // The reason concerns the payer, such as its balance, so it holds for the later parts too.
    if (isOwn && part.kind === "rejection")
      this.#closeRows({ id: part.request.id, status: "rejected", reason: part.reason });
  }

  /** Continues in header's epoch, or throws if a declared base may have voided the run's reads. */
  async #adoptEpoch(header: Header): Promise<void> {
    if (header.epoch <= this.#lastEpoch) return;
    if (await this.context.outcomes.mayHaveGaps(header))
      throw new ProblemError("unavailable", "the ledger has started a new epoch: repeat the batch");
    this.#lastEpoch = header.epoch;
  }

  /** Returns the outcome of the next part's id, which may be that of any run's request. */
  async #commitPart(
    paymentRows: Action_Row[],
    epoch: number | undefined,
    endingCodes: ProblemCode[],
    signal: AbortSignal,
  ) {
    const { wallet, sender, maxFee } = this.context;
    for (const { id } of paymentRows)
      if (needsMarker(id))
        await sender.commitAction(computeMarkerId(id), { kind: "cancel" }, [], signal);
    const { isAtomic, batchId } = this;
    const rows = isAtomic
      ? paymentRows
      : [...paymentRows, this.reader.claims.createClaimRow(wallet.address, this.#nonce)];
    this.#hasSubmittedPart = true;
    const outcome = await sender.commitAction(
      computePartId(this.plan.batchUuid, this.reader.partCount),
      { kind: "multi_transfer", rows, maxFee, nonce: this.#nonce, isAtomic, batchId },
      endingCodes,
      signal,
      isAtomic && this.reviewNewDebits ? () => this.#commitClaim(signal) : undefined,
      epoch,
    );
    return outcome.proof;
  }

  /**
   * Announces an atomic part, which cannot hold a claim, to the clients without parts. The claim is
   * signed after the part, so it expires no earlier.
   */
  async #commitClaim(signal: AbortSignal): Promise<void> {
    const { wallet, sender, maxFee } = this.context;
    const { claims } = this.reader;
    while (true) {
      const { id, ...row } = claims.createClaimRow(wallet.address, this.#nonce);
      const claim = { kind: "transfer" as const, ...row, maxFee };
      const { proof } = await sender.commitAction(id, claim, [], signal);
      claims.addRecord(proof);
      claims.requireNoConflict();
      const saved = "request" in proof.result ? proof.result.request.action : undefined;
      if (saved?.kind === "transfer" && saved.memo === row.memo) return;
    }
  }

  #closeRows(result: RequestResult, ledger?: number): void {
    for (const rowIndex of this.plan.closeRows(ledger)) this.reader.reportRow(rowIndex, result);
  }
}
