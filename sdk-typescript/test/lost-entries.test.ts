// Statements on a real cluster, whose nodes appear to have lost some of a wallet's entries.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { createRequestId, formatJson, parseJson, Wallet } from "../src/index.js";
import type { Call } from "../src/schema.generated.js";
import { Cluster } from "./cluster.js";

const [FIRST_LOST, LAST_LOST, ENTRY_COUNT] = [6, 12, 17];

type Read = Extract<Call, { kind: "read" }>;

const cluster = new Cluster();
/** The time of each entry, by its sequence. */
const times = new Map<number, Date>();
let createReader: (isUnavailable: (read: Read) => boolean) => Wallet;
let reader: Wallet;

before(async () => {
  await cluster.startCluster();
  const client = cluster.createClient();
  const { wallet, key } = await cluster.createWallet(client, 0, 1000n);
  const { wallet: payee } = await cluster.createWallet(client, 0);
  for (let sequence = 3; sequence <= ENTRY_COUNT; sequence++)
    await wallet.sendPayment({ to: payee.address, amount: 1n });
  for await (const { sequence, timeMillis } of wallet.readStatement())
    times.set(Number(sequence), new Date(Number(timeMillis)));
  createReader = (isUnavailable) => {
    const gapClient = cluster.createClient({
      async fetch(url, init) {
        const call = `${url}`.endsWith("/v1/batch")
          ? parseJson("Batch", `${init?.body}`).calls[0]?.call
          : undefined;
        if (call?.kind !== "read" || !isUnavailable(call)) return fetch(url, init);
        const answer = { kind: "problem", code: "unavailable", detail: "history gap" } as const;
        return new Response(formatJson("Batch.Item", { index: 0, answer }));
      },
    });
    return new Wallet(gapClient, key);
  };
  reader = createReader(
    (read) => read.after < LAST_LOST && Number(read.after) + read.limit >= FIRST_LOST,
  );
});

after(() => cluster.deleteCluster());

async function listSequences(
  first: number,
  last: number,
  timeoutMs: number,
  wallet = reader,
): Promise<number[]> {
  const sequences: number[] = [];
  for await (const entry of wallet.readStatement({
    from: times.get(first),
    to: times.get(last + 1),
    timeoutMs,
  }))
    sequences.push(Number(entry.sequence));
  return sequences;
}

test("a statement of a period after lost entries completes", async () => {
  assert.deepEqual(await listSequences(14, 17, 60_000), [14, 15, 16, 17]);
});

test("a statement of a period before lost entries completes", async () => {
  assert.deepEqual(await listSequences(2, 4, 60_000), [2, 3, 4]);
});

test("a statement omits no lost entry", async () => {
  for (const [first, last] of [
    [4, 7],
    [12, 14],
  ] as const)
    await assert.rejects(listSequences(first, last, 3000), { name: "TimeoutError" });
});

test("a statement has no earlier entry if the search for its start is answered unavailable", async () => {
  const wallet = createReader((read) => read.limit === 1);
  assert.deepEqual(await listSequences(14, 17, 60_000, wallet), [14, 15, 16, 17]);
  assert.deepEqual(await listSequences(9, 11, 60_000, wallet), [9, 10, 11]);
});

test("a statement's balances need only the entries at its boundaries", async () => {
  const readBalances = async (first: number, last: number, timeoutMs: number) => {
    const period = { from: times.get(first), to: times.get(last + 1), timeoutMs };
    const { ledgerTime, ...statement } = await reader.getStatement(period);
    return Object.values(statement);
  };
  // Entry 2 has the balance 1000, and each later one is a debit of 2.
  assert.deepEqual(await readBalances(1, 2, 60_000), [0n, 0n, 2n, 1000n]);
  assert.deepEqual(await readBalances(4, 14, 60_000), [3n, 998n, 14n, 976n]);
  assert.deepEqual(await readBalances(15, 14, 60_000), [14n, 976n, 14n, 976n]);
  assert.deepEqual(await readBalances(15, 17, 60_000), [14n, 976n, 17n, 970n]);
  await assert.rejects(readBalances(2, 8, 3000), { name: "TimeoutError" });
  await assert.rejects(reader.getStatement({ to: new Date("2999-01-01") }), {
    name: "OpenPeriodError",
  });
});

test("a leader can neither hide a row's batch nor name another", async () => {
  const { wallet, key } = await cluster.createWallet(cluster.createClient(), 1, 1000n);
  const rows = [{ to: wallet.address, amount: 1n }];
  const [other] = await wallet.sendSplit({ id: "other", rows });
  await wallet.sendSplit({ id: "Order 17", rows });
  for (const hidesBatch of [true, false]) {
    let falseAnswerCount = 0;
    const client = cluster.createClient({
      async fetch(url, init) {
        if (!`${url}`.endsWith("/v1/batch")) return fetch(url, init);
        const batch = parseJson("Batch", `${init?.body}`);
        for (const { call, escalate } of batch.calls) {
          if (call.kind !== "get_row_outcomes" || escalate) continue;
          falseAnswerCount++;
          call.rowId = hidesBatch ? createRequestId() : (other?.id as string);
        }
        return fetch(url, { ...init, body: formatJson("Batch", batch) });
      },
    });
    const misledWallet = new Wallet(client, key);
    const batches: string[] = [];
    for await (const { batchName } of misledWallet.readStatementRows(await wallet.getStatement()))
      if (batchName) batches.push(batchName);
    assert.deepEqual(batches, ["other", "Order 17"]);
    assert.notEqual(falseAnswerCount, 0);
  }
});
