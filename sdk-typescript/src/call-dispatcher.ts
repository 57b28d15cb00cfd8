// Retries, follows takeovers and escalates (docs/client.md, "Sending a call").
import type { ChainClient } from "./chain-client.js";
import {
  FormatError,
  hasProblemCode,
  ProblemError,
  requireProof,
  TimeoutError,
  VerificationError,
} from "./errors.js";
import type { HttpTransport } from "./http.js";
import { formatJson, parseJson } from "./json.js";
import type { Answer, Call, ChainFact_Route } from "./schema.generated.js";
import { runWithTimeout, waitForDelay } from "./timeouts.js";

const INITIAL_BACKOFF_MS = 10;

export interface CallSpecification<Kind extends Answer["kind"]> {
  ledger: number;
  call: Call;
  answerKind: Kind;
  verifyAnswer(answer: Extract<Answer, { kind: Kind }>): Promise<void>;
  /** Ends the call with not_found once a majority of the current members answers so. */
  acceptsNotFound?: boolean;
  onFailure?(error: unknown): void;
}

interface Target {
  epoch: number;
  operator: number;
  escalate: boolean;
}

interface AttemptState {
  /** Infinity while an attempt is in flight. */
  nextAttemptAtMs: number;
  backoffMs: number;
  isNotFound?: boolean;
}

function formatTarget({ epoch, operator, escalate }: Target): string {
  return `${epoch}/${operator}/${escalate}`;
}

function listTargets(
  route: ChainFact_Route,
  call: Call,
  hasFailed: boolean,
  isEscalated: boolean,
): Target[] {
  return route.epochs.flatMap(({ epoch, operator, members, state }) => {
    const targets: Target[] = [];
    if (hasFailed || epoch === route.ledger.currentEpoch)
      targets.push({ epoch, operator, escalate: false });
    if (isEscalated && !(call.kind === "read" && state === "frozen")) {
      targets.push(...members.map((seat) => ({ epoch, operator: seat.operator, escalate: true })));
    }
    return targets;
  });
}

export class CallDispatcher {
  /** By ledger. The backoff grows with it, so that an outage does not multiply the load. */
  readonly #callCounts = new Map<number, number>();

  constructor(
    private readonly chain: ChainClient,
    private readonly transport: HttpTransport,
    private readonly blockIntervalMs: number,
  ) {}

  /** Makes one attempt, by default at the current operator. */
  async sendOnce<Kind extends Answer["kind"]>(
    specification: CallSpecification<Kind>,
    signal: AbortSignal,
    target?: Target,
  ): Promise<Extract<Answer, { kind: Kind }>> {
    const { ledger, call, answerKind } = specification;
    const route = this.chain.getCachedRoute(ledger) ?? (await this.chain.fetchRoute(ledger));
    const operator = (
      target ?? route.epochs.find(({ epoch }) => epoch === route.ledger.currentEpoch)
    )?.operator;
    const node = route.operators.find(({ id }) => id === operator);
    if (!node)
      throw new ProblemError("unavailable", `route of ledger=${ledger} lacks operator=${operator}`);
    const body = formatJson("Batch", {
      calls: [{ ledger, escalate: target?.escalate ?? false, call }],
    });
    const { index, answer } = parseJson(
      "Batch.Item",
      await this.transport.fetchText(`${node.apiUrl}/v1/batch`, body, signal),
    );
    if (answer.kind === "problem") throw new ProblemError(answer.code, answer.detail);
    requireProof(
      index === 0 && answer.kind === answerKind,
      `answer has index=${index} kind=${answer.kind}, expected 0 and ${answerKind}`,
    );
    await specification.verifyAnswer(answer as Extract<Answer, { kind: Kind }>);
    return answer as Extract<Answer, { kind: Kind }>;
  }

  /** Resends the same call until an answer verifies or `signal` aborts. */
  async sendUntilVerified<Kind extends Answer["kind"]>(
    specification: CallSpecification<Kind>,
    signal: AbortSignal,
  ): Promise<Extract<Answer, { kind: Kind }>> {
    const { ledger } = specification;
    this.#callCounts.set(ledger, (this.#callCounts.get(ledger) ?? 0) + 1);
    try {
      return await runWithTimeout(Number.POSITIVE_INFINITY, signal, (callSignal) =>
        this.#runAttempts(specification, callSignal),
      );
    } finally {
      this.#callCounts.set(ledger, (this.#callCounts.get(ledger) ?? 1) - 1);
    }
  }

