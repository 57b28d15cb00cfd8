// Runs the dispatcher on a mock clock, against healthy nodes whose responses share one link.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { type ChainFact_Route, formatJson, NetworkClient } from "../src/index.js";
import { runWithTimeout } from "../src/timeouts.js";
import { expectFailure } from "./expected-failure.js";
import { certificate } from "./mock-routes.js";

const TICK_MS = 100;
/** The size of a page of 1,000 entries. */
const ANSWER_BYTES = 500_000;
const NODES = [0, 1, 2, 3, 4, 5];
const ROUTE = {
  ledger: { id: 0, currentEpoch: 1 },
  epochs: [{ epoch: 1, operator: 0, members: NODES.slice(1).map((operator) => ({ operator })) }],
  operators: NODES.map((id) => ({ id, apiUrl: `https://node-${id}.example` })),
} as ChainFact_Route;

function formatAnswer(answer: unknown): Uint8Array {
  return new TextEncoder().encode(JSON.stringify({ index: 0, answer }));
}

test("an answer that takes 10 s to download arrives within the timeout of 60 s", async (context) => {
  let nowMs = 0;
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Math, "random", () => 0.5);
  const head = formatAnswer(JSON.parse(formatJson("Answer", { kind: "head", certificate })));
  const body = new Uint8Array(ANSWER_BYTES).fill(0x20);
  body.set(head);
  const redirect = formatAnswer({
    kind: "problem",
    code: "not_operator",
    detail: "",
    operator_url: "https://node-0.example",
  });

  const readAnswer = async (bytesPerTick: number) => {
    /** The number of delivered bytes of each open response. */
    const offsets = new Map<ReadableStreamDefaultController, number>();
    const fetchAnswer: typeof fetch = async (url, init) => {
      const isEscalated = `${init?.body}`.includes('"escalate":true');
      if (!isEscalated && !`${url}`.includes("node-0")) return new Response(redirect.slice());
      const start = (controller: ReadableStreamDefaultController) => {
        offsets.set(controller, 0);
        init?.signal?.addEventListener("abort", () => {
          if (offsets.delete(controller)) controller.error(init.signal?.reason);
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
    const call = { kind: "read", wallet: "00".repeat(32), after: 0n, limit: 1000 } as const;
    let outcome: string | undefined;
    runWithTimeout(60_000, undefined, (signal) =>
      client.dispatcher.sendUntilVerified(
        { ledger: 0, call, answerKind: "head", verifyAnswer: async () => {} },
        signal,
      ),
    ).then(
      (answer) => (outcome = answer.kind),
      (error) => (outcome = error.name),
    );
    while (!outcome) {
      const shareBytes = Math.floor(bytesPerTick / offsets.size);
      for (const [controller, offset] of offsets) {
        controller.enqueue(body.subarray(offset, offset + shareBytes));
        offsets.set(controller, offset + shareBytes);
        if (offset + shareBytes < ANSWER_BYTES) continue;
        offsets.delete(controller);
        controller.close();
      }
      await setImmediate();
      nowMs += TICK_MS;
      context.mock.timers.tick(TICK_MS);
    }
    return outcome;
  };
  assert.equal(await readAnswer(20_000), "head");
  const outcome = await readAnswer(5000);
  assert.match(outcome, /^(head|TimeoutError)$/);
  await expectFailure("history-page-livelock", () => assert.equal(outcome, "head"));
});
