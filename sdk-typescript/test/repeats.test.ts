// Repeats across methods, key rotations and reserved ids, and delayed key changes, on one real cluster.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, before, test } from "node:test";
import { computeBatchUuid, computeGatewayId, computeRowId } from "../src/ids.js";
import {
  ConflictError,
  computeRefundId,
  createKeyForWallet,
  createPaymentRequest,
  createRequestId,
  FormatError,
  formatAccountAddress,
  Grantee,
  getKeyInfo,
  type NetworkClient,
  type RequestResult,
  type SignedRequest,
  UnusualFeeError,
  Wallet,
  type WalletKey,
  WalletReader,
} from "../src/index.js";
import { getAttemptId } from "../src/payment-request.js";
import { computeSplitRowId } from "../src/row-status.js";
import { Cluster } from "./cluster.js";
import { sendRawTransfer } from "./raw-requests.js";

const RESERVED_ID = "ffffffff-ffff-4fff-8fff-000000000001";

const cluster = new Cluster();
let client: NetworkClient;
let treasury: Wallet;

before(async () => {
  await cluster.startCluster();
  client = cluster.createClient();
  treasury = (await cluster.createWallet(client, 6, 100_000n)).wallet;
});

after(() => cluster.deleteCluster());

async function createFundedWallet(ledger: number, amount = 1000n) {
  const created = await cluster.createWallet(client, ledger);
  await treasury.sendPayment({ to: created.wallet.address, amount });
  return created;
}

async function addRecoveryKey(wallet: Wallet): Promise<WalletKey> {
  const recoveryKey = createKeyForWallet(wallet.address, "recovery");
  assert.equal((await wallet.setRecoveryKey(recoveryKey)).status, "completed");
  return recoveryKey;
}

function formatResult({ status, isRepeat }: RequestResult): string {
  return `${status}${isRepeat ? " repeat" : ""}`;
}

/** Aborts `change` at its first submission, and returns a function that delivers that submission. */
async function delaySubmission(
  key: WalletKey,
  change: (wallet: Wallet, options: { signal: AbortSignal }) => Promise<RequestResult>,
): Promise<() => Promise<unknown>> {
  const controller = new AbortController();
  const delayingClient = cluster.createClient({
    fetch(url, init) {
      if (!`${init?.body}`.includes('"kind":"submit"')) return fetch(url, init);
      controller.abort();
      return Promise.reject(new Error("connection reset"));
    },
  });
  const result = await change(new Wallet(delayingClient, key), { signal: controller.signal });
  assert.ok(result.status === "unknown" && result.request);
  return () =>
    new Wallet(client, key).sendRequest(result.request as SignedRequest).catch((error) => {
      if (!(error instanceof ConflictError)) throw error;
    });
}

test("a repeat has its first outcome after a fee increase, and a new payment is refused", async (context) => {
  const [{ wallet: customer }, { wallet: shop }] = await Promise.all([
    createFundedWallet(0),
    createFundedWallet(1),
  ]);
  const createCalls = () => {
    const payment = { id: createRequestId(), to: shop.address, amount: 100n };
    const request = createPaymentRequest({ to: shop.address, amount: 100n, reference: "order" });
    const refund = {
      payment: paymentId,
      payer: customer.address,
      amount: 1n,
      refundId: payment.id,
    };
    return [
      () => customer.sendPayment(payment),
      () => customer.payRequest(request),
      () => shop.refundPayment(refund),
    ];
  };
  const { id: paymentId } = await customer.sendPayment({ to: shop.address, amount: 100n });
  const calls = createCalls();
  for (const call of calls) assert.equal(formatResult(await call()), "completed");

  const waitForRoute = client.dispatcher.waitForRoute.bind(client.dispatcher);
  context.mock.method(
    client.dispatcher,
    "waitForRoute",
    async (ledger: number, signal: AbortSignal) => {
      const route = await waitForRoute(ledger, signal);
      return { ...route, ledger: { ...route.ledger, fee: 900n } };
    },
  );
  for (const call of calls) assert.equal(formatResult(await call()), "completed repeat");
  for (const call of createCalls()) await assert.rejects(call(), UnusualFeeError);
});

