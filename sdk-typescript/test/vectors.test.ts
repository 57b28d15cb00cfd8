// Runs the files in test-vectors/, which the Java SDK also runs.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hex } from "@scure/base";
import { encodeBinary } from "../src/binary.js";
import { ReaderCredentials } from "../src/credentials.js";
import { computeScope, deriveScopedId, evaluateGrant } from "../src/grants.js";
import { buildMerkleTree, hashRecord, hashResult, isValidPath } from "../src/hashing.js";
import { computeRefundId, computeRowId } from "../src/ids.js";
import {
  ConflictError,
  decodeJson,
  decryptKeyFile,
  FormatError,
  formatAccountAddress,
  formatJson,
  formatKeyFile,
  formatPaymentUri,
  type Grant,
  PassphraseError,
  parseAccountAddress,
  parsePaymentUri,
  type SignedRequest,
  VerificationError,
} from "../src/index.js";
import { getAttemptId, getLookupId, getRequestTerms } from "../src/payment-request.js";
import { RequestSigner } from "../src/request-signer.js";
import {
  createHashSigner,
  derivePublicKey,
  isValidEd25519,
  isValidEd25519Async,
  isValidSignature,
  signHash,
} from "../src/signatures.js";
import { checkContent, ProofVerifier } from "../src/verification.js";

function readVectors(name: string) {
  return JSON.parse(
    readFileSync(new URL(`../../test-vectors/${name}.json`, import.meta.url), "utf8"),
  );
}

const client = readVectors("client");

function createVerifier(epochs: unknown[] = client.epochs): ProofVerifier {
  const records = epochs.map((json) => decodeJson("EpochRecord", json));
  return new ProofVerifier(client.network_id, {
    findEpoch: async (ledger, epoch) =>
      records.find((record) => record.ledger === ledger && record.epoch === epoch),
    confirmCommit: () => assert.fail("no epoch ended long ago"),
  });
}

async function getVerdict(check: Promise<unknown>): Promise<string> {
  try {
    await check;
    return "valid";
  } catch (error) {
    if (error instanceof ConflictError) return "conflict";
    if (error instanceof VerificationError) return "invalid";
    throw error;
  }
}

test("encoding.json", () => {
  const vector = readVectors("encoding");
  const request = decodeJson("Request", vector.request);
  assert.deepEqual(JSON.parse(formatJson("Request", request)), vector.request);
  assert.equal(hex.encode(encodeBinary("Request", request)), vector.encoding);
  assert.equal(hashRecord("Request", request), vector.hash);
  assert.equal(signHash(hex.decode(vector.seed), vector.network_id, vector.hash), vector.signature);
  const path = decodeJson("MerklePath", vector.merkle_path);
  const leaf = vector.merkle_leaves[path.index];
  assert.ok(isValidPath(leaf, path, vector.merkle_root));
  for (const index of [path.index ^ 1, path.index + 4, path.index - 4]) {
    assert.ok(!isValidPath(leaf, { ...path, index }, vector.merkle_root));
  }
});

test("signatures with and without WebCrypto are the vector's", async (context) => {
  const vector = readVectors("encoding");
  const signVector = () =>
    createHashSigner(hex.decode(vector.seed), vector.network_id)(vector.hash);
  const nativeSign = context.mock.method(crypto.subtle, "sign");
  assert.equal(await signVector(), vector.signature);
  context.mock.method(crypto.subtle, "importKey", () => Promise.reject(new Error("unsupported")));
  assert.equal(await signVector(), vector.signature);
  assert.equal(nativeSign.mock.callCount(), 1);
});

for (const { description, key, message, signature, valid } of readVectors("signatures").vectors) {
  test(`signature: ${description}`, async () => {
    for (const isValid of [isValidEd25519, isValidEd25519Async])
      assert.equal(
        await isValid(hex.decode(key), hex.decode(message), hex.decode(signature)),
        valid,
      );
  });
}

for (const vector of client.requests) {
  test(`request: ${vector.description}`, async () => {
    const { request, signature } = decodeJson("SignedRequest", vector.signed);
    const seed = hex.decode(vector.seed);
    assert.equal(hex.encode(encodeBinary("Request", request)), vector.encoding);
    assert.equal(hashRecord("Request", request), vector.hash);
    assert.equal(signHash(seed, client.network_id, vector.hash) === signature, vector.valid);
    assert.equal(
      await isValidSignature(derivePublicKey(seed), client.network_id, vector.hash, signature),
      vector.valid,
    );
  });
}

for (const vector of client.outcomes) {
  test(`outcome: ${vector.description}`, async () => {
    const request = decodeJson("Request", vector.request);
    const outcome = decodeJson("Answer.Outcome", vector.outcome);
    const check = createVerifier()
      .verifyOutcome(request.wallet, request.id, outcome)
      .then(() => checkContent(request, outcome));
    assert.equal(await getVerdict(check), vector.verdict);
  });
}

for (const vector of client.receipts) {
  test(`receipt: ${vector.description}`, async () => {
    const check = createVerifier(vector.epochs).verifyReceipt(
      decodeJson("Receipt", vector.receipt),
    );
    assert.equal(await getVerdict(check), vector.valid ? "valid" : "invalid");
  });
}

