// Statements and earnings, against the final histories and the signed requests.
import { isDeepStrictEqual } from "node:util";
import { computeRequestId, parseAddress } from "../api/encoding.js";
import type { StatementRow, WalletEntry } from "../api/types.js";
import type { EarningsRecord, RunRecord } from "../record.js";
import { sumAmounts } from "../support.js";
import { computeBalanceChange, computePaidFees } from "./solvency.js";

export function* checkStatementSums(record: RunRecord): Iterable<string> {
  for (const { address, fromMs, document } of record.statements) {
    const changes = document.rows.map(({ entry }) => computeBalanceChange(entry));
    const expected = sumAmounts([document.opening_balance, ...changes]);
    if (BigInt(document.closing_balance) !== expected)
      yield `the statement of ${address} from ${fromMs} closes at ${document.closing_balance}, expected ${expected}`;
  }
}

function matchesEntry({ entry: row }: StatementRow, entry: WalletEntry | undefined): boolean {
  if (!entry) return false;
  const fields = ["type", "amount", "fee", "balance", "id", "memo"] as const;
  return (
    fields.every((field) => row[field] === entry[field]) &&
    String(row.sequence) === entry.sequence &&
    Date.parse(row.time) === Number(entry.time_millis) &&
    (!["debit", "credit"].includes(entry.type) || row.counterparty === entry.counterparty)
  );
}

/** A statement without an end may omit only later entries with the time of its read. */
export function* checkStatementRows(record: RunRecord): Iterable<string> {
  for (const { address, fromMs, toMs, knownSequence, document } of record.statements) {
    const history = record.finalHistories.get(address);
    if (!history) continue;
    const name = `the statement of ${address} from ${fromMs} to ${toMs ?? document.ledger_time}`;
    const countBefore = (timeMs: number) =>
      history.filter((entry) => Number(entry.time_millis) < timeMs).length;
    const startIndex = countBefore(fromMs);
    const openingBalance = history[startIndex - 1]?.balance ?? "0";
    if (document.opening_balance !== openingBalance)
      yield `${name} opens at ${document.opening_balance}, expected ${openingBalance}`;
    const readTimeMs = Date.parse(document.ledger_time);
    const [minSequence, maxSequence] =
      toMs === undefined
        ? [Math.max(knownSequence, countBefore(readTimeMs)), countBefore(readTimeMs + 1)]
        : [countBefore(toMs), countBefore(toMs)];
    const endSequence = startIndex + document.rows.length;
    if (endSequence < minSequence || endSequence > maxSequence || document.has_more)
      yield `${name} ends at entry ${endSequence}, expected ${minSequence} to ${maxSequence} and no more`;
    for (const [index, row] of document.rows.entries()) {
      if (!matchesEntry(row, history[startIndex + index]))
        yield `row ${index + 1} of ${name} differs from entry ${startIndex + index + 1}`;
    }
  }
}

/** The checker pays payment requests under random ids, so a row need not name its request. */
export function* checkStatementOrigins(record: RunRecord): Iterable<string> {
  const actions = new Map(record.requests.map(({ request }) => [request.id, request.action]));
  for (const { address, document } of record.statements) {
    for (const { entry, request, batch, refunded_payment } of document.rows) {
      const refundedId = entry.type === "refund" ? entry.id : record.refundedPayments.get(entry.id);
      const action = actions.get(refundedId ?? entry.id);
      const requestId =
        action?.kind === "transfer" && action.terms ? computeRequestId(action) : undefined;
      const expected = {
        request: request && requestId,
        batch: entry.type === "credit" ? undefined : record.splitIds.get(entry.id),
        refunded_payment: refundedId && (request ?? refundedId),
      };
      const actual = { request, batch, refunded_payment };
      if (!isDeepStrictEqual(actual, expected))
        yield `${entry.type} ${entry.sequence} of ${address} has the origin ${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}`;
    }
  }
}

/** An amount is the sum of the operator's `fee` entries. Several updates can have one time. */
export function* checkEarningsMatchEntries(record: RunRecord): Iterable<string> {
  for (const { header, operators } of record.earnings) {
    const histories = record.operatorHistories.get(header.ledger);
    if (!histories) continue;
    const amounts = new Map(operators.map(({ operator, amount }) => [operator, BigInt(amount)]));
    for (const operator of new Set([...amounts.keys(), ...histories.keys()])) {
      const sumBefore = (timeMs: number) =>
        sumAmounts(
          (histories.get(operator) ?? [])
            .filter((entry) => entry.type === "fee" && Number(entry.time_millis) < timeMs)
            .map(computeBalanceChange),
        );
      const timeMs = Number(header.time_millis);
      const [minAmount, maxAmount] = [sumBefore(timeMs), sumBefore(timeMs + 1)];
      const amount = amounts.get(operator) ?? 0n;
      if (amount < minAmount || amount > maxAmount)
        yield `update ${header.height} of ledger ${header.ledger} proves earnings of ${amount} for operator ${operator}, expected ${minAmount} to ${maxAmount}`;
    }
  }
}

/** Once every debit is acknowledged, a ledger's operators have earned exactly what its wallets paid. */
export function* checkEarningsMatchFees(record: RunRecord): Iterable<string> {
  const sumEarnings = (earnings?: EarningsRecord) =>
    sumAmounts(earnings?.operators.map(({ amount }) => amount) ?? []);
  for (const [ledger, earnings] of record.finalEarnings.entries()) {
    const earned = sumEarnings(earnings) - sumEarnings(record.initialEarnings[ledger]);
    const ownEntries = [...record.finalHistories].flatMap(([address, entries]) =>
      parseAddress(address).ledger === ledger ? entries : [],
    );
    const operatorEntries = [...(record.operatorHistories.get(ledger)?.values() ?? [])].flat();
    const paid = computePaidFees([...ownEntries, ...operatorEntries]);
    if (earned !== paid)
      yield `the operators of ledger ${ledger} earned ${earned}, but its wallets paid ${paid} in fees`;
  }
}
