// Drives the page that a real chain process serves. This file's tests share two wallets and run in order.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { formatKeyFile, parsePaymentUri, Wallet } from "@tarnwell/sdk";
import type { Page } from "playwright-core";
import { runTarnwell } from "../../sdk-typescript/test/cluster.js";
import {
  advanceClockUntil,
  checkNarrowLayout,
  openPage,
  openTab,
  saveScreenshot,
} from "./browser.js";
import {
  browser,
  chainUrl,
  client,
  cluster,
  directory,
  errors,
  fundWallet,
  openFundedWallet,
  openWalletPage,
  writeFile,
} from "./wallet-fixture.js";
import "./wallet-attempts.js";
import "./wallet-batches.js";
import "./wallet-clicks.js";
import "./wallet-crashes.js";
import "./wallet-grants.js";
import "./wallet-history.js";
import "./wallet-key-retention.js";
import "./wallet-keys.js";
import {
  chooseKeyFile,
  clickButton,
  confirmPayment,
  createWallet,
  fillNewPassphrase,
  readStorage,
  reviewPayment,
  saveDownload,
  submitPayment,
  unlockWallet,
  waitForAttempt,
  waitForBalance,
} from "./wallet-driver.js";

const MARKUP_MEMO = '=<img src=x onerror="alert(1)"> & <b>text</b>';

let payer: Page;
let shop: Page;
let shopWallet: Wallet;

test("created and imported keys are stored only encrypted", async () => {
  [payer, shop] = await Promise.all([openWalletPage(), openWalletPage()]);
  const { key, wallet } = await cluster.createWallet(cluster.createClient(), 2);
  shopWallet = new Wallet(client, key);
  await chooseKeyFile(shop, cluster.networkFile);
  await shop.getByText("This is not a wallet's key file.").waitFor();
  await checkNarrowLayout(shop, "setup-narrow");
  await chooseKeyFile(shop, writeFile("shop.json", formatKeyFile(key)));
  await fillNewPassphrase(shop.locator("#import"));
  await clickButton(shop, "Import wallet");
  assert.equal(await shop.locator("#address").textContent(), wallet.address);
  assert.doesNotMatch(await readStorage(shop), new RegExp(Buffer.from(key.seed).toString("hex")));

  await fundWallet(await createWallet(payer, 1), 5000n);
  await waitForBalance(payer, "5,000");
  assert.doesNotMatch(await readStorage(payer), /"seed"/);
  await payer.reload();
  await payer.getByLabel("Passphrase").fill("wrong");
  await clickButton(payer, "Unlock");
  await payer.getByText("That passphrase is wrong.").waitFor();
  await unlockWallet(payer);
});

test("a key that an earlier version stored in clear must be encrypted first, also without WebCrypto", async () => {
  const { key } = await cluster.createWallet(cluster.createClient(), 0);
  const page = await openWalletPage();
  await page.evaluate(
    ([item = "", text = ""]) => localStorage.setItem(item, text),
    [`tarnwell/1/${client.network.networkId}/key`, formatKeyFile(key)],
  );
  // A page that is served over HTTP has no WebCrypto.
  await page.addInitScript("delete Crypto.prototype.subtle");
  await page.reload();
  await fillNewPassphrase(page);
  await clickButton(page, "Encrypt key");
  await waitForBalance(page, "0");
  assert.doesNotMatch(await readStorage(page), /"seed"/);
  await page.close();
});

test("each mistake is explained beside its field", async () => {
  const { address } = shopWallet;
  const mistypedAddress = address.slice(0, -1) + (address.endsWith("q") ? "p" : "q");
  for (const [to, amount, label, expectedText] of [
    [address, "0", "Amount", /at least 1/],
    [address, "12.50", "Amount", /For 12.50, enter 1250/],
    [address, "1,000", "Amount", /digits only/],
    [address, "9".repeat(19), "Amount", /too large/],
    [address.slice(0, -1), "1", "Recipient", /69 characters, and this has 68/],
    [mistypedAddress, "1", "Recipient", /typing mistake/],
  ] as const) {
    await reviewPayment(payer, to, amount);
    const field = payer.locator("#pay .field", { has: payer.getByLabel(label) });
    await field.locator(".error", { hasText: expectedText }).waitFor();
  }
});

