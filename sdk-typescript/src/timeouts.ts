import { TimeoutError } from "./errors.js";

/** Resolves after delayMs, or as soon as `signal` aborts. */
export function waitForDelay(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finishWait = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishWait);
      resolve();
    };
    const timer = setTimeout(finishWait, signal?.aborted ? 0 : delayMs);
    signal?.addEventListener("abort", finishWait);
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
  const forwardAbort = () => controller.abort(parent?.reason);
  // setTimeout fires at once for a delay of 2^31 or more.
  const timer =
    timeoutMs < 2 ** 31
      ? setTimeout(
          () =>
            controller.abort(new TimeoutError(`no verified answer within timeoutMs=${timeoutMs}`)),
          timeoutMs,
        )
      : undefined;
  parent?.addEventListener("abort", forwardAbort);
  try {
    return await operation(controller.signal);
  } finally {
    clearTimeout(timer);
    parent?.removeEventListener("abort", forwardAbort);
    controller.abort();
  }
}
