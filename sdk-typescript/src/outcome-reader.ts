// Finds saved outcomes, and follows each to its final status (docs/client.md, "Paying").
import { AbsenceProver, type AbsenceQuery } from "./absence-prover.js";
import { formatAddress, parseAddress } from "./address.js";
import { createPaymentCredential } from "./credentials.js";
import { ConflictError, hasProblemCode, ProblemError, requireProof } from "./errors.js";
import { hashRecord, redactResult } from "./hashing.js";
import type { HistoryPage, HistoryReader } from "./history-reader.js";
import { listAliases } from "./ids.js";
import type { NetworkClient } from "./network-client.js";
import { getLookupId, isPaymentRequestId } from "./payment-request.js";
import type { CallSpecification } from "./pending-call.js";
import type {
  Answer_Outcome,
  Call,
  Credential,
  Reason,
  Receipt,
  Request,
  Result_RequestPayment,
  Result_RowOutcomes,
  ResultProof,
  SignedRequest,
} from "./schema.generated.js";
import { addAbortCallback, type CallOptions, runWithOptions, runWithTimeout } from "./timeouts.js";
import {
  getDebit,
  getProvenHeader,
  isPosting,
  NEWEST_ENTRIES,
  type Posting,
  RECEIPT_VERSION,
} from "./verification.js";

export type RequestResult = {
  id: string;
  /**
   * The call paid nothing, because the id already had this outcome. Except for a refund or a batch, concurrent
   * calls send one payment together and may all lack it.
   */
  isRepeat?: true;
} & (
  | {
      status: "completed";
      /** Present for a key rotation that some ledgers have not confirmed. */
      detail?: string;
      /** Present for a payment. */
      receipt?: Receipt;
      /** The part of a withdrawal's amount that the chain has kept, if any. */
      slotFee?: bigint;
      /** The wallet did not send this payment but received it. Its sender chose the id. */
      isIncoming?: true;
      /** Present with isIncoming. It names the payment for Wallet.refundPayment. */
      credit?: Posting;
    }
  | { status: "rejected" | "refunded"; reason: Reason }
  | { status: "expired" }
  | { status: "unknown"; request?: SignedRequest; cause?: unknown }
);

/**
 * The chain height through which a majority must state an id's absence. With "current", a node must
 * also answer not_found, which follows a linearizable read. The members' statements may be of any age.
 * With "confirmed", a majority must answer not_found. Use it to report an absence as definite.
 * With isCounterparty, no channel with a matching ledger may await a repair. Use it to prove an expiry.
 */
export type AbsenceBound =
  | bigint
  | "current"
  | "confirmed"
  | Required<Pick<AbsenceQuery, "minChainHeight" | "isCounterparty">>;

function isDirectlyBefore(first: ResultProof, second: ResultProof): boolean {
  return (
    hashRecord("Header", getProvenHeader(first.header)) ===
      hashRecord("Header", getProvenHeader(second.header)) &&
    first.path.index + 1 === second.path.index
  );
}

/** A node may send the whole entry, which verifies too and shows a balance. */
function createReceipt(debit: ResultProof, credit: ResultProof): Receipt {
  return {
    version: RECEIPT_VERSION,
    debit: { ...debit, result: redactResult(debit.result) },
    credit: { ...credit, result: redactResult(credit.result) },
  };
}

/** Returns the status unknown if `operation` finds nothing, or fails for a transient reason. */
export async function lookUpResult(
  id: string,
  options: CallOptions,
  operation: (signal: AbortSignal) => Promise<RequestResult | undefined>,
): Promise<RequestResult> {
  try {
    return (await runWithOptions(options, operation)) ?? { id, status: "unknown" };
  } catch (cause) {
    if (hasProblemCode(cause, "unauthorized") || cause instanceof ConflictError) throw cause;
    return { id, status: "unknown", cause };
  }
}

