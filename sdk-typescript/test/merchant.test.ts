// Batches, payment requests, keys and statements on one real cluster.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { computeBatchUuid, computePartId } from "../src/ids.js";
import {
  ConflictError,
  computeRefundId,
  createKey,
  createKeyForWallet,
  createPaymentRequest,
  createRequestId,
  formatPaymentUri,
  getKeyAddress,
  getKeyInfo,
  InsufficientFundsError,
  type NetworkClient,
  type PaymentRequest,
  parsePaymentUri,
  type RequestResult,
  type SignedRequest,
  type StatementOptions,
  Wallet,
  WalletReader,
} from "../src/index.js";
import { createWallet, readKeyFile, writeKeyFile } from "../src/node.js";
import { getAttemptId, getLookupId } from "../src/payment-request.js";
import { Cluster, runTarnwell, waitUntil } from "./cluster.js";
import { sendRawTransfer } from "./raw-requests.js";

const cluster = new Cluster();
let client: NetworkClient;
let treasury: Wallet;

async function createFundedWallet(ledger: number, amount: bigint): Promise<Wallet> {
  const { wallet } = await cluster.createWallet(client, ledger);
  await treasury.sendPayment({ to: wallet.address, amount });
  return wallet;
}

function formatResult(result: RequestResult): string {
  const reason = "reason" in result ? ` ${result.reason}` : "";
  return `${result.status}${reason}${result.isRepeat ? " repeat" : ""}`;
}

