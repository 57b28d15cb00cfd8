// Pays many rows, each once however often the batch is repeated (docs/client.md, "Batches").
import { parseAddress } from "./address.js";
import { BatchHistory, countEqualFields, type SimilarPayment } from "./batch-history.js";
import { BatchPlan, getRowKey, type RowFields } from "./batch-plan.js";
import { BatchReader, type ReadContext } from "./batch-reader.js";
import {
  ChangedRowError,
  ConflictError,
  FormatError,
  InsufficientFundsError,
  InvalidRowError,
  SimilarRowError,
  TimeoutError,
} from "./errors.js";
import { computeBatchUuid, computePartId, formatStoredBatchId, listAliases } from "./ids.js";
import type { NetworkClient } from "./network-client.js";
import { findEquivalentOutcome, type RequestResult } from "./outcome-reader.js";
import { MAX_ATOMIC_ROWS, PartSender, type SendContext } from "./part-sender.js";
import { createTransfer, MAX_AMOUNT, type Payment } from "./payment-fields.js";
import { refuseRecoveryId } from "./reserved-ids.js";
import { computeSplitRowId } from "./row-status.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import type { Wallet } from "./wallet.js";

/** A ledger that is down must not delay the review of the other rows for long. */
const RECIPIENT_TIMEOUT_MS = 5000;
const MAX_CONCURRENT_RECIPIENTS = 2048;

export type BatchPayment = Pick<Payment, "to" | "amount" | "memo" | "maxFee">;

export interface PaymentBatch {
  /** Any name or UUID, which no other batch of the wallet has. A repeat has the same one. */
  id: string;
  rows: readonly BatchPayment[];
  /** Debits all unpaid rows or none. The batch then has at most 256 rows. */
  isAtomic?: boolean;
  /** Also pays the rows whose similarPayment needs confirmation. */
  allowsSimilarRows?: boolean;
  /**
   * Pass a review's `sequence`. A later debit with a row's recipient and amount then refuses the
   * batch at any age, also with allowsSimilarRows.
   */
  reviewedSequence?: bigint;
  /** Retries only the failures that a review has seen: pass its `height`. A later one is the row's result. */
  reviewedHeight?: bigint;
}

/** The timeout applies to each part of up to 256 rows, and to the lookup of each row. */
export interface BatchOptions extends CallOptions {
  /** Called once per row, in order of completion, and last for the failed rows. Its first error is logged, and the batch goes on. */
  onResult?(rowIndex: number, result: RequestResult): void;
}

export interface BatchRowState {
  /**
   * failed is unpaid after a rejected or refunded attempt. unknown means that the row's debit
   * has no confirmed credit or refund yet.
   */
  status: "paid" | "unpaid" | "failed" | "unknown";
  /** Absent exactly if the status is unpaid. */
  result?: RequestResult;
  /** Absent for a paid row. A later run may send an unknown one. */
  similarPayment?: SimilarPayment;
  /** Only for an unpaid or failed row, and if its recipient's ledger has answered. */
  isRecipientOpen?: boolean;
  /** The first earlier row with the same recipient, amount and memo. Both are paid. */
  equalRowIndex?: number;
}

export interface BatchReview {
  rows: BatchRowState[];
  /** The amounts and fees of the unpaid and failed rows. */
  requiredAmount: bigint;
  /** Without what holds reserve. */
  balance: bigint;
  /** The review has seen the wallet's history through this entry. */
  sequence: bigint;
  /** The review has seen the rows' attempts through this height of the wallet's ledger. */
  height: bigint;
}

/** What a run of a batch uses of its wallet. */
export interface BatchContext extends ReadContext, Pick<SendContext, "sender"> {
  wallet: ReadContext["wallet"] & Pick<Wallet, "getFee">;
  client: Pick<NetworkClient, "hasLedger" | "isWalletOpen">;
}

function parseRow(payment: BatchPayment, rowIndex: number, fee: bigint) {
  try {
    if ((payment as Payment).id !== undefined)
      throw new FormatError("property=id is not supported: the batch's id identifies its rows");
    const { recipient, amount, memo, maxFee } = createTransfer(payment, fee);
    if (maxFee < fee) throw new FormatError(`maxFee=${maxFee} is below the ledger's fee=${fee}`);
    return { row: { recipient, amount, memo } satisfies RowFields, maxFee };
  } catch (cause) {
    throw new InvalidRowError(rowIndex, cause as Error);
  }
}

