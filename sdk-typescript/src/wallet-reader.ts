import { formatAddress, parseAddress } from "./address.js";
import { copyOptions } from "./argument-copies.js";
import { predatesFormatThree } from "./batch-history.js";
import { readAttempts } from "./checkout-payer.js";
import { createCredentialSource } from "./credentials.js";
import { computeMarkerId, showsDerivation } from "./derived-ids.js";
import { ConflictError, FormatError } from "./errors.js";
import { GrantReader, type WalletFunds, type WalletGrants } from "./grant-reader.js";
import { type HistoryPage, HistoryReader, MAX_PAGE_ENTRIES } from "./history-reader.js";
import { parseId } from "./ids.js";
import { getKeyAddress, getPublicKey, type WalletKey } from "./keys.js";
import type { NetworkClient } from "./network-client.js";
import type { StatementRow } from "./origin-resolver.js";
import {
  type AbsenceBound,
  findEquivalentOutcome,
  lookUpResult,
  OutcomeReader,
  type RequestResult,
} from "./outcome-reader.js";
import {
  getAttemptId,
  isPaymentRequestId,
  normalizePaymentRequest,
  type PaymentRequest,
} from "./payment-request.js";
import { getCreditPayer, type RefundList, RefundSlots } from "./refunds.js";
import { type RequestOutcome, RequestWatcher } from "./request-watcher.js";
import { summarizeRows } from "./row-status.js";
import {
  type StatementOptions,
  StatementReader,
  type WalletStatement,
} from "./statement-reader.js";
import { type CallOptions, runWithOptions, waitForDelay } from "./timeouts.js";
import { NEWEST_ENTRIES, type Posting, type WalletEntry } from "./verification.js";

const DEFAULT_PAGE_ENTRIES = 100;
const FALLBACK_DELAY_MS = 1000;

export interface HistoryOptions extends CallOptions {
  /** Returns the entries with a higher sequence. Without it, returns the newest entries. */
  after?: bigint;
  /** 0 to 1,000. Defaults to 100. */
  limit?: number;
}

export interface FollowOptions {
  /** The cursor: the sequence of the last entry that the caller has processed. Defaults to 0. */
  after?: bigint;
  /** Ends the stream. */
  signal?: AbortSignal;
  /** Called about once per idle block, when a linearizable read shows that no entry is missing. */
  onCurrent?(page: HistoryPage): void;
}

function copyStatementOptions(options: StatementOptions): StatementOptions {
  const [from, to] = [options.from, options.to].map((date) =>
    date instanceof Date ? new Date(date) : date,
  );
  return { ...copyOptions(options), from, to };
}

/** Verified, linearizable reads of one wallet, with its signing key, recovery key or a view key. */
export class WalletReader {
  readonly address: string;
  readonly ledger: number;
  /** The public key of this object's key. After a rotation it is not the key in the address. */
  readonly publicKey: string;
  protected readonly outcomes: OutcomeReader;
  readonly #history: HistoryReader;
  readonly #requestWatcher: RequestWatcher;
  readonly #grants: GrantReader;
  readonly #statements: StatementReader;

  constructor(
    protected readonly client: NetworkClient,
    key: WalletKey,
  ) {
    if (!(key?.seed instanceof Uint8Array))
      throw new FormatError("key is not a WalletKey: reading a wallet needs its key or a view key");
    this.address = getKeyAddress(key);
    this.ledger = parseAddress(this.address).ledger;
    this.publicKey = getPublicKey(key);
    const getCredential = createCredentialSource(client, key.seed, this.ledger);
    this.#grants = new GrantReader(client, this.address, getCredential);
    this.#history = new HistoryReader(client, this.address, getCredential);
    this.outcomes = new OutcomeReader(client, this.address, this.#history, getCredential);
    this.#statements = new StatementReader(
      this.address,
      client.chain,
      this.#history,
      this.outcomes,
    );
    this.#requestWatcher = new RequestWatcher(this.#history, this.outcomes);
  }

  /** Returns the open grants and holds, with the balance and the part of it that is available. */
  async getGrants(options: CallOptions = {}): Promise<WalletGrants> {
    const { sequence: _, ...grants } = await this.readFunds(options);
    return grants;
  }

