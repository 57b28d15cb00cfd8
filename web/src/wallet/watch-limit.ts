// A browser opens at most six connections to a node for all its tabs, and an unlocked tab holds up
// to three with watches. So only the most recently used tab watches, and the others poll.

/** Carries a message whenever a tab is unlocked, or an unlocked tab gains the focus. */
const channel = new BroadcastChannel("tarnwell/tab-use");
let controller = new AbortController();

channel.onmessage = () => controller.abort();

/** Implements ClientOptions.getWatchSignal. */
export function getWatchSignal(): AbortSignal {
  return controller.signal;
}

function announceTabUse(): void {
  if (controller.signal.aborted) controller = new AbortController();
  channel.postMessage(null);
}

/** Counts this tab as used now and at each focus, until the returned function is called. */
export function trackTabUse(): () => void {
  announceTabUse();
  addEventListener("focus", announceTabUse);
  return () => removeEventListener("focus", announceTabUse);
}