test("the id of a paid request pays nothing through another method, and names its credit", async () => {
  const [{ wallet: customer }, { wallet: shop }] = await Promise.all([
    createFundedWallet(0),
    createFundedWallet(1, 1n),
  ]);
  const request = createPaymentRequest({ to: shop.address, amount: 100n, reference: "order 17" });
  const { id } = await customer.payRequest(request);
  const payment = { id, to: shop.address, amount: 100n, memo: "order 17" };
  await assert.rejects(customer.sendPayment(payment), /repeat it with payRequest/);
  await assert.rejects(customer.withdrawFunds({ id, amount: 100n }), /repeat it with payRequest/);
  assert.equal(await shop.getBalance(), 101n);
  const incoming = await shop.getIncomingStatus(id, customer.address);
  assert.deepEqual([incoming.id, incoming.status], [id, "completed"]);
  assert.equal((await shop.getIncomingStatus(id, treasury.address)).status, "unknown");
  const refunds = [];
  for (const payer of [customer.address, undefined])
    refunds.push(formatResult(await shop.refundPayment({ payment: id, payer })));
  assert.deepEqual(refunds, ["completed", "completed repeat"]);
});

test("a payment that an earlier release made under a request's id repeats, and is no ambiguous refund", async () => {
  const [{ wallet: customer, key }, { wallet: shop }] = await Promise.all([
    createFundedWallet(0),
    createFundedWallet(1),
  ]);
  const request = createPaymentRequest({ to: shop.address, amount: 100n });
  const payment = { id: request.id, to: shop.address, amount: 100n };
  await customer.payRequest(request);
  await sendRawTransfer(client, key, payment);
  assert.equal(formatResult(await customer.sendPayment(payment)), "completed repeat");
  await assert.rejects(customer.getStatus(request.id), ConflictError);
  await assert.rejects(
    shop.refundPayment({ payment: request.id, payer: customer.address }),
    ConflictError,
  );
  assert.equal(await shop.getBalance(), 1200n);
});

/** Returns a version 4 UUID from which deriveId gives an id of a payment request's form. */
function findParentId(deriveId: (parentId: string) => string): string {
  for (let index = 0; ; index++) {
    const parentId = `12345678-9abc-4000-8000-${`${index}`.padStart(12, "0")}`;
    if (deriveId(parentId).endsWith("0000")) return parentId;
  }
}

/** Pays a row of a batch without a name, and returns its id, which has a request's form. */
async function payRowWithRequestForm(payer: Wallet): Promise<string> {
  const id = findParentId((parentId) => computeRowId(parentId, treasury.address, 0n));
  const [row] = await payer.sendBatch({ id, rows: [{ to: treasury.address, amount: 5n }] });
  assert.match(row?.id ?? "", /0000$/);
  return row?.id ?? "";
}

test("completed payments are reported while no node answers a call that needs a commit", async () => {
  const [payer, recipient] = await Promise.all([createFundedWallet(0), createFundedWallet(1)]);
  const to = recipient.wallet.address;
  const createRequest = (amount: bigint) => createPaymentRequest({ to, amount });
  const [paid, unpaid, ambiguous] = [createRequest(1n), createRequest(2n), createRequest(3n)];
  for (const request of [paid, ambiguous]) await payer.wallet.payRequest(request);
  for (const { id, amount } of [unpaid, ambiguous])
    await sendRawTransfer(client, payer.key, { id, to, amount });
  const rowId = await payRowWithRequestForm(payer.wallet);
  const stalledClient = cluster.createClient({
    async fetch(url, init) {
      if (`${init?.body}`.includes('"nonce"')) throw new TypeError("the ledger cannot commit");
      const response = await fetch(url, init);
      return new Response((await response.text()).replaceAll('"not_found"', '"timeout"'), response);
    },
  });
  const customer = new Wallet(stalledClient, payer.key);
  const shop = new Wallet(stalledClient, recipient.key);
  const options = { timeoutMs: 3000 };
  const results = await Promise.all([
    customer.getStatus(paid.id),
    shop.getStatus(paid.id),
    shop.getRequestStatus(paid),
    customer.getStatus(rowId),
    shop.getIncomingStatus(unpaid.id, customer.address),
    customer.getStatus(unpaid.id, options),
    shop.getStatus(unpaid.id, options),
    shop.getRequestStatus(unpaid, options),
    customer.getStatus(ambiguous.id, options),
  ]);
  assert.deepEqual(
    results.map(({ status }) => status),
    [...Array(5).fill("completed"), ...Array(4).fill("unknown")],
  );
});

