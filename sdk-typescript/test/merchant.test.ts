// Batches, payment requests, keys and statements on one real cluster.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import {
  ConflictError,
  computeRefundId,
  createKey,
  createKeyForWallet,
  createKeysForNewWallet,
  createPaymentRequest,
  createRequestId,
  formatPaymentUri,
  getKeyAddress,
  getKeyInfo,
  InsufficientFundsError,
  type NetworkClient,
  parsePaymentUri,
  type StatementOptions,
  Wallet,
  WalletReader,
} from "../src/index.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
let client: NetworkClient;

before(async () => {
  await cluster.startCluster();
  client = cluster.createClient();
});

after(() => cluster.deleteCluster());

test("an interrupted, reordered and repeated batch pays each row once", async () => {
  const { wallet: payer, key } = await cluster.createWallet(client, 0, 1_000_000n);
  const payees = await Promise.all(
    [0, 1, 2].map(async (ledger) => (await cluster.createWallet(client, ledger)).wallet),
  );
  const rowsByPayee = payees.map(({ address }) =>
    Array.from({ length: 1000 }, (_, index) => ({ to: address, amount: BigInt((index % 4) + 1) })),
  );
  const id = createRequestId();
  const interruption = new AbortController();
  const interrupted = await payer.sendBatch(
    { id, rows: rowsByPayee.flat() },
    { signal: interruption.signal, onResult: () => interruption.abort() },
  );
  assert.deepEqual(
    new Set(interrupted.map(({ status }) => status)),
    new Set(["completed", "unknown"]),
  );

  const batch = { id, rows: rowsByPayee.toReversed().flat() };
  const reportedIndexes: number[] = [];
  const results = await new Wallet(cluster.createClient(), key).sendBatch(batch, {
    onResult: (rowIndex) => reportedIndexes.push(rowIndex),
  });
  assert.ok(results.every((result) => result.status === "completed" && result.receipt));
  assert.deepEqual(
    reportedIndexes.sort((left, right) => left - right),
    [...batch.rows.keys()],
  );
  assert.ok(
    (await payer.sendBatch(batch)).every(
      ({ status, isRepeat }) => status === "completed" && isRepeat,
    ),
  );
  for (const payee of payees) assert.equal(await payee.getBalance(), 2500n);
  assert.equal(await payer.getBalance(), 1_000_000n - 7500n - 3000n * (await payer.getFee()));
});

test("a bad row is named, and nothing is sent", async () => {
  const { wallet: payer } = await cluster.createWallet(client, 0, 100n);
  const row = { to: payer.address, amount: 1n };
  const { sequence } = await payer.getHistory();
  for (const badRow of [
    { ...row, amount: 0n },
    { ...row, to: payer.address.slice(1) },
    { ...row, to: getKeyAddress(createKey(99)) },
    { ...row, memo: "x".repeat(129) },
    { ...row, id: createRequestId() },
  ]) {
    await assert.rejects(payer.sendBatch({ id: createRequestId(), rows: [row, badRow, row] }), {
      name: "InvalidRowError",
      rowIndex: 1,
    });
  }
  await assert.rejects(
    payer.sendBatch({ id: createRequestId(), rows: [row, { ...row, amount: 100n }] }),
    InsufficientFundsError,
  );
  assert.equal((await payer.getHistory()).sequence, sequence);
});

test("a request is paid once, after a rejection too, and refunded once", async () => {
  const { wallet: customer } = await cluster.createWallet(client, 1, 10n);
  const { wallet: shop } = await cluster.createWallet(client, 2, 10n);
  const expiresAt = new Date(Date.now() + 600_000);
  const request = createPaymentRequest({
    to: shop.address,
    amount: 50n,
    reference: "order 7",
    expiresAt,
  });
  const waiting = shop.waitForPayment(request);
  const scanned = parsePaymentUri(formatPaymentUri(request));
  assert.equal((await customer.payRequest(scanned)).status, "rejected");
  await cluster.fundWallet(customer.address, 200n);
  const underpayment = {
    id: `${request.id.slice(0, -2)}ff`,
    to: shop.address,
    amount: 1n,
    memo: "order 7",
  };
  assert.equal((await customer.sendPayment(underpayment)).status, "completed");
  const paid = await customer.payRequest(scanned);
  const repeated = await customer.payRequest(scanned);
  assert.deepEqual(
    [paid.status, repeated.status, repeated.id],
    ["completed", "completed", paid.id],
  );
  for (const received of [await waiting, await shop.waitForPayment(request)]) {
    assert.ok(received.status === "completed" && received.receipt);
    const { id, amount, memo } = await client.verifyReceipt(received.receipt);
    assert.deepEqual([id, amount, memo], [paid.id, 50n, "order 7"]);
  }

  const balance = await customer.getBalance();
  await assert.rejects(shop.refundPayment({ payment: paid.id, amount: 51n }), /exceeds/);
  await assert.rejects(shop.refundPayment({ payment: createRequestId() }), { code: "not_found" });
  await shop.withdrawFunds({ amount: 60n });
  assert.equal((await shop.refundPayment({ payment: paid.id, amount: 49n })).status, "rejected");
  await cluster.fundWallet(shop.address, 200n);
  for (const _ of [1, 2])
    assert.equal((await shop.refundPayment({ payment: paid.id })).status, "completed");
  await assert.rejects(shop.refundPayment({ payment: paid.id, amount: 1n }), ConflictError);
  assert.equal(await customer.getBalance(), balance + 50n);
  const refund = await customer.getStatus(computeRefundId(customer.address, paid.id, 1));
  assert.ok(refund.status === "completed" && refund.isIncoming);

  const expiring = createPaymentRequest({ to: shop.address, amount: 5n, expiresAt: new Date() });
  await assert.rejects(customer.payRequest(expiring), { code: "expired" });
  assert.equal((await shop.waitForPayment(expiring)).status, "expired");
});

