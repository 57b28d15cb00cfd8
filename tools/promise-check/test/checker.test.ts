// Shows that the checker can fail: on altered copies of a real record, and on a real loss of data.
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { renameSync, rmSync } from "node:fs";
import { after, before, test } from "node:test";
import { ZERO_HASH } from "../src/api/encoding.js";
import type { WalletEntry } from "../src/api/types.js";
import { CHECKS, checkRecord } from "../src/checks/index.js";
import { checkSettlementDeadline } from "../src/checks/transfers.js";
import type { RunRecord } from "../src/record.js";
import { executeRequest } from "../src/requests.js";
import type { CheckSession } from "../src/session.js";
import { requireValue, waitUntil } from "../src/support.js";
import { TestCluster } from "./cluster.js";

const cluster = new TestCluster(4, 3);
let session: CheckSession;
let cleanRecord: RunRecord;

before(async () => {
  await cluster.startCluster();
  session = cluster.createSession(randomInt(1e9));
  await session.startLoad(40);
  const wallet = requireValue(session.wallets[0], "wallet");
  await executeRequest(session.client, wallet, {
    kind: "withdraw",
    account: wallet.signer.key,
    amount: String(10n ** 18n),
  });
  await waitUntil(
    "a transfer is refunded",
    120_000,
    () =>
      session.record.requests.length > 100 &&
      session.record.requests.some(({ status }) => status === "refunded"),
  );
  cleanRecord = await session.finishRun();
});

after(async () => {
  session?.abortRun("the tests have ended");
  await cluster.stopCluster();
});

function getLast<T>(items: Iterable<T>): T {
  return requireValue([...items].at(-1), "last item");
}

/** Returns a matching entry of a cross-ledger transfer, and the history that holds it. */
function findEntry(
  record: RunRecord,
  type: string,
): { entry: WalletEntry; history: WalletEntry[] } {
  const isMatch = (entry: WalletEntry) => entry.type === type && entry.channel_sequence !== "0";
  const history = requireValue(
    [...record.finalHistories.values()].find((entries) => entries.some(isMatch)),
    `history with a ${type}`,
  );
  return { entry: requireValue(history.find(isMatch), type), history };
}

function findRequest(record: RunRecord, status: string) {
  return requireValue(
    record.requests.find((request) => request.status === status),
    `${status} request`,
  );
}

function delayCredit(record: RunRecord): void {
  const { entry } = findEntry(record, "credit");
  const debitHeight = Number(entry.chain_height);
  entry.chain_height = String(debitHeight + 4);
  record.reads = record.reads.flatMap((read) =>
    [0, 1, 2, 3].map((offset) => ({ ...read, chainHeight: debitHeight + offset })),
  );
}

