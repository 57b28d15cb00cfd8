// Runs the shared vectors, and interrupted and concurrent runs, against a ledger in memory.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import fc from "fast-check";
import { BatchHistory } from "../src/batch-history.js";
import { BatchPayer } from "../src/batch-payment.js";
import {
  computeBatchUuid,
  computePartId,
  computeRecoveryId,
  computeRowId,
  computeViewKeyChangeId,
  deriveId,
} from "../src/ids.js";
import {
  type Action,
  BatchInUseError,
  type BatchOptions,
  type BatchPayment,
  ChangedRowError,
  FormatError,
  InvalidRowError,
  type PaymentBatch,
  ProblemError,
  type Receipt,
  SimilarRowError,
  type WalletEntry,
} from "../src/index.js";
import { createKey, getKeyAddress } from "../src/keys.js";
import { addAbortCallback } from "../src/timeouts.js";
import { MemoryLedger, type RowStatus } from "./memory-ledger.js";

const readVectors = (name: string) =>
  JSON.parse(readFileSync(new URL(`../../test-vectors/${name}`, import.meta.url), "utf8"));
const vectors = readVectors("batches.json");
const partVectors = readVectors("batch-parts.json");
const { batch_id: batchId, recipient } = vectors;
const batchUuid = computeBatchUuid(batchId);
const otherRecipient = getKeyAddress(createKey(2));
const DAY_MILLIS = 86_400_000n;
const SALARY = { to: recipient as string, amount: 5n, memo: "salary" };
const BONUS = { ...SALARY, amount: 7n, memo: "bonus" };
const MOVED_SALARY = { ...SALARY, to: otherRecipient };

interface VectorRow {
  slot: number;
  amount: string;
  memo: string;
  status: RowStatus;
}

const parseRows = (rows: VectorRow[]) =>
  rows.map(({ amount, memo }) => ({ to: recipient, amount: BigInt(amount), memo }));
const createRows = (rowCount: number, to = recipient) =>
  Array.from({ length: rowCount }, (_, index) => ({ to, amount: 1n, memo: `${index}` }));
const isEdit = ({ cause }: InvalidRowError) => cause instanceof ChangedRowError;
const isSimilar = ({ cause }: InvalidRowError) => cause instanceof SimilarRowError;

async function sendRows(
  ledger: MemoryLedger,
  rows: BatchPayment[],
  fields: Partial<PaymentBatch> = {},
  options?: BatchOptions,
) {
  const results = await ledger.createPayer({ id: batchId, rows, ...fields }, options).sendRows();
  return results.map(({ status }) => status);
}

function reviewRows(ledger: MemoryLedger, rows: BatchPayment[]) {
  return ledger.createPayer({ id: batchId, rows }).reviewRows();
}

function payOutsideBatch(
  ledger: MemoryLedger,
  { to, amount, memo }: typeof SALARY,
  id = "by hand",
) {
  ledger.applyTransfer({ id, recipient: to, amount, memo }, "completed");
}

/** Returns a transfer that no balance covers, whose rejection holds the memo. */
function createClaimRecord(memo: string): Action {
  return { kind: "transfer", recipient, amount: 2n ** 62n, maxFee: 1n, memo };
}

/** The first debits get `statuses`, and the later ones complete. */
function createLedger(...statuses: RowStatus[]): MemoryLedger {
  const ledger = new MemoryLedger();
  ledger.decideStatus = () => statuses.shift() ?? "completed";
  return ledger;
}

