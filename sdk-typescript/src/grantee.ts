import { parseAddress } from "./address.js";
import { copyOptions, copyProperties } from "./argument-copies.js";
import { createCredentialSource } from "./credentials.js";
import { ConflictError, FormatError, hasProblemCode, ProblemError } from "./errors.js";
import { GrantReader } from "./grant-reader.js";
import { computeScope, deriveScopedId, type OpenGrant } from "./grants.js";
import { HistoryReader } from "./history-reader.js";
import { createRequestId, listAliases, parseId } from "./ids.js";
import { readSuccession } from "./key-successions.js";
import { getKeyAddress, getPublicKey, type WalletKey } from "./keys.js";
import type { NetworkClient } from "./network-client.js";
import {
  findEquivalentOutcome,
  lookUpResult,
  OutcomeReader,
  type RequestResult,
} from "./outcome-reader.js";
import { createRepeatableTransfer, type Payment } from "./payment-fields.js";
import { FINAL_NONCE, RequestSender } from "./request-sender.js";
import { type CallOptions, runWithOptions } from "./timeouts.js";
import { hasRequestNonce } from "./verification.js";
import { Wallet } from "./wallet.js";

export interface Capture extends Payment {
  /** Whether the debit also ends the hold. If the id has made a debit that did not, and the hold has an amount left, the call throws ConflictError. So does the repeat of a final capture without it. */
  isFinal?: boolean;
}

/**
 * Spends from another wallet under one grant or hold (docs/grants.md). Each request applies once
 * per id, and its result has the id of deriveId, unless that id has aliases: the result then has
 * the id of its outcome, or the caller's while it is unknown. A wallet's new signing key also acts
 * for the keys that it has replaced.
 */
export class Grantee {
  /** The address of the wallet that pays. */
  readonly payer: string;
  readonly grantId: string;
  readonly publicKey: string;
  readonly #key: WalletKey;
  /** The key that the grant names. */
  readonly #grantKey: string;
  /** The same seed as a wallet's signing key, if it has replaced the key of that wallet's address. */
  readonly #rotatedKey?: WalletKey;
  readonly #scope: string;
  readonly #grants: GrantReader;
  readonly #outcomes: OutcomeReader;
  readonly #sender: RequestSender;

  /** `key` is a grant's key, or with `grant` any key whose public key the payer has named. */
  constructor(
    private readonly client: NetworkClient,
    key: WalletKey,
    grant?: { payer: string; grantId: string; replacedKey?: string },
  ) {
    const grantId = grant ? grant.grantId : key.grantId;
    if (grantId === undefined)
      throw new FormatError("key has no grantId: pass { payer, grantId } as the third argument");
    const { ledger, key: walletKey } = parseAddress(grant ? grant.payer : getKeyAddress(key));
    const grantKey: WalletKey = {
      seed: Uint8Array.from(key.seed),
      ledger,
      walletKey,
      role: "grant",
    };
    this.payer = getKeyAddress(grantKey);
    this.grantId = parseId(grantId);
    this.publicKey = getPublicKey(key);
    const replacedKey = grant?.replacedKey;
    this.#key = grantKey;
    if (
      (key.role ?? "signing") === "signing" &&
      (key.walletKey ?? this.publicKey) !== this.publicKey
    )
      this.#rotatedKey = { ...key, seed: grantKey.seed };
    this.#grantKey = replacedKey ?? this.publicKey;
    this.#scope = computeScope(walletKey, this.#grantKey, this.grantId);
    const getCredential = createCredentialSource(
      client,
      key.seed,
      ledger,
      this.grantId,
      replacedKey,
    );
    const history = new HistoryReader(client, this.payer, getCredential);
    this.#grants = new GrantReader(client, this.payer, getCredential);
    this.#outcomes = new OutcomeReader(client, this.payer, history, getCredential);
    this.#sender = new RequestSender(client, this.#outcomes, grantKey, this.grantId, replacedKey);
  }

