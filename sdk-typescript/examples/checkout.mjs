// Usage: node checkout.mjs NETWORK_FILE VIEW_KEY_FILE AMOUNT
import { readFileSync } from "node:fs";
import { createPaymentRequest, formatPaymentUri, NetworkClient, WalletReader } from "@tarnwell/sdk";
import { readKeyFile } from "@tarnwell/sdk/node";

const [networkFile, keyFile, amount] = process.argv.slice(2);
const client = NetworkClient.parseNetworkFile(readFileSync(networkFile, "utf8"));
const shop = new WalletReader(client, await readKeyFile(keyFile, process.env.TARNWELL_PASSPHRASE));
const expiresAt = new Date(Date.now() + 15 * 60_000);
const request = createPaymentRequest({ to: shop.address, amount: BigInt(amount), expiresAt });
console.log(formatPaymentUri(request));
const result = await shop.waitForPayment(request, { timeoutMs: Infinity });
if (result.status === "completed") console.log(`paid by ${result.credit.counterparty}`);
else throw new Error(`status=${result.status}`, { cause: result.cause });