/** Returns the part that a run has signed, and that has not reached the ledger. */
async function interruptRun(ledger: MemoryLedger, rows: BatchPayment[]): Promise<Action> {
  let part: Action | undefined;
  ledger.interceptCall = (action) => {
    part = action;
    if (action) throw new Error("no answer");
  };
  assert.deepEqual(new Set(await sendRows(ledger, rows)), new Set(["unknown"]));
  ledger.interceptCall = () => {};
  return part as Action;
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

test("batch-parts.json: part ids", () => {
  for (const [index, id] of partVectors.part_ids.entries())
    assert.equal(computePartId(batchUuid, index), id);
});

for (const run of [...vectors.runs, ...partVectors.runs]) {
  test(`${run.parts ? "batch-parts" : "batches"}.json: ${run.name}`, async () => {
    const ledger = new MemoryLedger();
    const createRow = ({ slot, amount, memo }: VectorRow) => {
      const id = computeRowId(batchUuid, recipient, BigInt(slot));
      return { id, recipient, amount: BigInt(amount), memo };
    };
    for (const row of run.ledger) ledger.applyTransfer(createRow(row), row.status);
    for (const [index, part] of ((run.parts ?? []) as VectorRow[][]).entries()) {
      const statuses = part.map(({ status }) => status);
      const fields = { rows: part.map(createRow), maxFee: 1n, nonce: "", isAtomic: false };
      ledger.applyAction(
        computePartId(batchUuid, index),
        part.length > 0 ? { kind: "multi_transfer", ...fields } : { kind: "cancel" },
        () => statuses.shift() as RowStatus,
      );
    }
    const earlierCount = ledger.debits.size;
    const batch = { id: batchId, rows: parseRows(run.rows) };
    const sent: { row: number; id: string }[] = run.sent;
    if (run.refused_row === undefined) {
      const review = await ledger.createPayer(batch).reviewRows();
      assert.deepEqual(
        review.rows.map(({ status }) => status),
        run.review,
      );
      const results = await ledger.createPayer(batch).sendRows();
      assert.deepEqual(
        new Set(sent.map(({ row }) => results[row]?.id)),
        new Set(sent.map(({ id }) => id)),
      );
    } else {
      await assert.rejects(
        ledger.createPayer(batch).sendRows(),
        (error: InvalidRowError) => error.rowIndex === run.refused_row && isEdit(error),
      );
    }
    assert.equal(ledger.debits.size, earlierCount + sent.length);
  });
}

test("batches.json: the claim of an earlier release refuses other rows until it ends", async () => {
  const { id, digest } = vectors.claim;
  const rows = parseRows(vectors.claim.rows);
  const createClaimedLedger = (...kinds: string[]) => {
    const ledger = new MemoryLedger();
    for (const [index, kind] of kinds.entries()) {
      const record = createClaimRecord(`${kind} 0123456789ab 2 ${digest}`);
      ledger.applyAction(index === 0 ? id : deriveId(batchUuid, `claim:${index}`), record);
    }
    return ledger;
  };
  const ledger = createClaimedLedger("claim");
  ledger.chainHeight += 30n;
  await assert.rejects(sendRows(ledger, [SALARY]), new BatchInUseError(1n));
  await assert.rejects(sendRows(ledger, rows.slice(1)), BatchInUseError);
  await reviewRows(ledger, [...rows.toReversed(), SALARY]);
  await reviewRows(createClaimedLedger("claim", "release"), [SALARY]);
  ledger.chainHeight++;
  assert.deepEqual(await sendRows(ledger, [SALARY]), ["completed"]);
});

for (const kinds of [["claim"], ["claim", "release"]]) {
  test(`an earlier release's ${kinds.join(" and ")} after the review stops only other rows`, async () => {
    const sendAfterClaim = async (rows: BatchPayment[]) => {
      const ledger = new MemoryLedger();
      ledger.interceptCall = (action) => {
        for (const [index, kind] of action ? kinds.entries() : []) {
          const memo = `${kind} 0123456789ab 2 ${vectors.claim.digest}`;
          const record = createClaimRecord(memo);
          ledger.applyAction(deriveId(batchUuid, `claim:${index}`), record);
        }
      };
      const [result] = await ledger.createPayer({ id: batchId, rows }).sendRows();
      return { result, debitCount: ledger.debits.size };
    };
    const { result, debitCount } = await sendAfterClaim([MOVED_SALARY]);
    assert.ok(result?.status === "unknown" && result.cause instanceof BatchInUseError);
    assert.equal(debitCount, 0);
    assert.equal((await sendAfterClaim(parseRows(vectors.claim.rows))).debitCount, 2);
  });
}

test("batches.json: a part takes the next index with a claim of all rows", async () => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, parseRows(vectors.claim.rows));
  const record = ledger.outcomes.get(vectors.claim.id)?.proof.result;
  assert.ok(record?.kind === "rejection" && record.request.action.kind === "transfer");
  assert.match(
    record.request.action.memo,
    RegExp(`^claim [0-9a-f]{12} 2 ${vectors.claim.digest}$`),
  );
});

test("a row that another run has retried is not reported as refunded", async () => {
  const ledger = createLedger("refunded");
  const context = ledger.createContext();
  const { commitAction } = context.sender;
  context.sender.commitAction = async (...call) => {
    const outcome = await commitAction(...call);
    assert.deepEqual(await sendRows(ledger, [SALARY]), ["completed"]);
    return outcome;
  };
  const reported: unknown[] = [];
  const onResult = (_: number, result: unknown) => reported.push(result);
  const results = await new BatchPayer(
    context,
    { id: batchId, rows: [SALARY] },
    { onResult },
  ).sendRows();
  assert.deepEqual([results[0]?.status, results[0]?.isRepeat], ["completed", true]);
  assert.deepEqual([reported, ledger.countPaidRows()], [results, 1]);
});

