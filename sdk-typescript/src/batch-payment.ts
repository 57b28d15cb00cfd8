// Pays many rows, each once however often the batch is repeated (docs/client.md, "Batches").
import { parseAddress } from "./address.js";
import { BatchClaims, type ClaimContext, createBatchLog, createRowLog } from "./batch-claims.js";
import { BatchHistory, countEqualFields, type SimilarPayment } from "./batch-history.js";
import { needsMarker } from "./derived-ids.js";
import {
  BatchInUseError,
  ChangedRowError,
  ConflictError,
  FormatError,
  InsufficientFundsError,
  InvalidRowError,
  SimilarRowError,
  TimeoutError,
} from "./errors.js";
import { MAX_PAGE_ENTRIES } from "./history-reader.js";
import { computeBatchUuid } from "./ids.js";
import type { NetworkClient } from "./network-client.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import { createTransfer, type Payment } from "./payment-fields.js";
import { MAX_SIGNED_BATCH } from "./request-signer.js";
import { refuseRecoveryId } from "./reserved-ids.js";
import type { Answer_Outcome } from "./schema.generated.js";
import { type Attempt, type Content, type Slot, SlotTree } from "./slot-tree.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { getDebit, getProvenHeader, isPosting } from "./verification.js";
import type { WalletReader } from "./wallet-reader.js";

/** Of MAX_SIGNED_BATCH calls each. A ledger queues 8,192 calls from all of its clients. */
const CONCURRENT_GROUP_COUNT = 8;
/** Of a recipient without rows. Release 0.2 may have used a later slot and not slot 0. */
const MAX_FIRST_SLOTS = 16;
/** A ledger that is down must not delay the review of the other rows for long. */
const RECIPIENT_TIMEOUT_MS = 5000;

export type BatchPayment = Pick<Payment, "to" | "amount" | "memo" | "maxFee">;

export interface PaymentBatch {
  /** Any name or UUID, which no other batch of the wallet has. A repeat has the same one. */
  id: string;
  rows: readonly BatchPayment[];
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

/** The timeout applies to each row, from its submission. */
export interface BatchOptions extends CallOptions {
  /** Called once per row, in order of completion. Its first error is logged, and the batch goes on. */
  onResult?(rowIndex: number, result: RequestResult): void;
}

export interface BatchRowState {
  /**
   * failed is unpaid after a rejected or refunded attempt. unknown means that a debit to the row's
   * recipient has no confirmed credit or refund yet.
   */
  status: "paid" | "unpaid" | "failed" | "unknown";
  /** Absent exactly if the status is unpaid. */
  result?: RequestResult;
  /** Absent for a paid row. A later run may send an unknown one. */
  similarPayment?: SimilarPayment;
  /** Only for an unpaid or failed row, and if its recipient's ledger has answered. */
  isRecipientOpen?: boolean;
}

export interface BatchReview {
  rows: BatchRowState[];
  /** The amounts and fees of the unpaid and failed rows. */
  requiredAmount: bigint;
  balance: bigint;
  /** The review has seen the wallet's history through this entry. */
  sequence: bigint;
  /** The review has seen the rows' attempts through this height of the wallet's ledger. */
  height: bigint;
}

type Transfer = ReturnType<typeof createTransfer>;

/** Prevents a signature. The slot gets no result, and the next round ends its tree's rows. */
class OutsideDebitError extends Error {}

async function runInGroups<T>(items: T[], runGroup: (group: T[]) => Promise<unknown>) {
  let nextIndex = 0;
  const runGroups = async () => {
    try {
      while (nextIndex < items.length) {
        const group = items.slice(nextIndex, nextIndex + MAX_SIGNED_BATCH);
        nextIndex += group.length;
        await runGroup(group);
      }
    } finally {
      nextIndex = items.length;
    }
  };
  const settlements = await Promise.allSettled(
    Array.from({ length: CONCURRENT_GROUP_COUNT }, runGroups),
  );
  for (const settlement of settlements)
    if (settlement.status === "rejected") throw settlement.reason;
}

function findContent(
  { proof: { result } }: Answer_Outcome,
  recipient: string,
): Content | undefined {
  if (result.kind === "rejection") {
    const { action } = result.request;
    return action.kind === "transfer" && action.recipient === recipient ? action : undefined;
  }
  return isPosting(result) && result.type === "debit" && result.counterparty === recipient
    ? result
    : undefined;
}

/** What a run of a batch uses of its wallet. */
export interface BatchContext extends ClaimContext {
  client: Pick<NetworkClient, "hasLedger" | "isWalletOpen">;
  wallet: Pick<WalletReader, "address" | "getHistory" | "readStatement">;
  outcomes: Pick<
    OutcomeReader,
    "fetchRefundHeight" | "findOutcome" | "findResult" | "requireUpdate"
  >;
  fee: bigint;
}

/**
 * One run of a batch. It reads the outcomes of each recipient's SlotTree from the ledger, and sends
 * the unpaid rows in rounds, one per level of the trees.
 */
export class BatchPayer {
  readonly #transfers: Transfer[];
  readonly #batchUuid: string;
  readonly #trees: SlotTree[];
  readonly #results = new Map<number, RequestResult>();
  readonly #claims: BatchClaims;
  readonly #history: BatchHistory;
  /** The slots whose outcome is at or below the batch's reviewedHeight. */
  readonly #reviewedSlotIds = new Set<string>();
  /** Set by a review that finds an unpaid row. */
  #rowClaims?: BatchClaims;
  /** The sequence of the newest entry that this run has read. */
  #historyCursor = 0n;
  /** The newest read of later entries. Each waits for the previous one. */
  #historyRead: Promise<unknown> = Promise.resolve();
  /** Slots are read at this chain height or later, when the conflicting claims have expired. */
  #minReadHeight = 0n;
  #startChainHeight = 0n;
  #isSending = false;
  #hasCallbackFailed = false;

