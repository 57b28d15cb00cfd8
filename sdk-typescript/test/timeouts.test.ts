// What calls return on a real cluster after a timeout, or while a server gives no valid answer.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  type CallOptions,
  createKey,
  createKeyForWallet,
  getKeyInfo,
  NetworkClient,
  Wallet,
} from "../src/index.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster();
let client: NetworkClient;

before(async () => {
  await cluster.startCluster();
  client = cluster.createClient();
});

after(() => cluster.deleteCluster());

/** Its lookups of credits on other ledgers fail at once, as they otherwise do at the timeout. */
function createClientWithoutCredits(): NetworkClient {
  const limitedClient = cluster.createClient();
  const { dispatcher } = limitedClient;
  const sendCall = dispatcher.sendUntilVerified.bind(dispatcher);
  dispatcher.sendUntilVerified = (specification, signal) =>
    specification.call.kind === "get_credit"
      ? Promise.reject(new Error("the recipient's ledger is unreachable"))
      : sendCall(specification, signal);
  return limitedClient;
}

async function createPaidWallets() {
  const [payer, payee] = await Promise.all([
    cluster.createWallet(client, 0, 10_000n),
    cluster.createWallet(client, 1),
  ]);
  const result = await payer.wallet.sendPayment({ to: payee.wallet.address, amount: 900n });
  assert.ok(result.status === "completed" && result.receipt);
  return { payer, payee, receipt: result.receipt };
}

test("listRefunds counts the refunds that follow an unconfirmed one", async () => {
  const { wallet, key } = (await createPaidWallets()).payee;
  const credit = (await wallet.getHistory()).entries.at(-1);
  assert.ok(credit);
  for (const refundId of ["a", "b", "c"])
    await wallet.refundPayment({ payment: credit, amount: 100n, refundId });
  const list = await new Wallet(createClientWithoutCredits(), key).listRefunds(credit);
  assert.equal(list.refundedAmount, 300n);
  assert.deepEqual(
    list.refunds.map(({ result }) => result.status),
    ["unknown", "unknown", "unknown"],
  );
});

test("a repeat of setRecoveryKey completes only if its key is the recovery key", async () => {
  const { wallet } = await cluster.createWallet(client, 0);
  const createRecoveryKey = () => createKeyForWallet(wallet.address, "recovery");
  const [firstKey, secondKey] = [createRecoveryKey(), createRecoveryKey()];
  const recoveryWallet = new Wallet(client, firstKey);
  for (const [caller, key] of [
    [wallet, firstKey],
    [recoveryWallet, secondKey],
  ] as const) {
    for (const expectedIsRepeat of [undefined, true]) {
      const { status, isRepeat } = await caller.setRecoveryKey(key);
      assert.deepEqual([status, isRepeat], ["completed", expectedIsRepeat]);
    }
  }
  assert.equal((await wallet.setRecoveryKey(firstKey)).status, "rejected");
  await assert.rejects(recoveryWallet.setRecoveryKey(createRecoveryKey()), {
    code: "unauthorized",
  });
});

test("a review shows the similar payment of an unpaid row beside an unknown one", async () => {
  const { payer, payee } = await createPaidWallets();
  const rows = [500n, 900n].map((amount) => ({ to: payee.wallet.address, amount }));
  await payer.wallet.sendBatch({ id: "payroll", rows: rows.slice(0, 1) });
  const wallet = new Wallet(createClientWithoutCredits(), payer.key);
  const review = await wallet.reviewBatch({ id: "payroll", rows });
  assert.deepEqual(
    review.rows.map(({ status, similarPayment }) => [status, similarPayment?.needsConfirmation]),
    [
      ["unknown", undefined],
      ["unpaid", true],
    ],
  );
  await assert.rejects(wallet.sendBatch({ id: "payroll", rows }), /rowIndex=1.*outside this batch/);
});

test("a review shows the similar payment of an unknown row if no row is unpaid", async () => {
  const { payer, payee } = await createPaidWallets();
  const batch = { id: "payroll", rows: [{ to: payee.wallet.address, amount: 900n }] };
  await payer.wallet.sendBatch({ ...batch, allowsSimilarRows: true });
  const wallet = new Wallet(createClientWithoutCredits(), payer.key);
  const [row] = (await wallet.reviewBatch(batch)).rows;
  assert.deepEqual([row?.status, row?.similarPayment?.needsConfirmation], ["unknown", true]);
});

test("verifyReceipt reports an invalid answer of the chain as unavailable", async () => {
  const { receipt } = await createPaidWallets();
  const chainKey = getKeyInfo(createKey(0)).publicKey;
  for (const verifier of [
    cluster.createClient({ fetch: async () => new Response("<html>Maintenance</html>") }),
    cluster.createClient({ fetch: async () => Response.json({ message: "" }) }),
    new NetworkClient({ ...client.network, chainKey }),
  ])
    await assert.rejects(verifier.verifyReceipt(receipt), { code: "unavailable" });
});

test("calls that query the chain retry a failed query until their timeout", async () => {
  const { receipt, payer } = await createPaidWallets();
  const calls: ((caller: NetworkClient, options: CallOptions) => Promise<unknown>)[] = [
    (caller, options) => caller.verifyReceipt(receipt, options),
    (caller, options) => caller.listLedgers(options),
    (caller, options) => caller.chain.fetchAccount(payer.wallet.publicKey, options),
  ];
  const cause = new TypeError("fetch failed");
  const createFailingClient = (failureCount: number) => {
    let queryCount = 0;
    return cluster.createClient({
      fetch: (url, init) =>
        queryCount++ < failureCount ? Promise.reject(cause) : fetch(url, init),
    });
  };
  for (const call of calls) {
    await call(createFailingClient(1), {});
    await assert.rejects(call(createFailingClient(Number.POSITIVE_INFINITY), { timeoutMs: 200 }), {
      name: "TimeoutError",
      cause,
    });
    const controller = new AbortController();
    const abortedCall = call(client, { signal: controller.signal });
    controller.abort();
    await assert.rejects(abortedCall, { name: "AbortError" });
  }
});

test("an error response that is not a problem document is retried", async () => {
  const { receipt } = await createPaidWallets();
  const bodies = ['{"message":""}', '{"code":503}', '{"delay":0.5}', "{", Uint8Array.of(0xe9)];
  for (const body of [...bodies, '{"code":"not_found"}']) {
    const createFailingClient = (failureCount: number) => {
      let queryCount = 0;
      return cluster.createClient({
        fetch: async (url, init) =>
          queryCount++ < failureCount ? new Response(body, { status: 502 }) : fetch(url, init),
      });
    };
    await createFailingClient(1).listLedgers();
    await createFailingClient(1).verifyReceipt(receipt);
    await assert.rejects(
      createFailingClient(Number.POSITIVE_INFINITY).verifyReceipt(receipt, { timeoutMs: 200 }),
      { name: "TimeoutError" },
    );
  }
});