/** Returns the outcome of id or an alias, or the one that it names, with that one's id. */
export async function resolveOutcome(
  outcomes: Pick<OutcomeReader, "fetchOutcome">,
  id: string,
  outcome: Answer_Outcome,
  signal: AbortSignal,
): Promise<[string, Answer_Outcome]> {
  const { result } = outcome.proof;
  const alias = result.kind === "rejection" && result.request.precondition?.unusedIds[0];
  if (alias)
    return resolveOutcome(outcomes, alias, await outcomes.fetchOutcome(alias, signal), signal);
  if ("request" in result) return [result.request.id, outcome];
  return [isPosting(result) ? result.id : id, outcome];
}

/**
 * Returns the first outcome of id and aliases that is no cancellation, or else the first
 * cancellation. The lookups share one poll.
 */
export function findEquivalentOutcome(
  outcomes: Pick<OutcomeReader, "findOutcome">,
  { id, aliases = listAliases(id) }: { id: string; aliases?: string[] },
  bound: AbsenceBound,
  parent: AbortSignal,
): Promise<Answer_Outcome | undefined> {
  if (aliases.length === 0) return outcomes.findOutcome(id, bound, parent);
  return runWithTimeout(Number.POSITIVE_INFINITY, parent, async (signal) => {
    const lookups = [id, ...aliases].map((other) => outcomes.findOutcome(other, bound, signal));
    // An early return aborts the remaining lookups.
    void Promise.allSettled(lookups);
    let cancellation: Answer_Outcome | undefined;
    for (const lookup of lookups) {
      const outcome = await lookup;
      const result = outcome?.proof.result;
      if (result && !(result.kind === "rejection" && result.request.action.kind === "cancel"))
        return outcome;
      cancellation ??= outcome;
    }
    return cancellation;
  });
}

export class OutcomeReader {
  readonly #ledger: number;
  readonly #walletKey: string;
  readonly #absenceProver: AbsenceProver;

