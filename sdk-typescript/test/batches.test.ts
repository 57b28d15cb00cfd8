// Runs test-vectors/batches.json, and concurrent runs, against a ledger in memory.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { sha256 } from "@noble/hashes/sha2.js";
import fc from "fast-check";
import { formatAddress } from "../src/address.js";
import { BatchClaims, createBatchLog, createRowLog } from "../src/batch-claims.js";
import { BatchHistory } from "../src/batch-history.js";
import { type BatchContext, BatchPayer } from "../src/batch-payment.js";
import {
  computeBatchUuid,
  computeRecoveryId,
  computeRowId,
  computeViewKeyChangeId,
  deriveId,
} from "../src/ids.js";
import {
  type Answer_Outcome,
  BatchInUseError,
  ChangedRowError,
  ConflictError,
  FormatError,
  type HistoryPage,
  type InvalidRowError,
  type Request,
  type RequestResult,
  SimilarRowError,
  TimeoutError,
  type WalletEntry,
} from "../src/index.js";
import { createKey, getKeyAddress } from "../src/keys.js";
import { RequestSender } from "../src/request-sender.js";
import { listFingerprintRecordIds } from "../src/row-fingerprints.js";
import { derivePublicKey } from "../src/signatures.js";
import { type Attempt, type Content, SlotTree } from "../src/slot-tree.js";
import { addAbortCallback } from "../src/timeouts.js";
import { expectFailure } from "./expected-failure.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../test-vectors/batches.json", import.meta.url), "utf8"),
);
const { batch_id: batchId, recipient } = vectors;

type Status = "completed" | "refunded";

const DAY_MILLIS = 86_400_000n;

function createHeaderProof(timeMillis = 0n, chainHeight = 0n, height = 0n) {
  return { ancestors: [], certificate: { header: { timeMillis, chainHeight, height } } };
}

class MemoryLedger {
  readonly slots = new Map<string, Content & { status: Status }>();
  readonly claims = new Map<string, Pick<Request, "action" | "expiry">>();
  /** The ledger time of each slot and claim, by id. */
  readonly outcomeTimes = new Map<string, bigint>();
  readonly outsideDebits: WalletEntry[] = [];
  timeMillis = 1_800_000_000_000n;
  chainHeight = 100n;
  historyReadCount = 0;
  /** The number of updates between a debit and its refund. */
  refundHeightOffset = 0n;

  /** `decideStatus` resolves when a submission applies. */
  constructor(public decideStatus: (expiry: bigint) => Promise<Status> = async () => "completed") {}

  createPayer(contents: Content[], to = recipient): BatchPayer {
    const rows = contents.map(({ amount, memo }) => ({ to, amount, memo }));
    return new BatchPayer(this.createContext(to), { id: batchId, rows }, {});
  }

  payOutsideBatch(counterparty: string, amount: bigint, memo: string, id = "by hand"): void {
    const { timeMillis } = this;
    const debit = { type: "debit", id, counterparty, amount, memo, timeMillis, salt: "00000000" };
    const sequence = BigInt(this.outsideDebits.length + 1);
    this.outsideDebits.push({ ...debit, sequence } as WalletEntry);
  }

  createContext(to = recipient): BatchContext {
    const ledger = this;
    const getResult = (id: string) => ({ id, status: this.slots.get(id)?.status }) as RequestResult;
    return {
      fee: 1n,
      client: { hasLedger: async () => true, isWalletOpen: async () => true },
      wallet: {
        address: recipient,
        getHistory: async ({ after } = {}) =>
          ({
            entries: after === undefined ? [] : this.outsideDebits.slice(Number(after)),
            balance: 1000n,
            sequence: BigInt(this.outsideDebits.length),
            chainHeight: this.chainHeight,
            height: BigInt(this.slots.size),
            timeMillis: this.timeMillis,
          }) as HistoryPage,
        async *readStatement() {
          ledger.historyReadCount++;
          yield* ledger.outsideDebits;
        },
      },
      outcomes: {
        requireUpdate: () => {},
        fetchRefundHeight: async ({ id }) =>
          BigInt([...this.slots.keys()].indexOf(id) + 1) + this.refundHeightOffset,
        findOutcome: async (id) => {
          const request = this.claims.get(id);
          const header = createHeaderProof(
            this.outcomeTimes.get(id),
            request && request.expiry - 30n,
          );
          const proof = { result: { kind: "rejection", request }, header };
          return request && ({ proof } as unknown as Answer_Outcome);
        },
        findResult: async (id) => {
          const slot = this.slots.get(id);
          const result = {
            kind: "redacted_entry",
            type: "debit",
            id,
            counterparty: to,
            ...slot,
          };
          const height = BigInt([...this.slots.keys()].indexOf(id) + 1);
          const header = createHeaderProof(this.outcomeTimes.get(id), 0n, height);
          const outcome = { proof: { result, header } } as unknown as Answer_Outcome;
          return slot && { outcome, result: { ...getResult(id), isRepeat: true } };
        },
      },
      sender: {
        submitOnce: async ({ id, action, limitExpiry, onUnused }) => {
          const { amount, memo } = action as Content;
          const expiry = this.chainHeight + 30n;
          if (!this.outcomeTimes.has(id)) this.outcomeTimes.set(id, this.timeMillis);
          if (!limitExpiry) {
            if (!this.claims.has(id)) this.claims.set(id, { action, expiry });
            return { id, status: "rejected", reason: "insufficient_funds" };
          }
          const rowExpiry = await limitExpiry(expiry);
          await onUnused?.();
          const status = await this.decideStatus(rowExpiry);
          const earlier = this.slots.get(id);
          if (earlier && (earlier.amount !== amount || earlier.memo !== memo))
            throw new ConflictError();
          if (!earlier) this.slots.set(id, { amount, memo, status });
          return { ...getResult(id), ...(earlier && { isRepeat: true }) };
        },
      },
    };
  }
}

test("batches.json: batch ids", () => {
  for (const { text, uuid } of vectors.batch_ids) assert.equal(computeBatchUuid(text), uuid, text);
  for (const invalid of ["", " \u00a0", "M\ufffdrz", "\ud800", "May\u200b", "M\u00aday", "May\0"])
    assert.throws(() => computeBatchUuid(invalid), FormatError);
});

