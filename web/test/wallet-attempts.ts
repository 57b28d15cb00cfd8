// Payments across tabs, reloads and keys.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createKeyForWallet } from "@tarnwell/sdk";
import type { Page } from "playwright-core";
import { waitUntil } from "../../sdk-typescript/test/cluster.js";
import { checkNarrowLayout, openTab, saveScreenshot } from "./browser.js";
import {
  clickButton,
  confirmPayment,
  readStorage,
  reviewPayment,
  submitPayment,
  unlockWallet,
  waitForAttempt,
  waitForBalance,
} from "./wallet-driver.js";
import {
  blockCalls,
  createSdkWallet,
  errors,
  fundWallet,
  importKey,
  openFundedWallet,
} from "./wallet-fixture.js";

const SUBMIT_CALL = '"kind":"submit"';

test("another tab shows, warns of and finishes a payment whose tab is reloaded", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(1000n), createSdkWallet()]);
  const otherTab = await openTab(page.context(), page.url(), errors);
  await unlockWallet(otherTab);
  for (const tab of [page, otherTab]) await blockCalls(tab, SUBMIT_CALL);
  await submitPayment(page, payee.address, "400", "bill");
  await waitForAttempt(otherTab, /400 to tw1.*bill.*In progress/);
  await page.reload();
  await page.getByText("1 unfinished payment").waitFor();
  await reviewPayment(otherTab, payee.address, "400");
  await otherTab.getByText("is still in progress. This would be a second one.").waitFor();
  await saveScreenshot(otherTab, "second-tab");
  await otherTab.unrouteAll({ behavior: "ignoreErrors" });
  await waitForAttempt(otherTab, /400 to tw1.*Completed/);
  await otherTab.getByText("You paid this amount to this recipient").waitFor();
  await page.getByText("1 unfinished payment").waitFor({ state: "detached" });
  assert.equal(await payee.getBalance(), 400n);
  await page.context().close();
});

test("a payment above the balance has a warning, and its repeat stays the newest after a reload", async () => {
  const [{ page, wallet }, payee] = await Promise.all([openFundedWallet(100n), createSdkWallet()]);
  await reviewPayment(page, payee.address, "500");
  await page.getByText("This is 401 more than your available balance of 100").waitFor();
  await checkNarrowLayout(page, "review-above-balance-narrow");
  await confirmPayment(page);
  await waitForAttempt(page, /Not paid/);
  await fundWallet(wallet.address, 500n);
  await submitPayment(page, payee.address, "500");
  await waitForAttempt(page, /Completed/);
  await page.reload();
  await unlockWallet(page);
  await waitForAttempt(page, /500 to tw1.*Completed/);
  assert.match(await page.locator("#attempts li").nth(1).innerText(), /Not paid/);
  await page.context().close();
});

test("removing and importing a key both warn of its unfinished payment", async () => {
  const [{ page, key }, payee] = await Promise.all([openFundedWallet(100n), createSdkWallet()]);
  await blockCalls(page, SUBMIT_CALL);
  await submitPayment(page, payee.address, "40");
  await waitForAttempt(page, /In progress/);
  let question = "";
  page.once("dialog", (dialog) => {
    question = dialog.message();
    dialog.accept();
  });
  await clickButton(page, "Remove key");
  assert.match(question, /1 unfinished payment/);
  await Promise.all([
    page.locator("#import").getByText("1 unfinished payment").waitFor(),
    importKey(page, key),
  ]);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForBalance(page, "59");
  await page.context().close();
});

