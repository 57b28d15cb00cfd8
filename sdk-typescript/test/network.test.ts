// The tests share one cluster and run in order; the last one kills an operator.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Readable } from "node:stream";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { hashRecord } from "../src/hashing.js";
import {
  ConflictError,
  createKey,
  createKeyForWallet,
  createRequestId,
  type EpochRecord,
  FormatError,
  formatAccountAddress,
  formatKeyFile,
  getKeyAddress,
  getKeyInfo,
  NetworkClient,
  parseJson,
  parseKeyFile,
  parsePaymentUri,
  type Request,
  type RequestResult,
  Wallet,
  type WalletKey,
  WalletReader,
} from "../src/index.js";
import { writeKeyFile } from "../src/node.js";
import { RequestSigner } from "../src/request-signer.js";
import { signHash } from "../src/signatures.js";
import { Cluster, runProgram, runTarnwell, waitUntil } from "./cluster.js";

const cluster = new Cluster();
const payerKey = createKey(0);
let client: NetworkClient;
let payer: Wallet;
let shop: Wallet;

function signRequest(key: WalletKey, request: Request) {
  return {
    request,
    signature: signHash(key.seed, client.network.networkId, hashRecord("Request", request)),
  };
}

function formatResult(result: RequestResult): string {
  return "reason" in result ? `${result.status} ${result.reason}` : result.status;
}

function createProblemResponse(code: string): Response {
  return Response.json({ type: `urn:tarnwell:problem:${code}`, code, detail: "" }, { status: 400 });
}

/** Returns the payer's wallet on a client whose exchanges with ledger 0's operator go to `respond`. */
async function interceptOperator(
  respond: (sendRequest: () => Promise<Response>) => Promise<Response>,
): Promise<Wallet> {
  const operatorUrl = (await cluster.getOperator(0)).apiUrl;
  const interceptedClient = new NetworkClient(client.network, {
    fetch: (url, init) =>
      url === `${operatorUrl}/v1/batch` ? respond(() => fetch(url, init)) : fetch(url, init),
  });
  return new Wallet(interceptedClient, payerKey);
}

before(async () => {
  await cluster.startCluster();
  client = NetworkClient.parseNetworkFile(cluster.readNetworkFile());
  const shopKeyFile = join(cluster.directory, "shop.json");
  const created = await runTarnwell(
    "wallet",
    "create",
    "--network",
    cluster.networkFile,
    "--key",
    shopKeyFile,
    "--ledger=1",
  );
  shop = new Wallet(client, parseKeyFile(readFileSync(shopKeyFile, "utf8")));
  assert.equal(shop.address, created.address);
  payer = new Wallet(client, payerKey);
  await Promise.all([payer.openWallet(), shop.openWallet()]);
  await cluster.fundWallet(payer.address, 100_000n);
});

after(() => cluster.deleteCluster());

