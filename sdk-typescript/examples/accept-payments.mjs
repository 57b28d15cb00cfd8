// Usage: node accept-payments.mjs NETWORK_FILE ADDRESS CURSOR
import { readFileSync } from "node:fs";
import { NetworkClient, WalletReader } from "@tarnwell/sdk";

const [networkFile, address, cursor] = process.argv.slice(2);
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const shop = new WalletReader(client, address);
for await (const entry of shop.followHistory({ after: BigInt(cursor) })) {
  if (entry.type === "credit") console.log(`cursor=${entry.sequence} amount=${entry.amount}`);
}