function removeReceipt(result: RequestResult): RequestResult {
  const { id, status, isRepeat } = result;
  if (status !== "completed") return result;
  return isRepeat ? { id, status, isRepeat } : { id, status };
}

/** An empty part dates the batch, so that a row which is now paid by hand is always refused. */
export async function commitEmptyPart(
  sender: BatchContext["sender"],
  batchId: string,
  options: CallOptions,
): Promise<void> {
  const id = computePartId(computeBatchUuid(batchId), 0);
  await runWithOptions(options, (signal) =>
    sender.commitAction(id, { kind: "cancel" }, [], signal),
  );
}

/** One run of a batch: its review, and then its parts. */
export class BatchPayer {
  // Both are set by #parseRows, the first step of a run.
  #plan!: BatchPlan;
  #history!: BatchHistory;
  #maxFee = MAX_AMOUNT;
  readonly #results = new Map<number, RequestResult>();
  #isApproved = false;
  #hasCallbackFailed = false;
  #keepsReceipts = true;

  constructor(
    private readonly context: BatchContext,
    private readonly batch: PaymentBatch,
    private readonly options: BatchOptions,
  ) {}

  #parseRows(): void {
    const { batch } = this;
    const batchUuid = computeBatchUuid(batch.id);
    if (batch.isAtomic && batch.rows.length > MAX_ATOMIC_ROWS) {
      const cause = new FormatError(`an atomic batch has at most ${MAX_ATOMIC_ROWS} rows`);
      throw new InvalidRowError(MAX_ATOMIC_ROWS, cause);
    }
    const rows = batch.rows.map((payment, rowIndex) => {
      const { row, maxFee } = parseRow(payment, rowIndex, 0n);
      if (maxFee < this.#maxFee) this.#maxFee = maxFee;
      return row;
    });
    this.#plan = new BatchPlan(batchUuid, rows);
    this.#history = new BatchHistory(batchUuid, rows, batch.reviewedSequence);
  }

  async reviewRows(): Promise<BatchReview> {
    const review = await this.#createReview(await this.#readBatch());
    const rowIndexes = this.#plan.listOpenRowIndexes();
    const openStates = await this.#checkRecipients(
      rowIndexes.map((rowIndex) => this.#getRow(rowIndex).recipient),
    );
    for (const rowIndex of rowIndexes) {
      const isOpen = openStates.get(this.#getRow(rowIndex).recipient);
      if (isOpen !== undefined) (review.rows[rowIndex] as BatchRowState).isRecipientOpen = isOpen;
    }
    return review;
  }

  async sendRows(): Promise<RequestResult[]> {
    const reader = await this.#readBatch().catch((error) =>
      // A changed row follows an earlier record of the batch.
      error instanceof InvalidRowError && !(error.cause instanceof ChangedRowError)
        ? this.#refuseBatch(undefined, error)
        : Promise.reject(error),
    );
    if (this.batch.reviewedHeight !== undefined) {
      for (const { result, isReviewed } of reader.earlierFailures.toReversed())
        if (!isReviewed) reader.endRow(result);
    }
    const { requiredAmount, balance } = await this.#readFunds(reader);
    const similarRowError = this.#findSimilarRowError();
    if (similarRowError) await this.#refuseBatch(reader, similarRowError);
    if (requiredAmount > balance)
      await this.#refuseBatch(reader, new InsufficientFundsError(requiredAmount, balance));
    return this.#sendOpenRows(reader, () => this.#reviewNewDebits(reader));
  }