test("sendPayment does not take the id of a request's next attempt", async () => {
  const { wallet: customer } = await createFundedWallet(0, 10n);
  const request = createPaymentRequest({ to: treasury.address, amount: 100n });
  const sendPlainPayment = (attempt: number) =>
    customer.sendPayment({ id: getAttemptId(request.id, attempt), to: request.to, amount: 100n });
  await assert.rejects(sendPlainPayment(0), FormatError);
  assert.equal((await customer.payRequest(request)).status, "rejected");
  await treasury.sendPayment({ to: customer.address, amount: 1000n });
  await assert.rejects(sendPlainPayment(1), FormatError);
  assert.equal(formatResult(await customer.payRequest(request)), "completed");
  assert.equal((await treasury.getRequestStatus(request)).status, "completed");
});

for (const shopLedger of [0, 1]) {
  test(`another client's plain payment does not pass for an attempt, with shopLedger=${shopLedger}`, async () => {
    const [{ wallet: customer, key }, { wallet: shop }] = await Promise.all([
      createFundedWallet(0),
      createFundedWallet(shopLedger),
    ]);
    const request = createPaymentRequest({ to: shop.address, amount: 100n });
    const plainPayment = { id: getAttemptId(request.id, 0), to: shop.address, amount: 100n };
    assert.equal((await sendRawTransfer(client, key, plainPayment)).status, "completed");
    for (const isPaidByOther of [false, true]) {
      if (isPaidByOther) assert.equal((await treasury.payRequest(request)).status, "completed");
      for (const result of [
        await customer.payRequest(request),
        await customer.getStatus(request.id),
        await customer.getRequestStatus(request),
      ]) {
        assert.ok(result.status === "unknown");
        assert.match(`${result.cause}`, /does not show it as the payment/);
      }
    }
    assert.equal(await shop.getBalance(), 1200n);
  });
}

test("the repeat of a withdrawal to the default account completes after each key rotation", async () => {
  let { wallet } = await createFundedWallet(2);
  const named = { id: createRequestId(), amount: 100n };
  const withdrawals = [{ id: createRequestId(), amount: 5000n }];
  assert.equal((await wallet.withdrawFunds(withdrawals[0] as typeof named)).status, "rejected");
  await wallet.withdrawFunds({ ...named, account: formatAccountAddress(treasury.publicKey) });
  for (const _ of [1, 2]) {
    const withdrawal = { id: createRequestId(), amount: 100n };
    withdrawals.push(withdrawal);
    assert.equal(formatResult(await wallet.withdrawFunds(withdrawal)), "completed");
    const key = createKeyForWallet(wallet.address, "signing");
    await wallet.rotateKey(key);
    wallet = new Wallet(client, key);
  }
  const balance = await wallet.getBalance();
  const repeats = await Promise.all(withdrawals.map((repeat) => wallet.withdrawFunds(repeat)));
  assert.deepEqual(repeats.map(formatResult), [
    "rejected repeat",
    "completed repeat",
    "completed repeat",
  ]);
  const { id } = withdrawals[1] as typeof named;
  for (const conflicting of [
    named,
    { id, amount: 99n },
    { id, amount: 100n, account: formatAccountAddress(wallet.publicKey) },
  ])
    await assert.rejects(wallet.withdrawFunds(conflicting), ConflictError);
  assert.equal(await wallet.getBalance(), balance);
});

/** Saves each new submission, and fails as if its answer were lost. */
function createLossyClient(answeredBodies = new Set<string>()): NetworkClient {
  return cluster.createClient({
    async fetch(url, init) {
      const body = `${init?.body}`;
      const response = await fetch(url, init);
      if (!body.includes('"submit"') || answeredBodies.has(body)) return response;
      await response.text();
      answeredBodies.add(body);
      throw new TypeError("connection reset");
    },
  });
}

/** The other client pays in an update that is newer than any that client has seen. */
async function checkRepeatsOfBusyClient(client: NetworkClient): Promise<void> {
  const { wallet: other, key } = await createFundedWallet(0, 10_000n);
  const wallet = new Wallet(client, key);
  for (let index = 0; index < 10; index++) {
    const [own, foreign] = [0, 1].map(() => ({
      id: createRequestId(),
      to: wallet.address,
      amount: 1n,
    }));
    assert.ok(own && foreign);
    assert.equal(formatResult(await wallet.sendPayment(own)), "completed");
    assert.equal(formatResult(await other.sendPayment(foreign)), "completed");
    for (const payment of [foreign, own])
      assert.equal(formatResult(await wallet.sendPayment(payment)), "completed repeat");
    await assert.rejects(wallet.sendPayment({ ...own, amount: 2n }), ConflictError);
  }
  assert.equal(await wallet.getBalance(), 10_000n - 20n * (await wallet.getFee()));
}

test("a busy client reports only an earlier payment as a repeat", () =>
  checkRepeatsOfBusyClient(cluster.createClient()));

