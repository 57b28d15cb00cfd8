import { measureOutage } from "./checks/faults.js";
import { computeAccountCosts } from "./checks/fees.js";
import { listVacancies } from "./checks/operators.js";
import type { RunRecord } from "./record.js";
import { groupBy } from "./support.js";

function countBy<T>(items: T[], getKey: (item: T) => string): Record<string, number> {
  return Object.fromEntries([...groupBy(items, getKey)].map(([key, group]) => [key, group.length]));
}

/** Returns the latency, from signing to the verified credit, of the transfers sent since `sinceMs`. */
export function measureLatency(
  record: RunRecord,
  sinceMs: number,
): { p50_ms: number; p99_ms: number } {
  const latencies = record.requests
    .flatMap(({ startMs, settlement }) =>
      settlement && startMs >= sinceMs ? [settlement.endMs - startMs] : [],
    )
    .sort((left, right) => left - right);
  const getQuantile = (fraction: number) =>
    Math.ceil(latencies[Math.floor(fraction * latencies.length)] ?? 0);
  return { p50_ms: getQuantile(0.5), p99_ms: getQuantile(0.99) };
}

/** Describes what a run exercised, so that a pass without coverage is visible. */
export function summarizeRecord(record: RunRecord): object {
  const { payoutFees, orderFees } = computeAccountCosts(record);
  return {
    requests: countBy(record.requests, (request) => request.status),
    refusals: countBy(
      record.requests.flatMap(({ settlement }) =>
        settlement?.result.kind === "refusal" ? [settlement.result.reason] : [],
      ),
      String,
    ),
    overloaded_requests: record.requests.filter((request) => request.overloadRefusals.length > 0)
      .length,
    deferred_submissions: record.deferredSubmissions.length,
    paid_payment_requests: record.requestPayments.length,
    partial_refunds: record.requests.filter(
      ({ request: { action } }) => action.kind === "transfer" && action.memo.startsWith("refund "),
    ).length,
    grant_payments: countBy(
      record.requests.filter(({ request }) => request.grant),
      ({ outcomes: [outcome], status }) =>
        outcome?.result.kind === "rejection" ? outcome.result.reason : status,
    ),
    splits: record.splits.length,
    absence_statements: record.absences.length,
    one_way_outage_ms: record.boundedFaults
      .filter(({ kind }) => kind === "one_way")
      .map((fault) => measureOutage(record, fault)),
    discarded_stores: record.discardedStores.length,
    slot_fees: { payouts: Number(payoutFees), orders: Number(orderFees) },
    paid_withdrawals: record.paidLeaves.size,
    access_attempts: countBy(record.accessAttempts, (attempt) => attempt.refusal ?? "served"),
    reads: record.reads.length,
    headers: record.headers.size,
    streamed_entries: [...record.streams.values()].flat().length,
    feed_events: [...record.feeds.values()].flat().length,
    feed_pages: record.feedPages.length,
    statements: record.statements.length,
    statement_rows: countBy(
      record.statements.flatMap(({ document }) => document.rows),
      (row) => (row.refunded_payment ? "refund" : row.batch ? "batch" : "plain"),
    ),
    earnings_proofs: record.earnings.length,
    invalid_answers: record.invalidAnswers.length,
    blocks: record.blocks.length,
    vacancies: countBy(listVacancies(record), (vacancy) => vacancy.cause),
    freezes: countBy(
      record.blocks.flatMap((block) => block.outcomes),
      (outcome) => outcome.verdict,
    ),
    stake_events: countBy(
      record.blocks.flatMap((block) => block.stake_events),
      (event) => event.kind,
    ),
  };
}
