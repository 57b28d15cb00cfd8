// Seeded sequences of key changes on a real cluster, each checked against a model of the wallet.
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { after, before, test } from "node:test";
import fc from "fast-check";
import {
  ConflictError,
  createKey,
  createKeyForWallet,
  createPaymentRequest,
  createRequestId,
  getKeyInfo,
  type NetworkClient,
  type RequestResult,
  Wallet,
  type WalletKey,
} from "../src/index.js";
import { Cluster } from "./cluster.js";
import { sendRawAction } from "./raw-requests.js";

const KEY_COUNT = 5;
const STEPS = fc.array(
  fc.record({
    // A raw rotation is another client's, which may return to any key.
    kind: fc.constantFrom("rotation", "rotation", "delayed_rotation", "raw_rotation", "view_key"),
    isRecovery: fc.boolean(),
    keyIndex: fc.nat(KEY_COUNT - 1),
  }),
  { minLength: 12, maxLength: 12 },
);
const SEQUENCES = fc.sample(STEPS, { seed: 1, numRuns: 24 });

const cluster = new Cluster();
let client: NetworkClient;

before(async () => {
  await cluster.startCluster();
  client = cluster.createClient();
});

after(() => cluster.deleteCluster());

async function formatOutcome(call: Promise<RequestResult>): Promise<string> {
  try {
    const { status, isRepeat } = await call;
    return status === "completed" && isRepeat ? "repeat" : status;
  } catch (error) {
    if (error instanceof ConflictError) return "conflict";
    throw error;
  }
}

async function checkSequence(steps: (typeof SEQUENCES)[number], ledger: number): Promise<void> {
  const { wallet, key: firstKey } = await cluster.createWallet(client, ledger);
  const recoveryKey = createKeyForWallet(wallet.address, "recovery");
  await wallet.setRecoveryKey(recoveryKey);
  const keys = [firstKey];
  while (keys.length < KEY_COUNT) keys.push(createKeyForWallet(wallet.address, "signing"));

  const installedKeys = new Set([firstKey]);
  let currentKey = firstKey;
  let isUsed = true;
  let recoveryCount = 0;
  let finishDelayedRotation: (() => Promise<void>) | undefined;
  const recordRotation = (key: WalletKey, isRecovery: boolean) => {
    [currentKey, isUsed] = [key, installedKeys.has(key)];
    installedKeys.add(key);
    if (isRecovery) recoveryCount++;
  };
  const predictOutcome = (key: WalletKey) =>
    !installedKeys.has(key) ? "completed" : key === currentKey && !isUsed ? "repeat" : "conflict";

  const assertCurrentKey = async (message: string) => {
    const { signingKey } = (await new Wallet(client, recoveryKey).getHistory({ limit: 0 })).keys;
    assert.equal(signingKey, getKeyInfo(currentKey).publicKey, message);
  };

  for (const [index, { kind, isRecovery, keyIndex }] of steps.entries()) {
    const message = JSON.stringify(steps.slice(0, index + 1));
    const key = keys[keyIndex] as WalletKey;
    const signerKey = isRecovery ? recoveryKey : currentKey;
    const rotateKey = (caller: NetworkClient) =>
      formatOutcome(
        new Wallet(caller, signerKey).rotateKey(key, { expectedRecoveryKey: recoveryKey }),
      );
    if (kind === "view_key") {
      await new Wallet(client, currentKey).addViewKey(createKeyForWallet(wallet.address, "view"));
      isUsed = true;
    } else if (kind === "raw_rotation") {
      const action = { kind: "set_signing_key", key: getKeyInfo(key).publicKey } as const;
      await sendRawAction(client, currentKey, createRequestId(), action);
      recordRotation(key, false);
    } else if (kind === "delayed_rotation" && finishDelayedRotation) {
      await finishDelayedRotation();
      finishDelayedRotation = undefined;
    } else if (kind === "delayed_rotation" && !installedKeys.has(key)) {
      const events = new EventEmitter();
      const [submission, release] = [once(events, "submission"), once(events, "release")];
      const call = rotateKey(
        cluster.createClient({
          async fetch(url, init) {
            if (`${init?.body}`.includes('"kind":"submit"')) {
              events.emit("submission");
              await release;
            }
            return fetch(url, init);
          },
        }),
      );
      await Promise.race([submission, call]);
      const earlierRecoveryCount = recoveryCount;
      finishDelayedRotation = async () => {
        events.emit("release");
        const outcome = await call;
        if (isRecovery && installedKeys.has(key) && key !== currentKey) {
          assert.ok(
            ["expired", "unknown", "conflict"].includes(outcome) ||
              recoveryCount > earlierRecoveryCount,
            message,
          );
        } else if (isRecovery ? recoveryCount === earlierRecoveryCount : signerKey === currentKey) {
          assert.equal(outcome, "completed", message);
          recordRotation(key, isRecovery);
        } else if (!isRecovery) {
          assert.notEqual(outcome, "completed", message);
          assert.equal(outcome === "repeat", predictOutcome(key) === "repeat", message);
        }
      };
    } else {
      const expectedOutcome = predictOutcome(key);
      assert.equal(await rotateKey(client), expectedOutcome, message);
      if (expectedOutcome === "completed") recordRotation(key, isRecovery);
    }
    await assertCurrentKey(message);
  }
  await finishDelayedRotation?.();
  await assertCurrentKey(JSON.stringify(steps));
}

