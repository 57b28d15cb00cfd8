import assert from "node:assert/strict";
import { test } from "node:test";
import { isSignatureValid, Signer } from "../src/api/signatures.js";

const NETWORK_ID = "11".repeat(32);
const IDENTITY = `01${"00".repeat(31)}`;

test("accepts an ordinary signature", () => {
  const signer = new Signer(NETWORK_ID, "22".repeat(32));
  const hash = "33".repeat(32);
  assert.ok(isSignatureValid(NETWORK_ID, signer.key, hash, signer.signHash(hash)));
});

test("refuses the signature that anyone can make for a key of small order", () => {
  const keys = [
    IDENTITY,
    `ee${"ff".repeat(30)}7f`,
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
  ];
  for (const key of keys) {
    // The equation holds for one message in eight, or more.
    for (let index = 0; index < 64; index++) {
      const hash = index.toString(16).padStart(64, "0");
      assert.ok(!isSignatureValid(NETWORK_ID, key, hash, IDENTITY + "00".repeat(32)), key);
    }
  }
});