test("each attempt has its own status, and a rejection survives a reload", async () => {
  await reviewPayment(payer, shopWallet.address, "9000", "too much");
  assert.match(
    await payer.locator(".review").innerText(),
    /Amount\s+9,000\s+Fee\s+1\s+Total\s+9,001/,
  );
  assert.equal(await payer.locator("#pay").getByLabel("Amount").isVisible(), false);
  await checkNarrowLayout(payer, "review-narrow");
  await confirmPayment(payer);
  await waitForAttempt(
    payer,
    /9,000 to tw1.*too much.*Not paid. The available balance.* does not cover/,
  );
  await payer.reload();
  await unlockWallet(payer);
  await waitForAttempt(payer, /9,000 to tw1.*too much.*Not paid/);

  await reviewPayment(payer, shopWallet.address, "1200", MARKUP_MEMO);
  await payer.getByRole("button", { name: "Pay 1,201" }).dblclick();
  await waitForAttempt(payer, /1,200 to tw1.*Completed/);
  await waitForBalance(shop, "1,200");
  assert.equal(await shop.locator("#history .memo").first().textContent(), MARKUP_MEMO);
  assert.equal(await shop.locator("#history img, #history .memo b").count(), 0);
  assert.equal(await payer.locator("#attempts li").count(), 2);
});

test("an unusual fee must be accepted", async () => {
  await payer.route("**/v1/overview", async (route) =>
    route.fulfill({
      body: (await (await route.fetch()).text()).replaceAll('"fee":"1"', '"fee":"900000"'),
    }),
  );
  await payer.locator("#pay h2", { hasText: "900,000" }).waitFor();
  await reviewPayment(payer, shopWallet.address, "1");
  const payButton = payer.getByRole("button", { name: "Pay 900,001" });
  assert.equal(await payButton.isDisabled(), true);
  await payer.getByLabel("The fee is unusually high").check();
  assert.equal(await payButton.isDisabled(), false);
  await clickButton(payer, "Back");
  await payer.unrouteAll({ behavior: "wait" });
  await payer.locator("#pay h2", { hasText: /fee 1$/ }).waitFor();
});

test("offline, the balance shows its age, and a payment applies once after a reload", async () => {
  await payer.context().setOffline(true);
  await submitPayment(payer, shopWallet.address, "300", "sent offline");
  await waitForAttempt(payer, /300 to tw1.*sent offline.*In progress/);
  await payer.locator("#connection").getByText("You are offline.").waitFor();
  await payer.locator("#balance-age").getByText("may be out of date").waitFor();
  await saveScreenshot(payer, "wallet-offline");
  await payer.goto("about:blank");
  await payer.context().setOffline(false);
  await payer.goto(`${chainUrl}/#wallet`);
  await unlockWallet(payer);
  await waitForAttempt(payer, /300 to tw1.*Completed/);
  await waitForBalance(payer, "3,498");
  await waitForBalance(shop, "1,500");
});

