import { useEffect, useState } from "preact/hooks";
import { formatDuration } from "./formatting.js";

/** Returns the milliseconds since a Date.now() value, and renders the component every second. */
export function useAgeMs(sinceMs: number | undefined): number {
  const [, setTickCount] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTickCount((count) => count + 1), 1000);
    return () => clearInterval(timer);
  }, []);
  return sinceMs === undefined ? Number.POSITIVE_INFINITY : Math.max(0, Date.now() - sinceMs);
}

/** Says how old a figure is, as a warning once it is older than staleAfterMs. */
export function Age({ sinceMs, staleAfterMs }: { sinceMs: number; staleAfterMs: number }) {
  const ageMs = useAgeMs(sinceMs);
  return ageMs > staleAfterMs ? (
    <span class="error">{formatDuration(ageMs)} ago, and may be out of date</span>
  ) : (
    <span>{ageMs < 2000 ? "just now" : `${formatDuration(ageMs)} ago`}</span>
  );
}
