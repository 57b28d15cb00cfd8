// Applies each id at most once (docs/client.md, "Paying").
import { v4 } from "uuid";
import { parseAddress } from "./address.js";
import { ConflictError, hasProblemCode, OverloadedError } from "./errors.js";
import { listAliases } from "./ids.js";
import { normalizeRecord } from "./json.js";
import { getKeyAddress, getPublicKey, type WalletKey } from "./keys.js";
import type { NetworkClient } from "./network-client.js";
import {
  findEquivalentOutcome,
  type OutcomeReader,
  type RequestResult,
  resolveOutcome,
} from "./outcome-reader.js";
import { PaymentDeadline } from "./payment-deadline.js";
import { computePaidRequestId } from "./payment-request.js";
import { RequestSigner } from "./request-signer.js";
import type {
  Action,
  Answer_Outcome,
  ProblemCode,
  Request,
  SignedRequest,
} from "./schema.generated.js";
import { addAbortCallback, runWithTimeout } from "./timeouts.js";
import { checkContent, hasRequestNonce } from "./verification.js";

/** The nonce of every final payment under a grant, since a debit does not record isFinal. */
export const FINAL_NONCE = "00000000-0000-0000-0000-000000000001";

const EXPIRY_BLOCKS = 30n;
/** The members remember an id for at least this long after it is saved. */
export const MAX_EXPIRY_BLOCKS = 60n;
/** A frozen ledger answers no submission, so a repeat's outcome is also looked up after this time. */
const LOOKUP_DELAY_MS = 500;
/** Ends the submission of an early signature that its payment's deadline lets a later one replace. */
const SIGNATURE_EXPIRED = new Error("the signature may have expired");

function listRecipients(action: Action): string[] {
  if (action.kind === "multi_transfer") return action.rows.map((row) => row.recipient);
  return action.kind === "transfer" ? [action.recipient] : [];
}

async function isSuccessful(check: Promise<void> | undefined): Promise<boolean> {
  try {
    await check;
    return true;
  } catch {
    return false;
  }
}

export interface Submission {
  id: string;
  /** The other ids of the same instruction. Default: listAliases(id). */
  aliases?: string[];
  action: Action;
  /** Whether the SDK has just created the id, so that it cannot have been signed before. */
  isNewId: boolean;
  /** Whether the id is one of a sequence, which an overload should not use up. */
  isSlotId?: boolean;
  /** Whether a transfer under a grant also ends it. */
  isFinal?: boolean;
  /** The last epoch that may execute the request. A later one cancels its id. */
  epoch?: number;
  /** Called only if the id is unused, before the request leaves. If it throws, nothing is sent. */
  onSigned?(signed: SignedRequest): unknown;
  /** Checks what only an unused id must satisfy, before the signature. It must have no effect. */
  onUnused?(): Promise<void>;
  /** Whether the caller decides only after signing to send the request. onSigned implies it. */
  mayStayUnsent?: boolean;
  /** Ends the call with the status unknown when a node answers with one of these. */
  endingCodes?: ProblemCode[];
}

export class RequestSender {
  readonly #signer: RequestSigner;
  readonly #address: string;
  readonly #ledger: number;
  readonly #publicKey: string;
  readonly #canCancel: boolean;
  /** A lookup throws for a replaced key, whereas a submission stays unknown however often it repeats. */
  #wasUnauthorized = false;

  /** With grantId, every request is signed under that grant. */
  constructor(
    private readonly client: NetworkClient,
    private readonly outcomes: OutcomeReader,
    key: WalletKey,
    private readonly grantId?: string,
    private readonly replacedKey?: string,
  ) {
    this.#signer = new RequestSigner(key.seed, client.network.networkId);
    this.#address = getKeyAddress(key);
    this.#ledger = key.ledger;
    this.#publicKey = getPublicKey(key);
    this.#canCancel = key.role !== "recovery";
  }

