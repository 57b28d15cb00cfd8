// Reads what nodes report about themselves at /metrics. None of it is verified.

export interface LedgerTotals {
  /** Balances plus pending outbound transfers. */
  liabilities: number;
  reserves: number;
  walletCount: number;
}

export interface NodeSample {
  timeMs: number;
  savedRequestCount: number;
  /** Cumulative counts of Submit calls by upper bound in seconds. */
  latencyBuckets: Map<number, number>;
  ledgers: Map<number, LedgerTotals>;
}

const SAMPLE_LINE =
  /^tarnwell_(ledger_\w+|call_duration_seconds_bucket|call_problems_total)\{(.*)\} (\S+)$/gm;

export function parseMetrics(text: string, timeMs: number): NodeSample {
  const sample: NodeSample = {
    timeMs,
    savedRequestCount: 0,
    latencyBuckets: new Map(),
    ledgers: new Map(),
  };
  for (const [, name, labels = "", valueText] of text.matchAll(SAMPLE_LINE)) {
    const value = Number(valueText);
    if (!Number.isFinite(value) || value < 0) continue;
    const ledger = /^ledger="(\d+)"$/.exec(labels)?.[1];
    if (ledger) {
      const totals = sample.ledgers.get(Number(ledger)) ?? {
        liabilities: 0,
        reserves: 0,
        walletCount: 0,
      };
      sample.ledgers.set(Number(ledger), totals);
      if (name === "ledger_balances" || name === "ledger_pending_outbound")
        totals.liabilities += value;
      if (name === "ledger_reserves") totals.reserves = value;
      if (name === "ledger_wallets") totals.walletCount = value;
    } else if (labels.startsWith('call="submit"')) {
      const bound = Number(/le="([^"]+)"/.exec(labels)?.[1]?.replace("+Inf", "Infinity"));
      if (bound > 0) sample.latencyBuckets.set(bound, value);
      if (bound === Number.POSITIVE_INFINITY) sample.savedRequestCount += value;
      if (name === "call_problems_total") sample.savedRequestCount -= value;
    }
  }
  return sample;
}

export interface Traffic {
  requestsPerSecond: number | null;
  p50Ms: number | null;
  p99Ms: number | null;
}

/** Sums the rates between each node's last two samples. A restarted node is left out. */
export function computeTraffic(intervals: [previous: NodeSample, latest: NodeSample][]): Traffic {
  let requestsPerSecond = 0;
  const bucketRates = new Map<number, number>();
  for (const [previous, latest] of intervals) {
    const seconds = (latest.timeMs - previous.timeMs) / 1000;
    if (seconds <= 0 || latest.savedRequestCount < previous.savedRequestCount) continue;
    requestsPerSecond += (latest.savedRequestCount - previous.savedRequestCount) / seconds;
    for (const [bound, count] of latest.latencyBuckets) {
      const rate = Math.max(0, count - (previous.latencyBuckets.get(bound) ?? 0)) / seconds;
      bucketRates.set(bound, (bucketRates.get(bound) ?? 0) + rate);
    }
  }
  return {
    requestsPerSecond,
    p50Ms: estimateQuantileMs(bucketRates, 0.5),
    p99Ms: estimateQuantileMs(bucketRates, 0.99),
  };
}

/** Interpolates linearly within a bucket, as Prometheus does. */
function estimateQuantileMs(buckets: Map<number, number>, quantile: number): number | null {
  const rank = quantile * (buckets.get(Number.POSITIVE_INFINITY) ?? 0);
  if (rank === 0) return null;
  let [lowerBound, lowerCount] = [0, 0];
  for (const [bound, count] of [...buckets].sort(([left], [right]) => left - right)) {
    if (count >= rank && Number.isFinite(bound)) {
      return (
        1000 * (lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount))
      );
    }
    if (Number.isFinite(bound)) [lowerBound, lowerCount] = [bound, count];
  }
  return 1000 * lowerBound;
}
