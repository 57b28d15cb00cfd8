// Grants, holds, splits and the feed on one real cluster. The last test kills an operator.
import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  type Answer,
  ConflictError,
  createGrantKey,
  createKey,
  createKeyForWallet,
  createRequestId,
  type FeedEvent,
  FeedReader,
  FormatError,
  formatJson,
  Grantee,
  getKeyAddress,
  getKeyInfo,
  InsufficientFundsError,
  InvalidRowError,
  type NetworkClient,
  parseJson,
  type RequestResult,
  TimeoutError,
  VerificationError,
  Wallet,
  WalletReader,
} from "../src/index.js";
import { readKeyFile, writeKeyFile } from "../src/node.js";
import { Cluster, runTarnwell, waitUntil } from "./cluster.js";
import { expectFailure } from "./expected-failure.js";

const cluster = new Cluster();
let client: NetworkClient;
let treasury: Wallet;
let fee: bigint;

async function createFundedWallet(ledger: number, amount = 0n) {
  const created = await cluster.createWallet(client, ledger);
  if (amount > 0n) await treasury.sendPayment({ to: created.wallet.address, amount });
  return created;
}

async function getSummary(pending: Promise<RequestResult> | RequestResult): Promise<string> {
  const result = await pending;
  const reason = "reason" in result ? ` ${result.reason}` : "";
  return `${result.status}${reason}${result.isRepeat ? " repeat" : ""}`;
}

test("a creation that has not applied cannot follow the revocation of its grant", async () => {
  const { wallet } = await createFundedWallet(0, 100n);
  const id = createRequestId();
  assert.equal(await getSummary(wallet.revokeGrant({ grantId: id })), "rejected no_grant");
  const creation = wallet.createGrant({ id, key: treasury.publicKey, limit: 10n });
  assert.equal(await getSummary(creation), "expired repeat");
});

/** Returns a client to which every node sends its answers as modifyAnswer leaves them. */
function createTamperedClient(modifyAnswer: (answer: Answer) => void): NetworkClient {
  return cluster.createClient({
    async fetch(url, init) {
      const response = await fetch(url, init);
      if (!`${url}`.endsWith("/v1/batch") || !response.ok) return response;
      const lines = (await response.text()).split("\n").filter(Boolean);
      const modifiedLines = lines.map((line) => {
        const item = parseJson("Batch.Item", line);
        modifyAnswer(item.answer);
        return `${formatJson("Batch.Item", item)}\n`;
      });
      return new Response(modifiedLines.join(""), { headers: response.headers });
    },
  });
}

/** Requires that the call keeps refusing the answers, for the reason in `pattern`. */
function assertUnverified(call: Promise<unknown>, pattern: RegExp): Promise<void> {
  return assert.rejects(call, (error: Error) => {
    assert.ok(error instanceof TimeoutError && error.cause instanceof VerificationError, error);
    assert.match(error.cause.message, pattern);
    return true;
  });
}

async function listEvents(events: AsyncIterable<FeedEvent>): Promise<FeedEvent[]> {
  const list: FeedEvent[] = [];
  for await (const event of events) list.push(event);
  return list;
}

before(async () => {
  await cluster.startCluster({ silenceBlocks: 10 });
  client = cluster.createClient();
  treasury = (await cluster.createWallet(client, 6, 100_000n)).wallet;
  fee = await treasury.getFee();
});

after(() => cluster.deleteCluster());

