// Shows that the checker can fail: on altered copies of a real record, and on a real loss of data.
import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { readFileSync, renameSync, rmSync } from "node:fs";
import { after, before, test } from "node:test";
import { computeRequestId, parseAddress, ZERO_HASH } from "../src/api/encoding.js";
import type { Transfer, WalletEntry } from "../src/api/types.js";
import { checkOutcomeDeadline, checkSettlementDeadline } from "../src/checks/deadlines.js";
import {
  checkDeferredSubmissions,
  checkOneWayPartitions,
  checkOverloadRefusals,
  checkRecoveryDeadline,
} from "../src/checks/faults.js";
import { CHECKS, checkRecord, listOpenBugs } from "../src/checks/index.js";
import { checkLedgersKept, listVacancies } from "../src/checks/operators.js";
import { ProcessCluster } from "../src/cluster.js";
import type {
  BoundedFault,
  GrantRecord,
  RequestRecord,
  RunRecord,
  StatementRecord,
} from "../src/record.js";
import { executeRequest } from "../src/requests.js";
import type { CheckSession } from "../src/session.js";
import { requireValue, waitUntil } from "../src/support.js";

const cluster = new ProcessCluster(4, 3);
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
  const { requests, accessAttempts, absences } = session.record;
  await waitUntil(
    "the record has a refund, a refused private call, a partial refund, an absence, a capture, a split and a statement with rows",
    120_000,
    () =>
      requests.length > 100 &&
      requests.some(({ status }) => status === "refunded") &&
      accessAttempts.some(({ refusal }) => refusal === "unauthorized") &&
      requests.some(isCompletedRefund) &&
      absences.length > 0 &&
      listCaptures(session.record).length > 0 &&
      listDebitedSplits(session.record).length > 0 &&
      session.record.statements.some(({ document }) => document.rows.length > 0),
  );
  cleanRecord = await session.finishRun();
});

after(async () => {
  session?.abortRun("the tests have ended");
  await cluster.stopCluster();
});

function isCompletedRefund({ request: { action }, status }: RequestRecord): boolean {
  return status === "completed" && action.kind === "transfer" && action.memo.startsWith("refund ");
}

/** Lists the completed payments of holds that outlast the test. */
function listCaptures({
  grants,
  requests,
}: RunRecord): { hold: GrantRecord; capture: RequestRecord }[] {
  return grants
    .filter(({ terms }) => terms.is_hold && terms.lifetime_seconds !== "1")
    .flatMap((hold) =>
      requests
        .filter(
          ({ request, status }) => request.grant?.grant_id === hold.id && status === "completed",
        )
        .map((capture) => ({ hold, capture })),
    );
}

function listDebitedSplits({ splits, requests }: RunRecord): string[][] {
  return splits.filter(([id]) =>
    requests.some(({ request, status }) => request.id === id && status === "completed"),
  );
}

/** Adds a payment of 1 under a hold, which was rejected just after the hold's creation. */
function addRejectedCapture(record: RunRecord, reason: string): void {
  const { hold, capture } = getLast(listCaptures(record));
  hold.createdMs--;
  const action = { ...capture.request.action, amount: "1" };
  const request = { ...capture.request, id: randomUUID(), action };
  const result = { kind: "rejection", request, reason } as const;
  const outcomes = [{ ...getLast(capture.outcomes), result, timeMs: hold.createdMs }];
  record.requests.push({ ...capture, request, outcomes });
}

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

/** Returns the payment of a payment request, and its credit in the final history. */
function findRequestPayment(record: RunRecord): { payment: RequestRecord; credit: WalletEntry } {
  const { payment_id } = getLast(record.requestPayments);
  const entries = [...record.finalHistories.values()].flat();
  return {
    payment: getLast(record.requests.filter(({ request }) => request.id === payment_id)),
    credit: getLast(entries.filter(({ id, type }) => id === payment_id && type === "credit")),
  };
}