test("the examples run on the packed SDK, and the command line accepts their receipt", async () => {
  const sdkDirectory = fileURLToPath(new URL("..", import.meta.url));
  const projectDirectory = join(cluster.directory, "project");
  const packageDirectory = join(projectDirectory, "node_modules/@tarnwell/sdk");
  mkdirSync(packageDirectory, { recursive: true });
  const { stdout } = await runProgram(
    "npm",
    ["pack", "--silent", "--pack-destination", projectDirectory],
    { cwd: sdkDirectory },
  );
  await runProgram("tar", [
    "xzf",
    join(projectDirectory, stdout.trim()),
    "--strip-components=1",
    "-C",
    packageDirectory,
  ]);
  for (const scope of ["@noble", "@scure", "ipaddr.js", "uuid", "qr"]) {
    symlinkSync(
      join(sdkDirectory, "../node_modules", scope),
      join(projectDirectory, "node_modules", scope),
    );
  }
  cpSync(join(sdkDirectory, "examples"), projectDirectory, { recursive: true });
  writeFileSync(join(projectDirectory, "key.json"), formatKeyFile(payerKey), { mode: 0o600 });

  const viewKey = createKeyForWallet(shop.address, "view");
  await writeKeyFile(join(projectDirectory, "view.json"), viewKey, null);
  await shop.addViewKey(viewKey);
  const { sequence } = await shop.getHistory();
  const options = { cwd: projectDirectory };
  const merchant = spawn(
    process.execPath,
    ["accept-payments.mjs", cluster.networkFile, "view.json", `${sequence}`],
    options,
  );
  try {
    const output = once(merchant.stdout, "data", { signal: AbortSignal.timeout(60_000) });
    await runProgram(
      process.execPath,
      ["pay.mjs", cluster.networkFile, "key.json", shop.address, "250", "receipt.json"],
      options,
    );
    assert.equal(String(await output), `cursor=${sequence + 1n} amount=250\n`);
  } finally {
    merchant.kill();
  }
  const checkout = runProgram(
    process.execPath,
    ["checkout.mjs", cluster.networkFile, "view.json", "30"],
    { ...options, timeout: 60_000 },
  );
  const [uri] = await once(checkout.child.stdout as Readable, "data");
  await payer.payRequest(parsePaymentUri(uri));
  assert.equal((await checkout).stdout, `${uri}paid by ${payer.address}\n`);
  const receiptFile = join(projectDirectory, "receipt.json");
  await runTarnwell("receipt", "verify", "--network", cluster.networkFile, receiptFile);
  const { sender, recipient, amount } = await client.verifyReceipt(
    parseJson("Receipt", readFileSync(receiptFile, "utf8")),
  );
  assert.deepEqual([sender, recipient, amount], [payer.address, shop.address, 250n]);
  const { balance } = await runTarnwell(
    "wallet",
    "balance",
    "--network",
    cluster.networkFile,
    "--key",
    join(projectDirectory, "key.json"),
  );
  assert.equal(BigInt(balance), await payer.getBalance());
});

test("a repeated request applies once, and other content under its id is a conflict", async () => {
  const balance = await shop.getBalance();
  const signed = await payer.preparePayment({ to: shop.address, amount: 7n, memo: "\ufeffcafé" });
  const results = await Promise.all([payer.sendRequest(signed), payer.sendRequest(signed)]);
  results.push(await payer.getStatus(signed.request.id));
  assert.deepEqual(
    results.map(({ status }) => status),
    ["completed", "completed", "completed"],
  );
  assert.equal(await shop.getBalance(), balance + 7n);
  await assert.rejects(
    payer.sendRequest(signRequest(payerKey, { ...signed.request, action: { kind: "open" } })),
    ConflictError,
  );
});

test("concurrent and later calls with one id make one payment, which the payee finds", async () => {
  const balance = await shop.getBalance();
  const payment = { id: createRequestId(), to: shop.address, amount: 11n, memo: "order 1" };
  const otherProcess = new Wallet(cluster.createClient(), payerKey);
  const results = await Promise.all([
    payer.sendPayment(payment),
    otherProcess.sendPayment(payment),
  ]);
  const repeat = await payer.sendPayment(payment);
  for (const { id, status } of [...results, repeat])
    assert.deepEqual([id, status], [payment.id, "completed"]);
  assert.equal(repeat.isRepeat, true);
  assert.equal(await shop.getBalance(), balance + 11n);
  await assert.rejects(payer.sendPayment({ ...payment, amount: 12n }), ConflictError);
  await assert.rejects(payer.preparePayment(payment), /property=id/);
  await assert.rejects(payer.sendPayment({ ...payment, max_fee: 0n } as never), /property=max_fee/);
  assert.match((await payer.sendPayment({ to: shop.address, amount: 1n })).id, /^.{14}7/);

  // Anyone can send a credit with any id, so only the payer's address finds it.
  assert.equal((await shop.getStatus(payment.id)).status, "unknown");
  assert.equal((await shop.getIncomingStatus(payment.id, shop.address)).status, "unknown");
  const received = await shop.getIncomingStatus(payment.id, payer.address);
  assert.ok(received.status === "completed" && received.isIncoming && received.receipt);
  const { sender, amount, memo, time } = await client.verifyReceipt(received.receipt);
  assert.deepEqual([sender, amount, memo], [payer.address, 11n, "order 1"]);
  assert.ok(Math.abs(Date.now() - Number(time)) < 120_000);
  for (const { result } of [received.receipt.debit, received.receipt.credit])
    assert.equal(result.kind, "redacted_entry");
});

