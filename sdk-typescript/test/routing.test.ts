// Runs the dispatcher against nodes that exist only in a mock fetch function.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import {
  type Call,
  type ChainFact_Route,
  decodeJson,
  formatAddress,
  NetworkClient,
  type ProblemCode,
} from "../src/index.js";
import { runWithTimeout } from "../src/timeouts.js";

const NODE_COUNT = 6;
const vectors = JSON.parse(
  readFileSync(new URL("../../test-vectors/client.json", import.meta.url), "utf8"),
);
const HEAD = { kind: "head", certificate: vectors.receipts[0].receipt.debit.header.certificate };
const GET_CREDIT: Call = { kind: "get_credit", source: 1, channelSequence: 1n };

type Behavior =
  "answer" | "refuse_connection" | "stay_silent" | { code: ProblemCode; operator_url?: string };

function getNodeUrl(node: number): string {
  return `https://node-${node}.example`;
}

function redirectTo(node: number): Behavior {
  return { code: "not_operator", operator_url: getNodeUrl(node) };
}

/** The block interval is so long that no call is escalated. */
function createNetwork(getBehavior: (node: number) => Behavior, getUrl = getNodeUrl) {
  /** The node of each call that was sent, in order. */
  const calledNodes: number[] = [];
  const client = new NetworkClient(
    {
      version: 1,
      networkId: "",
      chainKey: "",
      chainUrl: "https://chain.example",
      blockIntervalMs: 600_000,
    },
    {
      async fetch(url, init) {
        const node = Number(/^https:\/\/node-(\d)\.example\/v1\/batch$/.exec(`${url}`)?.[1]);
        const { calls } = JSON.parse(`${init?.body}`) as { calls: unknown[] };
        calledNodes.push(...calls.map(() => node));
        await waitForDelay(1);
        const behavior = getBehavior(node);
        if (behavior === "refuse_connection") throw new TypeError("fetch failed");
        if (behavior === "stay_silent")
          await waitForDelay(600_000, undefined, { signal: init?.signal ?? undefined });
        const answer =
          typeof behavior === "object" ? { kind: "problem", detail: "", ...behavior } : HEAD;
        return new Response(
          calls.map((_, index) => `${JSON.stringify({ index, answer })}\n`).join(""),
        );
      },
    },
  );
  const nodes = [...Array(NODE_COUNT).keys()];
  const route = {
    ledger: { id: 0, currentEpoch: 1 },
    epochs: [{ epoch: 1, operator: 0, members: nodes.slice(1).map((operator) => ({ operator })) }],
    operators: nodes.map((id) => ({ id, apiUrl: getUrl(id) })),
  } as ChainFact_Route;
  client.chain.getCachedRoute = () => route;
  const sendCall = (timeoutMs = 60_000, call: Call = GET_CREDIT) =>
    runWithTimeout(timeoutMs, undefined, (signal) =>
      client.dispatcher.sendUntilVerified(
        {
          ledger: 0,
          call,
          answerKind: "head",
          verifyAnswer: async () => {},
        },
        signal,
      ),
    );
  const sendCalls = (count: number, timeoutMs?: number) =>
    Promise.allSettled(Array.from({ length: count }, () => sendCall(timeoutMs)));
  return { calledNodes, sendCall, sendCalls };
}

test("a refused connection leads to another participant, its redirect to the leader, which is remembered", async () => {
  const { calledNodes, sendCall } = createNetwork((node) =>
    node === 0 ? "refuse_connection" : node === 4 ? "answer" : redirectTo(4),
  );
  await sendCall();
  await sendCall();
  assert.deepEqual(calledNodes, [0, 1, 4, 4]);
});

test("a redirect to a URL outside the route, and a participant with a local URL, are not contacted", async () => {
  const { calledNodes, sendCall } = createNetwork(
    (node) => (node === 3 ? "answer" : { code: "not_operator", operator_url: getNodeUrl(9) }),
    (node) => (node === 1 ? "http://node.localhost" : getNodeUrl(node)),
  );
  await sendCall();
  assert.deepEqual(calledNodes, [0, 2, 3]);
});

