// Payment requests, partial refunds, and the members' statements on which both rely.
import { computeRequestId, parseAddress } from "../api/encoding.js";
import type { RunRecord } from "../record.js";
import { groupBy, sumAmounts } from "../support.js";
import { listRequestEntries } from "./transfers.js";

const MAX_LIFETIME_MS = 90 * 86_400_000;

/** Lists the transfers that pay a payment request, with their credits in the final histories. */
function listRequestPayments(record: RunRecord) {
  return listRequestEntries(record).flatMap(([payment, entries]) => {
    const { action } = payment.request;
    if (action.kind !== "transfer" || !action.terms) return [];
    const credit = entries.find((entry) => entry.type === "credit");
    const expiryMs = 1000 * Number(action.terms.expires);
    return [{ ...payment, action, requestId: computeRequestId(action), expiryMs, credit }];
  });
}

/** The id covers the amount, so a credit under it is a payment in full. */
export function* checkRequestsPaidOnce(record: RunRecord): Iterable<string> {
  for (const [requestId, payments] of groupBy(
    listRequestPayments(record),
    (item) => item.requestId,
  )) {
    const creditTimes = payments.flatMap(({ credit }) =>
      credit ? [Number(credit.time_millis)] : [],
    );
    if (creditTimes.length > 1)
      yield `payment request ${requestId} has ${creditTimes.length} credits`;
    for (const { request, expiryMs, credit, outcomes, settlement } of payments) {
      const getLifetimeMs = (timeMs: unknown) => expiryMs - Number(timeMs);
      const lifetimeMs = getLifetimeMs(credit?.time_millis);
      if (lifetimeMs <= 0 || lifetimeMs > MAX_LIFETIME_MS)
        yield `payment request ${requestId} was credited ${lifetimeMs} ms before its expiry`;
      const last = settlement ?? outcomes[0];
      if (!last || !("reason" in last.result)) continue;
      const isJustified = {
        already_paid: creditTimes.some((timeMs) => timeMs <= last.timeMs),
        request_expired: getLifetimeMs(last.timeMs) <= 0,
        expiry_too_far: getLifetimeMs(last.timeMs) > MAX_LIFETIME_MS,
      }[last.result.reason];
      if (isJustified === false)
        yield `payment ${request.id} was returned for the false reason ${last.result.reason}`;
    }
  }
}

export function* checkRequestProofs(record: RunRecord): Iterable<string> {
  const proofs = groupBy(record.requestPayments, (proof) => proof.request_id);
  for (const { request, requestId, credit } of listRequestPayments(record)) {
    const isProven = (proofs.get(requestId) ?? []).some(
      ({ payer, payment_id }) => payer === request.wallet && payment_id === request.id,
    );
    if (isProven !== (credit !== undefined))
      yield `payment ${request.id} of request ${requestId} has ${credit ? "a credit and no proof" : "a proof and no credit"}`;
  }
}

export function* checkRefundTotals(record: RunRecord): Iterable<string> {
  const credits = [...record.finalHistories.values()]
    .flat()
    .filter(({ type }) => type === "credit");
  const refunds = groupBy(credits, ({ memo }) => /^refund (\S+)/.exec(memo)?.[1]);
  for (const { id, amount } of credits) {
    const total = sumAmounts((refunds.get(id) ?? []).map((refund) => refund.amount));
    if (total > BigInt(amount)) yield `payment ${id} of ${amount} has refunds of ${total}`;
  }
}

/** A false absence lets a client sign an id twice, or treat a paid request as expired. */
export function* checkAbsenceStatements(record: RunRecord): Iterable<string> {
  const resultHeights = new Map<string, number>();
  for (const { request, outcomes } of record.requests) {
    if (outcomes[0]) resultHeights.set(request.wallet + request.id, outcomes[0].chainHeight);
  }
  for (const { action, credit } of listRequestPayments(record)) {
    if (credit)
      resultHeights.set(
        action.recipient + computeRequestId(action, 15),
        Number(credit.chain_height),
      );
  }
  for (const { node, address, chainHeight, ids } of record.absences) {
    if (record.byzantineOperators.has(node)) continue;
    for (const id of ids) {
      const resultHeight = resultHeights.get(address + id) ?? chainHeight;
      if (resultHeight < chainHeight)
        yield `operator ${node} stated at block ${chainHeight} that ${id} is absent from ledger ${parseAddress(address).ledger}, but it has a result of block ${resultHeight}`;
    }
  }
}