for (const [index, steps] of SEQUENCES.entries()) {
  test(`rotateKey signs only for a new key, and repeats only for an unused one, in sequence ${index}`, () =>
    checkSequence(steps, index % 4));
}

test("a delayed recovery does not reinstall a key that the signing key has installed and replaced", async () => {
  const { wallet } = await cluster.createWallet(client, 0);
  const expectedRecoveryKey = createKeyForWallet(wallet.address, "recovery");
  await wallet.setRecoveryKey(expectedRecoveryKey);
  const replacedKey = createKeyForWallet(wallet.address, "signing");
  const currentKey = createKeyForWallet(wallet.address, "signing");
  const rotateTwice = async () => [
    await formatOutcome(wallet.rotateKey(replacedKey, { expectedRecoveryKey })),
    await formatOutcome(
      new Wallet(client, replacedKey).rotateKey(currentKey, { expectedRecoveryKey }),
    ),
  ];
  let rotations: Promise<string[]> | undefined;
  const submissionAnswers: Promise<string>[] = [];
  const slowClient = cluster.createClient({
    async fetch(url, init) {
      const isSubmission = `${init?.body}`.includes('"kind":"submit"');
      if (isSubmission) rotations ??= rotateTwice();
      await rotations;
      const response = await fetch(url, init);
      if (isSubmission) submissionAnswers.push(response.clone().text().catch(String));
      return response;
    },
  });
  const result = await new Wallet(slowClient, expectedRecoveryKey).rotateKey(replacedKey, {
    timeoutMs: 180_000,
  });
  assert.equal(result.status, "expired");
  assert.match((await Promise.all(submissionAnswers)).join(), /recover to a new key/);
  assert.deepEqual(await rotations, ["completed", "completed"]);
  const { keys } = await new Wallet(client, expectedRecoveryKey).getHistory({ limit: 0 });
  assert.equal(keys.signingKey, getKeyInfo(currentKey).publicKey);
});

/** Returns the wallet of `key`, whose signing key is replaced before its first call of callKind. */
function createRotatingWallet(key: WalletKey, callKind: string): Wallet {
  const wallet = new Wallet(client, key);
  let rotation: Promise<RequestResult> | undefined;
  const rotatingClient = cluster.createClient({
    async fetch(url, init) {
      if (`${init?.body}`.includes(`"kind":"${callKind}"`))
        rotation ??= wallet.rotateKey(createKeyForWallet(wallet.address, "signing"));
      await rotation;
      return fetch(url, init);
    },
  });
  return new Wallet(rotatingClient, key);
}

test("a payment is refunded although its key is replaced before it reads the refund", async () => {
  const { wallet, key } = await cluster.createWallet(client, 0, 100n);
  const to = getKeyInfo(createKey(1)).address;
  const result = await createRotatingWallet(key, "get_credit").sendPayment({ to, amount: 5n });
  await assert.rejects(wallet.getBalance(), { code: "unauthorized" });
  assert.deepEqual(result, { id: result.id, status: "refunded", reason: "unknown_recipient" });
});

test("waitForPayment throws unauthorized if its key is replaced before it reads the credit", async () => {
  const { wallet: payer } = await cluster.createWallet(client, 0, 100n);
  const { wallet, key } = await cluster.createWallet(client, 1);
  const request = createPaymentRequest({ to: wallet.address, amount: 5n });
  assert.equal((await payer.payRequest(request)).status, "completed");
  await assert.rejects(createRotatingWallet(key, "get_incoming").waitForPayment(request), {
    code: "unauthorized",
  });
});
