// Reads a page on a mock clock, from healthy nodes whose responses share one link.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { formatAddress } from "../src/address.js";
import { hashRecord } from "../src/hashing.js";
import { HistoryReader } from "../src/history-reader.js";
import { type ChainFact_Route, formatJson, NetworkClient, parseJson } from "../src/index.js";
import type { Answer, Call_Read } from "../src/schema.generated.js";
import { runWithTimeout } from "../src/timeouts.js";
import { NEWEST_ENTRIES, type WalletEntry } from "../src/verification.js";
import { certificate } from "./mock-routes.js";

const TICK_MS = 100;
const ENTRY_BYTES = 500;
const PROOF_BYTES = 4000;
const ENTRY_COUNT = 1100;
const ZERO = "00".repeat(32);
const NODES = [0, 1, 2, 3, 4, 5];
const ROUTE = {
  ledger: { id: 0, currentEpoch: 1 },
  epochs: [{ epoch: 1, operator: 0, members: NODES.slice(1).map((operator) => ({ operator })) }],
  operators: NODES.map((id) => ({ id, apiUrl: `https://node-${id}.example` })),
} as ChainFact_Route;

const entries: WalletEntry[] = [];
for (let sequence = 1n; sequence <= ENTRY_COUNT; sequence++) {
  const previous = entries.at(-1);
  entries.push({
    wallet: ZERO,
    sequence,
    previous: previous ? hashRecord("Result.WalletEntry", previous) : ZERO,
    chainHeight: 1n,
    type: "deposit",
    amount: 1n,
    fee: 0n,
    balance: sequence,
    id: "00000000-0000-0000-0000-000000000000",
    channelSequence: 0n,
    memo: "",
  });
}

function formatAnswer(answer: Answer): Uint8Array {
  return new TextEncoder().encode(formatJson("Batch.Item", { index: 0, answer }));
}

/** Pads the page to the size that real entries and proofs have. */
function createBody({ after, limit }: Call_Read): Uint8Array {
  const start = after === NEWEST_ENTRIES ? ENTRY_COUNT - limit : Number(after);
  const pageEntries = entries.slice(start, start + limit);
  const body = new Uint8Array(PROOF_BYTES + ENTRY_BYTES * pageEntries.length).fill(0x20);
  body.set(
    formatAnswer({
      kind: "wallet_page",
      state: { key: ZERO, balance: BigInt(ENTRY_COUNT), sequence: BigInt(ENTRY_COUNT), head: ZERO },
      statePath: { index: 0, siblings: [] },
      header: { ancestors: [], certificate },
      entries: pageEntries,
    }),
  );
  return body;
}

/** Reads up to 1,000 entries within 60 s. */
async function readPage(context: TestContext, after: bigint, bytesPerTick: number) {
  let nowMs = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Math, "random", () => 0.5);
  const redirect = formatAnswer({
    kind: "problem",
    code: "not_operator",
    detail: "",
    operatorUrl: "https://node-0.example",
  });
  /** The undelivered bytes of each open response. */
  const bodies = new Map<ReadableStreamDefaultController, Uint8Array>();
  const fetchAnswer: typeof fetch = async (url, init) => {
    const [ledgerCall] = parseJson("Batch", `${init?.body}`).calls;
    assert.equal(ledgerCall?.call.kind, "read");
    if (!ledgerCall.escalate && !`${url}`.includes("node-0")) return new Response(redirect.slice());
    const body = createBody(ledgerCall.call);
    const start = (controller: ReadableStreamDefaultController) => {
      bodies.set(controller, body);
      init?.signal?.addEventListener("abort", () => {
        if (bodies.delete(controller)) controller.error(init.signal?.reason);
      });
    };
    return new Response(new ReadableStream({ start }));
  };
  const network = { version: 1, networkId: "", chainKey: "", blockIntervalMs: 10_000 };
  const client = new NetworkClient(
    { ...network, chainUrl: "https://chain.example" },
    { fetch: fetchAnswer },
  );
  client.chain.getCachedRoute = () => ROUTE;
  client.verifier.verifyPage = async () => {};
  const reader = new HistoryReader(client, formatAddress({ ledger: 0, key: ZERO }), () => ({
    kind: "payment",
    token: ZERO,
  }));
  let isDone = false;
  const page = runWithTimeout(60_000, undefined, (signal) => reader.readPage(after, 1000, signal));
  const markDone = () => {
    isDone = true;
  };
  page.then(markDone, markDone);
  while (!isDone) {
    const shareBytes = Math.floor(bytesPerTick / bodies.size);
    for (const [controller, body] of bodies) {
      controller.enqueue(body.subarray(0, shareBytes));
      bodies.set(controller, body.subarray(shareBytes));
      if (shareBytes < body.length) continue;
      bodies.delete(controller);
      controller.close();
    }
    await setImmediate();
    nowMs += TICK_MS;
    context.mock.timers.tick(TICK_MS);
  }
  return page;
}

for (const [kilobitRate, after, start] of [
  [1600, 0n, 0],
  [400, 0n, 0],
  [400, NEWEST_ENTRIES, 100],
  [400, 200n, 200],
  [200, 0n, 0],
] as const) {
  test(`a page after=${after} arrives within 60 s at ${kilobitRate} kbit/s`, async (context) => {
    const page = await readPage(context, after, (kilobitRate * TICK_MS) / 8);
    assert.deepEqual(page.entries, entries.slice(start, start + 1000));
  });
}