test("a lookup finds a payment that only the leader knows to be committed", async () => {
  const { id } = await payer.sendPayment({ to: payer.address, amount: 1n });
  const { chainHeight } = await payer.getHistory();
  const laggingClient = cluster.createClient();
  laggingClient.dispatcher.pollMembers = (specification) => {
    assert.ok("onStatement" in specification);
    const { onStatement } = specification;
    const epoch = { epoch: 1, members: [{}] } as EpochRecord;
    onStatement({ kind: "absence", wallet: payer.address, ids: [id], chainHeight }, 1, epoch);
    return new Promise(() => {});
  };
  assert.equal((await new Wallet(laggingClient, payerKey).getStatus(id)).status, "completed");
});

test("an id is not signed again while only a minority says that it is unused", async () => {
  const { operators } = await client.chain.fetchRoute(0);
  const reachableUrls = operators.slice(0, 2).map(({ apiUrl }) => `${apiUrl}/v1/batch`);
  const partitionedClient = cluster.createClient({
    fetch: (url, init) =>
      `${url}`.endsWith("/v1/batch") && !reachableUrls.includes(`${url}`)
        ? Promise.resolve(createProblemResponse("not_found"))
        : fetch(url, init),
  });
  const result = await new Wallet(partitionedClient, payerKey).sendPayment(
    { id: createRequestId(), to: shop.address, amount: 1n },
    { timeoutMs: 1500, onSigned: () => assert.fail("the id was signed") },
  );
  assert.equal(result.status, "unknown");
});

test("rejected, refunded, expired and local payments have the right status and balance", async () => {
  const balance = await payer.getBalance();
  const absentKey = createKey(2);
  const absentWallet = getKeyAddress(absentKey);
  assert.equal(
    formatResult(await payer.sendPayment({ to: shop.address, amount: 2n ** 62n })),
    "rejected insufficient_funds",
  );
  assert.equal(
    formatResult(await payer.sendPayment({ to: absentWallet, amount: 5n })),
    "refunded unknown_recipient",
  );
  const { request } = await payer.preparePayment({ to: shop.address, amount: 5n });
  assert.equal((await payer.getStatus(request.id)).status, "unknown");
  assert.equal(
    (await payer.sendRequest(signRequest(payerKey, { ...request, expiry: 1n }))).status,
    "expired",
  );
  // The status is final, also for a process that has only the id.
  const repeat = { id: request.id, to: shop.address, amount: 5n };
  const otherProcess = new Wallet(cluster.createClient(), payerKey);
  assert.equal((await otherProcess.sendPayment(repeat)).status, "expired");
  assert.equal((await otherProcess.getStatus(request.id)).status, "expired");
  assert.equal(await payer.getBalance(), balance);
  assert.equal((await payer.sendPayment({ to: payer.address, amount: 5n })).status, "completed");
  await assert.rejects(new WalletReader(client, absentKey).getBalance(), { code: "not_found" });
  await assert.rejects(payer.sendPayment({ to: shop.address, amount: 0n }), /amount=0/);
  await assert.rejects(
    payer.sendPayment({ to: shop.address, amount: 1n, memo: "é".repeat(65) }),
    /130 bytes/,
  );
});

