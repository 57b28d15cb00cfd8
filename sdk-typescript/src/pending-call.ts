// Retries, follows the leader and escalates (docs/client-calls.md).
import { parseAddress } from "./address.js";
import {
  FormatError,
  hasProblemCode,
  ProblemError,
  TimeoutError,
  VerificationError,
} from "./errors.js";
import type { LedgerRouter } from "./ledger-router.js";
import { listOpenEpochs } from "./route-updates.js";
import type { Answer, Call, ChainFact_Route, Credential, ProblemCode } from "./schema.generated.js";
import { addAbortCallback } from "./timeouts.js";

const INITIAL_BACKOFF_MS = 10;
/** While the leader is in doubt. It bounds the delay that polling adds to a failover. */
const ROUTING_RETRY_MS = 150;
/** A watch is silent while the wallet is idle, so it probes rarely. */
const WATCH_PROBE_INTERVAL_MS = 1000;
/** Enough to leave a dead leader, and to follow another participant's redirect. */
const IMMEDIATE_RETRY_COUNT = 2;

export type AnswerOf<Kind extends Answer["kind"]> = Extract<Answer, { kind: Kind }>;

/** Follows the calls for the successive signatures of one payment. */
export interface CallObserver {
  /** Returns when the first of them started, which times the escalation of each. */
  recordStart(): number;
  recordEscalation(memberCount: number): void;
  /** `member` is present for an escalated attempt. */
  recordFailure(error: unknown, member?: number): void;
}

export interface CallSpecification<Kind extends Answer["kind"]> {
  ledger: number;
  call: Call;
  answerKind: Kind;
  verifyAnswer(answer: AnswerOf<Kind>): Promise<unknown>;
  getCredential?(node: number): Credential;
  /** The problems that end the call once a majority of the current members answers with one. */
  finalCodes?: ProblemCode[];
  onFailure?(error: unknown): void;
  observer?: CallObserver;
}

async function verifyAnswer<Kind extends Answer["kind"]>(
  specification: CallSpecification<Kind>,
  result: Answer | Error,
): Promise<AnswerOf<Kind>> {
  if (result instanceof Error) throw result;
  if (result.kind !== specification.answerKind) {
    throw new VerificationError(
      `answer has kind=${result.kind}, expected ${specification.answerKind}`,
    );
  }
  await specification.verifyAnswer(result as AnswerOf<Kind>);
  return result as AnswerOf<Kind>;
}

function needsCommit(call: Call): boolean {
  return call.kind === "read"
    ? call.nonce !== undefined
    : ["submit", "get_credit"].includes(call.kind);
}

function findDestination(call: Call): number | undefined {
  const action = call.kind === "submit" ? call.request.request.action : undefined;
  return action?.kind === "transfer" ? parseAddress(action.recipient).ledger : undefined;
}

/** Tells the tracker what a failed attempt reveals. Returns whether it concerned the routing. */
function recordRoutingFailure(router: LedgerRouter, participant: number, error: unknown): boolean {
  if (error instanceof ProblemError && !hasProblemCode(error, "not_operator", "unavailable"))
    return false;
  const leader = router.findParticipant(
    hasProblemCode(error, "not_operator") ? error.operatorUrl : undefined,
  );
  if (leader === undefined || leader === participant) router.tracker.recordFailure(participant);
  else router.tracker.recordRedirect(participant, leader);
  return true;
}

/** One call, resent until an answer verifies. Each node has at most one direct attempt of it open. */
export class PendingCall<Kind extends Answer["kind"]> {
  readonly result: Promise<AnswerOf<Kind>>;
  #resolve!: (answer: AnswerOf<Kind>) => void;
  #reject!: (error: unknown) => void;
  readonly #startedAtMs: number;
  /** The cancel functions of the open attempts, by participant. */
  readonly #directAttempts = new Map<number, () => void>();
  readonly #escalatedAttempts = new Map<number, () => void>();
  readonly #escalationRetryAtMs = new Map<number, number>();
  readonly #escalationFailures = new Map<number, unknown>();
  readonly #removeAbortCallback: () => void;
  #removeDeferral?: () => void;
  #timer?: ReturnType<typeof setTimeout>;
  #isFinished = false;
  #isEscalated = false;
  #lastFailure: unknown;
  #failureCount = 0;
  #retryAtMs = 0;
  #probeAtMs = Number.POSITIVE_INFINITY;
  #escalationDelayMs: number;

