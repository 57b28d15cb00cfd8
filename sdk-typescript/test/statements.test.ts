// Members' statements, and certificates of frozen and ended epochs, with the receipt of the test vectors and a mock network.
import assert from "node:assert/strict";
import { test } from "node:test";
import { AbsenceProver } from "../src/absence-prover.js";
import { hashRecord, hashResult, hashVariant } from "../src/hashing.js";
import {
  type Call,
  type ChainFact,
  createKey,
  createRequestId,
  formatJson,
  getKeyAddress,
  type Header,
  type LedgerCall,
  NetworkClient,
  parseJson,
  type Result,
  type SignedRequest,
  type Statement,
  type Statement_Absence,
  type Transaction,
  Wallet,
} from "../src/index.js";
import type { OutcomeReader } from "../src/outcome-reader.js";
import { derivePublicKey, signHash } from "../src/signatures.js";
import { waitForDelay } from "../src/timeouts.js";
import { getProvenHeader, type Posting } from "../src/verification.js";
import { waitUntil } from "./cluster.js";
import {
  CHAIN_ID,
  certificate,
  createRoute,
  currentRoute,
  epoch,
  getSeed,
  height,
  ledger,
  networkId,
  receipt,
  signingEpoch,
} from "./mock-routes.js";

function createClient(
  getFact: (path: string) => ChainFact,
  getStatement?: (member: number, call: Call) => Statement | "not_found",
  blockIntervalMs = 100,
) {
  const transactions: Transaction[] = [];
  const chainKey = derivePublicKey(getSeed(CHAIN_ID));
  const client = new NetworkClient(
    { version: 1, networkId, chainKey, chainUrl: "https://chain.example", blockIntervalMs },
    {
      async fetch(url, init) {
        const { hostname, pathname } = new URL(`${url}`);
        if (pathname === "/v1/transactions") {
          transactions.push(parseJson("Transaction", `${init?.body}`));
          return new Response("{}");
        }
        if (pathname === "/v1/batch" && getStatement) {
          const signer = Number(/\d/.exec(hostname)?.[0]);
          const [{ call }] = parseJson("Batch", `${init?.body}`).calls as [LedgerCall];
          const statement = getStatement(signer, call);
          if (statement === "not_found") {
            const answer = { kind: "problem", code: statement, detail: "" } as const;
            return new Response(formatJson("Batch.Item", { index: 0, answer }));
          }
          const signature = signHash(
            getSeed(signer),
            networkId,
            hashVariant("Statement", statement),
          );
          const answer = {
            kind: "signed_statement",
            statement,
            signature: { signer, signature },
          } as const;
          return new Response(formatJson("Batch.Item", { index: 0, answer }));
        }
        const fact = getFact(pathname);
        const signature = signHash(getSeed(CHAIN_ID), networkId, hashVariant("ChainFact", fact));
        return new Response(formatJson("SignedFact", { fact, signature }));
      },
    },
  );
  return { client, transactions };
}

test("a certificate that the chain lacks is submitted when its epoch freezes", async () => {
  let route = createRoute({ ...signingEpoch, state: "active", end: undefined });
  const freezeEpoch = (highestHeight: bigint) =>
    createRoute(
      { ...signingEpoch, state: "frozen", end: undefined },
      { takeover: { frozenAt: 999n, reporters: [], highestHeight } },
    );
  const { client, transactions } = createClient(() => route);
  await client.verifier.verifyResult(ledger, receipt.debit);
  await client.chain.fetchRoute(ledger);
  assert.deepEqual(transactions, []);
  // The client is idle, and must notice the freeze by itself.
  route = freezeEpoch(height - 1n);
  await waitUntil(async () => transactions.length > 0);
  assert.deepEqual(transactions[0], { kind: "add_certificate", certificate });
  route = freezeEpoch(height);
  await client.chain.fetchRoute(ledger);
  transactions.length = 0;
  await client.chain.fetchRoute(ledger);
  assert.deepEqual(transactions, []);
});