test("batches.json: refused batch ids", () => {
  for (const text of vectors.refused_batch_ids)
    assert.throws(() => computeBatchUuid(text), /clients read differently/, text);
  // The error names the UUID that release 0.3.0 derived, with which a begun batch continues.
  const uuid = deriveId("00000000-0000-8000-8000-000000000000", "batch:\u02c0\u03c3");
  assert.throws(() => computeBatchUuid("\u02c0\u03a3"), new RegExp(`U\\+02C0.*${uuid}`));
});

test("batches.json: key change ids", () => {
  for (const { role, key, slot, id } of vectors.key_change_ids)
    assert.equal((role === "view" ? computeViewKeyChangeId : computeRecoveryId)(key, slot), id);
});

for (const run of vectors.runs) {
  test(`batches.json: ${run.name}`, async () => {
    const ledger = new MemoryLedger();
    for (const { slot, amount, memo, status } of run.ledger) {
      const id = computeRowId(computeBatchUuid(batchId), recipient, BigInt(slot));
      ledger.slots.set(id, { amount: BigInt(amount), memo, status });
    }
    const rows = run.rows.map((row: Content) => ({ ...row, amount: BigInt(row.amount) }));
    const sent: { row: number; id: string }[] = run.sent;
    if (run.refused_row === undefined) {
      const review = await ledger.createPayer(rows).reviewRows();
      assert.deepEqual(
        review.rows.map(({ status }) => status),
        run.review,
      );
      const results = await ledger.createPayer(rows).sendRows();
      assert.deepEqual(
        new Set(sent.map(({ row }) => results[row]?.id)),
        new Set(sent.map(({ id }) => id)),
      );
    } else {
      await assert.rejects(
        ledger.createPayer(rows).sendRows(),
        ({ rowIndex, cause }: InvalidRowError) =>
          rowIndex === run.refused_row && cause instanceof ChangedRowError,
      );
    }
    assert.equal(ledger.slots.size, run.ledger.length + sent.length);
  });
}

const SALARY = { amount: 5n, memo: "salary" };
const BONUS = { amount: 7n, memo: "bonus" };
const otherRecipient = getKeyAddress(createKey(1));

test("batches.json: claim", async () => {
  const ledger = new MemoryLedger();
  const { rows, id, digest } = vectors.claim;
  await ledger
    .createPayer(rows.map((row: Content) => ({ ...row, amount: BigInt(row.amount) })))
    .sendRows();
  const { memo } = (ledger.claims.get(id) as Request).action as Content;
  assert.match(memo, new RegExp(`^claim [0-9a-f]{12} 2 ${digest}$`));
  const rowClaim = (ledger.claims.get(vectors.claim.row_log_id) as Request).action as Content;
  const { row_log_digest, fingerprints, fingerprint_record: record } = vectors.claim;
  assert.equal(
    rowClaim.memo.replace(/ [0-9a-f]{12} /, " NONCE "),
    `claim NONCE 2 ${row_log_digest} 0 ${fingerprints}`,
  );
  assert.equal(listFingerprintRecordIds(record.nonce, 17)[record.index], record.id);
});

/** Returns a ledger that a signature of SALARY has not reached. */
async function interruptRun(): Promise<MemoryLedger> {
  const ledger = new MemoryLedger(() => Promise.reject(new Error("no answer")));
  assert.equal((await ledger.createPayer([SALARY]).sendRows())[0]?.status, "unknown");
  ledger.decideStatus = async () => "completed";
  return ledger;
}

test("an edit is refused until the earlier signature has expired", async () => {
  const ledger = await interruptRun();
  ledger.chainHeight += 30n;
  const refusal = new BatchInUseError(1n);
  await assert.rejects(ledger.createPayer([SALARY], otherRecipient).reviewRows(), refusal);
  await assert.rejects(ledger.createPayer([SALARY], otherRecipient).sendRows(), refusal);
  assert.equal(ledger.slots.size, 0);
  ledger.chainHeight++;
  await ledger.createPayer([SALARY], otherRecipient).sendRows();
  assert.equal(ledger.slots.size, 1);
});

test("an edit of a paid row is refused although a majority states its absence", async () => {
  const ledger = new MemoryLedger();
  const [paid] = await ledger.createPayer([SALARY]).sendRows();
  const { chainHeight } = ledger;
  const context = ledger.createContext();
  const { findResult } = context.outcomes;
  context.outcomes.findResult = async (id, bound, signal) =>
    typeof bound === "bigint" && bound > chainHeight ? findResult(id, bound, signal) : undefined;
  context.wallet.readStatement = async function* () {
    const debit = { ...SALARY, type: "debit", counterparty: recipient, salt: "00000000" };
    yield { ...debit, id: paid?.id, sequence: 1n, chainHeight } as WalletEntry;
  };
  const batch = { id: batchId, rows: [{ ...SALARY, to: otherRecipient }] };
  await assert.rejects(
    new BatchPayer(context, batch, {}).sendRows(),
    ({ cause }: InvalidRowError) => cause instanceof ChangedRowError,
  );
  assert.equal(ledger.slots.size, 1);
});

test("an appended row needs no wait, and the repeat of a paid batch reads no history", async () => {
  const ledger = await interruptRun();
  await ledger.createPayer([SALARY, BONUS]).sendRows();
  const getCounts = () => [ledger.slots.size, ledger.claims.size, ledger.historyReadCount];
  assert.deepEqual(getCounts(), [2, 7, 2]);
  await ledger.createPayer([BONUS, SALARY]).sendRows();
  assert.deepEqual(getCounts(), [2, 7, 2]);
});

test("of two concurrent runs with different rows only one pays", async () => {
  const ledger = new MemoryLedger();
  const runs = [recipient, otherRecipient].map((to) => ledger.createPayer([SALARY], to).sendRows());
  await assert.rejects(Promise.all(runs), BatchInUseError);
  await Promise.allSettled(runs);
  assert.equal(ledger.slots.size, 1);
});

test("a signature never outlives its claim, and a finished run releases it", async () => {
  const expiries: bigint[] = [];
  const ledger = new MemoryLedger(async (expiry) => {
    expiries.push(expiry);
    ledger.chainHeight += 6n;
    return "refunded";
  });
  await ledger.createPayer([SALARY, SALARY]).sendRows();
  await ledger.createPayer([BONUS], otherRecipient).sendRows();
  assert.deepEqual(expiries, [130n, 130n, 142n]);
});

