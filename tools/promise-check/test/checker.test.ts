// Shows that the checker can fail: on altered copies of a real record, and on a real loss of data.
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { renameSync, rmSync } from "node:fs";
import { after, before, test } from "node:test";
import { parseAddress, ZERO_HASH } from "../src/api/encoding.js";
import type { WalletEntry } from "../src/api/types.js";
import { checkOutcomeDeadline, checkSettlementDeadline } from "../src/checks/deadlines.js";
import { CHECKS, checkRecord } from "../src/checks/index.js";
import { checkLedgersKept } from "../src/checks/operators.js";
import type { RequestRecord, RunRecord } from "../src/record.js";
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
  for (const amount of [10n ** 18n, 1n]) {
    await executeRequest(session.client, wallet, {
      kind: "withdraw",
      account: session.payoutSigner.key,
      amount: String(amount),
    });
  }
  const { requests, accessAttempts } = session.record;
  await waitUntil(
    "a transfer is refunded and a private call is refused",
    120_000,
    () =>
      requests.length > 100 &&
      requests.some(({ status }) => status === "refunded") &&
      accessAttempts.some(({ refusal }) => refusal === "unauthorized"),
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

/** Keeps one cross-ledger transfer waiting for its debit, while every ledger answers reads. */
function delayDebit(record: RunRecord, blockCount: number): RequestRecord {
  const { id } = findEntry(record, "credit").entry;
  const transfer = requireValue(
    record.requests.find(({ request }) => request.id === id),
    id,
  );
  const endMs = transfer.startMs + blockCount * record.blockIntervalMs;
  for (const item of [transfer, ...transfer.outcomes]) item.endMs = endMs;
  record.requests = [transfer];
  const reads = new Map(record.reads.map((read) => [parseAddress(read.address).ledger, read]));
  record.reads = [...reads.values()].flatMap((read) =>
    Array.from({ length: 20 }, (_, index) => {
      const startMs = transfer.startMs + (index * record.blockIntervalMs) / 4;
      return { ...read, startMs, endMs: startMs };
    }),
  );
  return transfer;
}

function vacateLedger(record: RunRecord, cause: string): void {
  const ledger = requireValue(record.blocks[0]?.ledgers[0], "ledger");
  const vacancy = { cause, epoch: ledger.current_epoch, vacated_at: "50" };
  getLast(record.blocks).ledgers.push({ ...ledger, vacancy });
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
    "checkOutcomeDeadline",
    "a debit more than 3 blocks after its submission",
    (record) => delayDebit(record, 3.1),
  ],
  [
    "checkOutcomeDeadline",
    "a transfer that never ends",
    (record) => delete delayDebit(record, 1).endMs,
  ],
  [
    "checkEntryTimes",
    "a time that decreases",
    (record) => Object.assign(getLast(findEntry(record, "debit").history), { time_millis: "1" }),
  ],
  [
    "checkEntryTimes",
    "a credit before its debit",
    (record) => {
      for (const entry of findEntry(record, "credit").history) entry.time_millis = "1";
    },
  ],
  [
    "checkLedgersKept",
    "a resignation that nobody requested",
    (record) => vacateLedger(record, "resignation"),
  ],
  ["checkWithdrawalsPaid", "an unpaid withdrawal", (record) => record.paidLeaves.clear()],
  [
    "checkReadsNeedCredentials",
    "a served call",
    (record) => Object.assign(getLast(record.accessAttempts), { refusal: undefined }),
  ],
  [
    "checkReceiptsHideBalances",
    "a whole entry in an outcome",
    (record) =>
      Object.assign(getLast(findRequest(record, "completed").outcomes).result, { balance: "1" }),
  ],
  [
    "checkReceiptsHideBalances",
    "a repeated salt",
    (record) =>
      Object.assign(findEntry(record, "credit").entry, {
        salt: findEntry(record, "debit").entry.salt,
      }),
  ],
  [
    "checkLedgersKept",
    "a vacancy without a long absence",
    (record) => vacateLedger(record, "silence"),
  ],
  [
    "checkLedgersKept",
    "an honest operator deposed for censorship",
    (record) => vacateLedger(record, "censorship"),
  ],
  [
    "checkAcknowledgedEntries",
    "a receipt for an entry that no history holds",
    (record) =>
      Object.assign(getLast(findRequest(record, "completed").outcomes).result, {
        commitment: ZERO_HASH,
      }),
  ],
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

for (const [check, delayTransfer] of [
  [checkSettlementDeadline, delayCredit],
  [checkOutcomeDeadline, (record: RunRecord) => delayDebit(record, 4)],
] as const) {
  test(`${check.name} excuses a delay only while a partition separates the quorums`, () => {
    const record = structuredClone(cleanRecord);
    delayTransfer(record);
    const countViolations = (end_ms: number) => {
      record.partitions = [{ start_ms: 0, end_ms, sides: [[0], [1], [2], [3]] }];
      return [...check(record)].length;
    };
    assert.ok(countViolations(Date.now() + 60_000) > 0, "the quorums span the sides");
    for (const epoch of record.blocks.flatMap((block) => block.epochs))
      epoch.members = [{ operator: epoch.ledger, key: ZERO_HASH }];
    assert.ok(countViolations(1) > 0, "the partition has ended");
    assert.equal(countViolations(Date.now() + 60_000), 0);
    const [first, second] = record.blocks;
    assert.ok(first && second);
    second.epochs = first.epochs.map((epoch) => ({
      ...epoch,
      members: [{ operator: 0, key: ZERO_HASH }],
    }));
    for (const block of record.blocks.slice(2)) block.epochs = [];
    assert.ok(countViolations(Date.now() + 60_000) > 0, "later epochs share a side");
  });
}

test("a late debit is excused by an outage or an honest node's overload, and nothing else", () => {
  const countViolations = (
    blockCount: number,
    mutate: (record: RunRecord, transfer: RequestRecord) => unknown,
  ) => {
    const record = structuredClone(cleanRecord);
    mutate(record, delayDebit(record, blockCount));
    return [...checkOutcomeDeadline(record)].length;
  };
  assert.equal(
    countViolations(2.9, () => {}),
    0,
  );
  assert.equal(
    countViolations(4, (record) =>
      record.reads.splice(0, Infinity, ...record.reads.filter((_, index) => index % 20 > 7)),
    ),
    0,
  );
  assert.equal(
    countViolations(4, (_, transfer) => transfer.overloadedNodes.add(0)),
    0,
  );
  assert.equal(
    countViolations(4, (record, transfer) => {
      transfer.overloadedNodes.add(0);
      record.byzantineOperators.add(0);
    }),
    1,
  );
});

test("a long absence excuses only a vacancy during it", () => {
  const record = structuredClone(cleanRecord);
  vacateLedger(record, "silence");
  record.longAbsences = [{ operator: 0, startHeight: 51, endHeight: 60 }];
  assert.equal([...checkLedgersKept(record)].length, 1);
  record.longAbsences = [{ operator: 0, startHeight: 50, endHeight: 60 }];
  assert.equal([...checkLedgersKept(record)].length, 0);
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
