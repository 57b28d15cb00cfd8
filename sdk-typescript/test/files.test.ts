// Key files, payment requests and fees: what needs no network.
import assert from "node:assert/strict";
import { chmodSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { open } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import fc from "fast-check";
import { hashRecord } from "../src/hashing.js";
import {
  createKey,
  createKeyForWallet,
  createPaymentRequest,
  createRequestId,
  decryptKeyFile,
  encryptKeyFile,
  FormatError,
  formatKeyFile,
  formatPaymentUri,
  getKeyAddress,
  getKeyInfo,
  inspectKeyFile,
  MAX_AMOUNT,
  type NetworkClient,
  PassphraseError,
  parseKeyFile,
  parsePaymentUri,
  UnusualFeeError,
} from "../src/index.js";
import { createWallet, readKeyFile, writeKeyFile } from "../src/node.js";
import { createRepeatableTransfer, createTransfer } from "../src/payment-fields.js";
import { isSigned, RequestSigner } from "../src/request-signer.js";
import { findWorkId } from "../src/request-work.js";

fc.configureGlobal({ seed: 1, numRuns: 300 });

const walletKey = createKey(3);
const address = getKeyAddress(walletKey);

test("an encrypted key file needs its passphrase, and binds its wallet and role", async () => {
  const key = createKeyForWallet(address, "view");
  assert.deepEqual(parseKeyFile(formatKeyFile(key)), key);
  const text = await encryptKeyFile(key, "caf\u00e9");
  assert.deepEqual(await decryptKeyFile(text, "cafe\u0301"), key);
  assert.deepEqual(inspectKeyFile(text), { ...getKeyInfo(key), isEncrypted: true });
  assert.throws(() => parseKeyFile(text), PassphraseError);
  await assert.rejects(encryptKeyFile(key, ""), PassphraseError);
  await assert.rejects(decryptKeyFile(text, "cafe"), PassphraseError);
  for (const [from, to] of [
    ['"view"', '"signing"'],
    ['"ledger": 3', '"ledger": 4'],
  ] as const)
    await assert.rejects(decryptKeyFile(text.replace(from, to), "caf\u00e9"), PassphraseError);
  for (const [from, to] of [
    ["600000", "1"],
    ["600000", "99999999999"],
    ['"role"', '"rolle"'],
  ] as const)
    await assert.rejects(decryptKeyFile(text.replace(from, to), "caf\u00e9"), FormatError);
  const otherSeed = { ...JSON.parse(formatKeyFile(key)), seed: "11".repeat(32) };
  assert.throws(() => parseKeyFile(JSON.stringify(otherSeed)), /seed of its public_key/);
});

test("a key file is never overwritten, and is refused if others can read it", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "tarnwell-keys-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const path = join(directory, "key.json");
  await assert.rejects(writeKeyFile(path, walletKey, undefined as never), {
    name: "PassphraseError",
  });
  await writeKeyFile(path, walletKey, "passphrase");
  await assert.rejects(writeKeyFile(path, createKey(0), null), { code: "EEXIST" });
  assert.deepEqual(await readKeyFile(path, "passphrase"), walletKey);
  chmodSync(path, 0o640);
  await assert.rejects(readKeyFile(path, "passphrase"), /mode=640/);
});

test("a payment request round-trips, and a damaged URI is refused or equal", () => {
  const fields = fc.record({
    amount: fc.bigInt(1n, MAX_AMOUNT),
    reference: fc
      .string({ unit: "binary", maxLength: 32 })
      .filter((text) => !text.includes("\ufffd")),
    expiresAt: fc.nat(1_700_000_000).map((seconds) => new Date(seconds * 1000)),
  });
  fc.assert(
    fc.property(fields, fc.nat(250), fc.string({ maxLength: 3 }), (values, index, insertion) => {
      const request = createPaymentRequest({ to: address, ...values });
      const uri = formatPaymentUri(request);
      assert.deepEqual(parsePaymentUri(uri), request);
      assert.throws(() => parsePaymentUri(uri.slice(0, index % uri.length)), FormatError);
      try {
        assert.deepEqual(
          parsePaymentUri(uri.slice(0, index) + insertion + uri.slice(index + 1)),
          request,
        );
      } catch (error) {
        assert.ok(error instanceof FormatError, `${error}`);
      }
    }),
  );
  const uri = formatPaymentUri(createPaymentRequest({ to: address, amount: 5n, reference: "a+b" }));
  assert.equal(parsePaymentUri(uri.replace("%2B", "+")).reference, "a+b");
  const expiresAt = new Date(Date.now() + 91 * 86_400_000);
  assert.throws(() => createPaymentRequest({ to: address, amount: 5n, expiresAt }), /90 days/);
  assert.throws(
    () => createPaymentRequest({ to: address, amount: 5n, reference: "\ufffd" }),
    /U\+FFFD/,
  );
  for (const invalid of [uri.replace("%2B", "%ff"), uri.replace("expires=", "expires=-")])
    assert.throws(() => parsePaymentUri(invalid), FormatError, invalid);
  for (const suffix of ["&amount=5", "&fee=1", ".5", "#x"])
    assert.throws(() => parsePaymentUri(uri + suffix), FormatError, suffix);
});

