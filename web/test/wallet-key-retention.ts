// The page keeps each key that it creates until the user shows a saved copy.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  createKey,
  createKeyForWallet,
  formatKeyFile,
  inspectKeyFile,
  Wallet,
} from "@tarnwell/sdk";
import { readKeyFile } from "@tarnwell/sdk/node";
import type { Locator, Page } from "playwright-core";
import { waitUntil } from "../../sdk-typescript/test/cluster.js";
import { openTab } from "./browser.js";
import {
  chooseKeyFile,
  clickButton,
  createWallet,
  fillNewPassphrase,
  PASSPHRASE,
  saveDownload,
  unlockWallet,
  waitForBalance,
} from "./wallet-driver.js";
import {
  blockCalls,
  client,
  createSdkWallet,
  directory,
  errors,
  openFundedWallet,
  openWalletPage,
  reloadUnblocked,
  writeFile,
} from "./wallet-fixture.js";

async function listStoredPublicKeys(page: Page): Promise<string[]> {
  const texts: string[] = await page.evaluate(() => Object.values(localStorage));
  return texts
    .filter((text) => text.includes("encrypted_seed"))
    .map((text) => inspectKeyFile(text).publicKey);
}

/** The page's context must have acceptDownloads=false. */
async function failDownload(scope: Locator, buttonName: string): Promise<void> {
  const [download] = await Promise.all([
    scope.page().waitForEvent("download"),
    clickButton(scope, buttonName),
  ]);
  assert.notEqual(await download.failure(), null);
}

test("key retention: a blocked download keeps the recovery key, and the request to save it", async () => {
  const page = await openWalletPage({ acceptDownloads: false });
  await createWallet(page, 1);
  const prompt = page.locator("#unsaved-keys");
  await prompt.getByText("Save recovery key").waitFor();
  const publicKeys = new Set(await listStoredPublicKeys(page));
  assert.equal(publicKeys.size, 2);
  for (const role of ["wallet", "recovery"]) await failDownload(prompt, `Save ${role} key`);
  await page.reload();
  await unlockWallet(page);
  assert.deepEqual(new Set(await listStoredPublicKeys(page)), publicKeys);
  for (const role of ["wallet", "recovery"]) await prompt.getByText(`Save ${role} key`).waitFor();

  await prompt.getByLabel("Saved file").setInputFiles(writeFile("a", formatKeyFile(createKey(1))));
  await clickButton(prompt, "Check the file");
  await prompt.getByText("This is not one of the files above").waitFor();
  assert.deepEqual(new Set(await listStoredPublicKeys(page)), publicKeys);
  await page.context().close();
});

test("key retention: after a rotation whose download is blocked, the page asks to save the new key", async () => {
  const { page } = await openFundedWallet(5n, { acceptDownloads: false });
  const panel = page.locator("#replace-key");
  await panel.locator("summary").click();
  await panel.getByLabel("Passphrase").fill(PASSPHRASE);
  await failDownload(panel, "Replace key");
  await page.getByText("Wallet key replaced").waitFor();
  await page.locator("#pending-rotation").waitFor({ state: "detached" });
  await waitForBalance(page, "5");
  assert.equal(await page.getByRole("button", { name: "Save wallet key" }).count(), 1);
  await page.context().close();
});

test("key retention: a recovery whose answer is lost keeps the new key", async () => {
  const [wallet, page] = await Promise.all([createSdkWallet(), openWalletPage()]);
  const recoveryKey = createKeyForWallet(wallet.address, "recovery");
  await wallet.setRecoveryKey(recoveryKey);
  let isSubmitted = false;
  await page.route("**/v1/batch", async (route) => {
    if (!route.request().postData()?.includes("set_signing_key"))
      return isSubmitted ? route.abort() : route.continue();
    isSubmitted = true;
    await route.fetch();
    return route.abort();
  });
  await chooseKeyFile(page, writeFile("recovery.json", formatKeyFile(recoveryKey)));
  await fillNewPassphrase(page.locator("#import"));
  await clickButton(page, "Recover wallet");
  const readSigningKey = async () =>
    (await new Wallet(client, recoveryKey).getHistory()).keys.signingKey;
  await waitUntil(async () => (await readSigningKey()) !== wallet.publicKey);
  await reloadUnblocked(page);
  assert.deepEqual(await listStoredPublicKeys(page), [await readSigningKey()]);

  const file = await saveDownload(page.locator("#stored-keys"), "Save wallet key", directory);
  assert.equal(await new Wallet(client, await readKeyFile(file, PASSPHRASE)).getBalance(), 0n);
  await chooseKeyFile(page, file);
  await page.getByLabel("The file's passphrase").fill(PASSPHRASE);
  await clickButton(page, "Import wallet");
  await waitForBalance(page, "0");
  assert.equal(await page.locator("#unsaved-keys").count(), 0);
  await page.context().close();
});