  async #refuseBatch(reader: BatchReader | undefined, refusal: Error): Promise<never> {
    if (!reader || reader.partCount + reader.claims.recordCount === 0)
      await commitEmptyPart(this.context.sender, this.batch.id, this.options).catch(() => {});
    throw refusal;
  }

  /** Throws if a debit since the last review has an open row's recipient and amount. */
  async #reviewNewDebits(reader: BatchReader): Promise<void> {
    const { allowsSimilarRows, reviewedSequence } = this.batch;
    if (allowsSimilarRows === true && reviewedSequence === undefined) return;
    const debits = new Map(
      (await reader.takeForeignDebits()).map((debit) => [
        `${debit.counterparty}:${debit.amount}`,
        debit,
      ]),
    );
    if (debits.size === 0) return;
    for (const rowIndex of this.#plan.listOpenRowIndexes()) {
      const { recipient, amount } = this.#getRow(rowIndex);
      const debit = debits.get(`${recipient}:${amount}`);
      if (debit)
        await this.#refuseBatch(reader, new InvalidRowError(rowIndex, new SimilarRowError(debit)));
    }
  }

  /** Reports each row at once, so that no receipt is kept until the review has ended. */
  streamRows(): Promise<RequestResult[]> {
    this.#keepsReceipts = false;
    return this.sendRows();
  }

  /** Leaves the balance to the ledger, and reads the history only after a declared base. */
  async sendUnreviewedRows(): Promise<RequestResult[]> {
    const reader = await this.#readBatch(false);
    if (this.#plan.hasOpenRows) await this.#requireNoGatewaySplit();
    return this.#sendOpenRows(reader);
  }

  /** Throws ConflictError if a split with this id or an alias has an outcome of its first row. */
  async #requireNoGatewaySplit(): Promise<void> {
    const { outcomes } = this.context;
    const splitId = computeBatchUuid(this.batch.id);
    const rowIds = {
      id: computeSplitRowId(splitId, 0),
      aliases: listAliases(splitId).map((alias) => computeSplitRowId(alias, 0)),
    };
    const outcome = await runWithOptions(this.options, (signal) =>
      findEquivalentOutcome(outcomes, rowIds, "current", signal),
    );
    if (outcome)
      throw new ConflictError(
        `id=${splitId} was already used for a split of a gateway or of submitSplit, and may have paid; repeat it there`,
      );
  }

  async #sendOpenRows(
    reader: BatchReader,
    reviewNewDebits?: () => Promise<void>,
  ): Promise<RequestResult[]> {
    const { options } = this;
    const context = { ...this.context, maxFee: this.#maxFee };
    this.#isApproved = true;
    if (this.#keepsReceipts)
      for (const [rowIndex, result] of this.#results) this.#reportResult(rowIndex, result);
    const { id, isAtomic } = this.batch;
    const batchId = formatStoredBatchId(id);
    await new PartSender(
      context,
      this.#plan,
      reader,
      options,
      batchId,
      isAtomic,
      reviewNewDebits,
    ).sendParts();
    return this.#plan.rows.map((_, rowIndex) => this.#results.get(rowIndex) as RequestResult);
  }

  #getRow(rowIndex: number): RowFields {
    return this.#plan.rows[rowIndex] as RowFields;
  }

  readonly #recordResult = (rowIndex: number, result: RequestResult) => {
    this.#results.set(rowIndex, this.#keepsReceipts ? result : removeReceipt(result));
    if (this.#isApproved || !this.#keepsReceipts) this.#reportResult(rowIndex, result);
  };

  /** Rows have been paid by now, and an error from sendRows would say that none has. */
  async #reportResult(rowIndex: number, result: RequestResult): Promise<void> {
    try {
      await this.options.onResult?.(rowIndex, result);
    } catch (error) {
      if (!this.#hasCallbackFailed)
        console.error(`onResult failed for rowIndex=${rowIndex}; the batch continues:`, error);
      this.#hasCallbackFailed = true;
    }
  }

  async #readBatch(readsHistory = true): Promise<BatchReader> {
    this.#parseRows();
    const [plan, history, { context }] = [this.#plan, this.#history, this];
    const options = { ...this.options, reviewedHeight: this.batch.reviewedHeight };
    await this.#checkLedgers();
    const page = await context.wallet.getHistory({ ...options, limit: 0 });
    const reader = new BatchReader(context, plan, history, page, options, this.#recordResult);
    await reader.readParts();
    if (!plan.hasOpenRows) return reader;
    await reader.readClaims();
    const rowCounts = new Map<string, number>();
    for (const { recipient } of plan.rows)
      rowCounts.set(recipient, (rowCounts.get(recipient) ?? 0) + 1);
    await reader.readSlots(rowCounts);
    if (!plan.hasOpenRows) return reader;
    // A part that a repair has voided may have had recipients that the rows lack.
    if (readsHistory || (await context.outcomes.mayHaveGaps(page))) {
      await reader.readHistory();
      await reader.readSlots(history.countFirstSlots(rowCounts));
    }
    await reader.resolveUnknownDebits();
    history.excludeOwnDebits((id) => plan.isUsed(id));
    if (!plan.hasOpenRows) return reader;
    // The reads have refreshed an outdated route. A batch without an open row pays no fee.
    const fee = await context.wallet.getFee(this.options);
    for (const [rowIndex, payment] of this.batch.rows.entries()) parseRow(payment, rowIndex, fee);
    this.#refuseReplacedRows();
    refuseRecoveryId(plan.batchUuid, page.keys);
    reader.claims.requireNoConflict();
    return reader;
  }

  async #checkLedgers(): Promise<void> {
    const ledgers = this.#plan.rows.map(({ recipient }) => parseAddress(recipient).ledger);
    // Ledgers are numbered without gaps, so the highest one decides.
    const highest = ledgers.reduce((left, right) => Math.max(left, right), 0);
    if (await this.context.client.hasLedger(highest, this.options)) return;
    const cause = new FormatError(`the network has no ledger=${highest}`);
    throw new InvalidRowError(ledgers.indexOf(highest), cause);
  }

  /** Returns whether each recipient is open, unless its ledger is silent. */
  async #checkRecipients(recipients: string[]): Promise<Map<string, boolean>> {
    const openStates = new Map<string, boolean>();
    const silentLedgers = new Set<number>();
    const options = { signal: this.options.signal, timeoutMs: RECIPIENT_TIMEOUT_MS };
    const checkRecipient = async (recipient: string) => {
      const { ledger } = parseAddress(recipient);
      if (silentLedgers.has(ledger)) return;
      try {
        openStates.set(recipient, await this.context.client.isWalletOpen(recipient, options));
      } catch (error) {
        if (!(error instanceof TimeoutError)) throw error;
        silentLedgers.add(ledger);
      }
    };
    for (const pending = [...new Set(recipients)]; pending.length > 0; )
      await Promise.all(pending.splice(0, MAX_CONCURRENT_RECIPIENTS).map(checkRecipient));
    return openStates;
  }

  #refuseReplacedRows(): void {
    const payment = this.#plan.findUnmatchedPayment();
    if (!payment) return;
    const countMatches = (rowIndex: number) => countEqualFields(this.#getRow(rowIndex), payment);
    const [closestIndex = 0] = this.#plan
      .listOpenRowIndexes()
      .sort((left, right) => countMatches(right) - countMatches(left) || left - right);
    const { amount, memo, recipient } = payment;
    throw new InvalidRowError(closestIndex, new ChangedRowError(amount, memo, recipient));
  }

  #findSimilarRowError(): InvalidRowError | undefined {
    const { allowsSimilarRows, reviewedSequence } = this.batch;
    const approvedSequence = allowsSimilarRows === true ? reviewedSequence : 0n;
    if (approvedSequence === undefined) return undefined;
    for (const rowIndex of this.#plan.listOpenRowIndexes()) {
      const similar = this.#history.findSimilarPayment(this.#getRow(rowIndex), approvedSequence);
      if (similar?.needsConfirmation)
        return new InvalidRowError(rowIndex, new SimilarRowError(similar.debit));
    }
    return undefined;
  }

  async #createReview(reader: BatchReader): Promise<BatchReview> {
    const failures = new Map<string, RequestResult[]>();
    for (const { payment, result } of reader.earlierFailures) {
      const key = getRowKey(payment);
      failures
        .set(key, failures.get(key) ?? [])
        .get(key)
        ?.push(result);
    }
    const firstIndexes = new Map<string, number>();
    const rows = this.#plan.rows.map((row, rowIndex) => {
      const key = getRowKey(row);
      const equalRowIndex = firstIndexes.get(key);
      if (equalRowIndex === undefined) firstIndexes.set(key, rowIndex);
      const ended = this.#results.get(rowIndex);
      const result = ended ?? failures.get(key)?.pop();
      const isPaid = ended?.status === "completed";
      const similarPayment = !isPaid && this.#history.findSimilarPayment(row);
      return {
        status: isPaid ? "paid" : ended ? "unknown" : result ? "failed" : "unpaid",
        ...(result && { result }),
        ...(similarPayment && { similarPayment }),
        ...(equalRowIndex !== undefined && { equalRowIndex }),
      } satisfies BatchRowState;
    });
    const { sequence, height } = reader.firstPage;
    return { rows, ...(await this.#readFunds(reader)), sequence, height };
  }

  async #readFunds(reader: BatchReader): Promise<Pick<BatchReview, "requiredAmount" | "balance">> {
    const fee = await this.context.wallet.getFee(this.options);
    const requiredAmount = this.#plan
      .listOpenRowIndexes()
      .reduce((sum, rowIndex) => sum + this.#getRow(rowIndex).amount + fee, 0n);
    return { requiredAmount, balance: await reader.readAvailableBalance() };
  }
}