/** Adds an earlier attempt at a paid request, which was returned for `reason`. */
function addReturnedPayment(record: RunRecord, reason: string): void {
  const { payment, credit } = findRequestPayment(record);
  const request = { ...payment.request, id: randomUUID() };
  const timeMs = Number(credit.time_millis) - 1;
  const result = { kind: "refusal", source: 0, channel_sequence: "1", reason } as const;
  const settlement = { ...requireValue(payment.settlement, "settlement"), result, timeMs };
  record.requests.push({ ...payment, request, settlement });
}

/** Declares a fault of ledger 0 that lasts from its first read to its last. */
function declareFault(record: RunRecord, kind: BoundedFault["kind"]): BoundedFault {
  const reads = record.reads.filter(({ address }) => parseAddress(address).ledger === 0);
  const { startMs } = requireValue(reads[0], "read");
  const endMs = Number(getLast(record.blocks).timestamp_ms) - record.timeOriginMs;
  record.boundedFaults.push({ kind, ledger: 0, startMs, endMs });
  return getLast(record.boundedFaults);
}

/** Replaces the reads by one every 100 ms on each ledger, except during an initial outage. */
function replaceReads(record: RunRecord, { startMs, endMs }: BoundedFault, outageMs: number): void {
  const reads = new Map(record.reads.map((read) => [parseAddress(read.address).ledger, read]));
  record.reads = [...reads.values()].flatMap((read) =>
    Array.from({ length: (endMs - startMs) / 100 + 2 }, (_, index) => ({
      ...read,
      startMs: startMs + 100 * index,
      endMs: startMs + Math.max(100 * index, outageMs),
    })),
  );
}

function freezeLedger(record: RunRecord, kind: BoundedFault["kind"]): void {
  replaceReads(record, declareFault(record, kind), 0);
  getLast(record.blocks).outcomes.push({ base: { ledger: 0 }, verdict: "blameless" });
}

/** Defers a cross-ledger transfer 10 s into an overload, which began with an outage. */
function deferSubmission(record: RunRecord, outageMs: number): void {
  const fault = declareFault(record, "overload");
  fault.endMs = fault.startMs + 15_000;
  replaceReads(record, fault, outageMs);
  const { id } = findEntry(record, "credit").entry;
  const { request } = getLast(record.requests.filter((item) => item.request.id === id));
  record.deferredSubmissions = [{ node: 0, request, timeMs: fault.startMs + 10_000 }];
}

/** Replaces the requests by `requestCount` concurrent ones, and refuses the first after `waitMs`. */
function refuseRequest(record: RunRecord, requestCount: number, waitMs: number): void {
  const request = { ...getLast(record.requests), startMs: 0, endMs: 10_000, outcomes: [] };
  record.requests = Array.from({ length: requestCount }, (_, index) => ({
    ...request,
    overloadRefusals: index === 0 ? [{ node: 0, timeMs: waitMs }] : [],
  }));
}

/** Ends a fault after the last read, and appends `blockCount` blocks in which ledger 0 is down. */
function extendOutage(record: RunRecord, blockCount: number, reporters?: number[]): void {
  const last = getLast(record.blocks);
  const ledger = requireValue(record.blocks[0]?.ledgers[0], "ledger");
  const startMs = Number(last.timestamp_ms) + 60_000;
  record.reads = record.reads.filter(({ address }) => parseAddress(address).ledger === 0);
  record.faultEndTimesMs = [startMs - record.timeOriginMs];
  for (let index = 1; index <= blockCount; index++) {
    const ledgers = reporters && index === 1 ? [{ ...ledger, takeover: { reporters } }] : [];
    record.blocks.push({ ...last, timestamp_ms: String(startMs + index), ledgers });
  }
}

function getLongestFeed(record: RunRecord): WalletEntry[] {
  return getLast([...record.feeds.values()].sort((left, right) => left.length - right.length));
}

function findStatement(record: RunRecord): StatementRecord {
  return getLast(record.statements.filter(({ document }) => document.rows.length > 0));
}

type Mutation = [check: string, defect: string, mutate: (record: RunRecord) => unknown];

