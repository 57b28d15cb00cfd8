// P2 (atomicity) and P5 (no silent loss).
import { isDeepStrictEqual } from "node:util";
import { hashLeaf, parseAddress } from "../api/encoding.js";
import type { WalletEntry } from "../api/types.js";
import type { RequestRecord, RunRecord } from "../record.js";
import { groupBy, sumAmounts } from "../support.js";
import { listGrantHistories } from "./grants.js";
import { findPriorPositions, listObservations } from "./histories.js";

type OwnedEntry = WalletEntry & { address: string };

function listEntries(record: RunRecord): OwnedEntry[] {
  return [...record.finalHistories].flatMap(([address, entries]) =>
    entries.map((entry) => ({ ...entry, address })),
  );
}

/** Lists each request with the final entries of its id. Empty unless every history was read. */
export function listRequestEntries(record: RunRecord): [RequestRecord, OwnedEntry[]][] {
  if (record.finalHistories.size < record.deposits.size) return [];
  const entriesById = groupBy(listEntries(record), (entry) => entry.id);
  return record.requests.map((request) => [request, entriesById.get(request.request.id) ?? []]);
}

function matchesRequest(
  entry: OwnedEntry,
  { request: { wallet, action } }: RequestRecord,
): boolean {
  if (entry.amount !== action.amount) return false;
  if (action.kind === "withdraw")
    return (
      entry.address === wallet && parseAddress(entry.counterparty ?? "").key === action.account
    );
  if (entry.type === "refund") return entry.address === wallet;
  const [owner, counterparty] =
    entry.type === "credit" ? [action.recipient, wallet] : [wallet, action.recipient];
  return (
    entry.address === owner &&
    entry.counterparty === counterparty &&
    entry.memo === action.memo &&
    BigInt(entry.fee) <= BigInt(action.max_fee)
  );
}

function formatTypes(entries: OwnedEntry[]): string {
  return entries
    .map((entry) => entry.type)
    .sort()
    .join("+");
}

export function* checkExactlyOnce(record: RunRecord): Iterable<string> {
  for (const [request, entries] of listRequestEntries(record)) {
    const { id, expiry } = request.request;
    if (!["", "credit+debit", "debit+refund", "withdrawal"].includes(formatTypes(entries))) {
      yield `request ${id} has the entries ${formatTypes(entries)}`;
    }
    const debit = entries.find((entry) => entry.type === "debit");
    for (const entry of entries) {
      if (!matchesRequest(entry, request))
        yield `the ${entry.type} of request ${id} differs from what was signed`;
      if (entry.type === "refund" && entry.fee !== debit?.fee)
        yield `the refund of request ${id} returns fee ${entry.fee}, expected ${debit?.fee}`;
    }
    if (debit && Number(debit.chain_height) > Number(expiry))
      yield `request ${id} applied at chain height ${debit.chain_height}, after its expiry ${expiry}`;
  }
  const signedIds = new Set(record.requests.map(({ request }) => request.id));
  for (const entry of listEntries(record)) {
    const isDeposit =
      entry.sequence === "1" &&
      entry.type === "deposit" &&
      BigInt(entry.amount) === record.deposits.get(entry.address);
    const isViewKey =
      entry.type === "view_key_added" && entry.id === record.viewKeyRequests.get(entry.address);
    if (!isDeposit && !isViewKey && !signedIds.has(entry.id))
      yield `${entry.type} ${entry.sequence} of ${entry.address} has no signed request`;
  }
}

/** Statements select entries by time, and a credit is never stamped before its debit. */
export function* checkEntryTimes(record: RunRecord): Iterable<string> {
  for (const [address, entries] of record.finalHistories) {
    for (const [index, { time_millis }] of entries.entries()) {
      if (!(Number(time_millis) >= Number(entries[index - 1]?.time_millis ?? 1)))
        yield `entry ${index + 1} of ${address} has no time, or precedes the previous entry`;
    }
  }
  for (const [{ request }, entries] of listRequestEntries(record)) {
    const debitTime = Number(entries.find((entry) => entry.type === "debit")?.time_millis);
    if (entries.some((entry) => Number(entry.time_millis) < debitTime))
      yield `the credit or refund of request ${request.id} is stamped before its debit`;
  }
}