for (const vector of client.pages) {
  test(`page: ${vector.description}`, async () => {
    const check = createVerifier().verifyPage(
      vector.ledger,
      decodeJson("Call.Read", vector.read),
      decodeJson("Answer.WalletPage", vector.page),
    );
    assert.equal(await getVerdict(check), vector.valid ? "valid" : "invalid");
  });
}

test("a change to any value in a receipt invalidates it", async () => {
  const { receipt } = client.receipts[0];
  const verifier = createVerifier();
  let mutationCount = 0;
  async function mutateValues(container: Record<string, unknown>): Promise<void> {
    for (const [property, value] of Object.entries(container)) {
      if (typeof value === "object") {
        await mutateValues(value as Record<string, unknown>);
        continue;
      }
      const text = String(value);
      container[property] =
        typeof value === "number"
          ? value + 1
          : text.slice(0, -1) + (text.endsWith("1") ? "2" : "1");
      await assert.rejects(
        async () => verifier.verifyReceipt(decodeJson("Receipt", receipt)),
        /FormatError|VerificationError/,
        property,
      );
      container[property] = value;
      mutationCount++;
    }
  }
  await mutateValues(receipt);
  assert.ok(mutationCount > 50);
});

test("client-formats.json", async () => {
  const vector = readVectors("client-formats");
  const key = await decryptKeyFile(JSON.stringify(vector.key_file), vector.passphrase);
  assert.equal(hex.encode(key.seed), vector.seed);
  assert.equal(formatAccountAddress(vector.account_key), vector.account_address);
  assert.equal(parseAccountAddress(vector.account_address), vector.account_key);
  for (const { parent, address, number, id } of vector.row_ids)
    assert.equal(computeRowId(parent, address, BigInt(number)), id);
  for (const { parent, address, number, id } of vector.refund_ids)
    assert.equal(computeRefundId(address, parent, number), id);
  const expectedBatch: SignedRequest[] = vector.signed_batch.map((json: unknown) =>
    decodeJson("SignedRequest", json),
  );
  const signer = new RequestSigner(key.seed, client.network_id);
  assert.deepEqual(
    await Promise.all(expectedBatch.map(({ request }) => signer.signRequest(request))),
    expectedBatch,
  );
});

test("payment requests", () => {
  const { valid, invalid_uris } = readVectors("payment-requests");
  for (const vector of valid) {
    const { uri, id, recipient: to, reference, nonce } = vector;
    const expiresAt = new Date(Number(vector.expires) * 1000);
    const request = { id, to, amount: BigInt(vector.amount), reference, expiresAt, nonce };
    for (const text of [uri, ...vector.equivalent_uris])
      assert.deepEqual(parsePaymentUri(text), request);
    assert.equal(formatPaymentUri(request), uri);
    assert.equal(getLookupId(id), vector.lookup_id);
    assert.deepEqual(
      [0, 1, 254].map((attempt) => getAttemptId(id, attempt)),
      vector.attempt_ids,
    );
    const payment = decodeJson("Request", vector.payment);
    assert.deepEqual("terms" in payment.action && payment.action.terms, getRequestTerms(request));
    assert.equal(hex.encode(encodeBinary("Request", payment)), vector.payment_encoding);
    assert.equal(hashResult(decodeJson("Result", vector.result)), vector.result_hash);
  }
  for (const uri of invalid_uris) assert.throws(() => parsePaymentUri(uri), FormatError, uri);
});

test("grants.json: the key file, a capture, a credential and the evaluation of grants", async () => {
  const vectors = readVectors("grants");
  const keyFile = JSON.stringify(vectors.key_file);
  const key = await decryptKeyFile(keyFile, vectors.passphrase);
  const grantId = vectors.key_file.grant_id;
  assert.deepEqual([key.role, key.grantId], ["grant", grantId]);
  const otherFile = keyFile.replace(grantId, vectors.caller_id);
  await assert.rejects(decryptKeyFile(otherFile, vectors.passphrase), PassphraseError);
  assert.throws(() => formatKeyFile({ ...key, grantId: undefined }), FormatError);

  const capture = decodeJson("SignedRequest", vectors.capture);
  const publicKey = derivePublicKey(key.seed);
  const scope = computeScope(key.walletKey as string, publicKey, grantId);
  for (const id of [vectors.caller_id, capture.request.id])
    assert.equal(deriveScopedId(scope, id), capture.request.id);
  const signer = new RequestSigner(key.seed, client.network_id);
  assert.deepEqual(await signer.signRequest(capture.request), capture);
  const credentials = new ReaderCredentials(key.seed, client.network_id, key.ledger, grantId);
  const token = encodeBinary("Credential", credentials.getCredential(2, 100n));
  assert.equal(Buffer.from(token).toString("base64url"), vectors.token);

  const grants = (vectors.grants as unknown[]).map((json) => decodeJson("Grant", json));
  const { root } = buildMerkleTree(grants.map((grant) => hashRecord("Grant", grant)));
  assert.equal(root, vectors.grants_root);
  for (const { index, time_millis, open, remaining, held } of vectors.evaluations) {
    const grant = evaluateGrant(grants[index] as Grant, BigInt(time_millis));
    assert.deepEqual(
      grant && [grant.remainingAmount, grant.heldAmount],
      open ? [BigInt(remaining), BigInt(held)] : undefined,
    );
  }
});