test("a replaced key is refused before it signs, and then has no payment form", async () => {
  const { page, wallet } = await openFundedWallet(100n);
  await reviewPayment(page, wallet.address, "40");
  // The page's follower hangs in this read, so only the payment can notice the rotation.
  await page.route("**/v1/batch", (route) =>
    route.request().postData()?.includes('"limit":0') ? route.continue() : route.abort(),
  );
  await wallet.rotateKey(createKeyForWallet(wallet.address, "signing"));
  await confirmPayment(page);
  await waitForAttempt(page, /Not sent. This key no longer has access/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.getByText("This key was replaced, and cannot pay.").waitFor();
  assert.equal(await page.getByLabel("Recipient").count(), 0);
  await page.context().close();
});

for (const otherAmount of ["20", "30"]) {
  test(`two tabs that sign refunds of 30 and ${otherAmount} under one id list exactly the one that is paid`, async () => {
    const [{ page, wallet }, payer] = await Promise.all([openFundedWallet(10n), createSdkWallet()]);
    await fundWallet(payer.address, 101n);
    await payer.sendPayment({ to: wallet.address, amount: 100n, memo: "order 9" });
    const otherTab = await openTab(page.context(), page.url(), errors);
    await unlockWallet(otherTab);
    for (const tab of [page, otherTab]) await blockCalls(tab, SUBMIT_CALL);
    for (const [tab, amount] of [
      [page, "30"],
      [otherTab, otherAmount],
    ] as const) {
      const credit = tab.locator("#history li", { hasText: "order 9" });
      await credit.locator("summary").click();
      await clickButton(credit, "Refund");
      await credit.getByLabel("Amount to refund").fill(amount);
      await clickButton(credit, "Review refund");
      const storedText = await readStorage(tab);
      await confirmPayment(credit);
      await waitUntil(async () => (await readStorage(tab)) !== storedText);
    }
    for (const tab of [page, otherTab]) {
      await tab.unrouteAll({ behavior: "ignoreErrors" });
      await tab.locator("#attempts .serving").first().waitFor();
      await waitUntil(async () => (await tab.locator("#attempts .pending").count()) === 0);
      assert.deepEqual(await tab.locator("#attempts li:has(.serving) b").allInnerTexts(), [
        `${await payer.getBalance()}`,
      ]);
      assert.equal(await tab.locator("#attempts li").count(), 2);
    }
    await page.context().close();
  });
}

/** An idle tab holds a connection if it watches between two reads. */
async function detectWatch(tab: Page): Promise<boolean> {
  const bodies: string[] = [];
  tab.on("request", (request) => bodies.push(request.postData() ?? ""));
  const hasWatched = () => bodies.some((body) => body.includes('"kind":"watch"'));
  // A read keeps its nonce when it is sent again.
  const countReads = () => new Set(bodies.join().match(/"nonce":"[^"]+"/g)).size;
  await waitUntil(async () => hasWatched() || countReads() >= 8);
  return hasWatched();
}

test("of six unlocked tabs only the last used holds a connection, and all show a payment", async () => {
  const { page, wallet } = await openFundedWallet(1n);
  const tabs = [page];
  while (tabs.length < 6) {
    const tab = await openTab(page.context(), page.url(), errors);
    await unlockWallet(tab);
    await waitForBalance(tab, "1");
    tabs.push(tab);
  }
  const listWatchingIndexes = async () =>
    (await Promise.all(tabs.map(detectWatch))).flatMap((isWatching, index) =>
      isWatching ? [index] : [],
    );
  await waitUntil(async () => !(await detectWatch(tabs[4] as Page)));
  assert.deepEqual(await listWatchingIndexes(), [5]);
  await page.evaluate(() => dispatchEvent(new Event("focus")));
  await waitUntil(async () => !(await detectWatch(tabs[5] as Page)));
  assert.deepEqual(await listWatchingIndexes(), [0]);
  await fundWallet(wallet.address, 2n);
  await Promise.all(tabs.map((tab) => waitForBalance(tab, "3")));
  await page.context().close();
});

test("a payment that fails after ten later ones have finished stays listed", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(100n), createSdkWallet()]);
  await blockCalls(page, "delayed memo");
  await submitPayment(page, payee.address, "500", "delayed memo");
  await waitForAttempt(page, /In progress/);
  const otherTab = await openTab(page.context(), page.url(), errors);
  // The records of ten payments that another tab has finished
  await otherTab.evaluate(() => {
    const items = Object.entries(localStorage).filter(([name]) => name.includes("delayed memo"));
    const note = JSON.stringify({ timeMs: Date.now(), result: { status: "completed" } });
    for (let index = 0; index < 10; index++) {
      for (const [name, text] of items.sort().values()) {
        const copy = text.includes("timeMs") ? note : text.replace("delayed memo", "later");
        localStorage.setItem(`${name}${index}`, copy);
      }
    }
  });
  await page.locator("#attempts li").nth(10).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page
    .locator("#attempts li")
    .filter({ hasText: /delayed memo.*Not paid/ })
    .waitFor();
  await submitPayment(page, payee.address, "1");
  await waitForAttempt(page, /1 to tw1.*Completed/);
  assert.equal(await page.locator("#attempts li").count(), 10);
  await page.context().close();
});
