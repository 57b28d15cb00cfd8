// Creating, importing and replacing keys.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { basename } from "node:path";
import { test } from "node:test";
import {
  createKey,
  createKeyForWallet,
  formatKeyFile,
  inspectKeyFile,
  Wallet,
} from "@tarnwell/sdk";
import { readKeyFile } from "@tarnwell/sdk/node";
import type { Page } from "playwright-core";
import { waitUntil } from "../../sdk-typescript/test/cluster.js";
import { isUnauthorized } from "../src/messages.js";
import { advanceClockUntil, checkNarrowLayout, saveScreenshot } from "./browser.js";
import {
  chooseKeyFile,
  clickButton,
  fillNewPassphrase,
  PASSPHRASE,
  saveDownload,
  unlockWallet,
  waitForBalance,
} from "./wallet-driver.js";
import {
  blockCalls,
  client,
  directory,
  importKey,
  openFundedWallet,
  openWalletPage,
  reloadUnblocked,
  writeFile,
} from "./wallet-fixture.js";

async function expandPanel(page: Page, selector: string) {
  const panel = page.locator(selector);
  await panel.locator("summary").click();
  return panel;
}

function recordDownloads(page: Page): string[] {
  const fileNames: string[] = [];
  page.on("download", (download) => fileNames.push(download.suggestedFilename()));
  return fileNames;
}

test("a new wallet hides its address until it is open, and asks to save a key and a recovery key that work", async () => {
  const page = await openWalletPage();
  await blockCalls(page, '"kind":"submit"');
  await fillNewPassphrase(page.locator("#create"));
  await clickButton(page, "Create wallet");
  await page.getByText("The address appears when the ledger confirms").waitFor();
  assert.equal(await page.locator("#address, #requests").count(), 0);
  await reloadUnblocked(page);
  await unlockWallet(page);
  const prompt = page.locator("#unsaved-keys");
  await prompt.getByText("Save recovery key").waitFor();
  await saveScreenshot(page, "new-wallet");
  await checkNarrowLayout(page, "new-wallet-narrow");
  await prompt.getByText("lose the wallet's money for good").waitFor();
  const replacePanel = await expandPanel(page, "#replace-key");
  assert.match(await replacePanel.innerText(), /subscriptions stop.*holds stay/);
  const keyFile = await saveDownload(prompt, "Save wallet key", directory);
  const recoveryFile = await saveDownload(prompt, "Save recovery key", directory);
  for (const [role, file] of Object.entries({ wallet: keyFile, recovery: recoveryFile })) {
    await prompt.locator("fieldset:enabled").getByLabel("Saved file").setInputFiles(file);
    await clickButton(prompt, "Check the file");
    await prompt.getByText(`Save ${role} key`).waitFor({ state: "detached" });
  }
  await prompt.waitFor({ state: "detached" });
  const { ciphertext } = JSON.parse(readFileSync(recoveryFile, "utf8")).encrypted_seed;
  assert.ok(!(await page.evaluate(() => Object.values(localStorage).join())).includes(ciphertext));
  assert.equal(await new Wallet(client, await readKeyFile(keyFile, PASSPHRASE)).getBalance(), 0n);

  const recovering = await openWalletPage();
  await chooseKeyFile(recovering, recoveryFile);
  await recovering.getByLabel("The file's passphrase").fill(PASSPHRASE);
  await fillNewPassphrase(recovering.locator("#import"));
  assert.match(await recovering.locator("#import").innerText(), /subscriptions stop.*holds stay/);
  await saveScreenshot(recovering, "recovery");
  await clickButton(recovering, "Recover wallet");
  await recovering.locator("#recovery-key summary", { hasText: /key set/ }).waitFor();
  await recovering.getByText("Save wallet key").waitFor();
  const notice = await recovering.locator("#unsaved-keys").innerText();
  assert.match(notice, /you would need your recovery key/);
  assert.doesNotMatch(notice, /for good/);
  assert.match(notice, /keeps the passphrase that it was created with, also after a recovery/);
  assert.equal(
    await recovering.locator("#address").innerText(),
    await page.locator("#address").innerText(),
  );
  await page.getByText("This key no longer has access").waitFor();
  await Promise.all([page.context().close(), recovering.context().close()]);
});

test("a key of another network is refused, and opens no wallet", async () => {
  const [page, key] = [await openWalletPage(), createKey(2)];
  await importKey(page, key);
  await page.getByText("This network has no such wallet.").waitFor();
  await assert.rejects(new Wallet(client, key).getBalance(), { code: "not_found" });
  await page.context().close();
});

test("offline, a recovery key has no file until it works, and a rotation changes nothing", async () => {
  const { page, wallet } = await openFundedWallet(5n);
  const downloads = recordDownloads(page);
  await page.context().setOffline(true);
  const recoveryPanel = await expandPanel(page, "#recovery-key");
  await fillNewPassphrase(recoveryPanel);
  await clickButton(recoveryPanel, "Create recovery key");
  await recoveryPanel.locator("summary", { hasText: "pending" }).waitFor();
  const replacePanel = await expandPanel(page, "#replace-key");
  await replacePanel.getByLabel("Passphrase").fill(PASSPHRASE);
  await page.clock.install();
  await clickButton(replacePanel, "Replace key");
  await advanceClockUntil(replacePanel.getByText("The network did not answer"));
  assert.deepEqual([downloads, await page.locator("#unsaved-keys").count()], [[], 0]);
  await page.goto("about:blank");
  await page.context().setOffline(false);
  await reloadUnblocked(page);
  await unlockWallet(page);
  const file = await saveDownload(page.locator("#unsaved-keys"), "Save recovery key", directory);
  const { keys } = await wallet.getHistory();
  assert.equal(keys.recoveryKey, inspectKeyFile(readFileSync(file, "utf8")).publicKey);
  assert.equal(keys.signingKey, wallet.publicKey);
  await page.context().close();
});

