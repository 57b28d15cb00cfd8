// Times a process's first cross-ledger payment, sequential ones, and concurrent ones of many wallets.
// Usage: tsx sdk-typescript/scripts/time-payments.ts NETWORK_FILE KEY_FILE ADDRESS
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createKey, NetworkClient, parseAddress, Wallet } from "../src/index.js";
import { readKeyFile } from "../src/node.js";

const SEQUENTIAL_COUNT = 100;
const WALLET_COUNT = 128;
const PAYMENTS_PER_WALLET = 20;
const ROUND_COUNT = 3;
const [networkFile = "", keyFile = "", to = ""] = process.argv.slice(2);

async function timePayment(wallet: Wallet): Promise<number> {
  const startedAtMs = performance.now();
  assert.equal((await wallet.sendPayment({ to, amount: 1n })).status, "completed");
  return performance.now() - startedAtMs;
}

/** Each wallet sends paymentCount payments, one at a time. */
async function measurePayments(label: string, wallets: Wallet[], paymentCount: number) {
  const startUsage = process.cpuUsage();
  const latenciesMs: number[] = [];
  await Promise.all(
    wallets.map(async (wallet) => {
      for (let index = 0; index < paymentCount; index++)
        latenciesMs.push(await timePayment(wallet));
    }),
  );
  const { user, system } = process.cpuUsage(startUsage);
  const medianMs = latenciesMs.sort((first, second) => first - second)[latenciesMs.length >> 1];
  const cpuUs = (user + system) / latenciesMs.length;
  console.log(`${label} median_ms=${medianMs?.toFixed(1)} cpu_us=${cpuUs.toFixed(0)}`);
}

const startedAtMs = performance.now();
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const payer = new Wallet(client, await readKeyFile(keyFile));
await timePayment(payer);
console.log(`first_ms=${(performance.now() - startedAtMs).toFixed(0)}`);
await measurePayments("sequential", [payer], SEQUENTIAL_COUNT);

const { ledger } = parseAddress(payer.address);
const wallets = Array.from({ length: WALLET_COUNT }, () => new Wallet(client, createKey(ledger)));
await Promise.all(
  wallets.map(async (wallet) => {
    await wallet.openWallet();
    await payer.sendPayment({ to: wallet.address, amount: 100_000n });
  }),
);
for (let round = 0; round < ROUND_COUNT; round++)
  await measurePayments("concurrent", wallets, PAYMENTS_PER_WALLET);
