// Pays many rows, each once however often the batch is repeated (docs/client.md, "Batches").
import { parseAddress } from "./address.js";
import {
  ChangedRowError,
  ConflictError,
  FormatError,
  InsufficientFundsError,
  InvalidRowError,
} from "./errors.js";
import { computeBatchUuid } from "./ids.js";
import type { NetworkClient } from "./network-client.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import { createTransfer, type Payment } from "./payment-fields.js";
import type { RequestSender } from "./request-sender.js";
import { MAX_SIGNED_BATCH } from "./request-signer.js";
import type { Answer_Outcome } from "./schema.generated.js";
import { type Attempt, type Content, type Slot, SlotTree } from "./slot-tree.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { isPosting } from "./verification.js";
import type { WalletReader } from "./wallet-reader.js";

/** Of MAX_SIGNED_BATCH calls each. A ledger queues 8,192 calls from all of its clients. */
const CONCURRENT_GROUP_COUNT = 8;

export type BatchPayment = Pick<Payment, "to" | "amount" | "memo" | "maxFee">;

export interface PaymentBatch {
  /** Any name or UUID, which no other batch of the wallet has. A repeat has the same one. */
  id: string;
  rows: readonly BatchPayment[];
}

/** The timeout applies to each row, from its submission. */
export interface BatchOptions extends CallOptions {
  /** Called once per row, in order of completion. */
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
}

export interface BatchReview {
  rows: BatchRowState[];
  /** The amounts and fees of the unpaid and failed rows. */
  requiredAmount: bigint;
  balance: bigint;
}

type Transfer = ReturnType<typeof createTransfer>;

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
export interface BatchContext {
  client: Pick<NetworkClient, "hasLedger">;
  wallet: Pick<WalletReader, "getBalance">;
  outcomes: Pick<OutcomeReader, "findResult">;
  sender: Pick<RequestSender, "submitOnce">;
  fee: bigint;
}

/**
 * One run of a batch. It reads the outcomes of each recipient's SlotTree from the ledger, and sends
 * the unpaid rows in rounds, one per level of the trees.
 */
export class BatchPayer {
  readonly #transfers: Transfer[];
  readonly #trees: SlotTree[];
  readonly #results = new Map<number, RequestResult>();
  #isSending = false;

  constructor(
    private readonly context: BatchContext,
    batch: PaymentBatch,
    private readonly options: BatchOptions,
  ) {
    const batchUuid = computeBatchUuid(batch.id);
    const trees = new Map<string, SlotTree>();
    const finishRow = (rowIndex: number, result: RequestResult) => {
      this.#results.set(rowIndex, result);
      if (this.#isSending) options.onResult?.(rowIndex, result);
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
    this.#trees = [...trees.values()];
  }

  async reviewRows(): Promise<BatchReview> {
    await this.#checkLedgers();
    // Read first: a debit between the two reads then cannot count as unpaid and as spent.
    const balance = await this.context.wallet.getBalance(this.options);
    const absentSlots = await this.#readTrees(this.#trees.flatMap((tree) => tree.listFirstSlots()));
    const review = this.#createReview(balance);
    if (review.requiredAmount <= balance) return review;
    // Members may not yet have committed the rows that an interrupted run has just paid.
    await this.#readTrees(absentSlots);
    return this.#createReview(balance);
  }

  async sendRows(): Promise<RequestResult[]> {
    const { options } = this;
    const { requiredAmount, balance } = await this.reviewRows();
    if (requiredAmount > balance) throw new InsufficientFundsError(requiredAmount, balance);
    this.#isSending = true;
    for (const [rowIndex, result] of this.#results) options.onResult?.(rowIndex, result);
    while (this.#results.size < this.#transfers.length) {
      const attempts = this.#trees.flatMap((tree) => tree.planAttempts());
      await runInGroups(attempts, (group) => {
        const sendGroup = (signal: AbortSignal) =>
          Promise.all(group.map((attempt) => this.#sendAttempt(attempt, signal)));
        return options.signal?.aborted
          ? sendGroup(options.signal)
          : runWithOptions(options, sendGroup);
      });
    }
    return this.#transfers.map((_, rowIndex) => this.#results.get(rowIndex) as RequestResult);
  }

  async #checkLedgers(): Promise<void> {
    const ledgers = this.#transfers.map(({ recipient }) => parseAddress(recipient).ledger);
    // Ledgers are numbered without gaps, so the highest one decides.
    const highest = ledgers.reduce((left, right) => Math.max(left, right), 0);
    if (await this.context.client.hasLedger(highest, this.options)) return;
    const cause = new FormatError(`the network has no ledger=${highest}`);
    throw new InvalidRowError(ledgers.indexOf(highest), cause);
  }

  /** Reads firstSlots and the descendants of the used ones. Returns those without an outcome. */
  async #readTrees(firstSlots: Slot[]): Promise<Slot[]> {
    const levels: Slot[][] = [];
    for (let slots = firstSlots; slots.length > 0; ) {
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
    const saved = await this.context.outcomes.findResult(id, 0n, signal);
    return saved && { content: findContent(saved.outcome, tree.recipient), result: saved.result };
  }

  #createReview(balance: bigint): BatchReview {
    const rows = new Array<BatchRowState>(this.#transfers.length);
    let requiredAmount = 0n;
    for (const tree of this.#trees) {
      const paid = tree.findUnmatchedPayment();
      if (paid) {
        const cause = new ChangedRowError(paid.amount, paid.memo);
        throw new InvalidRowError(tree.listOpenRows()[0]?.rowIndex as number, cause);
      }
      tree.finishBlockedRows();
      for (const { rowIndex, failure } of tree.listOpenRows()) {
        requiredAmount += (this.#transfers[rowIndex] as Transfer).amount + this.context.fee;
        rows[rowIndex] = failure ? { status: "failed", result: failure } : { status: "unpaid" };
      }
    }
    for (const [rowIndex, result] of this.#results)
      rows[rowIndex] = { status: result.status === "completed" ? "paid" : "unknown", result };
    return { rows, requiredAmount, balance };
  }

  /** submitOnce proves the id's absence before it signs. A conflict is another run's outcome. */
  async #sendAttempt({ slot, rowIndex }: Attempt, signal: AbortSignal): Promise<void> {
    const { id } = slot;
    const action = this.#transfers[rowIndex] as Transfer;
    const found = await this.context.sender
      .submitOnce({ id, action, isNewId: false, renewsOnExpiry: true }, signal)
      .then(
        (result) => ({ content: action, result }),
        (error) =>
          error instanceof ConflictError ? this.#findResult(slot, signal) : Promise.reject(error),
      )
      .catch((cause) => ({ content: action, result: { id, status: "unknown" as const, cause } }));
    if (found) slot.tree.recordResult(slot, found.content, found.result);
  }
}