  constructor(
    private readonly context: BatchContext,
    private readonly batch: PaymentBatch,
    private readonly options: BatchOptions,
  ) {
    const batchUuid = computeBatchUuid(batch.id);
    const trees = new Map<string, SlotTree>();
    const finishRow = (rowIndex: number, result: RequestResult) => {
      this.#results.set(rowIndex, result);
      if (this.#isSending) this.#reportResult(rowIndex, result);
    };
    this.#transfers = batch.rows.map((payment, rowIndex) => {
      try {
        if ((payment as Payment).id !== undefined)
          throw new FormatError("property=id is not supported: the batch's id identifies its rows");
        const transfer = createTransfer(payment, context.fee);
        const { recipient } = transfer;
        const tree = trees.get(recipient) ?? new SlotTree(batchUuid, recipient, finishRow);
        trees.set(recipient, tree);
        tree.addRow(rowIndex, transfer);
        return transfer;
      } catch (cause) {
        throw new InvalidRowError(rowIndex, cause as Error);
      }
    });
    this.#batchUuid = batchUuid;
    this.#trees = [...trees.values()];
    this.#claims = new BatchClaims(context, createBatchLog(batchUuid, this.#transfers), options);
    this.#history = new BatchHistory(batchUuid, this.#transfers, batch.reviewedSequence);
  }

  async reviewRows(): Promise<BatchReview> {
    const review = await this.#readBatch();
    const silentLedgers = new Set<number>();
    const options = { signal: this.options.signal, timeoutMs: RECIPIENT_TIMEOUT_MS };
    const checkRecipient = async (tree: SlotTree) => {
      const { ledger } = parseAddress(tree.recipient);
      if (silentLedgers.has(ledger)) return;
      try {
        const isOpen = await this.context.client.isWalletOpen(tree.recipient, options);
        for (const { rowIndex } of tree.listOpenRows())
          (review.rows[rowIndex] as BatchRowState).isRecipientOpen = isOpen;
      } catch (error) {
        if (!(error instanceof TimeoutError)) throw error;
        silentLedgers.add(ledger);
      }
    };
    const openTrees = this.#trees.filter(({ hasOpenRows }) => hasOpenRows);
    await runInGroups(openTrees, (group) => Promise.all(group.map(checkRecipient)));
    return review;
  }