const MUTATIONS: Mutation[] = [
  ["checkFeedEntries", "a gap", (record) => getLongestFeed(record).splice(4, 1)],
  ["checkFeedEntries", "a missing last event", (record) => getLongestFeed(record).pop()],
  [
    "checkFeedEntries",
    "a repeated event",
    (record) => getLongestFeed(record).push(getLast(getLongestFeed(record))),
  ],
  [
    "checkFeedEntries",
    "a wallet without the key",
    (record) => record.viewKeyRequests.delete(getLast(record.viewKeyRequests.keys())),
  ],
  [
    "checkFeedOrder",
    "events that are sorted by wallet",
    (record) => {
      for (const feed of record.feeds.values())
        feed.sort((left, right) => left.wallet.localeCompare(right.wallet));
    },
  ],
  [
    "checkFeedOrder",
    "a stale head",
    (record) =>
      record.feedHeads.push({
        ...requireValue(record.feedHeads[0], "head"),
        startMs: 1e12,
        endMs: 2e12,
      }),
  ],
  [
    "checkFeedCursors",
    "a resumed cursor that repeats an event",
    (record) => getLast(record.feedPages).cursor++,
  ],
  [
    "checkFeedCursors",
    "a head of other events",
    (record) => Object.assign(getLast(record.feedHeads).state, { head: ZERO_HASH }),
  ],
  [
    "checkStatementSums",
    "a wrong closing balance",
    (record) => Object.assign(findStatement(record).document, { closing_balance: "-1" }),
  ],
  [
    "checkStatementRows",
    "a wrong opening balance",
    (record) => Object.assign(findStatement(record).document, { opening_balance: "-1" }),
  ],
  [
    "checkStatementRows",
    "an altered row",
    (record) =>
      Object.assign(getLast(findStatement(record).document.rows).entry, { memo: "altered" }),
  ],
  [
    "checkStatementRows",
    "a missing last row",
    (record) => {
      const statement = findStatement(record);
      statement.knownSequence = requireValue(statement.document.rows.pop(), "row").entry.sequence;
    },
  ],
  [
    "checkStatementRows",
    "a row at the period's end",
    (record) => {
      const statement = findStatement(record);
      statement.toMs = Date.parse(getLast(statement.document.rows).entry.time);
    },
  ],
  ...(["request", "batch", "refunded_payment"] as const).map(
    (field): Mutation => [
      "checkStatementOrigins",
      `a false ${field}`,
      (record) =>
        Object.assign(getLast(findStatement(record).document.rows), { [field]: randomUUID() }),
    ],
  ),
  [
    "checkEarningsMatchEntries",
    "fees that count for another operator",
    (record) => getLast(record.finalEarnings.flatMap(({ operators }) => operators)).operator++,
  ],
  [
    "checkEarningsMatchFees",
    "a fee that nobody earns",
    (record) => Object.assign(findEntry(record, "debit").entry, { fee: "11" }),
  ],
  [
    "checkGrantLimits",
    "a capture beyond its hold",
    (record) => Object.assign(getLast(listCaptures(record)).hold.terms, { limit: "399" }),
  ],
  [
    "checkGrantLimits",
    "a capture after a release",
    (record) => Object.assign(getLast(listCaptures(record)).hold, { endedMs: 0 }),
  ],
  [
    "checkGrantRejections",
    "a false limit",
    (record) => addRejectedCapture(record, "limit_exceeded"),
  ],
  ["checkGrantRejections", "a forgotten hold", (record) => addRejectedCapture(record, "no_grant")],
  [
    "checkGrantRejections",
    "an unfunded hold",
    (record) => addRejectedCapture(record, "insufficient_funds"),
  ],
  [
    "checkHeldAmounts",
    "held money that is spent",
    (record) => {
      const { hold } = getLast(listCaptures(record));
      hold.createdMs -= 100_000;
      hold.terms.limit = String(10n ** 18n);
    },
  ],
  [
    "checkSplitsAtomic",
    "a row without a debit",
    (record) => getLast(listDebitedSplits(record)).push(randomUUID()),
  ],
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
    (record) =>
      Object.assign(getLast(record.accessAttempts), {
        refusal: undefined,
        credential: "another payment",
      }),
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
    "checkPayoutBalance",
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
  [
    "checkPayoutBalance",
    "a flood that pays no slot fee",
    (record) => {
      const flood = getLast(
        record.blocks
          .flatMap((block) => block.transactions)
          .filter(({ kind }) => kind === "withdrawal"),
      );
      requireValue(record.blocks[0], "block").transactions.push(...Array(200).fill(flood));
    },
  ],
  [
    "checkRequestsPaidOnce",
    "two credits for one request",
    (record) => {
      const { payment, credit } = findRequestPayment(record);
      const id = randomUUID();
      record.requests.push({ ...payment, request: { ...payment.request, id } });
      getLast(record.finalHistories.values()).push({ ...credit, id });
    },
  ],
  [
    "checkRequestsPaidOnce",
    "a credit at the expiry",
    (record) => {
      const { payment, credit } = findRequestPayment(record);
      credit.time_millis = `${(payment.request.action as Transfer).terms?.expires}000`;
    },
  ],
  [
    "checkRequestsPaidOnce",
    "a false already_paid",
    (record) => addReturnedPayment(record, "already_paid"),
  ],
  [
    "checkRequestsPaidOnce",
    "a false request_expired",
    (record) => addReturnedPayment(record, "request_expired"),
  ],
  [
    "checkRequestsPaidOnce",
    "a false expiry_too_far",
    (record) => addReturnedPayment(record, "expiry_too_far"),
  ],
  [
    "checkRequestProofs",
    "a proof that names another payment",
    (record) => Object.assign(getLast(record.requestPayments), { payment_id: randomUUID() }),
  ],
  [
    "checkRefundTotals",
    "refunds above the payment",
    (record) => {
      const { credit } = findRequestPayment(record);
      const refund = { ...credit, id: randomUUID(), memo: `refund ${credit.id} a` };
      getLast(record.finalHistories.values()).push(refund, { ...refund, amount: "1" });
    },
  ],
  [
    "checkAbsenceStatements",
    "a used id that is stated absent",
    (record) => {
      const { wallet, id } = findRequest(record, "rejected").request;
      record.absences.push({
        node: 0,
        address: wallet,
        chainHeight: record.blocks.length + 1,
        ids: [id],
      });
    },
  ],
  [
    "checkAbsenceStatements",
    "a paid request that is stated absent",
    (record) => {
      const transfer = findRequestPayment(record).payment.request.action as Transfer;
      const ids = [computeRequestId(transfer, 15)];
      record.absences.push({
        node: 0,
        address: transfer.recipient,
        chainHeight: record.blocks.length + 1,
        ids,
      });
    },
  ],
  ["checkLoadCausesNoFreeze", "a freeze under load", (record) => freezeLedger(record, "overload")],
  ["checkOneWayPartitions", "a freeze", (record) => freezeLedger(record, "one_way")],
  [
    "checkOneWayPartitions",
    "an outage of 2.1 s",
    (record) => replaceReads(record, declareFault(record, "one_way"), 2100),
  ],
  [
    "checkSilenceEndsInVacancy",
    "a silence without a vacancy",
    (record) => declareFault(record, "silence"),
  ],
  [
    "checkDeferredSubmissions",
    "a refusal for a live destination",
    (record) => deferSubmission(record, 0),
  ],
  [
    "checkStoresSurviveCrashes",
    "an undamaged store that is discarded",
    (record) => record.discardedStores.push(0),
  ],
  ["checkOverloadRefusals", "a refusal by an idle ledger", (record) => refuseRequest(record, 1, 5)],
  ["checkRecoveryDeadline", "an outage of 16 blocks", (record) => extendOutage(record, 16)],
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
    assert.equal(listOpenBugs(record)[0]?.bug, "j23-deadline-across-partition");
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

test("a late debit is excused by an outage, and not by a refusal for overload", () => {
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
  const refuseAfter = (blockCount: number) => (record: RunRecord, transfer: RequestRecord) =>
    transfer.overloadRefusals.push({
      node: 0,
      timeMs: transfer.startMs + blockCount * record.blockIntervalMs,
    });
  assert.equal(countViolations(4, refuseAfter(3.9)), 1);
});

test("a refusal for overload needs many undecided requests, or an old one", () => {
  const countViolations = (requestCount: number, waitMs: number) => {
    const record = structuredClone(cleanRecord);
    refuseRequest(record, requestCount, waitMs);
    return [...checkOverloadRefusals(record)].length;
  };
  assert.deepEqual(
    [countViolations(15, 399), countViolations(16, 5), countViolations(1, 400)],
    [1, 0, 0],
  );
});

test("a missing report does not excuse an outage of over 15 blocks", () => {
  const countViolations = (blockCount: number, reporters?: number[]) => {
    const record = structuredClone(cleanRecord);
    extendOutage(record, blockCount, reporters);
    return [...checkRecoveryDeadline(record)].length;
  };
  assert.deepEqual(
    [countViolations(15), countViolations(30, [1, 2]), countViolations(30, [1, 2, 3])],
    [0, 1, 1],
  );
});

test("an outage of 1.9 s, and a refusal for a destination that was down, are no violations", () => {
  const record = structuredClone(cleanRecord);
  replaceReads(record, declareFault(record, "one_way"), 1900);
  assert.deepEqual([...checkOneWayPartitions(record)], []);
  deferSubmission(record, 9000);
  assert.deepEqual([...checkDeferredSubmissions(record)], []);
});

test("a long absence excuses only a vacancy during it", () => {
  const record = structuredClone(cleanRecord);
  vacateLedger(record, "silence");
  record.longAbsences = [{ operator: 0, startHeight: 51, endHeight: 60 }];
  assert.equal([...checkLedgersKept(record)].length, 1);
  record.longAbsences = [{ operator: 0, startHeight: 50, endHeight: 60 }];
  assert.equal([...checkLedgersKept(record)].length, 0);
});

test("false accusers excuse a vacancy only as a majority, and only while they accuse", () => {
  const record = structuredClone(cleanRecord);
  vacateLedger(record, "silence");
  const { members } = getLast(listVacancies(record));
  const countViolations = (accuserCount: number, endHeight: number) => {
    record.falseAccusations = [
      { operators: members.slice(0, accuserCount), startHeight: 0, endHeight },
    ];
    return [...checkLedgersKept(record)].length;
  };
  assert.deepEqual(
    [countViolations(1, 50), countViolations(2, 49), countViolations(2, 50)],
    [1, 1, 0],
  );
  // Accusations cause neither of these.
  vacateLedger(record, "resignation");
  vacateLedger(record, "fraud");
  assert.equal(countViolations(2, 50), 2);
});

test("a rollback of every disk, which is outside the fault model, violates P1 and P3", async () => {
  const seed = randomInt(1e9);
  session = cluster.createSession(seed);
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
  // A host that is rolled back also reboots, which erases the chain's memory of its last block.
  const mappings = readFileSync(`/proc/${cluster.getProcess("chain").child.pid}/maps`, "utf8");
  rmSync(requireValue(/\/dev\/shm\/tarnwell-chain-\w+/.exec(mappings)?.[0], "tip marker"));
  for (const name of cluster.names) {
    await cluster.getProcess(name).killProcess();
    rmSync(cluster.getDirectory(name), { recursive: true });
    renameSync(`${cluster.directory}/copy-${name}`, cluster.getDirectory(name));
  }
  for (const name of cluster.names) cluster.startProcess(name);
  // The chain replaces its blocks since the copy, so only a new follower learns of their epochs.
  const { record } = session;
  session.abortRun("the disks are rolled back");
  session = cluster.createSession(seed);
  await session.followChain();
  await session.readFinalHistories();
  record.finalHistories = session.record.finalHistories;
  record.reads.push(...session.record.reads);
  const promises = checkRecord(record).map((violation) => violation.promise);
  assert.ok(promises.includes("P1") && promises.includes("P3"), `violated only ${promises}`);
});
