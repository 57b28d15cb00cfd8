// One wallet on a ledger in memory, which applies transfers and parts by the ledger's rules.
import assert from "node:assert/strict";
import { type BatchContext, BatchPayer, type PaymentBatch } from "../src/batch-payment.js";
import type { RowFields } from "../src/batch-plan.js";
import type { CheckoutContext } from "../src/checkout-payer.js";
import {
  type Action,
  type Action_Row,
  type Answer_Outcome,
  type BatchOptions,
  ConflictError,
  type HistoryPage,
  ProblemError,
  parseAddress,
  type RequestResult,
  type WalletEntry,
} from "../src/index.js";
import { createKey, getKeyAddress } from "../src/keys.js";
import { isClaim } from "../src/legacy-claims.js";
import { computePaidRequestId } from "../src/payment-request.js";
import type { Submission } from "../src/request-sender.js";
import type { Reason } from "../src/schema.generated.js";
import { checkContent } from "../src/verification.js";

export type RowStatus = "completed" | "refunded" | "unknown";

interface Debit extends RowFields {
  fee: bigint;
  status: RowStatus;
  refundHeight?: bigint;
  /** The payment request whose terms the transfer has. */
  requestId?: string;
}

type SentRequest = Pick<Submission, "id" | "action" | "epoch">;

const FEE = 1n;
const ROW_SALT = "00000000-00";
export const PAYER = getKeyAddress(createKey(0));

export class MemoryLedger {
  readonly outcomes = new Map<string, Answer_Outcome>();
  readonly debits = new Map<string, Debit>();
  readonly entries: WalletEntry[] = [];
  balance = 1000n;
  timeMillis = 1_800_000_000_000n;
  chainHeight = 100n;
  height = 0n;
  epoch = 1;
  #hasDeclaredBase = false;
  heldAmount = 0n;
  routeFee = FEE;
  historyReadCount = 0;
  /** Whether every request is rejected with insufficient_funds. */
  isRejecting = false;
  /** Whether the other ledgers answer no lookup of a credit. */
  isSilent = false;
  /** Whether each new request fails, and is added to delayedRequests. */
  isDelaying = false;
  readonly delayedRequests: SentRequest[] = [];
  readonly sentRequests: SentRequest[] = [];
  /** Decides each new debit's status. */
  decideStatus: (row: RowFields) => RowStatus = () => "completed";
  /** Runs before each call reaches the ledger, and may delay or fail it. */
  interceptCall: (action?: Action, signal?: AbortSignal) => unknown = () => {};

  countPaidRows(): number {
    return [...this.debits.values()].filter(({ status }) => status === "completed").length;
  }

  saveOutcome(id: string, result: object): Answer_Outcome {
    assert.ok(!this.outcomes.has(id), `id=${id} already has an outcome`);
    const { timeMillis, chainHeight, epoch } = this;
    const header = { timeMillis, chainHeight, epoch, height: ++this.height };
    const proof = { result, header: { ancestors: [], certificate: { header } } };
    this.outcomes.set(id, { proof } as unknown as Answer_Outcome);
    return this.outcomes.get(id) as Answer_Outcome;
  }