  protected readFunds(options: CallOptions): Promise<WalletFunds> {
    return runWithOptions(options, (signal) => this.#grants.readGrants(signal));
  }

  /** Includes what holds reserve. */
  async getBalance(options: CallOptions = {}): Promise<bigint> {
    return (await this.getHistory({ ...options, limit: 0 })).balance;
  }

  /** Throws ProblemError: not_found if the wallet is not open, unauthorized if the key has no access. */
  async getHistory(options: HistoryOptions = {}): Promise<HistoryPage> {
    const { after = NEWEST_ENTRIES, limit = DEFAULT_PAGE_ENTRIES } = options;
    if (after < NEWEST_ENTRIES || limit < 0 || limit > MAX_PAGE_ENTRIES) {
      throw new RangeError(
        `after=${after} must not be negative, and limit=${limit} must be 0 to ${MAX_PAGE_ENTRIES}`,
      );
    }
    return runWithOptions(options, (signal) => this.#history.readPage(after, limit, signal));
  }

  /**
   * Yields every entry after the cursor once, in order, across outages and takeovers. Waits for a
   * wallet that is not open yet.
   */
  followHistory(options: FollowOptions = {}): AsyncGenerator<WalletEntry> {
    const { after = 0n, signal = new AbortController().signal, onCurrent } = options;
    if (typeof after !== "bigint" || after < 0n)
      throw new RangeError(`after=${after} is not a non-negative bigint`);
    return this.#history.followEntries(after, signal, onCurrent);
  }

  /**
   * Yields the entries of a period, oldest first. An entry without a time counts as of its block.
   * Waits for the ledger's time to reach `to`, or `from` without it. If that takes longer than the
   * timeout, it yields the entries so far at once, and throws OpenPeriodError.
   */
  readStatement(options: StatementOptions = {}): AsyncGenerator<WalletEntry> {
    // A generator's body starts only at the first next().
    return this.#statements.readEntries(copyStatementOptions(options));
  }

  /**
   * Returns the balances of a period. Waits for its end as readStatement does, and throws
   * OpenPeriodError if that takes longer than the timeout.
   */
  async getStatement(options: StatementOptions = {}): Promise<WalletStatement> {
    return this.#statements.readStatement(copyStatementOptions(options));
  }

  /** Yields a statement's entries, oldest first, with what each belongs to. The timeout applies to each page. */
  readStatementRows(
    {
      openingSequence,
      closingSequence,
    }: Pick<WalletStatement, "openingSequence" | "closingSequence">,
    options: CallOptions = {},
  ): AsyncGenerator<StatementRow> {
    return this.#statements.readRows(openingSequence, closingSequence, copyOptions(options));
  }

  /**
   * Looks up a request that this wallet has signed, or a payment request that it pays or was paid.
   * The status is unknown if the ledger has not saved it. Throws ConflictError if the id names both.
   * A request with rows has their common status, or unknown if they have none.
   */
  async getStatus(requestId: string, options: CallOptions = {}): Promise<RequestResult> {
    const id = parseId(requestId);
    return this.#lookUpWithFallback(id, options, (bound, signal) =>
      this.#findStatus(id, bound, signal),
    );
  }

  async #findStatus(id: string, bound: AbsenceBound, signal: AbortSignal) {
    const own = await findEquivalentOutcome(this.outcomes, { id }, bound, signal);
    if (!isPaymentRequestId(id)) {
      if (own) return summarizeRows(this.outcomes, id, own, signal);
      const credit = await this.findEarlierFormatCredit(id, signal);
      return credit && this.#completeCredit(credit, signal);
    }
    const payment = await this.outcomes.findRequestPayment(id, bound, signal);
    // One in 65,536 derived ids has the form of a request's id too.
    if (own) {
      if (
        !payment &&
        !(await this.outcomes.findOutcome(getAttemptId(id, 0), bound, signal)) &&
        (showsDerivation(id, own.proof.result) ||
          (await this.outcomes.findOutcome(computeMarkerId(id), bound, signal)))
      )
        return summarizeRows(this.outcomes, id, own, signal);
      throw new ConflictError(
        `id=${id} is that of a payment request, and this wallet has signed another payment under it: use getRequestStatus or getPaymentResult`,
      );
    }
    return payment ? this.#completeRequest(id, payment, signal) : this.#findLastAttempt(id, signal);
  }

  /**
   * Before format 3, a payment request was paid by the earliest credit with its id. Returns that
   * credit, unless it is newer: anybody can choose the id of a new one.
   */
  protected async findEarlierFormatCredit(id: string, signal: AbortSignal) {
    const credit = await this.outcomes.findCredit(id, undefined, signal);
    if (!credit?.timeMillis) return credit;
    // An outcome is redacted, so only the history shows the format.
    const timeMs = Number(credit.timeMillis);
    const options = { signal, timeoutMs: Number.POSITIVE_INFINITY };
    const { timeMillis } = await this.getHistory({ ...options, limit: 0 });
    const to = timeMillis > timeMs ? new Date(timeMs + 1) : undefined;
    for await (const entry of this.readStatement({ ...options, from: new Date(timeMs), to }))
      if (entry.type === "credit" && entry.id === id && predatesFormatThree(entry)) return credit;
    return undefined;
  }

