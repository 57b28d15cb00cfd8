import type { LedgerSummary } from "../overview.js";

const MAX_LISTED_IDS = 8;

/** Such as "Ledger 3 is" or "Ledgers 3, 5 are". */
function formatSubject(noun: string, ids: number[], singularVerb: string, pluralVerb: string) {
  if (ids.length === 1) return `${noun} ${ids[0]} ${singularVerb}`;
  const remainder = ids.length > MAX_LISTED_IDS ? ` and ${ids.length - MAX_LISTED_IDS} more` : "";
  return `${noun}s ${ids.slice(0, MAX_LISTED_IDS).join(", ")}${remainder} ${pluralVerb}`;
}

/** Returns one sentence for each kind of fault, the most serious first. */
export function describeOutages(
  ledgers: LedgerSummary[],
  unreachableOperators: number[],
  administratorLedgerIds: number[],
) {
  // Without the chain, the connection notice says all that is known.
  if (ledgers.some(({ health }) => health === "unknown")) return [];
  const listIds = (isAffected: (ledger: LedgerSummary) => boolean) =>
    ledgers.filter(isAffected).map(({ id }) => id);
  const stalled = listIds(({ health }) => health === "stalled");
  const degraded = listIds(({ health }) => health === "degraded");
  const ledByMember = listIds(
    ({ health, leader, operator }) => health !== "stalled" && leader >= 0 && leader !== operator,
  );
  return [
    stalled.length > 0 &&
      `Payments wait on ${stalled.length} of ${ledgers.length} ledgers: ${formatSubject("ledger", stalled, "is", "are")} stalled.`,
    administratorLedgerIds.length > 0 &&
      `${formatSubject("Ledger", administratorLedgerIds, "waits", "wait")} for the network's administrator.`,
    unreachableOperators.length > 0 &&
      `${formatSubject("Operator", unreachableOperators, "does", "do")} not answer this browser.`,
    ledByMember.length > 0 &&
      `${formatSubject("Ledger", ledByMember, "pays", "pay")} normally, led by a member instead of the operator.`,
    degraded.length > 0 &&
      `${formatSubject("Ledger", degraded, "is", "are")} degraded: a member does not vote, or new payments wait for missing history.`,
  ].filter((sentence) => typeof sentence === "string");
}