  #appendEntry(type: string, id: string, debit: Debit, salt = "00000000"): WalletEntry {
    const { recipient, amount, fee, memo } = debit;
    this.balance += type === "debit" ? -(amount + fee) : amount + fee;
    const { timeMillis, chainHeight, balance } = this;
    assert.ok(balance >= 0n, `id=${id} leaves balance=${balance}`);
    const sequence = BigInt(this.entries.length + 1);
    const fields = { type, id, counterparty: recipient, amount, fee, memo, salt };
    this.entries.push({ ...fields, timeMillis, chainHeight, balance, sequence } as WalletEntry);
    return this.entries.at(-1) as WalletEntry;
  }

  /** Saves a debit that has passed the ledger's checks, as a test's earlier payment has. */
  applyTransfer(
    row: Action_Row & Partial<Pick<Debit, "fee" | "requestId">>,
    status = this.decideStatus(row),
    salt?: string,
  ): void {
    const debit = { fee: this.routeFee, ...row, status };
    const entry = this.#appendEntry("debit", row.id, debit, salt);
    this.saveOutcome(row.id, { kind: "redacted_entry", ...entry });
    this.debits.set(row.id, debit);
    if (status === "refunded") this.refundDebit(row.id);
  }

  refundDebit(id: string): void {
    const debit = this.debits.get(id) as Debit;
    this.debits.set(id, { ...debit, status: "refunded", refundHeight: ++this.height });
    this.#appendEntry("refund", id, debit);
  }

  #findRejection(action: Action): Reason | undefined {
    if (action.kind === "cancel") return "expired";
    assert.ok(action.kind === "transfer" || action.kind === "multi_transfer", action.kind);
    if (action.kind === "transfer" && isClaim(action)) return "unknown_ledger";
    if (this.routeFee > action.maxFee) return "fee_too_high";
    const rows: RowFields[] = action.kind === "transfer" ? [action] : action.rows;
    const requiredAmount = rows
      .filter((row) => !isClaim(row))
      .reduce((sum, row) => sum + row.amount + this.routeFee, 0n);
    if (this.isRejecting || requiredAmount > this.balance - this.heldAmount)
      return "insufficient_funds";
    const isAtomic = action.kind === "multi_transfer" && action.isAtomic;
    return isAtomic && rows.some(isClaim) ? "unknown_ledger" : undefined;
  }

  applyAction(id: string, action: Action, decideStatus = this.decideStatus): Answer_Outcome {
    const saved = this.outcomes.get(id);
    if (saved) return saved;
    const request = { id, action, expiry: this.chainHeight + 30n };
    const rows = action.kind === "multi_transfer" ? action.rows : [];
    if (rows.some((row) => this.outcomes.has(row.id))) throw new ProblemError("conflict", "");
    const reason = this.#findRejection(action);
    if (reason) return this.saveOutcome(id, { kind: "rejection", request, reason });
    if (action.kind === "transfer") {
      const requestId = action.terms && computePaidRequestId(action, action.terms);
      const isPaid = requestId !== undefined && this.#findRequestPayment(requestId) !== undefined;
      const row = { id, ...action, requestId };
      this.applyTransfer(row, isPaid ? "refunded" : decideStatus(row));
      return this.outcomes.get(id) as Answer_Outcome;
    }
    for (const row of rows) {
      if (isClaim(row)) this.applyAction(row.id, { kind: "transfer", ...row, maxFee: FEE });
      else this.applyTransfer(row, decideStatus(row), ROW_SALT);
    }
    return this.saveOutcome(id, { kind: "row_outcomes", request });
  }

  /** Returns the id of the debit that has paid a payment request. */
  #findRequestPayment(requestId: string): string | undefined {
    return [...this.debits].find(
      ([, debit]) => debit.requestId === requestId && debit.status !== "refunded",
    )?.[0];
  }

  applyRequest({ id, action, epoch }: SentRequest): Answer_Outcome {
    return this.applyAction(id, epoch && epoch < this.epoch ? { kind: "cancel" } : action);
  }

  async #submitRequest(request: SentRequest, signal: AbortSignal): Promise<Answer_Outcome> {
    await this.interceptCall(request.action, signal);
    this.sentRequests.push(request);
    if (!this.isDelaying) return this.applyRequest(request);
    this.delayedRequests.push(request);
    throw new Error("the submission is delayed");
  }

  applyDelayedRequests(): void {
    for (const request of this.delayedRequests.splice(0)) {
      const { action } = request;
      const hasUsedRow =
        action.kind === "multi_transfer" && action.rows.some((row) => this.outcomes.has(row.id));
      if (!hasUsedRow) this.applyRequest(request);
    }
  }

  /** Voids every result, and repeats the debits to other ledgers, as a repair does. */
  repairChannels(): void {
    const debits = [...this.debits];
    for (const { type, amount, fee } of this.entries.splice(0))
      this.balance += type === "debit" ? amount + fee : -(amount + fee);
    this.outcomes.clear();
    this.debits.clear();
    this.epoch++;
    this.#hasDeclaredBase = true;
    for (const [id, debit] of debits)
      if (parseAddress(debit.recipient).ledger !== 0)
        this.applyTransfer({ ...debit, id }, debit.status);
  }

  /** Returns `read`, preceded by interceptCall. A lookup's last parameter may be its signal. */
  #interceptLookup<Parameters extends unknown[], Value>(
    read: (...parameters: Parameters) => Value,
  ) {
    return async (...parameters: [...Parameters, ...unknown[]]) => {
      const signal = parameters.find((parameter) => parameter instanceof AbortSignal);
      await this.interceptCall(undefined, signal);
      return read(...(parameters as unknown as Parameters));
    };
  }

  #readPage(after?: bigint): HistoryPage {
    const { balance, chainHeight, height, epoch, timeMillis } = this;
    const entries = after === undefined ? [] : this.entries.slice(Number(after));
    const sequence = BigInt(this.entries.length);
    const keys = { signingKey: parseAddress(PAYER).key, viewKeys: [] };
    return { entries, balance, sequence, keys, chainHeight, height, epoch, timeMillis };
  }

  createLookups() {
    const getOutcome = (id: string) => this.outcomes.get(id) ?? assert.fail(`id=${id} is unused`);
    const findOutcomes = (ids: string[]) =>
      new Map(ids.filter((id) => this.outcomes.has(id)).map((id) => [id, getOutcome(id)]));
    const completeOutcome = async (id: string): Promise<RequestResult> => {
      const { result } = getOutcome(id).proof;
      if (result.kind === "rejection") {
        const { reason, request } = result;
        return request.action.kind === "cancel"
          ? { id, status: "expired" }
          : { id, status: "rejected", reason };
      }
      const debit = this.debits.get(id);
      const isRemote = debit && parseAddress(debit.recipient).ledger !== 0;
      if (debit?.status === "unknown" || (isRemote && this.isSilent))
        throw new Error("the recipient's ledger is silent");
      if (debit?.status !== "refunded") return { id, status: "completed" };
      const isPaid = debit.requestId && this.#findRequestPayment(debit.requestId);
      return { id, status: "refunded", reason: isPaid ? "already_paid" : "unknown_recipient" };
    };
    const isRequestPayment = this.#interceptLookup(
      (requestId: string, debit: { id: string }) =>
        this.#findRequestPayment(requestId) === debit.id,
    );
    return {
      requireUpdate: () => {},
      findOutcome: this.#interceptLookup((id: string) => this.outcomes.get(id)),
      findOutcomes: this.#interceptLookup(findOutcomes),
      findOutcomesAfterGap: this.#interceptLookup((listIds: () => string[]) =>
        findOutcomes(this.#hasDeclaredBase ? listIds() : []),
      ),
      mayHaveGaps: this.#interceptLookup(() => this.#hasDeclaredBase),
      readWallet: this.#interceptLookup(() => this.#readPage()),
      fetchOutcome: this.#interceptLookup(getOutcome),
      fetchRefundHeight: this.#interceptLookup(
        ({ id }: { id: string }) =>
          this.debits.get(id)?.refundHeight ?? assert.fail(`id=${id} has no refund`),
      ),
      hasRefund: this.#interceptLookup((id: string) => this.debits.get(id)?.status === "refunded"),
      completeOutcome,
      followOutcome: async (id: string, outcome: Answer_Outcome) => {
        const result = await completeOutcome(id).then(
          (final): RequestResult => ({ ...final, isRepeat: true }),
          (cause): RequestResult => ({ id, status: "unknown", cause }),
        );
        return { outcome, result };
      },
      isRequestPayment,
      confirmAttempt: async (id: string, attempt: RequestResult): Promise<RequestResult> =>
        attempt.status !== "completed" || (await isRequestPayment(id, attempt))
          ? { ...attempt, id }
          : { id, status: "unknown", cause: new Error("the debit has not paid the request") },
    };
  }

  createCheckoutContext(): CheckoutContext {
    const outcomes = this.createLookups();
    const submitOnce = async (submission: Submission, signal: AbortSignal) => {
      const { id, action, epoch } = submission;
      let outcome = await outcomes.findOutcome(id, signal);
      const isRepeat = outcome !== undefined;
      if (!isRepeat) await submission.onUnused?.();
      try {
        outcome ??= await this.#submitRequest({ id, action, epoch }, signal);
        checkContent({ wallet: PAYER, id, action }, outcome);
        return { ...(await outcomes.completeOutcome(id)), ...(isRepeat && { isRepeat }) };
      } catch (cause) {
        if (cause instanceof ConflictError) throw cause;
        return { id, status: "unknown" as const, cause };
      }
    };
    const { signal } = new AbortController();
    return { address: PAYER, outcomes, sender: { submitOnce }, fee: this.routeFee, signal };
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
          return this.#readPage(after);
        },
        async *readStatement() {
          await ledger.interceptCall();
          ledger.historyReadCount++;
          yield* [...ledger.entries];
        },
      },
      readFunds: async () => {
        await this.interceptCall();
        const { balance, heldAmount, entries } = this;
        const sequence = BigInt(entries.length);
        return { balance, available: balance - heldAmount, grants: [], sequence };
      },
      outcomes: this.createLookups(),
      sender: {
        commitAction: async (id, action, endingCodes, signal, beforeSubmission, epoch) => {
          await beforeSubmission?.();
          try {
            return await this.#submitRequest({ id, action, epoch }, signal);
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
