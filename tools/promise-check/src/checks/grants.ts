// The limits of grants, the reserves of holds, and the atomicity of splits (docs/grants.md).
import type { WalletEntry } from "../api/types.js";
import type { GrantRecord, RequestRecord, RunRecord } from "../record.js";
import { groupBy, sumAmounts } from "../support.js";

interface GrantHistory extends GrantRecord {
  payments: RequestRecord[];
  /** The debits and refunds of its payments, in order. */
  entries: WalletEntry[];
  finalDebit: WalletEntry | undefined;
  expiryMs: number;
  /** The ledger's time of its end. Other results of that time may precede the end or follow it. */
  endMs: number;
}

export function listGrantHistories(record: RunRecord): GrantHistory[] {
  const paymentsByGrant = groupBy(record.requests, ({ request }) => request.grant?.grant_id);
  return record.grants.flatMap((grant) => {
    const history = record.finalHistories.get(grant.wallet);
    if (!history) return [];
    const payments = paymentsByGrant.get(grant.id) ?? [];
    const uses = new Map(payments.map(({ request }) => [request.id, request.grant]));
    const entries = history.filter(({ id, type }) => uses.has(id) && type !== "credit");
    const finalDebit = entries.find(({ id }) => uses.get(id)?.is_final);
    const expiryMs = grant.createdMs + 1000 * Number(grant.terms.lifetime_seconds);
    const endMs = Math.min(
      expiryMs,
      grant.endedMs ?? expiryMs,
      Number(finalDebit?.time_millis ?? expiryMs),
    );
    return [{ ...grant, payments, entries, finalDebit, expiryMs, endMs }];
  });
}

function getPeriod({ createdMs, terms }: GrantRecord, timeMs: unknown): number {
  const periodMs = 1000 * Number(terms.period_seconds);
  return periodMs === 0 ? 0 : Math.floor((Number(timeMs) - createdMs) / periodMs);
}

/** Sums the debits of `entry`'s period that are not refunded, as of that entry of the wallet. */
function sumSpentAmount(grant: GrantHistory, entry: WalletEntry): bigint {
  const earlier = grant.entries.filter(
    ({ sequence }) => Number(sequence) <= Number(entry.sequence),
  );
  return sumAmounts(
    earlier
      .filter(
        ({ id, time_millis }) =>
          getPeriod(grant, time_millis) === getPeriod(grant, entry.time_millis) &&
          !earlier.some((other) => other.id === id && other.type === "refund"),
      )
      .map(({ amount }) => amount),
  );
}

export function* checkGrantLimits(record: RunRecord): Iterable<string> {
  for (const grant of listGrantHistories(record)) {
    for (const debit of grant.entries.filter(({ type }) => type === "debit")) {
      const timeMs = Number(debit.time_millis);
      if (
        timeMs >= grant.expiryMs ||
        timeMs > grant.endMs ||
        Number(debit.sequence) > Number((grant.finalDebit ?? debit).sequence)
      )
        yield `payment ${debit.id} follows the end of grant ${grant.id}`;
      const spentAmount = sumSpentAmount(grant, debit);
      if (spentAmount > BigInt(grant.terms.limit))
        yield `grant ${grant.id} has spent ${spentAmount} of its limit ${grant.terms.limit}`;
    }
  }
}

/** The load makes at most four payments per grant, so their fees are always allowed and reserved. */
export function* checkGrantRejections(record: RunRecord): Iterable<string> {
  for (const grant of listGrantHistories(record)) {
    for (const { request, outcomes } of grant.payments) {
      const outcome = outcomes[0];
      if (outcome?.result.kind !== "rejection") continue;
      const debits = grant.entries.filter(
        ({ type, time_millis }) =>
          type === "debit" &&
          Number(time_millis) <= outcome.timeMs &&
          getPeriod(grant, time_millis) === getPeriod(grant, outcome.timeMs),
      );
      const total = sumAmounts([...debits, request.action].map(({ amount }) => amount));
      const isJustified = {
        limit_exceeded: total > BigInt(grant.terms.limit),
        no_grant: outcome.timeMs >= grant.endMs,
        insufficient_funds: !grant.terms.is_hold,
      }[outcome.result.reason];
      if (isJustified === false)
        yield `payment ${request.id} was rejected for the false reason ${outcome.result.reason}`;
    }
  }
}

export function* checkHeldAmounts(record: RunRecord): Iterable<string> {
  const allHolds = listGrantHistories(record).filter(({ terms }) => terms.is_hold);
  for (const [address, holds] of groupBy(allHolds, ({ wallet }) => wallet)) {
    for (const entry of record.finalHistories.get(address) ?? []) {
      const timeMs = Number(entry.time_millis);
      const heldAmount = sumAmounts(
        holds
          .filter(({ createdMs, endMs }) => createdMs < timeMs && timeMs < endMs)
          .map((hold) => String(BigInt(hold.terms.limit) - sumSpentAmount(hold, entry))),
      );
      if (BigInt(entry.balance) < heldAmount)
        yield `entry ${entry.sequence} of ${address} has balance ${entry.balance}, but ${heldAmount} is held`;
    }
  }
}

export function* checkSplitsAtomic(record: RunRecord): Iterable<string> {
  const debitTimes = new Map(
    [...record.finalHistories.values()]
      .flat()
      .filter(({ type }) => type === "debit")
      .map(({ id, time_millis }) => [id, time_millis]),
  );
  for (const rowIds of record.splits) {
    if (new Set(rowIds.map((id) => debitTimes.get(id))).size > 1)
      yield `the rows ${rowIds} of a split were not debited together`;
  }
}
