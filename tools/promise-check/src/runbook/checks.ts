// What a declaration may cost. The other checks assume that no saved update is lost.
import { parseAddress } from "../api/encoding.js";
import { computeBalanceChange, computePaidFees } from "../checks/solvency.js";
import type { RequestRecord, SavedResult } from "../record.js";
import { groupBy, sumAmounts } from "../support.js";
import type { RecoveryRecord } from "./record.js";

/** Pairs each payment with the sorted types of its final entries, such as "credit+debit". */
function listEntryTypes(record: RecoveryRecord): [RequestRecord, string][] {
  if (record.finalEntries.length === 0) return [];
  const entriesById = groupBy(record.finalEntries, ({ id }) => id);
  return record.payments.map((payment) => [
    payment,
    (entriesById.get(payment.request.id) ?? [])
      .map(({ type }) => type)
      .sort()
      .join("+"),
  ]);
}

export function listVanishedPayments(record: RecoveryRecord): RequestRecord[] {
  return listEntryTypes(record)
    .filter(([{ status }, types]) => status === "completed" && types === "")
    .map(([payment]) => payment);
}

/** Returns why `ledger` had to keep `saved`, or undefined if it could lose it. */
function findReasonToKeep(
  record: RecoveryRecord,
  ledger: number,
  saved: SavedResult,
): string | undefined {
  const warnings = record.warnings.filter((warning) => warning.ledger === ledger);
  if (warnings.length === 0) return `no command named a loss on ledger ${ledger}`;
  if (warnings.some(({ namesFork }) => namesFork)) return undefined;
  const holders = saved.holders.filter((holder) => {
    const fault = record.diskFaults.find(({ node }) => node === holder);
    const hasCopy = !fault || fault.keepsStore || (fault.backupMs ?? 0) > saved.endMs;
    return hasCopy && !warnings.some(({ absentNodes }) => absentNodes.includes(holder));
  });
  return holders.length > 0
    ? `the running operators ${holders} held its update ${saved.height} of ledger ${ledger}`
    : undefined;
}

/** Either ledger's copy restores a payment, so both must have had a reason to lose it. */
function* checkDeclaredLosses(record: RecoveryRecord): Iterable<string> {
  for (const { request, outcomes, settlement } of listVanishedPayments(record)) {
    if (request.action.kind !== "transfer") continue;
    const reason = (
      [
        [request.wallet, outcomes[0]],
        [request.action.recipient, settlement],
      ] as const
    )
      .map(([address, saved]) =>
        saved ? findReasonToKeep(record, parseAddress(address).ledger, saved) : undefined,
      )
      .find(Boolean);
    if (reason) yield `the completed payment ${request.id} has vanished, although ${reason}`;
  }
}

function* checkRepairedPayments(record: RecoveryRecord): Iterable<string> {
  for (const [{ request, status }, types] of listEntryTypes(record)) {
    const expected = ["", "credit+debit", ...(status === "completed" ? [] : ["debit+refund"])];
    if (!expected.includes(types))
      yield `payment ${request.id} was ${status}, and has the entries ${types}`;
  }
  for (const { request, status, failure } of record.repeats) {
    if (status !== "completed")
      yield `the repeat of the completed payment ${request.id} is ${status} ${failure ?? ""}`;
  }
}

/** The wallets pay only each other, and too little to need an advance. */
function* checkNoMoneyCreated({ finalEntries, depositedAmount }: RecoveryRecord): Iterable<string> {
  const total = sumAmounts(finalEntries.map(computeBalanceChange)) + computePaidFees(finalEntries);
  if (finalEntries.length > 0 && total !== depositedAmount)
    yield `the wallets hold or paid in fees ${total}, expected the deposited ${depositedAmount}`;
}

function checkRecoveryCompleted(record: RecoveryRecord): string[] {
  return record.failures;
}

export const RECOVERY_CHECKS = {
  P1: [checkDeclaredLosses],
  P2: [checkRepairedPayments],
  P4: [checkNoMoneyCreated],
  availability: [checkRecoveryCompleted],
};