test("a grant pays within its terms, once per id, until it is revoked", async () => {
  const { wallet } = await createFundedWallet(0, 1000n);
  const to = (await createFundedWallet(1)).wallet.address;
  const key = createGrantKey(wallet.address);
  const terms = { key, limit: 100n, maxAmount: 60n, periodSeconds: 3600, to };
  assert.deepEqual(await wallet.createGrant(terms), { id: key.grantId, status: "completed" });
  assert.equal(await getSummary(wallet.createGrant(terms)), "completed repeat");
  await assert.rejects(wallet.createGrant({ ...terms, limit: 101n }), ConflictError);
  for (const change of [{ limit: 0n }, { maxAmount: 101n }, { periodSeconds: 0 }, { period: 1 }])
    await assert.rejects(wallet.createGrant({ ...terms, ...change }), FormatError);
  await assert.rejects(wallet.createGrant({ ...terms, id: createRequestId() }), FormatError);

  const grantee = new Grantee(client, key);
  const payment = { id: createRequestId(), to, amount: 60n };
  const result = await grantee.sendPayment(payment);
  assert.ok(result.status === "completed" && result.receipt);
  assert.equal((await client.verifyReceipt(result.receipt)).id, grantee.deriveId(payment.id));
  assert.equal(await getSummary(grantee.sendPayment(payment)), "completed repeat");
  await assert.rejects(grantee.sendPayment({ ...payment, amount: 1n }), ConflictError);
  assert.equal(
    await getSummary(grantee.sendPayment({ to, amount: 41n })),
    "rejected limit_exceeded",
  );
  const otherPayment = { to: treasury.address, amount: 1n };
  assert.equal(await getSummary(grantee.sendPayment(otherPayment)), "rejected not_permitted");
  assert.equal((await grantee.getGrant())?.remainingAmount, 40n);
  const scopedId = grantee.deriveId(createRequestId());
  await assert.rejects(wallet.sendPayment({ ...otherPayment, id: scopedId }), /open grant or hold/);

  const { grantId } = grantee;
  assert.equal(await getSummary(wallet.revokeGrant({ grantId })), "completed");
  assert.equal(await grantee.getGrant(), undefined);
  assert.equal(await getSummary(grantee.sendPayment({ to, amount: 1n })), "rejected no_grant");
  assert.equal(await getSummary(grantee.getStatus(payment.id)), "completed");
  const balance = 940n - fee;
  assert.deepEqual(await wallet.getGrants(), { balance, available: balance, grants: [] });
});

test("a hold reserves its amount for a payee's own key and the preimage", async () => {
  const { wallet } = await createFundedWallet(0, 1000n);
  const shop = await createFundedWallet(2);
  const [to, preimage] = [shop.wallet.address, randomBytes(32)];
  const hashLock = createHash("sha256").update(preimage).digest("hex");
  const terms = { key: shop.wallet.publicKey, to, amount: 500n, lifetimeSeconds: 3600, hashLock };
  const { id: grantId } = await wallet.createHold(terms);
  const available = 500n - 4n * fee;
  assert.equal((await wallet.getGrants()).available, available);
  const row = { to, amount: available + 1n };
  assert.equal(await getSummary(wallet.sendPayment(row)), "rejected insufficient_funds");
  const batch = { id: "exceeds the available balance", rows: [row] };
  await assert.rejects(wallet.sendBatch(batch), InsufficientFundsError);
  assert.equal(await getSummary(wallet.revokeGrant({ grantId })), "rejected not_permitted");

  const hold = new Grantee(client, shop.key, { payer: wallet.address, grantId });
  assert.equal(await getSummary(hold.captureHold({ to, amount: 1n })), "rejected not_permitted");
  const capture = { to, amount: 100n, memo: preimage.toString("hex") };
  assert.equal(await getSummary(hold.captureHold(capture)), "completed");
  assert.equal((await hold.getGrant())?.heldAmount, 400n + 3n * fee);
  assert.equal(await getSummary(hold.captureHold({ ...capture, isFinal: true })), "completed");
  assert.equal(await getSummary(hold.releaseGrant()), "rejected no_grant");
  assert.equal((await wallet.getGrants()).available, 800n - 2n * fee);
});

test("a refunded capture returns to its hold, and a release ends it", async () => {
  const { wallet } = await createFundedWallet(0, 1000n);
  const [key, to] = [createGrantKey(wallet.address), getKeyAddress(createKey(1))];
  await wallet.createHold({ key, to, amount: 500n, lifetimeSeconds: 3600 });
  const hold = new Grantee(client, key);
  assert.equal(
    await getSummary(hold.captureHold({ to, amount: 9n })),
    "refunded unknown_recipient",
  );
  assert.equal((await hold.getGrant())?.remainingAmount, 500n);
  const id = createRequestId();
  assert.equal(await getSummary(hold.releaseGrant({ id })), "completed");
  assert.equal(await getSummary(hold.releaseGrant({ id })), "completed repeat");
  assert.equal((await wallet.getGrants()).available, 1000n);
});

