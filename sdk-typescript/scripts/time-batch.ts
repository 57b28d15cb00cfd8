// Times a payroll and its repeat on a new local cluster, with the command line and with this SDK.
// Each row has its own recipient. Needs GNU time. MEMORY_MIB sizes the payers' heaps for that much memory.
// Usage: tsx sdk-typescript/scripts/time-batch.ts [ROW_COUNT] [MEMORY_MIB]
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { createKey, Wallet } from "../src/index.js";
import { writeKeyFile } from "../src/node.js";
import { Cluster, env, LAUNCHER, runProgram } from "../test/cluster.js";

const LEDGER_COUNT = 7;
const OPEN_GROUP_SIZE = 1000;
const WARM_UP_ROW_COUNT = 2000;
const AMOUNT = 100n;
const PAYER_SCRIPT = fileURLToPath(new URL("pay-rows.ts", import.meta.url));
const rowCount = Number(process.argv[2] ?? 20_000);
const memoryMib = Number(process.argv[3]);
const memoryLimits = memoryMib && {
  JAVA_TOOL_OPTIONS: `-XX:MaxRAM=${memoryMib}m`,
  NODE_OPTIONS: `--max-old-space-size=${Math.floor(memoryMib * 0.6)}`,
};

env.JAVA_TOOL_OPTIONS = "";
const cluster = new Cluster();
const { directory, networkFile } = cluster;

const PAYERS: Record<string, (keyFile: string, id: string, csvFile: string) => string[]> = {
  cli: (keyFile, id, csvFile) => [
    LAUNCHER,
    ...["wallet", "pay-batch", "--network", networkFile, "--key", keyFile, "--id", id, csvFile],
  ],
  typescript: (...payroll) => ["node", "--import=tsx", PAYER_SCRIPT, networkFile, ...payroll],
};

async function openRecipients(): Promise<string[]> {
  const client = cluster.createClient();
  const addresses: string[] = [];
  while (addresses.length < rowCount) {
    const wallets = Array.from(
      { length: Math.min(OPEN_GROUP_SIZE, rowCount - addresses.length) },
      (_, index) => new Wallet(client, createKey(index % LEDGER_COUNT)),
    );
    await Promise.all(wallets.map((wallet) => wallet.openWallet()));
    addresses.push(...wallets.map(({ address }) => address));
  }
  return addresses;
}

async function measureProgram(commandLine: string[]): Promise<string> {
  const usageFile = join(directory, "usage");
  await runProgram("time", ["--format=%e %U %S %M", `--output=${usageFile}`, ...commandLine], {
    env: { ...env, ...(memoryLimits || {}) },
    maxBuffer: 1 << 30,
  });
  const [seconds, user = 0, system = 0, peakKib = 0] = readFileSync(usageFile, "utf8")
    .split(" ")
    .map(Number);
  return `seconds=${seconds} cpu_seconds=${(user + system).toFixed(1)} peak_mib=${peakKib >> 10}`;
}

/** Pays from a new wallet, whose balance must then be exactly 0. */
async function measurePayroll(payerName: string, id: string, recipients: string[]) {
  const [keyFile, csvFile] = [join(directory, `${id}.key`), join(directory, `${id}.csv`)];
  const { key, wallet } = await cluster.createWallet(cluster.createClient(), 0);
  const cost = BigInt(recipients.length) * (AMOUNT + (await wallet.getFee()));
  await Promise.all([cluster.fundWallet(wallet.address, cost), writeKeyFile(keyFile, key, null)]);
  const rows = recipients.map((address, index) => `${address},${AMOUNT},salary ${index}`);
  writeFileSync(csvFile, ["address,amount,memo", ...rows].join("\n"));
  for (const run of ["first", "repeat"]) {
    const usage = await measureProgram(PAYERS[payerName]?.(keyFile, id, csvFile) ?? []);
    assert.equal(await wallet.getBalance(), 0n);
    console.log(`payer=${payerName} rows=${rows.length} run=${run} ${usage}`);
  }
}

try {
  await cluster.startCluster({ blockInterval: "10s" });
  const recipients = await openRecipients();
  for (const payerName of Object.keys(PAYERS)) {
    await measurePayroll(payerName, `${payerName}-warm-up`, recipients.slice(0, WARM_UP_ROW_COUNT));
    await measurePayroll(payerName, payerName, recipients);
  }
} finally {
  await cluster.deleteCluster();
}