test("concurrent rows share a renewal, and get their expiry before the signer's microtask", async () => {
  const ledger = new MemoryLedger();
  const claims = new BatchClaims(
    ledger.createContext(),
    createBatchLog(computeBatchUuid(batchId), []),
    {},
  );
  await claims.commitClaim();
  ledger.chainHeight += 11n;
  const expiries: bigint[] = [];
  const firstGroup = await new Promise((resolve) => {
    for (let index = 0; index < 100; index++)
      claims.limitExpiry(141n).then((expiry) => {
        if (expiries.push(expiry) === 1) queueMicrotask(() => resolve([...expiries]));
      });
  });
  assert.deepEqual(firstGroup, new Array(100).fill(141n));
  assert.equal(ledger.claims.size, 2);
});

test("concurrent runs with added and reordered rows pay each row once", async () => {
  const amounts = fc.array(fc.bigInt(1n, 3n), { minLength: 2, maxLength: 12 });
  const failures = fc.array(fc.boolean());
  await fc.assert(
    fc.asyncProperty(fc.scheduler(), amounts, failures, async (scheduler, values, willFail) => {
      const rows = values.map((amount) => ({ amount, memo: "" }));
      const pendingFailures = [...willFail];
      const ledger = new MemoryLedger(() =>
        scheduler.schedule(Promise.resolve(pendingFailures.pop() ? "refunded" : "completed")),
      );
      const runs = [rows.slice(1), rows.slice(0, -1), rows.toReversed(), rows].map(
        async (runRows) => {
          await scheduler.schedule(Promise.resolve());
          await ledger.createPayer(runRows).sendRows();
        },
      );
      await scheduler.waitFor(Promise.allSettled(runs));
      pendingFailures.length = 0;
      // A run with an unknown row keeps its claim until that expires.
      ledger.chainHeight += 31n;
      await scheduler.waitFor(ledger.createPayer(rows).sendRows());
      const paid = [...ledger.slots.values()].filter(({ status }) => status === "completed");
      assert.deepEqual(paid.map(({ amount }) => amount).sort(), values.toSorted());
    }),
    { seed: 1, numRuns: 300 },
  );
});

test("a debit of an older format needs confirmation, unless it is refunded, outdated or the batch's own", () => {
  const row = { recipient, amount: 5n, memo: "salary" };
  const batchUuid = computeBatchUuid("March");
  const debit = {
    ...row,
    type: "debit",
    counterparty: recipient,
    id: "old",
    sequence: 1n,
    salt: "12345678",
    timeMillis: 0n,
  };
  const ownDebit = { ...debit, id: computeRowId(batchUuid, recipient, 0n), sequence: 2n };
  const needsConfirmation = (edit: object, ...entries: object[]) => {
    const history = new BatchHistory(batchUuid, [{ ...row, ...edit }]);
    for (const entry of entries) history.addEntry(entry as WalletEntry);
    history.recordBatchTime(30n * DAY_MILLIS);
    history.excludeOwnDebits(new Set([ownDebit.id]));
    return history.findSimilarPayment({ ...row, ...edit })?.needsConfirmation;
  };
  for (const edit of [{}, { recipient: "other" }, { amount: 6n }, { memo: "" }])
    assert.equal(needsConfirmation(edit, debit), true);
  assert.equal(needsConfirmation({ recipient: "other", amount: 6n }, debit), undefined);
  assert.equal(needsConfirmation({}, debit, { ...debit, type: "refund" }), undefined);
  assert.equal(needsConfirmation({}, debit, { ...debit, id: "new", salt: "00000000" }), false);
  assert.equal(needsConfirmation({}, debit, ownDebit), true);
  assert.equal(needsConfirmation({}, { ...debit, salt: "00000000" }, ownDebit), false);
  assert.equal(needsConfirmation({}, ownDebit), undefined);
  for (const salt of ["12345678", "00000000"])
    assert.equal(
      needsConfirmation({}, ownDebit, { ...debit, timeMillis: 31n * DAY_MILLIS, salt }),
      true,
    );
});

function assertNeedsConfirmation(payer: BatchPayer): Promise<void> {
  return assert.rejects(
    payer.sendRows(),
    ({ cause }: InvalidRowError) => cause instanceof SimilarRowError,
  );
}

test("a failed row that was paid by hand needs confirmation after any edit and delay", async () => {
  const ledger = new MemoryLedger(async () => "refunded");
  await ledger.createPayer([SALARY]).sendRows();
  for (const to of [recipient, otherRecipient]) ledger.payOutsideBatch(to, 5n, "by hand");
  for (const dayCount of [0n, 60n]) {
    ledger.timeMillis += dayCount * DAY_MILLIS;
    await assertNeedsConfirmation(ledger.createPayer([SALARY]));
    await assertNeedsConfirmation(ledger.createPayer([{ ...SALARY, memo: "edited" }]));
    await assertNeedsConfirmation(ledger.createPayer([SALARY], otherRecipient));
  }
  // Release 0.2 committed no claim.
  ledger.claims.clear();
  await assertNeedsConfirmation(ledger.createPayer([SALARY]));
  assert.equal(ledger.slots.size, 1);
});

test("a run that is refused for its balance dates the batch", async () => {
  const ledger = new MemoryLedger();
  await assert.rejects(ledger.createPayer([SALARY, { amount: 1000n, memo: "" }]).sendRows(), {
    name: "InsufficientFundsError",
  });
  ledger.payOutsideBatch(recipient, 5n, "by hand");
  ledger.timeMillis += 60n * DAY_MILLIS;
  await assertNeedsConfirmation(ledger.createPayer([SALARY]));
});

test("a payment before the first run needs confirmation for five days", async () => {
  const ledger = new MemoryLedger();
  ledger.payOutsideBatch(recipient, 5n, "by hand");
  ledger.timeMillis += 5n * DAY_MILLIS;
  const { rows } = await ledger.createPayer([SALARY]).reviewRows();
  assert.equal(rows[0]?.similarPayment?.needsConfirmation, true);
  // A refusal dates its batch, so it uses another id than the run after the five days.
  const refusedBatch = { id: "February", rows: [{ to: recipient, ...SALARY }] };
  await assertNeedsConfirmation(new BatchPayer(ledger.createContext(), refusedBatch, {}));
  assert.equal(ledger.slots.size, 0);
  ledger.timeMillis++;
  assert.equal((await ledger.createPayer([SALARY]).sendRows())[0]?.status, "completed");
});

