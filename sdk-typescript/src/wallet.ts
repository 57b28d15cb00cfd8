import { NIL } from "uuid";
import { formatAddress, parseAccountAddress, parseAddress, parsePublicKey } from "./address.js";
import { copyKey, copyOptions, copyPayment, copyProperties } from "./argument-copies.js";
import {
  type BatchOptions,
  BatchPayer,
  type BatchReview,
  commitEmptyPart,
  type PaymentBatch,
} from "./batch-payment.js";
import {
  type CheckoutContext,
  refuseAmbiguousCredit,
  sendRefund,
  sendRequestPayment,
} from "./checkout-payer.js";
import {
  ConflictError,
  FormatError,
  hasProblemCode,
  ProblemError,
  TimeoutError,
  UnexpectedRecoveryKeyError,
} from "./errors.js";
import {
  type GrantCreation,
  type NewGrant,
  type NewHold,
  parseNewGrant,
  parseNewHold,
} from "./grants.js";
import {
  computeRecoveryId,
  computeViewKeyChangeId,
  createRequestId,
  listAliases,
  parseId,
} from "./ids.js";
import { normalizeRecord } from "./json.js";
import {
  createReplacedKeyError,
  hasBeenSigningKey,
  requireUnusedSigningKey,
  sendOrderedChange,
} from "./key-changes.js";
import { announceToLedgers, describeUnconfirmed } from "./key-successions.js";
import { getKeyInfo, type KeyInfo, type KeyRole, type WalletKey } from "./keys.js";
import type { NetworkClient } from "./network-client.js";
import { findEquivalentOutcome, type RequestResult } from "./outcome-reader.js";
import {
  checkAmount,
  createRepeatableTransfer,
  createTransfer,
  type Payment,
  refuseUnknownProperties,
} from "./payment-fields.js";
import {
  isPaymentRequestId,
  normalizePaymentRequest,
  type PaymentRequest,
} from "./payment-request.js";
import { RequestSender, type Submission } from "./request-sender.js";
import { isSigned } from "./request-signer.js";
import { findWorkId, WORK_BIT_COUNTS } from "./request-work.js";
import { refuseReservedId } from "./reserved-ids.js";
import type { Action, Result, SignedRequest, WalletKeys } from "./schema.generated.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { isPosting, type Posting } from "./verification.js";
import { WalletReader } from "./wallet-reader.js";

export interface Withdrawal {
  /** As for a Payment. */
  id?: string;
  amount: bigint;
  /** A chain account's address. Defaults to the account of the wallet's signing key. */
  account?: string;
  /** Instead of `account`, its public key in hexadecimal, which has no checksum. So that account must have a balance. */
  rawAccountKey?: string;
}

export interface SendOptions extends CallOptions {
  /** Called with each signed request before it leaves. If it throws, nothing is sent. */
  onSigned?(signed: SignedRequest): unknown;
}

export interface OpenOptions extends CallOptions {
  /** Becomes the wallet's recovery key. Without one, whoever first steals the key can set it. */
  recoveryKey?: WalletKey | KeyInfo;
}

export interface RotationOptions extends CallOptions {
  /** The recovery key that the caller holds. Needed if the wallet has one that does not sign this call. */
  expectedRecoveryKey?: WalletKey | KeyInfo;
  /** Skips the search of the history for the key. Only for the first call with a key that the caller has just generated. */
  isNewKey?: boolean;
}

export interface Refund {
  /** The credit to return: a history entry, the `credit` of an incoming result, a paid request's id, or its own id. */
  payment: Posting | string;
  /** The sender's address. Needed with a payment's id, because any wallet can pay under any id. */
  payer?: string;
  /** Defaults to the whole amount. The refunds of a payment add up to at most that. */
  amount?: bigint;
  /** Identifies one of a payment's refunds, so that a repeat pays nothing. A partial one needs it. */
  refundId?: string;
  maxFee?: bigint;
}