test("the members answer when the operator's answers are false, replayed or missing", async () => {
  let firstAnswer: string | undefined;
  const faults: Parameters<typeof interceptOperator>[0][] = [
    async (sendRequest) =>
      new Response((await (await sendRequest()).text()).replace(/"(balance|amount)":"/g, "$&1")),
    async (sendRequest) => {
      firstAnswer ??= await (await sendRequest()).text();
      return new Response(firstAnswer);
    },
    async () => createProblemResponse("not_found"),
    async () => createProblemResponse("unauthorized"),
    () => new Promise(() => {}),
  ];
  for (const fault of faults) {
    const wallet = await interceptOperator(fault);
    const balance = await wallet.getBalance();
    assert.equal((await wallet.sendPayment({ to: shop.address, amount: 3n })).status, "completed");
    assert.equal(await wallet.getBalance(), await payer.getBalance());
    assert.ok((await payer.getBalance()) <= balance - 3n);
  }
});

test("an expiry is proven while the leader and the members' escalation slots are overloaded", async () => {
  const { request } = await payer.preparePayment({ to: shop.address, amount: 5n });
  const leaderUrl = `${(await cluster.getOperator(0)).apiUrl}/v1/batch`;
  // The SDK cancels an id only after proving its expiry, so the overload lasts until that proof.
  let isCancelSent = false;
  const floodedClient = cluster.createClient({
    async fetch(url, init) {
      const call = `${url}`.endsWith("/v1/batch") && JSON.parse(`${init?.body}`).calls[0].call;
      isCancelSent ||= call?.request?.request.action.kind === "cancel";
      const isAnsweredLocally =
        !call || call.kind === "get_absence" || (call.kind === "read" && !call.nonce);
      return isCancelSent || (url !== leaderUrl && isAnsweredLocally)
        ? fetch(url, init)
        : Response.json({ index: 0, answer: { kind: "problem", code: "overloaded", detail: "" } });
    },
  });
  const signed = signRequest(payerKey, { ...request, expiry: 1n });
  assert.equal((await new Wallet(floodedClient, payerKey).sendRequest(signed)).status, "expired");
  assert.ok(isCancelSent);
});

test("9,000 expired requests are resolved without reading the history", async () => {
  const { wallet, key } = await cluster.createWallet(client, 3, 10n);
  const signer = new RequestSigner(key.seed, client.network.networkId);
  const { request } = await wallet.preparePayment({ to: shop.address, amount: 5n });
  const outbox = await Promise.all(
    Array.from({ length: 9000 }, () =>
      signer.signRequest({ ...request, id: createRequestId(), expiry: 1n }),
    ),
  );
  let readCount = 0;
  const countingClient = cluster.createClient({
    fetch: (url, init) => {
      readCount += Number(`${init?.body}`.includes('"kind":"read"'));
      return fetch(url, init);
    },
  });
  const resumed = new Wallet(countingClient, key);
  const results = await Promise.all(
    outbox.map((signed) => resumed.sendRequest(signed, { timeoutMs: 180_000 })),
  );
  assert.deepEqual([...new Set(results.map(({ status }) => status))], ["expired"]);
  assert.equal(readCount, 0);
});

test("a rationed wallet opens with an id that carries work", async () => {
  const key = createKey(0);
  const wallet = getKeyInfo(key).publicKey;
  const floodedClient = cluster.createClient({
    async fetch(url, init) {
      const id = /"kind":"submit".*?"id":"([^"]+)"/.exec(`${init?.body}`)?.[1];
      const lacksWork = id && !hashRecord("RequestKey", { wallet, id }).startsWith("0000");
      return lacksWork ? createProblemResponse("rationed") : fetch(url, init);
    },
  });
  await new Wallet(floodedClient, key).openWallet();
  assert.equal(await new Wallet(client, key).getBalance(), 0n);
});

test("a timeout gives the status unknown, and the same bytes complete later", async () => {
  const signed = await payer.preparePayment({ to: shop.address, amount: 9n });
  const offlineClient = new NetworkClient(client.network, {
    fetch: () => Promise.reject(new Error("offline")),
  });
  const result = await new Wallet(offlineClient, payerKey).sendRequest(signed, { timeoutMs: 100 });
  assert.ok(result.status === "unknown" && result.request);
  assert.equal((await payer.sendRequest(result.request)).status, "completed");
});

test("a withdrawal to a raw key repeats a failed query of its account", async () => {
  const { wallet: owner } = await cluster.createWallet(client, 0, 10n);
  await owner.withdrawFunds({ amount: 5n });
  const { key } = await cluster.createWallet(client, 0, 10n);
  let queryCount = 0;
  const unreliableClient = cluster.createClient({
    fetch: (url, init) =>
      `${url}`.includes("/v1/accounts/") && ++queryCount < 3
        ? Promise.reject(new TypeError("fetch failed"))
        : fetch(url, init),
  });
  const result = await new Wallet(unreliableClient, key).withdrawFunds({
    amount: 5n,
    rawAccountKey: owner.publicKey,
  });
  assert.deepEqual([result.status, queryCount], ["completed", 3]);
});