test("a proof of an ended epoch needs a majority of the current members", async () => {
  const header = getProvenHeader(receipt.debit.header);
  const update = { ledger, epoch, height: header.height, hash: hashRecord("Header", header) };
  const otherUpdate = { ...update, hash: "11".repeat(32) };
  const verifyDebit = (stoppedAt: bigint, confirmingCount: number) => {
    const end = { ...otherUpdate, height: height + 5n };
    const ended: ChainFact = {
      kind: "epoch",
      chainHeight: 1000n,
      epoch: { ...signingEpoch, state: "ended", stoppedAt, end },
    };
    const { client } = createClient(
      (path) => (path.includes("/epochs/") ? ended : currentRoute),
      (member) => ({ kind: "commit", update: member <= confirmingCount ? update : otherUpdate }),
    );
    return client.verifier.verifyResult(ledger, receipt.debit);
  };
  for (const stoppedAt of [969n, 1000n]) {
    await verifyDebit(stoppedAt, 2);
    await assert.rejects(verifyDebit(stoppedAt, 1), {
      name: "VerificationError",
      message: /another update/,
    });
  }
});

test("the first proof after an idle period waits for the route", async () => {
  let route = createRoute({ ...signingEpoch, state: "active", end: undefined });
  const end = { ledger, epoch, height: height - 1n, hash: "11".repeat(32) };
  const ended: ChainFact = {
    kind: "epoch",
    chainHeight: 1000n,
    epoch: { ...signingEpoch, state: "ended", end },
  };
  const { client } = createClient((path) => (path.includes("/epochs/") ? ended : route));
  await client.chain.fetchRoute(ledger);
  route = currentRoute;
  await waitForDelay(3 * client.network.blockIntervalMs);
  await assert.rejects(client.verifier.verifyResult(ledger, receipt.debit), {
    name: "VerificationError",
  });
});

test("a request that may stay unsent shares no signature", async () => {
  const { client } = createClient(() => currentRoute, undefined, 600_000);
  await client.chain.fetchRoute(ledger);
  // With a recent header no call waits for the ledger, so concurrent calls reach the signer together.
  const header = { ...certificate.header, epoch: epoch + 1, chainHeight: 1000n };
  client.chain.recordCertificate({ ...certificate, header });
  const wallet = new Wallet(client, createKey(ledger));
  const payment = { to: wallet.address, amount: 1n };
  await wallet.preparePayment(payment);
  const signedRequests = await Promise.all([1, 2].map(() => wallet.preparePayment(payment)));
  const onSigned = (signed: SignedRequest) => {
    signedRequests.push(signed);
    throw new Error("storage is full");
  };
  await Promise.allSettled([1, 2].map(() => wallet.sendPayment(payment, { onSigned })));
  assert.deepEqual(
    signedRequests.map(({ batchPath }) => batchPath),
    Array(4).fill(undefined),
  );
});

test("a header advances the clock only for its own ledger, in the current epoch, and as far as the chain can be", async () => {
  const { client } = createClient(() => currentRoute, undefined, 600_000);
  const wallet = new Wallet(client, createKey(ledger));
  const getExpiryAfter = async (change: Partial<Header>) => {
    client.chain.recordHeader({ ...certificate.header, epoch: epoch + 1, ...change });
    return (await wallet.preparePayment({ to: wallet.address, amount: 1n })).request.expiry;
  };
  await client.chain.fetchRoute(ledger);
  client.chain.clock.recordHeader(ledger + 1, 1002n);
  assert.equal(await getExpiryAfter({ chainHeight: 1002n, epoch }), 1030n);
  assert.equal(await getExpiryAfter({ chainHeight: 1004n }), 1030n);
  assert.equal(await getExpiryAfter({ chainHeight: 1002n }), 1032n);
});

