import { FormatError, hasProblemCode, ProblemError } from "./errors.js";
import type { HttpTransport } from "./http.js";
import { formatJson, parseJson } from "./json.js";
import type { Answer, LedgerCall } from "./schema.generated.js";

const MAX_BATCH_CALLS = 1024;
/** A character is at most 3 bytes of UTF-8, and a node accepts a body of 1 MiB. */
const MAX_BATCH_CHARACTERS = 300_000;
/** With this many exchanges open, calls wait BUSY_FLUSH_DELAY_MS so that batches grow. */
const BUSY_EXCHANGE_COUNT = 4;
const BUSY_FLUSH_DELAY_MS = 10;
const MIN_SUBMISSION_WINDOW = 64;
const INITIAL_SUBMISSION_WINDOW = 2048;
/** A cancelled call's answer is usually about to arrive, and an abort closes the connection. */
const ABORT_DELAY_MS = 200;

interface QueuedCall {
  json: string;
  isSubmission: boolean;
  /** Absent once the call is settled or cancelled. */
  onSettled?: (result: Answer | Error) => void;
  onCancelled?: () => void;
}

/** Sends the concurrent calls for one node in shared requests to POST /v1/batch. */
export class BatchSender {
  readonly #queue = new Set<QueuedCall>();
  #isFlushScheduled = false;
  /** A proxy may have a lower limit than its node. */
  #maxBatchCharacters = MAX_BATCH_CHARACTERS;
  #exchangeCount = 0;
  #submissionCount = 0;
  /** Limits #submissionCount. It shrinks on overloaded, so that retries do not add to the load. */
  #submissionWindow = INITIAL_SUBMISSION_WINDOW;

  constructor(
    private readonly transport: HttpTransport,
    private readonly apiUrl: string,
  ) {}

  /** Returns a function that cancels the call. A problem is passed to onSettled as ProblemError. */
  sendCall(ledgerCall: LedgerCall, onSettled: (result: Answer | Error) => void): () => void {
    const call: QueuedCall = {
      json: formatJson("LedgerCall", ledgerCall),
      isSubmission: ledgerCall.call.kind === "submit" && !ledgerCall.escalate,
      onSettled,
    };
    this.#queue.add(call);
    this.#scheduleFlush();
    return () => {
      if (!call.onSettled) return;
      call.onSettled = undefined;
      this.#queue.delete(call);
      call.onCancelled?.();
    };
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled || this.#queue.size === 0) return;
    this.#isFlushScheduled = true;
    const flushQueue = () => {
      this.#isFlushScheduled = false;
      for (let calls = this.#takeBatch(); calls.length > 0; calls = this.#takeBatch())
        this.#sendBatch(calls);
    };
    // A browser delays the timers of a background tab by a second, so an idle sender uses none.
    if (this.#exchangeCount < BUSY_EXCHANGE_COUNT) queueMicrotask(flushQueue);
    else setTimeout(flushQueue, BUSY_FLUSH_DELAY_MS);
  }

  #takeBatch(): QueuedCall[] {
    const calls: QueuedCall[] = [];
    let characterCount = 0;
    for (const call of this.#queue) {
      if (call.isSubmission && this.#submissionCount >= this.#submissionWindow) continue;
      characterCount += call.json.length;
      if (calls.length === MAX_BATCH_CALLS) break;
      if (calls.length > 0 && characterCount > this.#maxBatchCharacters) break;
      this.#queue.delete(call);
      this.#submissionCount += Number(call.isSubmission);
      calls.push(call);
    }
    return calls;
  }

  async #sendBatch(calls: QueuedCall[]): Promise<void> {
    const controller = new AbortController();
    const unansweredCalls = new Map(calls.entries());
    let awaitedCount = calls.length;
    let abortTimer: ReturnType<typeof setTimeout> | undefined;
    const releaseCall = () => {
      if (--awaitedCount === 0) abortTimer = setTimeout(() => controller.abort(), ABORT_DELAY_MS);
    };
    const settleCall = (call: QueuedCall, result: Answer | Error) => {
      if (call.isSubmission) this.#recordSubmissionResult(result);
      const { onSettled } = call;
      call.onSettled = undefined;
      if (onSettled) releaseCall();
      onSettled?.(result);
    };
    for (const call of calls) call.onCancelled = releaseCall;
    const handleLine = (line: string) => {
      const { index, answer } = parseJson("Batch.Item", line);
      const call = unansweredCalls.get(index);
      if (!call) throw new FormatError(`response has a repeated or unknown index=${index}`);
      unansweredCalls.delete(index);
      settleCall(
        call,
        answer.kind === "problem"
          ? new ProblemError(answer.code, answer.detail, { operatorUrl: answer.operatorUrl })
          : answer,
      );
    };
    let failure: Error | undefined;
    this.#exchangeCount++;
    const body = `{"calls":[${calls.map(({ json }) => json).join()}]}`;
    try {
      await this.transport.fetchLines(
        `${this.apiUrl}/v1/batch`,
        body,
        handleLine,
        controller.signal,
      );
    } catch (error) {
      failure = error instanceof Error ? error : new Error(String(error));
    }
    this.#exchangeCount--;
    if (hasProblemCode(failure, "too_large") && calls.length > 1) {
      this.#maxBatchCharacters = Math.min(this.#maxBatchCharacters, body.length / 2);
      for (const call of calls) {
        this.#submissionCount -= Number(call.isSubmission);
        call.onCancelled = undefined;
        if (call.onSettled) this.#queue.add(call);
      }
      unansweredCalls.clear();
      this.#scheduleFlush();
    }
    for (const call of unansweredCalls.values()) {
      failure ??= new Error(`response of url=${this.apiUrl} ended before every call was answered`);
      settleCall(call, failure);
    }
    clearTimeout(abortTimer);
  }

  #recordSubmissionResult(result: Answer | Error): void {
    if (result instanceof ProblemError && result.code === "overloaded") {
      const reducedWindow = Math.min(this.#submissionWindow, this.#submissionCount * 0.75);
      this.#submissionWindow = Math.max(MIN_SUBMISSION_WINDOW, reducedWindow);
    } else if (!(result instanceof Error)) {
      this.#submissionWindow = Math.min(INITIAL_SUBMISSION_WINDOW, this.#submissionWindow + 1 / 8);
    }
    this.#submissionCount--;
    this.#scheduleFlush();
  }
}