test("a failed row is unknown if the lookup of a retry fails", async () => {
  const ledger = createLedger("refunded");
  const context = ledger.createContext();
  const { findOutcome } = context.outcomes;
  context.outcomes.findOutcome = (...lookup) =>
    ledger.debits.size > 0 ? Promise.reject(new Error("no answer")) : findOutcome(...lookup);
  const results = await new BatchPayer(
    context,
    { id: batchId, rows: [SALARY, BONUS] },
    {},
  ).sendRows();
  assert.deepEqual(
    results.map(({ status }) => status),
    ["unknown", "completed"],
  );
});

test("a row that an earlier release has in flight is paid once", async () => {
  const ledger = new MemoryLedger();
  const id = computeRowId(batchUuid, recipient, 0n);
  ledger.interceptCall = (action) =>
    action && !ledger.outcomes.has(id) && payOutsideBatch(ledger, SALARY, id);
  const results = await ledger.createPayer({ id: batchId, rows: [SALARY, BONUS] }).sendRows();
  assert.deepEqual(
    results.map(({ status, isRepeat }) => [status, isRepeat]),
    [
      ["completed", true],
      ["completed", undefined],
    ],
  );
  assert.equal(ledger.debits.size, 2);
});

test("an edit needs no wait, and the interrupted run's signature cannot apply after it", async () => {
  const ledger = new MemoryLedger();
  const part = await interruptRun(ledger, [SALARY]);
  assert.deepEqual(await sendRows(ledger, [MOVED_SALARY]), ["completed"]);
  ledger.applyAction(computePartId(batchUuid, 0), part);
  assert.equal(ledger.debits.size, 1);
});

test("an edit pays nothing if the interrupted run's signature applies first", async () => {
  const ledger = new MemoryLedger();
  const part = await interruptRun(ledger, [SALARY]);
  ledger.interceptCall = (action) =>
    action && ledger.applyAction(computePartId(batchUuid, 0), part);
  const [result] = await ledger.createPayer({ id: batchId, rows: [MOVED_SALARY] }).sendRows();
  assert.ok(result?.status === "unknown" && result.cause instanceof ChangedRowError);
  await assert.rejects(sendRows(ledger, [MOVED_SALARY]), isEdit);
  assert.equal(ledger.debits.size, 1);
});

test("batches with different ids do not wait for each other", async () => {
  const ledger = new MemoryLedger();
  await interruptRun(ledger, [SALARY]);
  const runs = ["a", "b", "c"].map((id) =>
    sendRows(ledger, [SALARY], { id, allowsSimilarRows: true }),
  );
  assert.deepEqual((await Promise.all(runs)).flat(), Array(3).fill("completed"));
});

test("a batch is paid although other batches of the wallet finish before each of its calls", async () => {
  const ledger = new MemoryLedger();
  const context = ledger.createContext();
  const { commitAction } = context.sender;
  context.sender.commitAction = async (...call) => {
    await sendRows(ledger, [BONUS], { id: `${ledger.height}`, allowsSimilarRows: true });
    return commitAction(...call);
  };
  const [result] = await new BatchPayer(context, { id: batchId, rows: [SALARY] }, {}).sendRows();
  assert.equal(result?.status, "completed");
});

test("an edit of a paid row is refused although a majority states its absence", async () => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, [SALARY]);
  const context = ledger.createContext();
  const { findOutcome } = context.outcomes;
  context.outcomes.findOutcome = async (id, bound, signal) =>
    typeof bound === "bigint" && bound > ledger.chainHeight
      ? findOutcome(id, bound, signal)
      : undefined;
  await assert.rejects(
    new BatchPayer(context, { id: batchId, rows: [MOVED_SALARY] }, {}).sendRows(),
    isEdit,
  );
  assert.equal(ledger.debits.size, 1);
});

test("a run whose lookups hide every earlier outcome pays no row twice", async () => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, createRows(300));
  ledger.balance = 1000n;
  const context = ledger.createContext();
  context.outcomes.findOutcome = async () => undefined;
  const batch = { id: batchId, rows: createRows(301).toReversed(), allowsSimilarRows: true };
  const results = await new BatchPayer(context, batch, {}).sendRows();
  assert.equal(results.filter(({ isRepeat }) => isRepeat).length, 300);
  assert.deepEqual([ledger.debits.size, ledger.countPaidRows()], [301, 301]);
});

