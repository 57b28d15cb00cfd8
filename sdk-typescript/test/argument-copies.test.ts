// Each test modifies an argument after the call has returned, and before its promise settles.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  type CallOptions,
  createKey,
  createKeyForWallet,
  createKeysForNewWallet,
  createRequestId,
  decryptKeyFile,
  encryptKeyFile,
  getKeyInfo,
  NetworkClient,
  Wallet,
  type WalletEntry,
} from "../src/index.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
let client: NetworkClient;
let payer: Wallet;

before(async () => {
  await cluster.startCluster();
  client = cluster.createClient();
  payer = (await cluster.createWallet(client, 0, 50_000n)).wallet;
});

after(() => cluster.deleteCluster());

async function createPayee(): Promise<Wallet> {
  return (await cluster.createWallet(client, 1)).wallet;
}

test("sendPayment pays each state of a reused object", async () => {
  const payees = await Promise.all([createPayee(), createPayee()]);
  const payment = { to: "", amount: 0n };
  await Promise.all(
    payees.map(({ address }) =>
      payer.sendPayment(Object.assign(payment, { to: address, amount: payment.amount + 100n })),
    ),
  );
  assert.deepEqual(await Promise.all(payees.map((payee) => payee.getBalance())), [100n, 200n]);
});

test("sendPayment uses an inherited id", async () => {
  const id = createRequestId();
  const { address } = await createPayee();
  const payment = Object.assign(Object.create({ id }), { to: address, amount: 1n });
  assert.equal((await payer.sendPayment(payment)).id, id);
});

test("preparePayment and prepareWithdrawal sign the original amount", async () => {
  const payment = { to: (await createPayee()).address, amount: 5n };
  const withdrawal = { amount: 5n };
  const calls = [payer.preparePayment(payment), payer.prepareWithdrawal(withdrawal)];
  payment.amount = withdrawal.amount = 9n;
  for (const { request } of await Promise.all(calls))
    assert.equal("amount" in request.action && request.action.amount, 5n);
});

test("withdrawFunds withdraws the original amount", async () => {
  const withdrawal = { amount: 500n };
  const call = payer.withdrawFunds(withdrawal);
  withdrawal.amount = 900n;
  assert.equal((await call).status, "completed");
  assert.equal((await payer.getHistory()).entries.at(-1)?.amount, 500n);
});

test("reviewBatch and sendBatch use the original id, rows and callback", async () => {
  const row = { to: (await createPayee()).address, amount: 100n };
  const originalBatch = { id: "january", rows: [{ ...row }] };
  const batch = { id: "january", rows: [row] };
  const rowIndexes: number[] = [];
  const options = { onResult: (rowIndex: number) => rowIndexes.push(rowIndex) };
  const review = payer.reviewBatch(batch);
  row.amount = 900n;
  assert.equal((await review).requiredAmount, 100n + (await payer.getFee()));
  row.amount = 100n;
  const results = payer.sendBatch(batch, options);
  batch.id = "february";
  row.amount = 900n;
  batch.rows.push(row);
  options.onResult = () => 0;
  await results;
  assert.equal((await payer.reviewBatch(originalBatch)).rows[0]?.status, "paid");
  assert.deepEqual(rowIndexes, [0]);
});

test("refundPayment, listRefunds and getPaymentResult use the original entry", async () => {
  const payee = await createPayee();
  for (const amount of [100n, 50n]) await payer.sendPayment({ to: payee.address, amount });
  const [first, second] = (await payee.getHistory()).entries.slice(-2);
  assert.ok(first && second);
  const callAndModify = <T>(call: (entry: WalletEntry) => T): T => {
    const entry = { ...first };
    const result = call(entry);
    Object.assign(entry, second);
    return result;
  };
  await callAndModify((payment) => payee.refundPayment({ payment }));
  assert.equal((await payee.listRefunds(first)).refundedAmount, 100n);
  assert.equal((await callAndModify((entry) => payee.listRefunds(entry))).refundedAmount, 100n);
  assert.equal((await callAndModify((entry) => payee.getPaymentResult(entry))).id, first.id);
});

test("readStatement selects the original period", async () => {
  const to = new Date(Date.now() + 3_600_000);
  const statement = payer.readStatement({ to });
  to.setTime(0);
  assert.equal((await statement.next()).done, false);
});

test("a signal that is assigned later does not abort a call", async () => {
  const signed = await payer.preparePayment({ to: (await createPayee()).address, amount: 1n });
  const options: CallOptions = {};
  const calls = Promise.all([
    payer.sendRequest(signed, options),
    client.isWalletOpen(payer.address, options),
  ]);
  options.signal = AbortSignal.abort();
  const [{ status }, isOpen] = await calls;
  assert.deepEqual([status, isOpen], ["completed", true]);
});

test("encryptKeyFile stores a seed that the caller zeroes", async () => {
  const key = createKey(0);
  const expectedKey = structuredClone(key);
  const text = encryptKeyFile(key, "passphrase");
  key.seed.fill(0);
  assert.deepEqual(await decryptKeyFile(await text, "passphrase"), expectedKey);
});

test("the constructors copy the network descriptor and the seed", async () => {
  const [network, key] = [{ ...client.network }, createKey(0)];
  const wallet = new Wallet(new NetworkClient(network), key);
  network.chainKey = wallet.publicKey;
  key.seed.fill(0);
  await wallet.openWallet();
  assert.equal(await wallet.getBalance(), 0n);
});

test("openWallet and rotateKey install keys whose seeds the caller overwrites", async () => {
  const { key, recoveryKey } = createKeysForNewWallet(0);
  const wallet = new Wallet(client, key);
  const recoveryWallet = new Wallet(client, structuredClone(recoveryKey));
  const opening = wallet.openWallet({ recoveryKey });
  recoveryKey.seed.fill(0);
  await opening;
  const nextKey = createKeyForWallet(wallet.address, "signing");
  const { publicKey } = getKeyInfo(nextKey);
  const rotation = recoveryWallet.rotateKey(nextKey);
  nextKey.seed.fill(1);
  await rotation;
  assert.equal((await recoveryWallet.getHistory()).keys.signingKey, publicKey);
});