function copyWithdrawal(withdrawal: Withdrawal): Withdrawal {
  return copyProperties(withdrawal, ["id", "amount", "account", "rawAccountKey"]);
}

function selectId(id: string | undefined): Pick<Submission, "id" | "isNewId"> {
  return id === undefined
    ? { id: createRequestId(), isNewId: true }
    : { id: parseId(id), isNewId: false };
}

function findWithdrawalAccount(result: Result): string | undefined {
  if (result.kind === "rejection")
    return result.request.action.kind === "withdraw" ? result.request.action.account : undefined;
  return isPosting(result) && result.type === "withdrawal"
    ? parseAddress(result.counterparty ?? "").key
    : undefined;
}

function requireCompleted(result: RequestResult, operation: string): void {
  if (result.status === "unknown") throw result.cause;
  if (result.status !== "completed")
    throw new Error(`cannot ${operation}: ${"reason" in result ? result.reason : result.status}`);
}

async function readKeys(reader: WalletReader, options: CallOptions): Promise<WalletKeys> {
  return (await reader.getHistory({ ...options, limit: 0 })).keys;
}

function checkRecoveryKey(keys: WalletKeys, expectedKey: string | undefined, isRotated: boolean) {
  if (keys.recoveryKey !== undefined && keys.recoveryKey !== expectedKey)
    throw new UnexpectedRecoveryKeyError(keys.recoveryKey, isRotated);
}

export class Wallet extends WalletReader {
  readonly role: KeyRole;
  readonly #sender: RequestSender;
  readonly #key: WalletKey;

  constructor(client: NetworkClient, key: WalletKey) {
    super(client, key);
    this.role = key.role ?? "signing";
    this.#key = copyKey(key);
    this.#sender = new RequestSender(client, this.outcomes, key);
  }

  /** Opens the wallet on its ledger, and sets its recovery key. A repeat does what is still missing. */
  async openWallet({ recoveryKey, ...options }: OpenOptions = {}): Promise<void> {
    this.#requireRole("signing");
    recoveryKey &&= copyKey(recoveryKey);
    const publicKey = recoveryKey && this.#parseWalletKey(recoveryKey, "recovery");
    const result = await this.#sendWithWork({ kind: "open" }, options);
    if (!("reason" in result && result.reason === "already_open"))
      requireCompleted(result, `open a wallet on ledger=${this.ledger}`);
    if (!recoveryKey) return;
    let keys = await readKeys(this, options);
    if (keys.recoveryKey === undefined) {
      const change = await this.setRecoveryKey(recoveryKey, options);
      keys = await readKeys(this, options);
      if (keys.recoveryKey === undefined) requireCompleted(change, "set the recovery key");
    }
    checkRecoveryKey(keys, publicKey, false);
  }

  /** Returns what the ledger charges for each payment. Its operator can change that with notice. */
  getFee(options: CallOptions = {}): Promise<bigint> {
    return runWithOptions(options, (signal) => this.#fetchFee(signal));
  }

  /** Signs and sends a payment. An error means that this call sent nothing. */
  sendPayment(payment: Payment, options: SendOptions = {}): Promise<RequestResult> {
    payment = copyPayment(payment);
    if (payment.id === undefined)
      return this.#submitAction(undefined, (fee) => createTransfer(payment, fee), options);
    let transfer: ReturnType<typeof createRepeatableTransfer>;
    const createAction = (fee: bigint) => {
      transfer = createRepeatableTransfer(payment, fee);
      return transfer.action;
    };
    return this.#submitAction(payment.id, createAction, options, () => transfer.checkFee());
  }

  /** Like sendPayment, to a chain account. The status completed means that the chain has paid it. */
  async withdrawFunds(withdrawal: Withdrawal, options: SendOptions = {}): Promise<RequestResult> {
    withdrawal = copyWithdrawal(withdrawal);
    options = copyOptions(options);
    const { id, account, rawAccountKey } = withdrawal;
    try {
      return await this.#submitAction(
        id,
        () => this.#createWithdrawal(withdrawal),
        options,
        (signal) => this.#checkRawAccount(withdrawal, signal),
      );
    } catch (error) {
      if (!(error instanceof ConflictError) || !id || (account ?? rawAccountKey)) throw error;
      const result = await this.#resumeFormerWithdrawal(parseId(id), withdrawal.amount, options);
      if (!result) throw error;
      return result;
    }
  }