test("a streamed batch gives each receipt once to onResult, and returns none", async () => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, createRows(2));
  const context = ledger.createContext();
  const { completeOutcome } = context.outcomes;
  const receipt = { version: 1 } as Receipt;
  context.outcomes.completeOutcome = async (...call) => ({
    ...(await completeOutcome(...call)),
    receipt,
  });
  const reported: [number, boolean][] = [];
  const onResult: BatchOptions["onResult"] = (rowIndex, result) =>
    reported.push([rowIndex, "receipt" in result]);
  const batch = { id: batchId, rows: createRows(3), allowsSimilarRows: true };
  const results = await new BatchPayer(context, batch, { onResult }).streamRows();
  assert.deepEqual(
    reported.sort(),
    [0, 1, 2].map((rowIndex) => [rowIndex, true]),
  );
  assert.deepEqual(
    results.map(({ id: _, ...fields }) => fields),
    [...Array(2).fill({ status: "completed", isRepeat: true }), { status: "completed" }],
  );
  assert.equal(ledger.debits.size, 3);
});

test("the repeat of a paid batch signs nothing and reads no history", async () => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, [SALARY, BONUS]);
  const getCounts = () => [ledger.outcomes.size, ledger.historyReadCount];
  assert.deepEqual(getCounts(), [4, 1]);
  await sendRows(ledger, [BONUS, SALARY]);
  assert.deepEqual(getCounts(), [4, 1]);
});

test("a review names the first row that a row repeats", async () => {
  const { rows } = await reviewRows(new MemoryLedger(), [
    SALARY,
    BONUS,
    SALARY,
    MOVED_SALARY,
    SALARY,
  ]);
  assert.deepEqual(
    rows.map(({ equalRowIndex }) => equalRowIndex),
    [undefined, undefined, 0, undefined, 0],
  );
});

test("a row with a maxFee below the fee is refused", async () => {
  await assert.rejects(sendRows(new MemoryLedger(), [SALARY, { ...BONUS, maxFee: 0n }]), {
    rowIndex: 1,
  });
});

test("a part signs the lowest limit of its rows as its maxFee", async () => {
  const rows = [SALARY, { ...BONUS, maxFee: 70n }];
  const part = await interruptRun(new MemoryLedger(), rows);
  assert.equal(part.kind === "multi_transfer" && part.maxFee, 70n);
});

test("a paid batch is repeated after a fee increase, and a new row is refused", async () => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, [SALARY]);
  ledger.routeFee = 900n;
  assert.deepEqual(await sendRows(ledger, [SALARY]), ["completed"]);
  await assert.rejects(sendRows(ledger, [SALARY, BONUS]), /fee/);
});

test("concurrent, interrupted runs of edited files pay only rows of one of them, and each once", async () => {
  const row = fc.record({
    to: fc.constantFrom(recipient, otherRecipient),
    amount: fc.bigInt(1n, 3n),
  });
  const files = fc.array(fc.array(row, { minLength: 1, maxLength: 6 }), {
    minLength: 2,
    maxLength: 4,
  });
  const statuses = fc.array(
    fc.constantFrom<RowStatus>("completed", "completed", "refunded", "unknown"),
  );
  const faults = fc.array(fc.constantFrom("none", "none", "too_large", "lost"));
  const formatRows = (rows: { to: string; amount: bigint }[]) =>
    rows.map(({ to, amount }) => `${to}:${amount}`);
  let multiPartCount = 0;
  await fc.assert(
    fc.asyncProperty(
      fc.scheduler(),
      files,
      statuses,
      faults,
      async (scheduler, files, statuses, faults) => {
        const ledger = createLedger(...statuses);
        const pendingFaults = [...faults];
        ledger.interceptCall = async (action) => {
          await scheduler.schedule(Promise.resolve());
          const fault =
            action?.kind === "multi_transfer" && action.rows.length > 2 && pendingFaults.pop();
          if (fault === "too_large") throw new ProblemError(fault, "");
          if (fault === "lost") throw new Error("no answer");
        };
        const allFiles = [...files, files.flat()];
        const runs = allFiles.map((rows) => sendRows(ledger, rows));
        await scheduler.waitFor(Promise.allSettled(runs));
        const listPayments = () =>
          formatRows(
            [...ledger.debits.values()]
              .filter(({ status }) => status !== "refunded")
              .map(({ recipient: to, amount }) => ({ to, amount })),
          );
        const containsPayments = (rows: string[]) =>
          listPayments().every(
            (payment) => rows.includes(payment) && rows.splice(rows.indexOf(payment), 1),
          );
        // The last run that sent a part has every payment, and a run that lacks one sends nothing.
        assert.ok(allFiles.map(formatRows).some(containsPayments));
        ledger.interceptCall = () => {};
        ledger.decideStatus = () => "completed";
        for (const rows of allFiles) {
          const [earlierPayments, isComplete] = [
            listPayments(),
            containsPayments(formatRows(rows)),
          ];
          await sendRows(ledger, rows).catch((error) => assert.ok(isEdit(error)));
          assert.deepEqual(
            listPayments().sort(),
            (isComplete ? formatRows(rows) : earlierPayments).sort(),
          );
        }
        multiPartCount += Number(ledger.outcomes.has(computePartId(batchUuid, 2)));
      },
    ),
    { seed: 1, numRuns: 300 },
  );
  assert.ok(multiPartCount > 30, `multiPartCount=${multiPartCount}`);
});