test("the refusal of a similar row does not lapse", async () => {
  const ledger = new MemoryLedger();
  ledger.payOutsideBatch(recipient, 5n, "by hand");
  for (let runIndex = 0; runIndex < 3; runIndex++) {
    await assertNeedsConfirmation(ledger.createPayer([SALARY]));
    ledger.timeMillis += 6n * DAY_MILLIS;
  }
  assert.equal(ledger.claims.size, 1);
});

for (const [amount, expectedStatus] of [
  [BONUS.amount, "unknown"],
  [SALARY.amount, "completed"],
] as const) {
  test(`amount=${amount} that is paid by hand during a run leaves its next row ${expectedStatus}`, async () => {
    const ledger = new MemoryLedger(async () => {
      ledger.payOutsideBatch(recipient, amount, "by hand");
      return "completed";
    });
    const results = await ledger.createPayer([SALARY, BONUS]).sendRows();
    assert.deepEqual(
      results.map(({ status }) => status),
      ["completed", expectedStatus],
    );
    assert.equal(ledger.slots.size, expectedStatus === "unknown" ? 1 : 2);
  });
}

test("a concurrent run's debit further along a row's path is the batch's own", () => {
  const batchUuid = computeBatchUuid(batchId);
  const [ahead, behind] = [0, 1].map(() => {
    const tree = new SlotTree(batchUuid, recipient, () => {});
    tree.addRow(0, SALARY);
    return tree;
  }) as [SlotTree, SlotTree];
  const planSlot = () => (ahead.planAttempts()[0] as Attempt).slot;
  for (let level = 0; level < 10; level++)
    ahead.recordResult(planSlot(), undefined, { id: "", status: "expired" });
  behind.recordLaterDebit(planSlot().id, SALARY);
  assert.equal(behind.hasOutsideDebit, false);
  behind.recordLaterDebit(computeRowId(computeBatchUuid("other"), recipient, 0n), SALARY);
  assert.equal(behind.hasOutsideDebit, true);
});

function createPayerWithId(ledger: MemoryLedger, id: string): BatchPayer {
  return new BatchPayer(ledger.createContext(), { id, rows: [{ ...SALARY, to: recipient }] }, {});
}

test("rows in flight are refused under another batch id until they have expired", async () => {
  const ledger = await interruptRun();
  await assert.rejects(createPayerWithId(ledger, "other").sendRows(), BatchInUseError);
  assert.equal(ledger.slots.size, 0);
  ledger.chainHeight += 31n;
  await createPayerWithId(ledger, "other").sendRows();
  assert.equal(ledger.slots.size, 1);
});

test("partly paid rows are refused under another batch id, after any number of earlier batches", async () => {
  const ledger = new MemoryLedger();
  const rows = [SALARY, BONUS].map((row) => ({ ...row, to: recipient }));
  const sendRows = (id: string, context = ledger.createContext()) =>
    new BatchPayer(context, { id, rows, allowsSimilarRows: true }, {}).sendRows();
  for (let day = 0; day < 40; day++) {
    const statuses: Status[] = ["completed"];
    ledger.decideStatus = async () => statuses.pop() ?? assert.fail("no answer");
    const [paid, unsent] = await sendRows(`day ${day}`);
    assert.deepEqual([paid?.status, unsent?.status], ["completed", "unknown"]);
    ledger.payOutsideBatch(recipient, SALARY.amount, SALARY.memo, paid?.id);
    ledger.chainHeight += 30n;
    const context = ledger.createContext();
    const { findOutcome } = context.outcomes;
    let lookupCount = 0;
    context.outcomes.findOutcome = (...lookup) => {
      lookupCount++;
      return findOutcome(...lookup);
    };
    await assert.rejects(sendRows("other", context), new BatchInUseError(1n, true));
    assert.ok(lookupCount < 20, `lookupCount=${lookupCount}`);
    ledger.chainHeight++;
  }
});

for (const [paymentLookup, expectedSubmissionCount] of [
  [1, 0],
  [2, 1],
] as const) {
  test(`a row that is paid by hand before signature ${paymentLookup} is not signed`, async () => {
    const ledger = new MemoryLedger();
    const context = ledger.createContext();
    let [lookupCount, submissionCount] = [0, 0];
    const getHeight = () => ledger.chainHeight;
    const client = {
      network: { networkId: "00".repeat(32) },
      chain: { clock: { estimateHeight: getHeight, getHeight } },
      lagDetector: {
        limitExpiry: async (_: number, expiry: bigint) => expiry,
        getLedgerHeight: getHeight,
      },
      dispatcher: {
        // The first signature expires while the ledger is unreachable.
        waitForRoute: async () => {
          assert.equal(++submissionCount, 1);
          ledger.chainHeight += 31n;
        },
      },
    };
    const outcomes = {
      findOutcome: async (_: string, minHeight: bigint) => {
        const precedesSignature = minHeight < ledger.chainHeight;
        if (precedesSignature && ++lookupCount === paymentLookup)
          ledger.payOutsideBatch(recipient, SALARY.amount, "by hand");
      },
    };
    const rowSender = new RequestSender(client as never, outcomes as never, createKey(0));
    const claimSender = context.sender;
    context.sender = {
      submitOnce: (submission, signal) =>
        (submission.limitExpiry ? rowSender : claimSender).submitOnce(submission, signal),
    };
    const batch = { id: batchId, rows: [{ ...SALARY, to: recipient }] };
    const [result] = await new BatchPayer(context, batch, {}).sendRows();
    assert.equal(submissionCount, expectedSubmissionCount);
    assert.equal(result?.status, "unknown");
    assert.match(`${(result as { cause?: unknown }).cause}`, /by hand/);
  });
}

test("of runs that start together under different batch ids only one pays", async () => {
  const ledger = new MemoryLedger();
  await Promise.allSettled(["a", "b", "c"].map((id) => createPayerWithId(ledger, id).sendRows()));
  assert.equal(ledger.slots.size, 1);
});

