import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createKey, formatAccountAddress, getKeyInfo, type WalletEntry } from "@tarnwell/sdk";
import fc from "fast-check";
import Papa from "papaparse";
import { formatHistory } from "../src/wallet/csv.js";

fc.configureGlobal({ seed: 1, numRuns: 300 });

const formatCredit = (memo: string) =>
  formatHistory([{ sequence: 1n, type: "credit", amount: 5n, memo } as WalletEntry]);
const readMemo = (memo: string) =>
  Papa.parse<{ memo: string }>(formatCredit(memo), { header: true, delimiter: "," }).data[0]
    ?.memo ?? "";
const memos = fc.oneof(fc.string(), fc.string({ unit: fc.constantFrom(..."=+-@;|,\"' a1") }));

test("exported-memos.json", () => {
  const file = new URL("../../test-vectors/exported-memos.json", import.meta.url);
  for (const { memo, cell } of JSON.parse(readFileSync(file, "utf8")).cases)
    assert.equal(readMemo(memo), cell);
});

test("removing the documented apostrophes restores a memo", () => {
  fc.assert(
    fc.property(memos, (memo) => {
      assert.equal(readMemo(memo).replace(/(?<=^|[;|])'|(?<= )'(?=["']*=[^ ])/g, ""), memo);
    }),
  );
});

test("no separator makes a formula of a memo", () => {
  fc.assert(
    fc.property(memos, (memo) => {
      assert.doesNotMatch(readMemo(memo), /^\s*[-=+@]/);
      assert.doesNotMatch(formatCredit(memo), /[;|][ "]*[-=+@]| "*=[^ "]/);
    }),
  );
});

test("a statement shows an account as an account, and a key as a key", () => {
  const { address, publicKey } = getKeyInfo(createKey(0));
  for (const [type, expected] of [
    ["debit", address],
    ["withdrawal", formatAccountAddress(publicKey)],
    ["view_key_added", publicKey],
  ]) {
    const statement = formatHistory([{ type, counterparty: address, memo: "" } as WalletEntry]);
    assert.ok(statement.includes(`,${expected},`), statement);
  }
});
