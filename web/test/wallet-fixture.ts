// One cluster and one browser for all wallet tests.
import { mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before } from "node:test";
import { createKey, formatKeyFile, NetworkClient, Wallet, type WalletKey } from "@tarnwell/sdk";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";
import { Cluster } from "../../sdk-typescript/test/cluster.js";
import { launchBrowser, openPage } from "./browser.js";
import { chooseKeyFile, clickButton, fillNewPassphrase } from "./wallet-driver.js";

export const cluster = new Cluster();
export const { directory } = cluster;
/** Uncaught errors and CSP violations of all pages */
export const errors: string[] = [];
export let browser: Browser;
export let chainUrl: string;
export let client: NetworkClient;
let treasury: Wallet;

before(async () => {
  [chainUrl, browser] = await Promise.all([cluster.startCluster(), launchBrowser()]);
  client = NetworkClient.parseNetworkFile(cluster.readNetworkFile());
  treasury = await createSdkWallet();
  await cluster.fundWallet(treasury.address, 1_000_000n);
});

after(async () => {
  await browser?.close();
  await cluster.deleteCluster();
});

export function writeFile(name: string, content: string | Uint8Array): string {
  const file = join(mkdtempSync(join(directory, "file-")), name);
  writeFileSync(file, content, { mode: 0o600 });
  return file;
}

export function openWalletPage(options?: BrowserContextOptions): Promise<Page> {
  return openPage(browser, `${chainUrl}/#wallet`, errors, options);
}

export async function fundWallet(to: string, amount: bigint, memo = ""): Promise<void> {
  await treasury.sendPayment({ to, amount, memo });
}

export async function createSdkWallet(key = createKey(3)): Promise<Wallet> {
  const wallet = new Wallet(client, key);
  await wallet.openWallet();
  return wallet;
}

export async function importKey(page: Page, key: WalletKey): Promise<void> {
  await chooseKeyFile(page, writeFile("key.json", formatKeyFile(key)));
  await fillNewPassphrase(page.locator("#import"));
  await clickButton(page, "Import wallet");
}

/** Opens a new wallet without a recovery key in a new profile. */
export async function openFundedWallet(amount: bigint, options?: BrowserContextOptions) {
  const key = createKey(1);
  const [wallet, page] = await Promise.all([createSdkWallet(key), openWalletPage(options)]);
  await fundWallet(wallet.address, amount);
  await importKey(page, key);
  await page.locator("#address").waitFor();
  return { key, wallet, page };
}

/** Fails the page's requests that contain `text`, until page.unrouteAll. */
export async function blockCalls(page: Page, text: string): Promise<void> {
  await page.route("**/v1/batch", (route) =>
    route.request().postData()?.includes(text) ? route.abort() : route.continue(),
  );
}

/** Unloads the page before its blocked calls can pass. */
export async function reloadUnblocked(page: Page): Promise<void> {
  await page.goto("about:blank");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(`${chainUrl}/#wallet`);
}
