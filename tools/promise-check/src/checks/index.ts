import type { RunRecord } from "../record.js";
import {
  checkAcknowledgedEntries,
  checkCertificatesSurvive,
  checkHeaderChains,
  checkRealTimeOrder,
  checkWalletChains,
} from "./histories.js";
import { checkBalances, checkConservation, checkHonestStake, checkReserves } from "./solvency.js";
import {
  checkExactlyOnce,
  checkFinalAnswers,
  checkRejections,
  checkSettlementDeadline,
} from "./transfers.js";

export interface Violation {
  promise: string;
  check: string;
  count: number;
  examples: string[];
}

function checkHonestAnswers(record: RunRecord): string[] {
  return record.invalidAnswers
    .filter(({ node }) => !record.byzantineOperators.has(node))
    .map(({ node, detail }) => `honest operator ${node} sent an invalid answer to ${detail}`);
}

function checkRunCompleted(record: RunRecord): string[] {
  return record.failures;
}

export const CHECKS: Record<string, ((record: RunRecord) => Iterable<string>)[]> = {
  P1: [checkAcknowledgedEntries, checkCertificatesSurvive],
  P2: [checkExactlyOnce, checkSettlementDeadline],
  P3: [checkHeaderChains, checkWalletChains, checkRealTimeOrder],
  P4: [checkBalances, checkReserves, checkConservation],
  P5: [checkFinalAnswers, checkRejections],
  stake: [checkHonestStake],
  api: [checkHonestAnswers],
  availability: [checkRunCompleted],
};

export function checkRecord(record: RunRecord): Violation[] {
  return Object.entries(CHECKS).flatMap(([promise, checks]) =>
    checks.flatMap((check) => {
      const details = [...check(record)];
      return details.length === 0
        ? []
        : [
            {
              promise,
              check: check.name,
              count: details.length,
              examples: [...new Set(details)].slice(0, 5),
            },
          ];
    }),
  );
}