test("a few probes find the successor of a silent leader, and then every waiting call moves", async () => {
  let probeCount = 0;
  const { calledNodes, sendCalls } = createNetwork((node) => {
    if (node === 0) return "stay_silent";
    if (++probeCount <= 3) return redirectTo(0);
    return node === 2 ? "answer" : redirectTo(2);
  });
  assert.ok((await sendCalls(500)).every(({ status }) => status === "fulfilled"));
  assert.equal(calledNodes.filter((node) => node === 0).length, 500);
  assert.ok(calledNodes.length < 1020, `callCount=${calledNodes.length}`);
});

test("an outage does not multiply the load", async () => {
  for (const behavior of ["refuse_connection", { code: "unavailable" }] as const) {
    const { calledNodes, sendCalls } = createNetwork(() => behavior);
    assert.ok((await sendCalls(2000, 2000)).every(({ status }) => status === "rejected"));
    assert.ok(calledNodes.length <= 2000 * 10, `callCount=${calledNodes.length}`);
  }
});

test("an overload neither multiplies the load nor moves it to other nodes", async (context) => {
  // In real time, a pause of this process would look like a silent leader, and cause a probe.
  let nowMs = 0;
  const realNow = performance.now;
  performance.now = () => nowMs;
  const ticker = setInterval(() => {
    nowMs += 5;
  }, 5);
  context.after(() => {
    clearInterval(ticker);
    performance.now = realNow;
  });
  const { calledNodes, sendCalls } = createNetwork(() => ({ code: "overloaded" }));
  assert.ok((await sendCalls(2000, 2000)).every(({ status }) => status === "rejected"));
  assert.ok(calledNodes.length <= 2000 * 10, `callCount=${calledNodes.length}`);
  assert.deepEqual([...new Set(calledNodes)], [0]);
});

function createTransfer(destination: number): Call {
  const key = "01".repeat(32);
  const recipient = formatAddress({ ledger: destination, key });
  const request = {
    wallet: formatAddress({ ledger: 0, key }),
    id: "00000000-0000-0001-0000-000000000002",
    expiry: 1n,
    action: { kind: "transfer", recipient, amount: 1n, maxFee: 1n, memo: "" } as const,
  };
  return { kind: "submit", request: { request, signature: "00".repeat(64) } };
}

test("an answered transfer ends the backoff of those to the same destination", async (context) => {
  // No backoff expires while the clock stands still.
  context.mock.method(performance, "now", () => 0);
  let behavior: Behavior = "answer";
  const { calledNodes, sendCall } = createNetwork(() => behavior);
  await sendCall();
  behavior = { code: "destination_unavailable" };
  const deferred = Array.from({ length: 100 }, () => sendCall(20_000, createTransfer(1)));
  do await waitForDelay(10);
  while (calledNodes.length < 101);
  await waitForDelay(10);
  behavior = "answer";

  await sendCall(20_000, createTransfer(2));
  assert.equal(calledNodes.length, 102);
  await Promise.all([sendCall(20_000, createTransfer(1)), ...deferred]);

  assert.equal(calledNodes.length, 203);
});

test("participants that redirect to each other cause no busy loop", async () => {
  const { calledNodes, sendCall } = createNetwork((node) => redirectTo(1 - node));
  await assert.rejects(sendCall(1000), { name: "TimeoutError" });
  assert.ok(calledNodes.length <= 20, `callCount=${calledNodes.length}`);
});

test("consecutive verifyReceipt calls query the chain without the poll interval between them", async () => {
  let queryCount = 0;
  const client = new NetworkClient(
    {
      version: 1,
      networkId: "",
      chainKey: "",
      chainUrl: "https://chain.example",
      blockIntervalMs: 600_000,
    },
    {
      async fetch() {
        queryCount++;
        throw new TypeError("fetch failed");
      },
    },
  );
  const receipt = decodeJson("Receipt", vectors.receipts[0].receipt);
  await assert.rejects(client.verifyReceipt(receipt, { timeoutMs: 100 }));
  await waitForDelay(1);
  const firstQueryCount = queryCount;
  const verification = assert.rejects(client.verifyReceipt(receipt, { timeoutMs: 100 }));
  await waitForDelay(1);
  assert.ok(firstQueryCount > 0);
  assert.equal(queryCount, 2 * firstQueryCount);
  await verification;
});