test("an earlier payment has a date, an id, a receipt and a row in the export", async () => {
  for (const page of [payer, shop]) {
    const history = page.locator("#history");
    await history.getByLabel("Memo, amount").fill("ONERROR");
    await history.getByLabel("First day").fill("2020-01-01");
    await clickButton(history, "Search");
    await history.getByText("Entries found: 1").waitFor();
    await history.locator("summary").click();
    assert.match(await history.locator("li").innerText(), /\d+ \w+ 20\d\d.*Id\s+[0-9a-f-]{36}/s);
    const receiptFile = await saveDownload(history, "Download receipt", directory);
    await runTarnwell("receipt", "verify", "--network", cluster.networkFile, receiptFile);
    const statement = readFileSync(
      await saveDownload(history, "Export results as CSV", directory),
      "utf8",
    );
    assert.match(statement, /^sequence,[^\n]*\n[^\n]*,1200,[^\n]*,"'=<img[^\n]*\n$/);
    await history.getByLabel("Last day").fill("2020-01-02");
    await clickButton(history, "Search");
    await history.getByText("Entries found: 0").waitFor();
    await clickButton(history, "Show the newest");
  }
});

test("a request is paid once and refunded in parts, and the explorer checks its receipt", async () => {
  const requests = shop.locator("#requests");
  await requests.getByLabel("Amount").fill("1");
  await requests.getByLabel("Reference").fill("W".repeat(128));
  await clickButton(requests, "Create request");
  await requests.getByText("W".repeat(128), { exact: true }).waitFor();
  await checkNarrowLayout(shop, "long-reference-narrow");
  await clickButton(requests, "Stop waiting");
  await requests.getByText(/can still be paid until/).waitFor();
  await requests.getByLabel("Amount").fill("250");
  await requests.getByLabel("Reference").fill("order 17");
  await clickButton(requests, "Create request");
  const uri = await requests.locator("code").innerText();
  await clickButton(requests, "Copy request");
  await requests.getByText("Copied.").waitFor();
  await checkNarrowLayout(shop, "wallet-narrow");
  for (const expectedText of [/250 to tw1.*order 17Completed/, /Nothing was sent now/]) {
    await payer.locator("#pay").getByLabel("Recipient").fill(uri);
    await clickButton(payer, "Review payment");
    await confirmPayment(payer);
    await waitForAttempt(payer, expectedText);
  }
  await requests.getByText("Paid", { exact: true }).waitFor();
  await waitForBalance(payer, "3,247");
  await saveScreenshot(payer, "wallet");
  const receipt = readFileSync(await saveDownload(requests, "Download receipt", directory), "utf8");

  const credit = shop.locator("#history li", { hasText: /Received from.*order 17/ });
  await credit.locator("summary").click();
  const otherTab = await openTab(shop.context(), shop.url(), errors);
  await unlockWallet(otherTab);
  const otherCredit = otherTab.locator("#history li", { hasText: /Received from.*order 17/ });
  await otherCredit.locator("summary").click();
  for (const item of [credit, otherCredit]) {
    await clickButton(item, "Refund");
    await item.getByLabel("Amount to refund").fill("100");
    await clickButton(item, "Review refund");
  }
  await confirmPayment(credit);
  await requests.getByText("Paid. 100 of 250 refunded").waitFor();
  await confirmPayment(otherCredit);
  await waitForAttempt(otherTab, /Nothing was sent now/);
  assert.equal(await otherTab.locator("#attempts .serving").count(), 1);
  await otherTab.close();
  await credit.getByText("100 of 250 refunded").waitFor();
  await clickButton(credit, "Refund");
  await saveScreenshot(shop, "refund");
  await checkNarrowLayout(shop, "refund-narrow");
  await clickButton(credit, "Review refund");
  await clickButton(credit, "Pay 151");
  await requests.getByText("Paid. Refunded").waitFor();
  await credit.getByText("Refunded", { exact: true }).waitFor();
  assert.equal(await credit.getByRole("button", { name: "Refund" }).count(), 0);
  await waitForBalance(payer, "3,497");

  const explorer = await openPage(browser, chainUrl, errors);
  const lookup = explorer.locator("#lookup");
  const changedAddress = shopWallet.address.replace(/.$/, (last) => (last === "q" ? "p" : "q"));
  for (const [text, expectedText] of [
    [receipt, /receipt is valid.*250.*order 17/],
    [receipt.replaceAll('"amount":"250"', '"amount":"2500"'), /not valid/],
    [receipt.slice(0, -9), /not a complete receipt/],
    [receipt.replaceAll(shopWallet.address, changedAddress), /not valid/],
  ] as const) {
    await lookup.getByLabel("Ledger number").fill(text);
    await clickButton(lookup, "Look up");
    await lookup.filter({ hasText: expectedText }).waitFor();
  }
  await lookup.getByLabel("Or a receipt file").setInputFiles(writeFile("notes.txt", "3"));
  await clickButton(lookup, "Look up");
  await lookup.getByText("This file is not a complete receipt.").waitFor();
  await lookup.getByLabel("Ledger number").fill(shopWallet.address);
  await clickButton(lookup, "Look up");
  await explorer.waitForURL(/#explorer\?ledger=2$/);
  await explorer.close();

  const cutOff = await openPage(browser, chainUrl, errors);
  await cutOff.clock.install();
  await cutOff.getByLabel("Ledger number, address").fill(receipt);
  await cutOff.route(`${chainUrl}/**`, (route) => route.abort());
  await clickButton(cutOff, "Look up");
  await advanceClockUntil(cutOff.locator("#lookup .error"));
  assert.match(await cutOff.locator("#lookup .error").innerText(), /^The chain does not answer/);
  await cutOff.close();
});

test("after Stop waiting, the notice follows the request", async () => {
  const [seller, buyer] = await Promise.all([openFundedWallet(1n), openFundedWallet(50n)]);
  const requests = seller.page.locator("#requests");
  await requests.getByLabel("Amount").fill("20");
  await clickButton(requests, "Create request");
  const uri = await requests.locator(".shareable code").innerText();
  await clickButton(requests, "Stop waiting");
  await requests.getByText("can still be paid").waitFor();
  await buyer.wallet.payRequest(parsePaymentUri(uri));
  await requests.getByText("The one for 20 has been paid.").waitFor();
  for (const { page } of [seller, buyer]) await page.context().close();
});

test("a wrong clock on either device changes no request, and one of an earlier release is explained", async () => {
  const [{ page: seller, wallet }, { page: buyer }] = await Promise.all([
    openFundedWallet(1n),
    openFundedWallet(50n),
  ]);
  const earlierUri = `tarnwell:${wallet.address}?id=01a2f548-b06a-7219-a68a-ca52d3681d00&amount=5`;
  await seller.evaluate(
    ([item = "", text = ""]) => localStorage.setItem(item, text),
    [`tarnwell/1/${client.network.networkId}/request/0`, earlierUri],
  );
  await seller.clock.setSystemTime(Date.now() - 86_400_000);
  await buyer.clock.setSystemTime(Date.now() + 86_400_000);
  const requests = seller.locator("#requests");
  await requests.getByLabel("Amount").fill("20");
  await clickButton(requests, "Create request");
  const uri = await requests.locator(".shareable code").innerText();
  await requests.getByText("from an earlier release").waitFor();
  for (const [text, expectedText] of [
    [earlierUri, "from an earlier release"],
    [uri.replace("amount=20", "amount=2"), "incomplete or mistyped"],
    [uri, "Valid until"],
  ] as const) {
    await buyer.getByLabel("Recipient").fill(text);
    await clickButton(buyer, "Review payment");
    await buyer.getByText(expectedText).waitFor();
  }
  await confirmPayment(buyer);
  await requests.getByText("Paid", { exact: true }).waitFor();
  await Promise.all([seller.context().close(), buyer.context().close()]);
});

test("a payment needs no mouse", async () => {
  await payer.locator("#pay").getByLabel("Recipient").focus();
  for (const text of [shopWallet.address, "4", "by keyboard"]) {
    await payer.keyboard.type(text);
    await payer.keyboard.press("Tab");
  }
  await payer.keyboard.press("Enter");
  await payer.locator(".review:focus").waitFor();
  await payer.keyboard.press("Tab");
  await payer.keyboard.press("Enter");
  await waitForAttempt(payer, /by keyboardCompleted/);
});

test("a key that one tab has removed cannot pay in another", async () => {
  const [secondTab, thirdTab] = [
    await openTab(payer.context(), payer.url(), errors),
    await openTab(payer.context(), "about:blank", errors),
  ];
  // This tab misses the storage event, as a frozen one would.
  await thirdTab.addInitScript(
    'addEventListener("storage", (event) => event.stopImmediatePropagation())',
  );
  await thirdTab.goto(payer.url());
  await unlockWallet(secondTab);
  await unlockWallet(thirdTab);
  await reviewPayment(thirdTab, shopWallet.address, "7");
  await thirdTab.route("**/v1/overview", () => {});
  const balance = await shopWallet.getBalance();
  payer.once("dialog", (dialog) => dialog.accept());
  await clickButton(payer, "Remove key");
  await secondTab.getByText("Create a wallet").waitFor();
  await confirmPayment(thirdTab);
  await thirdTab.getByText(/removed in another tab|Create a wallet/).waitFor();
  assert.equal(await shopWallet.getBalance(), balance);
  assert.deepEqual(errors, []);
});