test("a view key reads until it is revoked, and a stranger never does", async () => {
  const { wallet } = await cluster.createWallet(client, 3, 30n);
  const viewKey = createKeyForWallet(wallet.address, "view");
  const viewer = new WalletReader(client, viewKey);
  await assert.rejects(viewer.getBalance(), { code: "unauthorized" });
  await assert.rejects(viewer.getStatus(createRequestId()), { code: "unauthorized" });
  assert.equal((await wallet.addViewKey(viewKey)).status, "completed");
  assert.equal(await viewer.getBalance(), 30n);
  await assert.rejects(
    new Wallet(client, viewKey).sendPayment({ to: wallet.address, amount: 1n }),
    /role=view/,
  );
  const { sequence } = await viewer.getHistory();
  const streamEnded = assert.rejects(viewer.followHistory({ after: sequence + 1n }).next(), {
    code: "unauthorized",
  });
  await assert.rejects(wallet.revokeViewKey(wallet.publicKey), { code: "not_found" });
  assert.equal((await wallet.revokeViewKey(getKeyInfo(viewKey).publicKey)).status, "completed");
  await assert.rejects(viewer.getBalance(), { code: "unauthorized" });
  await streamEnded;
});

test("a recovery key takes a wallet back from a thief, with its address and history", async () => {
  const { wallet: original } = await cluster.createWallet(client, 4, 100n);
  const { address } = original;
  const recoveryKey = createKeyForWallet(address, "recovery");
  assert.equal((await original.setRecoveryKey(getKeyInfo(recoveryKey))).status, "completed");
  await assert.rejects(original.rotateKey(createKey(4)), /expected signing for/);
  const thiefKey = createKeyForWallet(address, "signing");
  const unsentPayment = await original.preparePayment({ to: address, amount: 1n });
  assert.equal(
    (await original.rotateKey(thiefKey, { expectedRecoveryKey: recoveryKey })).status,
    "completed",
  );
  const thief = new Wallet(client, thiefKey);
  assert.equal(
    (await thief.setRecoveryKey(createKeyForWallet(address, "recovery"))).status,
    "rejected",
  );

  const newKey = createKeyForWallet(address, "signing");
  // A leader that holds the stolen key refuses the recovery, and tries to consume its id.
  const submittedIds = new Set<string>();
  const censoredClient = cluster.createClient({
    async fetch(url, init) {
      const id = /"kind":"submit".*?"id":"([^"]+)"/.exec(`${init?.body}`)?.[1];
      if (!id || submittedIds.has(id)) return fetch(url, init);
      submittedIds.add(id);
      await thief.sendPayment({ id, to: address, amount: 1n }, { timeoutMs: 1000 });
      return Response.json({ code: "rationed", detail: "" }, { status: 429 });
    },
  });
  assert.equal(
    (await new Wallet(censoredClient, recoveryKey).rotateKey(newKey)).status,
    "completed",
  );
  assert.equal(submittedIds.size, 1);
  for (const formerWallet of [original, thief]) {
    await assert.rejects(formerWallet.getBalance(), { code: "unauthorized" });
    const result = await formerWallet.sendPayment({ to: address, amount: 1n });
    assert.ok(result.status === "unknown");
    assert.match(`${result.cause}`, /unauthorized/);
  }
  const recovered = new Wallet(client, newKey);
  // The current key cancels a former key's request without waiting 30 blocks for its expiry.
  assert.equal((await recovered.sendRequest(unsentPayment)).status, "expired");
  assert.ok(client.chain.clock.getHeight(4) < unsentPayment.request.expiry);
  const { balance, entries } = await recovered.getHistory();
  assert.deepEqual([recovered.address, balance, entries[0]?.type], [address, 100n, "open"]);
  assert.equal((await recovered.withdrawFunds({ amount: 5n })).status, "completed");
  assert.equal((await client.chain.fetchAccount(recovered.publicKey)).balance, 5n);
});

