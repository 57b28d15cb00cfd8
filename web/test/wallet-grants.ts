// The available balance, and the list of grants and holds.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createGrantKey, formatKeyFile, Grantee } from "@tarnwell/sdk";
import { checkNarrowLayout } from "./browser.js";
import { chooseKeyFile, clickButton, reviewPayment, waitForBalance } from "./wallet-driver.js";
import {
  client,
  createSdkWallet,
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
