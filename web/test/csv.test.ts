import assert from "node:assert/strict";
import { test } from "node:test";
import { createKey, getKeyAddress, type WalletEntry } from "@tarnwell/sdk";
import fc from "fast-check";
import Papa from "papaparse";
import { InputError } from "../src/messages.js";
import { formatStatement, parseBatchFile } from "../src/wallet/csv.js";

fc.configureGlobal({ seed: 1, numRuns: 300 });

const address = getKeyAddress(createKey(0));

test("a batch file may come from any spreadsheet", () => {
  for (const text of [
    `address,amount,memo\n${address},1250,"a, b"\n`,
    `\ufeffName;Memo;Amount;Recipient\r\nAda;a, b; 1250 ;${address.toUpperCase()}\r\n;;;\r\n`,
    `to\tamount\tmemo\r${address}\t1250\ta, b`,
  ]) {
    assert.deepEqual(parseBatchFile(text, 1), [
      { line: 2, payment: { to: address, amount: 1250n, memo: "a, b" } },
    ]);
  }
});

test("a row that could pay a wrong amount is refused with its line", () => {
  const header = `address,amount,memo\n${address},5,"two\nlines"\n\n`;
  for (const row of ["1,250", "12,50", "1,250,note", "12.50,", "5", '5,"open', "-5,", "1e3,"])
    assert.throws(
      () => parseBatchFile(`${header}${address},${row}\n`, 1),
      { message: /^Line 5: / },
      row,
    );
  assert.throws(() => parseBatchFile(`address,amount\n${address},205`, 1), /Line 2: .*cut off/);
  assert.throws(() => parseBatchFile(`${address},5\n`, 1), /must name the columns/);
  assert.throws(
    () => parseBatchFile(`address,amount,amount\n${address},5,6\n`, 1),
    /more than one amount/,
  );
});

test("arbitrary rows raise only InputError", () => {
  const text = fc.string({
    unit: fc.constantFrom(address, "1", "250", ",", '"', "\n", "\r", " ", ";", "x"),
  });
  fc.assert(
    fc.property(text, (rows) => {
      try {
        const payments = parseBatchFile(`address,amount,memo\n${rows}`, 1);
        assert.ok(payments.every(({ payment }) => payment.to === address && payment.amount > 0n));
      } catch (error) {
        assert.ok(error instanceof InputError, `${error}`);
      }
    }),
  );
});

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

test("a batch file has the command line's columns, so an employee's id is no payment id", () => {
  const id = "01a2f548-b06a-7219-a68a-ca52d3681d2d";
  const parsePayment = (columns: string) =>
    parseBatchFile(`address,amount,${columns}\n${address},5,salary,${id}\n`, 1)[0]?.payment;
  const expected = { to: address, amount: 5n, memo: "salary" };
  assert.deepEqual(parsePayment("memo,id"), expected);
  assert.deepEqual(parsePayment("reference,payment_id"), { ...expected, id });
});