test("a recovery needs no page of the history", async () => {
  const [wallet, page] = await Promise.all([createSdkWallet(), openWalletPage()]);
  const recoveryKey = createKeyForWallet(wallet.address, "recovery");
  await wallet.setRecoveryKey(recoveryKey);
  let isSubmitted = false;
  let pageReadCount = 0;
  await page.route("**/v1/batch", (route) => {
    const body = route.request().postData() ?? "";
    isSubmitted ||= body.includes("set_signing_key");
    if (!isSubmitted && /"limit":[1-9]/.test(body)) pageReadCount++;
    return route.continue();
  });
  await chooseKeyFile(page, writeFile("recovery.json", formatKeyFile(recoveryKey)));
  await fillNewPassphrase(page.locator("#import"));
  await clickButton(page, "Recover wallet");
  await waitForBalance(page, "0");
  assert.deepEqual({ isSubmitted, pageReadCount }, { isSubmitted: true, pageReadCount: 0 });
  await page.context().close();
});

test("key retention: the page asks the browser not to evict its storage", async () => {
  const page = await openWalletPage();
  await page.evaluate(`{
    const { persist } = StorageManager.prototype;
    StorageManager.prototype.persist = function () {
      globalThis.isPersistenceRequested = true;
      return persist.call(this);
    };
  }`);
  await createWallet(page, 1);
  await page.waitForFunction(() => "isPersistenceRequested" in globalThis);
  await page.context().close();
});

test("key retention: a pending rotation finishes after its new key has been used elsewhere", async () => {
  const { page, wallet } = await openFundedWallet(5n);
  const panel = page.locator("#replace-key");
  await panel.locator("summary").click();
  await panel.getByLabel("Passphrase").fill(PASSPHRASE);
  await blockCalls(page, "set_signing_key");
  const key = await readKeyFile(await saveDownload(panel, "Replace key", directory), PASSPHRASE);
  await reloadUnblocked(page);
  await wallet.rotateKey(key);
  await new Wallet(client, key).sendPayment({ to: wallet.address, amount: 1n });
  await unlockWallet(page);
  await page.locator("#pending-rotation").getByLabel("Passphrase").fill(PASSPHRASE);
  await clickButton(page, "Finish the replacement");
  await waitForBalance(page, "4");
  assert.equal(await page.locator("#pending-rotation").count(), 0);
  await page.context().close();
});

test("key retention: of two tabs that recover, the later one's key stays stored", async () => {
  const wallet = await createSdkWallet();
  const recoveryKey = createKeyForWallet(wallet.address, "recovery");
  await wallet.setRecoveryKey(recoveryKey);
  const file = writeFile("recovery.json", formatKeyFile(recoveryKey));
  const slowTab = await openWalletPage();
  const fastTab = await openTab(slowTab.context(), slowTab.url(), errors);
  const startRecovery = async (tab: Page) => {
    await chooseKeyFile(tab, file);
    await fillNewPassphrase(tab.locator("#import"));
    await clickButton(tab, "Recover wallet");
  };
  const readSigningKey = async () =>
    (await new Wallet(client, recoveryKey).getHistory()).keys.signingKey;
  await blockCalls(slowTab, "get_absence");
  await startRecovery(slowTab);
  await fastTab.locator("#stored-keys").waitFor();
  await startRecovery(fastTab);
  await waitForBalance(fastTab, "0");
  const replacedKey = await readSigningKey();
  await slowTab.unrouteAll({ behavior: "ignoreErrors" });
  await waitUntil(async () => (await readSigningKey()) !== replacedKey);
  const currentKey = await readSigningKey();
  // The current key is both the page's key and an unsaved one, and the replaced key is gone.
  const expectedKeys = `${[currentKey, currentKey]}`;
  await waitUntil(async () => `${await listStoredPublicKeys(fastTab)}` === expectedKeys);
  await slowTab.locator("#unsaved-keys").getByText("Save wallet key").waitFor();
  await slowTab.context().close();
});

for (const isInterrupted of [true, false]) {
  test(`key retention: a recovery removes an earlier one's key only if that was interrupted, with isInterrupted=${isInterrupted}`, async () => {
    const [wallet, page] = await Promise.all([createSdkWallet(), openWalletPage()]);
    const recoveryKey = createKeyForWallet(wallet.address, "recovery");
    await wallet.setRecoveryKey(recoveryKey);
    const startRecovery = async (tab: Page) => {
      await chooseKeyFile(tab, writeFile("recovery.json", formatKeyFile(recoveryKey)));
      await fillNewPassphrase(tab.locator("#import"));
      await clickButton(tab, "Recover wallet");
    };
    const earlierTab = await openTab(page.context(), page.url(), errors);
    await blockCalls(earlierTab, "get_absence");
    await startRecovery(earlierTab);
    await page.locator("#stored-keys").waitFor();
    const earlierKeys = await listStoredPublicKeys(page);
    if (isInterrupted) await earlierTab.close();
    await startRecovery(page);
    await waitForBalance(page, "0");
    page.on("dialog", (dialog) => dialog.accept());
    await clickButton(page, "Remove key");
    await page.locator("#create").waitFor();
    assert.deepEqual(await listStoredPublicKeys(page), isInterrupted ? [] : earlierKeys);
    if (!isInterrupted) {
      await earlierTab.close();
      await clickButton(page.locator("#stored-keys"), "Remove these keys");
    }
    await page.locator("#stored-keys").waitFor({ state: "detached" });
    assert.deepEqual(await listStoredPublicKeys(page), []);
    await page.context().close();
  });
}