export function* checkFinalAnswers(record: RunRecord): Iterable<string> {
  for (const { request, status, outcomes, settlement, failure } of record.requests) {
    if (status === "unknown") yield `request ${request.id} has no final status: ${failure}`;
    if (new Set(outcomes.map(({ result }) => hashLeaf(result))).size > 1)
      yield `request ${request.id} has several outcomes`;
    const result = outcomes[0]?.result;
    if (result?.kind === "rejection" && !isDeepStrictEqual(result.request, request))
      yield `the rejection of ${request.id} names other content`;
    const reason = [result, settlement?.result].flatMap((item) =>
      item && "reason" in item ? [item.reason] : [],
    )[0];
    const isRecipientOpen =
      request.action.kind === "withdraw" || record.deposits.has(request.action.recipient);
    const possibleReasons = [
      "insufficient_funds",
      isRecipientOpen ? "no_headroom" : "unknown_recipient",
      // `checkRequestsPaidOnce` judges these.
      ...("terms" in request.action ? ["already_paid", "request_expired", "expiry_too_far"] : []),
      // `checkGrantRejections` judges these.
      ...(request.grant ? ["limit_exceeded", "no_grant"] : []),
    ];
    if (reason && !possibleReasons.includes(reason)) {
      yield `request ${request.id} was refused for the false reason ${reason}`;
    }
  }
  for (const [{ request, status }, entries] of listRequestEntries(record)) {
    const completed = request.action.kind === "withdraw" ? "withdrawal" : "credit+debit";
    const expected = {
      completed,
      refunded: "debit+refund",
      rejected: "",
      expired: "",
      unknown: formatTypes(entries),
    }[status];
    if (formatTypes(entries) !== expected)
      yield `request ${request.id} was ${status}, but its entries are [${formatTypes(entries)}]`;
  }
}

/** A rejection for funds needs a balance below its cost and the open holds while it was in flight. */
export function* checkRejections(record: RunRecord): Iterable<string> {
  const observationsByWallet = groupBy(listObservations(record), (item) => item.address);
  const holds = listGrantHistories(record).filter(({ terms }) => terms.is_hold);
  const fees = new Map(
    record.blocks
      .flatMap((block) => block.ledgers)
      .map((ledger) => [ledger.id, BigInt(ledger.fee)]),
  );
  for (const [address, requests] of groupBy(record.requests, ({ request }) => request.wallet)) {
    const history = record.finalHistories.get(address);
    const priorSequences = findPriorPositions(
      observationsByWallet.get(address) ?? [],
      (item) => item.sequence ?? 0,
    );
    const priorByStart = new Map(
      [...priorSequences].map(([item, sequence]) => [item.startMs, sequence]),
    );
    for (const { request, startMs, outcomes } of requests) {
      const outcome = outcomes[0];
      if (
        !history ||
        outcome?.result.kind !== "rejection" ||
        outcome.result.reason !== "insufficient_funds"
      )
        continue;
      const fee = fees.get(parseAddress(address).ledger) ?? 0n;
      const heldAmounts = holds
        .filter(
          (hold) =>
            hold.wallet === address &&
            hold.createdMs <= outcome.timeMs &&
            outcome.timeMs <= hold.endMs,
        )
        .map(({ terms }) => String(BigInt(terms.limit) + 4n * fee));
      const cost = sumAmounts([request.action.amount, ...heldAmounts]) + fee;
      const wasShort = history
        .slice(Math.max(0, (priorByStart.get(startMs) ?? 0) - 1))
        .some(
          (entry) =>
            Number(entry.chain_height) <= outcome.chainHeight && BigInt(entry.balance) < cost,
        );
      if (!wasShort)
        yield `request ${request.id} was rejected although its wallet always held ${cost}`;
    }
  }
}