  constructor(
    private readonly client: NetworkClient,
    private readonly address: string,
    private readonly history: HistoryReader,
    private readonly getCredential: (node: number) => Credential,
  ) {
    ({ ledger: this.#ledger, key: this.#walletKey } = parseAddress(address));
    this.#absenceProver = new AbsenceProver(client.dispatcher, address, getCredential);
  }

  specifyOutcomeCall(call: Call, id: string, address = this.address): CallSpecification<"outcome"> {
    return {
      ledger: parseAddress(address).ledger,
      call,
      answerKind: "outcome",
      verifyAnswer: (outcome) => this.client.verifier.verifyOutcome(address, id, outcome),
    };
  }

  /** Makes later absences cover the committed update at `height`. */
  requireUpdate(height: bigint): void {
    this.#absenceProver.requireUpdate(height);
  }

  /** Returns undefined only on proof that the id has no outcome through `bound`. */
  findOutcome(
    id: string,
    bound: AbsenceBound,
    signal: AbortSignal,
  ): Promise<Answer_Outcome | undefined> {
    const verifyAnswer = (outcome: Answer_Outcome) =>
      this.client.verifier.verifyOutcome(this.address, id, outcome);
    return this.#findAnswer(id, bound, verifyAnswer, signal);
  }

  /** Returns the outcomes of those ids that have one, in their order. They share one poll. */
  async findOutcomes(
    ids: string[],
    bound: Exclude<AbsenceBound, string>,
    signal: AbortSignal,
  ): Promise<Map<string, Answer_Outcome>> {
    const entries = await Promise.all(
      ids.map(async (id) => [id, await this.findOutcome(id, bound, signal)] as const),
    );
    return new Map(entries.flatMap(([id, outcome]) => (outcome ? [[id, outcome]] : [])));
  }

  /**
   * Returns the outcomes that a repair has left among the ids after an unused one.
   *
   * @param page a linearizable read that began after that id's absence, unless the wallet is not open
   * @param counterparty the ledger whose repair could still use an id
   */
  async findOutcomesAfterGap(
    listIds: () => string[],
    page: HistoryPage | undefined,
    counterparty: number | undefined,
    signal: AbortSignal,
  ): Promise<Map<string, Answer_Outcome>> {
    const { gapScanner } = this.client;
    if (page && !(await this.mayHaveGaps(page))) return new Map();
    const bound = {
      minChainHeight: page?.chainHeight ?? 0n,
      isCounterparty: (ledger: number) => ledger === counterparty,
    };
    const scan = () => this.findOutcomes(listIds(), bound, signal);
    return gapScanner.runScan(this.#ledger, counterparty, scan, signal);
  }

  /** Returns false only on proof that the ledger has no declared base through the page. */
  mayHaveGaps(page: Pick<HistoryPage, "chainHeight">): Promise<boolean> {
    return this.client.gapScanner.mayHaveGaps(this.#ledger, page.chainHeight);
  }

  /** Reads the wallet linearizably, without entries. */
  readWallet(signal: AbortSignal): Promise<HistoryPage> {
    return this.history.readPage(NEWEST_ENTRIES, 0, signal);
  }

  /** Returns whether the wallet has the refund of its debit with the id, by a linearizable read. */
  async hasRefund(id: string, signal: AbortSignal): Promise<boolean> {
    const specification = this.#specifyIncomingCall(id, "refund");
    return (await this.#findConfirmedAnswer(specification, signal)) !== undefined;
  }

  /**
   * Returns the id's outcome, the request's payment that nodes index under it, or undefined if a
   * majority of the members has neither. Use it for an id that a payer can choose.
   */
  async findIndexedResult(id: string, signal: AbortSignal): Promise<ResultProof | undefined> {
    const verifyAnswer = (outcome: Answer_Outcome) => {
      const { result } = outcome.proof;
      return result.kind === "request_payment" && getLookupId(result.requestId) === id
        ? this.#verifyRequestPayment(result.requestId, outcome.proof)
        : this.client.verifier.verifyOutcome(this.address, id, outcome);
    };
    return (await this.#findAnswer(id, "confirmed", verifyAnswer, signal))?.proof;
  }

  /** Returns an outcome that is known to exist, so that not_found only means that a node is behind. */
  fetchOutcome(id: string, signal: AbortSignal): Promise<Answer_Outcome> {
    const call: Call = { kind: "get_outcome", wallet: this.#walletKey, id };
    const { getCredential } = this;
    return this.client.dispatcher.sendUntilVerified(
      { ...this.specifyOutcomeCall(call, id), getCredential, finalCodes: ["unauthorized"] },
      signal,
    );
  }

  /** Returns the final status of the id's current outcome, if it has one. */
  async findStatus(id: string, signal: AbortSignal): Promise<RequestResult | undefined> {
    const outcome = await this.findOutcome(id, "current", signal);
    return outcome && this.completeOutcome(id, outcome, signal);
  }

  /** Like completeOutcome for an earlier call's outcome, but a failure is the status unknown. */
  async followOutcome(id: string, outcome: Answer_Outcome, signal: AbortSignal) {
    const result = await this.completeOutcome(id, outcome, signal).then(
      (final): RequestResult => ({ ...final, isRepeat: true }),
      (cause): RequestResult => ({ id, status: "unknown", cause }),
    );
    return { outcome, result };
  }

  /** Returns undefined only on proof that this wallet's request is unpaid through `bound`. */
  async findRequestPayment(requestId: string, bound: AbsenceBound, signal: AbortSignal) {
    const verifyAnswer = ({ proof }: Answer_Outcome) =>
      this.#verifyRequestPayment(requestId, proof);
    const outcome = await this.#findAnswer(getLookupId(requestId), bound, verifyAnswer, signal);
    return outcome?.proof;
  }

  async #verifyRequestPayment(requestId: string, proof: ResultProof): Promise<void> {
    const { result } = proof;
    requireProof(
      result.kind === "request_payment" &&
        result.wallet === this.#walletKey &&
        result.requestId === requestId,
      `result is not the payment of request id=${requestId}`,
    );
    await this.client.verifier.verifyResult(this.#ledger, proof);
  }

  #findAnswer(
    id: string,
    bound: AbsenceBound,
    verifyAnswer: (outcome: Answer_Outcome) => Promise<void>,
    parent: AbortSignal,
  ): Promise<Answer_Outcome | undefined> {
    const { getCredential } = this;
    const call: Call = { kind: "get_outcome", wallet: this.#walletKey, id };
    const specification = { ...this.specifyOutcomeCall(call, id), getCredential, verifyAnswer };
    if (bound === "confirmed") return this.#findConfirmedAnswer(specification, parent);
    return runWithTimeout(Number.POSITIVE_INFINITY, parent, (signal) => {
      return new Promise((resolve, reject) => {
        let isRequested = false;
        let isAbsent = false;
        let awaitsDenial = bound === "current";
        const resolveIfAbsent = () => isAbsent && !awaitsDenial && resolve(undefined);
        const onAbsent = () => {
          isAbsent = true;
          resolveIfAbsent();
        };
        const onFailure = (error: unknown) => {
          if (!hasProblemCode(error, "not_found")) return;
          awaitsDenial = false;
          resolveIfAbsent();
        };
        const requestOutcome = () => {
          if (isRequested) return;
          isRequested = true;
          this.client.dispatcher
            .sendUntilVerified({ ...specification, onFailure }, signal)
            .then(resolve, reject);
        };
        addAbortCallback(signal, () => reject(signal.reason));
        const coverage =
          typeof bound === "object" ? bound : { minChainHeight: bound === "current" ? 0n : bound };
        this.#absenceProver.startQuery(
          { id, ...coverage, onAbsent, onOmitted: requestOutcome, onError: reject },
          signal,
        );
        if (awaitsDenial) requestOutcome();
      });
    });
  }

  /** Returns the payer's credit with the id, or undefined if a majority of the members has none. */
  async findCredit(
    id: string,
    payer: string | undefined,
    signal: AbortSignal,
  ): Promise<Posting | undefined> {
    const specification = this.#specifyIncomingCall(id, "credit", payer);
    const outcome = await this.#findConfirmedAnswer(specification, signal);
    return outcome?.proof.result as Posting | undefined;
  }

  /** Returns the request that debited a row, or undefined if a majority of the members has none. */
  async findRowRequest(rowId: string, signal: AbortSignal): Promise<Request | undefined> {
    const specification: CallSpecification<"outcome"> = {
      ledger: this.#ledger,
      call: { kind: "get_row_outcomes", wallet: this.#walletKey, rowId },
      answerKind: "outcome",
      getCredential: this.getCredential,
      verifyAnswer: async ({ proof }) => {
        const { result } = proof;
        requireProof(
          result.kind === "row_outcomes" &&
            result.request.wallet === this.address &&
            result.request.action.kind === "multi_transfer" &&
            result.request.action.rows.some(({ id }) => id === rowId),
          `result is not the outcome of a row with id=${rowId}`,
        );
        await this.client.verifier.verifyResult(this.#ledger, proof);
      },
    };
    const outcome = await this.#findConfirmedAnswer(specification, signal);
    return (outcome?.proof.result as Result_RowOutcomes | undefined)?.request;
  }

  async #findConfirmedAnswer(specification: CallSpecification<"outcome">, signal: AbortSignal) {
    try {
      return await this.client.dispatcher.sendUntilVerified(
        { ...specification, finalCodes: ["not_found", "unauthorized"] },
        signal,
      );
    } catch (error) {
      if (hasProblemCode(error, "not_found")) return undefined;
      throw error;
    }
  }

  /** Returns the credit that paid this wallet's request, unless `payer` is given and did not pay it. */
  async findRequestCredit(id: string, payer: string | undefined, signal: AbortSignal) {
    if (!isPaymentRequestId(id)) return undefined;
    const payment = await this.findRequestPayment(id, "confirmed", signal);
    if (!payment || (payer && (payment.result as Result_RequestPayment).payer !== payer))
      return undefined;
    return this.fetchRequestCredit(payment, signal);
  }

  /** The credit exists, so not_found only means that a node is behind. */
  async fetchRequestCredit(payment: ResultProof, signal: AbortSignal): Promise<Posting> {
    const { requestId, paymentId, payer } = payment.result as Result_RequestPayment;
    const specification = this.#specifyIncomingCall(paymentId, "credit", payer);
    const { proof } = await this.client.dispatcher.sendUntilVerified(specification, signal);
    // A payer with a dishonest leader can apply an id twice, and its other credit has any amount.
    if (!isDirectlyBefore(proof, payment)) {
      throw new ConflictError(
        `request id=${requestId} is paid, but payer=${payer} used id=${paymentId} for several payments; take the credit from the history`,
      );
    }
    return proof.result as Posting;
  }

  /** `outcome` must be verified, and belong to this wallet. */
  async completeOutcome(
    id: string,
    outcome: Answer_Outcome,
    signal: AbortSignal,
  ): Promise<RequestResult> {
    [id, outcome] = await resolveOutcome(this, id, outcome, signal);
    const { proof } = outcome;
    const { result } = proof;
    if (result.kind === "rejection") {
      return result.request.action.kind === "cancel"
        ? { id, status: "expired" }
        : { id, status: "rejected", reason: result.reason };
    }
    const { type, memo } = result as Posting;
    // A withdrawal with a memo repeats one that the vault has paid, or repays an advance.
    if (type === "withdrawal" && memo === "") {
      const slotFee = await this.client.chain.waitForPayout(proof, signal);
      return { id, status: "completed", ...(slotFee > 0n && { slotFee }) };
    }
    if (type !== "debit") return { id, status: "completed" };
    const credit = await this.#fetchCredit(this.#ledger, outcome, signal);
    if (credit.result.kind !== "refusal")
      return {
        id,
        status: "completed",
        receipt: createReceipt(proof, credit),
      };
    try {
      await this.#waitForRefund(getDebit(proof), signal);
    } catch (error) {
      // A replaced key cannot read the refund entry, but the refusal is final.
      if (!hasProblemCode(error, "unauthorized")) throw error;
    }
    return { id, status: "refunded", reason: credit.result.reason };
  }

  /**
   * Returns the result of this wallet's attempt under requestId. A debit does not show its terms,
   * so the status completed needs the recipient ledger's proof that it has paid the request.
   */
  async confirmAttempt(
    requestId: string,
    attempt: RequestResult,
    signal: AbortSignal,
  ): Promise<RequestResult> {
    if (attempt.status !== "completed") return { ...attempt, id: requestId };
    const debit = attempt.receipt && getDebit(attempt.receipt.debit);
    try {
      if (debit && (await this.isRequestPayment(requestId, debit, signal)))
        return { ...attempt, id: requestId };
    } catch (cause) {
      return { id: requestId, status: "unknown", cause };
    }
    const cause = new ProblemError(
      "not_found",
      `id=${attempt.id} has completed, but the recipient's ledger does not show it as the payment of this request: ask the recipient before you pay in another way`,
    );
    return { id: requestId, status: "unknown", cause };
  }

  /** Returns whether the recipient's ledger has committed the debit as the request's payment. */
  async isRequestPayment(requestId: string, debit: Posting, signal: AbortSignal): Promise<boolean> {
    try {
      await this.#fetchRequestPayment(requestId, debit, signal);
      return true;
    } catch (error) {
      if (hasProblemCode(error, "not_found")) return false;
      throw error;
    }
  }

  #fetchRequestPayment(requestId: string, debit: Posting, signal: AbortSignal) {
    const { ledger, key: wallet } = parseAddress(debit.counterparty as string);
    const credential = createPaymentCredential(this.#ledger, debit);
    return this.client.dispatcher.sendUntilVerified(
      {
        ledger,
        call: { kind: "get_outcome", wallet, id: getLookupId(requestId) },
        answerKind: "outcome",
        getCredential: () => credential,
        finalCodes: ["not_found"],
        verifyAnswer: async ({ proof }) => {
          const { result } = proof;
          requireProof(
            result.kind === "request_payment" &&
              result.wallet === wallet &&
              result.requestId === requestId &&
              result.payer === this.address &&
              result.paymentId === debit.id,
            `result is not the payment of request id=${requestId} by id=${debit.id}`,
          );
          await this.client.verifier.verifyResult(ledger, proof);
        },
      },
      signal,
    );
  }

  /** `credit` must be a verified credit of this wallet. */
  async fetchIncomingReceipt(credit: Posting, signal: AbortSignal): Promise<Receipt> {
    const { id, amount, memo, counterparty: sender = "" } = credit;
    const { ledger, key: wallet } = parseAddress(sender);
    const specification = this.specifyOutcomeCall({ kind: "get_outcome", wallet, id }, id, sender);
    const credential = createPaymentCredential(this.#ledger, credit);
    const recipient = formatAddress({ ledger: this.#ledger, key: credit.wallet });
    const outcome = await this.client.dispatcher.sendUntilVerified(
      {
        ...specification,
        getCredential: () => credential,
        async verifyAnswer(answer) {
          const debit = getDebit(answer.proof);
          requireProof(
            debit.counterparty === recipient && debit.amount === amount && debit.memo === memo,
            `debit id=${id} does not match the credit`,
          );
          await specification.verifyAnswer(answer);
        },
      },
      signal,
    );
    const creditProof = await this.#fetchCredit(ledger, outcome, signal);
    requireProof(isPosting(creditProof.result), `payment id=${id} was refused`);
    return createReceipt(outcome.proof, creditProof);
  }

  /** Returns the credit or refusal of a verified debit on ledger `source`. */
  async #fetchCredit(
    source: number,
    { proof, credit }: Answer_Outcome,
    signal: AbortSignal,
  ): Promise<ResultProof> {
    if (credit) return credit;
    const { dispatcher, verifier } = this.client;
    const debit = getDebit(proof);
    const credential = createPaymentCredential(source, debit);
    const answer = await dispatcher.sendUntilVerified(
      {
        ledger: parseAddress(debit.counterparty).ledger,
        call: { kind: "get_credit", source, channelSequence: debit.channelSequence },
        answerKind: "outcome",
        getCredential: () => credential,
        verifyAnswer: (candidate) =>
          candidate.proof.result.kind === "refusal"
            ? verifier.verifyRefusal(proof, candidate.proof)
            : verifier.verifyCredit(proof, candidate.proof),
      },
      signal,
    );
    return answer.proof;
  }

  async #waitForRefund(debit: Posting, signal: AbortSignal): Promise<void> {
    if (!("sequence" in debit)) {
      await this.fetchRefundHeight(debit, signal);
      return;
    }
    // Nodes have no index of the refunds that were saved in format 1.
    for await (const entry of this.history.followEntries(debit.sequence, signal))
      if (entry.type === "refund" && entry.id === debit.id) return;
    throw signal.reason;
  }

  /** Returns the ledger height of the refund of a refunded debit, or 0 if the debit has format 1. */
  async fetchRefundHeight(debit: Posting, signal: AbortSignal): Promise<bigint> {
    if ("sequence" in debit) return 0n;
    const specification = this.#specifyIncomingCall(debit.id, "refund");
    const { proof } = await this.client.dispatcher.sendUntilVerified(specification, signal);
    return getProvenHeader(proof.header).height;
  }

  #specifyIncomingCall(
    id: string,
    type: "credit" | "refund",
    counterparty?: string,
  ): CallSpecification<"outcome"> {
    const wallet = this.#walletKey;
    return {
      ledger: this.#ledger,
      call: { kind: "get_incoming", wallet, id, type, counterparty },
      answerKind: "outcome",
      getCredential: this.getCredential,
      finalCodes: ["unauthorized"],
      verifyAnswer: async ({ proof }) => {
        const { result } = proof;
        requireProof(
          isPosting(result) &&
            result.wallet === wallet &&
            result.id === id &&
            result.type === type &&
            (counterparty === undefined || result.counterparty === counterparty),
          `result is not a ${type} with id=${id}`,
        );
        await this.client.verifier.verifyResult(this.#ledger, proof);
      },
    };
  }
}
