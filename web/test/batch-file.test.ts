import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import fc from "fast-check";
import { InputError } from "../src/messages.js";
import { parseBatchFile } from "../src/wallet/batch-file.js";

interface Case {
  name: string;
  /** The at sign stands for the address. */
  text: string;
  rows?: { line: number; amount: string; memo: string }[];
  error?: { line: number; cause: string };
}

const { address, cases }: { address: string; cases: Case[] } = JSON.parse(
  readFileSync(new URL("../../test-vectors/batch-files.json", import.meta.url), "utf8"),
);
const parseTemplate = (text: string) => parseBatchFile(text.replaceAll("@", address), 2);

for (const { name, text, rows, error } of cases) {
  test(`batch-files.json: ${name}`, () => {
    if (error) {
      assert.throws(
        () => parseTemplate(text),
        ({ message }: Error) =>
          message
            .split("\n")
            .some((line) => line.startsWith(`Line ${error.line}: `) && line.includes(error.cause)),
      );
      return;
    }
    assert.deepEqual(
      parseTemplate(text),
      rows?.map(({ line, amount, memo }) => ({
        line,
        payment: { to: address, amount: BigInt(amount), memo },
      })),
    );
  });
}

test("a memo loses the same padding as on the command line", () => {
  for (const [cell, memo] of [
    ['"salary \n"', "salary\n"],
    ['"\nsalary"', "\nsalary"],
    ["\u180esalary\u00a0", "salary"],
    ['\t"salary"\u3000', "salary"],
    ["\fsalary\u2028", "salary"],
    ['"\fsalary\ufeff"', "\fsalary\ufeff"],
  ])
    assert.equal(parseTemplate(`address,amount,memo\n@,5,${cell}\n`)[0]?.payment.memo, memo);
});

test("a mutated file gives all of its rows or an InputError", () => {
  const insertion = fc.tuple(fc.nat(), fc.constantFrom(...'"",;\t\r\n 0-.\0\ufeff'));
  let parsedCount = 0;
  fc.assert(
    fc.property(fc.array(insertion, { minLength: 1, maxLength: 3 }), (insertions) => {
      let text = "name,address,amount,memo\nx,@,100,a\ny,@,7,b\nz,@,8,c\n";
      for (const [number, character] of insertions) {
        const index = number % text.length;
        text = text.slice(0, index) + character + text.slice(index);
      }
      try {
        assert.equal(parseTemplate(text).length, 3, text);
        parsedCount++;
      } catch (error) {
        if (!(error instanceof InputError)) throw error;
      }
    }),
    { seed: 1, numRuns: 5000 },
  );
  assert.ok(parsedCount > 0);
});

test("a space before a memo's final U+0085 is padding, as in the command line", () => {
  const address = "tw1qqqqqqqpa3luvns62typ4d5s9s77axvasnh0r04nt9jfjfqaw9rkwmgmtmds4yzh45";
  const [row] = parseBatchFile(`address,amount,memo\n${address},5,a \x85 \n`, 2);
  assert.equal(row?.payment.memo, "a\x85");
});