test("a new wallet gets its recovery key, and opening and rotating can be repeated", async () => {
  const { key, recoveryKey } = createKeysForNewWallet(4);
  const wallet = new Wallet(client, key);
  for (const _ of [1, 2]) await wallet.openWallet({ recoveryKey });
  const { keys, sequence } = await wallet.getHistory();
  assert.deepEqual([keys.recoveryKey, sequence], [getKeyInfo(recoveryKey).publicKey, 2n]);
  await assert.rejects(
    wallet.openWallet({ recoveryKey: createKeyForWallet(wallet.address, "recovery") }),
    { name: "UnexpectedRecoveryKeyError" },
  );
  const newKey = createKeyForWallet(wallet.address, "signing");
  const results = [];
  for (const signer of [wallet, wallet, new Wallet(client, recoveryKey)])
    results.push(await signer.rotateKey(newKey, { expectedRecoveryKey: recoveryKey }));
  assert.deepEqual(
    results.map(({ status, isRepeat }) => `${status} ${isRepeat}`),
    ["completed undefined", "completed true", "completed true"],
  );
  assert.equal((await new Wallet(client, newKey).getHistory()).sequence, 3n);
});

test("a rotation fails if a thief sets a recovery key before or during it", async () => {
  for (const isDuringRotation of [false, true]) {
    const { wallet: thief, key } = await cluster.createWallet(client, 4);
    const thiefKey = createKeyForWallet(thief.address, "recovery");
    const newKey = createKeyForWallet(thief.address, "signing");
    await assert.rejects(thief.rotateKey(getKeyInfo(newKey)), /key has no seed/);
    let theft = isDuringRotation ? undefined : thief.setRecoveryKey(thiefKey);
    await theft;
    const slowClient = cluster.createClient({
      async fetch(url, init) {
        if (`${init?.body}`.includes("set_signing_key")) theft ??= thief.setRecoveryKey(thiefKey);
        await theft;
        return fetch(url, init);
      },
    });
    for (const _ of [1, 2]) {
      await assert.rejects(new Wallet(slowClient, key).rotateKey(newKey), {
        name: "UnexpectedRecoveryKeyError",
        recoveryKey: getKeyInfo(thiefKey).publicKey,
        isRotated: isDuringRotation,
      });
    }
  }
});

test("a statement has exactly the entries of its period", async () => {
  const { wallet } = await cluster.createWallet(client, 5, 100n);
  for (let index = 0; index < 5; index++) {
    await waitForDelay(5);
    await wallet.sendPayment({ to: wallet.address, amount: 1n, memo: `${index}` });
  }
  const readStatement = async (options: StatementOptions) => {
    const entries = [];
    for await (const entry of wallet.readStatement(options)) entries.push(entry);
    return entries;
  };
  const { entries } = await wallet.getHistory();
  assert.deepEqual(await readStatement({}), entries);
  for (const { timeMillis } of entries) {
    for (const offsetMs of [0, 1]) {
      const boundary = new Date(Number(timeMillis) + offsetMs);
      const earlier = entries.filter((entry) => Number(entry.timeMillis) < boundary.getTime());
      assert.deepEqual(await readStatement({ to: boundary }), earlier);
      assert.deepEqual(await readStatement({ from: boundary }), entries.slice(earlier.length));
    }
  }
  await assert.rejects(readStatement({ from: new Date("x") }), /not a valid Date/);
});

test("the listing has each ledger's fee, health and headroom", async () => {
  const ledgers = await client.listLedgers();
  assert.deepEqual(
    ledgers.map(({ id }) => id),
    [0, 1, 2, 3, 4, 5, 6],
  );
  for (const { fee, health, headroom } of ledgers) {
    assert.equal(fee, 1n);
    assert.notEqual(health, "stalled");
    assert.ok(headroom > 0n);
  }
});

test("a batch pays each row once while its ledger's leader is killed", async () => {
  const { wallet: payer } = await cluster.createWallet(client, 0, 100_000n);
  const { wallet: payee } = await cluster.createWallet(client, 1);
  const leader = (await client.listLedgers())[0]?.leader ?? assert.fail("ledger=0 has no leader");
  let resultCount = 0;
  const results = await payer.sendBatch(
    { id: createRequestId(), rows: Array(4000).fill({ to: payee.address, amount: 3n }) },
    { onResult: () => ++resultCount === 100 && cluster.signalNode(leader, "SIGKILL") },
  );
  assert.deepEqual(new Set(results.map(({ status }) => status)), new Set(["completed"]));
  assert.equal(await payee.getBalance(), 12_000n);
  assert.equal(await payer.getBalance(), 100_000n - 4000n * 4n);
});
