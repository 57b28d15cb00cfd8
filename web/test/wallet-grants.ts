// The available balance, and the list of grants and holds.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  createGrantKey,
  createKey,
  createKeyForWallet,
  formatKeyFile,
  Grantee,
  getKeyInfo,
  Wallet,
} from "@tarnwell/sdk";
import { isUnauthorized } from "../src/messages.js";
import { checkNarrowLayout, saveScreenshot } from "./browser.js";
import {
  chooseKeyFile,
  clickButton,
  confirmPayment,
  reviewPayment,
  saveDownload,
  unlockWallet,
  waitForAttempt,
  waitForBalance,
} from "./wallet-driver.js";
import {
  blockCalls,
  client,
  createSdkWallet,
  directory,
  fundWallet,
  importKey,
  openFundedWallet,
  openWalletPage,
  writeFile,
} from "./wallet-fixture.js";

test("the page shows what a hold leaves available, and revokes a grant but no hold", async () => {
  const [{ page, wallet }, shop] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const [fee, to] = [await wallet.getFee(), shop.address];
  const [holdKey, grantKey] = [createGrantKey(wallet.address), createGrantKey(wallet.address)];
  await wallet.createHold({ key: holdKey, to, amount: 500n, lifetimeSeconds: 3600 });
  await wallet.createGrant({ key: grantKey, limit: 70n, periodSeconds: 3600 });
  const items = page.locator("#grants li");
  await items.nth(1).waitFor();
  assert.match(await items.nth(0).innerText(), /^Hold to tw1.*500 of 500 left.*Expires on/s);
  assert.match(await items.nth(1).innerText(), /^Grant to any payee.*70 of 70 left.*renews/s);
  assert.equal(await items.nth(0).getByRole("button").count(), 0);
  await waitForBalance(page, "900");
  assert.match(
    await page.locator("#available").innerText(),
    RegExp(`^${400n - 4n * fee} is avail`),
  );
  await checkNarrowLayout(page, "grants-narrow");
  await reviewPayment(page, to, "450");
  await page.getByText(`more than your available balance of ${400n - 4n * fee}`).waitFor();

  await clickButton(items.nth(1), "Revoke");
  await items.nth(1).waitFor({ state: "detached" });
  const pull = await new Grantee(client, grantKey).sendPayment({ to, amount: 1n });
  assert.equal("reason" in pull && pull.reason, "no_grant");

  await new Grantee(client, holdKey).captureHold({ to, amount: 300n, isFinal: true });
  await waitForBalance(page, `${600n - fee}`);
  await page.locator("#available").waitFor({ state: "detached" });
  assert.equal(await items.count(), 0);
  await page.context().close();

  const setupPage = await openWalletPage();
  await chooseKeyFile(setupPage, writeFile("hold.json", formatKeyFile(holdKey)));
  await setupPage.getByText("This is the key of a grant or hold").waitFor();
  await setupPage.context().close();
});

test("a review names the hold, and neither a release nor a revocation waits for a block", async () => {
  const [{ page, wallet }, shop] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const to = shop.address;
  const [holdKey, grantKey] = [createGrantKey(wallet.address), createGrantKey(wallet.address)];
  await wallet.createHold({ key: holdKey, to, amount: 500n, lifetimeSeconds: 3600 });
  await wallet.createGrant({ key: grantKey, limit: 70n });
  await submitBatch("450");
  await page.locator("#batch").getByText("Holds reserve 504 of your balance of 900.").waitFor();
  await confirmPayment(page.locator("#batch"));
  await page.getByText("the available balance, without what holds reserve, is 396").waitFor();
  await reviewPayment(page, to, "450");
  await confirmPayment(page);
  await waitForAttempt(page, /Not paid.*holds reserve/);

  // No poll that follows the blocks runs again in this test.
  await page.route("**/v1/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    await route.fulfill({ json: { ...overview, block_interval_ms: 3_600_000 } });
  });
  await page.reload();
  await unlockWallet(page);
  const grantItem = page.locator("#grants li", { hasText: /^Grant/ });
  await clickButton(grantItem, "Revoke");
  await grantItem.waitFor({ state: "detached" });
  await reviewPayment(page, to, "450");
  const warning = page.locator("#pay").getByText("Holds reserve 504 of your balance of 900.");
  await warning.waitFor();
  await saveScreenshot(page, "review-beside-hold");
  await new Grantee(client, holdKey).releaseGrant();
  await warning.waitFor({ state: "detached" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.context().close();

  async function submitBatch(amount: string) {
    const file = writeFile("batch.csv", `address,amount\n${to},${amount}\n`);
    await page.getByLabel("CSV file").setInputFiles(file);
    await page.getByLabel("Batch name").fill("May");
    await clickButton(page, "Review batch");
  }
});

test("a grant's debit is marked and has a receipt, and a replaced key lists no grant", async () => {
  const [{ page, wallet }, shop] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const key = createGrantKey(wallet.address);
  await wallet.createGrant({ key, limit: 70n });
  const { id } = await new Grantee(client, key).sendPayment({
    to: shop.address,
    amount: 30n,
    memo: "May",
  });
  const debit = page.locator("#history li", { hasText: "Sent under a grant or hold to" });
  await debit.locator("summary").click();
  await saveDownload(debit, "Download receipt", directory);
  await shop.refundPayment({ payment: id, payer: wallet.address, amount: 10n, refundId: "a" });
  await page.getByText("Refund of May").waitFor();
  await page.locator("#grants li").waitFor();
  await wallet.rotateKey(createKeyForWallet(wallet.address, "signing"));
  await page.locator("#grants").waitFor({ state: "detached" });
  await page.context().close();
});

test("the page announces a new key until the replaced one has lost the hold that it received", async () => {
  const oldKey = createKey(2);
  const [shop, payer, page] = await Promise.all([
    createSdkWallet(oldKey),
    createSdkWallet(),
    openWalletPage(),
  ]);
  await fundWallet(payer.address, 900n);
  const to = shop.address;
  const { id: grantId } = await payer.createHold({
    key: shop.publicKey,
    to,
    amount: 500n,
    lifetimeSeconds: 3600,
  });
  const grant = { payer: payer.address, grantId };
  const key = createKeyForWallet(to, "signing");
  const recoveryKey = createKeyForWallet(to, "recovery");
  await shop.setRecoveryKey(recoveryKey);
  // Without the seed it announces nothing, like a rotation that is interrupted.
  await new Wallet(client, recoveryKey).rotateKey(getKeyInfo(key));
  await blockCalls(page, '"kind":"announce_key"');
  await importKey(page, key);
  await page.locator("#unconfirmed-key").waitFor();
  await saveScreenshot(page, "unconfirmed-key");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.locator("#unconfirmed-key").waitFor({ state: "detached" });
  const capture = { to, amount: 100n };
  const refused = await new Grantee(client, oldKey, grant).captureHold(capture);
  assert.ok(refused.status === "unknown" && isUnauthorized(refused.cause), refused.status);
  assert.equal((await new Grantee(client, key, grant).captureHold(capture)).status, "completed");
  await waitForBalance(page, "100");
  await page.context().close();
});