  constructor(
    private readonly specification: CallSpecification<Kind>,
    private readonly router: LedgerRouter,
    signal: AbortSignal,
  ) {
    this.result = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
    this.#startedAtMs = specification.observer?.recordStart() ?? performance.now();
    const { blockIntervalMs } = router.chain.network;
    this.#escalationDelayMs = Math.max(
      blockIntervalMs / 5,
      Math.min(blockIntervalMs, 4 * router.tracker.latencyMs),
    );
    this.#removeAbortCallback = addAbortCallback(signal, () => {
      if (signal.reason instanceof TimeoutError) signal.reason.cause ??= this.#lastFailure;
      this.#failCall(signal.reason);
    });
    router.tracker.listeners.add(this.#handleLeaderChange);
    this.#advanceCall();
  }

  readonly #handleLeaderChange = (isConfirmed: boolean) => {
    if (isConfirmed && !hasProblemCode(this.#lastFailure, "overloaded")) this.#retryAtMs = 0;
    // The attempt that caused the change must first be recorded as finished.
    queueMicrotask(() => this.#advanceCall());
  };

  readonly #endBackoff = () => {
    this.#retryAtMs = 0;
    this.#advanceCall();
  };

  #advanceCall(): void {
    if (this.#isFinished) return;
    const { router } = this;
    const { tracker, chain } = router;
    const nowMs = performance.now();
    const { call } = this.specification;
    const isWatch = call.kind === "watch" || (call.kind === "get_feed_page" && call.waits);
    const escalateAtMs = isWatch
      ? Number.POSITIVE_INFINITY
      : this.#startedAtMs + this.#escalationDelayMs;
    const isTroubled = this.#failureCount > 0 || nowMs >= escalateAtMs;
    const route = router.findRoute(isTroubled ? chain.pollIntervalMs : undefined);
    const wakeUpTimesMs = [escalateAtMs, nowMs + chain.pollIntervalMs];
    if (!route || tracker.leader === undefined) {
      this.#lastFailure = new Error(
        `ledger=${router.ledger} has no participant with an allowed api_url`,
      );
    } else {
      if (nowMs >= this.#retryAtMs && !this.#directAttempts.has(tracker.leader)) {
        this.#startAttempt(tracker.leader, false);
        this.#probeAtMs = nowMs + (isWatch ? WATCH_PROBE_INTERVAL_MS : tracker.probeDelayMs);
      } else if (nowMs >= this.#probeAtMs && this.#directAttempts.has(tracker.leader)) {
        const participant = tracker.takeProbeTarget((id) => !this.#directAttempts.has(id));
        if (participant !== undefined) this.#startAttempt(participant, false);
        this.#probeAtMs = nowMs + (isWatch ? WATCH_PROBE_INTERVAL_MS : ROUTING_RETRY_MS);
      }
      wakeUpTimesMs.push(this.#retryAtMs, this.#probeAtMs);
      if (nowMs >= escalateAtMs) this.#escalateCall(route, nowMs);
    }
    clearTimeout(this.#timer);
    const wakeUpAtMs = Math.min(...wakeUpTimesMs.filter((timeMs) => timeMs > nowMs));
    this.#timer = setTimeout(() => this.#advanceCall(), Math.ceil(wakeUpAtMs - nowMs));
  }

  #escalateCall(route: ChainFact_Route, nowMs: number): void {
    const { kind } = this.specification.call;
    this.#isEscalated ||= this.router.acquireEscalationSlot(kind);
    if (!this.#isEscalated) return;
    for (const { members, state } of listOpenEpochs(route)) {
      if ((kind === "read" || kind === "get_feed_head") && state === "frozen") continue;
      this.specification.observer?.recordEscalation(members.length);
      for (const { operator } of members) {
        const isDue = nowMs >= (this.#escalationRetryAtMs.get(operator) ?? 0);
        if (isDue && !this.#escalatedAttempts.has(operator)) this.#startAttempt(operator, true);
      }
    }
  }

  #startAttempt(participant: number, escalate: boolean): void {
    const { specification, router } = this;
    const { ledger, call } = specification;
    const attempts = escalate ? this.#escalatedAttempts : this.#directAttempts;
    const sentAtMs = performance.now();
    const handleResult = async (result: Answer | Error) => {
      const latencyMs = needsCommit(call) ? performance.now() - sentAtMs : undefined;
      try {
        const answer = await verifyAnswer(specification, result);
        this.#finishCall();
        if (!escalate) router.tracker.recordAnswer(participant, latencyMs);
        router.deferredTransfers.resumeCalls(findDestination(call));
        this.#resolve(answer);
      } catch (error) {
        if (this.#isFinished) return;
        attempts.delete(participant);
        if (escalate) this.#recordEscalationFailure(participant, error);
        else this.#recordDirectFailure(participant, error);
        if (credential && hasProblemCode(error, "expiry_too_far")) router.onCredentialRefused();
        specification.observer?.recordFailure(error, escalate ? participant : undefined);
        specification.onFailure?.(error);
        this.#advanceCall();
      }
    };
    const sender = router.nodes.get(participant);
    if (!sender) return;
    const credential = specification.getCredential?.(participant);
    attempts.set(
      participant,
      sender.sendCall({ ledger, escalate, call, credential }, handleResult),
    );
  }

  #recordDirectFailure(participant: number, error: unknown): void {
    const { router } = this;
    const { tracker, chain } = router;
    const { blockIntervalMs } = chain.network;
    const isInvalid = error instanceof VerificationError || error instanceof FormatError;
    const isRefusal = hasProblemCode(error, "overloaded", "destination_unavailable", "rationed");
    if (isInvalid || hasProblemCode(error, ...(this.specification.finalCodes ?? [])))
      this.#escalationDelayMs = 0;
    else if (isRefusal && this.#escalationDelayMs > 0) this.#escalationDelayMs = blockIntervalMs;
    if (hasProblemCode(error, "destination_unavailable"))
      this.#removeDeferral = router.deferredTransfers.addCall(
        findDestination(this.specification.call),
        this.#endBackoff,
      );
    // A redirect is the least informative cause of a timeout.
    if (!hasProblemCode(error, "not_operator")) this.#lastFailure = error;
    this.#lastFailure ??= error;
    const isRouting = recordRoutingFailure(router, participant, error);
    // A failed probe delays nothing while the leader's attempt is open.
    if (this.#directAttempts.has(tracker.leader ?? -1)) return;
    this.#failureCount++;
    if (isRouting && this.#failureCount <= IMMEDIATE_RETRY_COUNT) return;
    // The backoff grows with the number of calls, so that an outage does not multiply the load.
    const callCount = tracker.listeners.size;
    const backoffMs = Math.min(
      Math.max(INITIAL_BACKOFF_MS, callCount / 50) * 2 ** (this.#failureCount - 1),
      Math.max(
        isRouting ? ROUTING_RETRY_MS : chain.pollIntervalMs,
        Math.min(callCount, blockIntervalMs) / 2,
      ),
    );
    // Retry-After is capped because a censoring leader controls it.
    const retryAfterMs = isRefusal ? Math.min(error.retryAfterMs, blockIntervalMs / 2) : 0;
    this.#retryAtMs =
      performance.now() + Math.max(retryAfterMs, (backoffMs * (1 + Math.random())) / 2);
  }

  #recordEscalationFailure(member: number, error: unknown): void {
    this.#lastFailure ??= error;
    this.#escalationFailures.set(member, error);
    const delayMs = (this.router.chain.network.blockIntervalMs * (1 + Math.random())) / 2;
    this.#escalationRetryAtMs.set(member, performance.now() + delayMs);
    const route = this.router.findRoute();
    if (!hasProblemCode(error, ...(this.specification.finalCodes ?? [])) || !route) return;
    for (const { epoch, members } of listOpenEpochs(route)) {
      // After a handover that no block has recorded, only the pending epoch can answer not_found.
      if (epoch !== route.ledger.currentEpoch && error.code !== "not_found") continue;
      const agreeingCount = members.filter(({ operator }) =>
        hasProblemCode(this.#escalationFailures.get(operator), error.code),
      ).length;
      if (agreeingCount > members.length / 2) this.#failCall(error);
    }
  }

  #failCall(error: unknown): void {
    this.#finishCall();
    this.#reject(error);
  }

  #finishCall(): void {
    if (this.#isFinished) return;
    this.#isFinished = true;
    clearTimeout(this.#timer);
    this.#removeAbortCallback();
    this.router.tracker.listeners.delete(this.#handleLeaderChange);
    this.#removeDeferral?.();
    if (this.#isEscalated) this.router.releaseEscalationSlot(this.specification.call.kind);
    for (const attempts of [this.#directAttempts, this.#escalatedAttempts])
      for (const cancelAttempt of attempts.values()) cancelAttempt();
  }
}