test("a rejection that the payer has saved under a capture's id is a conflict", async () => {
  const { wallet } = await createFundedWallet(0);
  const hold = new Grantee(client, createGrantKey(wallet.address));
  const payment = { id: hold.deriveId(createRequestId()), to: treasury.address, amount: 5000n };
  await treasury.sendPayment({ to: wallet.address, amount: 10n });
  assert.equal(await getSummary(wallet.sendPayment(payment)), "rejected insufficient_funds");
  await assert.rejects(hold.captureHold(payment), ConflictError);
});

test("the SDK and the command line use each other's grant key files and ids", async () => {
  const { wallet, key } = await createFundedWallet(3, 1000n);
  const [walletFile, holdFile, grantFile] = ["wallet", "hold", "grant"].map((name) =>
    join(cluster.directory, `${name}.key`),
  ) as [string, string, string];
  const to = treasury.address;
  const runWallet = (...words: string[]) =>
    runTarnwell("wallet", ...words, "--network", cluster.networkFile);
  const holdKey = createGrantKey(wallet.address);
  await Promise.all([writeKeyFile(walletFile, key, null), writeKeyFile(holdFile, holdKey, null)]);
  await wallet.createHold({ key: holdKey, to, amount: 50n, lifetimeSeconds: 3600 });
  const id = createRequestId();
  await Promise.all([
    runWallet("hold", "capture", "--key", holdFile, "--amount=20", "--id", id),
    runWallet("grant", "create", "--key", walletFile, "--limit=9", "--output", grantFile),
  ]);
  const repeat = new Grantee(client, holdKey).captureHold({ id, to, amount: 20n });
  assert.equal(await getSummary(repeat), "completed repeat");
  const grantee = new Grantee(client, await readKeyFile(grantFile));
  assert.equal(await getSummary(grantee.sendPayment({ to, amount: 9n })), "completed");
});

test("an omitted, altered or replayed grant does not verify", async () => {
  const { wallet, key: walletKey } = await createFundedWallet(4, 1000n);
  const key = createGrantKey(wallet.address);
  await wallet.createHold({ key, to: treasury.address, amount: 500n, lifetimeSeconds: 3600 });
  const options = { timeoutMs: 4000 };
  const omitting = createTamperedClient((answer) => {
    if (answer.kind === "grants_page") answer.grants = [];
    if (answer.kind === "proven_grant") answer.grant.terms.limit++;
  });
  let firstAnswer: Answer | undefined;
  const replaying = createTamperedClient((answer) => {
    if (answer.kind !== "proven_grant") return;
    firstAnswer ??= structuredClone(answer);
    Object.assign(answer, firstAnswer);
  });
  await new Grantee(replaying, key).getGrant();
  await Promise.all([
    assertUnverified(new WalletReader(omitting, walletKey).getGrants(options), /not proven/),
    assertUnverified(new Grantee(omitting, key).getGrant(options), /not proven/),
    assertUnverified(new Grantee(replaying, key).getGrant(options), /nonce/),
  ]);
});

test("a repeated rotation counts a new grant as use, but no capture of an older hold", async () => {
  const { wallet } = await createFundedWallet(4, 1000n);
  const [holdKey, key] = [
    createGrantKey(wallet.address),
    createKeyForWallet(wallet.address, "signing"),
  ];
  await wallet.createHold({
    key: holdKey,
    to: treasury.address,
    amount: 500n,
    lifetimeSeconds: 3600,
  });
  await wallet.rotateKey(key);
  await new Grantee(client, holdKey).captureHold({ to: treasury.address, amount: 5n });
  assert.equal(await getSummary(wallet.rotateKey(key)), "completed repeat");
  await new Wallet(client, key).createGrant({ key: createGrantKey(wallet.address), limit: 5n });
  await assert.rejects(wallet.rotateKey(key), ConflictError);
});