test("an id is signed only after a majority states its absence at a recent chain height", async () => {
  const key = createKey(ledger);
  const [wallet, id] = [getKeyAddress(key), createRequestId()];
  const isSignedAfter = async (
    getAbsence: (member: number) => Partial<Statement_Absence>,
    timeoutMs: number,
  ) => {
    const { client } = createClient(
      () => currentRoute,
      (member) => ({
        kind: "absence",
        wallet,
        ids: [id],
        chainHeight: 1000n,
        ...getAbsence(member),
      }),
    );
    const stopPayment = new AbortController();
    await new Wallet(client, key).sendPayment(
      { id, to: wallet, amount: 1n },
      { timeoutMs, signal: stopPayment.signal, onSigned: () => stopPayment.abort() },
    );
    return stopPayment.signal.aborted;
  };
  // The new expiry is at least 1030, and the members would forget an id saved at 969 before then.
  const faults = [{ chainHeight: 969n }, { ids: [] }, { wallet: getKeyAddress(createKey(ledger)) }];
  for (const fault of faults) {
    assert.equal(await isSignedAfter((member) => (member === 1 ? fault : {}), 60_000), true);
    assert.equal(await isSignedAfter((member) => (member === 1 ? {} : fault), 1000), false);
  }
});

test("an expired request is cancelled only if its recipient's channel awaits no repair", async () => {
  const key = createKey(ledger);
  const [wallet, to] = [getKeyAddress(key), getKeyAddress(createKey(ledger + 1))];
  const signer = new Wallet(createClient(() => currentRoute).client, key);
  const signed = await signer.preparePayment({ to, amount: 1n });
  const isCancelledWith = async (heldLedgers: number[], timeoutMs: number) => {
    const controller = new AbortController();
    const chainHeight = signed.request.expiry + 1n;
    const { client } = createClient(
      () => ({ ...currentRoute, chainHeight }) as ChainFact,
      (_, call) => {
        if (call.kind === "get_absence")
          return { kind: "absence", wallet, chainHeight, ids: call.ids, heldLedgers };
        if (call.kind === "submit" && call.request.request.action.kind === "cancel")
          controller.abort();
        return "not_found";
      },
    );
    await new Wallet(client, key).sendRequest(signed, { timeoutMs, signal: controller.signal });
    return controller.signal.aborted;
  };
  assert.equal(await isCancelledWith([ledger + 2], 60_000), true);
  assert.equal(await isCancelledWith([ledger + 1], 1000), false);
});

test("the epoch that a handover closed is still known after the chain has stopped", async () => {
  const end = { ledger, epoch, height, hash: hashRecord("Header", certificate.header) };
  const closedEpoch = { ...signingEpoch, state: "ended" as const, end };
  let isChainDown = false;
  const { client } = createClient((path) => {
    if (isChainDown) throw new TypeError("fetch failed");
    return path.endsWith(`/epochs/${epoch}`)
      ? { kind: "epoch", chainHeight: 1000n, epoch: closedEpoch }
      : currentRoute;
  });
  await client.chain.fetchRoute(ledger);
  isChainDown = true;
  await waitUntil(
    () =>
      client.chain.findEpoch(ledger, epoch).then(
        (record) => record?.state === "ended",
        () => false,
      ),
    10_000,
  );
});

test("one route query fetches every closed epoch, once", async () => {
  const route = createRoute({ ...signingEpoch, epoch: 41, state: "active", end: undefined });
  const queriedEpochs: number[] = [];
  const { client } = createClient((path) => {
    if (!path.includes("/epochs/")) return route;
    const epoch = Number(path.split("/").at(-1));
    queriedEpochs.push(epoch);
    return {
      kind: "epoch",
      chainHeight: 1000n,
      epoch: { ...signingEpoch, epoch, state: "cancelled" },
    };
  });
  await client.chain.fetchRoute(ledger);
  await waitUntil(async () => queriedEpochs.includes(1), 30_000);
  assert.deepEqual([queriedEpochs.length, new Set(queriedEpochs).size], [40, 40]);
});

