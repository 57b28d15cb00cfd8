import assert from "node:assert/strict";
import { test } from "node:test";
import { createKey, formatAccountAddress, getKeyInfo, type WalletEntry } from "@tarnwell/sdk";
import fc from "fast-check";
import Papa from "papaparse";
import { formatStatement } from "../src/wallet/csv.js";

fc.configureGlobal({ seed: 1, numRuns: 300 });

test("a memo survives the statement, and is never a formula", () => {
  fc.assert(
    fc.property(fc.oneof(fc.string(), fc.constantFrom("007", "1e5", "=1+1", "'x")), (memo) => {
      const statement = formatStatement([
        { sequence: 1n, type: "credit", amount: 5n, memo } as WalletEntry,
      ]);
      const cell = Papa.parse<{ memo: string }>(statement, { header: true }).data[0]?.memo ?? "";
      assert.doesNotMatch(cell, /^\s*[-=+@]/);
      assert.equal(cell.replace(/^'/, ""), memo);
    }),
  );
});

test("a memo is quoted, so that no other separator starts a formula inside it", () => {
  const memo = "order 17;=1234*2;";
  const statement = formatStatement([{ type: "credit", amount: 5n, memo } as WalletEntry]);
  assert.match(statement, /,5,.*,"order 17;=1234\*2;",/);
});

test("a statement shows an account as an account, and a key as a key", () => {
  const { address, publicKey } = getKeyInfo(createKey(0));
  for (const [type, expected] of [
    ["debit", address],
    ["withdrawal", formatAccountAddress(publicKey)],
    ["view_key_added", publicKey],
  ]) {
    const statement = formatStatement([{ type, counterparty: address, memo: "" } as WalletEntry]);
    assert.ok(statement.includes(`,${expected},`), statement);
  }
});
