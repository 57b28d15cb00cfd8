// Runs test-vectors/batches.json, and concurrent runs, against a ledger in memory.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import fc from "fast-check";
import { BatchHistory } from "../src/batch-history.js";
import { BatchPayer } from "../src/batch-payment.js";
import { computeBatchUuid, computeRowId } from "../src/ids.js";
import {
  type Answer_Outcome,
  ChangedRowError,
  ConflictError,
  FormatError,
  type InvalidRowError,
  type RequestResult,
  type WalletEntry,
} from "../src/index.js";
import type { Content } from "../src/slot-tree.js";

const vectors = JSON.parse(
  readFileSync(new URL("../../test-vectors/batches.json", import.meta.url), "utf8"),
);
const { batch_id: batchId, recipient } = vectors;

type Status = "completed" | "refunded";

class MemoryLedger {
  readonly slots = new Map<string, Content & { status: Status }>();

  /** `decideStatus` resolves when a submission applies. */
  constructor(private readonly decideStatus: () => Promise<Status> = async () => "completed") {}

  createPayer(contents: Content[]): BatchPayer {
    const getResult = (id: string) => ({ id, status: this.slots.get(id)?.status }) as RequestResult;
    return new BatchPayer(
      {
        fee: 1n,
        client: { hasLedger: async () => true, isWalletOpen: async () => true },
        wallet: { getBalance: async () => 1000n, async *readStatement() {} },
        outcomes: {
          findResult: async (id) => {
            const slot = this.slots.get(id);
            const result = {
              kind: "redacted_entry",
              type: "debit",
              counterparty: recipient,
              ...slot,
            };
            const outcome = { proof: { result } } as unknown as Answer_Outcome;
            return slot && { outcome, result: { ...getResult(id), isRepeat: true } };
          },
        },
        sender: {
          submitOnce: async ({ id, action }) => {
            const { amount, memo } = action as Content;
            const status = await this.decideStatus();
            const earlier = this.slots.get(id);
            if (earlier && (earlier.amount !== amount || earlier.memo !== memo))
              throw new ConflictError();
            if (!earlier) this.slots.set(id, { amount, memo, status });
            return { ...getResult(id), ...(earlier && { isRepeat: true }) };
          },
        },
      },
      { id: batchId, rows: contents.map(({ amount, memo }) => ({ to: recipient, amount, memo })) },
      {},
    );
  }
}

test("batches.json: batch ids", () => {
  for (const { text, uuid } of vectors.batch_ids) assert.equal(computeBatchUuid(text), uuid, text);
  for (const invalid of ["", " \u00a0", "M\ufffdrz", "\ud800", "May\u200b", "M\u00aday", "May\0"])
    assert.throws(() => computeBatchUuid(invalid), FormatError);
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
      const runs = [rows.slice(1), rows.toReversed(), rows].map(async (runRows) => {
        await scheduler.schedule(Promise.resolve());
        await ledger.createPayer(runRows).sendRows();
      });
      await scheduler.waitFor(Promise.allSettled(runs));
      pendingFailures.length = 0;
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
  const debit = { ...row, type: "debit", counterparty: recipient, id: "old", salt: "12345678" };
  const ownDebit = { ...debit, id: computeRowId(batchUuid, recipient, 0n) };
  const needsConfirmation = (edit: object, ...entries: object[]) => {
    const history = new BatchHistory(batchUuid, [{ ...row, ...edit }]);
    for (const entry of entries) history.addEntry(entry as WalletEntry);
    history.excludeOwnDebits(new Set([ownDebit.id]));
    return history.findSimilarPayment({ ...row, ...edit })?.needsConfirmation;
  };
  for (const edit of [{}, { recipient: "other" }, { amount: 6n }, { memo: "" }])
    assert.equal(needsConfirmation(edit, debit), true);
  assert.equal(needsConfirmation({ recipient: "other", amount: 6n }, debit), undefined);
  assert.equal(needsConfirmation({}, debit, { ...debit, type: "refund" }), undefined);
  assert.equal(needsConfirmation({}, debit, { ...debit, id: "new", salt: "00000000" }), false);
  assert.equal(needsConfirmation({}, debit, ownDebit), false);
});
