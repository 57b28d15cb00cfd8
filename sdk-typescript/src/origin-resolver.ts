// Finds the origins of one page of a wallet's entries (docs/client-operations.md, "Statements"). A
// payer chooses a credit's id and memo, so those only select a lookup.
import { mayBeRow, predatesFormatThree } from "./batch-history.js";
import { hashResult } from "./hashing.js";
import { computeBatchUuid, isNamedId } from "./ids.js";
import { getAttemptId, isAttemptId } from "./payment-request.js";
import { isRefundId } from "./refunds.js";
import type { Request, Result } from "./schema.generated.js";
import { isPosting, type Posting, type WalletEntry } from "./verification.js";

const CONCURRENT_ENTRIES = 64;
const REFUND_MEMO = /^refund ([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})(?: |$)/;

/**
 * What an entry belongs to, by the ids that the wallet's user was shown. A refund also has the
 * request and batch of the payment that it refunds.
 */
export interface EntryOrigin {
  /** The id of the payment request. */
  request?: string;
  /** The UUID of the wallet's own batch or split. */
  batch?: string;
  /** The name that the user gave that batch, unless it is a UUID or has over 128 bytes. */
  batchName?: string;
  /** The id of the refunded or returned payment, or of the request that it paid. */
  refundedPayment?: string;
}

export interface StatementRow extends EntryOrigin {
  entry: WalletEntry;
}

/** Verified results. Each method returns undefined for a confirmed absence. */
export interface OriginLookups {
  findOutcome(id: string): Promise<Result | undefined>;
  /** Returns the request whose multi_transfer debited rowId. */
  findRowRequest(rowId: string): Promise<Request | undefined>;
  /** Returns the credit that paid the wallet's request, unless an earlier one has its id. */
  findRequestCredit(requestId: string): Promise<Posting | undefined>;
  /** Returns whether the recipient's ledger proves that the debit had the terms of a request. */
  hasTerms(debit: Posting, requestId: string): Promise<boolean>;
}

function getRequestId(attemptId: string): string {
  return `${attemptId.slice(0, -2)}00`;
}

/** Another client may have stored no batchId, or an invalid one. */
function createPartOrigin(partId: string, batchId: string | undefined): EntryOrigin {
  if (batchId === undefined) return { batch: partId };
  try {
    const batch = computeBatchUuid(batchId);
    return batch === batchId.toLowerCase() ? { batch } : { batch, batchName: batchId };
  } catch {
    return { batch: partId, batchName: batchId };
  }
}

/** Returns the origin of a refund of the payment that has paymentId and `origin`. */
function createRefundOrigin(origin: EntryOrigin, paymentId: string): EntryOrigin {
  const paidRequest = origin.refundedPayment === undefined ? origin.request : undefined;
  return { ...origin, refundedPayment: paidRequest ?? paymentId };
}

/** Returns the id of payer's payment, if the transfer has both the memo and an id of its refund. */
function parseRefundedId({ id, memo }: Posting, payer: string): string | undefined {
  const paymentId = REFUND_MEMO.exec(memo)?.[1];
  return paymentId && isRefundId(id, paymentId, payer) ? paymentId : undefined;
}

export class OriginResolver {
  readonly #batchesByRowId = new Map<string, EntryOrigin>();
  /** The rows of a request have one time, so waiting for this lookup makes them share it. */
  readonly #lastLookupsByTime = new Map<bigint | undefined, Promise<void>>();

  constructor(
    private readonly address: string,
    private readonly lookups: OriginLookups,
  ) {}

