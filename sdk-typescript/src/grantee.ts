import { parseAddress } from "./address.js";
import { copyOptions, copyProperties } from "./argument-copies.js";
import { createCredentialSource } from "./credentials.js";
import { FormatError } from "./errors.js";
import { GrantReader } from "./grant-reader.js";
import { computeScope, deriveScopedId, type OpenGrant } from "./grants.js";
import { HistoryReader } from "./history-reader.js";
import { createRequestId, parseId } from "./ids.js";
import { getKeyAddress, getPublicKey, type WalletKey } from "./keys.js";
import type { NetworkClient } from "./network-client.js";
import { lookUpResult, OutcomeReader, type RequestResult } from "./outcome-reader.js";
import { createRepeatableTransfer, type Payment } from "./payment-fields.js";
import { RequestSender, type Submission } from "./request-sender.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";

export interface Capture extends Payment {
  /** Whether the debit also ends the hold. A repeat of the id keeps its first value. */
  isFinal?: boolean;
}

/**
 * Spends from another wallet under one grant or hold (docs/grants.md). Each request applies once
 * per id, and its result has the id of deriveId.
 */
export class Grantee {
  /** The address of the wallet that pays. */
  readonly payer: string;
  readonly grantId: string;
  readonly publicKey: string;
  readonly #scope: string;
  readonly #grants: GrantReader;
  readonly #outcomes: OutcomeReader;
  readonly #sender: RequestSender;

  /** `key` is a grant's key, or with `grant` any key whose public key the payer has named. */
  constructor(
    private readonly client: NetworkClient,
    key: WalletKey,
    grant?: { payer: string; grantId: string },
  ) {
    const grantId = grant ? grant.grantId : key.grantId;
    if (grantId === undefined)
      throw new FormatError("key has no grantId: pass { payer, grantId } as the third argument");
    const { ledger, key: walletKey } = parseAddress(grant ? grant.payer : getKeyAddress(key));
    const grantKey: WalletKey = { seed: key.seed, ledger, walletKey, role: "grant" };
    this.payer = getKeyAddress(grantKey);
    this.grantId = parseId(grantId);
    this.publicKey = getPublicKey(key);
    this.#scope = computeScope(walletKey, this.publicKey, this.grantId);
    const getCredential = createCredentialSource(client, key.seed, ledger, this.grantId);
    const history = new HistoryReader(client, this.payer, getCredential);
    this.#grants = new GrantReader(client, this.payer, getCredential);
    this.#outcomes = new OutcomeReader(client, this.payer, history, getCredential);
    this.#sender = new RequestSender(client, this.#outcomes, grantKey, this.grantId);
  }

  /** Returns the id that both histories show for `id`. Every method accepts either. */
  deriveId(id: string): string {
    return deriveScopedId(this.#scope, parseId(id));
  }

  /** Beyond the grant's terms the result is rejected: limit_exceeded, not_permitted or no_grant. */
  sendPayment(payment: Payment, options: CallOptions = {}): Promise<RequestResult> {
    return this.captureHold(payment, options);
  }

  /** Like sendPayment. With a hash lock, the memo must start with the preimage in hexadecimal. */
  async captureHold(capture: Capture, options: CallOptions = {}): Promise<RequestResult> {
    const names = ["id", "to", "amount", "memo", "maxFee", "isFinal"];
    const { isFinal, ...payment } = copyProperties(capture, names);
    const selectedId = this.#selectId(payment.id);
    return runWithOptions(options, async (signal) => {
      const { ledger } = parseAddress(this.payer);
      const { fee } = (await this.client.dispatcher.waitForRoute(ledger, signal)).ledger;
      const { action, checkFee } = createRepeatableTransfer(payment, fee);
      const submission = { ...selectedId, action, isFinal, onUnused: checkFee };
      return this.#sender.submitOnce(submission, signal);
    });
  }

  /** Ends the grant or hold. The result is rejected with no_grant if it is not open. */
  async releaseGrant(options: CallOptions & { id?: string } = {}): Promise<RequestResult> {
    const action = { kind: "end_grant" as const, grantId: this.grantId };
    const submission = { ...this.#selectId(options.id), action };
    return runWithOptions(options, (signal) => this.#sender.submitOnce(submission, signal));
  }

  /** Looks up a request of this grant, also after the grant has ended. */
  async getStatus(requestId: string, options: CallOptions = {}): Promise<RequestResult> {
    const id = this.deriveId(requestId);
    return lookUpResult(id, copyOptions(options), (signal) =>
      this.#outcomes.findStatus(id, signal),
    );
  }

  /** Returns the verified grant in its current period, or undefined if it is not open for this key. */
  getGrant(options: CallOptions = {}): Promise<OpenGrant | undefined> {
    return runWithOptions(options, (signal) =>
      this.#grants.readGrant(this.grantId, this.publicKey, signal),
    );
  }

  #selectId(id: string | undefined): Pick<Submission, "id" | "isNewId"> {
    const isNewId = id === undefined;
    return { id: this.deriveId(isNewId ? createRequestId() : id), isNewId };
  }
}
