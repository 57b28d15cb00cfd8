// What the page has stored before it contacts the ledger survives a crash of the browser.
import assert from "node:assert/strict";
import { mkdtempSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { createKey, Wallet } from "@tarnwell/sdk";
import { readKeyFile } from "@tarnwell/sdk/node";
import type { Page } from "playwright-core";
import { launchPersistentBrowser, openTab } from "./browser.js";
import {
  clickButton,
  fillNewPassphrase,
  PASSPHRASE,
  readStorage,
  saveDownload,
  submitPayment,
  unlockWallet,
  waitForAttempt,
} from "./wallet-driver.js";
import {
  blockCalls,
  chainUrl,
  client,
  createSdkWallet,
  directory,
  errors,
  fundWallet,
  importKey,
  openFundedWallet,
} from "./wallet-fixture.js";

async function openProfile(profileDirectory: string): Promise<Page> {
  return openTab(await launchPersistentBrowser(profileDirectory), `${chainUrl}/#wallet`, errors);
}

/** Returns a page whose imported key is on disk, because its browser has been closed once. */
async function openImportedWallet() {
  const key = createKey(1);
  const wallet = await createSdkWallet(key);
  await fundWallet(wallet.address, 1000n);
  const profileDirectory = mkdtempSync(join(directory, "profile-"));
  const firstPage = await openProfile(profileDirectory);
  await importKey(firstPage, key);
  await firstPage.locator("#address").waitFor();
  await firstPage.context().close();
  const page = await openProfile(profileDirectory);
  await unlockWallet(page);
  return { wallet, page, profileDirectory };
}

/** Runs `action`, and kills the browser's process group at the first request that contains `text`. */
async function crashAtRequest(page: Page, text: string, action: () => Promise<void>) {
  const browser = page.context().browser() ?? assert.fail("the context has no browser");
  const session = await browser.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const pid = processInfo.find(({ type }) => type === "browser")?.id ?? assert.fail("no pid");
  await blockCalls(page, text);
  await Promise.all([
    page.waitForRequest((request) => request.postData()?.includes(text) === true),
    action(),
  ]);
  const disconnection = new Promise((resolve) => browser.once("disconnected", resolve));
  process.kill(-pid, "SIGKILL");
  await disconnection;
}

test("browser crash: a payment that has left continues, and is paid once", async (context) => {
  const [{ page, profileDirectory }, payee] = await Promise.all([
    openImportedWallet(),
    createSdkWallet(),
  ]);
  await crashAtRequest(page, '"kind":"submit"', () => submitPayment(page, payee.address, "700"));
  const restarted = await openProfile(profileDirectory);
  context.after(() => restarted.context().close());
  await restarted.getByText("Unlock your wallet").waitFor();
  assert.equal(await restarted.getByText("1 unfinished payment").count(), 1);
  await unlockWallet(restarted);
  await waitForAttempt(restarted, /700 to tw1.*Completed/);
  assert.equal(await payee.getBalance(), 700n);
});

test("browser crash: a recovery key that has left is kept, until the user removes it", async (context) => {
  const { page, profileDirectory } = await openImportedWallet();
  const panel = page.locator("#recovery-key");
  await panel.locator("summary").click();
  await fillNewPassphrase(panel);
  await crashAtRequest(page, "set_recovery_key", () => clickButton(panel, "Create recovery key"));
  const restarted = await openProfile(profileDirectory);
  context.after(() => restarted.context().close());
  await unlockWallet(restarted);
  assert.match(await readStorage(restarted), /"role": ?"recovery"/);
  const prompt = restarted.locator("#unsaved-keys");
  const file = await saveDownload(prompt, "Save recovery key", directory);
  assert.equal(await new Wallet(client, await readKeyFile(file, PASSPHRASE)).getBalance(), 1000n);

  restarted.once("dialog", (dialog) => dialog.accept());
  await clickButton(restarted, "Remove key");
  await restarted.reload();
  await restarted.locator("#create").waitFor();
  assert.doesNotMatch(await readStorage(restarted), /encrypted_seed/);
});

test("without IndexedDB the key can be downloaded, and no payment leaves", async () => {
  const { page, wallet } = await openFundedWallet(100n);
  await page.addInitScript("delete globalThis.indexedDB");
  await page.reload();
  await unlockWallet(page);
  const file = await saveDownload(page.locator("main"), "Download key file", directory);
  assert.equal(await new Wallet(client, await readKeyFile(file, PASSPHRASE)).getBalance(), 100n);
  await submitPayment(page, wallet.address, "5");
  await waitForAttempt(page, /do not send it again.*indexedDB/);
  assert.equal(await wallet.getBalance(), 100n);
  await page.context().close();
});

test("a tab pays after the browser has closed its database connection", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(100n), createSdkWallet()]);
  const session = await page.context().newCDPSession(page);
  const origin = new URL(chainUrl).origin;
  await session.send("Storage.clearDataForOrigin", { origin, storageTypes: "indexeddb" });
  await submitPayment(page, payee.address, "40");
  await waitForAttempt(page, /Completed/);
  await page.context().close();
});
