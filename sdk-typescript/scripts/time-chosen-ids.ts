// Compares payments per second under ids that a backend chooses and ids that the SDK chooses.
// The workers share one wallet, and then each has its own.
// Usage: tsx sdk-typescript/scripts/time-chosen-ids.ts NETWORK_FILE KEY_FILE ADDRESS [WORKER_COUNT]
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createKey, createRequestId, NetworkClient, Wallet } from "../src/index.js";
import { readKeyFile } from "../src/node.js";

/** The first round warms up. */
const ROUND_COUNT = 4;
/** Short turns expose both kinds of ids to the same load of the host. */
const TURN_COUNT = 8;
const TURN_MS = 1000;
const [networkFile = "", keyFile = "", to = "", workerCount = 256] = process.argv.slice(2);
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const funder = new Wallet(client, await readKeyFile(keyFile));

async function createFundedWallet(): Promise<Wallet> {
  const wallet = new Wallet(client, createKey(funder.ledger));
  await wallet.openWallet();
  await funder.sendPayment({ to: wallet.address, amount: 100_000n });
  return wallet;
}

async function measureRate(wallets: Wallet[], chooseId: () => string | undefined): Promise<number> {
  const startedAtMs = performance.now();
  let paymentCount = 0;
  const runWorker = async (wallet: Wallet) => {
    for (; performance.now() - startedAtMs < TURN_MS; paymentCount++) {
      const { status, isRepeat } = await wallet.sendPayment({ id: chooseId(), to, amount: 1n });
      assert.deepEqual([status, isRepeat], ["completed", undefined]);
    }
  };
  await Promise.all(wallets.map(runWorker));
  return (paymentCount * 1000) / (performance.now() - startedAtMs);
}

const sharedWallets = Array<Wallet>(Number(workerCount)).fill(funder);
for (const wallets of [sharedWallets, await Promise.all(sharedWallets.map(createFundedWallet))]) {
  for (let round = 0; round < ROUND_COUNT; round++) {
    let [sdkRate, chosenRate] = [0, 0];
    for (let turn = 0; turn < TURN_COUNT; turn++) {
      sdkRate += (await measureRate(wallets, () => undefined)) / TURN_COUNT;
      chosenRate += (await measureRate(wallets, () => createRequestId())) / TURN_COUNT;
    }
    console.log(
      `wallets=${new Set(wallets).size} round=${round} sdk_per_s=${Math.round(sdkRate)} chosen_per_s=${Math.round(chosenRate)}`,
    );
  }
}