test("a corrected row that another batch paid needs confirmation", async () => {
  const ledger = new MemoryLedger(async () => "refunded");
  await ledger.createPayer([SALARY]).sendRows();
  const id = computeRowId(computeBatchUuid("corrections"), otherRecipient, 0n);
  ledger.payOutsideBatch(otherRecipient, SALARY.amount, SALARY.memo, id);
  await assertNeedsConfirmation(ledger.createPayer([SALARY], otherRecipient));
});

for (const [kind, failCallback] of Object.entries({
  throws: () => assert.fail("log is full"),
  rejects: async () => assert.fail("log is full"),
})) {
  test(`an onResult that ${kind} is logged once, and the batch is paid and returned`, async (context) => {
    const logError = context.mock.method(console, "error", () => {});
    const ledger = new MemoryLedger();
    await ledger.createPayer([SALARY]).sendRows();
    const rows = [SALARY, BONUS, BONUS].map((row) => ({ ...row, to: recipient }));
    const onResult = context.mock.fn(failCallback);
    const payer = new BatchPayer(ledger.createContext(), { id: batchId, rows }, { onResult });
    assert.deepEqual(
      (await payer.sendRows()).map(({ status }) => status),
      Array(3).fill("completed"),
    );
    assert.deepEqual([onResult.mock.callCount(), logError.mock.callCount()], [3, 1]);
  });
}

test("the payment of a request, and a refund, are not taken for rows of release 0.2", async () => {
  const ledger = new MemoryLedger();
  const id = "a3bb189e-8bf9-8888-9912-ace4e6540001";
  ledger.payOutsideBatch(otherRecipient, SALARY.amount, SALARY.memo, id);
  const refund = { amount: 9n, memo: `refund ${id} item-2 #0123456789ab` };
  ledger.payOutsideBatch(otherRecipient, refund.amount, refund.memo, `${id.slice(0, -4)}1234`);
  await ledger.createPayer([SALARY, refund]).sendRows();
  assert.equal(ledger.slots.size, 2);
  ledger.payOutsideBatch(otherRecipient, BONUS.amount, BONUS.memo, `${id.slice(0, -4)}5678`);
  await assertNeedsConfirmation(ledger.createPayer([SALARY, refund, BONUS]));
});

test("an approval with reviewedSequence covers no later payment, also one of the approved row", async () => {
  const ledger = new MemoryLedger();
  ledger.payOutsideBatch(recipient, SALARY.amount, SALARY.memo, "first");
  const { sequence } = await ledger.createPayer([SALARY]).reviewRows();
  ledger.payOutsideBatch(recipient, SALARY.amount, "by hand", "second");
  const createPayer = (reviewedSequence: bigint) => {
    const rows = [{ ...SALARY, to: recipient }];
    const batch = { id: batchId, rows, allowsSimilarRows: true, reviewedSequence };
    return new BatchPayer(ledger.createContext(), batch, {});
  };
  await assert.rejects(createPayer(sequence).sendRows(), /as id=second/);
  assert.equal((await createPayer(sequence + 1n).sendRows())[0]?.status, "completed");
});

for (const allowsSimilarRows of [false, true]) {
  test(`a payment after reviewedSequence is refused at any age, with allowsSimilarRows=${allowsSimilarRows}`, async () => {
    const ledger = new MemoryLedger();
    const rows = [{ ...SALARY, to: recipient }];
    const sendRows = (reviewedSequence: bigint) => {
      const batch = { id: batchId, rows, allowsSimilarRows, reviewedSequence };
      return new BatchPayer(ledger.createContext(), batch, {}).sendRows();
    };
    const { sequence } = await ledger.createPayer([SALARY]).reviewRows();
    ledger.payOutsideBatch(recipient, SALARY.amount, "other memo", "later");
    ledger.timeMillis += 30n * DAY_MILLIS;
    await assert.rejects(sendRows(sequence), /as id=later/);
    assert.equal(ledger.slots.size, 0);
    assert.equal((await sendRows(sequence + 1n))[0]?.status, "completed");
  });
}

/** The balance is 0 until a slot's refund is read. laterBalances are those of the entries from then on. */
async function createRefundingContext(laterBalances: bigint[]): Promise<BatchContext> {
  const ledger = new MemoryLedger(async () => "refunded");
  await ledger.createPayer([SALARY]).sendRows();
  ledger.decideStatus = async () => "completed";
  const context = ledger.createContext();
  const { getHistory } = context.wallet;
  const { findResult } = context.outcomes;
  let entries: WalletEntry[] = [];
  context.outcomes.findResult = (id, bound, signal) => {
    entries = laterBalances.map((balance) => ({ balance, sequence: 0n }) as WalletEntry);
    return findResult(id, bound, signal);
  };
  context.wallet.getHistory = async (options) => ({
    ...(await getHistory(options)),
    entries: options?.after === undefined ? [] : entries,
    balance: entries.at(-1)?.balance ?? 0n,
  });
  return context;
}

test("the balance includes a refund that arrives while the slots are read", async () => {
  const batch = { id: batchId, rows: [{ ...SALARY, to: recipient }] };
  const createPayer = async (laterBalances: bigint[]) =>
    new BatchPayer(await createRefundingContext(laterBalances), batch, {});
  assert.equal((await (await createPayer([6n])).sendRows())[0]?.status, "completed");
  // A concurrent run has spent the refund on the row, after the read of its slot.
  const { requiredAmount, balance } = await (await createPayer([6n, 0n])).reviewRows();
  assert.deepEqual([requiredAmount, balance], [6n, 6n]);
  await assert.rejects((await createPayer([5n])).sendRows(), { requiredAmount: 6n, balance: 5n });
});

test("with reviewedHeight, the balance need not cover a row that is not retried", async () => {
  const ledger = new MemoryLedger(async () => "refunded");
  const largeRow = { amount: 999n, memo: "" };
  await ledger.createPayer([largeRow]).sendRows();
  ledger.decideStatus = async () => "completed";
  const sendRows = (reviewedHeight: bigint) =>
    sendReviewedRows(ledger.createContext(), reviewedHeight, [largeRow, BONUS]);
  await assert.rejects(sendRows(1n), { requiredAmount: 1008n });
  assert.deepEqual(await sendRows(0n), ["refunded", "completed"]);
});