test("a liar and a member that lacks a required update prove no absence", async () => {
  const key = createKey(ledger);
  const id = createRequestId();
  let hasCaughtUp = false;
  const { client } = createClient(
    () => currentRoute,
    (member, call) => {
      // Member 1 lies, member 2 lags, and member 3 has the outcome.
      const isLagging = member === 2 && !hasCaughtUp;
      if (call.kind === "get_commit") {
        const update = { ledger, epoch, height: isLagging ? 6n : 7n, hash: "11".repeat(32) };
        return { kind: "commit", update };
      }
      const ids = member === 3 ? [] : [id];
      return { kind: "absence", wallet: getKeyAddress(key), chainHeight: 1000n, ids };
    },
  );
  const prover = new AbsenceProver(client.dispatcher, getKeyAddress(key), () => undefined as never);
  prover.requireUpdate(7n);
  const controller = new AbortController();
  let [isAbsent, omissionCount] = [false, 0];
  const onAbsent = () => {
    isAbsent = true;
  };
  const query = { id, minChainHeight: 0n, onAbsent, onOmitted: () => omissionCount++ };
  prover.startQuery({ ...query, onError: () => {} }, controller.signal);
  try {
    await waitUntil(async () => omissionCount >= 3);
    assert.equal(isAbsent, false);
    hasCaughtUp = true;
    await waitUntil(async () => isAbsent);
  } finally {
    controller.abort();
  }
});

test("absences of any age deny nothing, and one node's not_found only leaves a status unknown", async () => {
  const key = createKey(ledger);
  const createWallet = (denyingNodes: number[]) => {
    const { client } = createClient(
      () => currentRoute,
      (node, call) => {
        if (call.kind === "get_absence")
          return { kind: "absence", wallet: getKeyAddress(key), chainHeight: 1000n, ids: call.ids };
        if (call.kind === "get_incoming" || denyingNodes.includes(node)) return "not_found";
        throw new TypeError("fetch failed");
      },
    );
    return new Wallet(client, key);
  };
  const credit = { ...receipt.credit.result, wallet: derivePublicKey(key.seed) } as Posting;
  const [options, timeout] = [{ timeoutMs: 1000 }, { name: "TimeoutError" }];
  assert.ok("cause" in (await createWallet([]).getStatus(createRequestId(), options)));
  assert.ok(!("cause" in (await createWallet([1]).getStatus(createRequestId()))));
  await assert.rejects(createWallet([1]).listRefunds(credit, options), timeout);
  assert.deepEqual((await createWallet([1, 2]).listRefunds(credit)).refunds, []);
  const refund = { payment: "00000000-0000-8000-8000-000000010000" };
  await assert.rejects(createWallet([1, 2]).refundPayment(refund), { code: "not_found" });
  await assert.rejects(createWallet([1]).refundPayment(refund, options), timeout);
});

test("a majority of the pending epoch denies a refund after the other members have left", async () => {
  assert.ok(currentRoute.kind === "route");
  const [current] = currentRoute.epochs;
  assert.ok(current);
  const pending = { ...current, epoch: current.epoch + 1, members: current.members.slice(0, 1) };
  const { client } = createClient(
    () => ({ ...currentRoute, epochs: [current, pending] }),
    (node) => {
      if (node === pending.members[0]?.operator) return "not_found";
      throw new TypeError("fetch failed");
    },
  );
  const key = createKey(ledger);
  const credit = { ...receipt.credit.result, wallet: derivePublicKey(key.seed) } as Posting;
  assert.deepEqual((await new Wallet(client, key).listRefunds(credit)).refunds, []);
});

test("a receipt is redacted although a node has sent the whole entry", async () => {
  const { client } = createClient(() => currentRoute);
  const { outcomes } = new Wallet(client, createKey(ledger)) as unknown as {
    outcomes: OutcomeReader;
  };
  const result = {
    ...receipt.debit.result,
    kind: "wallet_entry",
    sequence: 4n,
    previous: "11".repeat(32),
    balance: 12345n,
    salt: createRequestId(),
  } as Result;
  const proof = { ...receipt.debit, result };
  const completed = await outcomes.completeOutcome(
    "",
    { proof, credit: proof },
    new AbortController().signal,
  );
  assert.ok("receipt" in completed && completed.receipt);
  assert.doesNotMatch(formatJson("Receipt", completed.receipt), /"(balance|sequence|salt)"/);
  assert.equal(hashResult(completed.receipt.debit.result), hashResult(result));
});
