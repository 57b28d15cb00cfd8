// Pays many rows, each once however often the batch is repeated (docs/client.md, "Derived ids").
import { parseAddress } from "./address.js";
import { ConflictError, FormatError, InsufficientFundsError, InvalidRowError } from "./errors.js";
import { computeRowId, parseId } from "./ids.js";
import type { NetworkClient } from "./network-client.js";
import type { OutcomeReader, RequestResult } from "./outcome-reader.js";
import { createTransfer, type Payment } from "./payment-fields.js";
import type { RequestSender } from "./request-sender.js";
import { MAX_SIGNED_BATCH } from "./request-signer.js";
import type { Action, Answer_Outcome } from "./schema.generated.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { checkContent } from "./verification.js";
import type { WalletReader } from "./wallet-reader.js";

/** Of MAX_SIGNED_BATCH rows each. A ledger queues 8,192 calls from all of its clients. */
const CONCURRENT_GROUP_COUNT = 8;

export interface PaymentBatch {
  /** A UUID. Repeat the call with the same one to finish an interrupted batch. */
  id: string;
  rows: readonly Payment[];
}

/** The timeout applies to each row, from its submission. */
export interface BatchOptions extends CallOptions {
  /** Called once per row, in order of completion. */
  onResult?(rowIndex: number, result: RequestResult): void;
}

interface Row {
  index: number;
  id: string;
  action: Action & { kind: "transfer" };
  /** What an earlier run has saved. */
  outcome?: Answer_Outcome;
}

async function runInGroups(rows: Row[], runGroup: (group: Row[]) => Promise<unknown>) {
  let nextIndex = 0;
  const runGroups = async () => {
    try {
      while (nextIndex < rows.length) {
        const group = rows.slice(nextIndex, nextIndex + MAX_SIGNED_BATCH);
        nextIndex += group.length;
        await runGroup(group);
      }
    } finally {
      nextIndex = rows.length;
    }
  };
  const settlements = await Promise.allSettled(
    Array.from({ length: CONCURRENT_GROUP_COUNT }, runGroups),
  );
  for (const settlement of settlements)
    if (settlement.status === "rejected") throw settlement.reason;
}

function createRows({ id: batchId, rows }: PaymentBatch, fee: bigint): Row[] {
  const rowCountsByRecipient = new Map<string, number>();
  const ids = new Set<string>();
  const parentId = parseId(batchId);
  return rows.map((payment, index) => {
    try {
      const action = createTransfer(payment, fee);
      const rowCount = rowCountsByRecipient.get(action.recipient) ?? 0;
      if (payment.id === undefined) rowCountsByRecipient.set(action.recipient, rowCount + 1);
      const id = parseId(payment.id ?? computeRowId(parentId, action.recipient, rowCount));
      if (ids.has(id)) throw new FormatError(`id=${id} is also the id of an earlier row`);
      ids.add(id);
      return { index, id, action };
    } catch (cause) {
      throw new InvalidRowError(index, cause as Error);
    }
  });
}

export class BatchPayer {
  constructor(
    private readonly client: NetworkClient,
    private readonly wallet: WalletReader,
    private readonly outcomes: OutcomeReader,
    private readonly sender: RequestSender,
  ) {}

  async sendBatch(
    batch: PaymentBatch,
    fee: bigint,
    options: BatchOptions,
  ): Promise<RequestResult[]> {
    const rows = createRows(batch, fee);
    await this.#checkLedgers(rows, options);
    await runInGroups(rows, (group) =>
      runWithOptions(options, (signal) =>
        Promise.all(group.map((row) => this.#findOutcome(row, signal))),
      ),
    );
    await this.#checkBalance(rows, fee, options);
    const results = new Array<RequestResult>(rows.length);
    const payRow = async ({ index, id, action, outcome }: Row, signal: AbortSignal) => {
      const result = await (outcome
        ? this.sender.resumeRequest({ id, action }, outcome, signal)
        : this.sender.submitOnce({ id, action, isNewId: false, renewsOnExpiry: true }, signal)
      ).catch((cause): RequestResult => ({ id, status: "unknown", cause }));
      results[index] = result;
      options.onResult?.(index, result);
    };
    await runInGroups(rows, (group) => {
      const payGroup = (signal: AbortSignal) =>
        Promise.all(group.map((row) => payRow(row, signal)));
      return options.signal?.aborted ? payGroup(options.signal) : runWithOptions(options, payGroup);
    });
    return results;
  }

  async #checkLedgers(rows: Row[], options: CallOptions): Promise<void> {
    const getLedger = (row: Row) => parseAddress(row.action.recipient).ledger;
    // Ledgers are numbered without gaps, so the highest one decides.
    const highestRow = rows.reduce<Row | undefined>(
      (highest, row) => (highest && getLedger(highest) >= getLedger(row) ? highest : row),
      undefined,
    );
    if (!highestRow || (await this.client.hasLedger(getLedger(highestRow), options))) return;
    const cause = new FormatError(`the network has no ledger=${getLedger(highestRow)}`);
    throw new InvalidRowError(highestRow.index, cause);
  }

  async #findOutcome(row: Row, signal: AbortSignal): Promise<void> {
    row.outcome = await this.outcomes.findOutcome(row.id, 0n, signal);
    try {
      if (row.outcome) checkContent({ ...row, wallet: this.wallet.address }, row.outcome);
    } catch (cause) {
      throw cause instanceof ConflictError ? new InvalidRowError(row.index, cause) : cause;
    }
  }

  /** A rejection uses up its row's id, so that a repeat with more funds could not pay the row. */
  async #checkBalance(rows: Row[], fee: bigint, options: CallOptions): Promise<void> {
    const sumUnpaidRows = () =>
      rows.reduce((sum, row) => (row.outcome ? sum : sum + row.action.amount + fee), 0n);
    const balance = await this.wallet.getBalance(options);
    if (sumUnpaidRows() <= balance) return;
    // Rows that an interrupted run left in flight may have been debited since they were looked up.
    await runInGroups(
      rows.filter((row) => !row.outcome),
      (group) =>
        runWithOptions(options, (signal) =>
          Promise.all(group.map((row) => this.#findOutcome(row, signal))),
        ),
    );
    if (sumUnpaidRows() > balance) throw new InsufficientFundsError(sumUnpaidRows(), balance);
  }
}
