import assert from "node:assert/strict";
import { test } from "node:test";
import { computeTraffic, parseMetrics } from "../src/explorer/node-metrics.js";

function createSample(timeMs: number, fastCount: number, totalCount: number, problemCount: number) {
  return parseMetrics(
    `tarnwell_call_duration_seconds_bucket{call="submit",le="0.01"} ${fastCount}
tarnwell_call_duration_seconds_bucket{call="submit",le="0.1"} ${totalCount}
tarnwell_call_duration_seconds_bucket{call="submit",le="+Inf"} ${totalCount}
tarnwell_call_duration_seconds_bucket{call="watch",le="+Inf"} 999
tarnwell_call_problems_total{call="submit",code="overloaded"} ${problemCount}
tarnwell_ledger_balances{ledger="3"} 1.0E3
tarnwell_ledger_pending_outbound{ledger="3"} 5.0
tarnwell_ledger_reserves{ledger="3"} NaN
`,
    timeMs,
  );
}

test("traffic is the difference of two samples, without problems and restarted nodes", () => {
  const { requestsPerSecond, p50Ms, p99Ms } = computeTraffic([
    [createSample(0, 10, 10, 0), createSample(2000, 60, 110, 20)],
    [createSample(0, 500, 500, 0), createSample(2000, 0, 7, 0)],
  ]);
  assert.deepEqual([requestsPerSecond, p50Ms, p99Ms?.toFixed(1)], [40, 10, "98.2"]);
  assert.deepEqual(computeTraffic([]), { requestsPerSecond: 0, p50Ms: null, p99Ms: null });
});

test("liabilities include pending transfers, and a value that is no number is skipped", () => {
  assert.deepEqual(createSample(0, 0, 0, 0).ledgers.get(3), {
    liabilities: 1005,
    reserves: 0,
    walletCount: 0,
  });
});
