// The payment procedure of docs/client.md, "Paying".
import { parseAddress } from "./address.js";
import { ConflictError, FormatError, hasProblemCode } from "./errors.js";
import { hashRecord } from "./hashing.js";
import { decodeJson, normalizeRecord } from "./json.js";
import { createRandomId, getKeyAddress, type WalletKey } from "./keys.js";
import { type CallOptions, type NetworkClient, runWithOptions } from "./network-client.js";
import type {
  Action,
  Answer_Outcome,
  Call,
  Reason,
  Receipt,
  SignedRequest,
} from "./schema.generated.js";
import { isValidSignature, signHash } from "./signatures.js";
import { runWithTimeout, waitForDelay } from "./timeouts.js";
import { checkContent, getDebit, RECEIPT_VERSION } from "./verification.js";
import { WalletReader } from "./wallet-reader.js";

const EXPIRY_BLOCKS = 30n;
export const MAX_MEMO_BYTES = 128;

export interface Payment {
  to: string;
  amount: bigint;
  memo?: string;
  /** Defaults to the ledger's current fee. */
  maxFee?: bigint;
}

export interface Withdrawal {
  amount: bigint;
  /** The chain account's public key in hexadecimal. Defaults to the wallet's own key. */
  account?: string;
}

export type RequestResult = { id: string } & (
  | { status: "completed" /** Present for a payment. */; receipt?: Receipt }
  | { status: "rejected" | "refunded"; reason: Reason }
  | { status: "expired" }
  | {
      status: "unknown" /** Pass it to sendRequest to continue. */;
      request?: SignedRequest;
      cause?: unknown;
    }
);

function checkAmount(amount: bigint): void {
  if (typeof amount !== "bigint" || amount <= 0n || amount >= 2n ** 63n)
    throw new FormatError(`amount=${amount} is not a bigint from 1 to 2^63 - 1`);
}

export class Wallet extends WalletReader {
  readonly #seed: Uint8Array;

  constructor(client: NetworkClient, key: WalletKey) {
    super(client, getKeyAddress(key));
    this.#seed = key.seed;
  }

