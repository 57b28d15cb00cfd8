import { TimeoutError } from "./errors.js";

export const DEFAULT_TIMEOUT_MS = 60_000;
/** The reason of every abort after an operation has ended. Creating an error each time is slow. */
const OPERATION_ENDED = new Error("the operation has ended");

export interface CallOptions {
  /** Defaults to 60,000. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Returns a function that removes the callback. All callbacks share one listener, because Node.js
 * prints a leak warning at 11 listeners, and an escalated call has up to 16 attempts in flight.
 */
export function addAbortCallback(
  signal: AbortSignal | undefined,
  callback: () => void,
): () => void {
  if (!signal) return () => {};
  const callbacks = abortCallbacks.get(signal) ?? new Set();
  if (!abortCallbacks.has(signal)) {
    abortCallbacks.set(signal, callbacks);
    signal.addEventListener("abort", () => {
      for (const runCallback of callbacks) runCallback();
    });
  }
  callbacks.add(callback);
  return () => callbacks.delete(callback);
}

/** Resolves after delayMs, or as soon as `signal` aborts. */
export function waitForDelay(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finishWait = () => {
      clearTimeout(timer);
      removeCallback();
      resolve();
    };
    const timer = setTimeout(finishWait, signal?.aborted ? 0 : delayMs);
    const removeCallback = addAbortCallback(signal, finishWait);
  });
}

/**
 * Gives `operation` a signal that aborts on timeout, with `parent`, and when the operation ends,
 * which cancels whatever it left in flight. AbortSignal.any is not used: on Node.js 20 it lets a
 * timeout signal be collected before it fires.
 */
export async function runWithTimeout<T>(
  timeoutMs: number,
  parent: AbortSignal | undefined,
  operation: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  parent?.throwIfAborted();
  const controller = new AbortController();

  // setTimeout fires at once for a delay of 2^31 or more.
  const timer =
    timeoutMs < 2 ** 31
      ? setTimeout(
          () =>
            controller.abort(new TimeoutError(`no verified answer within timeoutMs=${timeoutMs}`)),
          timeoutMs,
        )
      : undefined;
  const removeCallback = addAbortCallback(parent, () => controller.abort(parent?.reason));
  try {
    return await operation(controller.signal);
  } finally {
    clearTimeout(timer);
    removeCallback();
    controller.abort(OPERATION_ENDED);
  }
}

export function runWithOptions<T>(
  options: CallOptions,
  operation: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  return runWithTimeout(options.timeoutMs ?? DEFAULT_TIMEOUT_MS, options.signal, operation);
}
