// One wallet on a ledger in memory, which applies transfers and parts by the ledger's rules.
import { type BatchContext, BatchPayer, type PaymentBatch } from "../src/batch-payment.js";
import type { RowFields } from "../src/batch-plan.js";
import type { CheckoutContext } from "../src/checkout-payer.js";
import {
  type Action,
  type Action_Row,
  type Answer_Outcome,
  type BatchOptions,
  type HistoryPage,
  ProblemError,
  parseAddress,
  type RequestResult,
  type WalletEntry,
} from "../src/index.js";
import { createKey, getKeyAddress } from "../src/keys.js";
import { isClaim } from "../src/legacy-claims.js";

export type RowStatus = "completed" | "refunded" | "unknown";

const FEE = 1n;
const ROW_SALT = "00000000-00";
export const PAYER = getKeyAddress(createKey(0));

export class MemoryLedger {
  readonly outcomes = new Map<string, Answer_Outcome>();
  readonly debits = new Map<string, RowFields & { status: RowStatus; refundHeight?: bigint }>();
  readonly entries: WalletEntry[] = [];
  balance = 1000n;
  timeMillis = 1_800_000_000_000n;
  chainHeight = 100n;
  height = 0n;
  heldAmount = 0n;
  routeFee = FEE;
  historyReadCount = 0;
  /** Whether every request is rejected with insufficient_funds. */
  isRejecting = false;
  /** Whether the other ledgers answer no lookup of a credit. */
  isSilent = false;
  /** Whether each new request fails, and is added to delayedRequests. */
  isDelaying = false;
  readonly delayedRequests: { id: string; action: Action }[] = [];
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

