import type { ChainFact_Route, Vacancy, Vacancy_Cause } from "@tarnwell/sdk";
import { formatExact } from "../formatting.js";

const VACANCY_CAUSES: Record<Vacancy_Cause, string> = {
  resignation: "resigned",
  silence: "stayed away too long",
  censorship: "held back payments",
  fraud: "cheated",
};

function describeVacancy({ cause, successor, ranking, passed }: Vacancy): string {
  const candidates = ranking.filter((member) => !passed.includes(member));
  const step =
    successor >= 0
      ? `Operator ${successor} has put up its stake and takes over next.`
      : ranking.length === 0
        ? "The members are drawing a lottery for its successor."
        : `The lottery offers the ledger to these operators in turn: ${candidates.join(", ") || "none is left"}.`;
  return `The operator ${VACANCY_CAUSES[cause]}. ${step}`;
}

/** Returns one sentence for each change of operator or members that is in progress. */
export function describeChanges({ ledger }: Pick<ChainFact_Route, "ledger">): string[] {
  const { vacancy, removals = [], pendingEpoch } = ledger;
  return [
    vacancy && describeVacancy(vacancy),
    ...removals.map(
      ({ member, deadline }) =>
        `Member ${member} is missing, and loses its seat unless it answers by block ${formatExact(deadline)}.`,
    ),
    pendingEpoch > 0 && `The ledger is being handed over to epoch ${pendingEpoch}.`,
  ].filter((sentence) => typeof sentence === "string");
}