  async #readBatch(): Promise<BatchReview> {
    const { wallet } = this.context;
    await this.#checkLedgers();
    const claimEndHeight = await this.#claims.readClaims();
    // Read first: a debit between the two reads then cannot count as unpaid and as spent.
    const { balance, chainHeight, height, timeMillis, keys, sequence } = await wallet.getHistory({
      ...this.options,
      limit: 0,
    });
    this.context.outcomes.requireUpdate(height);
    this.#startChainHeight = chainHeight;
    this.#history.recordBatchTime(this.#claims.firstTimeMillis ?? timeMillis);
    const remainingBlocks = claimEndHeight - chainHeight;
    if (remainingBlocks <= 0n) this.#minReadHeight = claimEndHeight;
    const absentSlots = await this.#readTrees(this.#trees.flatMap((tree) => tree.listFirstSlots()));
    const history = this.#history;
    if (this.#isBatchPaid) return { ...this.#createReview(history), balance, sequence, height };
    for await (const entry of wallet.readStatement(this.options)) {
      history.addEntry(entry);
      this.#historyCursor = entry.sequence;
    }
    // The history may hold a concurrent run's debits, which must be recognized as the batch's own.
    await this.#readTrees([...absentSlots, ...this.#addRemovedRecipients(history)]);
    for (const tree of this.#trees) tree.excludeRefundedSlots(history.refundedIds);
    this.#refuseReplacedRows();
    if (this.#hasOpenRows) refuseRecoveryId(this.#batchUuid, keys);
    if (remainingBlocks > 0n && this.#hasOpenRows) throw new BatchInUseError(remainingBlocks);
    history.excludeOwnDebits(new Set(this.#trees.flatMap((tree) => tree.listUsedIds())));
    if (this.#hasOpenRows) await this.#readRowClaims(chainHeight);
    const review = { ...this.#createReview(history), balance, sequence, height };
    if (review.requiredAmount > balance) review.balance = await this.#readMaxBalance(review);
    return review;
  }

  /**
   * Returns the highest balance since the entry `sequence`. The first read lacks the refunds that the
   * slots' reads have awaited, and the current balance may lack a concurrent run's debits of open rows.
   */
  async #readMaxBalance({ balance, sequence }: BatchReview): Promise<bigint> {
    const options = { ...this.options, after: sequence, limit: MAX_PAGE_ENTRIES };
    const page = await this.context.wallet.getHistory(options);
    return [page, ...page.entries].reduce(
      (maximum, later) => (later.balance > maximum ? later.balance : maximum),
      balance,
    );
  }

  async #openRowLog(): Promise<BatchClaims> {
    const openRows = this.#listOpenRows().map(([, transfer]) => transfer);
    const log = createRowLog(this.#batchUuid, this.#transfers, openRows);
    const rowClaims = new BatchClaims(this.context, log, this.options, this.#claims);
    await rowClaims.readRecentRecords(this.#startChainHeight);
    return rowClaims;
  }

  async #readRowClaims(chainHeight: bigint): Promise<void> {
    this.#rowClaims = await this.#openRowLog();
    const remainingBlocks = (await this.#rowClaims.readClaims()) - chainHeight;
    if (remainingBlocks > 0n) throw new BatchInUseError(remainingBlocks, true);
  }

  get #isBatchPaid(): boolean {
    return (
      !this.#hasOpenRows &&
      [...this.#results.values()].every(({ status }) => status === "completed")
    );
  }

  get #hasOpenRows(): boolean {
    return this.#results.size < this.#transfers.length;
  }

  /** Batches may share the start of their ids, so only the recipients' slots decide. */
  #addRemovedRecipients({ debitCounts }: BatchHistory): Slot[] {
    const recipients = new Set(this.#trees.map(({ recipient }) => recipient));
    for (const [recipient, debitCount] of debitCounts) {
      if (recipients.has(recipient)) continue;
      const tree = new SlotTree(this.#batchUuid, recipient, () => {});
      tree.firstSlotCount = Math.min(debitCount + 1, MAX_FIRST_SLOTS);
      this.#trees.push(tree);
    }
    return this.#trees.slice(recipients.size).flatMap((tree) => tree.listFirstSlots());
  }

  async sendRows(): Promise<RequestResult[]> {
    const { options } = this;
    const { rows, balance } = await this.#readBatch();
    this.#finishUnreviewedFailures();
    const requiredAmount = this.#computeRequiredAmount();
    try {
      this.#refuseSimilarRows(rows);
      if (requiredAmount > balance) throw new InsufficientFundsError(requiredAmount, balance);
    } catch (refusal) {
      await this.#claims.recordRefusal();
      throw refusal;
    }
    if (this.#hasOpenRows) {
      await this.#rowClaims?.commitClaim();
      await this.#claims.commitClaim();
    }
    this.#isSending = true;
    for (const [rowIndex, result] of this.#results) this.#reportResult(rowIndex, result);
    while (this.#hasOpenRows) {
      this.#finishUnreviewedFailures();
      const attempts = this.#trees.flatMap((tree) => tree.planAttempts());
      await runInGroups(attempts, (group) => {
        const sendGroup = (signal: AbortSignal) => {
          const readHistory = this.#createHistoryReader(signal);
          return Promise.all(
            group.map((attempt) => this.#sendAttempt(attempt, readHistory, signal)),
          );
        };
        return options.signal?.aborted
          ? sendGroup(options.signal)
          : runWithOptions(options, sendGroup);
      });
    }
    const results = this.#transfers.map(
      (_, rowIndex) => this.#results.get(rowIndex) as RequestResult,
    );
    if (results.every(({ status }) => status !== "unknown"))
      await Promise.all([this.#claims.releaseClaim(), this.#rowClaims?.releaseClaim()]);
    // After an error the rows' results stand, and the claims expire.
    if (results.every(({ status }) => status === "completed"))
      await this.#releaseOtherRuns().catch(() => {});
    return results;
  }

  #finishUnreviewedFailures(): void {
    if (this.batch.reviewedHeight === undefined) return;
    for (const tree of this.#trees) tree.finishFailedRows(this.#reviewedSlotIds);
  }

  /**
   * Call it only once every row is paid. Another run of the batch can then pay nothing, unless it has
   * other memos, and so a conflicting claim in the batch's log. That log must be read last.
   */
  async #releaseOtherRuns(): Promise<void> {
    const rowClaims = this.#rowClaims ?? (await this.#openRowLog());
    if (!this.#rowClaims) await rowClaims.readClaims();
    const nonces = rowClaims.listCompatibleNonces(this.#startChainHeight);
    if (nonces.length === 0) return;
    const { wallet, outcomes } = this.context;
    const { chainHeight, height } = await wallet.getHistory({ ...this.options, limit: 0 });
    outcomes.requireUpdate(height);
    if ((await this.#claims.readClaims()) <= chainHeight)
      await rowClaims.releaseOtherClaims(nonces);
  }

  /** Each call awaits a read that starts after it. Concurrent rows share the read, and so a signature. */
  #createHistoryReader(signal: AbortSignal): () => Promise<void> {
    let queuedRead: Promise<void> | undefined;
    return () => {
      if (!queuedRead) {
        queuedRead = this.#historyRead.then(() => {
          queuedRead = undefined;
          return this.#readLaterDebits(signal);
        });
        this.#historyRead = queuedRead.catch(() => {});
      }
      return queuedRead;
    };
  }

  /** Shows the trees what the wallet has paid since the last read. */
  async #readLaterDebits(signal: AbortSignal): Promise<void> {
    const trees = new Map(this.#trees.map((tree) => [tree.recipient, tree]));
    const options = { limit: MAX_PAGE_ENTRIES, signal, timeoutMs: Number.POSITIVE_INFINITY };
    let endSequence: bigint | undefined;
    while (endSequence === undefined || this.#historyCursor < endSequence) {
      const page = await this.context.wallet.getHistory({ ...options, after: this.#historyCursor });
      for (const entry of page.entries) {
        if (entry.type === "debit")
          trees.get(entry.counterparty ?? "")?.recordLaterDebit(entry.id, entry);
        this.#historyCursor = entry.sequence;
      }
      endSequence ??= page.sequence;
    }
  }

  /** Returns the expiry for a row's signature, at most `expiry`, which both claims cover. */
  async #limitExpiry(expiry: bigint): Promise<bigint> {
    const rowExpiry = await (this.#rowClaims as BatchClaims).limitExpiry(expiry);
    const batchExpiry = await this.#claims.limitExpiry(expiry);
    if (rowExpiry < batchExpiry) return rowExpiry;
    return batchExpiry;
  }

  #refuseSimilarRows(rows: BatchRowState[]): void {
    const { allowsSimilarRows, reviewedSequence } = this.batch;
    const approvedSequence = allowsSimilarRows === true ? reviewedSequence : 0n;
    if (approvedSequence === undefined) return;
    for (const [rowIndex, { status, similarPayment }] of rows.entries()) {
      if (status === "unknown" || !similarPayment?.needsConfirmation) continue;
      const row = this.#transfers[rowIndex] as Transfer;
      const unapproved = this.#history.findSimilarPayment(row, approvedSequence);
      if (unapproved?.needsConfirmation)
        throw new InvalidRowError(rowIndex, new SimilarRowError(unapproved.debit));
    }
  }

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

  async #checkLedgers(): Promise<void> {
    const ledgers = this.#transfers.map(({ recipient }) => parseAddress(recipient).ledger);
    // Ledgers are numbered without gaps, so the highest one decides.
    const highest = ledgers.reduce((left, right) => Math.max(left, right), 0);
    if (await this.context.client.hasLedger(highest, this.options)) return;
    const cause = new FormatError(`the network has no ledger=${highest}`);
    throw new InvalidRowError(ledgers.indexOf(highest), cause);
  }

  /** Reads firstSlots and the descendants of the used ones, while a row is not paid. Returns the unused. */
  async #readTrees(firstSlots: Slot[]): Promise<Slot[]> {
    const levels: Slot[][] = [];
    for (let slots = firstSlots; slots.length > 0 && !this.#isBatchPaid; ) {
      await runInGroups(slots, (group) =>
        runWithOptions(this.options, (signal) =>
          Promise.all(
            group.map(async (slot) => {
              const found = await this.#findResult(slot, signal);
              if (found) slot.tree.recordResult(slot, found.content, found.result);
            }),
          ),
        ),
      );
      levels.push(slots);
      slots = this.#trees.flatMap((tree) => tree.listNextSlots());
    }
    return levels.flat().filter(({ result }) => !result);
  }

  async #findResult({ id, tree }: Slot, signal: AbortSignal) {
    // An absence covers only earlier chain heights, so it must be past a debit in the history.
    const debitHeight = this.#history.debitHeights.get(id);
    const minHeight = debitHeight === undefined ? this.#minReadHeight : debitHeight + 1n;
    const saved = await this.context.outcomes.findResult(id, minHeight, signal);
    if (!saved) return undefined;
    const { height, timeMillis } = getProvenHeader(saved.outcome.proof.header);
    this.#history.recordBatchTime(timeMillis);
    const { reviewedHeight = 0n } = this.batch;
    const finalHeight =
      height <= reviewedHeight && saved.result.status === "refunded"
        ? await this.context.outcomes.fetchRefundHeight(getDebit(saved.outcome.proof), signal)
        : height;
    if (finalHeight <= reviewedHeight) this.#reviewedSlotIds.add(id);
    return { content: findContent(saved.outcome, tree.recipient), result: saved.result };
  }

  #listOpenRows(): [rowIndex: number, transfer: Transfer][] {
    return [...this.#transfers.entries()].filter(([rowIndex]) => !this.#results.has(rowIndex));
  }

  #computeRequiredAmount(): bigint {
    return this.#listOpenRows().reduce(
      (sum, [, { amount }]) => sum + amount + this.context.fee,
      0n,
    );
  }

  #refuseReplacedRows(): void {
    const tree = this.#trees.find((candidate) => candidate.findUnmatchedPayment());
    if (!tree) return;
    const { recipient } = tree;
    const { amount, memo } = tree.findUnmatchedPayment() as Content;
    const countMatches = (row: Transfer) => countEqualFields(row, { recipient, amount, memo });
    const [closestRow] = this.#listOpenRows().sort(
      ([, left], [, right]) => countMatches(right) - countMatches(left),
    );
    if (closestRow)
      throw new InvalidRowError(closestRow[0], new ChangedRowError(amount, memo, recipient));
  }

  #createReview(history: BatchHistory): Pick<BatchReview, "rows" | "requiredAmount"> {
    const rows = new Array<BatchRowState>(this.#transfers.length);
    for (const tree of this.#trees) {
      tree.finishBlockedRows();
      for (const { rowIndex, failure } of tree.listOpenRows())
        rows[rowIndex] = failure ? { status: "failed", result: failure } : { status: "unpaid" };
    }
    for (const [rowIndex, result] of this.#results)
      rows[rowIndex] = { status: result.status === "completed" ? "paid" : "unknown", result };
    for (const [rowIndex, row] of rows.entries()) {
      if (row.status === "paid") continue;
      const similarPayment = history.findSimilarPayment(this.#transfers[rowIndex] as Transfer);
      if (similarPayment) row.similarPayment = similarPayment;
    }
    return { rows, requiredAmount: this.#computeRequiredAmount() };
  }

  /** submitOnce proves the id's absence before it signs. A conflict is another run's outcome. */
  async #sendAttempt(
    { slot, rowIndex }: Attempt,
    readHistory: () => Promise<void>,
    signal: AbortSignal,
  ): Promise<void> {
    const { id } = slot;
    const action = this.#transfers[rowIndex] as Transfer;
    const limitExpiry = (expiry: bigint) => this.#limitExpiry(expiry);
    const onUnused = async () => {
      if (needsMarker(id)) await this.#claims.commitMarker(id);
      await readHistory();
      if (slot.tree.hasOutsideDebit) throw new OutsideDebitError();
    };
    const submission = { id, action, isNewId: false, renewsOnExpiry: true, limitExpiry, onUnused };
    const found = await this.context.sender
      .submitOnce(submission, signal)
      .then(
        (result) =>
          result.status === "unknown" && result.cause instanceof OutsideDebitError
            ? undefined
            : { content: action, result },
        (error) =>
          error instanceof ConflictError && !(error instanceof BatchInUseError)
            ? this.#findResult(slot, signal)
            : Promise.reject(error),
      )
      .catch((cause) =>
        cause instanceof OutsideDebitError
          ? undefined
          : { content: action, result: { id, status: "unknown" as const, cause } },
      );
    if (found) slot.tree.recordResult(slot, found.content, found.result);
  }
}
