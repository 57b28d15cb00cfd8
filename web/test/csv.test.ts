import assert from "node:assert/strict";
import { test } from "node:test";
import type { WalletEntry } from "@tarnwell/sdk";
import fc from "fast-check";
import Papa from "papaparse";
import { formatStatement } from "../src/wallet/csv.js";

fc.configureGlobal({ seed: 1, numRuns: 300 });

test("a memo survives the statement, and is never a formula", () => {
  fc.assert(
    fc.property(fc.oneof(fc.string(), fc.constantFrom("007", "1e5", "=1+1", "'x")), (memo) => {
      const statement = formatStatement([{ sequence: 1n, amount: 5n, memo } as WalletEntry]);
      const cell = Papa.parse<{ memo: string }>(statement, { header: true }).data[0]?.memo ?? "";
      assert.doesNotMatch(cell, /^\s*[-=+@]/);
      assert.equal(cell.replace(/^'/, ""), memo);
    }),
  );
});
