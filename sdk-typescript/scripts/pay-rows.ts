// The payroll program that time-batch.ts measures. The file has a header, and no quoted cell.
// Usage: tsx sdk-typescript/scripts/pay-rows.ts NETWORK_FILE KEY_FILE BATCH_ID CSV_FILE
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { NetworkClient, Wallet } from "../src/index.js";
import { readKeyFile } from "../src/node.js";

const MAX_RECEIPT_COUNT = 20_000;
const [networkFile = "", keyFile = "", id = "", csvFile = ""] = process.argv.slice(2);
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const wallet = new Wallet(client, await readKeyFile(keyFile));
const rows = readFileSync(csvFile, "utf8")
  .split("\n")
  .slice(1)
  .map((line) => {
    const [to = "", amount = "", memo] = line.split(",");
    return { to, amount: BigInt(amount), memo };
  });
const results = await (rows.length > MAX_RECEIPT_COUNT
  ? wallet.streamBatch({ id, rows })
  : wallet.sendBatch({ id, rows }));
assert.equal(results.filter(({ status }) => status === "completed").length, rows.length);
