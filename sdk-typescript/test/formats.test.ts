import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import fc from "fast-check";
import {
  createKey,
  decodeJson,
  FormatError,
  formatAddress,
  formatJson,
  formatKeyFile,
  parseAddress,
  parseJson,
  parseKeyFile,
} from "../src/index.js";

fc.configureGlobal({ seed: 1, numRuns: 300 });

const addressParts = fc.record({
  ledger: fc.nat(),
  key: fc.uint8Array({ minLength: 32, maxLength: 32 }).map(hex.encode),
});

test("an address round-trips, and a changed character is refused", () => {
  fc.assert(
    fc.property(addressParts, fc.nat(68), (parts, index) => {
      const address = formatAddress(parts);
      assert.deepEqual(parseAddress(address.toUpperCase()), { ...parts });
      const mistyped =
        address.slice(0, index) + (address[index] === "q" ? "p" : "q") + address.slice(index + 1);
      assert.throws(() => parseAddress(mistyped), FormatError);
    }),
  );
});

test("any 64-bit amount and memo round-trip through JSON", () => {
  fc.assert(
    fc.property(
      addressParts,
      fc.bigInt(1n, 2n ** 63n - 1n),
      fc.string({ unit: "binary" }),
      (parts, amount, memo) => {
        const action = {
          kind: "transfer" as const,
          recipient: formatAddress(parts),
          amount,
          maxFee: 0n,
          memo,
        };
        assert.deepEqual(parseJson("Action", formatJson("Action", action)), action);
      },
    ),
  );
});

test("an inexact or malformed long is refused", () => {
  for (const amount of [
    '"1.5"',
    '"1e3"',
    '"+1"',
    '"01"',
    '"9223372036854775808"',
    "9007199254740993",
    "1.5",
    "null",
    "[]",
  ]) {
    assert.throws(
      () => parseJson("Action.ReleaseLiquidity", `{"amount":${amount}}`),
      /invalid JSON at \/amount/,
    );
  }
});

test("arbitrary input raises only FormatError", () => {
  const answer = fc.record({
    kind: fc.constantFrom("outcome", "constructor", "head"),
    proof: fc.jsonValue(),
  });
  fc.assert(
    fc.property(fc.oneof(fc.jsonValue(), answer), (json) =>
      assert.throws(() => decodeJson("Answer", json), FormatError),
    ),
  );
  fc.assert(
    fc.property(fc.oneof(fc.json(), fc.string()), (text) => {
      assert.throws(() => parseKeyFile(text), FormatError);
      assert.throws(() => parseAddress(text), FormatError);
    }),
  );
});

test("a key file round-trips, and no error quotes its seed", () => {
  const key = createKey(7);
  const text = formatKeyFile(key);
  assert.deepEqual(parseKeyFile(text), key);
  assert.throws(() => parseKeyFile(text.replace('"seed": "', '"seed": x')), {
    message: "text is not valid JSON",
  });
  assert.throws(() => parseKeyFile(text.replace(": 7", ": null")), /no valid ledger/);
});