before(async () => {
  await cluster.startCluster();
  client = cluster.createClient();
  treasury = (await cluster.createWallet(client, 6, 100_000n)).wallet;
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

test("concurrent runs of the SDK and the command line pay each row once", async () => {
  const { wallet: payer, key } = await cluster.createWallet(client, 0, 10_000n);
  const { wallet: payee } = await cluster.createWallet(client, 1);
  const rows = Array.from({ length: 1500 }, (_, index) => ({
    to: payee.address,
    amount: 1n,
    memo: `row ${index % 1000}`,
  }));
  const [keyFile, batchFile] = [
    join(cluster.directory, "payer.key"),
    join(cluster.directory, "rows.csv"),
  ];
  await writeKeyFile(keyFile, key, null);
  const lines = rows.toReversed().map(({ to, amount, memo }) => `${to},${amount},${memo}\n`);
  writeFileSync(batchFile, `address,amount,memo\n${lines.join("")}`);
  const runCommand = () =>
    runTarnwell(
      "wallet",
      "pay-batch",
      "--network",
      cluster.networkFile,
      "--key",
      keyFile,
      "--id",
      "shared",
      batchFile,
    );
  // The SDK's second part waits for the command's first, so that both compete for the later ones.
  let command: ReturnType<typeof runCommand> | undefined;
  const delayedClient = cluster.createClient({
    async fetch(url, init) {
      if (
        `${init?.body}`.includes(computePartId(computeBatchUuid("shared"), 1)) &&
        `${init?.body}`.includes("multi_transfer")
      ) {
        command ??= runCommand();
        await waitUntil(async () => (await payee.getBalance()) > 256n);
      }
      return fetch(url, init);
    },
  });
  const results = await new Wallet(delayedClient, key).sendBatch({ id: "shared", rows });
  assert.equal((await command).completed, rows.length);
  assert.ok(results.every(({ status }) => status === "completed"));
  assert.deepEqual(new Set(results.map(({ isRepeat }) => isRepeat)), new Set([true, undefined]));
  assert.deepEqual([await payee.getBalance(), await payer.getBalance()], [1500n, 7000n]);
});

test("a batch and its repeat are split for a proxy that accepts 8 KiB", async () => {
  const { key } = await cluster.createWallet(client, 0, 10_000n);
  const { wallet: payee } = await cluster.createWallet(client, 1);
  const rows = Array.from({ length: 600 }, (_, index) => ({
    to: payee.address,
    amount: 1n,
    memo: `${index}`,
  }));
  for (const rowCount of [599, 600]) {
    let refusalCount = 0;
    const proxiedClient = cluster.createClient({
      async fetch(url, init) {
        if (`${init?.body}`.length <= 8192) return fetch(url, init);
        refusalCount++;
        return new Response("<h1>Request Entity Too Large</h1>", { status: 413 });
      },
    });
    const results = await new Wallet(proxiedClient, key).sendBatch({
      id: "proxied",
      rows: rows.slice(0, rowCount),
    });
    assert.equal(results.filter(({ status }) => status === "completed").length, rowCount);
    assert.ok(refusalCount > 0);
  }
  assert.equal(await payee.getBalance(), 600n);
});

test("the ledger shows a paid row's edited address, an equal payment and an unopened recipient", async () => {
  const { wallet: payer } = await cluster.createWallet(client, 0, 100n);
  const row = { to: treasury.address, amount: 5n, memo: "salary" };
  const moved = { ...row, to: getKeyAddress(createKey(1)) };
  const [paid] = await payer.sendBatch({ id: "March", rows: [row] });
  await assert.rejects(payer.sendBatch({ id: "March", rows: [moved] }), /already sent amount=5/);

  const { rows } = await payer.reviewBatch({ id: "April", rows: [row, moved] });
  assert.deepEqual(
    rows.map(({ isRecipientOpen, similarPayment }) => [isRecipientOpen, similarPayment?.debit.id]),
    [
      [true, paid?.id],
      [false, undefined],
    ],
  );

  const bonus = { ...row, amount: 7n, memo: "bonus" };
  await payer.sendBatch({ id: "a3bb189e-8bf9-3888-9912-ace4e6543002", rows: [bonus] });
  await assert.rejects(payer.sendBatch({ id: "May", rows: [bonus] }), /paid outside this batch/);
  await payer.sendBatch({ id: "May", rows: [bonus], allowsSimilarRows: true });
  assert.equal(await payer.getBalance(), 100n - 19n - 3n * (await payer.getFee()));
});

test("a request's id gives the request's status, and never that of another payment", async () => {
  const { wallet: payer, key } = await cluster.createWallet(client, 0, 100n);
  const [request, unpaid] = [5n, 6n].map((amount) =>
    createPaymentRequest({ to: treasury.address, amount }),
  );
  assert.ok(request && unpaid);
  await payer.payRequest(request);
  for (const wallet of [payer, treasury])
    assert.equal((await wallet.getStatus(request.id)).status, "completed");
  const otherPayment = { id: unpaid.id, to: treasury.address, amount: 1n };
  await assert.rejects(payer.sendPayment(otherPayment), /is that of a payment request/);
  assert.equal((await payer.getStatus(unpaid.id)).status, "unknown");
  await sendRawTransfer(client, key, otherPayment);
  assert.equal((await payer.getRequestStatus(unpaid)).status, "unknown");
  assert.equal((await treasury.getStatus(unpaid.id)).status, "unknown");
  await payer.payRequest(unpaid);
  await assert.rejects(payer.getStatus(unpaid.id), ConflictError);
});

test("a plain payment does not complete the id of an unpaid request", async () => {
  const { wallet: payer, key } = await cluster.createWallet(client, 0, 100n);
  const { id } = createPaymentRequest({ to: treasury.address, amount: 6n });
  const payment = await sendRawTransfer(client, key, { id, to: treasury.address, amount: 1n });
  assert.equal(payment.status, "completed");
  await assert.rejects(payer.getStatus(id), ConflictError);
});

test("one node's answer does not decide whether a wallet is open", async () => {
  const { apiUrl } = await cluster.getOperator(treasury.ledger);
  const { epochs, operators } = await client.chain.fetchRoute(treasury.ledger);
  const memberUrl = operators.find(({ id }) => id === epochs[0]?.members[0]?.operator)?.apiUrl;
  const { certificate } = await (await fetch(`${apiUrl}/v1/ledgers/6/head`)).json();
  for (const [address, answer] of [
    [getKeyAddress(createKey(treasury.ledger)), { kind: "head", certificate }],
    [treasury.address, { kind: "problem", code: "not_found", detail: "" }],
  ] as const) {
    const misledClient = cluster.createClient({
      fetch: async (url, init) =>
        [apiUrl, memberUrl].some((nodeUrl) => `${url}` === `${nodeUrl}/v1/batch`)
          ? Response.json({ index: 0, answer })
          : fetch(url, init),
    });
    assert.equal(await misledClient.isWalletOpen(address), address === treasury.address);
  }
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

test("a request is paid once: after a rejection, and whatever strangers send", async () => {
  const [customer, stranger, shop] = await Promise.all([
    createFundedWallet(1, 10n),
    createFundedWallet(3, 200n),
    createFundedWallet(2, 10n),
  ]);
  const request = createPaymentRequest({ to: shop.address, amount: 50n, reference: "order 7" });
  const waiting = shop.waitForPayment(request);
  const scanned = parsePaymentUri(formatPaymentUri(request));
  await assert.rejects(customer.payRequest({ ...scanned, amount: 5n }), /was changed/);
  assert.equal((await customer.payRequest(scanned)).status, "rejected");
  const imitation = { id: getAttemptId(request.id, 1), to: shop.address, memo: "order 7" };
  assert.equal((await stranger.sendPayment({ ...imitation, amount: 50n })).status, "completed");
  for (const wallet of [customer, shop])
    assert.equal((await wallet.getRequestStatus(request)).status, "unknown");
  await stranger.sendPayment({ to: customer.address, amount: 60n });
  const results = [await customer.payRequest(scanned), await customer.payRequest(scanned)];
  assert.deepEqual(results.map(formatResult), ["completed", "completed repeat"]);
  assert.equal((await customer.getRequestStatus(request)).status, "completed");
  assert.equal(formatResult(await stranger.payRequest(scanned)), "refunded already_paid");
  assert.equal(formatResult(await stranger.payRequest(scanned)), "refunded already_paid repeat");
  for (const received of [waiting, shop.waitForPayment(request), shop.getRequestStatus(request)]) {
    const result = await received;
    assert.ok(result.status === "completed" && result.receipt && result.credit);
    const { sender, amount, memo } = await client.verifyReceipt(result.receipt);
    assert.deepEqual(
      [result.id, sender, amount, memo],
      [request.id, customer.address, 50n, "order 7"],
    );
    assert.equal(result.credit.counterparty, customer.address);
  }
  assert.equal(await shop.getBalance(), 110n);
  const refund = await shop.refundPayment({ payment: request.id });
  assert.ok(refund.status === "completed" && refund.receipt);
  assert.equal((await client.verifyReceipt(refund.receipt)).recipient, customer.address);

  // Every node answers for an equal, unpaid request with the valid proof of the paid one.
  const unpaid = createPaymentRequest({ to: shop.address, amount: 50n, reference: "order 7" });
  const replayingClient = cluster.createClient({
    fetch: (url, init) =>
      fetch(url, {
        ...init,
        body: init?.body?.toString().replace(getLookupId(unpaid.id), getLookupId(request.id)),
      }),
  });
  const viewKey = createKeyForWallet(shop.address, "view");
  await shop.addViewKey(viewKey);
  const reader = new WalletReader(replayingClient, viewKey);
  assert.equal((await reader.getRequestStatus(unpaid, { timeoutMs: 1500 })).status, "unknown");
});

test("only the ledger's clock expires a request", async (context) => {
  const [customer, shop] = await Promise.all([
    createFundedWallet(1, 99n),
    createFundedWallet(2, 1n),
  ]);
  const [expiring, open] = [1000, 600_000].map((lifetimeMs) =>
    createPaymentRequest({
      to: shop.address,
      amount: 5n,
      expiresAt: new Date(Date.now() + lifetimeMs),
    }),
  ) as [PaymentRequest, PaymentRequest];
  const setHostTime = (timeMs: number) => context.mock.method(Date, "now", () => timeMs);
  const startedAtMs = Date.now();
  setHostTime(startedAtMs - 86_400_000);
  assert.equal((await shop.waitForPayment(expiring)).status, "expired");
  assert.equal((await shop.getRequestStatus(expiring)).status, "expired");
  assert.match(formatResult(await customer.payRequest(expiring)), /^re\w+ request_expired$/);
  setHostTime(startedAtMs + 86_400_000);
  const waiting = shop.waitForPayment(open);
  assert.equal((await shop.getRequestStatus(open)).status, "unknown");
  assert.equal((await customer.payRequest(open)).status, "completed");
  assert.equal((await waiting).status, "completed");
  assert.equal(await shop.getBalance(), 6n);
});

test("refunds go to the named payer, apply once per id, and never exceed the payment", async () => {
  const [customer, stranger, shop] = await Promise.all([
    createFundedWallet(1, 301n),
    createFundedWallet(3, 2n),
    createFundedWallet(2, 1n),
  ]);
  const id = createRequestId();
  await stranger.sendPayment({ id, to: shop.address, amount: 1n });
  await customer.sendPayment({ id, to: shop.address, amount: 300n });
  const payment = { payment: id, payer: customer.address };
  const refundPart = (refundId: string, amount: bigint) =>
    shop.refundPayment({ ...payment, refundId, amount });
  await assert.rejects(shop.refundPayment({ payment: id }), /needs payer/);
  await assert.rejects(shop.refundPayment({ ...payment, amount: 5n }), /needs a refundId/);
  await assert.rejects(shop.refundPayment({ ...payment, payer: shop.address }), {
    code: "not_found",
  });
  await assert.rejects(refundPart("a b", 5n), /refundId/);
  await shop.sendPayment({ to: stranger.address, amount: 290n });
  assert.equal((await refundPart("a", 100n)).status, "rejected");
  await treasury.sendPayment({ to: shop.address, amount: 1000n });
  const equalRefunds = [1, 2, 3].map(() => refundPart("a", 100n).then(formatResult));
  assert.deepEqual((await Promise.all(equalRefunds)).sort(), [
    "completed",
    "completed repeat",
    "completed repeat",
  ]);
  assert.equal(formatResult(await refundPart("a", 100n)), "completed repeat");
  assert.equal(formatResult(await refundPart("A", 100n)), "completed repeat");
  await assert.rejects(refundPart("a", 99n), ConflictError);
  await assert.rejects(shop.refundPayment(payment), { remainingAmount: 200n });
  const outcomes = await Promise.all(
    ["b", "c", "d", "e"].map((refundId) =>
      refundPart(refundId, 100n).then(formatResult, ({ name }) => name),
    ),
  );
  assert.deepEqual(outcomes.sort(), [
    "ExcessiveRefundError",
    "ExcessiveRefundError",
    "completed",
    "completed",
  ]);
  assert.equal(await customer.getBalance(), 300n);
  const received = await shop.getIncomingStatus(id, customer.address);
  assert.ok(received.status === "completed" && received.credit);
  const { refunds, refundedAmount } = await shop.listRefunds(received.credit);
  assert.deepEqual([refunds.length, refundedAmount], [3, 300n]);
  assert.match(refunds[0]?.memo ?? "", new RegExp(`^refund ${id} a #[0-9a-f]{12}$`));
  const refund = await customer.getIncomingStatus(
    computeRefundId(customer.address, id, 1),
    shop.address,
  );
  assert.equal(refund.status, "completed");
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
  const followWallet = async () => {
    for await (const { type } of viewer.followHistory({ after: sequence }))
      assert.equal(type, "view_key_removed");
  };
  const streamEnded = assert.rejects(followWallet(), { code: "unauthorized" });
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
      const isRecovery = `${init?.body}`.includes('"set_signing_key"');
      if (!id || !isRecovery || submittedIds.has(id)) return fetch(url, init);
      submittedIds.add(id);
      await sendRawTransfer(client, thiefKey, { id, to: address, amount: 1n }, 1000);
      return Response.json(
        { type: "urn:tarnwell:problem:rationed", code: "rationed", detail: "" },
        { status: 429 },
      );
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
  const keyFile = join(cluster.directory, "new.key");
  const wallet = await createWallet(client, keyFile, 4, null);
  await assert.rejects(createWallet(client, keyFile, 4, null), { code: "EEXIST" });
  assert.equal(getKeyAddress(await readKeyFile(keyFile)), wallet.address);
  const recoveryKey = await readKeyFile(`${keyFile}.recovery`);
  const { keys, sequence } = await wallet.getHistory();
  assert.deepEqual([keys.recoveryKey, sequence], [getKeyInfo(recoveryKey).publicKey, 2n]);
  await wallet.openWallet({ recoveryKey });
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

test("no id or memo makes a statement fail, or show a request that was not paid", async () => {
  const { wallet: payer, key } = await cluster.createWallet(client, 0, 1000n);
  const [shop, rival] = await Promise.all([createFundedWallet(1, 9n), createFundedWallet(2, 99n)]);
  const createRequest = (to = shop.address) => createPaymentRequest({ to, amount: 5n });
  const [paid, taken, unpaid] = [createRequest(), createRequest(), createRequest()];
  const undeliverable = createRequest(getKeyAddress(createKey(1)));
  await rival.payRequest(taken);
  for (const request of [paid, taken, undeliverable, undeliverable])
    await payer.payRequest(request);
  const payment = { to: shop.address, amount: 1n };
  await sendRawTransfer(client, key, { ...payment, id: getAttemptId(unpaid.id, 0) });
  await shop.sendPayment({ id: getLookupId(unpaid.id), to: rival.address, amount: 1n });
  const lookupId = getLookupId(paid.id);
  const id = computeRefundId(shop.address, lookupId, 0);
  await payer.sendPayment({ ...payment, id, memo: `refund ${lookupId}` });

  const listRequests = async (wallet: Wallet) => {
    const requests = [];
    for await (const { request } of wallet.readStatementRows(await wallet.getStatement()))
      requests.push(request);
    return requests.slice(2);
  };
  assert.deepEqual(await listRequests(shop), [taken.id, paid.id, ...Array(3).fill(undefined)]);
  assert.deepEqual(await listRequests(payer), [
    ...[paid.id, taken.id, taken.id, ...Array(4).fill(undeliverable.id)],
    ...[undefined, undefined],
  ]);
});

test("a statement waits for the end of its period, or ends with an error", async () => {
  const { wallet } = await cluster.createWallet(client, 5, 100n);
  const listMemos = async (options: StatementOptions, memos: string[] = []) => {
    for await (const entry of wallet.readStatement(options)) memos.push(entry.memo);
    return memos;
  };
  const { timeMillis, sequence } = await wallet.getHistory();
  const statement = listMemos({ to: new Date(Number(timeMillis) + 8000) });
  await waitForDelay(1000);
  await wallet.sendPayment({ to: wallet.address, amount: 1n, memo: "late" });
  assert.equal((await statement).at(-1), "late");
  const [boundary, memos] = [new Date(Number(timeMillis) + 3_600_000), [] as string[]];
  await assert.rejects(listMemos({ to: boundary }, memos), { name: "OpenPeriodError" });
  assert.deepEqual(memos, await statement);
  await assert.rejects(listMemos({ from: boundary }), { name: "OpenPeriodError" });
  const after = sequence + 100n;
  await assert.rejects(wallet.getHistory({ after }), /exceeds the wallet's sequence/);
  await assert.rejects(wallet.followHistory({ after }).next(), /exceeds the wallet's sequence/);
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

for (const isIdTaken of [false, true]) {
  test(`a resumed attempt completes only if it has paid the request, with isIdTaken=${isIdTaken}`, async () => {
    const { wallet, key } = await cluster.createWallet(client, 0);
    await treasury.sendPayment({ to: wallet.address, amount: 10n });
    const request = createPaymentRequest({ to: treasury.address, amount: 5n });
    let signed: SignedRequest | undefined;
    const onSigned = (attempt: SignedRequest) => {
      signed = attempt;
      throw new Error("interrupted");
    };
    await assert.rejects(wallet.payRequest(request, { onSigned }), /interrupted/);
    assert.ok(signed);
    const { id } = signed.request;
    if (isIdTaken) await sendRawTransfer(client, key, { id, to: request.to, amount: 5n });
    const result = await wallet.sendRequest(signed);
    assert.deepEqual([result.id, result.status], [id, isIdTaken ? "unknown" : "completed"]);
    assert.equal(await wallet.getBalance(), 4n);
  });
}
