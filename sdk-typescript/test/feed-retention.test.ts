import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { mergeIterators } from "../src/merge-iterators.js";

const PAGE_COUNT = 100;

test("a stalled ledger keeps no page of another ledger", async () => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc");
  const stall = new Promise<IteratorResult<object>>(() => {});
  const merged = mergeIterators(
    new Map<number, AsyncIterator<object>>([
      [0, { next: () => stall }],
      [1, { next: async () => ({ value: {} }) }],
    ]),
  );
  const pages: WeakRef<object>[] = [];
  while (pages.length < PAGE_COUNT) pages.push(new WeakRef((await merged.next()).value[1]));
  await setImmediate();
  collectGarbage();
  const retainedCount = pages.filter((page) => page.deref()).length;
  assert.ok(retainedCount < PAGE_COUNT / 10, `retainedCount=${retainedCount}`);
  assert.equal((await merged.next()).value[0], 1);
});