test("a payee's new key takes over its hold, with the ids of the replaced key", async () => {
  const { wallet } = await createFundedWallet(0, 1000n);
  const shop = await createFundedWallet(2);
  const to = shop.wallet.address;
  const terms = { key: shop.wallet.publicKey, to, amount: 500n, lifetimeSeconds: 3600 };
  const grant = { payer: wallet.address, grantId: (await wallet.createHold(terms)).id };
  const oldHold = new Grantee(client, shop.key, grant);
  const capture = { id: createRequestId(), to, amount: 100n };
  assert.equal(await getSummary(oldHold.captureHold(capture)), "completed");
  await assert.rejects(oldHold.captureHold({ ...capture, isFinal: true }), ConflictError);

  const key = createKeyForWallet(to, "signing");
  assert.equal(await getSummary(shop.wallet.rotateKey(key)), "completed");
  await assert.rejects(oldHold.captureHold({ ...capture, id: createRequestId() }), /unauthorized/);
  const hold = new Grantee(client, key, grant);
  assert.equal(await getSummary(hold.captureHold(capture)), "completed repeat");
  await assert.rejects(
    hold.captureHold({ ...capture, id: hold.deriveId(capture.id) }),
    FormatError,
  );
  assert.equal((await hold.getGrant())?.remainingAmount, 400n);
  const finalCapture = { ...capture, id: createRequestId(), isFinal: true };
  assert.equal(await getSummary(hold.captureHold(finalCapture)), "completed");
  assert.equal(await getSummary(hold.captureHold(finalCapture)), "completed repeat");
  await assert.rejects(hold.captureHold({ ...finalCapture, isFinal: false }), ConflictError);
  assert.equal((await hold.getStatus(capture.id)).status, "completed");
  assert.equal((await wallet.getGrants()).balance, 800n - 2n * fee);
});

test("a payee's new key that nobody has announced gets the outcome of the replaced key's charge", async () => {
  const { wallet } = await createFundedWallet(0, 1000n);
  const shop = await createFundedWallet(2, 10n);
  const to = shop.wallet.address;
  const recoveryKey = createKeyForWallet(to, "recovery");
  await shop.wallet.setRecoveryKey(recoveryKey);
  const { id: grantId } = await wallet.createGrant({ key: shop.wallet.publicKey, to, limit: 500n });
  const grant = { payer: wallet.address, grantId };
  const charge = { id: createRequestId(), to, amount: 100n };
  await new Grantee(client, shop.key, grant).sendPayment(charge);
  const key = createKeyForWallet(to, "signing");
  // Without the seed, a rotation announces nothing.
  await new Wallet(client, recoveryKey).rotateKey(getKeyInfo(key));
  const repeat = new Grantee(client, key, grant).sendPayment(charge);
  assert.equal(await getSummary(repeat), "completed repeat");
});

test("a payee's new key gets the rejection of the replaced key's charge after the grant has ended", async () => {
  const { wallet } = await createFundedWallet(0, 1000n);
  const shop = await createFundedWallet(2);
  const to = shop.wallet.address;
  const { id: grantId } = await wallet.createGrant({ key: shop.wallet.publicKey, to, limit: 50n });
  const grant = { payer: wallet.address, grantId };
  const charge = { id: createRequestId(), to, amount: 100n };
  await new Grantee(client, shop.key, grant).sendPayment(charge);
  const key = createKeyForWallet(to, "signing");
  await shop.wallet.rotateKey(key);
  const grantee = new Grantee(client, key, grant);
  assert.equal(await getSummary(grantee.releaseGrant()), "completed");
  assert.match(await getSummary(grantee.getStatus(charge.id)), /^rejected limit_exceeded/);
  assert.match(await getSummary(grantee.sendPayment(charge)), /^rejected limit_exceeded/);
});

