// Reads a batch's payments from the ledgers into a BatchPlan (docs/client.md, "Batches").
import { type BatchHistory, getFields } from "./batch-history.js";
import { type BatchPlan, getRowKey, type RowFields } from "./batch-plan.js";
import type { WalletFunds } from "./grant-reader.js";
import { type HistoryPage, MAX_PAGE_ENTRIES } from "./history-reader.js";
import { canBeRowId, computePartId } from "./ids.js";
import { isClaim, LegacyClaims } from "./legacy-claims.js";
import { LookupWindow } from "./lookup-window.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import type { Answer_Outcome, Result, ResultProof } from "./schema.generated.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { getDebit, getProvenHeader, isPosting, type WalletEntry } from "./verification.js";
import type { WalletReader } from "./wallet-reader.js";

export interface ReadContext {
  readFunds(options: CallOptions): Promise<WalletFunds>;
  wallet: Pick<WalletReader, "address" | "getHistory" | "readStatement">;
  outcomes: Pick<
    OutcomeReader,
    | "completeOutcome"
    | "fetchOutcome"
    | "fetchRefundHeight"
    | "findOutcome"
    | "hasRefund"
    | "mayHaveGaps"
    | "requireUpdate"
  >;
}

interface Attempt {
  payment: RowFields;
  result: RequestResult;
  /** Whether it had failed by the batch's reviewedHeight. */
  isReviewed?: boolean;
}

function isFailure({ status }: RequestResult): boolean {
  return status !== "completed" && status !== "unknown";
}

function findPayment(result: Result, recipient: string): RowFields | undefined {
  if (result.kind === "rejection") {
    const { action } = result.request;
    return action.kind === "transfer" && action.recipient === recipient ? action : undefined;
  }
  return isPosting(result) && result.type === "debit" && result.counterparty === recipient
    ? { recipient, amount: result.amount, memo: result.memo }
    : undefined;
}

export class BatchReader {
  /** The attempts that failed before the run began to send, and so have ended no row. */
  readonly earlierFailures: Attempt[] = [];
  /** The index of the first part that the plan lacks. */
  partCount = 0;
  readonly claims: LegacyClaims;
  /** The result of a part that was rejected after reviewedHeight, which ends the open rows. */
  unreviewedRejection?: RequestResult;
  /** From then on each new slot ends an equal row at once, whatever its result turns out to be. */
  isSending = false;
  readonly #window: LookupWindow;
  readonly #absentIds = new Set<string>();
  readonly #pendingFailures = new Map<number, RequestResult>();
  /** By row key, the debits of concurrent runs that have ended no row, and are not known to have failed. */
  readonly #unassignedResults = new Map<string, RequestResult[]>();
  #unknownDebits: Attempt[] = [];
  #hasUnassignedSlot = false;
  #historyCursor: bigint;
  #hasReadHistory = false;
  readonly #recipients: Set<string>;
  /** By id, the unrefunded debits to the rows' recipients since firstPage, in no slot when read. */
  readonly #newDebits = new Map<string, WalletEntry>();

  /** firstPage precedes every lookup, so that no debit counts both as spent and as unpaid. */
  constructor(
    private readonly context: ReadContext,
    private readonly plan: BatchPlan,
    private readonly history: BatchHistory,
    readonly firstPage: HistoryPage,
    private readonly options: CallOptions & { reviewedHeight?: bigint },
    private readonly onRowResult: (rowIndex: number, result: RequestResult) => void,
  ) {
    context.outcomes.requireUpdate(firstPage.height);
    history.recordBatchTime(firstPage.timeMillis);
    this.claims = new LegacyClaims(plan, firstPage);
    this.#window = new LookupWindow(options);
    this.#historyCursor = firstPage.sequence;
    this.#recipients = new Set(plan.rows.map(({ recipient }) => recipient));
  }

