import assert from "node:assert/strict";
import { test } from "node:test";
import { createKey, getKeyAddress, type WalletEntry } from "@tarnwell/sdk";
import { abbreviateAddress } from "../src/formatting.js";
import { isMatch } from "../src/wallet/history-search.js";

const counterparty = getKeyAddress(createKey(0));
const entry = {
  type: "debit",
  id: "01a2f548-b06a-7219-a68a-ca52d3681d2d",
  counterparty,
  amount: 1500n,
  fee: 1n,
  balance: 3499n,
  memo: "Rent for  March, cafe\u0301",
  timeMillis: 1000n,
} as WalletEntry;

test("an entry is found by everything that the history shows", () => {
  const figures = ["1,501", "-1,501", "1501", "1500", "1,500", "3,499"];
  const identifiers = [abbreviateAddress(counterparty), counterparty.toUpperCase(), entry.id];
  for (const text of ["", ...figures, ...identifiers, " march RENT ", "for March", "caf\u00e9"])
    assert.ok(isMatch({ entry }, { text }), text);
  const otherAddress = abbreviateAddress(getKeyAddress(createKey(0)));
  for (const text of ["150", "rent april", "b06a", "…", otherAddress])
    assert.ok(!isMatch({ entry }, { text }), text);
});

test("a period includes its start, and not its end", () => {
  const time = new Date(1000);
  assert.ok(isMatch({ entry }, { text: "", from: time }));
  assert.ok(!isMatch({ entry }, { text: "", to: time }));
});