test("concurrent runs of one file pay each row once, and only one of them reports it as new", async () => {
  const amounts = fc.array(fc.bigInt(1n, 3n), { minLength: 2, maxLength: 12 });
  await fc.assert(
    fc.asyncProperty(fc.scheduler(), amounts, async (scheduler, values) => {
      const rows = values.map((amount) => ({ to: recipient, amount }));
      const ledger = new MemoryLedger();
      ledger.interceptCall = () => scheduler.schedule(Promise.resolve());
      const runs = [rows, rows.toReversed(), rows].map((rows) =>
        ledger.createPayer({ id: batchId, rows }).sendRows(),
      );
      const results = (await scheduler.waitFor(Promise.all(runs))).flat();
      assert.ok(results.every(({ status }) => status === "completed"));
      assert.equal(results.filter(({ isRepeat }) => !isRepeat).length, rows.length);
      assert.equal(ledger.debits.size, rows.length);
    }),
    { seed: 1, numRuns: 200 },
  );
});

test("a part that is too large is halved", async () => {
  const ledger = new MemoryLedger();
  ledger.interceptCall = (action) => {
    if (action?.kind === "multi_transfer" && action.rows.length > 20)
      throw new ProblemError("too_large", "");
  };
  assert.deepEqual(await sendRows(ledger, createRows(300)), Array(300).fill("completed"));
});

test("an unavailable destination delays no other row", async () => {
  const ledger = new MemoryLedger();
  ledger.interceptCall = (action) => {
    if (action?.kind === "multi_transfer" && action.rows.some((row) => row.recipient === recipient))
      throw new ProblemError("destination_unavailable", "");
  };
  const statuses = await sendRows(ledger, [SALARY, MOVED_SALARY, BONUS], {}, { timeoutMs: 200 });
  assert.deepEqual(statuses, ["unknown", "completed", "unknown"]);
});

test("a false conflict ends at the timeout", async () => {
  const ledger = new MemoryLedger();
  let submissionCount = 0;
  ledger.interceptCall = (action) => {
    if (action && ++submissionCount) throw new ProblemError("conflict", "");
  };
  assert.deepEqual(await sendRows(ledger, [SALARY], {}, { timeoutMs: 200 }), ["unknown"]);
  assert.equal(submissionCount, 2);
});

test("a rejected part rejects the remaining rows, and a repeat pays them", async () => {
  const ledger = new MemoryLedger();
  ledger.interceptCall = () => {
    if (ledger.debits.size > 0) ledger.balance = 0n;
  };
  const rows = createRows(300);
  assert.deepEqual(await sendRows(ledger, rows), [
    ...Array(255).fill("completed"),
    ...Array(45).fill("rejected"),
  ]);
  ledger.interceptCall = () => {};
  ledger.balance = 90n;
  assert.equal((await sendRows(ledger, rows, { reviewedHeight: 0n })).at(-1), "rejected");
  assert.deepEqual(await sendRows(ledger, rows), Array(300).fill("completed"));
  assert.equal(ledger.debits.size, 300);
});