  /** Returns the id's saved outcome, or else a new signature for it. */
  async signIfUnused(
    submission: Submission,
    signal: AbortSignal,
  ): Promise<SignedRequest | Answer_Outcome> {
    const request = await this.#createIfUnused(submission, signal);
    if ("proof" in request) return request;
    return submission.mayStayUnsent || submission.onSigned
      ? this.#signer.signAlone(request)
      : this.#signer.signRequest(request);
  }

  /**
   * Returns the id's saved outcome, or else a request with its latest expiry. An earlier signature that is
   * saved after this check is still remembered when the new one expires, so only one can apply.
   * With allowsNonce, the request may have a nonce instead of that check, and its id may be used.
   */
  async #createIfUnused(
    submission: Submission,
    signal: AbortSignal,
    allowsNonce = false,
  ): Promise<Request | Answer_Outcome> {
    const { id, action, isNewId, isFinal, epoch = 0, mayStayUnsent, onUnused } = submission;
    const { aliases = listAliases(id) } = submission;
    const { lagDetector } = this.client;
    const estimateExpiry = () => this.#estimateExpiry(signal);
    // Invalid fields must fail before any wait.
    const fields = normalizeRecord("Request", {
      ...this.#createContent(id, action, isFinal),
      ...((epoch > 0 || aliases.length > 0) && { precondition: { epoch, unusedIds: aliases } }),
      expiry: 0n,
    });
    let expiry = await lagDetector.limitExpiry(this.#ledger, await estimateExpiry(), signal);
    const ledgerHeight = lagDetector.getLedgerHeight(this.#ledger);
    const isOfflineSignature = mayStayUnsent && ledgerHeight === 0n;
    const isAdmitted = ledgerHeight >= expiry - MAX_EXPIRY_BLOCKS;
    // After a failed check, the lookup decides between its error and a repeat.
    if (allowsNonce && isAdmitted && (await isSuccessful(onUnused?.())))
      return { ...fields, expiry, nonce: v4() };
    if (!isAdmitted && !isOfflineSignature) {
      const waitForLedger = (signal: AbortSignal) =>
        lagDetector.waitForAdmittedExpiry(this.#ledger, estimateExpiry, signal);
      // If the lookup ends first, the id has an outcome, or the members have reached that height.
      expiry = isNewId
        ? await waitForLedger(signal)
        : await runWithTimeout(Number.POSITIVE_INFINITY, signal, (signal) =>
            Promise.race([
              this.outcomes.findOutcome(id, expiry - MAX_EXPIRY_BLOCKS, signal).then(() => expiry),
              waitForLedger(signal),
            ]),
          );
    }
    const request = { ...fields, expiry };
    const outcome = isNewId
      ? undefined
      : await findEquivalentOutcome(
          this.outcomes,
          { id, aliases },
          expiry - MAX_EXPIRY_BLOCKS,
          signal,
        );
    if (outcome) return outcome;
    if (onUnused) await onUnused();
    return request;
  }

  #createContent(id: string, action: Action, isFinal = false): Omit<Request, "expiry"> {
    const { grantId, replacedKey } = this;
    const grant = grantId && { grantId, isFinal, ...(replacedKey && { replacedKey }) };
    const nonce = isFinal && { nonce: FINAL_NONCE };
    return { wallet: this.#address, id, action, ...(grant && { grant, ...nonce }) };
  }

  async #estimateExpiry(signal: AbortSignal): Promise<bigint> {
    const { clock } = this.client.chain;
    if (clock.estimateHeight(this.#ledger) === undefined) {
      const options = { signal, timeoutMs: Number.POSITIVE_INFINITY };
      await this.client.refreshHeight(this.#ledger, options);
    }
    return (clock.estimateHeight(this.#ledger) ?? clock.getHeight(this.#ledger)) + EXPIRY_BLOCKS;
  }

  /** Throws only if nothing that this call has sent can apply, or on a conflict. */
  async submitOnce(submission: Submission, signal: AbortSignal): Promise<RequestResult> {
    const { id, action, isNewId, onSigned } = submission;
    // The members refuse the repeat of an id. onSigned must get no request for a used one.
    // A repair repeats a withdrawal without its nonce.
    const allowsNonce =
      !isNewId &&
      !onSigned &&
      !this.#wasUnauthorized &&
      id[14] === "7" &&
      listAliases(id).length === 0 &&
      action.kind !== "withdraw";
    const isPayment = listRecipients(action).length > 0;
    const deadline = new PaymentDeadline(this.client.network.blockIntervalMs);
    let request: Request | Answer_Outcome;
    try {
      const createRequest = (signal: AbortSignal) =>
        this.#createIfUnused(submission, signal, allowsNonce);
      const history = this.client.dispatcher.getLookupHistory(this.#ledger);
      request = await (isPayment && !isNewId && !allowsNonce
        ? deadline.limitLookup(createRequest, history, signal)
        : createRequest(signal));
    } catch (cause) {
      // An earlier call may have sent the id.
      if (!isNewId && signal.aborted) return { id, status: "unknown", cause };
      throw cause;
    }
    if ("proof" in request) return this.resumeRequest({ id, action }, request, signal);
    const latest = onSigned && (await this.#signer.signAlone(request));
    if (latest) await onSigned(latest);
    const ledgerHeight = this.client.lagDetector.getLedgerHeight(this.#ledger);
    // Several signatures are safe only once the ledger admits the latest one.
    if (isPayment && ledgerHeight >= request.expiry - MAX_EXPIRY_BLOCKS)
      return this.#sendPayment(request, submission, deadline, signal);
    const signed = latest ?? (await this.#signer.signRequest(request));
    return this.#sendUntilFinal(signed, signal, submission.endingCodes, request.nonce);
  }

  /** Sends signatures that expire before request does, until one decides the payment. */
  async #sendPayment(
    request: Request,
    submission: Submission,
    deadline: PaymentDeadline,
    signal: AbortSignal,
  ): Promise<RequestResult> {
    const { endingCodes = [] } = submission;
    try {
      for (let expiry = -1n; ; ) {
        const { clock } = this.client.chain;
        const height = clock.estimateHeight(this.#ledger) ?? clock.getHeight(this.#ledger);
        expiry = deadline.chooseExpiry(height, expiry + 1n, request.expiry);
        const signed = await this.#signer.signRequest({ ...request, expiry });
        if (expiry === request.expiry)
          return await this.#sendUntilFinal(signed, signal, endingCodes, request.nonce, deadline);
        try {
          const outcome = await this.#submitUntilExpired(
            signed,
            signal,
            endingCodes,
            deadline,
            true,
          );
          return outcome
            ? await this.#finishRequest(request, outcome, signal, request.nonce)
            : await this.#failOverloaded(request, submission, deadline, signal);
        } catch (cause) {
          if (cause !== SIGNATURE_EXPIRED) throw cause;
        }
      }
    } catch (cause) {
      if (cause instanceof ConflictError || cause instanceof OverloadedError) throw cause;
      const latest = await this.#signer.signAlone(request);
      return { id: request.id, status: "unknown", request: latest, cause };
    }
  }

  /** Ends a payment whose signatures have all expired under overload. */
  async #failOverloaded(
    request: Request,
    { isNewId, isSlotId, onSigned }: Submission,
    deadline: PaymentDeadline,
    signal: AbortSignal,
  ): Promise<RequestResult> {
    if (isNewId && !onSigned) return { id: request.id, status: "expired" };
    if (isSlotId && !onSigned) throw new OverloadedError();
    // A cancellation costs its ledger as much as a payment. Only onSigned's signature needs one.
    const timeoutMs = onSigned ? Number.POSITIVE_INFINITY : deadline.cancellationTimeoutMs;
    const outcome = await runWithTimeout(timeoutMs, signal, (cancellationSignal) =>
      this.#cancelRequest(request, cancellationSignal).catch((cause) => {
        throw cancellationSignal.aborted && !signal.aborted ? new OverloadedError() : cause;
      }),
    );
    const result = await this.#finishRequest(request, outcome, signal);
    if (isSlotId && result.status === "expired") throw new OverloadedError();
    return result;
  }

  /**
   * Signs the action until the id has an outcome, and returns that, whatever its content. Awaits
   * beforeSubmission before each signature leaves.
   */
  async commitAction(
    id: string,
    action: Action,
    endingCodes: ProblemCode[],
    signal: AbortSignal,
    beforeSubmission?: () => Promise<void>,
    epoch?: number,
    aliases?: string[],
  ): Promise<Answer_Outcome> {
    const submission = { id, aliases, action, isNewId: false, epoch, onSigned: beforeSubmission };
    while (true) {
      const next = await this.signIfUnused(submission, signal);
      if ("proof" in next) return next;
      await beforeSubmission?.();
      const outcome = await this.#submitUntilExpired(next, signal, endingCodes);
      if (outcome) return outcome;
    }
  }

  /** Follows a saved outcome to its final status. Throws ConflictError if its content differs. */
  async resumeRequest(
    { id, action }: Pick<Request, "id" | "action">,
    outcome: Answer_Outcome,
    signal: AbortSignal,
  ): Promise<RequestResult> {
    try {
      const content = this.#createContent(id, action);
      return { ...(await this.#completeRequest(content, outcome, signal)), isRepeat: true };
    } catch (cause) {
      if (cause instanceof ConflictError) throw cause;
      return { id, status: "unknown", cause };
    }
  }

  async #completeRequest(
    request: Omit<Request, "expiry">,
    own: Answer_Outcome,
    signal: AbortSignal,
  ) {
    const [id, outcome] = await resolveOutcome(this.outcomes, request.id, own, signal);
    checkContent({ ...request, id }, outcome);
    return this.outcomes.completeOutcome(id, outcome, signal);
  }

  /** A transfer with terms is completed only if it has paid its payment request. */
  async sendSigned(signed: SignedRequest, signal: AbortSignal): Promise<RequestResult> {
    const { id, action } = signed.request;
    const result = await this.#sendUntilFinal(signed, signal);
    if (action.kind !== "transfer" || !action.terms) return result;
    const requestId = computePaidRequestId(action, action.terms);
    return { ...(await this.outcomes.confirmAttempt(requestId, result, signal)), id };
  }

  /** After the first byte is sent, a timeout or an abort leaves the result open and is no error. */
  async #sendUntilFinal(
    signed: SignedRequest,
    signal: AbortSignal,
    endingCodes: ProblemCode[] = [],
    ownNonce?: string,
    deadline?: PaymentDeadline,
  ): Promise<RequestResult> {
    const { request } = signed;
    const { id, action } = request;
    try {
      const outcome = await this.#submitUntilExpired(signed, signal, endingCodes, deadline);
      if (outcome) return await this.#finishRequest(request, outcome, signal, ownNonce);
      if (!this.#canCancel || action.kind === "open") return { id, status: "expired" };
      return await this.#finishRequest(request, await this.#cancelRequest(request, signal), signal);
    } catch (cause) {
      if (cause instanceof ConflictError) throw cause;
      return { id, status: "unknown", request: signed, cause };
    }
  }

  /** An outcome without ownNonce, if that is given, is a repeat. */
  #finishRequest(
    request: Request,
    outcome: Answer_Outcome,
    signal: AbortSignal,
    ownNonce?: string,
  ): Promise<RequestResult> {
    return ownNonce && !hasRequestNonce(outcome.proof, ownNonce)
      ? this.resumeRequest(request, outcome, signal)
      : this.#completeRequest(request, outcome, signal);
  }

  /** A saved cancellation makes expired final, also for a repeat from another machine. */
  async #cancelRequest(request: Request, signal: AbortSignal): Promise<Answer_Outcome> {
    await this.#refuseUsedRows(request.action, signal);
    const aliases = request.precondition?.unusedIds;
    return this.commitAction(request.id, { kind: "cancel" }, [], signal, undefined, 0, aliases);
  }

  /** A repair repeats rows without their request's outcome, which has then not merely expired. */
  async #refuseUsedRows(action: Action, signal: AbortSignal): Promise<void> {
    if (action.kind !== "multi_transfer") return;
    const { chainHeight } = await this.outcomes.readWallet(signal);
    const rowIds = action.rows.map(({ id }) => id);
    const [usedId] = (await this.outcomes.findOutcomes(rowIds, chainHeight, signal)).keys();
    if (usedId !== undefined)
      throw new ConflictError(
        `row id=${usedId} is used, and may have paid: check it with getStatus`,
      );
  }

  /**
   * Returns undefined once the members prove that the request expired without effect, or refuse
   * the former key that signed it. The caller then commits another request under its id.
   * With isEarly, throws SIGNATURE_EXPIRED instead of starting that proof before deadline is missed.
   */
  async #submitUntilExpired(
    signed: SignedRequest,
    parent: AbortSignal,
    endingCodes: ProblemCode[],
    deadline?: PaymentDeadline,
    isEarly = false,
  ): Promise<Answer_Outcome | undefined> {
    const { id, expiry, action, nonce } = signed.request;
    const { chain, dispatcher, lagDetector } = this.client;
    const isCounterparty = (ledger: number) =>
      listRecipients(action).some((recipient) => parseAddress(recipient).ledger === ledger);
    const needsRenewal = () => isEarly && !deadline?.isMissed();
    const waitForExpiry = async (signal: AbortSignal) => {
      if (needsRenewal()) throw SIGNATURE_EXPIRED;
      return this.outcomes.findOutcome(id, { minChainHeight: expiry + 1n, isCounterparty }, signal);
    };
    await dispatcher.waitForRoute(this.#ledger, parent);
    if (lagDetector.getLedgerHeight(this.#ledger) > expiry) return waitForExpiry(parent);
    const specification = this.outcomes.specifyOutcomeCall({ kind: "submit", request: signed }, id);
    return runWithTimeout(Number.POSITIVE_INFINITY, parent, (signal) => {
      return new Promise((resolve, reject) => {
        if (nonce) {
          const lookUpOutcome = async () => {
            const outcome = await this.outcomes.findOutcome(id, 0n, signal).catch(() => undefined);
            if (outcome) resolve(outcome);
          };
          const timer = setTimeout(lookUpOutcome, LOOKUP_DELAY_MS);
          addAbortCallback(signal, () => clearTimeout(timer));
        }
        let isCheckStarted = false;
        const startExpiryCheck = () => {
          if (!isCheckStarted || needsRenewal()) waitForExpiry(signal).then(resolve, reject);
          isCheckStarted = true;
        };
        const onFailure = (error: unknown) => {
          if (hasProblemCode(error, ...endingCodes)) reject(error);
          if (hasProblemCode(error, "expired") || chain.clock.getHeight(this.#ledger) > expiry)
            startExpiryCheck();
        };
        const handleUnauthorized = () => {
          this.#wasUnauthorized = true;
          const signer = signed.signer ?? parseAddress(this.#address).key;
          if (signer !== this.#publicKey && this.#canCancel && action.kind !== "open")
            resolve(undefined);
          // The check fails if this key has no access.
          else startExpiryCheck();
        };
        dispatcher
          .sendUntilVerified(
            { ...specification, finalCodes: ["unauthorized"], onFailure, observer: deadline },
            signal,
          )
          .then(resolve, (error) =>
            hasProblemCode(error, "unauthorized") ? handleUnauthorized() : reject(error),
          );
      });
    });
  }
}
