import type { RunRecord } from "../record.js";
import {
  checkEarningsMatchEntries,
  checkEarningsMatchFees,
  checkStatementOrigins,
  checkStatementRows,
  checkStatementSums,
} from "./accounting.js";
import { checkOutcomeDeadline, checkSettlementDeadline } from "./deadlines.js";
import {
  checkDeferredSubmissions,
  checkLoadCausesNoFreeze,
  checkOneWayPartitions,
  checkOverloadRefusals,
  checkRecoveryDeadline,
  checkSilenceEndsInVacancy,
  checkStoresSurviveCrashes,
  listSilencesWithoutVacancy,
} from "./faults.js";
import { checkFeedCursors, checkFeedEntries, checkFeedOrder } from "./feeds.js";
import {
  checkGrantLimits,
  checkGrantRejections,
  checkHeldAmounts,
  checkSplitsAtomic,
} from "./grants.js";
import {
  checkAcknowledgedEntries,
  checkCertificatesSurvive,
  checkHeaderChains,
  checkRealTimeOrder,
  checkWalletChains,
} from "./histories.js";
import {
  checkAbsenceStatements,
  checkRefundTotals,
  checkRequestProofs,
  checkRequestsPaidOnce,
} from "./merchants.js";
import { checkHonestStake, checkLedgersKept } from "./operators.js";
import { checkReadsNeedCredentials, checkReceiptsHideBalances } from "./privacy.js";
import {
  checkBalances,
  checkConservation,
  checkPayoutBalance,
  checkReserves,
  checkWithdrawalsPaid,
} from "./solvency.js";
import {
  checkEntryTimes,
  checkExactlyOnce,
  checkFinalAnswers,
  checkRejections,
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
  P1: [checkAcknowledgedEntries, checkCertificatesSurvive, checkStoresSurviveCrashes],
  P2: [checkExactlyOnce, checkSettlementDeadline, checkOutcomeDeadline],
  P3: [checkHeaderChains, checkWalletChains, checkRealTimeOrder],
  P4: [checkBalances, checkReserves, checkConservation],
  P5: [checkFinalAnswers, checkRejections, checkAbsenceStatements],
  merchants: [checkRequestsPaidOnce, checkRequestProofs, checkRefundTotals],
  grants: [checkGrantLimits, checkGrantRejections, checkHeldAmounts, checkSplitsAtomic],
  feed: [checkFeedEntries, checkFeedOrder, checkFeedCursors],
  statements: [checkStatementSums, checkStatementRows, checkStatementOrigins],
  earnings: [checkEarningsMatchEntries, checkEarningsMatchFees],
  time: [checkEntryTimes],
  payout: [checkWithdrawalsPaid, checkPayoutBalance],
  privacy: [checkReadsNeedCredentials, checkReceiptsHideBalances],
  operators: [checkHonestStake, checkLedgersKept, checkSilenceEndsInVacancy],
  load: [checkLoadCausesNoFreeze, checkDeferredSubmissions, checkOverloadRefusals],
  failover: [checkOneWayPartitions],
  api: [checkHonestAnswers],
  availability: [checkRecoveryDeadline, checkRunCompleted],
};

export function checkRecord(record: RunRecord): Violation[] {
  return runChecks(CHECKS, record);
}

export function runChecks<T>(
  checksByPromise: Record<string, ((record: T) => Iterable<string>)[]>,
  record: T,
): Violation[] {
  return Object.entries(checksByPromise).flatMap(([promise, checks]) =>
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

/** Counts the cases that `checkRecord` excuses, by their open bug of docs/known-issues.md. */
export function listOpenBugs(record: RunRecord): { bug: string; count: number }[] {
  const unexcused = { ...record, partitions: [] };
  const lateCount = Math.max(
    ...[checkOutcomeDeadline, checkSettlementDeadline].map(
      (check) => [...check(unexcused)].length - [...check(record)].length,
    ),
  );
  const silences = [...listSilencesWithoutVacancy(record)].filter(({ wasRedrawn }) => wasRedrawn);
  const refunds = record.requests.filter(
    ({ settlement }) =>
      settlement?.result.kind === "refusal" && settlement.result.reason === "no_headroom",
  );
  return [
    { bug: "j23-deadline-across-partition", count: lateCount },
    { bug: "silence-count-lost", count: silences.length },
    { bug: "j37-missing-headroom", count: refunds.length },
  ].filter(({ count }) => count > 0);
}