test("a debit of an older format needs confirmation, unless it is refunded, outdated or the batch's own", () => {
  const row = { recipient, amount: 5n, memo: "salary" };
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
    history.excludeOwnDebits((id) => id === ownDebit.id);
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

test("a failed row that was paid by hand needs confirmation after any edit and delay", async () => {
  for (const hasPart of [true, false]) {
    const ledger = createLedger("refunded");
    if (hasPart) await sendRows(ledger, [SALARY]);
    else ledger.applyTransfer({ ...SALARY, recipient, id: computeRowId(batchUuid, recipient, 0n) });
    for (const row of [SALARY, MOVED_SALARY])
      payOutsideBatch(ledger, { ...row, memo: "by hand" }, row.to);
    for (const dayCount of [0n, 60n]) {
      ledger.timeMillis += dayCount * DAY_MILLIS;
      for (const row of [SALARY, { ...SALARY, memo: "edited" }, MOVED_SALARY])
        await assert.rejects(sendRows(ledger, [row]), isSimilar);
    }
    assert.equal(ledger.debits.size, 3);
  }
});

test("a run that is refused for its balance dates the batch", async () => {
  const ledger = new MemoryLedger();
  await assert.rejects(sendRows(ledger, [SALARY, { ...BONUS, amount: 1000n }]), {
    name: "InsufficientFundsError",
  });
  payOutsideBatch(ledger, SALARY);
  ledger.timeMillis += 60n * DAY_MILLIS;
  await assert.rejects(sendRows(ledger, [SALARY]), isSimilar);
});

for (const invalidRow of [{ amount: 0n }, { to: "no address" }, { maxFee: 0n }]) {
  test(`a run that is refused for a row's ${Object.keys(invalidRow)} dates the batch`, async () => {
    const ledger = new MemoryLedger();
    await assert.rejects(sendRows(ledger, [SALARY, { ...BONUS, ...invalidRow }]), InvalidRowError);
    payOutsideBatch(ledger, SALARY);
    ledger.timeMillis += 6n * DAY_MILLIS;
    await assert.rejects(sendRows(ledger, [SALARY]), isSimilar);
  });
}

test("a payment before the first run needs confirmation for five days, and a refusal does not lapse", async () => {
  const ledger = new MemoryLedger();
  payOutsideBatch(ledger, SALARY);
  ledger.timeMillis += 5n * DAY_MILLIS;
  assert.equal(
    (await reviewRows(ledger, [SALARY])).rows[0]?.similarPayment?.needsConfirmation,
    true,
  );
  await assert.rejects(sendRows(ledger, [SALARY], { id: "February" }), isSimilar);
  ledger.timeMillis++;
  await assert.rejects(sendRows(ledger, [SALARY], { id: "February" }), isSimilar);
  assert.deepEqual(await sendRows(ledger, [SALARY]), ["completed"]);
});

test("a corrected row that another batch paid needs confirmation", async () => {
  const ledger = createLedger("refunded");
  await sendRows(ledger, [SALARY]);
  await sendRows(ledger, [MOVED_SALARY], { id: "corrections" });
  await assert.rejects(sendRows(ledger, [MOVED_SALARY]), isSimilar);
});

for (const [kind, failCallback] of Object.entries({
  throws: () => assert.fail("log is full"),
  rejects: async () => assert.fail("log is full"),
})) {
  test(`an onResult that ${kind} is logged once, and the batch is paid and returned`, async (context) => {
    const logError = context.mock.method(console, "error", () => {});
    const ledger = new MemoryLedger();
    await sendRows(ledger, [SALARY]);
    const onResult = context.mock.fn(failCallback);
    assert.deepEqual(
      await sendRows(ledger, [SALARY, BONUS, BONUS], {}, { onResult }),
      Array(3).fill("completed"),
    );
    assert.deepEqual([onResult.mock.callCount(), logError.mock.callCount()], [3, 1]);
  });
}

test("the payment of a request, and a refund, are not taken for rows of release 0.2", async () => {
  const ledger = new MemoryLedger();
  const id = "a3bb189e-8bf9-8888-9912-ace4e6540001";
  payOutsideBatch(ledger, MOVED_SALARY, id);
  const refund = { to: recipient, amount: 9n, memo: `refund ${id} item-2 #0123456789ab` };
  payOutsideBatch(ledger, { ...refund, to: otherRecipient }, `${id.slice(0, -4)}1234`);
  assert.deepEqual(await sendRows(ledger, [SALARY, refund]), ["completed", "completed"]);
  payOutsideBatch(ledger, { ...BONUS, to: otherRecipient }, `${id.slice(0, -4)}5678`);
  await assert.rejects(sendRows(ledger, [SALARY, refund, BONUS]), isSimilar);
});

for (const allowsSimilarRows of [false, true]) {
  test(`a payment after reviewedSequence is refused at any age, with allowsSimilarRows=${allowsSimilarRows}`, async () => {
    const ledger = new MemoryLedger();
    if (allowsSimilarRows) payOutsideBatch(ledger, SALARY, "approved");
    const { sequence } = await reviewRows(ledger, [SALARY]);
    payOutsideBatch(ledger, { ...SALARY, memo: "other memo" }, "later");
    ledger.timeMillis += 30n * DAY_MILLIS;
    const sendReviewedRow = (reviewedSequence: bigint) =>
      sendRows(ledger, [SALARY], { allowsSimilarRows, reviewedSequence });
    await assert.rejects(sendReviewedRow(sequence), /as id=later/);
    assert.deepEqual(await sendReviewedRow(sequence + 1n), ["completed"]);
  });
}

/** Runs `changeLedger` between the first read of the wallet and the first lookup. */
function createOvertakenPayer(
  ledger: MemoryLedger,
  rows: BatchPayment[],
  changeLedger: () => unknown,
) {
  const context = ledger.createContext();
  const { findOutcome } = context.outcomes;
  let change: unknown;
  context.outcomes.findOutcome = async (...lookup) => {
    change ??= Promise.resolve(changeLedger());
    await change;
    return findOutcome(...lookup);
  };
  return new BatchPayer(context, { id: batchId, rows }, {});
}

test("the balance includes a refund that arrives while the parts are read", async () => {
  const ledger = createLedger("unknown");
  ledger.balance = 6n;
  await sendRows(ledger, [SALARY]);
  const payer = createOvertakenPayer(ledger, [SALARY], () => {
    ledger.refundDebit(computeRowId(batchUuid, recipient, 0n));
  });
  const { requiredAmount, balance } = await payer.reviewRows();
  assert.deepEqual([requiredAmount, balance], [6n, 6n]);
  payOutsideBatch(ledger, MOVED_SALARY);
  await assert.rejects(sendRows(ledger, [SALARY]), { requiredAmount: 6n, balance: 0n });
});

test("the balance includes what a concurrent run has spent on an open row since the lookups", async () => {
  const ledger = new MemoryLedger();
  ledger.balance = 6n;
  const context = ledger.createContext();
  const { readFunds } = context;
  context.readFunds = async (options) => {
    await sendRows(ledger, [SALARY]);
    return readFunds(options);
  };
  const [result] = await new BatchPayer(context, { id: batchId, rows: [SALARY] }, {}).sendRows();
  assert.deepEqual([result?.status, result?.isRepeat, ledger.debits.size], ["completed", true, 1]);
});

for (const heldAmount of [0n, 700n]) {
  test(`a debit during the review is not available, with heldAmount=${heldAmount} before it`, async () => {
    const ledger = new MemoryLedger();
    ledger.heldAmount = heldAmount;
    const payer = createOvertakenPayer(ledger, createRows(256), () => {
      ledger.heldAmount = 0n;
      payOutsideBatch(ledger, { ...MOVED_SALARY, amount: 699n });
    });
    await assert.rejects(payer.sendRows(), { requiredAmount: 512n, balance: 300n });
  });
}

test("a row that is paid by hand during the review sends nothing", async () => {
  const ledger = new MemoryLedger();
  const payer = createOvertakenPayer(ledger, [SALARY], () => payOutsideBatch(ledger, SALARY));
  await assert.rejects(payer.sendRows(), isSimilar);
  assert.equal(ledger.debits.size, 1);
});

for (const allowsSimilarRows of [false, true]) {
  test(`a row that is paid by hand during an earlier part follows allowsSimilarRows=${allowsSimilarRows}`, async () => {
    const ledger = new MemoryLedger();
    ledger.interceptCall = (action) =>
      action && !ledger.debits.has("by hand") && payOutsideBatch(ledger, SALARY);
    const statuses = await sendRows(ledger, [...createRows(255), SALARY], { allowsSimilarRows });
    assert.equal(statuses.pop(), allowsSimilarRows ? "completed" : "unknown");
    assert.deepEqual(new Set(statuses), new Set(["completed"]));
    assert.equal(ledger.debits.size, allowsSimilarRows ? 257 : 256);
  });
}

test("a gateway's payment, and a row of another batch, are not taken for rows of release 0.2", async () => {
  const ledger = new MemoryLedger();
  payOutsideBatch(ledger, MOVED_SALARY, "5dc789f8-1d5e-85e5-b9e4-6c0b92b92730");
  const id = "a3bb189e-8bf9-4888-9912-ace4e6543002";
  await sendRows(ledger, [{ ...BONUS, to: otherRecipient }], { id });
  assert.deepEqual(await sendRows(ledger, [SALARY, BONUS]), ["completed", "completed"]);
});

test("an atomic part follows a claim of its own, which an earlier release's other rows stop", async () => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, [SALARY], { isAtomic: true });
  assert.ok(ledger.outcomes.has(vectors.claim.id));

  const claimed = new MemoryLedger();
  const memo = `claim 0123456789ab 2 ${vectors.claim.digest}`;
  claimed.interceptCall = (action) =>
    action && claimed.applyAction(vectors.claim.id, createClaimRecord(memo));
  assert.deepEqual(await sendRows(claimed, [MOVED_SALARY], { isAtomic: true }), ["unknown"]);
  assert.equal(claimed.debits.size, 0);
});

