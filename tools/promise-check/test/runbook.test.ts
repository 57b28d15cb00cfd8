// Shows that each check of a run with --runbook can fail, and what it excuses.
import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAddress, ZERO_HASH } from "../src/api/encoding.js";
import type { WalletEntry } from "../src/api/types.js";
import { runChecks } from "../src/checks/index.js";
import type { RequestRecord, SavedResult } from "../src/record.js";
import { RECOVERY_CHECKS } from "../src/runbook/checks.js";
import type { DiskFault, RecoveryRecord } from "../src/runbook/record.js";

const ADDRESS = formatAddress(0, ZERO_HASH);
const SAVED = { height: 9, endMs: 100, holders: [1] } as SavedResult;
const PAYMENT = {
  request: { id: "a", wallet: ADDRESS, action: { kind: "transfer", recipient: ADDRESS } },
  status: "completed",
  outcomes: [SAVED],
  settlement: SAVED,
} as RequestRecord;
const WIPED: DiskFault = {
  node: 1,
  isReplaced: true,
  backupMs: undefined,
  keepsStore: false,
  isAbsent: false,
};
const WARNING = { ledger: 0, absentNodes: [], namesFork: false };

/** By default, the payment has vanished after a warning, and its only holder was wiped. */
function listFailedChecks(types: string[], changes: Partial<RecoveryRecord> = {}): string[] {
  const record: RecoveryRecord = {
    payments: [PAYMENT],
    repeats: [],
    diskFaults: [WIPED],
    warnings: [WARNING],
    depositedAmount: 50n,
    finalEntries: [
      { id: "deposit", type: "deposit", amount: "50", fee: "0" },
      ...types.map((type) => ({ id: "a", type, amount: "5", fee: "0" })),
    ] as WalletEntry[],
    failures: [],
    ...changes,
  };
  return runChecks(RECOVERY_CHECKS, record).map(({ check }) => check);
}

test("a payment may vanish after a warning, if no running node holds it or branches conflict", () => {
  const diskFaults = [{ ...WIPED, keepsStore: true }];
  for (const changes of [
    {},
    { diskFaults: [{ ...WIPED, backupMs: 99 }] },
    { diskFaults, warnings: [{ ...WARNING, absentNodes: [1] }] },
    { diskFaults, warnings: [{ ...WARNING, namesFork: true }] },
  ])
    assert.deepEqual(listFailedChecks([], changes), []);
});

test("a payment may not vanish without a warning, or beside a copy on a running node", () => {
  for (const changes of [
    { warnings: [] },
    { warnings: [{ ...WARNING, ledger: 1 }] },
    { diskFaults: [] },
    { diskFaults: [{ ...WIPED, keepsStore: true }] },
    { diskFaults: [{ ...WIPED, backupMs: 101 }] },
  ])
    assert.deepEqual(listFailedChecks([], changes), ["checkDeclaredLosses"]);
});

test("a completed payment may not be refunded, paid twice or reported as expired", () => {
  assert.deepEqual(listFailedChecks(["debit", "credit"]), []);
  for (const failed of [
    listFailedChecks(["debit", "refund"]),
    listFailedChecks(["debit", "credit", "debit", "credit"]),
    listFailedChecks(["debit", "credit"], { repeats: [{ ...PAYMENT, status: "expired" }] }),
  ])
    assert.deepEqual(failed, ["checkRepairedPayments"]);
});

test("a credit without a debit creates money", () => {
  assert.deepEqual(listFailedChecks(["credit"]), ["checkRepairedPayments", "checkNoMoneyCreated"]);
});

test("a recovery that does not end is a violation", () => {
  assert.deepEqual(listFailedChecks([], { failures: ["timeout"] }), ["checkRecoveryCompleted"]);
});