test("named view keys work until an interrupted rotation, which stays pending, is finished", async () => {
  const { page, wallet } = await openFundedWallet(5n);
  const viewPanel = await expandPanel(page, "#view-keys");
  let viewFile = "";
  for (const name of ["Accountant", "Shop server"]) {
    await viewPanel.getByLabel("Name").fill(name);
    await fillNewPassphrase(viewPanel);
    viewFile = await saveDownload(viewPanel, "Create and download view key", directory);
    await viewPanel.locator("li").getByText(name, { exact: true }).waitFor();
  }
  assert.match(basename(viewFile), /^view-key-Shop-server-[0-9a-f]{8}\.json$/);
  const viewer = await openWalletPage();
  await chooseKeyFile(viewer, viewFile);
  await viewer.getByLabel("The file's passphrase").fill(PASSPHRASE);
  await clickButton(viewer, "Import wallet");
  await waitForBalance(viewer, "5");
  assert.equal(await viewer.locator("#pay").count(), 0);

  const replacePanel = await expandPanel(page, "#replace-key");
  await replacePanel.getByLabel("Passphrase").fill(PASSPHRASE);
  await blockCalls(page, "set_signing_key");
  const newKeyFile = await saveDownload(replacePanel, "Replace key", directory);
  await page.locator("#pending-rotation").waitFor();
  await saveScreenshot(page, "wallet-keys");
  await checkNarrowLayout(page, "wallet-keys-narrow");
  await reloadUnblocked(page);
  await page.getByText("The replacement of this wallet's key is pending.").waitFor();
  const backup = await saveDownload(page.locator("main"), "Download new key file", directory);
  assert.deepEqual(readFileSync(backup), readFileSync(newKeyFile));
  await unlockWallet(page);
  await waitForBalance(page, "5");
  assert.equal((await wallet.getHistory()).keys.signingKey, wallet.publicKey);
  await page.locator("#pending-rotation").getByLabel("Passphrase").fill(PASSPHRASE);
  await clickButton(page, "Finish the replacement");
  await page.locator("#view-keys summary", { hasText: "0 active" }).waitFor();
  await page.locator("#pending-rotation").waitFor({ state: "detached" });
  assert.equal(await new Wallet(client, await readKeyFile(backup, PASSPHRASE)).getBalance(), 5n);
  await viewer.getByText("This key no longer has access").waitFor();
  await Promise.all([page.context().close(), viewer.context().close()]);
});

test("a recovery key from elsewhere is a warning, and blocks a rotation until its file is shown", async () => {
  const { page, wallet } = await openFundedWallet(5n);
  const recoveryKey = createKeyForWallet(wallet.address, "recovery");
  await wallet.setRecoveryKey(recoveryKey);
  await page.locator("#unknown-recovery-key").waitFor();
  const replacePanel = await expandPanel(page, "#replace-key");
  await replacePanel.getByLabel("Passphrase").fill(PASSPHRASE);
  await clickButton(replacePanel, "Replace key");
  await replacePanel.getByText("The key was not replaced").waitFor();
  const recoveryPanel = await expandPanel(page, "#recovery-key");
  for (const [key, expectedText] of [
    [createKeyForWallet(wallet.address, "recovery"), /the wallet's recovery key is/],
    [recoveryKey, /Recovery key set/],
  ] as const) {
    await saveScreenshot(page, "unknown-recovery-key");
    await recoveryPanel
      .getByLabel("Recovery key file")
      .setInputFiles(writeFile("recovery.json", formatKeyFile(key)));
    await clickButton(recoveryPanel, "Confirm");
    await recoveryPanel.filter({ hasText: expectedText }).waitFor();
  }
  await clickButton(replacePanel, "Replace key");
  await page.getByText("Wallet key replaced").waitFor();
  assert.equal(await page.locator("#unknown-recovery-key").count(), 0);
  await page.context().close();
});

test("a key is replaced although the wallet's first entry is unavailable", async () => {
  const { page, wallet } = await openFundedWallet(5n);
  await page.route("**/v1/batch", (route) =>
    /"after":"(0|-1)","limit":[1-9]/.test(`${route.request().postData()}`)
      ? route.abort()
      : route.continue(),
  );
  await page.reload();
  await unlockWallet(page);
  const replacePanel = await expandPanel(page, "#replace-key");
  await page.getByText("Waiting for earlier entries.").waitFor();
  await replacePanel.getByLabel("Passphrase").fill(PASSPHRASE);
  await clickButton(replacePanel, "Replace key");
  await waitUntil(() => wallet.getBalance().then(() => false, isUnauthorized));
  await page.context().close();
});
