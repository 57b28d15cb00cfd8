import type { LedgerSummary } from "./overview.js";

const exactFormat = new Intl.NumberFormat("en");
const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});
const DATE_FORMAT_OPTIONS = { dateStyle: "medium", timeStyle: "long" } as const;
const DATE_FORMATS = {
  local: new Intl.DateTimeFormat("en-GB", DATE_FORMAT_OPTIONS),
  UTC: new Intl.DateTimeFormat("en-GB", { ...DATE_FORMAT_OPTIONS, timeZone: "UTC" }),
};

export function formatExact(value: bigint | string | number): string {
  return exactFormat.format(BigInt(value));
}

export function formatFee({ fee, next_fee: next }: LedgerSummary): string {
  const change = next && ` (${formatExact(next.fee)} from block ${formatExact(next.effective_at)})`;
  return formatExact(fee) + (change ?? "");
}

export function formatCompact(value: number | undefined | null): string {
  return value == null ? "–" : compactFormat.format(value);
}

export function formatTime(timestampMs: number): string {
  return new Date(timestampMs).toTimeString().slice(0, 8);
}

/** The text names its time zone. An entry of format 1 has no time. */
export function formatDate(
  timestampMs: number | bigint | undefined,
  timeZone: keyof typeof DATE_FORMATS = "local",
): string {
  return timestampMs ? DATE_FORMATS[timeZone].format(Number(timestampMs)) : "no date recorded";
}

export function formatDuration(durationMs: number): string {
  const seconds = Math.floor(durationMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

export function abbreviateAddress(address: string): string {
  return `${address.slice(0, 16)}…${address.slice(-8)}`;
}