test("a withdrawal is unknown until the chain pays it, and is paid once", async () => {
  const balance = await payer.getBalance();
  const getAccountBalance = async (key: string) => (await client.chain.fetchAccount(key)).balance;
  const withdrawal = { amount: 40n, account: formatAccountAddress(shop.publicKey) };
  const signed = await payer.prepareWithdrawal(withdrawal);
  cluster.signalChain("SIGSTOP");
  try {
    assert.equal((await payer.sendRequest(signed, { timeoutMs: 2000 })).status, "unknown");
    assert.equal(await payer.getBalance(), balance - 40n);
    assert.equal((await payer.getStatus(signed.request.id, { timeoutMs: 1000 })).status, "unknown");
  } finally {
    cluster.signalChain("SIGCONT");
  }
  assert.equal(
    (await payer.withdrawFunds({ ...withdrawal, id: signed.request.id })).status,
    "completed",
  );
  assert.equal((await payer.getStatus(signed.request.id)).status, "completed");
  assert.equal((await payer.sendRequest(signed)).status, "completed");
  assert.equal((await payer.withdrawFunds({ amount: 2n })).status, "completed");
  assert.equal(await getAccountBalance(shop.publicKey), 40n);
  assert.equal(await getAccountBalance(payer.publicKey), 2n);
  const { entries } = await payer.getHistory({ limit: 2 });
  const fees = entries.reduce((sum, { fee }) => sum + fee, 0n);
  assert.equal(await payer.getBalance(), balance - 42n - fees);
  assert.equal(
    formatResult(await payer.withdrawFunds({ amount: balance })),
    "rejected insufficient_funds",
  );
});

test("a destination without a checksum or a usable key is refused", async () => {
  const accountAddress = formatAccountAddress(shop.publicKey);
  const mistypedAddress = accountAddress.slice(0, -1) + (accountAddress.endsWith("q") ? "p" : "q");
  const [zeroKey, offCurveKey] = ["00".repeat(32), `02${"00".repeat(31)}`];
  for (const destination of [
    { account: shop.address },
    { account: shop.publicKey },
    { account: mistypedAddress },
    { account: formatAccountAddress(zeroKey) },
    { rawAccountKey: zeroKey },
    { rawAccountKey: offCurveKey },
  ]) {
    await assert.rejects(payer.withdrawFunds({ amount: 1n, ...destination }), FormatError);
  }
});

test("a network file with another chain key is refused", async () => {
  const otherClient = new NetworkClient({ ...client.network, chainKey: payer.publicKey });
  await assert.rejects(
    new WalletReader(otherClient, payerKey).getBalance(),
    /not signed by chain_key/,
  );
});

test("a client that has lost the chain follows a change of epoch through the nodes' blocks", async () => {
  let isChainReachable = true;
  const isolatedClient = cluster.createClient({
    fetch: (url, init) =>
      isChainReachable || !`${url}`.startsWith(`${client.network.chainUrl}/`)
        ? fetch(url, init)
        : Promise.reject(new Error("unreachable")),
  });
  const { wallet } = await cluster.createWallet(isolatedClient, 5, 10n);
  isChainReachable = false;
  await runTarnwell(
    "operator",
    "resign",
    "--dir",
    join(cluster.directory, "operators/5"),
    "--ledger=5",
  );
  await waitUntil(async () => (await cluster.getOperator(5)).id !== 5);
  const result = await wallet.sendPayment({ to: wallet.address, amount: 1n });
  assert.ok(result.status === "completed");
  assert.ok((result.receipt?.debit.header.certificate.header.epoch ?? 0) > 1);
});

test("payments and the event stream continue when the operator is killed", async () => {
  const { sequence, balance } = await shop.getHistory();
  const stream = shop.followHistory({ after: sequence, signal: AbortSignal.timeout(120_000) });
  const first = await payer.sendPayment({ to: shop.address, amount: 1n });
  assert.equal((await stream.next()).value.id, first.id);
  const nextEntry = stream.next();

  await cluster.killOperator(shop.ledger);
  const [incoming, outgoing] = await Promise.all([
    payer.sendPayment({ to: shop.address, amount: 100n }),
    shop.sendPayment({ to: payer.address, amount: 20n }),
  ]);
  assert.deepEqual([incoming.status, outgoing.status], ["completed", "completed"]);

  const entries = [(await nextEntry).value, (await stream.next()).value];
  assert.deepEqual(entries.map(({ id }) => id).sort(), [incoming.id, outgoing.id].sort());
  assert.equal(await shop.getBalance(), balance + 81n - entries[0].fee - entries[1].fee);
  const resumedStream = shop.followHistory({ after: entries[0].sequence });
  assert.deepEqual((await resumedStream.next()).value, entries[1]);
  assert.ok(first.status === "completed" && first.receipt);
  assert.equal((await client.verifyReceipt(first.receipt)).amount, 1n);
});