test("a repeated rotation counts earlier confirmations although its own notices are refused", async () => {
  const shop = await createFundedWallet(2);
  const key = createKeyForWallet(shop.wallet.address, "signing");
  assert.equal(await getSummary(shop.wallet.rotateKey(key)), "completed");
  const refusingClient = cluster.createClient({
    async fetch(url, init) {
      if (!`${init?.body}`.includes('"announce_key"')) return fetch(url, init);
      const problem = { type: "urn:tarnwell:problem:malformed", code: "malformed", detail: "" };
      return Response.json(problem, { status: 400 });
    },
  });
  assert.deepEqual(await new Wallet(refusingClient, key).announceKey({ timeoutMs: 5000 }), {});
});

test("the repeat of a capture that adds isFinal is a conflict after the hold's release too", async () => {
  const { wallet } = await createFundedWallet(0, 1000n);
  const [key, to] = [createGrantKey(wallet.address), treasury.address];
  await wallet.createHold({ key, to, amount: 500n, lifetimeSeconds: 3600 });
  const hold = new Grantee(client, key);
  const capture = { id: createRequestId(), to, amount: 100n };
  assert.equal(await getSummary(hold.captureHold(capture)), "completed");
  assert.equal(await getSummary(hold.releaseGrant()), "completed");
  const repeat = await hold.captureHold({ ...capture, isFinal: true }).catch((error) => error);
  assert.equal(await wallet.getBalance(), 900n - fee);
  await expectFailure("final-repeat-after-release", () =>
    assert.ok(repeat instanceof ConflictError),
  );
});

test("a split debits all of its rows or none", async () => {
  const { wallet } = await createFundedWallet(0, 100n);
  const payees = await Promise.all([0, 1, 2].map((ledger) => createFundedWallet(ledger)));
  const rows = payees.map((payee) => ({ to: payee.wallet.address, amount: 40n }));
  const split = { id: createRequestId(), rows };
  const sendSplit = async () => Promise.all((await wallet.sendSplit(split)).map(getSummary));
  assert.deepEqual(await sendSplit(), Array(3).fill("rejected insufficient_funds"));
  assert.equal(await wallet.getBalance(), 100n);
  await treasury.sendPayment({ to: wallet.address, amount: 900n });

  const unopenedRow = { to: getKeyAddress(createKey(0)), amount: 1n };
  const batch = { id: "atomic", rows: [...rows, unopenedRow], isAtomic: true };
  const statuses = (await wallet.sendBatch(batch)).map(({ status }) => status);
  assert.deepEqual(statuses, Array(4).fill("rejected"));
  assert.equal(await wallet.getBalance(), 1000n);

  assert.deepEqual(await sendSplit(), Array(3).fill("completed"));
  assert.deepEqual(await sendSplit(), Array(3).fill("completed repeat"));
  assert.equal(await wallet.getBalance(), 880n - 3n * fee);
  const longSplit = { id: "long", rows: Array(257).fill(rows[0]) };
  await assert.rejects(wallet.sendSplit(longSplit), InvalidRowError);
});

