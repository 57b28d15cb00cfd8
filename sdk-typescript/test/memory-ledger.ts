// One wallet on a ledger in memory, which applies transfers and parts by the ledger's rules.
import { type BatchContext, BatchPayer, type PaymentBatch } from "../src/batch-payment.js";
import type { RowFields } from "../src/batch-plan.js";
import {
  type Action,
  type Action_Row,
  type Answer_Outcome,
  type BatchOptions,
  type HistoryPage,
  ProblemError,
  type RequestResult,
  type WalletEntry,
} from "../src/index.js";
import { createKey, getKeyAddress } from "../src/keys.js";
import { isClaim } from "../src/legacy-claims.js";

export type RowStatus = "completed" | "refunded" | "unknown";

const FEE = 1n;
const PAYER = getKeyAddress(createKey(0));

export class MemoryLedger {
  readonly outcomes = new Map<string, Answer_Outcome>();
  readonly debits = new Map<string, RowFields & { status: RowStatus; refundHeight?: bigint }>();
  readonly entries: WalletEntry[] = [];
  balance = 1000n;
  timeMillis = 1_800_000_000_000n;
  chainHeight = 100n;
  height = 0n;
  historyReadCount = 0;
  /** Decides each new debit's status. */
  decideStatus: (row: RowFields) => RowStatus = () => "completed";
  /** Runs before each call reaches the ledger, and may delay or fail it. */
  interceptCall: (action?: Action, signal?: AbortSignal) => unknown = () => {};

  countPaidRows(): number {
    return [...this.debits.values()].filter(({ status }) => status === "completed").length;
  }

  saveOutcome(id: string, result: object): Answer_Outcome {
    const { timeMillis, chainHeight } = this;
    const header = { timeMillis, chainHeight, height: ++this.height };
    const proof = { result, header: { ancestors: [], certificate: { header } } };
    this.outcomes.set(id, { proof } as unknown as Answer_Outcome);
    return this.outcomes.get(id) as Answer_Outcome;
  }

  #appendEntry(type: string, { id, recipient, amount, memo }: Action_Row): WalletEntry {
    this.balance += type === "debit" ? -(amount + FEE) : amount + FEE;
    const { timeMillis, chainHeight, balance } = this;
    const sequence = BigInt(this.entries.length + 1);
    const fields = { type, id, counterparty: recipient, amount, memo, salt: "00000000" };
    this.entries.push({ ...fields, timeMillis, chainHeight, balance, sequence } as WalletEntry);
    return this.entries.at(-1) as WalletEntry;
  }

  /** Applies a plain transfer, or a row of a part. */
  applyTransfer(row: Action_Row, status = this.decideStatus(row)): void {
    this.saveOutcome(row.id, { kind: "redacted_entry", ...this.#appendEntry("debit", row) });
    this.debits.set(row.id, { ...row, status });
    if (status === "refunded") this.refundDebit(row.id);
  }

  refundDebit(id: string): void {
    const debit = this.debits.get(id) as RowFields;
    this.debits.set(id, { ...debit, status: "refunded", refundHeight: ++this.height });
    this.#appendEntry("refund", { ...debit, id });
  }

  applyAction(id: string, action: Action, decideStatus = this.decideStatus): Answer_Outcome {
    const saved = this.outcomes.get(id);
    if (saved) return saved;
    const request = { id, action, expiry: this.chainHeight + 30n };
    const allRows = action.kind === "multi_transfer" ? action.rows : [];
    const rows = allRows.filter((row) => !isClaim(row));
    if (allRows.some((row) => this.outcomes.has(row.id))) throw new ProblemError("conflict", "");
    if (rows.length === 0 || rows.reduce((sum, row) => sum + row.amount + FEE, 0n) > this.balance)
      return this.saveOutcome(id, { kind: "rejection", request, reason: "insufficient_funds" });
    for (const row of rows) this.applyTransfer(row, decideStatus(row));
    for (const row of allRows.filter(isClaim))
      this.applyAction(row.id, { kind: "transfer", ...row, maxFee: FEE });
    return this.saveOutcome(id, { kind: "row_outcomes", request });
  }

  createPayer(batch: PaymentBatch, options: BatchOptions = {}): BatchPayer {
    return new BatchPayer(this.createContext(), batch, options);
  }

  createContext(): BatchContext {
    const ledger = this;
    const findOutcome = async (id: string, signal: AbortSignal) => {
      await this.interceptCall(undefined, signal);
      return this.outcomes.get(id);
    };
    return {
      fee: FEE,
      client: { hasLedger: async () => true, isWalletOpen: async () => true },
      wallet: {
        address: PAYER,
        getHistory: async ({ after } = {}) => {
          await this.interceptCall();
          const { balance, chainHeight, height, timeMillis } = this;
          const entries = after === undefined ? [] : this.entries.slice(Number(after));
          const sequence = BigInt(this.entries.length);
          return { entries, balance, sequence, chainHeight, height, timeMillis } as HistoryPage;
        },
        getGrants: async () => ({ balance: this.balance, available: this.balance, grants: [] }),
        async *readStatement() {
          ledger.historyReadCount++;
          yield* [...ledger.entries];
        },
      },
      outcomes: {
        requireUpdate: () => {},
        findOutcome: (id, _, signal) => findOutcome(id, signal),
        fetchOutcome: async (id, signal) => (await findOutcome(id, signal)) as Answer_Outcome,
        fetchRefundHeight: async ({ id }) => this.debits.get(id)?.refundHeight as bigint,
        completeOutcome: async (id) => {
          const status = this.debits.get(id)?.status ?? "rejected";
          if (status === "unknown") throw new Error("the recipient's ledger is silent");
          return { id, status } as RequestResult;
        },
      },
      sender: {
        commitAction: async (id, action, endingCodes, signal) => {
          try {
            await this.interceptCall(action, signal);
            return this.applyAction(id, action);
          } catch (error) {
            if (!(error instanceof ProblemError) || endingCodes.includes(error.code)) throw error;
            // The call is resent until its timeout.
            return new Promise((_, reject) =>
              signal.addEventListener("abort", () => reject(signal.reason)),
            );
          }
        },
      },
    };
  }
}
