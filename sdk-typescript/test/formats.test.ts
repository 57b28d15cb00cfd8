import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { encodeBinary } from "../src/binary.js";
import {
  createKey,
  decodeJson,
  FormatError,
  formatAddress,
  formatJson,
  formatKeyFile,
  isAllowedNodeUrl,
  ProblemError,
  parseAddress,
  parseJson,
  parseKeyFile,
} from "../src/index.js";
import { parseJsonText } from "../src/json-text.js";
import { derivePublicKey } from "../src/signatures.js";

fc.configureGlobal({ seed: 1, numRuns: 300 });

const addressParts = fc.record({
  ledger: fc.nat(),
  key: fc.uint8Array({ minLength: 32, maxLength: 32 }).map(derivePublicKey),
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
    "1.0",
    "1e3",
    "null",
    "[]",
  ]) {
    assert.throws(
      () => parseJson("Action.ReleaseLiquidity", `{"amount":${amount}}`),
      /invalid JSON at \/amount|a fraction or an exponent/,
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

test("a duplicate property is refused at any depth and in any spelling", () => {
  for (const text of [
    '{"amount":"1","amount":"1"}',
    '{"amount":"1","\\u0061mount":"2"}',
    '{"amount":{"a":[{"b":1,"b":2}]},"amount":"1"}',
    '{"a":[{"__proto__":1,"__proto__":2}]}',
  ]) {
    assert.throws(() => parseJsonText(text), /duplicate property/, text);
  }
  const integerJson = fc
    .jsonValue()
    .map((json) => JSON.stringify(json, (_, value) => (typeof value === "number" ? 7 : value)));
  fc.assert(
    fc.property(integerJson, fc.string(), (text, name) => {
      assert.deepEqual(parseJsonText(text), JSON.parse(text));
      const property = `${JSON.stringify(name)}:${text}`;
      assert.throws(() => parseJsonText(`[{${property},${property}}]`), /duplicate property/);
    }),
  );
  assert.throws(() => parseJsonText("[".repeat(65) + "]".repeat(65)), /deeper than 64/);
});

test("the binary encoder refuses a value that it would have to truncate", () => {
  const update = { ledger: 1, epoch: 1, height: 1n, hash: "00".repeat(32) };
  assert.equal(encodeBinary("UpdateId", update).length, 48);
  for (const change of [
    { height: 2n ** 64n + 1n },
    { ledger: 2 ** 32 + 1 },
    { epoch: 1.5 },
    { hash: "00" },
  ]) {
    assert.throws(() => encodeBinary("UpdateId", { ...update, ...change }), FormatError);
  }
});

test("a node's URL must be an origin that is no more local than the chain", () => {
  const [publicChain, privateChain, localChain] = [
    "https://chain.example",
    "http://chain:7400",
    "http://127.0.0.1:7400",
  ];
  const allowedChainsByUrl: Record<string, string[]> = {
    "https://node_1.example:7402": [publicChain, privateChain, localChain],
    "http://10.1.2.3:7402": [privateChain, localChain],
    "http://[fd00::1]": [privateChain, localChain],
    "http://node.internal.": [privateChain, localChain],
    "http://0x7f.1": [localChain],
    "http://[::ffff:127.0.0.1]": [localChain],
    "http://node.localhost:1": [localChain],
    "http://0.0.0.0:1": [],
    "http://[fe80::1]": [],
    "https://node.example/action?suffix=": [],
    "https://node.example#": [],
    "https://user@node.example": [],
    "https://node.example:99999": [],
    "file://node.example": [],
  };
  for (const [url, expectedChains] of Object.entries(allowedChainsByUrl)) {
    const chains = [publicChain, privateChain, localChain];
    assert.deepEqual(
      chains.filter((chainUrl) => isAllowedNodeUrl(url, chainUrl)),
      expectedChains,
      url,
    );
  }
  fc.assert(fc.property(fc.string(), (text) => !isAllowedNodeUrl(`http://${text}/`, localChain)));
});

test("control characters in a node's problem do not reach the message", () => {
  assert.equal(
    new ProblemError("malformed", "a\u009bb\u202ec\n").message,
    "malformed: a\\u009bb\\u202ec\\u000a",
  );
});