  /** The default account changes with the signing key, so a repeat may find that of a former key. */
  #resumeFormerWithdrawal(id: string, amount: bigint, options: CallOptions) {
    return runWithOptions(options, async (signal) => {
      const outcome = await findEquivalentOutcome(this.outcomes, { id }, "current", signal);
      if (!outcome) return { id, status: "unknown" as const };
      const account = findWithdrawalAccount(outcome.proof.result);
      if (!account || !(await hasBeenSigningKey(this, account, { ...options, signal })))
        return undefined;
      const action: Action = { kind: "withdraw", account, amount };
      return this.#sender.resumeRequest({ id, action }, outcome, signal);
    }).catch((cause): RequestResult => {
      if (cause instanceof ConflictError) throw cause;
      return { id, status: "unknown", cause };
    });
  }

  /** Signs a payment with a new id, for sendRequest. */
  preparePayment(payment: Omit<Payment, "id">, options: CallOptions = {}): Promise<SignedRequest> {
    payment = copyPayment(payment);
    return this.#prepareAction(payment, (fee) => createTransfer(payment, fee), options);
  }

  /** Like preparePayment, for a withdrawal. */
  async prepareWithdrawal(
    withdrawal: Omit<Withdrawal, "id">,
    options: CallOptions = {},
  ): Promise<SignedRequest> {
    withdrawal = copyWithdrawal(withdrawal);
    options = copyOptions(options);
    await runWithOptions(options, (signal) => this.#checkRawAccount(withdrawal, signal));
    return this.#prepareAction(withdrawal, () => this.#createWithdrawal(withdrawal), options);
  }

  /** Sends a signed request of this wallet. Any number of calls applies it at most once. */
  async sendRequest(request: SignedRequest, options: CallOptions = {}): Promise<RequestResult> {
    options = copyOptions(options);
    const signed = normalizeRecord("SignedRequest", request);
    const { wallet, id } = signed.request;
    if (wallet !== this.address || !(await isSigned(signed, this.client.network.networkId))) {
      throw new FormatError(
        `request id=${id} is not signed by wallet=${this.address} for this network`,
      );
    }
    if (signed.request.grant)
      throw new FormatError(`request id=${id} is under a grant: repeat it with its Grantee`);
    return runWithOptions(options, (signal) => this.#sender.sendSigned(signed, signal));
  }

  /**
   * Pays the rows that the batch's id has not paid yet, and returns one result per row. A repeat
   * retries failed rows, and may reorder rows, add some and correct unpaid ones.
   */
  async sendBatch(batch: PaymentBatch, options: BatchOptions = {}): Promise<RequestResult[]> {
    this.#requireRole("signing");
    return (await this.#createBatchPayer(batch, options)).sendRows();
  }

  /**
   * Like sendBatch for very many rows: only onResult gets the receipts. It gets the rows that earlier
   * runs have paid before the review, and so also if the batch is then refused.
   */
  async streamBatch(batch: PaymentBatch, options: BatchOptions = {}): Promise<RequestResult[]> {
    this.#requireRole("signing");
    return (await this.#createBatchPayer(batch, options)).streamRows();
  }

  /**
   * Debits all of at most 256 rows or none. On another ledger, each credit completes or is refunded
   * by itself. It is a batch without a review: a repeat of the id retries only the failed rows.
   */
  async sendSplit(
    split: Pick<PaymentBatch, "id" | "rows">,
    options: BatchOptions = {},
  ): Promise<RequestResult[]> {
    this.#requireRole("signing");
    const batch = { id: split.id, rows: split.rows, isAtomic: true };
    return (await this.#createBatchPayer(batch, options)).sendUnreviewedRows();
  }

  /** Reads which rows are paid, resemble other payments, or have no open recipient. Sends nothing. */
  async reviewBatch(batch: PaymentBatch, options: CallOptions = {}): Promise<BatchReview> {
    return (await this.#createBatchPayer(batch, options)).reviewRows();
  }

  /**
   * Dates a batch that has no record yet, so that its later runs refuse a row that is paid singly
   * from now on. A refused run does this itself; call it if the rows cannot even be parsed. It moves
   * no money.
   */
  async recordBatchStart(batchId: string, options: CallOptions = {}): Promise<void> {
    this.#requireRole("signing");
    await commitEmptyPart(this.#sender, batchId, copyOptions(options));
  }

  async #createBatchPayer(batch: PaymentBatch, options: BatchOptions): Promise<BatchPayer> {
    batch = {
      ...copyProperties(batch, [
        "id",
        "isAtomic",
        "allowsSimilarRows",
        "reviewedSequence",
        "reviewedHeight",
      ]),
      rows: batch.rows.map(copyPayment),
    };
    options = { ...copyOptions(options), onResult: options.onResult?.bind(options) };
    const { client, outcomes } = this;
    const readFunds = this.readFunds.bind(this);
    const context = { client, wallet: this, outcomes, sender: this.#sender, readFunds };
    return new BatchPayer(context, batch, options);
  }

  /**
   * The recipient's ledger accepts one payment of a request, before its expiry. After a failure for
   * another reason, a further call tries again.
   */
  async payRequest(
    paymentRequest: PaymentRequest,
    options: SendOptions & Pick<Payment, "maxFee"> = {},
  ): Promise<RequestResult> {
    const request = normalizePaymentRequest(paymentRequest);
    return this.#runCheckout(options, (context) => sendRequestPayment(context, request));
  }

  /** Pays a credit, or a part of it, back to its sender. The memo names the payment and refundId. */
  async refundPayment(refund: Refund, options: SendOptions = {}): Promise<RequestResult> {
    const { payment: reference, payer, amount, refundId, maxFee, ...remainder } = refund;
    const payment = typeof reference === "string" ? reference : { ...reference };
    options = copyOptions(options);
    refuseUnknownProperties(remainder);
    const payerAddress = payer === undefined ? undefined : formatAddress(parseAddress(payer));
    const findCredit = async (signal: AbortSignal) => {
      if (typeof payment !== "string")
        return !payerAddress || payment.counterparty === payerAddress ? payment : undefined;
      const id = parseId(payment);
      if (!payerAddress && !isPaymentRequestId(id)) return this.findEarlierFormatCredit(id, signal);
      const requestCredit = await this.outcomes.findRequestCredit(id, payerAddress, signal);
      const credit = payerAddress && (await this.outcomes.findCredit(id, payerAddress, signal));
      if (credit && requestCredit) {
        throw new ConflictError(
          `id=${id} names both a request and another payment of payer=${payerAddress}, and either may have refunds: pass the history entry to listRefunds and refundPayment`,
        );
      }
      return credit || requestCredit;
    };
    const checkoutOptions = { ...options, maxFee };
    const { credit, result } = await this.#runCheckout(checkoutOptions, async (context) => {
      const credit = await findCredit(context.signal);
      if (!credit) {
        const detail = payer
          ? `wallet has no such credit from payer=${payerAddress}`
          : `wallet has no paid request with id=${payment}; the id of a payment needs payer`;
        throw new ProblemError("not_found", detail);
      }
      // A request's credit has the id of its attempt.
      const mayBeAmbiguous =
        amount === undefined && typeof payment === "string" && parseId(payment) === credit.id;
      return {
        credit,
        result: await sendRefund(context, credit, { amount, refundId, mayBeAmbiguous }),
      };
    });
    if (result) return result;
    try {
      // Each page has its own timeout, or no repeat could finish in a long history.
      await refuseAmbiguousCredit(this.readStatement(options), credit);
    } catch (cause) {
      if (!(cause instanceof TimeoutError || options.signal?.aborted)) throw cause;
      return { id: NIL, status: "unknown", cause };
    }
    return this.refundPayment({ payment: credit, refundId, maxFee }, options);
  }

  /** Lets another key pay within limits. The result's id names the grant. A repeat never revives one that has ended. */
  async createGrant(grant: NewGrant, options: CallOptions = {}): Promise<RequestResult> {
    return this.#submitCreation(parseNewGrant(this.address, grant), options);
  }

  /** Like createGrant, and reserves the amount for one payee. Only the hold's key can end it early. */
  async createHold(hold: NewHold, options: CallOptions = {}): Promise<RequestResult> {
    return this.#submitCreation(parseNewHold(this.address, hold), options);
  }

  #submitCreation({ id, action, checkFee }: GrantCreation, options: CallOptions) {
    const checkUnsent = async (signal: AbortSignal) => checkFee(await this.#fetchFee(signal));
    return this.#submitAction(id, () => action, copyOptions(options), checkUnsent);
  }

  /**
   * The result is rejected with no_grant if the grant is not open, and with not_permitted if it is a hold.
   * A creation that has not applied yet never will.
   */
  async revokeGrant(
    { id, grantId, ...remainder }: { grantId: string; id?: string },
    options: CallOptions = {},
  ): Promise<RequestResult> {
    refuseUnknownProperties(remainder);
    grantId = parseId(grantId);
    const selectedId = selectId(id).id;
    options = copyOptions(options);
    // This gives the grant's id an outcome, so that a delayed creation cannot follow the revocation.
    const creation = await this.#submitAction(grantId, () => ({ kind: "cancel" }), options).catch(
      (error) => {
        // If a gateway has created the grant, its id is an alias of grantId.
        if (error instanceof ConflictError && listAliases(grantId).length > 0)
          return this.getStatus(grantId, options);
        // The id has another outcome, or this key can sign no request under it.
        if (error instanceof ConflictError || error instanceof FormatError) return undefined;
        throw error;
      },
    );
    if (creation?.status === "unknown")
      return { id: selectedId, status: "unknown", cause: creation.cause };
    const createdId = creation?.status === "completed" ? creation.id : grantId;
    const action: Action = { kind: "end_grant", grantId: createdId };
    return this.#submitAction(selectedId, () => action, options);
  }

  /** Lets a key from createKeyForWallet(address, "view") read the wallet. */
  addViewKey(key: WalletKey | KeyInfo, options: CallOptions = {}): Promise<RequestResult> {
    return this.#changeKey("add_view_key", key, "view", options);
  }

  /**
   * Like addViewKey on the operator's wallet, but the key reads and follows every wallet of the
   * ledger, until that has another operator. Any other wallet is rejected with not_permitted.
   */
  addLedgerViewKey(key: WalletKey | KeyInfo, options: CallOptions = {}): Promise<RequestResult> {
    return this.#changeKey("add_ledger_view_key", key, "view", options);
  }

  /** Also takes a public key from the `keys` of getHistory. */
  async revokeViewKey(
    key: WalletKey | KeyInfo | string,
    options: CallOptions = {},
  ): Promise<RequestResult> {
    if (typeof key !== "string") return this.#changeKey("remove_view_key", key, "view", options);
    options = copyOptions(options);
    // The ledger would complete the removal of a mistyped key, and leave the intended one.
    const publicKey = parsePublicKey(key);
    if (!(await this.getHistory({ ...options, limit: 0 })).keys.viewKeys.includes(publicKey))
      throw new ProblemError("not_found", `wallet has no view key=${publicKey}`);
    return this.revokeViewKey({ address: this.address, publicKey, role: "view" }, options);
  }

  /**
   * The signing key names the first recovery key. Only that key can replace itself. A repeat is
   * completed, with the nil id. A replaced key cannot read the wallet, so its repeat needs the seed of `key`.
   */
  async setRecoveryKey(
    key: WalletKey | KeyInfo,
    options: CallOptions = {},
  ): Promise<RequestResult> {
    key = copyKey(key);
    options = copyOptions(options);
    const confirmRepeat = async (): Promise<RequestResult | undefined> => {
      const reader = "seed" in key ? new WalletReader(this.client, key) : this;
      try {
        if ((await readKeys(reader, options)).recoveryKey === this.#parseWalletKey(key, "recovery"))
          return { id: NIL, status: "completed", isRepeat: true };
      } catch (cause) {
        if (!hasProblemCode(cause, "unauthorized") && !hasProblemCode(cause, "not_found"))
          return { id: NIL, status: "unknown", cause };
      }
      return undefined;
    };
    return this.#changeKey("set_recovery_key", key, "recovery", options).then(
      async (result) => {
        const isRefused =
          result.status === "unknown"
            ? hasProblemCode(result.cause, "unauthorized")
            : result.status !== "completed";
        return (isRefused && (await confirmRepeat())) || result;
      },
      async (error) =>
        (hasProblemCode(error, "unauthorized") && (await confirmRepeat())) || Promise.reject(error),
    );
  }

  /**
   * Replaces the signing key, revokes every view key, and keeps the address. Called with the
   * recovery key, it replaces a lost or stolen key. Store the new key before this call. The status
   * completed means that no other key can override the new one. A repeat sends nothing, and has the nil id.
   * Once the new key has been used, a repeat throws ConflictError, because it would revoke nothing.
   * It includes announceKey if `key` has its seed; a completed result has that call's `detail`.
   */
  async rotateKey(
    key: WalletKey | KeyInfo,
    { expectedRecoveryKey, isNewKey, ...options }: RotationOptions = {},
  ): Promise<RequestResult> {
    this.#requireRole("signing", "recovery");
    key = copyKey(key);
    const publicKey = this.#parseWalletKey(key, "signing");
    const isRecovery = this.role === "recovery";
    const ownRecoveryKey = isRecovery
      ? this.publicKey
      : expectedRecoveryKey && this.#parseWalletKey(expectedRecoveryKey, "recovery");
    // A replaced signing key cannot read the wallet.
    const nextReader = isRecovery ? this : "seed" in key && new WalletReader(this.client, key);
    let reader: WalletReader = this;
    const readCurrentKeys = () =>
      readKeys(reader, options).catch((error) => {
        if (!nextReader || reader === nextReader || !hasProblemCode(error, "unauthorized"))
          throw error;
        reader = nextReader;
        return readKeys(reader, options);
      });
    const nextWallet = "seed" in key ? new Wallet(this.client, key) : undefined;
    const announceKey = async () =>
      nextWallet
        ? await nextWallet.announceKey(options)
        : { detail: describeUnconfirmed("key has no seed, so the ledgers") };
    const confirmRepeat = async (keys: WalletKeys): Promise<RequestResult> => {
      const announcement = await announceKey();
      checkRecoveryKey(keys, ownRecoveryKey, true);
      await requireUnusedSigningKey(reader, publicKey, options);
      return { id: NIL, status: "completed", isRepeat: true, ...announcement };
    };
    const earlierKeys = await readCurrentKeys();
    if (earlierKeys.signingKey === publicKey) return confirmRepeat(earlierKeys);
    checkRecoveryKey(earlierKeys, ownRecoveryKey, false);
    // Only a recovery key can replace itself, so one that was there before is still the caller's.
    const hadRecoveryKey = earlierKeys.recoveryKey !== undefined;
    let result: RequestResult;
    try {
      if (!isNewKey && (await hasBeenSigningKey(reader, publicKey, options)))
        throw createReplacedKeyError(publicKey);
      if (!hadRecoveryKey && !nextReader) {
        throw new FormatError(
          "key has no seed, which is needed to check afterwards that nobody has set a recovery key",
        );
      }
      result = await this.#changeKey("set_signing_key", key, "signing", options);
    } catch (error) {
      if (!(error instanceof ConflictError || hasProblemCode(error, "unauthorized"))) throw error;
      // An earlier call's request may have installed the key since the first read.
      const keys = await readCurrentKeys();
      if (keys.signingKey !== publicKey) throw error;
      return confirmRepeat(keys);
    }
    if (result.status === "completed") result = { ...result, ...(await announceKey()) };
    // An earlier call may have replaced this object's key in the meantime.
    const isReplaced = result.status === "unknown" && hasProblemCode(result.cause, "unauthorized");
    const needsCheck = isReplaced || (result.status === "completed" && !hadRecoveryKey);
    if (!nextReader || !needsCheck) return result;
    let laterKeys: WalletKeys;
    try {
      reader = nextReader;
      laterKeys = await readKeys(reader, options);
    } catch (cause) {
      return { id: result.id, status: "unknown", cause };
    }
    if (isReplaced) return laterKeys.signingKey === publicKey ? confirmRepeat(laterKeys) : result;
    checkRecoveryKey(laterKeys, ownRecoveryKey, true);
    return result;
  }

  /**
   * Tells every ledger that this signing key has succeeded the wallet's earlier ones, which then lose
   * the grants and holds that name them. `detail` names the ledgers that have not confirmed it.
   */
  async announceKey(options: CallOptions = {}): Promise<{ detail?: string }> {
    this.#requireRole("signing");
    const sendAction = (action: Action, signal: AbortSignal) =>
      this.#sendWithWork(action, { signal });
    const detail = await announceToLedgers(this.client, this.#key, sendAction, options);
    return detail === undefined ? {} : { detail };
  }

  /** Returns the public key. */
  #parseWalletKey(key: WalletKey | KeyInfo, expectedRole: KeyRole): string {
    const { address, publicKey, role } = "seed" in key ? getKeyInfo(key) : key;
    if (address !== this.address || role !== expectedRole) {
      throw new FormatError(
        `key has role=${role} for wallet=${address}, expected ${expectedRole} for ${this.address}`,
      );
    }
    return parsePublicKey(publicKey);
  }

  #requireRole(...roles: KeyRole[]): void {
    if (!roles.includes(this.role))
      throw new FormatError(`key has role=${this.role}, and this call needs ${roles.join(" or ")}`);
  }

  async #fetchFee(signal: AbortSignal): Promise<bigint> {
    return (await this.client.dispatcher.waitForRoute(this.ledger, signal)).ledger.fee;
  }

  #createWithdrawal(withdrawal: Withdrawal): Action {
    const { id: _, amount, account, rawAccountKey, ...remainder } = withdrawal;
    refuseUnknownProperties(remainder);
    checkAmount(amount);
    if (account !== undefined && rawAccountKey !== undefined)
      throw new FormatError("account and rawAccountKey exclude each other");
    const key =
      account === undefined
        ? parsePublicKey(rawAccountKey ?? this.publicKey)
        : parseAccountAddress(account);
    return { kind: "withdraw", account: key, amount };
  }

  /** A mistyped key names an empty account. */
  async #checkRawAccount({ rawAccountKey }: Withdrawal, signal: AbortSignal): Promise<void> {
    if (rawAccountKey === undefined || parsePublicKey(rawAccountKey) === this.publicKey) return;
    if ((await this.client.chain.waitForAccount(rawAccountKey, signal)).balance > 0n) return;
    throw new FormatError(
      `rawAccountKey=${rawAccountKey} has no balance, so it may be mistyped: pass its owner's twa1... address as account`,
    );
  }

  #submitAction(
    id: string | undefined,
    createAction: (fee: bigint) => Action,
    options: SendOptions,
    checkUnsent?: (signal: AbortSignal) => Promise<void>,
  ): Promise<RequestResult> {
    return runWithOptions(options, async (signal) => {
      this.#requireRole("signing");
      const { onSigned } = options;
      const selectedId = selectId(id);
      const action = createAction(await this.#fetchFee(signal));
      const onUnused =
        selectedId.isNewId && !checkUnsent
          ? undefined
          : async () => {
              if (!selectedId.isNewId)
                await refuseReservedId(this, this.outcomes, selectedId.id, signal);
              await checkUnsent?.(signal);
            };
      return this.#sender.submitOnce({ ...selectedId, action, onSigned, onUnused }, signal);
    });
  }

  #runCheckout<T>(
    { onSigned, maxFee, ...options }: SendOptions & Pick<Payment, "maxFee">,
    sendPayment: (context: CheckoutContext) => Promise<T>,
  ): Promise<T> {
    return runWithOptions(options, async (signal) => {
      this.#requireRole("signing");
      const fee = await this.#fetchFee(signal);
      return sendPayment({
        address: this.address,
        outcomes: this.outcomes,
        sender: this.#sender,
        fee,
        maxFee,
        signal,
        onSigned,
      });
    });
  }

  #prepareAction(
    fields: object,
    createAction: (fee: bigint) => Action,
    options: CallOptions,
  ): Promise<SignedRequest> {
    return runWithOptions(options, async (signal) => {
      this.#requireRole("signing");
      if ("id" in fields) refuseUnknownProperties({ id: fields.id });
      const action = createAction(await this.#fetchFee(signal));
      const submission = { ...selectId(undefined), action, mayStayUnsent: true };
      return (await this.#sender.signIfUnused(submission, signal)) as SignedRequest;
    });
  }

  async #changeKey(
    kind: Extract<Action, { key: string }>["kind"],
    key: WalletKey | KeyInfo,
    expectedRole: KeyRole,
    options: CallOptions,
  ): Promise<RequestResult> {
    this.#requireRole("signing", expectedRole === "view" ? "signing" : "recovery");
    const action = { kind, key: this.#parseWalletKey(key, expectedRole) };
    return runWithOptions(options, (signal) => {
      // Such a change invalidates the earlier ones of its kind, and a thief cannot predict its id.
      if (this.role === "signing" && expectedRole !== "view")
        return this.#sender.submitOnce({ id: createRequestId(), action, isNewId: true }, signal);
      const computeId = (slotIndex: number) =>
        expectedRole === "view"
          ? computeViewKeyChangeId(action.key, slotIndex)
          : computeRecoveryId(this.publicKey, slotIndex);
      const context = { outcomes: this.outcomes, sender: this.#sender };
      return sendOrderedChange(context, action, computeId, signal);
    });
  }

  /** A wallet opens only once, so this action alone may be signed under several ids. */
  #sendWithWork(action: Action, options: CallOptions): Promise<RequestResult> {
    return runWithOptions(options, async (signal) => {
      for (let index = 0; ; index++) {
        const id = await findWorkId(
          parseAddress(this.address).key,
          WORK_BIT_COUNTS[index] ?? 0,
          signal,
        );
        const endingCodes = index < WORK_BIT_COUNTS.length - 1 ? ["rationed" as const] : [];
        const result = await this.#sender.submitOnce(
          { id, action, isNewId: true, endingCodes },
          signal,
        );
        if (result.status !== "unknown" || !hasProblemCode(result.cause, "rationed")) return result;
      }
    });
  }
}