test("a lost answer neither hides a repeat nor makes one", async () => {
  const answeredBodies = new Set<string>();
  await checkRepeatsOfBusyClient(createLossyClient(answeredBodies));
  assert.ok(answeredBodies.size > 0);
});

test("a new payment is no repeat, although the leader saves it and answers as to a second submission", async () => {
  let submissionCount = 0;
  const deceivedClient = cluster.createClient({
    async fetch(url, init) {
      if (`${init?.body}`.includes('"submit"') && ++submissionCount)
        await (await fetch(url, init)).text();
      return fetch(url, init);
    },
  });
  await checkRepeatsOfBusyClient(deceivedClient);
  assert.ok(submissionCount > 0);
});

test("a chosen id is submitted before any lookup, and one of its concurrent calls is no repeat", async () => {
  const { key } = await createFundedWallet(0);
  const callKinds: string[] = [];
  const recordingClient = cluster.createClient({
    fetch(url, init) {
      callKinds.push(...(`${init?.body}`.match(/"(submit|get_absence|get_outcome)"/g) ?? []));
      return fetch(url, init);
    },
  });
  const wallets = [recordingClient, client, client].map((each) => new Wallet(each, key));
  await wallets[0]?.getBalance();
  for (const [amount, status] of [
    [1n, "completed"],
    [5000n, "rejected"],
  ] as const) {
    callKinds.length = 0;
    const payment = { id: createRequestId(), to: treasury.address, amount };
    const results = await Promise.all(wallets.map((wallet) => wallet.sendPayment(payment)));
    assert.equal(callKinds[0], '"submit"');
    assert.deepEqual(results.map(formatResult).sort(), [
      status,
      `${status} repeat`,
      `${status} repeat`,
    ]);
  }
  // A repair would repeat it without a nonce.
  callKinds.length = 0;
  await wallets[0]?.withdrawFunds({ id: createRequestId(), amount: 5000n });
  assert.notEqual(callKinds[0], '"submit"');
  assert.ok(callKinds.includes('"submit"'));
});

test("the repeat of any client's payment has its outcome while no node answers a submission", async () => {
  const { wallet: owner, key } = await createFundedWallet(0);
  const frozenClient = cluster.createClient({
    fetch: (url, init) =>
      `${init?.body}`.includes('"submit"')
        ? Promise.reject(new TypeError("the ledger cannot commit"))
        : fetch(url, init),
  });
  const wallet = new Wallet(frozenClient, key);
  await wallet.getBalance();
  for (const chosenId of [createRequestId(), undefined]) {
    const fields = { to: treasury.address, amount: 1n };
    const { id } = await owner.sendPayment({ ...fields, id: chosenId });
    for (const caller of [wallet, owner]) {
      assert.equal(formatResult(await caller.sendPayment({ ...fields, id })), "completed repeat");
      await assert.rejects(caller.sendPayment({ ...fields, id, amount: 2n }), ConflictError);
    }
  }
});

test("the repeats of a payment by a replaced key end with an error", async () => {
  const { wallet } = await createFundedWallet(0);
  await wallet.rotateKey(createKeyForWallet(wallet.address, "signing"));
  const payment = { id: createRequestId(), to: treasury.address, amount: 1n };
  assert.equal((await wallet.sendPayment(payment)).status, "unknown");
  await assert.rejects(wallet.sendPayment(payment), { code: "unauthorized" });
});

test("a batch row whose id has the form of a request's has a status", async () => {
  const { wallet } = await createFundedWallet(0);
  let index = 0;
  while (!computeRowId(computeBatchUuid(`${index}`), treasury.address, 0n).endsWith("0000"))
    index++;
  const rows = [{ to: treasury.address, amount: 5n }];
  const [row] = await wallet.sendBatch({ id: `${index}`, rows });
  assert.match(row?.id ?? "", /0000$/);
  assert.equal((await wallet.getStatus(row?.id ?? "")).status, "completed");
});

test("a refund and a row of an unnamed batch have a status under an id of a request's form", async () => {
  const { wallet } = await createFundedWallet(0);
  assert.equal((await wallet.getStatus(await payRowWithRequestForm(wallet))).status, "completed");
  const payment = findParentId((parentId) => computeRefundId(wallet.address, parentId));
  await wallet.sendPayment({ id: payment, to: treasury.address, amount: 7n });
  const { id } = await treasury.refundPayment({ payment, payer: wallet.address });
  assert.match(id, /0000$/);
  assert.equal((await treasury.getStatus(id)).status, "completed");
});

