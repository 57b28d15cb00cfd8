import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { GapScanner, MAX_CONCURRENT_SCANS } from "../src/gap-scanner.js";
import type { EpochRecord } from "../src/index.js";

const EPOCH = { epoch: 1, members: [{}, {}, {}] } as EpochRecord;
const { signal } = new AbortController();

/** Each poll gets these statements, by member, and then fails. */
function createScanner(...statements: [chainHeight: bigint, hasDeclaredBase: boolean][]) {
  return new GapScanner({
    async pollMembers(specification) {
      assert.ok("onStatement" in specification);
      for (const [member, [chainHeight, hasDeclaredBase]] of statements.entries()) {
        const statement = { kind: "declaration", ledger: 0, chainHeight, hasDeclaredBase } as const;
        specification.onStatement(statement, member, EPOCH);
      }
      throw new Error("no further member answers");
    },
  });
}

test("only a majority at the read's chain height excludes gaps", async () => {
  const scanner = createScanner([9n, false], [7n, false], [9n, true]);
  assert.equal(await scanner.mayHaveGaps(0, 7n), false);
  assert.equal(await scanner.mayHaveGaps(0, 8n), true);
  assert.equal(await createScanner([9n, true], [9n, true]).mayHaveGaps(0, 7n), true);
});

test("the scans of one channel are bounded, and an aborted one leaves the queue", async () => {
  const scanner = createScanner();
  const finishFunctions: (() => void)[] = [];
  const startScan = (counterparty: number, scanSignal = signal) =>
    scanner.runScan(
      0,
      counterparty,
      () => new Promise<void>((resolve) => finishFunctions.push(resolve)),
      scanSignal,
    );
  for (let index = 0; index < MAX_CONCURRENT_SCANS; index++) startScan(1);
  const controller = new AbortController();
  const aborted = startScan(1, controller.signal);
  startScan(1);
  startScan(1);
  startScan(2);
  controller.abort(new Error("aborted"));
  await assert.rejects(aborted, /aborted/);
  assert.equal(finishFunctions.length, MAX_CONCURRENT_SCANS + 1);
  finishFunctions[0]?.();
  await setImmediate();
  assert.equal(finishFunctions.length, MAX_CONCURRENT_SCANS + 2);
});
