// Usage: node pay.mjs NETWORK_FILE KEY_FILE ADDRESS AMOUNT RECEIPT_FILE
import { readFileSync, writeFileSync } from "node:fs";
import { formatJson, NetworkClient, Wallet } from "@tarnwell/sdk";
import { readKeyFile } from "@tarnwell/sdk/node";

const [networkFile, keyFile, to, amount, receiptFile] = process.argv.slice(2);
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const wallet = new Wallet(client, await readKeyFile(keyFile, process.env.TARNWELL_PASSPHRASE));
const result = await wallet.sendPayment({ to, amount: BigInt(amount), memo: "order 17" });
console.log(result.status, result.id);
if (result.status === "completed")
  writeFileSync(receiptFile, formatJson("Receipt", result.receipt));
else process.exitCode = 1;