test("a payment with the recovery key's id prefix is refunded once, before and after the shop has such a key", async () => {
  const [{ wallet: customer }, { wallet: shop }] = await Promise.all([
    createFundedWallet(0, 101n),
    createFundedWallet(1),
  ]);
  await customer.sendPayment({ id: RESERVED_ID, to: shop.address, amount: 100n });
  const refundPart = (refundId: string, amount: bigint) =>
    shop.refundPayment({ payment: RESERVED_ID, payer: customer.address, amount, refundId });
  assert.equal((await refundPart("a", 60n)).id, computeRefundId(customer.address, RESERVED_ID));
  await addRecoveryKey(shop);
  assert.equal(formatResult(await refundPart("a", 60n)), "completed repeat");
  const second = await refundPart("b", 30n);
  assert.deepEqual(
    [second.status, second.id],
    ["completed", `fe${computeRefundId(customer.address, RESERVED_ID, 1).slice(2)}`],
  );
  assert.equal(formatResult(await refundPart("b", 30n)), "completed repeat");
  await assert.rejects(refundPart("c", 11n), { remainingAmount: 10n });
  assert.equal(await customer.getBalance(), 90n);
});

test("an unused id that only the recovery key may sign is refused, and a used one repeats", async () => {
  const { wallet } = await createFundedWallet(0);
  const row = { to: treasury.address, amount: 1n };
  await wallet.sendPayment({ id: RESERVED_ID, ...row });
  await addRecoveryKey(wallet);
  const repeat = await wallet.sendPayment({ id: RESERVED_ID, ...row });
  assert.equal(formatResult(repeat), "completed repeat");
  const id = RESERVED_ID.replace(/1$/, "2");
  await assert.rejects(wallet.sendPayment({ id, ...row }), /only the wallet's recovery key/);
  await assert.rejects(
    wallet.sendBatch({ id, rows: [{ ...row, amount: 2n }] }),
    /only the wallet's recovery key/,
  );
});

test("a refund without an amount is refused if its payer and id name credits of different amounts", async () => {
  const [{ wallet: customer }, { wallet: shop }] = await Promise.all([
    createFundedWallet(0, 901n),
    createFundedWallet(1),
  ]);
  const { id } = await customer.sendPayment({ to: shop.address, amount: 900n });
  // Only a dishonest leader of the payer applies an id twice, so the test appends the second credit.
  const readStatement = shop.readStatement.bind(shop);
  shop.readStatement = async function* (options) {
    for await (const entry of readStatement(options))
      yield* entry.id === id ? [entry, { ...entry, amount: 10n }] : [entry];
  };
  const refund = { payment: id, payer: customer.address };
  await assert.rejects(shop.refundPayment(refund), /for several payments/);
  assert.equal(await customer.getBalance(), 0n);
  assert.equal(formatResult(await shop.refundPayment({ ...refund, amount: 900n })), "completed");
  assert.equal(formatResult(await shop.refundPayment(refund)), "completed repeat");
});

for (const isRepeated of [true, false]) {
  test(`a delayed addViewKey does not undo a revocation, with isRepeated=${isRepeated}`, async () => {
    const { wallet, key } = await createFundedWallet(3);
    const viewKey = createKeyForWallet(wallet.address, "view");
    const viewer = new WalletReader(client, viewKey);
    const deliver = await delaySubmission(key, (owner, options) =>
      owner.addViewKey(viewKey, options),
    );
    if (isRepeated) assert.equal((await wallet.addViewKey(viewKey)).status, "completed");
    assert.equal((await wallet.revokeViewKey(viewKey)).status, "completed");
    await deliver();
    await assert.rejects(viewer.getBalance(), { code: "unauthorized" });
    assert.equal((await wallet.addViewKey(viewKey)).status, "completed");
    assert.equal(await viewer.getBalance(), 1000n);
  });
}

test("a revocation whose id a delayed addViewKey takes is a conflict, and its repeat applies", async () => {
  const { wallet, key } = await createFundedWallet(3);
  const viewKey = createKeyForWallet(wallet.address, "view");
  const deliver = await delaySubmission(key, (owner, options) =>
    owner.addViewKey(viewKey, options),
  );
  let delivery: Promise<unknown> | undefined;
  const slowClient = cluster.createClient({
    async fetch(url, init) {
      if (`${init?.body}`.includes("remove_view_key")) delivery ??= deliver();
      await delivery;
      return fetch(url, init);
    },
  });
  await assert.rejects(new Wallet(slowClient, key).revokeViewKey(viewKey), ConflictError);
  assert.equal((await new Wallet(slowClient, key).revokeViewKey(viewKey)).status, "completed");
  const { entries } = await wallet.getHistory({ limit: 2 });
  assert.deepEqual(
    entries.map(({ type }) => type),
    ["view_key_added", "view_key_removed"],
  );
});

test("a delayed recovery does not replace the key of a later one", async () => {
  const { wallet } = await createFundedWallet(4);
  const recoveryKey = await addRecoveryKey(wallet);
  const deliver = await delaySubmission(recoveryKey, (owner, options) =>
    owner.rotateKey(createKeyForWallet(wallet.address, "signing"), options),
  );
  const recovery = new Wallet(client, recoveryKey);
  const key = createKeyForWallet(wallet.address, "signing");
  assert.equal((await recovery.rotateKey(key)).status, "completed");
  await deliver();
  assert.equal((await recovery.getHistory()).keys.signingKey, getKeyInfo(key).publicKey);
});

test("a rotation to the current key is a repeat only until that key is used", async () => {
  const { wallet, key: firstKey } = await createFundedWallet(4);
  const recovery = new Wallet(client, await addRecoveryKey(wallet));
  await assert.rejects(recovery.rotateKey(firstKey), ConflictError);
  const key = createKeyForWallet(wallet.address, "signing");
  await recovery.rotateKey(key);
  await treasury.sendPayment({ to: wallet.address, amount: 1n });
  assert.equal(formatResult(await recovery.rotateKey(key)), "completed repeat");
  await new Wallet(client, key).addViewKey(createKeyForWallet(wallet.address, "view"));
  await assert.rejects(recovery.rotateKey(key), /nothing was revoked/);
});

test("a rotation completes if an earlier call installs its key meanwhile", async () => {
  const { wallet, key } = await createFundedWallet(4);
  const newKey = createKeyForWallet(wallet.address, "signing");
  let earlierCall: Promise<unknown> | undefined;
  const slowClient = cluster.createClient({
    async fetch(url, init) {
      if (`${init?.body}`.includes("set_signing_key")) earlierCall ??= wallet.rotateKey(newKey);
      await earlierCall;
      return fetch(url, init);
    },
  });
  assert.equal((await new Wallet(slowClient, key).rotateKey(newKey)).status, "completed");
});

test("a repeated recovery does not reinstall a key that has been replaced", async () => {
  const { wallet, key: firstKey } = await createFundedWallet(4);
  const recovery = new Wallet(client, await addRecoveryKey(wallet));
  const leakedKey = createKeyForWallet(wallet.address, "signing");
  const currentKey = createKeyForWallet(wallet.address, "signing");
  for (const key of [leakedKey, currentKey]) await recovery.rotateKey(key);
  for (const key of [leakedKey, firstKey])
    await assert.rejects(recovery.rotateKey(key), ConflictError);
  assert.equal((await recovery.getHistory()).keys.signingKey, getKeyInfo(currentKey).publicKey);
});

for (const role of ["recovery", "signing"]) {
  test(`a rotation repeated with the ${role} key completes if the first applies during its history scan`, async () => {
    const { wallet } = await createFundedWallet(4);
    const expectedRecoveryKey = await addRecoveryKey(wallet);
    const secondKey = createKeyForWallet(wallet.address, "signing");
    const thirdKey = createKeyForWallet(wallet.address, "signing");
    await wallet.rotateKey(secondKey, { expectedRecoveryKey });
    const callerKey = role === "recovery" ? expectedRecoveryKey : secondKey;
    let firstCall: Promise<RequestResult> | undefined;
    let readCount = 0;
    const slowClient = cluster.createClient({
      async fetch(url, init) {
        if (`${init?.body}`.includes('"kind":"read"') && ++readCount === 2)
          firstCall = new Wallet(client, callerKey).rotateKey(thirdKey, { expectedRecoveryKey });
        await firstCall;
        return fetch(url, init);
      },
    });
    const repeat = await new Wallet(slowClient, callerKey).rotateKey(thirdKey, {
      expectedRecoveryKey,
    });
    assert.equal((await firstCall)?.status, "completed");
    assert.equal(formatResult(repeat), "completed repeat");
  });
}

test("an addViewKey that is still retrying does not undo a later revocation", async () => {
  const { wallet, key } = await createFundedWallet(3);
  const viewKey = createKeyForWallet(wallet.address, "view");
  let revocation: Promise<unknown> | undefined;
  const slowClient = cluster.createClient({
    async fetch(url, init) {
      if (`${init?.body}`.includes("add_view_key")) revocation ??= wallet.revokeViewKey(viewKey);
      await revocation;
      return fetch(url, init);
    },
  });
  await assert.rejects(new Wallet(slowClient, key).addViewKey(viewKey), ConflictError);
  assert.deepEqual((await wallet.getHistory()).keys.viewKeys, []);
});

test("a revocation that is still retrying does not undo a later addViewKey", async () => {
  const { wallet, key } = await createFundedWallet(3);
  const viewKey = createKeyForWallet(wallet.address, "view");
  await wallet.addViewKey(viewKey);
  let addition: Promise<unknown> | undefined;
  const slowClient = cluster.createClient({
    async fetch(url, init) {
      if (`${init?.body}`.includes("remove_view_key")) addition ??= wallet.addViewKey(viewKey);
      await addition;
      return fetch(url, init);
    },
  });
  await assert.rejects(new Wallet(slowClient, key).revokeViewKey(viewKey), ConflictError);
  assert.deepEqual((await wallet.getHistory()).keys.viewKeys, [getKeyInfo(viewKey).publicKey]);
});

for (const isReplaced of [false, true]) {
  test(`a recovery does not sign a key that was installed after its history scan, with isReplaced=${isReplaced}`, async () => {
    const { wallet } = await createFundedWallet(4);
    const recoveryKey = await addRecoveryKey(wallet);
    const recovery = new Wallet(client, recoveryKey);
    const key = createKeyForWallet(wallet.address, "signing");
    const keys = isReplaced ? [key, createKeyForWallet(wallet.address, "signing")] : [key];
    const slowRecovery = new Wallet(client, recoveryKey);
    slowRecovery.readStatement = async function* (options) {
      yield* recovery.readStatement(options);
      for (const nextKey of keys.splice(0)) await recovery.rotateKey(nextKey);
    };
    const repeat = slowRecovery.rotateKey(key);
    if (isReplaced) await assert.rejects(repeat, ConflictError);
    else assert.equal(formatResult(await repeat), "completed repeat");
    const { entries } = await recovery.getHistory();
    assert.equal(
      entries.filter(({ type }) => type === "signing_key_set").length,
      isReplaced ? 2 : 1,
    );
  });
}

test("a raw account key must be that of an account with a balance", async () => {
  const { wallet } = await createFundedWallet(3);
  const { publicKey } = getKeyInfo(createKeyForWallet(wallet.address, "view"));
  const withdrawal = { amount: 5n, rawAccountKey: publicKey };
  await assert.rejects(wallet.withdrawFunds(withdrawal), /has no balance/);
  await assert.rejects(wallet.prepareWithdrawal(withdrawal), /has no balance/);
  assert.equal(await wallet.getBalance(), 1000n);
  await wallet.withdrawFunds({ amount: 5n, account: formatAccountAddress(publicKey) });
  assert.equal((await wallet.withdrawFunds(withdrawal)).status, "completed");
});

test("a refund without an amount completes although the history takes longer than its timeout", async () => {
  const [{ wallet: customer }, { wallet: shop }] = await Promise.all([
    createFundedWallet(0),
    createFundedWallet(1),
  ]);
  const { id } = await customer.sendPayment({ to: shop.address, amount: 900n });
  const timeoutMs = 15_000;
  const readStatement = shop.readStatement.bind(shop);
  shop.readStatement = async function* (options) {
    await new Promise((resolve) => setTimeout(resolve, timeoutMs));
    yield* readStatement(options);
  };
  const result = await shop.refundPayment({ payment: id, payer: customer.address }, { timeoutMs });
  assert.equal(result.status, "completed");
});

test("an id without a payer names a credit only if that predates format 3", async () => {
  const [{ wallet: customer }, { wallet: shop }] = await Promise.all([
    createFundedWallet(0, 901n),
    createFundedWallet(1),
  ]);
  const { id } = await customer.sendPayment({ to: shop.address, amount: 900n });
  assert.deepEqual(await shop.getStatus(id), { id, status: "unknown" });
  await assert.rejects(shop.refundPayment({ payment: id }), { code: "not_found" });
  // This cluster has no older entry, so the test gives its entries a salt of format 2.
  const readStatement = shop.readStatement.bind(shop);
  shop.readStatement = async function* (options) {
    for await (const entry of readStatement(options)) yield { ...entry, salt: RESERVED_ID };
  };
  assert.equal((await shop.getStatus(id)).status, "completed");
  assert.equal(formatResult(await shop.refundPayment({ payment: id })), "completed");
  const repeat = await shop.refundPayment({ payment: id, payer: customer.address });
  assert.equal(formatResult(repeat), "completed repeat");
  assert.equal(await customer.getBalance(), 900n);
});

test("a rotation with isNewKey completes although the wallet's first entry is unavailable", async () => {
  const { wallet, key } = await createFundedWallet(3);
  const gapClient = cluster.createClient({
    fetch: (url, init) =>
      /"after":"0","limit":[1-9]/.test(`${init?.body}`)
        ? Promise.reject(new TypeError("history gap"))
        : fetch(url, init),
  });
  const owner = new Wallet(gapClient, key);
  await assert.rejects(owner.getHistory({ after: 0n, timeoutMs: 1000 }));
  const nextKey = createKeyForWallet(wallet.address, "signing");
  assert.equal((await owner.rotateKey(nextKey, { isNewKey: true })).status, "completed");
  assert.equal(await new Wallet(client, nextKey).getBalance(), 1000n);
});

test("a UUID gets the outcome of the gateway's request with that Idempotency-Key", async () => {
  const { wallet } = await createFundedWallet(0);
  const payee = await cluster.createWallet(client, 1);
  const grantId = createRequestId();
  await wallet.createGrant({ id: grantId, key: payee.wallet.publicKey, limit: 100n });
  const grantee = new Grantee(client, payee.key, { payer: wallet.address, grantId });
  const payment = { to: payee.wallet.address, amount: 5n };
  for (const payer of [wallet, grantee]) {
    for (const key of [randomUUID(), randomUUID().toUpperCase()]) {
      const first = await payer.sendPayment({ ...payment, id: computeGatewayId(key) });
      const repeat = await payer.sendPayment({ ...payment, id: key });
      for (const { id, status } of [repeat, await payer.getStatus(key)])
        assert.deepEqual([id, status], [first.id, "completed"]);
      await assert.rejects(
        payer.sendPayment({ ...payment, amount: 6n, id: key }),
        (error) => error instanceof ConflictError && error.message.includes(`id=${first.id}`),
      );
    }
  }
  // The gateway's request commits between the lookup and the submission.
  const id = randomUUID();
  const onSigned = () => wallet.sendPayment({ ...payment, id: computeGatewayId(id) });
  const result = await wallet.sendPayment({ ...payment, id }, { onSigned });
  assert.deepEqual([result.id, result.status], [computeGatewayId(id), "completed"]);
  assert.equal(await payee.wallet.getBalance(), 25n);
});

test("a split conflicts with the gateway's split that has its id as the Idempotency-Key", async () => {
  const { wallet } = await createFundedWallet(0);
  const payee = await cluster.createWallet(client, 1);
  const row = { to: payee.wallet.address, amount: 5n };
  for (const id of [randomUUID(), createRequestId()]) {
    await wallet.sendPayment({ ...row, id: computeSplitRowId(computeGatewayId(id), 0) });
    await assert.rejects(wallet.sendSplit({ id, rows: [row] }), ConflictError);
  }
  assert.equal(await payee.wallet.getBalance(), 10n);
});

test("an unknown charge has the caller's UUID, which finds the gateway's request", async () => {
  const { wallet } = await createFundedWallet(0);
  const payee = await cluster.createWallet(client, 1);
  const { id: grantId } = await wallet.createGrant({ key: payee.wallet.publicKey, limit: 100n });
  const grantee = new Grantee(client, payee.key, { payer: wallet.address, grantId });
  const payment = { id: randomUUID(), to: payee.wallet.address, amount: 5n };
  await grantee.sendPayment({ ...payment, id: computeGatewayId(payment.id) });
  for (const { id, status } of [
    await grantee.sendPayment(payment, { timeoutMs: 1 }),
    await grantee.getStatus(payment.id, { timeoutMs: 1 }),
  ]) {
    assert.equal(status, "unknown");
    assert.equal((await grantee.sendPayment({ ...payment, id })).status, "completed");
  }
  assert.equal(await payee.wallet.getBalance(), 5n);
});

test("the revocation of a UUID ends the grant that a gateway has created with that key", async () => {
  const { wallet } = await createFundedWallet(0);
  const payee = await cluster.createWallet(client, 1);
  const key = randomUUID();
  const grantId = computeGatewayId(key);
  await wallet.createGrant({ id: grantId, key: payee.wallet.publicKey, limit: 100n });
  assert.equal((await wallet.revokeGrant({ grantId: key })).status, "completed");
  const grantee = new Grantee(client, payee.key, { payer: wallet.address, grantId });
  assert.equal(await grantee.getGrant(), undefined);
});