test("a payment signs its limit as maxFee, since the ledger may charge more than a route shows", () => {
  assert.equal(createTransfer({ to: address, amount: 1n }, 0n).maxFee, 100n);
  assert.equal(createRepeatableTransfer({ to: address, amount: 50_000n }, 1n).action.maxFee, 500n);
});

test("an unusual fee needs maxFee", () => {
  assert.equal(createTransfer({ to: address, amount: 1n }, 100n).maxFee, 100n);
  assert.equal(createTransfer({ to: address, amount: 90_000_000n }, 900_000n).maxFee, 900_000n);
  assert.throws(() => createTransfer({ to: address, amount: 1n }, 900_000n), UnusualFeeError);
  assert.equal(
    createTransfer({ to: address, amount: 1n, maxFee: 900_000n }, 900_000n).maxFee,
    900_000n,
  );
});

test("concurrent requests share signatures, each of which covers its request", async () => {
  const networkId = "ab".repeat(32);
  const signer = new RequestSigner(walletKey.seed, networkId);
  for (const [requestCount, signatureCount] of [
    [1, 1],
    [3, 1],
    [257, 2],
  ] as const) {
    const signedRequests = await Promise.all(
      Array.from({ length: requestCount }, () =>
        signer.signRequest({
          wallet: address,
          id: createRequestId(),
          expiry: 9n,
          action: { kind: "open" },
        }),
      ),
    );
    assert.equal(new Set(signedRequests.map(({ signature }) => signature)).size, signatureCount);
    for (const signed of signedRequests.slice(-3)) {
      assert.ok(await isSigned(signed, networkId));
      assert.ok(
        !(await isSigned({ ...signed, request: { ...signed.request, expiry: 10n } }, networkId)),
      );
    }
  }
});

test("an id with work has the required leading zero bits", async () => {
  const wallet = getKeyInfo(walletKey).publicKey;
  const id = await findWorkId(wallet, 12, new AbortController().signal);
  assert.match(hashRecord("RequestKey", { wallet, id }), /^000/);
});

test("a failed write of key files leaves none that blocks a repeat, and deletes no earlier one", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "tarnwell-typescript-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const keyFile = join(directory, "alice.key");
  writeFileSync(`${keyFile}.recovery`, "earlier key");
  const client = { hasLedger: async () => true } as unknown as NetworkClient;
  await assert.rejects(createWallet(client, keyFile, 0, null), { code: "EEXIST" });
  assert.deepEqual(readdirSync(directory), ["alice.key.recovery"]);
  assert.equal(readFileSync(`${keyFile}.recovery`, "utf8"), "earlier key");

  const handle = await open(directory);
  await handle.close();
  const failSync = context.mock.method(Object.getPrototypeOf(handle), "sync", async () => {
    throw new Error("ENOSPC");
  });
  await assert.rejects(writeKeyFile(keyFile, walletKey, null), /ENOSPC/);
  failSync.mock.restore();
  await writeKeyFile(keyFile, walletKey, null);
  assert.deepEqual(await readKeyFile(keyFile), walletKey);
});

test("a key file whose passphrase release 0.2 decoded as ASCII or Latin-1 opens", async () => {
  const key = createKey(1);
  for (const decoded of ["s\ufffd\ufffd", "s\u00c3\u00a9"]) {
    const text = await encryptKeyFile(key, decoded);
    assert.deepEqual(getKeyInfo(await decryptKeyFile(text, "s\u00e9")), getKeyInfo(key));
    await assert.rejects(decryptKeyFile(text, "t\u00e9"), PassphraseError);
  }
});