test("a refund and a retry during the review are no edit while the recipient's ledger is silent", async () => {
  const ledger = createLedger("unknown", "unknown");
  await sendRows(ledger, [SALARY]);
  const id = computeRowId(batchUuid, recipient, 0n);
  const payer = createOvertakenPayer(ledger, [SALARY, BONUS], async () => {
    ledger.refundDebit(id);
    await sendRows(ledger, [SALARY]);
    Object.assign(ledger.debits.get(id) ?? {}, { status: "unknown" });
  });
  const { rows } = await payer.reviewRows();
  assert.deepEqual(
    rows.map(({ status }) => status),
    ["unknown", "unpaid"],
  );
  await assert.rejects(sendRows(ledger, [BONUS]), isEdit);
  assert.deepEqual(await sendRows(ledger, [SALARY, BONUS]), ["unknown", "completed"]);
  assert.equal(ledger.debits.size, 3);
});

test("a removed row is no similar payment of an unknown row", async () => {
  const ledger = createLedger("unknown", "unknown");
  await sendRows(ledger, [SALARY, { ...SALARY, memo: "removed" }]);
  const { rows } = await reviewRows(ledger, [SALARY]);
  assert.deepEqual([rows[0]?.status, rows[0]?.similarPayment], ["unknown", undefined]);
});

