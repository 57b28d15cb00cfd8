// Times three batches, a repeat and then a small batch on a new local cluster.
// Usage: tsx sdk-typescript/scripts/time-batch.ts [ROW_COUNT] [RECIPIENT_COUNT]
import assert from "node:assert/strict";
import { createKey, createRequestId, Wallet } from "../src/index.js";
import { Cluster } from "../test/cluster.js";

const LEDGER_COUNT = 7;
const OPEN_GROUP_SIZE = 1000;
const rowCount = Number(process.argv[2] ?? 20_000);
const recipientCount = Number(process.argv[3] ?? rowCount);

const cluster = new Cluster();
try {
  await cluster.startCluster();
  const setupClient = cluster.createClient();
  const funds = BigInt(rowCount) * 1000n;
  const { key, wallet } = await cluster.createWallet(setupClient, 0, funds);
  const payees = Array.from(
    { length: recipientCount },
    (_, index) => new Wallet(setupClient, createKey(index % LEDGER_COUNT)),
  );
  for (let index = 0; index < recipientCount; index += OPEN_GROUP_SIZE)
    await Promise.all(
      payees.slice(index, index + OPEN_GROUP_SIZE).map((payee) => payee.openWallet()),
    );
  const rows = Array.from({ length: rowCount }, (_, index) => ({
    to: payees[index % recipientCount]?.address ?? "",
    amount: 100n,
    memo: `salary ${index}`,
  }));

  console.log("| run | seconds | CPU seconds |\n| --- | --- | --- |");
  const ids = [createRequestId(), createRequestId(), createRequestId()];
  for (const [index, id] of [...ids, ids[0] as string].entries()) {
    const [startedAtMs, startUsage] = [performance.now(), process.cpuUsage()];
    const results = await new Wallet(cluster.createClient(), key).sendBatch({
      id,
      rows,
      allowsSimilarRows: true,
    });
    const seconds = (performance.now() - startedAtMs) / 1000;
    const { user, system } = process.cpuUsage(startUsage);
    assert.equal(results.filter(({ status }) => status === "completed").length, rowCount);
    const label = index < ids.length ? `batch ${index + 1}` : "batch 1 again";
    console.log(`| ${label} | ${seconds.toFixed(1)} | ${((user + system) / 1e6).toFixed(1)} |`);
  }
  const smallRows = rows.slice(0, 10).map((row) => ({ ...row, memo: "bonus" }));
  const smallStartMs = performance.now();
  await wallet.sendBatch({ id: createRequestId(), rows: smallRows, allowsSimilarRows: true });
  console.log(
    `| ${smallRows.length} rows | ${((performance.now() - smallStartMs) / 1000).toFixed(1)} | |`,
  );
  const startedAtMs = performance.now();
  const singleRows = rows.slice(0, 1000);
  await Promise.all(singleRows.map((row) => wallet.sendPayment(row)));
  const seconds = (performance.now() - startedAtMs) / 1000;
  console.log(`| ${singleRows.length} concurrent sendPayment calls | ${seconds.toFixed(1)} | |`);
  const expectedCost =
    BigInt(ids.length * rowCount + smallRows.length + singleRows.length) *
    (100n + (await wallet.getFee()));
  assert.equal(await wallet.getBalance(), funds - expectedCost);
} finally {
  await cluster.deleteCluster();
}
