import { hasProblemCode, ProblemError, requireProof, TimeoutError } from "./errors.js";
import { hashVariant } from "./hashing.js";
import type { LedgerRouter } from "./ledger-router.js";
import { getOverloadPeriodMs } from "./lookup-history.js";
import { showsFullCapacity } from "./payment-deadline.js";
import type { Answer, Call, Credential, EpochRecord, Seat, Statement } from "./schema.generated.js";
import { isValidSignature } from "./signatures.js";
import { addAbortCallback, waitForDelay } from "./timeouts.js";

export type PollSpecification = {
  ledger: number;
  /** Returns the call for what is still undecided. */
  createCall(member: number): Call;
  getCredential?(node: number): Credential;
} & (
  | {
      /** Receives each statement that a member of the current epoch has signed. */
      onStatement(statement: Statement, member: number, epoch: EpochRecord): void;
      onFailure?(error: unknown): void;
    }
  | {
      /** For a call without a signed answer. It is escalated, so that a member does not redirect it. */
      onResult(result: Answer | Error, member: number, epoch: EpochRecord): void;
    }
);

/** The members of one epoch that have stated one fact. A majority of them includes an honest one. */
export class MemberTally {
  readonly #membersByEpoch = new Map<number, Set<number>>();

  /** Returns whether a majority of the epoch's members has now been added. */
  addMember(member: number, { epoch, members }: EpochRecord): boolean {
    const addedMembers = (this.#membersByEpoch.get(epoch) ?? new Set()).add(member);
    this.#membersByEpoch.set(epoch, addedMembers);
    return addedMembers.size > members.length / 2;
  }
}

/**
 * Asks every current member, again and again, and throws the reason once
 * `signal` aborts. It throws unauthorized once a majority answers so.
 */
export async function pollMembers(
  specification: PollSpecification,
  router: LedgerRouter,
  signal: AbortSignal,
): Promise<never> {
  const { ledger, getCredential } = specification;
  const escalate = "onResult" in specification;
  const { chain } = router;
  const { networkId, blockIntervalMs } = chain.network;
  // A longer interval between refusals would count as an outage.
  const maxDelayMs = Math.min(blockIntervalMs / 2, getOverloadPeriodMs(blockIntervalMs) / 4);
  const cancelFunctionsByMember = new Map<number, () => void>();
  const unauthorizedMembers = new MemberTally();
  const overloadedMembers = new MemberTally();
  const stopPolling = new AbortController();
  const removeAbortCallback = addAbortCallback(signal, () => stopPolling.abort(signal.reason));
  let lastFailure: unknown;

  async function handleResult(result: Answer | Error, seat: Seat, epoch: EpochRecord) {
    cancelFunctionsByMember.delete(seat.operator);
    if ("onResult" in specification) return specification.onResult(result, seat.operator, epoch);
    try {
      if (result instanceof Error) throw result;
      requireProof(
        result.kind === "signed_statement" &&
          (await isValidSignature(
            seat.key,
            networkId,
            hashVariant("Statement", result.statement),
            result.signature.signature,
          )),
        `answer is not a statement signed by member=${seat.operator}`,
      );
      specification.onStatement(result.statement, seat.operator, epoch);
    } catch (error) {
      lastFailure = error;
      specification.onFailure?.(error);
      if (showsFullCapacity(error) && overloadedMembers.addMember(seat.operator, epoch))
        router.lookupHistory.recordRefusal();
      if (hasProblemCode(error, "expiry_too_far")) router.onCredentialRefused();
      if (
        hasProblemCode(error, "unauthorized") &&
        unauthorizedMembers.addMember(seat.operator, epoch)
      )
        stopPolling.abort(
          new ProblemError("unauthorized", `key has no access on ledger=${ledger}`),
        );
    }
  }

  try {
    signal.throwIfAborted();
    for (let roundIndex = 0; !stopPolling.signal.aborted; roundIndex++) {
      const route = await router.waitForRoute(
        stopPolling.signal,
        roundIndex > 0 ? chain.pollIntervalMs : undefined,
      );
      const epoch = route.epochs.find((record) => record.epoch === route.ledger.currentEpoch);
      for (const seat of epoch?.members ?? []) {
        const sender = router.nodes.get(seat.operator);
        if (!epoch || !sender || cancelFunctionsByMember.has(seat.operator)) continue;
        const call = specification.createCall(seat.operator);
        const credential = getCredential?.(seat.operator);
        cancelFunctionsByMember.set(
          seat.operator,
          sender.sendCall({ ledger, escalate, call, credential }, (result) =>
            handleResult(result, seat, epoch),
          ),
        );
      }
      const delayMs = Math.min(maxDelayMs, 100 * 2 ** roundIndex);
      await waitForDelay(delayMs, stopPolling.signal);
    }
  } finally {
    removeAbortCallback();
    for (const cancelCall of cancelFunctionsByMember.values()) cancelCall();
  }
  const { reason } = stopPolling.signal;
  if (reason instanceof TimeoutError) reason.cause ??= lastFailure;
  throw reason;
}
