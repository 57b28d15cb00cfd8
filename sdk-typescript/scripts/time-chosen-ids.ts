// Compares payments per second under ids that a backend chooses and ids that the SDK chooses.
// Usage: tsx sdk-typescript/scripts/time-chosen-ids.ts NETWORK_FILE KEY_FILE ADDRESS [WORKER_COUNT]
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createRequestId, NetworkClient, Wallet } from "../src/index.js";
import { readKeyFile } from "../src/node.js";

/** The first round warms up. */
const ROUND_COUNT = 4;
const ROUND_MS = 8000;
const [networkFile = "", keyFile = "", to = "", workerCount = 256] = process.argv.slice(2);
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const wallet = new Wallet(client, await readKeyFile(keyFile));

async function measureRate(chooseId: () => string | undefined): Promise<number> {
  const startedAtMs = performance.now();
  let paymentCount = 0;
  const runWorker = async () => {
    for (; performance.now() - startedAtMs < ROUND_MS; paymentCount++) {
      const { status, isRepeat } = await wallet.sendPayment({ id: chooseId(), to, amount: 1n });
      assert.deepEqual([status, isRepeat], ["completed", undefined]);
    }
  };
  await Promise.all(Array.from({ length: Number(workerCount) }, runWorker));
  return Math.round((paymentCount * 1000) / (performance.now() - startedAtMs));
}

for (let round = 0; round < ROUND_COUNT; round++) {
  const sdkRate = await measureRate(() => undefined);
  const chosenRate = await measureRate(() => createRequestId());
  console.log(`round=${round} sdk_per_s=${sdkRate} chosen_per_s=${chosenRate}`);
}
