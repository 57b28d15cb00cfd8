// Prints the longest wait of a stream of payments while a ledger's leader is killed or frozen.
// Usage: tsx sdk-typescript/scripts/time-failover.ts SIGKILL|SIGSTOP
import assert from "node:assert/strict";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { Cluster } from "../test/cluster.js";

const PAYMENT_COUNT = 160;
const PAYMENT_INTERVAL_MS = 50;
const signal = process.argv[2];
if (signal !== "SIGKILL" && signal !== "SIGSTOP")
  throw new Error("expected the argument SIGKILL or SIGSTOP");

const cluster = new Cluster();
try {
  await cluster.startCluster({ blockInterval: "10s" });
  const client = cluster.createClient();
  const { wallet: payer } = await cluster.createWallet(client, 0, 1_000_000n);
  const { wallet: payee } = await cluster.createWallet(client, 1);
  const timePayments = () =>
    Promise.all(
      Array.from({ length: PAYMENT_COUNT }, async (_, index) => {
        const scheduledAtMs = performance.now() + index * PAYMENT_INTERVAL_MS;
        await waitForDelay(index * PAYMENT_INTERVAL_MS);
        const [from, to] = index % 2 ? [payee, payer] : [payer, payee];
        assert.equal((await from.sendPayment({ to: to.address, amount: 1n })).status, "completed");
        return performance.now() - scheduledAtMs;
      }),
    );
  await payer.sendPayment({ to: payee.address, amount: 10_000n });
  await timePayments();
  const healthyWaitsMs = await timePayments();
  const leader = (await client.listLedgers())[0]?.leader ?? assert.fail("ledger=0 has no leader");
  setTimeout(() => cluster.signalNode(leader, signal), 1000);
  const faultyWaitsMs = await timePayments().finally(
    () => signal === "SIGSTOP" && cluster.signalNode(leader, "SIGCONT"),
  );
  const formatLongest = (waitsMs: number[]) => `${Math.round(Math.max(...waitsMs))} ms`;
  console.log(
    `longest wait: ${formatLongest(healthyWaitsMs)} before, ${formatLongest(faultyWaitsMs)} with ${signal}`,
  );
} finally {
  await cluster.deleteCluster();
}