  /**
   * Returns a Grantee in the scope of the replaced key whose grant is open or has decided `id`, or
   * else this one. The other methods do that by themselves, after a call that finds no grant.
   */
  resolveKey({ id, ...options }: CallOptions & { id?: string } = {}): Promise<Grantee> {
    return runWithOptions(options, (signal) => this.#resolveKey(id && parseId(id), signal));
  }

  /**
   * Returns the id that both histories show for a request that an SDK has sent with `id`. Every
   * method accepts either, but only `id` itself finds a gateway's request with that Idempotency-Key.
   * If the grant names a replaced key, call this on the result of resolveKey.
   */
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
    return this.#runRequest(payment.id, options, async (grantee, selectedId, signal) => {
      const { ledger } = parseAddress(this.payer);
      const { fee } = (await this.client.dispatcher.waitForRoute(ledger, signal)).ledger;
      const { action, checkFee } = createRepeatableTransfer(payment, fee);
      const submission = { ...selectedId, action, isFinal, onUnused: checkFee };
      const result = await grantee.#sender.submitOnce(submission, signal);
      if (!isFinal && result.isRepeat) return grantee.#requireNotFinal(result, signal);
      return isFinal && !selectedId.isNewId ? grantee.#confirmEnd(result, signal) : result;
    });
  }

  /** Ends the grant or hold. The result is rejected with no_grant if it is not open. */
  async releaseGrant(options: CallOptions & { id?: string } = {}): Promise<RequestResult> {
    const action = { kind: "end_grant" as const, grantId: this.grantId };
    return this.#runRequest(options.id, options, (grantee, selectedId, signal) =>
      grantee.#sender.submitOnce({ ...selectedId, action }, signal),
    );
  }

  /** Looks up a request of this grant, also after the grant has ended. */
  async getStatus(requestId: string, options: CallOptions = {}): Promise<RequestResult> {
    const id = parseId(requestId);
    return lookUpResult(this.deriveId(id), copyOptions(options), async (signal) => {
      const ids = this.#deriveIds(id);
      const outcome = await findEquivalentOutcome(this.#outcomes, ids, "current", signal);
      const result = outcome && (await this.#outcomes.completeOutcome(ids.id, outcome, signal));
      if (result && !lacksGrant(result)) return result;
      const resolved = await this.#resolveKey(id, signal);
      return resolved === this ? result : resolved.getStatus(id, { signal });
    }).then((result) => restoreCallerId(id, result));
  }

  /** Returns the verified grant in its current period, or undefined if it is not open for this key. */
  getGrant(options: CallOptions = {}): Promise<OpenGrant | undefined> {
    return runWithOptions(options, async (signal) => {
      const grant = await this.#readOwnGrant(signal);
      if (grant) return grant;
      const resolved = await this.#resolveKey(undefined, signal);
      return resolved === this ? undefined : resolved.#readOwnGrant(signal);
    });
  }

  #deriveIds(id: string): { id: string; aliases: string[] } {
    return { id: this.deriveId(id), aliases: listAliases(id).map((alias) => this.deriveId(alias)) };
  }

  async #requireNotFinal(repeat: RequestResult, signal: AbortSignal): Promise<RequestResult> {
    if (repeat.status !== "completed" && repeat.status !== "refunded") return repeat;
    const outcome = await this.#outcomes.fetchOutcome(repeat.id, signal).catch(() => undefined);
    if (!outcome || !hasRequestNonce(outcome.proof, FINAL_NONCE)) return repeat;
    throw new ConflictError(
      `id=${repeat.id} has paid as a final capture, which has ended the hold. Do not capture again`,
    );
  }

  /** A debit does not record isFinal, so only the hold shows that a repeat has changed it. */
  async #confirmEnd(capture: RequestResult, signal: AbortSignal): Promise<RequestResult> {
    if (capture.status !== "completed" && capture.status !== "refunded") return capture;
    let grant: OpenGrant | undefined;
    try {
      grant = await this.#readOwnGrant(signal);
    } catch (cause) {
      return { id: capture.id, status: "unknown", cause };
    }
    // A fully captured hold ends by itself.
    if (!grant || (grant.terms.isHold && grant.remainingAmount === 0n)) return capture;
    throw new ConflictError(
      `id=${capture.id} has paid, but the hold is still open: that capture was not final, or a declared base has voided the hold's end. Do not capture again; release the hold`,
    );
  }

  /** Sends in this scope and, if that lacks the grant, in the scope of a replaced key. */
  #runRequest(
    callerId: string | undefined,
    options: CallOptions,
    sendRequest: (
      grantee: Grantee,
      selectedId: { id: string; aliases: string[]; isNewId: boolean },
      signal: AbortSignal,
    ) => Promise<RequestResult>,
  ): Promise<RequestResult> {
    const isNewId = callerId === undefined;
    const id = isNewId ? createRequestId() : parseId(callerId);
    return runWithOptions<RequestResult>(options, async (signal) => {
      const result = await sendRequest(this, { ...this.#deriveIds(id), isNewId }, signal);
      if (!lacksGrant(result)) return result;
      let resolved: Grantee;
      try {
        resolved = await this.#resolveKey(id, signal);
      } catch (cause) {
        if (cause instanceof FormatError || hasProblemCode(cause, "unauthorized")) throw cause;
        // The replaced key may have used the id.
        return { id: result.id, status: "unknown", cause };
      }
      if (resolved === this) return result;
      return sendRequest(resolved, { ...resolved.#deriveIds(id), isNewId }, signal);
    }).then((result) => restoreCallerId(id, result));
  }

  async #resolveKey(id: string | undefined, signal: AbortSignal): Promise<Grantee> {
    if (this.#grantKey !== this.publicKey) return this;
    const { client, payer, grantId } = this;
    for (const replacedKey of await this.#listReplacedKeys(id, signal)) {
      const candidate = new Grantee(client, this.#key, { payer, grantId, replacedKey });
      if (!(await candidate.#isGrantScope(id, signal))) continue;
      // Mapped a second time, the id would differ from its form before the key change.
      if (id?.startsWith(this.#scope))
        throw new FormatError(
          `id=${id} derives from the new key, but the grant names the replaced key=${replacedKey}: give the id before its derivation`,
        );
      return candidate;
    }
    return this;
  }

  /** Until the payer's ledger has the notice of a rotation, its no_grant says nothing about the replaced keys' grants. */
  async #listReplacedKeys(id: string | undefined, signal: AbortSignal): Promise<string[]> {
    const query = { ledger: this.#key.ledger, key: this.#key, waits: false };
    const keys = (await readSuccession(this.client, query, signal))?.replacedKeys ?? [];
    if (keys.length > 0 || !this.#rotatedKey || (await this.#isGrantScope(id, signal))) return keys;
    const { detail } = await new Wallet(this.client, this.#rotatedKey).announceKey({ signal });
    const succession = await readSuccession(this.client, query, signal);
    if (!succession) throw new ProblemError("unavailable", `${detail}`);
    return succession.replacedKeys;
  }

  /** Any key can save no_grant or expired in a scope of its own. Other outcomes need the grant. */
  async #isGrantScope(id: string | undefined, signal: AbortSignal): Promise<boolean> {
    if (await this.#readOwnGrant(signal)) return true;
    const outcome =
      id && (await findEquivalentOutcome(this.#outcomes, this.#deriveIds(id), "current", signal));
    if (!outcome) return false;
    const { result } = outcome.proof;
    return result.kind !== "rejection" || !["no_grant", "expired"].includes(result.reason);
  }

  #readOwnGrant(signal: AbortSignal): Promise<OpenGrant | undefined> {
    return this.#grants.readGrant(this.grantId, this.#grantKey, signal);
  }
}

/** A derived id has no aliases, so a repeat with it finds only an outcome that is saved under it. */
function restoreCallerId(id: string, result: RequestResult): RequestResult {
  return result.status === "unknown" && listAliases(id).length > 0 ? { ...result, id } : result;
}

function lacksGrant(result: RequestResult): boolean {
  return result.status === "rejected" && result.reason === "no_grant";
}