test("a feed yields each entry of its wallets once, resumes, and detects a gap", async () => {
  const { wallet: first } = await createFundedWallet(0, 1000n);
  const { wallet: second } = await createFundedWallet(1);
  const viewKey = createKeyForWallet(first.address, "view");
  const sharedKey = { ...getKeyInfo(viewKey), address: second.address };
  const feed = new FeedReader(client, viewKey);
  const after = "0:0,1:0,2:0";
  assert.deepEqual(await listEvents(feed.readEvents({ after })), []);
  await Promise.all([first.addViewKey(viewKey), second.addViewKey(sharedKey)]);
  const rows = Array.from({ length: 300 }, (_, index) => ({
    to: second.address,
    amount: 1n,
    memo: `${index}`,
  }));
  await first.sendBatch({ id: "rows", rows });

  const events = await listEvents(feed.readEvents({ after }));
  assert.equal(events.length, 602);
  for (const wallet of [first, second]) {
    assert.deepEqual(
      events.filter((event) => event.wallet === wallet.address).map(({ entry }) => entry),
      (await wallet.getHistory({ limit: 301 })).entries,
    );
  }
  const getCursor = (index: number) => (events.at(index) as FeedEvent).cursor;
  assert.equal((await listEvents(feed.readEvents({ after: getCursor(99) }))).length, 502);
  const keyFile = join(cluster.directory, "feed.key");
  await writeKeyFile(keyFile, viewKey, null);
  // The command line refuses a checksum that differs from its own.
  const feedArguments = ["--network", cluster.networkFile, "--key", keyFile];
  const lastEvent = await runTarnwell(
    "wallet",
    "feed",
    ...feedArguments,
    "--cursor",
    getCursor(-2),
  );
  assert.equal(lastEvent.cursor, getCursor(-1));
  for (const foreignCursor of ["0:5:000000000000", "0:302", "2:1"])
    await assert.rejects(listEvents(feed.readEvents({ after: foreignCursor })), ConflictError);
  await assert.rejects(listEvents(feed.readEvents({ after: "99:0" })), { code: "not_found" });
  assert.throws(() => feed.readEvents({ after: "0:0,0:1" }), FormatError);

  const omitting = createTamperedClient((answer) => {
    if (answer.kind === "feed_page") answer.items.splice(1, 1);
  });
  const gappedEvents = new FeedReader(omitting, viewKey).readEvents({ after, timeoutMs: 4000 });
  await assertUnverified(listEvents(gappedEvents), /do not end at a segment/);

  const controller = new AbortController();
  const stream = feed.followEvents({ after: getCursor(-1), signal: controller.signal });
  const nextEvent = stream.next();
  await treasury.sendPayment({ to: second.address, amount: 7n });
  assert.equal((await nextEvent).value.entry.amount, 7n);
  const end = stream.next();
  controller.abort();
  assert.equal((await end).done, true);

  await second.revokeViewKey(sharedKey);
  const withheldEvents = await listEvents(feed.readEvents({ after: "1:0" }));
  assert.equal(withheldEvents.length, 303);
  assert.ok(withheldEvents.slice(0, -1).every(({ entry }) => entry === undefined));
});

test("addLedgerViewKey is completed only if the key reads the ledger, also beside addViewKey", async () => {
  const ledger = 4;
  const { wallet } = await createFundedWallet(ledger, 10n);
  const operatorKey = await readKeyFile(join(cluster.directory, `operators/${ledger}/key.json`));
  const operator = new Wallet(client, operatorKey);
  for (let round = 0; round < 4; round++) {
    const key = createKeyForWallet(operator.address, "view");
    const [, ledgerResult] = await Promise.allSettled([
      operator.addViewKey(key),
      operator.addLedgerViewKey(key),
    ]);
    if (ledgerResult.status === "rejected") {
      assert.ok(ledgerResult.reason instanceof ConflictError);
      assert.equal(await getSummary(operator.addLedgerViewKey(key)), "completed");
    }
    const reader = new WalletReader(client, { ...key, walletKey: wallet.publicKey });
    assert.equal(await reader.getBalance(), 10n);
  }
});

