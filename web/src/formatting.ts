const exactFormat = new Intl.NumberFormat("en");
const compactFormat = new Intl.NumberFormat("en", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

export function formatExact(value: bigint | string): string {
  return exactFormat.format(BigInt(value));
}

export function formatCompact(value: number | undefined | null): string {
  return value == null ? "–" : compactFormat.format(value);
}

export function formatError(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause ? `${error.message} (${formatError(error.cause)})` : error.message;
}

export function formatTime(timestampMs: number): string {
  return new Date(timestampMs).toTimeString().slice(0, 8);
}