test("a refunded attempt is no edit while the recipient's ledger is silent", async () => {
  const statuses: Status[] = ["refunded"];
  const ledger = new MemoryLedger(async () => statuses.pop() ?? "completed");
  const [refunded] = await ledger.createPayer([SALARY]).sendRows();
  await ledger.createPayer([SALARY]).sendRows();
  const context = ledger.createContext();
  const { findResult } = context.outcomes;
  context.outcomes.findResult = async (id, bound, signal) => {
    const saved = await findResult(id, bound, signal);
    return saved && { ...saved, result: { id, status: "unknown", cause: new TimeoutError("") } };
  };
  const sendRows = (contents: Content[]) => {
    const rows = contents.map((row) => ({ ...row, to: recipient }));
    rows.push({ ...BONUS, to: otherRecipient });
    return new BatchPayer(context, { id: batchId, rows }, {}).sendRows();
  };
  const isEdit = ({ cause }: InvalidRowError) => cause instanceof ChangedRowError;
  await assert.rejects(sendRows([SALARY]), isEdit);
  ledger.outsideDebits.push({ type: "refund", id: refunded?.id, sequence: 1n } as WalletEntry);
  await assert.rejects(sendRows([BONUS]), isEdit);
  assert.deepEqual(
    (await sendRows([SALARY, BONUS])).map(({ status }) => status),
    ["unknown", "unknown", "completed"],
  );
});

test("a repeat pays an appended row while a slow link answers its lookups steadily", async (context) => {
  const rows = Array.from({ length: 301 }, (_, index) => ({
    to: formatAddress({
      ledger: 0,
      key: derivePublicKey(sha256(Uint8Array.of(index >> 8, index))),
    }),
    amount: 1n,
  }));
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const repeatBatch = async (answerIntervalMs: number) => {
    const ledger = new MemoryLedger();
    const batchContext = ledger.createContext();
    const recipients = new Map(
      rows.map(({ to }) => [computeRowId(computeBatchUuid(batchId), to, 0n), to]),
    );
    for (const id of [...recipients.keys()].slice(0, -1))
      ledger.slots.set(id, { amount: 1n, memo: "", status: "completed" });
    const queuedAnswers: (() => void)[] = [];
    batchContext.outcomes.findResult = async (id, bound, signal) => {
      await new Promise<void>((resolve, reject) => {
        queuedAnswers.push(resolve);
        addAbortCallback(signal, () => reject(signal.reason));
      });
      return ledger.createContext(recipients.get(id)).outcomes.findResult(id, bound, signal);
    };
    let status: string | undefined;
    new BatchPayer(batchContext, { id: batchId, rows }, {}).sendRows().then(
      (results) => (status = results.at(-1)?.status),
      (error) => (status = error.name),
    );
    while (!status) {
      await setImmediate();
      queuedAnswers.shift()?.();
      context.mock.timers.tick(answerIntervalMs);
    }
    return status;
  };
  assert.equal(await repeatBatch(25), "completed");
  const status = await repeatBatch(250);
  assert.match(status, /^(completed|TimeoutError)$/);
  await expectFailure("batch-repeat-livelock", () => assert.equal(status, "completed"));
});

function sendReviewedRows(context: BatchContext, reviewedHeight: bigint, contents = [SALARY]) {
  const rows = contents.map((row) => ({ ...row, to: recipient }));
  return new BatchPayer(context, { id: batchId, rows, reviewedHeight }, {})
    .sendRows()
    .then((results) => results.map(({ status }) => status));
}

test("with reviewedHeight, only a failure that the review has seen is retried", async () => {
  const statuses: Status[] = ["refunded"];
  const ledger = new MemoryLedger(async () => statuses.pop() ?? "completed");
  const rows = [SALARY, SALARY, BONUS];
  const countPaidRows = async (reviewedHeight: bigint) =>
    (await sendReviewedRows(ledger.createContext(), reviewedHeight, rows)).filter(
      (status) => status === "completed",
    ).length;
  const first = await ledger.createPayer(rows).reviewRows();
  assert.equal(await countPaidRows(first.height), 2);
  assert.equal(await countPaidRows(first.height), 2);
  const second = await ledger.createPayer(rows).reviewRows();
  assert.equal(await countPaidRows(second.height), 3);
  assert.equal(await countPaidRows(first.height), 3);
  assert.equal(ledger.slots.size, 4);
});

test("with reviewedHeight, a debit before the review is not retried if its refund is later", async () => {
  const statuses: Status[] = ["refunded"];
  const ledger = new MemoryLedger(async () => statuses.pop() ?? "completed");
  ledger.refundHeightOffset = 1n;
  await ledger.createPayer([SALARY]).sendRows();
  assert.deepEqual(await sendReviewedRows(ledger.createContext(), 1n), ["refunded"]);
  assert.deepEqual(await sendReviewedRows(ledger.createContext(), 2n), ["completed"]);
});

test("with reviewedHeight, a concurrent run's failure is not retried", async () => {
  const statuses: Status[] = ["refunded"];
  const ledger = new MemoryLedger(async () => statuses.pop() ?? "completed");
  const context = ledger.createContext();
  const { submitOnce } = context.sender;
  context.sender.submitOnce = async (submission, signal) => {
    if (ledger.slots.size === 0) await sendReviewedRows(ledger.createContext(), 0n);
    return submitOnce(submission, signal);
  };
  assert.deepEqual(await sendReviewedRows(context, 0n), ["refunded"]);
});

test("with reviewedHeight, concurrent runs of equal rows pay no row that one reports as failed", async () => {
  const rows = Array<Content>(5).fill(SALARY);
  let attemptCount = 0;
  // Attempts 2 and 3 share a round. The other run starts between their outcomes.
  const ledger = new MemoryLedger(async () => {
    const attempt = ++attemptCount;
    if (attempt === 3) {
      await setImmediate();
      await sendReviewedRows(ledger.createContext(), 0n, rows);
    }
    return attempt === 2 ? "refunded" : "completed";
  });
  const statuses = await sendReviewedRows(ledger.createContext(), 0n, rows);
  const paidCount = [...ledger.slots.values()].filter(
    ({ status }) => status === "completed",
  ).length;
  assert.ok(paidCount <= rows.length);
  assert.equal(statuses.filter((status) => status === "completed").length, paidCount);
});