const MUTATIONS: [check: string, defect: string, mutate: (record: RunRecord) => unknown][] = [
  [
    "checkAcknowledgedEntries",
    "a dropped entry",
    (record) => findEntry(record, "debit").history.pop(),
  ],
  [
    "checkAcknowledgedEntries",
    "a repeated event",
    (record) =>
      getLast(record.streams.values()).unshift(
        getLast(getLast(record.streams.values())),
        getLast(getLast(record.streams.values())),
      ),
  ],
  [
    "checkCertificatesSurvive",
    "an epoch that ends below a certificate",
    (record) => {
      for (const epoch of record.blocks.flatMap((block) => block.epochs))
        epoch.end = { height: "2", hash: ZERO_HASH };
    },
  ],
  [
    "checkExactlyOnce",
    "a second credit",
    (record) => findEntry(record, "credit").history.push(findEntry(record, "credit").entry),
  ],
  [
    "checkExactlyOnce",
    "a credit and a refund",
    (record) =>
      findEntry(record, "refund").history.push({
        ...findEntry(record, "refund").entry,
        type: "credit",
      }),
  ],
  [
    "checkExactlyOnce",
    "an altered amount",
    (record) => Object.assign(findEntry(record, "credit").entry, { amount: "0" }),
  ],
  [
    "checkExactlyOnce",
    "an unsigned debit",
    (record) =>
      record.requests.splice(record.requests.indexOf(findRequest(record, "completed")), 1),
  ],
  ["checkSettlementDeadline", "a credit four live blocks late", delayCredit],
  [
    "checkHeaderChains",
    "a fork",
    (record) => record.headers.set(ZERO_HASH, getLast(record.headers.values())),
  ],
  [
    "checkWalletChains",
    "reordered entries",
    (record) => findEntry(record, "debit").history.reverse(),
  ],
  [
    "checkRealTimeOrder",
    "a stale read",
    (record) =>
      record.reads.push({ ...requireValue(record.reads[0], "read"), startMs: 1e12, endMs: 2e12 }),
  ],
  [
    "checkBalances",
    "a balance from nowhere",
    (record) => Object.assign(findEntry(record, "credit").entry, { balance: "1" }),
  ],
  [
    "checkReserves",
    "balances above the reserves",
    (record) => Object.assign(getLast(record.headers.values()).totals, { reserves: "0" }),
  ],
  [
    "checkReserves",
    "reserves above the vault",
    (record) =>
      Object.assign(getLast(record.headers.values()).totals, { reserves: String(10n ** 18n) }),
  ],
  [
    "checkConservation",
    "a changed supply",
    (record) => Object.assign(getLast(record.summaries), { stake_balances: "0" }),
  ],
  [
    "checkConservation",
    "an inflated ledger",
    (record) => getLast(record.finalRemainders).otherBalances++,
  ],
  [
    "checkConservation",
    "a repeated payout",
    (record) => Object.assign(record, { payoutBalance: (record.payoutBalance ?? 0n) + 1n }),
  ],
  [
    "checkFinalAnswers",
    "a request without an answer",
    (record) => Object.assign(findRequest(record, "completed"), { status: "unknown" }),
  ],
  [
    "checkFinalAnswers",
    "a payment reported as expired",
    (record) => Object.assign(findRequest(record, "completed"), { status: "expired" }),
  ],
  [
    "checkFinalAnswers",
    "two outcomes of one id",
    (record) =>
      findRequest(record, "completed").outcomes.push(...findRequest(record, "rejected").outcomes),
  ],
  [
    "checkRejections",
    "a funded request rejected",
    (record) => Object.assign(findRequest(record, "rejected").request.action, { amount: "1" }),
  ],
  [
    "checkHonestStake",
    "a forfeited honest stake",
    (record) =>
      getLast(record.blocks).stake_events.push({
        ledger: 0,
        operator: 0,
        kind: "forfeited",
        amount: "1",
      }),
  ],
  [
    "checkHonestAnswers",
    "an invalid proof",
    (record) => record.invalidAnswers.push({ node: 0, detail: "read" }),
  ],
  ["checkRunCompleted", "a crash", (record) => record.failures.push("crash")],
];

test("a run without faults passes", () => assert.deepEqual(checkRecord(cleanRecord), []));

test("every check has a mutation", () => {
  assert.deepEqual(
    new Set(MUTATIONS.map(([check]) => check)),
    new Set(
      Object.values(CHECKS)
        .flat()
        .map((check) => check.name),
    ),
  );
});

for (const [check, defect, mutate] of MUTATIONS) {
  test(`${check} reports ${defect}`, () => {
    const record = structuredClone(cleanRecord);
    mutate(record);
    assert.ok(checkRecord(record).some((violation) => violation.check === check));
  });
}

test("a late credit is excused only while a partition separates all replicas", () => {
  const record = structuredClone(cleanRecord);
  delayCredit(record);
  const countViolations = (end_ms: number) => {
    record.partitions = [{ start_ms: 0, end_ms, sides: [[0], [1], [2], [3]] }];
    return [...checkSettlementDeadline(record)].length;
  };
  assert.ok(countViolations(Date.now()) > 0, "the quorums span the sides");
  for (const epoch of record.blocks.flatMap((block) => block.epochs)) epoch.members = [];
  assert.ok(countViolations(1) > 0, "the partition has ended");
  assert.equal(countViolations(Date.now()), 0);
});

test("a rollback of every disk, which is outside the fault model, violates P1 and P3", async () => {
  session = cluster.createSession(randomInt(1e9));
  await session.startLoad(40);
  await Promise.all(
    cluster.names.map((name) => cluster.copyDirectory(name, `${cluster.directory}/copy-${name}`)),
  );
  const requestCount = session.record.requests.length;
  await waitUntil(
    "the load has 50 more requests",
    60_000,
    () => session.record.requests.length > requestCount + 50,
  );
  await session.drainLoad();
  for (const name of cluster.names) {
    await cluster.getProcess(name).killProcess();
    rmSync(cluster.getDirectory(name), { recursive: true });
    renameSync(`${cluster.directory}/copy-${name}`, cluster.getDirectory(name));
  }
  for (const name of cluster.names) cluster.startProcess(name);
  await session.readFinalHistories();
  const promises = checkRecord(session.record).map((violation) => violation.promise);
  assert.ok(promises.includes("P1") && promises.includes("P3"), `violated only ${promises}`);
});
