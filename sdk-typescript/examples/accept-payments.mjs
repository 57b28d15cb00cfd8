// Usage: node accept-payments.mjs NETWORK_FILE VIEW_KEY_FILE CURSOR
import { readFileSync } from "node:fs";
import { NetworkClient, WalletReader } from "@tarnwell/sdk";
import { readKeyFile } from "@tarnwell/sdk/node";

const [networkFile, keyFile, cursor] = process.argv.slice(2);
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const shop = new WalletReader(client, await readKeyFile(keyFile, process.env.TARNWELL_PASSPHRASE));
for await (const entry of shop.followHistory({ after: BigInt(cursor) })) {
  if (entry.type === "credit") console.log(`cursor=${entry.sequence} amount=${entry.amount}`);
}