  /** Looks up a payment to this wallet by its id, or that of its request, and its sender's address. */
  async getIncomingStatus(
    paymentId: string,
    payer: string,
    options: CallOptions = {},
  ): Promise<RequestResult> {
    const [id, address] = [parseId(paymentId), formatAddress(parseAddress(payer))];
    return this.#lookUpWithFallback(id, options, async (bound, signal) => {
      const mayBeRequest =
        isPaymentRequestId(id) &&
        (bound === "current" || (await this.outcomes.findRequestPayment(id, bound, signal)));
      const credit =
        (mayBeRequest && (await this.outcomes.findRequestCredit(id, address, signal))) ||
        (await this.outcomes.findCredit(id, address, signal));
      return credit && { ...(await this.#completeCredit(credit, signal)), id };
    });
  }

  /** Returns the result, with its receipt, of the payment that made a debit or credit entry. */
  async getPaymentResult(entry: WalletEntry, options: CallOptions = {}): Promise<RequestResult> {
    entry = { ...entry };
    const { id, type } = entry;
    if (type === "debit")
      return lookUpResult(id, options, (signal) => this.outcomes.findStatus(id, signal));
    if (type !== "credit")
      throw new FormatError(`entry has type=${type}, expected debit or credit`);
    return lookUpResult(id, options, (signal) => this.#completeCredit(entry, signal));
  }

  /**
   * Looks up a request as its recipient, or else this wallet's attempts to pay it. The status is
   * unknown while it can still be paid.
   */
  async getRequestStatus(
    paymentRequest: PaymentRequest,
    options: CallOptions = {},
  ): Promise<RequestResult> {
    const request = normalizePaymentRequest(paymentRequest);
    if (request.to !== this.address)
      return lookUpResult(request.id, options, (signal) =>
        this.#findLastAttempt(request.id, signal),
      );
    return this.#lookUpWithFallback(request.id, options, async (bound, signal) => {
      const outcome =
        bound === "current"
          ? await this.#requestWatcher.findOutcome(request, signal)
          : await this.outcomes.findRequestPayment(request.id, bound, signal);
      return outcome && this.#completeRequest(request.id, outcome, signal);
    });
  }

  /** Waits until the ledger proves that a request to this wallet is paid, or never will be. */
  async waitForPayment(
    paymentRequest: PaymentRequest,
    options: CallOptions = {},
  ): Promise<RequestResult> {
    const request = normalizePaymentRequest(paymentRequest);
    if (request.to !== this.address)
      throw new FormatError(`request is to=${request.to}, expected ${this.address}`);
    return lookUpResult(request.id, options, async (signal) => {
      const outcome = await this.#requestWatcher.waitForOutcome(request, signal);
      return this.#completeRequest(request.id, outcome, signal);
    });
  }

  /** Returns all that Wallet.refundPayment has sent for a credit of this wallet, or throws. */
  async listRefunds(credit: Posting, options: CallOptions = {}): Promise<RefundList> {
    const slots = new RefundSlots(this.outcomes, getCreditPayer(this.address, credit), credit.id);
    await runWithOptions(options, (signal) => slots.readAllSlots(signal));
    return { refunds: slots.refunds, refundedAmount: slots.refundedAmount };
  }

  /** A failure that allows a further attempt is not final: that attempt may be in flight. */
  async #findLastAttempt(requestId: string, signal: AbortSignal) {
    const { last } = await readAttempts(this.outcomes, requestId, undefined, signal);
    if (!last) return undefined;
    const { isRepeat: _, ...result } = last.result;
    return this.outcomes.confirmAttempt(requestId, result, signal);
  }

  async #completeRequest(
    id: string,
    outcome: RequestOutcome,
    signal: AbortSignal,
  ): Promise<RequestResult> {
    if (outcome === "expired") return { id, status: "expired" };
    const credit = await this.outcomes.fetchRequestCredit(outcome, signal);
    return { ...(await this.#completeCredit(credit, signal)), id };
  }

  async #completeCredit(credit: Posting, signal: AbortSignal): Promise<RequestResult> {
    const receipt = await this.outcomes.fetchIncomingReceipt(credit, signal);
    return { id: credit.id, status: "completed", receipt, isIncoming: true, credit };
  }

  /**
   * A ledger that cannot commit answers no not_found. So after FALLBACK_DELAY_MS, `operation` also
   * runs with absence statements of any age. Only a final result of that run counts.
   */
  #lookUpWithFallback(
    id: string,
    options: CallOptions,
    operation: (bound: AbsenceBound, signal: AbortSignal) => Promise<RequestResult | undefined>,
  ): Promise<RequestResult> {
    return lookUpResult(id, options, (signal) => {
      const current = operation("current", signal);
      const fallback = waitForDelay(FALLBACK_DELAY_MS, signal)
        .then(() => (signal.aborted ? undefined : operation(0n, signal)))
        .catch(() => undefined)
        .then((result) => (result && result.status !== "unknown" ? result : current));
      return Promise.race([current, fallback]);
    });
  }
}
