import assert from "node:assert/strict";
import { test } from "node:test";
import { EntryTimes } from "../src/entry-times.js";
import type { Block, WalletEntry } from "../src/index.js";

test("an entry without a time gets that of its block, and a genesis entry that of the first", async () => {
  const blocks = [1n, 2n, 3n].map((height) => ({ height, timestampMs: height * 1000n }) as Block);
  const times = new EntryTimes({
    fetchBlocks: async (fromHeight) => blocks.filter(({ height }) => height >= fromHeight),
  });
  const getTime = (entry: Partial<WalletEntry>) => times.getTimeMillis(entry as WalletEntry);
  assert.equal(await getTime({ chainHeight: 2n, timeMillis: 2500n }), 2500n);
  assert.equal(await getTime({ chainHeight: 2n }), 2000n);
  assert.equal(await getTime({ chainHeight: 0n }), 1000n);
  await assert.rejects(getTime({ chainHeight: 4n }), /no block at height=4/);
});
