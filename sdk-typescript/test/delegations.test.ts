import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAddress } from "../src/address.js";
import { hashRecord } from "../src/hashing.js";
import { isSigned } from "../src/request-signer.js";
import type { Request, SignedRequest } from "../src/schema.generated.js";
import { createHashSigner, derivePublicKey } from "../src/signatures.js";

const NETWORK_ID = "11".repeat(32);
const OWNER = new Uint8Array(32).fill(1);
const SESSION = new Uint8Array(32).fill(2);
const THIEF = new Uint8Array(32).fill(3);
const wallet = formatAddress({ ledger: 0, key: derivePublicKey(OWNER) });
const request: Request = {
  wallet,
  id: "00000000-0000-4000-8000-000000000001",
  expiry: 9n,
  action: { kind: "transfer", recipient: wallet, amount: 1n, maxFee: 1n, memo: "" },
};

async function signWithSession(
  delegatorSeed: Uint8Array,
  sessionSeed: Uint8Array,
  expiry = 9n,
): Promise<SignedRequest> {
  const sessionKey = derivePublicKey(SESSION);
  const termsHash = hashRecord("Delegation.Terms", { wallet, sessionKey, expiry });
  const root = hashRecord("Delegation.Leaf", { signer: derivePublicKey(OWNER), request });
  return {
    request,
    signature: await createHashSigner(
      sessionSeed,
      NETWORK_ID,
    )(hashRecord("RequestBatch", { root })),
    batchPath: { index: 0, siblings: [] },
    delegation: {
      sessionKey,
      expiry,
      signature: await createHashSigner(delegatorSeed, NETWORK_ID)(termsHash),
    },
  };
}

test("a delegated request needs the owner's and the session's signatures, and an expiry that covers it", async () => {
  assert.equal(await isSigned(await signWithSession(OWNER, SESSION), NETWORK_ID), true);
  assert.equal(await isSigned(await signWithSession(THIEF, SESSION), NETWORK_ID), false);
  assert.equal(await isSigned(await signWithSession(OWNER, THIEF), NETWORK_ID), false);
  assert.equal(await isSigned(await signWithSession(OWNER, SESSION, 8n), NETWORK_ID), false);
});