  async createRows(entries: WalletEntry[]): Promise<StatementRow[]> {
    const rows: StatementRow[] = [];
    const createRow = async (entry: WalletEntry) => ({ entry, ...(await this.#findOrigin(entry)) });
    for (let start = 0; start < entries.length; start += CONCURRENT_ENTRIES) {
      const group = entries.slice(start, start + CONCURRENT_ENTRIES);
      rows.push(...(await Promise.all(group.map(createRow))));
    }
    return rows;
  }

  async #findOrigin(entry: WalletEntry): Promise<EntryOrigin> {
    if (entry.type === "debit") return this.#findDebitOrigin(entry);
    if (entry.type === "credit") return this.#findCreditOrigin(entry);
    if (entry.type !== "refund") return {};
    const debit = await this.#findDebit(entry.id, entry.counterparty);
    return createRefundOrigin(debit ? await this.#findDebitOrigin(debit) : {}, entry.id);
  }

  async #findDebitOrigin(debit: Posting): Promise<EntryOrigin> {
    const recipient = debit.counterparty as string;
    const refundedId = parseRefundedId(debit, recipient);
    if (refundedId) {
      const isMatch = (credit: Posting) => credit.counterparty === recipient;
      return createRefundOrigin(await this.#findPaidRequest(refundedId, isMatch), refundedId);
    }
    const batch = await this.#findBatch(debit);
    if (batch) return batch;
    return (await this.#isAttempt(debit)) ? { request: getRequestId(debit.id) } : {};
  }

  async #findCreditOrigin(credit: WalletEntry): Promise<EntryOrigin> {
    const refundedId = parseRefundedId(credit, this.address);
    const debit = refundedId && (await this.#findDebit(refundedId, credit.counterparty));
    if (debit) return createRefundOrigin(await this.#findDebitOrigin(debit), debit.id);
    if (predatesFormatThree(credit)) return {};
    return this.#findPaidRequest(
      credit.id,
      (paying) => hashResult(paying as Result) === hashResult({ ...credit, kind: "wallet_entry" }),
    );
  }

  async #findDebit(id: string, recipient?: string): Promise<Posting | undefined> {
    const debit = await this.lookups.findOutcome(id);
    return debit && isPosting(debit) && debit.type === "debit" && debit.counterparty === recipient
      ? debit
      : undefined;
  }

  /** A dishonest source can use an id again, so isMatch tests the credit that paid the request. */
  async #findPaidRequest(id: string, isMatch: (credit: Posting) => boolean): Promise<EntryOrigin> {
    if (!isAttemptId(id)) return {};
    const request = getRequestId(id);
    const credit = await this.lookups.findRequestCredit(request);
    return credit?.id === id && isMatch(credit) ? { request } : {};
  }

  /**
   * A debit does not show a request's terms, and a row that was sent as a plain transfer can have
   * the form of an attempt. But no two derived ids differ only in their last byte.
   */
  async #isAttempt(debit: Posting): Promise<boolean> {
    const { id } = debit;
    if (!isAttemptId(id) || isNamedId(id) || ("sequence" in debit && predatesFormatThree(debit)))
      return false;
    const requestId = getRequestId(id);
    const isFirst = id === getAttemptId(requestId, 0);
    const hasOutcome = async (attempt: number) =>
      (await this.lookups.findOutcome(getAttemptId(requestId, attempt))) !== undefined;
    // A repair can repeat a later attempt without the first.
    return (
      (!isFirst && (await hasOutcome(0))) ||
      (await this.lookups.hasTerms(debit, requestId)) ||
      (isFirst && (await hasOutcome(1)))
    );
  }

  async #findBatch(debit: Posting): Promise<EntryOrigin | undefined> {
    if ("sequence" in debit && !mayBeRow(debit)) return undefined;
    const earlierLookup = this.#lastLookupsByTime.get(debit.timeMillis) ?? Promise.resolve();
    const lookup = earlierLookup.then(() => this.#lookUpRow(debit.id));
    this.#lastLookupsByTime.set(debit.timeMillis, lookup);
    await lookup;
    return this.#batchesByRowId.get(debit.id);
  }

  async #lookUpRow(rowId: string): Promise<void> {
    if (this.#batchesByRowId.has(rowId)) return;
    const request = await this.lookups.findRowRequest(rowId);
    if (request?.action.kind !== "multi_transfer") return;
    const origin = createPartOrigin(request.id, request.action.batchId);
    for (const { id } of request.action.rows) this.#batchesByRowId.set(id, origin);
  }
}