  async #runAttempts<Kind extends Answer["kind"]>(
    specification: CallSpecification<Kind>,
    signal: AbortSignal,
  ): Promise<Extract<Answer, { kind: Kind }>> {
    const { chain, blockIntervalMs } = this;
    const { ledger, call } = specification;
    const startedAtMs = performance.now();
    const attempts = new Map<string, AttemptState>();
    let escalationDelayMs = blockIntervalMs / 5;
    let lastFailure: unknown;
    let answer: Extract<Answer, { kind: Kind }> | undefined;
    let wakeUp = new AbortController();
    signal.addEventListener("abort", () => wakeUp.abort());

    const recordFailure = (error: unknown, target: Target, state: AttemptState) => {
      if (signal.aborted) return;
      lastFailure = error;
      state.isNotFound = hasProblemCode(error, "not_found");
      if (
        error instanceof VerificationError ||
        error instanceof FormatError ||
        (state.isNotFound && specification.acceptsNotFound)
      ) {
        escalationDelayMs = 0;
      } else if (escalationDelayMs > 0 && !target.escalate) {
        escalationDelayMs = hasProblemCode(error, "overloaded", "destination_unavailable")
          ? blockIntervalMs
          : blockIntervalMs / 5;
      }
      const callCount = this.#callCounts.get(ledger) ?? 1;
      const maxBackoffMs = Math.max(chain.pollIntervalMs, Math.min(callCount, blockIntervalMs) / 2);
      state.backoffMs = target.escalate
        ? blockIntervalMs
        : Math.min(maxBackoffMs, Math.max(state.backoffMs * 2, INITIAL_BACKOFF_MS, callCount / 50));
      // Retry-After is capped because a censoring operator controls it.
      const retryAfterMs =
        error instanceof ProblemError ? Math.min(error.retryAfterMs, blockIntervalMs / 2) : 0;
      state.nextAttemptAtMs =
        performance.now() + Math.max(retryAfterMs, (state.backoffMs * (1 + Math.random())) / 2);
      specification.onFailure?.(error);
    };

    while (!answer && !signal.aborted) {
      wakeUp = new AbortController();
      const nowMs = performance.now();
      const isEscalated = nowMs - startedAtMs >= escalationDelayMs;
      const hasFailed = lastFailure !== undefined || isEscalated;
      const route = chain.getCachedRoute(
        ledger,
        hasFailed ? chain.pollIntervalMs : blockIntervalMs,
      );
      let wakeUpAtMs = nowMs + chain.pollIntervalMs;
      if (route) {
        if (specification.acceptsNotFound) checkNotFoundMajority(route, attempts);
        for (const target of listTargets(route, call, hasFailed, isEscalated)) {
          const state = attempts.get(formatTarget(target)) ?? {
            nextAttemptAtMs: nowMs,
            backoffMs: 0,
          };
          attempts.set(formatTarget(target), state);
          if (state.nextAttemptAtMs <= nowMs) {
            state.nextAttemptAtMs = Number.POSITIVE_INFINITY;
            this.sendOnce(specification, signal, target)
              .then(
                (verifiedAnswer) => {
                  answer ??= verifiedAnswer;
                },
                (error) => recordFailure(error, target, state),
              )
              .finally(() => wakeUp.abort());
          }
          wakeUpAtMs = Math.min(wakeUpAtMs, state.nextAttemptAtMs);
        }
      } else if (
        hasProblemCode(lastFailure, "not_found") ||
        lastFailure instanceof VerificationError
      ) {
        // The chain has no such ledger, or the descriptor belongs to another network.
        throw lastFailure;
      } else {
        chain.fetchRoute(ledger).then(
          () => wakeUp.abort(),
          (error) => {
            lastFailure = error;
          },
        );
      }
      await waitForDelay(wakeUpAtMs - nowMs, wakeUp.signal);
    }
    if (answer) return answer;
    if (signal.reason instanceof TimeoutError) signal.reason.cause ??= lastFailure;
    throw signal.reason;
  }
}

function checkNotFoundMajority(route: ChainFact_Route, attempts: Map<string, AttemptState>): void {
  const { currentEpoch: epoch, id } = route.ledger;
  const members = route.epochs.find((record) => record.epoch === epoch)?.members ?? [];
  const notFoundCount = members.filter(
    ({ operator }) => attempts.get(formatTarget({ epoch, operator, escalate: true }))?.isNotFound,
  ).length;
  if (notFoundCount > members.length / 2) {
    throw new ProblemError("not_found", `wallet is not open on ledger=${id}`);
  }
}