test("concurrent runs with one reviewedHeight make one attempt per unpaid row, and report the same", async () => {
  const amounts = fc.array(fc.bigInt(1n, 2n), { minLength: 2, maxLength: 16, size: "max" });
  const failures = fc.array(fc.boolean(), { maxLength: 30, size: "max" });
  await fc.assert(
    fc.asyncProperty(fc.scheduler(), amounts, failures, async (scheduler, values, willFail) => {
      const rows = values.map((amount) => ({ amount, memo: "" }));
      const ledger: MemoryLedger = new MemoryLedger(async () => {
        await scheduler.schedule(Promise.resolve());
        return willFail[ledger.slots.size] ? "refunded" : "completed";
      });
      const countPaidSlots = () =>
        [...ledger.slots.values()].filter(({ status }) => status === "completed").length;
      for (let reviewIndex = 0; reviewIndex < 3; reviewIndex++) {
        const reviewedHeight = BigInt(ledger.slots.size);
        const expectedSlotCount = ledger.slots.size + rows.length - countPaidSlots();
        const runs = [0, 2, 4, 8].map(async (delayStepCount) => {
          for (let step = 0; step < delayStepCount; step++)
            await scheduler.schedule(Promise.resolve());
          return sendReviewedRows(ledger.createContext(), reviewedHeight, rows);
        });
        for (const statuses of await scheduler.waitFor(Promise.all(runs)))
          assert.equal(
            statuses.filter((status) => status === "completed").length,
            countPaidSlots(),
          );
        assert.equal(ledger.slots.size, expectedSlotCount);
      }
    }),
    { seed: 1, numRuns: 200 },
  );
});

for (const isPaid of [false, true]) {
  test(`a finished batch releases the claim of a run that was interrupted with isPaid=${isPaid}`, async () => {
    const ledger = await interruptRun();
    const id = computeRowId(computeBatchUuid(batchId), recipient, 0n);
    if (isPaid) ledger.slots.set(id, { ...SALARY, status: "completed" });
    await ledger.createPayer([SALARY]).sendRows();
    await createPayerWithId(ledger, "other").sendRows();
    assert.equal(ledger.slots.size, 2);
  });
}

test("a repeat with a failed row keeps the claim of an interrupted run", async () => {
  const ledger = await interruptRun();
  ledger.decideStatus = async () => "refunded";
  await ledger.createPayer([SALARY]).sendRows();
  await assert.rejects(createPayerWithId(ledger, "other").sendRows(), BatchInUseError);
});

test("a paid batch keeps the claim of an interrupted run with another memo", async () => {
  const ledger = await interruptRun();
  const edited = { ...SALARY, memo: "edited" };
  const id = computeRowId(computeBatchUuid(batchId), recipient, 0n);
  ledger.slots.set(id, { ...edited, status: "completed" });
  assert.equal((await ledger.createPayer([edited]).sendRows())[0]?.status, "completed");
  await assert.rejects(createPayerWithId(ledger, "other").sendRows(), BatchInUseError);
});

function createRows(firstAmount: number, rowCount: number): Content[] {
  return Array.from({ length: rowCount }, (_, index) => ({
    amount: BigInt(firstAmount + index),
    memo: "",
  }));
}

function sendOtherBatch(context: BatchContext, id: string, contents: Content[]) {
  const rows = contents.map((row) => ({ ...row, to: recipient }));
  return new BatchPayer(context, { id, rows }, {}).sendRows();
}

// A claim holds up to 4 fingerprints, and each further record 16.
for (const rowCount of [1, 4, 5, 16, 17, 33]) {
  test(`an interrupted batch of rowCount=${rowCount} stops only batches that share a row`, async () => {
    const ledger = new MemoryLedger(() => Promise.reject(new Error("no answer")));
    const rows = createRows(1, rowCount);
    await ledger.createPayer(rows).sendRows();
    ledger.decideStatus = async () => "completed";
    const context = ledger.createContext();
    const sendSharedRow = (row: Content) =>
      sendOtherBatch(context, "April", [...createRows(99, 1), row]);
    for (const row of rows)
      await assert.rejects(sendSharedRow(row), new BatchInUseError(31n, true));
    await sendOtherBatch(context, "May", createRows(40, 5));
    assert.equal(ledger.slots.size, 5);
    ledger.chainHeight += 31n;
    await sendSharedRow(rows[0] as Content);
    assert.equal(ledger.slots.size, 7);
  });
}

test("of batches that start together with a shared row only one pays it", async () => {
  const ledger = new MemoryLedger();
  await Promise.allSettled(
    [10, 20, 30].map((amount) =>
      sendOtherBatch(ledger.createContext(), `${amount}`, [SALARY, ...createRows(amount, 5)]),
    ),
  );
  assert.equal([...ledger.slots.values()].filter(({ amount }) => amount === 5n).length, 1);
});

test("a claim stays in force after later batches have finished", async () => {
  const context = (await interruptRun()).createContext();
  for (let amount = 10; amount < 20; amount++) {
    await sendOtherBatch(context, `${amount}`, createRows(amount, 1));
    await assert.rejects(sendOtherBatch(context, "April", [SALARY, BONUS]), BatchInUseError);
  }
});

test("a run does not read each record of finished batches", async () => {
  const context = new MemoryLedger().createContext();
  for (let amount = 1; amount <= 100; amount++)
    await sendOtherBatch(context, `${amount}`, createRows(amount, 5));
  const { findOutcome } = context.outcomes;
  let lookupCount = 0;
  context.outcomes.findOutcome = (...lookup) => {
    lookupCount++;
    return findOutcome(...lookup);
  };
  await sendOtherBatch(context, "April", [SALARY]);
  assert.ok(lookupCount < 30, `lookupCount=${lookupCount}`);
});

test("a claim whose fingerprints are not stored conflicts with every other batch", async () => {
  const ledger = new MemoryLedger();
  const rows = createRows(100, 65_537).map((row) => ({ ...row, recipient }));
  const log = createRowLog(computeBatchUuid(batchId), rows);
  await new BatchClaims(ledger.createContext(), log, {}).commitClaim();
  assert.equal(ledger.claims.size, 1);
  await assert.rejects(createPayerWithId(ledger, "other").sendRows(), BatchInUseError);
});

test("a removed row is no similar payment of an unknown row", async () => {
  const ledger = new MemoryLedger();
  await ledger.createPayer([SALARY, { ...SALARY, memo: "removed" }]).sendRows();
  for (const [id, slot] of ledger.slots) {
    ledger.payOutsideBatch(recipient, slot.amount, slot.memo, id);
    slot.status = "unknown" as Status;
  }
  const { rows } = await ledger.createPayer([SALARY]).reviewRows();
  assert.deepEqual([rows[0]?.status, rows[0]?.similarPayment], ["unknown", undefined]);
});