  #appendEntry(
    type: string,
    { id, recipient, amount, memo }: Action_Row,
    salt = "00000000",
  ): WalletEntry {
    this.balance += type === "debit" ? -(amount + FEE) : amount + FEE;
    const { timeMillis, chainHeight, balance } = this;
    const sequence = BigInt(this.entries.length + 1);
    const fields = { type, id, counterparty: recipient, amount, fee: FEE, memo, salt };
    this.entries.push({ ...fields, timeMillis, chainHeight, balance, sequence } as WalletEntry);
    return this.entries.at(-1) as WalletEntry;
  }

  /** Applies a plain transfer, or a row of a part. */
  applyTransfer(row: Action_Row, status = this.decideStatus(row), salt?: string): void {
    this.saveOutcome(row.id, { kind: "redacted_entry", ...this.#appendEntry("debit", row, salt) });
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
    const requiredAmount = rows.reduce((sum, row) => sum + row.amount + FEE, 0n);
    if (rows.length === 0 || this.isRejecting || requiredAmount > this.balance - this.heldAmount)
      return this.saveOutcome(id, { kind: "rejection", request, reason: "insufficient_funds" });
    for (const row of rows) this.applyTransfer(row, decideStatus(row), ROW_SALT);
    for (const row of allRows.filter(isClaim))
      this.applyAction(row.id, { kind: "transfer", ...row, maxFee: FEE });
    return this.saveOutcome(id, { kind: "row_outcomes", request });
  }

  /** Like applyAction, but a transfer with an amount pays. */
  #applyRequest(id: string, action: Action): Answer_Outcome {
    if (
      action.kind === "transfer" &&
      !isClaim(action) &&
      !this.isRejecting &&
      !this.outcomes.has(id)
    )
      this.applyTransfer({ id, ...action });
    return this.applyAction(id, action);
  }

  #submitRequest(id: string, action: Action): Answer_Outcome {
    if (!this.isDelaying) return this.#applyRequest(id, action);
    this.delayedRequests.push({ id, action });
    throw new Error("the submission is delayed");
  }

  applyDelayedRequests(): void {
    for (const { id, action } of this.delayedRequests.splice(0)) {
      const hasUsedRow =
        action.kind === "multi_transfer" && action.rows.some((row) => this.outcomes.has(row.id));
      if (!hasUsedRow) this.#applyRequest(id, action);
    }
  }

  /** Voids every result, and repeats the debits to other ledgers, as a repair does. */
  repairChannels(): void {
    const debits = [...this.debits];
    for (const { type, amount } of this.entries.splice(0))
      this.balance += type === "debit" ? amount + FEE : -(amount + FEE);
    this.outcomes.clear();
    this.debits.clear();
    for (const [id, debit] of debits)
      if (parseAddress(debit.recipient).ledger !== 0)
        this.applyTransfer({ ...debit, id }, debit.status);
  }

  createLookups() {
    const findOutcome = async (id: string, _: unknown, signal: AbortSignal) => {
      await this.interceptCall(undefined, signal);
      return this.outcomes.get(id);
    };
    const findOutcomes = async (ids: string[]) =>
      new Map(
        ids
          .filter((id) => this.outcomes.has(id))
          .map((id) => [id, this.outcomes.get(id) as Answer_Outcome]),
      );
    const completeOutcome = async (id: string) => {
      const { result } = this.outcomes.get(id)?.proof ?? {};
      const debit = this.debits.get(id);
      const isRemote = debit && parseAddress(debit.recipient).ledger !== 0;
      if (debit?.status === "unknown" || (isRemote && this.isSilent))
        throw new Error("the recipient's ledger is silent");
      const status = result?.kind === "row_outcomes" ? "completed" : (debit?.status ?? "rejected");
      const reason = debit ? "unknown_recipient" : "insufficient_funds";
      return { id, status, ...(status !== "completed" && { reason }) } as RequestResult;
    };
    return {
      requireUpdate: () => {},
      findOutcome,
      findOutcomes,
      findOutcomesAfterGap: (listIds: () => string[]) => findOutcomes(listIds()),
      readWallet: async () => ({ chainHeight: this.chainHeight, keys: {} }) as HistoryPage,
      fetchOutcome: async (id: string, signal: AbortSignal) =>
        (await findOutcome(id, 0n, signal)) as Answer_Outcome,
      fetchRefundHeight: async ({ id }: { id: string }) =>
        this.debits.get(id)?.refundHeight as bigint,
      hasRefund: async (id: string) => this.debits.get(id)?.status === "refunded",
      completeOutcome,
      followOutcome: async (id: string, outcome: Answer_Outcome) => {
        const result = await completeOutcome(id).then(
          (final): RequestResult => ({ ...final, isRepeat: true }),
          (cause): RequestResult => ({ id, status: "unknown", cause }),
        );
        return { outcome, result };
      },
      isRequestPayment: async () => true,
      confirmAttempt: async (id: string, attempt: RequestResult) => ({ ...attempt, id }),
    };
  }

  createCheckoutContext(): CheckoutContext {
    const outcomes = this.createLookups();
    const submitOnce = async (id: string, action: Action) => {
      this.#submitRequest(id, action);
      return outcomes.completeOutcome(id);
    };
    return {
      address: PAYER,
      outcomes,
      sender: {
        submitOnce: ({ id, action }) =>
          submitOnce(id, action).catch((cause) => ({ id, status: "unknown", cause })),
      },
      fee: FEE,
      signal: new AbortController().signal,
    };
  }

  createPayer(batch: PaymentBatch, options: BatchOptions = {}): BatchPayer {
    return new BatchPayer(this.createContext(), batch, options);
  }

  createContext(): BatchContext {
    const ledger = this;
    return {
      client: { hasLedger: async () => true, isWalletOpen: async () => true },
      wallet: {
        address: PAYER,
        getFee: async () => this.routeFee,
        getHistory: async ({ after } = {}) => {
          await this.interceptCall();
          const { balance, chainHeight, height, timeMillis } = this;
          const entries = after === undefined ? [] : this.entries.slice(Number(after));
          const sequence = BigInt(this.entries.length);
          return { entries, balance, sequence, chainHeight, height, timeMillis } as HistoryPage;
        },
        async *readStatement() {
          ledger.historyReadCount++;
          yield* [...ledger.entries];
        },
      },
      readFunds: async () => {
        const { balance, heldAmount, entries } = this;
        const sequence = BigInt(entries.length);
        return { balance, available: balance - heldAmount, grants: [], sequence };
      },
      outcomes: this.createLookups(),
      sender: {
        commitAction: async (id, action, endingCodes, signal, beforeSubmission) => {
          await beforeSubmission?.();
          try {
            await this.interceptCall(action, signal);
            return this.#submitRequest(id, action);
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