test("a repeat pays an appended row while a slow link answers its lookups steadily", async (context) => {
  const ledger = new MemoryLedger();
  await sendRows(ledger, createRows(300));
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const queuedAnswers: (() => void)[] = [];
  ledger.interceptCall = (_, signal) =>
    new Promise<void>((resolve, reject) => {
      queuedAnswers.push(resolve);
      addAbortCallback(signal, () => reject(signal?.reason));
    });
  let status: string | undefined;
  sendRows(ledger, createRows(301)).then(
    (statuses) => (status = statuses.at(-1)),
    (error) => (status = error.name),
  );
  while (!status) {
    await setImmediate();
    queuedAnswers.shift()?.();
    nowMs += 250;
    context.mock.timers.tick(250);
  }
  assert.equal(status, "completed");
});

test("with reviewedHeight, the balance need not cover a row that is not retried", async () => {
  const ledger = createLedger("refunded");
  const rows = [{ ...SALARY, amount: 999n }, BONUS];
  await sendRows(ledger, rows.slice(0, 1));
  await assert.rejects(sendRows(ledger, rows, { reviewedHeight: ledger.height }), {
    requiredAmount: 1008n,
  });
  assert.deepEqual(await sendRows(ledger, rows, { reviewedHeight: 0n }), ["refunded", "completed"]);
});

test("with reviewedHeight, a debit before the review is not retried if its refund is later", async () => {
  const ledger = createLedger("unknown");
  await sendRows(ledger, [SALARY]);
  const { height } = await reviewRows(ledger, [SALARY]);
  ledger.refundDebit(computeRowId(batchUuid, recipient, 0n));
  assert.deepEqual(await sendRows(ledger, [SALARY], { reviewedHeight: height }), ["refunded"]);
  assert.deepEqual(await sendRows(ledger, [SALARY], { reviewedHeight: ledger.height }), [
    "completed",
  ]);
});

test("concurrent runs with one reviewedHeight make one attempt per unpaid row, and report the same", async () => {
  const amounts = fc.array(fc.bigInt(1n, 2n), { minLength: 2, maxLength: 16, size: "max" });
  const statuses = fc.array(fc.constantFrom<RowStatus>("completed", "refunded"), {
    maxLength: 30,
    size: "max",
  });
  await fc.assert(
    fc.asyncProperty(fc.scheduler(), amounts, statuses, async (scheduler, values, statuses) => {
      const rows = values.map((amount) => ({ to: recipient, amount }));
      const ledger = createLedger(...statuses);
      ledger.interceptCall = async (action) => {
        await scheduler.schedule(Promise.resolve());
        if (action?.kind === "multi_transfer" && action.rows.length > 4)
          throw new ProblemError("too_large", "");
      };
      for (let reviewIndex = 0; reviewIndex < 3; reviewIndex++) {
        const reviewedHeight = ledger.height;
        const expectedDebitCount = ledger.debits.size + rows.length - ledger.countPaidRows();
        const runs = [0, 2, 4, 8].map(async (delayStepCount) => {
          for (let step = 0; step < delayStepCount; step++)
            await scheduler.schedule(Promise.resolve());
          return sendRows(ledger, rows, { reviewedHeight });
        });
        for (const results of await scheduler.waitFor(Promise.all(runs)))
          assert.equal(
            results.filter((status) => status === "completed").length,
            ledger.countPaidRows(),
          );
        assert.equal(ledger.debits.size, expectedDebitCount);
      }
    }),
    { seed: 1, numRuns: 100 },
  );
});