test("a repeat stores no fingerprints of paid rows, and still claims its unpaid row", async () => {
  const ledger = new MemoryLedger();
  await ledger.createPayer(createRows(1, 33)).sendRows();
  const recordCount = ledger.claims.size;
  ledger.decideStatus = () => Promise.reject(new Error("no answer"));
  await ledger.createPayer(createRows(1, 34)).sendRows();
  assert.equal(ledger.claims.size, recordCount + 2);
  await assert.rejects(
    sendOtherBatch(ledger.createContext(), "April", createRows(34, 1)),
    BatchInUseError,
  );
});

test("a batch that is finished with an appended row releases the interrupted run's claim", async () => {
  const ledger = await interruptRun();
  await ledger.createPayer([SALARY, BONUS]).sendRows();
  await assert.doesNotReject(createPayerWithId(ledger, "other").reviewRows());
});

for (const elapsedBlocks of [30n, 31n]) {
  test(`a claim without fingerprints stops a run only after its claim has expired: elapsedBlocks=${elapsedBlocks}`, async () => {
    const ledger = new MemoryLedger();
    const openRowLog = async (id: string, contents: Content[]) => {
      const log = createRowLog(
        computeBatchUuid(id),
        contents.map((row) => ({ ...row, recipient })),
      );
      const claims = new BatchClaims(ledger.createContext(), log, {});
      await claims.readRecentRecords(ledger.chainHeight);
      return claims;
    };
    const running = await openRowLog("small", [SALARY]);
    await running.commitClaim();
    ledger.chainHeight += elapsedBlocks;
    const overlapping = await openRowLog("overlapping", createRows(1, 65_537));
    assert.equal((await overlapping.readClaims()) > ledger.chainHeight, elapsedBlocks === 30n);
    await (await openRowLog("large", createRows(100, 65_537))).commitClaim();
    const renewal = running.limitExpiry(ledger.chainHeight + 30n);
    if (elapsedBlocks === 30n) assert.equal(await renewal, 160n);
    else await assert.rejects(renewal, BatchInUseError);
  });
}

/** Returns a payer that loses every index of the row log at which it submits a record of `kind`. */
function createContendedPayer(ledger: MemoryLedger, kind: string): BatchPayer {
  const context = ledger.createContext();
  const { submitOnce } = context.sender;
  context.sender.submitOnce = async (submission, signal) => {
    await setImmediate();
    const { action } = submission;
    const isLost =
      action.kind === "transfer" &&
      action.memo.startsWith(kind) &&
      action.memo.split(" ").length === 6;
    return submitOnce(
      isLost ? { ...submission, action: { ...action, memo: "other" } } : submission,
      signal,
    );
  };
  const rows = [{ ...SALARY, to: recipient }];
  return new BatchPayer(context, { id: batchId, rows }, { timeoutMs: 100 });
}

test("a run that loses every index of the row log ends at its timeout", async () => {
  const ledger = new MemoryLedger();
  await assert.rejects(createContendedPayer(ledger, "claim").sendRows(), TimeoutError);
  assert.equal(ledger.slots.size, 0);
  const results = await createContendedPayer(new MemoryLedger(), "release").sendRows();
  assert.equal(results[0]?.status, "completed");
});

test("a batch is paid while faster batches take every index of the row log", async () => {
  const ledger = new MemoryLedger();
  await createContendedPayer(ledger, "claim")
    .sendRows()
    .catch((error) => assert.ok(error instanceof TimeoutError));
  await expectFailure("slow-client-starves-in-row-log", () => assert.equal(ledger.slots.size, 1));
});

test("a finished batch releases the claim of a run that was interrupted between its two claims", async () => {
  const ledger = new MemoryLedger();
  const context = ledger.createContext();
  const { submitOnce } = context.sender;
  context.sender.submitOnce = (submission, signal) =>
    ledger.claims.size === 0
      ? submitOnce(submission, signal)
      : Promise.reject(new Error("no answer"));
  const batch = { id: batchId, rows: [{ ...SALARY, to: recipient }] };
  await assert.rejects(new BatchPayer(context, batch, {}).sendRows(), /no answer/);
  assert.deepEqual([...ledger.claims.keys()], [vectors.claim.row_log_id]);
  await ledger.createPayer([SALARY, BONUS]).sendRows();
  assert.equal(ledger.slots.size, 2);
  const reviewOtherBatch = () => createPayerWithId(ledger, "other").reviewRows();
  await expectFailure("finished-batch-keeps-row-claim", () =>
    assert.doesNotReject(reviewOtherBatch, BatchInUseError),
  );
  ledger.chainHeight += 31n;
  await reviewOtherBatch();
});

test("a refund and a retry after the read of the history are no edit", async () => {
  const statuses: Status[] = ["refunded"];
  const ledger = new MemoryLedger(async () => statuses.pop() ?? "completed");
  const [refunded] = await ledger.createPayer([SALARY]).sendRows();
  const context = ledger.createContext();
  const { findResult } = context.outcomes;
  context.outcomes.findResult = async (id, bound, signal) => {
    const saved = await findResult(id, bound, signal);
    return saved && { ...saved, result: { id, status: "unknown", cause: new TimeoutError("") } };
  };
  const { readStatement } = context.wallet;
  context.wallet.readStatement = async function* (options) {
    yield* readStatement(options);
    if (ledger.slots.size > 1) return;
    ledger.outsideDebits.push({ type: "refund", id: refunded?.id, sequence: 1n } as WalletEntry);
    await ledger.createPayer([SALARY]).sendRows();
  };
  const rows = [
    { ...SALARY, to: recipient },
    { ...BONUS, to: otherRecipient },
  ];
  const reviewRows = () => new BatchPayer(context, { id: batchId, rows }, {}).reviewRows();
  const isEdit = ({ cause }: InvalidRowError) => cause instanceof ChangedRowError;
  await expectFailure("retried-row-refused-as-edited", () =>
    assert.doesNotReject(reviewRows, isEdit),
  );
  assert.equal(ledger.slots.size, 2);
  await reviewRows();
});