test("a grant, a hold, a split and both kinds of feed survive a leader's kill and a takeover", async () => {
  const ledger = 5;
  const [{ wallet, key: walletKey }, { wallet: shop }, { wallet: neighbor }] = await Promise.all([
    createFundedWallet(ledger, 10_000n),
    createFundedWallet(1),
    createFundedWallet(ledger),
  ]);
  const to = shop.address;
  const operatorKeyFile = join(cluster.directory, `operators/${ledger}/key.json`);
  const operator = new Wallet(client, await readKeyFile(operatorKeyFile));
  const ledgerKey = createKeyForWallet(operator.address, "view");
  const viewKey = createKeyForWallet(wallet.address, "view");
  assert.equal(await getSummary(wallet.addLedgerViewKey(viewKey)), "rejected not_permitted");
  assert.equal(await getSummary(operator.addLedgerViewKey(ledgerKey)), "completed");
  await wallet.addViewKey(viewKey);
  const walletOfOperator = new WalletReader(client, {
    ...ledgerKey,
    walletKey: wallet.publicKey,
  });
  assert.equal(await walletOfOperator.getBalance(), 10_000n);

  const [grantKey, holdKey] = [createGrantKey(wallet.address), createGrantKey(wallet.address)];
  await wallet.createGrant({ key: grantKey, limit: 350n, periodSeconds: 3600 });
  await wallet.createHold({ key: holdKey, to, amount: 700n, lifetimeSeconds: 3600 });
  const [grantee, hold] = [new Grantee(client, grantKey), new Grantee(client, holdKey)];
  const calls: (() => Promise<RequestResult | RequestResult[]>)[] = [];
  const runCalls = async (selectedCalls: typeof calls) =>
    Promise.all((await Promise.all(selectedCalls.map((call) => call()))).flat().map(getSummary));
  /** Pays 100 under the grant, captures 200, and splits 30 and 40. */
  const payRound = async (payer: Wallet) => {
    const id = createRequestId();
    const rows = [
      { to, amount: 30n },
      { to: neighbor.address, amount: 40n },
    ];
    const round = [
      () => grantee.sendPayment({ id, to, amount: 100n }),
      () => hold.captureHold({ id, to, amount: 200n }),
      () => payer.sendSplit({ id, rows }),
    ];
    assert.deepEqual(await runCalls(round), Array(4).fill("completed"));
    calls.push(...round);
  };
  const after = `${ledger}:0`;
  const stopFeed = new AbortController();
  const followedEvents: FeedEvent[] = [];
  const following = (async () => {
    const options = { after, signal: stopFeed.signal };
    for await (const event of new FeedReader(client, viewKey).followEvents(options))
      followedEvents.push(event);
  })();
  const readLedgerFeed = () => listEvents(new FeedReader(client, ledgerKey).readEvents({ after }));

  await payRound(wallet);
  const ledgerEvents = await readLedgerFeed();
  const countEntries = ({ address }: Wallet) =>
    ledgerEvents.filter((event) => event.wallet === address && event.entry?.amount).length;
  assert.deepEqual([countEntries(wallet), countEntries(neighbor)], [4, 1]);

  // The leader dies after it has answered the second split's part, and that answer is lost.
  let isKilled = false;
  const killingClient = cluster.createClient({
    async fetch(url, init) {
      const response = await fetch(url, init);
      if (isKilled || !`${init?.body}`.includes('"multi_transfer"')) return response;
      isKilled = true;
      await response.text();
      cluster.signalNode(ledger, "SIGKILL");
      throw new TypeError("connection reset");
    },
  });
  await payRound(new Wallet(killingClient, walletKey));
  assert.ok(isKilled);
  await waitUntil(
    async () => ![undefined, ledger].includes((await cluster.getOperator(ledger))?.id),
    180_000,
  );
  await payRound(wallet);

  assert.deepEqual(await runCalls(calls), Array(12).fill("completed repeat"));
  const excess = { to, amount: 101n };
  assert.equal(await getSummary(grantee.sendPayment(excess)), "rejected limit_exceeded");
  assert.equal(await getSummary(hold.captureHold(excess)), "rejected limit_exceeded");
  assert.equal((await hold.getGrant())?.remainingAmount, 100n);
  assert.equal(await getSummary(hold.releaseGrant()), "completed");
  const { balance, available } = await wallet.getGrants();
  const expectedBalance = 10_000n - 3n * (370n + 4n * fee);
  assert.deepEqual([balance, available], [expectedBalance, expectedBalance]);
  assert.deepEqual([await shop.getBalance(), await neighbor.getBalance()], [990n, 120n]);

  const { entries } = await wallet.getHistory({ limit: 13 });
  await waitUntil(async () => followedEvents.length >= entries.length);
  stopFeed.abort();
  await following;
  assert.deepEqual(
    followedEvents.map(({ entry }) => entry),
    entries,
  );
  const resumed = new FeedReader(client, viewKey).readEvents({
    after: followedEvents[2]?.cursor ?? "",
  });
  assert.deepEqual(await listEvents(resumed), followedEvents.slice(3));
  const lastEvent = (await readLedgerFeed()).at(-1);
  assert.deepEqual([lastEvent?.wallet, lastEvent?.entry], [operator.address, undefined]);
  await assert.rejects(walletOfOperator.getBalance(), { code: "unauthorized" });
});