  async #findOutcome(id: string, signal: AbortSignal) {
    // An absence covers only earlier chain heights, so it must be past a debit in the history.
    const debitHeight = this.history.debitHeights.get(id);
    const bound = debitHeight === undefined ? this.firstPage.chainHeight : debitHeight + 1n;
    const { outcomes } = this.context;
    const outcome = await outcomes.findOutcome(id, this.isSending ? "current" : bound, signal);
    if (outcome) this.history.recordBatchTime(getProvenHeader(outcome.proof.header).timeMillis);
    return outcome;
  }

  async #findRecord(id: string): Promise<ResultProof | undefined> {
    return (await runWithOptions(this.options, (signal) => this.#findOutcome(id, signal)))?.proof;
  }

  async readParts(): Promise<void> {
    while (true) {
      const part = await this.#findRecord(computePartId(this.plan.batchUuid, this.partCount));
      if (!part) return this.#window.awaitLookups();
      await this.addPart(part, true);
    }
  }

  /** Takes the outcome of the next part, and starts the lookups of its rows. */
  async addPart({ result: part, header }: ResultProof, isRepeat: boolean): Promise<void> {
    this.partCount++;
    if (!("request" in part) || part.request.action.kind !== "multi_transfer") return;
    if (part.kind === "rejection") {
      const { height } = getProvenHeader(header);
      if (height > (this.options.reviewedHeight ?? height))
        this.unreviewedRejection = { id: part.request.id, status: "rejected", reason: part.reason };
      return;
    }
    for (const row of part.request.action.rows) {
      const { id } = row;
      if (isClaim(row)) this.claims.addClaimRow(row);
      if (isClaim(row) || this.plan.isUsed(id)) continue;
      const rowIndex = this.#addSlot(id, row);
      // Once a part is sent, the caller needs the other rows' results.
      const recordUnknown = (cause: unknown) =>
        this.#recordResult({ payment: row, result: { id, status: "unknown", cause } }, rowIndex);
      if (this.#window.isFull) await this.#window.waitForRoom();
      this.#window.startLookup(
        (signal) => this.context.outcomes.fetchOutcome(id, signal),
        async (outcome, signal) =>
          this.#recordResult(await this.#followSlot(id, row, outcome, isRepeat, signal), rowIndex),
        this.isSending ? recordUnknown : undefined,
      );
    }
  }

  /** Returns the index of the row that the slot ends before its result is known. */
  #addSlot(id: string, payment: RowFields): number | undefined {
    this.plan.addSlot(id, payment);
    const rowIndex = this.isSending ? this.plan.assignRow(id) : undefined;
    this.#hasUnassignedSlot ||= this.isSending && rowIndex === undefined;
    return rowIndex;
  }

  async #followSlot(
    id: string,
    payment: RowFields,
    outcome: Answer_Outcome,
    isRepeat: boolean,
    signal: AbortSignal,
  ): Promise<Attempt> {
    const { outcomes } = this.context;
    const { reviewedHeight = -1n } = this.options;
    try {
      const result = await outcomes.completeOutcome(id, outcome, signal);
      let { height } = getProvenHeader(outcome.proof.header);
      if (result.status === "refunded" && height <= reviewedHeight)
        height = await outcomes.fetchRefundHeight(getDebit(outcome.proof), signal);
      const isReviewed = height <= reviewedHeight;
      return { payment, result: isRepeat ? { ...result, isRepeat } : result, isReviewed };
    } catch (cause) {
      return { payment, result: { id, status: "unknown", cause } };
    }
  }

  #recordResult(attempt: Attempt, rowIndex: number | undefined): void {
    const { result } = attempt;
    if (result.status === "unknown") this.#unknownDebits.push(attempt);
    else if (result.status !== "completed") this.#recordFailure(attempt);
    else if (!this.isSending) this.endRow(result);
    if (rowIndex !== undefined) this.reportRow(rowIndex, result);
    else if (this.isSending && !isFailure(result)) {
      const key = getRowKey(attempt.payment);
      this.#unassignedResults
        .set(key, this.#unassignedResults.get(key) ?? [])
        .get(key)
        ?.push(result);
    }
  }

  #recordFailure(attempt: Attempt): void {
    this.plan.markFailed(attempt.result.id);
    if (!this.isSending) this.earlierFailures.push(attempt);
  }

  /** Gives a slot's result to an open row that equals it, if there is one. */
  endRow(result: RequestResult): void {
    const rowIndex = this.plan.assignRow(result.id);
    if (rowIndex !== undefined) this.reportRow(rowIndex, result);
  }

  /** Keeps a failure for reportFailures, because another run may retry its row. */
  reportRow(rowIndex: number, result: RequestResult): void {
    if (isFailure(result)) this.#pendingFailures.set(rowIndex, result);
    else this.onRowResult(rowIndex, result);
  }

  /**
   * Reads the slots of the failed rows' recipients again. A row that another run has retried gets
   * that result, and any other its failure, or unknown if the read fails.
   */
  async reportFailures(): Promise<void> {
    await this.#window.drainLookups();
    const failures = this.#pendingFailures;
    if (failures.size === 0) return;
    const getRow = (rowIndex: number) => this.plan.rows[rowIndex] as RowFields;
    try {
      await this.#rereadSlots(Array.from(failures.keys(), (index) => getRow(index).recipient));
    } catch (cause) {
      await this.#window.drainLookups();
      for (const [rowIndex, { id }] of failures)
        failures.set(rowIndex, { id, status: "unknown", cause });
    }
    for (const [rowIndex, failure] of failures)
      this.onRowResult(
        rowIndex,
        this.#unassignedResults.get(getRowKey(getRow(rowIndex)))?.shift() ?? failure,
      );
  }

  /** Reads the recipients' slots as of now, for the rows that other runs have sent meanwhile. */
  async #rereadSlots(recipients: string[]): Promise<void> {
    const page = await this.context.wallet.getHistory({ ...this.options, limit: 0 });
    this.context.outcomes.requireUpdate(page.height);
    this.#absentIds.clear();
    await this.readSlots(new Map(recipients.map((recipient) => [recipient, 1])));
  }

  /** Returns whether the log has grown. */
  async readClaims(): Promise<boolean> {
    const earlierCount = this.claims.recordCount;
    while (true) {
      const record = await this.#findRecord(this.claims.nextId);
      if (!record) return this.claims.recordCount > earlierCount;
      this.claims.addRecord(record);
    }
  }

  /**
   * Finds the rows that were sent without a part. It reads each recipient's first slots, of which
   * release 0.2 may have used any subset, and the children of every used slot.
   */
  async readSlots(firstSlotCounts: Map<string, number>): Promise<void> {
    const { plan } = this;
    let slots = [...firstSlotCounts].flatMap(([recipient, count]) =>
      Array.from({ length: count }, (_, index) => {
        return { recipient, index: BigInt(index), count };
      }),
    );
    while (slots.length > 0) {
      await this.readSlotIds(
        slots
          .map(({ recipient, index }) => ({ recipient, id: plan.getSlotId(recipient, index) }))
          .filter(({ id }) => !this.#absentIds.has(id) || this.history.debitHeights.has(id)),
      );
      slots = slots
        .filter(({ recipient, index }) => plan.isUsed(plan.getSlotId(recipient, index)))
        .flatMap((slot) => [1n, 2n].map((offset) => ({ ...slot, index: 2n * slot.index + offset })))
        .filter(({ index, count }) => index >= count);
    }
  }

  /** Adds the slots that have an outcome to the plan. */
  async readSlotIds(slots: { id: string; recipient: string }[]): Promise<void> {
    for (const { id, recipient } of slots) {
      if (this.plan.isUsed(id)) continue;
      if (this.#window.isFull) await this.#window.waitForRoom();
      this.#window.startLookup(
        (signal) => this.#findOutcome(id, signal),
        async (outcome, signal) => {
          if (!outcome) return void this.#absentIds.add(id);
          const payment = findPayment(outcome.proof.result, recipient);
          if (!payment) return this.plan.addSlot(id);
          const rowIndex = this.#addSlot(id, payment);
          this.#recordResult(await this.#followSlot(id, payment, outcome, true, signal), rowIndex);
        },
      );
    }
    await this.#window.awaitLookups();
  }

  /** A later debit may be that of a concurrent run, whose part the plan lacks. */
  async readHistory(): Promise<void> {
    for await (const entry of this.context.wallet.readStatement(this.options)) {
      if (entry.sequence > this.firstPage.sequence) break;
      if (entry.type !== "debit" || !this.plan.isUsed(entry.id)) this.history.addEntry(entry);
    }
    this.#hasReadHistory = true;
  }

  /**
   * Returns what the open rows can spend: the available balance after all lookups, and what other
   * runs of the batch have spent on those rows since firstPage.
   */
  async readAvailableBalance(): Promise<bigint> {
    const { plan } = this;
    const { available, sequence } = await this.context.readFunds(this.options);
    if (!plan.hasOpenRows || sequence <= this.firstPage.sequence) return available;
    await this.#readNewEntries();
    return [...this.#newDebits.values()]
      .filter(({ id }) => canBeRowId(plan.batchUuid, id) && !plan.isUsed(id))
      .filter((debit) => debit.sequence <= sequence && plan.isOpen(getFields(debit)))
      .reduce((sum, { amount, fee }) => sum + amount + fee, available);
  }

  /** Returns the unrefunded debits to the rows' recipients outside the batch, since firstPage or the last call. */
  async takeForeignDebits(): Promise<WalletEntry[]> {
    const { plan } = this;
    await this.#readNewEntries();
    const debits = [...this.#newDebits.values()].filter(({ id }) => !plan.isUsed(id));
    this.#newDebits.clear();
    const possibleRows = debits.filter(({ id }) => canBeRowId(plan.batchUuid, id));
    if (possibleRows.length > 0)
      await this.#rereadSlots(possibleRows.map((debit) => getFields(debit).recipient));
    return debits.filter(({ id }) => !plan.isUsed(id));
  }

  async #readNewEntries(): Promise<void> {
    let endSequence: bigint | undefined;
    while (endSequence === undefined || this.#historyCursor < endSequence) {
      const options = { ...this.options, after: this.#historyCursor, limit: MAX_PAGE_ENTRIES };
      const { entries, sequence } = await this.context.wallet.getHistory(options);
      for (const entry of entries) {
        const { type, id, counterparty = "" } = entry;
        if (type === "refund") {
          this.history.addEntry(entry);
          this.#newDebits.delete(id);
        } else if (type === "debit" && this.#recipients.has(counterparty) && !this.plan.isUsed(id))
          this.#newDebits.set(id, entry);
        this.#historyCursor = entry.sequence;
      }
      endSequence ??= sequence;
    }
  }

  /**
   * Counts each unknown debit as failed if the wallet has its refund, and otherwise lets it end a
   * row. A refund precedes the retry of its row, so this read shows it if the lookups saw the retry.
   */
  async resolveUnknownDebits(): Promise<void> {
    await this.#window.awaitLookups();
    if (!this.#hasReadHistory) await this.#lookUpRefunds();
    else if (this.#unknownDebits.length > 0) await this.#readNewEntries();
    this.#unknownDebits = this.#unknownDebits.filter((debit) => {
      const isRefunded = this.history.refundedIds.has(debit.result.id);
      if (isRefunded) this.#recordFailure(debit);
      else if (!this.isSending) this.endRow(debit.result);
      return !isRefunded;
    });
  }

  async #lookUpRefunds(): Promise<void> {
    for (const { result } of [...this.#unknownDebits]) {
      if (this.#window.isFull) await this.#window.waitForRoom();
      this.#window.startLookup(
        (signal) => this.context.outcomes.hasRefund(result.id, signal),
        async (hasRefund) => void (hasRefund && this.history.refundedIds.add(result.id)),
      );
    }
    await this.#window.awaitLookups();
  }

  /** Returns a payment that another run has made since this one began to send, and no row has. */
  async findNewUnmatchedPayment(): Promise<RowFields | undefined> {
    if (!this.#hasUnassignedSlot) return undefined;
    this.#hasUnassignedSlot = false;
    await this.resolveUnknownDebits();
    return this.plan.findUnmatchedPayment();
  }
}