  /** Opens the wallet on its ledger, unless it is open. */
  openWallet(options: CallOptions = {}): Promise<void> {
    return runWithOptions(options, async (signal) => {
      const result = await this.#sendSigned(
        await this.#signAction({ kind: "open" }, signal),
        signal,
      );
      if (result.status === "completed") return;
      const reason = "reason" in result ? result.reason : result.status;
      if (reason !== "already_open")
        throw new Error(`cannot open a wallet on ledger=${this.ledger}: ${reason}`);
    });
  }

  /** Signs and sends a payment. An error means that nothing was sent. */
  sendPayment(payment: Payment, options: CallOptions = {}): Promise<RequestResult> {
    return this.#prepareAndSend((inner) => this.preparePayment(payment, inner), options);
  }

  /** Like sendPayment, to a chain account. The status completed means that the chain has paid it. */
  withdrawFunds(withdrawal: Withdrawal, options: CallOptions = {}): Promise<RequestResult> {
    return this.#prepareAndSend((inner) => this.prepareWithdrawal(withdrawal, inner), options);
  }

  /** Signs a payment with a new id. Persist the result before sendRequest to survive a crash. */
  preparePayment(
    { to, amount, memo = "", maxFee }: Payment,
    options: CallOptions = {},
  ): Promise<SignedRequest> {
    return runWithOptions(options, async (signal) => {
      parseAddress(to);
      checkAmount(amount);
      if (maxFee !== undefined && maxFee < 0n)
        throw new FormatError(`maxFee=${maxFee} is negative`);
      const memoBytes = new TextEncoder().encode(memo).length;
      if (memoBytes > MAX_MEMO_BYTES)
        throw new FormatError(
          `memo has ${memoBytes} bytes of UTF-8, at most ${MAX_MEMO_BYTES} are allowed`,
        );
      const { chain } = this.client;
      if (!chain.getCachedRoute(this.ledger))
        await this.client.getHead(this.ledger, { signal, timeoutMs: Number.POSITIVE_INFINITY });
      const fee = maxFee ?? chain.getCachedRoute(this.ledger)?.ledger.fee ?? 0n;
      return this.#signAction(
        { kind: "transfer", recipient: to, amount, maxFee: fee, memo },
        signal,
      );
    });
  }

  /** Like preparePayment, for a withdrawal. */
  prepareWithdrawal(
    { amount, account = this.publicKey }: Withdrawal,
    options: CallOptions = {},
  ): Promise<SignedRequest> {
    return runWithOptions(options, async (signal) => {
      checkAmount(amount);
      return this.#signAction({ kind: "withdraw", account, amount }, signal);
    });
  }

  /** Sends a signed request of this wallet. Any number of calls applies it at most once. */
  async sendRequest(request: SignedRequest, options: CallOptions = {}): Promise<RequestResult> {
    const signed = normalizeRecord("SignedRequest", request);
    const { wallet, id } = signed.request;
    if (
      wallet !== this.address ||
      !isValidSignature(
        this.publicKey,
        this.client.network.networkId,
        hashRecord("Request", signed.request),
        signed.signature,
      )
    ) {
      throw new FormatError(
        `request id=${id} is not signed by wallet=${this.address} for this network`,
      );
    }
    return runWithOptions(options, (signal) =>
      this.#reportUnknown(id, signed, () => this.#sendSigned(signed, signal)),
    );
  }

  /** Looks up a request. The status is unknown if the ledger has saved nothing for the id. */
  async getStatus(requestId: string, options: CallOptions = {}): Promise<RequestResult> {
    const lookup = decodeJson("Call.GetOutcome", { wallet: this.publicKey, id: requestId });
    const { id } = lookup;
    const specification = this.#specifyOutcomeCall({ kind: "get_outcome", ...lookup }, id);
    const { dispatcher } = this.client;
    return runWithOptions(options, (signal) =>
      this.#reportUnknown(id, undefined, async () => {
        let outcome = await dispatcher
          .sendUntilVerified({ ...specification, acceptsNotFound: true }, signal)
          .catch((error) => {
            if (!hasProblemCode(error, "not_found")) throw error;
          });
        // not_found is no proof; the history is.
        if (!outcome && !(await this.findOutcomeEntry(id, signal)).entry)
          return { id, status: "unknown" };
        outcome ??= await dispatcher.sendUntilVerified(specification, signal);
        return this.#completeOutcome(id, outcome, signal);
      }),
    );
  }

  #prepareAndSend(
    prepareRequest: (options: CallOptions) => Promise<SignedRequest>,
    options: CallOptions,
  ): Promise<RequestResult> {
    return runWithOptions(options, async (signal) => {
      const signed = await prepareRequest({ signal, timeoutMs: Number.POSITIVE_INFINITY });
      return this.#reportUnknown(signed.request.id, signed, () => this.#sendSigned(signed, signal));
    });
  }

  async #signAction(action: Action, signal: AbortSignal): Promise<SignedRequest> {
    const { chain, network } = this.client;
    // The head also answers while the chain is down.
    if (chain.estimateHeight() === undefined)
      await this.client.getHead(this.ledger, { signal, timeoutMs: Number.POSITIVE_INFINITY });
    const expiry = (chain.estimateHeight() ?? chain.verifiedHeight) + EXPIRY_BLOCKS;
    const request = normalizeRecord("Request", {
      wallet: this.address,
      id: createRandomId(),
      expiry,
      action,
    });
    return {
      request,
      signature: signHash(this.#seed, network.networkId, hashRecord("Request", request)),
    };
  }

  /** After the first byte is sent, a timeout or an abort leaves the result open and is no error. */
  async #reportUnknown(
    id: string,
    request: SignedRequest | undefined,
    operation: () => Promise<RequestResult>,
  ): Promise<RequestResult> {
    try {
      return await operation();
    } catch (cause) {
      if (cause instanceof ConflictError) throw cause;
      return { id, status: "unknown", request, cause };
    }
  }

  #specifyOutcomeCall(call: Call, id: string) {
    return {
      ledger: this.ledger,
      call,
      answerKind: "outcome" as const,
      verifyAnswer: (outcome: Answer_Outcome) =>
        this.client.verifier.verifyOutcome(this.address, id, outcome),
    };
  }

  async #sendSigned(signed: SignedRequest, signal: AbortSignal): Promise<RequestResult> {
    const { id } = signed.request;
    const outcome = await this.#submitUntilExpired(signed, signal);
    if (!outcome) return { id, status: "expired" };
    checkContent(signed.request, outcome);
    return this.#completeOutcome(id, outcome, signal);
  }

  /** Returns undefined once the history proves that the request expired without effect. */
  #submitUntilExpired(
    signed: SignedRequest,
    parent: AbortSignal,
  ): Promise<Answer_Outcome | undefined> {
    const { id, expiry } = signed.request;
    const { chain, dispatcher } = this.client;
    return runWithTimeout(Number.POSITIVE_INFINITY, parent, (signal) => {
      return new Promise((resolve, reject) => {
        let isCheckDue = true;
        const checkExpiry = async () => {
          const { entry, chainHeight = 0n } = await this.findOutcomeEntry(id, signal, expiry + 1n);
          // With an entry, Submit returns its proof, and no further check is needed.
          if (entry) return;
          if (chainHeight > expiry) resolve(undefined);
          await waitForDelay(chain.pollIntervalMs * 4, signal);
          isCheckDue = true;
        };
        const onFailure = (error: unknown) => {
          if (!isCheckDue || !(hasProblemCode(error, "expired") || chain.verifiedHeight > expiry))
            return;
          isCheckDue = false;
          checkExpiry().catch(reject);
        };
        const specification = this.#specifyOutcomeCall({ kind: "submit", request: signed }, id);
        dispatcher.sendUntilVerified({ ...specification, onFailure }, signal).then(resolve, reject);
      });
    });
  }

  async #completeOutcome(
    id: string,
    { proof, credit }: Answer_Outcome,
    signal: AbortSignal,
  ): Promise<RequestResult> {
    const { result } = proof;
    if (result.kind === "rejection") return { id, status: "rejected", reason: result.reason };
    if (result.kind === "wallet_entry" && result.type === "withdrawal")
      await this.client.chain.collectPayout(proof, signal);
    if (result.kind !== "wallet_entry" || result.type !== "debit")
      return { id, status: "completed" };
    const { dispatcher, verifier } = this.client;
    const { counterparty, channelSequence, sequence } = getDebit(proof);
    credit ??= (
      await dispatcher.sendUntilVerified(
        {
          ledger: parseAddress(counterparty).ledger,
          call: { kind: "get_credit", source: this.ledger, channelSequence },
          answerKind: "outcome",
          verifyAnswer: (answer) =>
            answer.proof.result.kind === "refusal"
              ? verifier.verifyRefusal(proof, answer.proof)
              : verifier.verifyCredit(proof, answer.proof),
        },
        signal,
      )
    ).proof;
    if (credit.result.kind !== "refusal")
      return {
        id,
        status: "completed",
        receipt: { version: RECEIPT_VERSION, debit: proof, credit },
      };
    for await (const entry of this.followHistory({ after: sequence, signal })) {
      if (entry.type === "refund" && entry.id === id)
        return { id, status: "refunded", reason: credit.result.reason };
    }
    throw signal.reason;
  }
}
