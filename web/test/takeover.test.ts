// Drives the page that a real chain process serves. The tests share one cluster and run in order.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { createKey, NetworkClient, Wallet } from "@tarnwell/sdk";
import type { Browser, Page } from "playwright-core";
import { Cluster, runTarnwell } from "../../sdk-typescript/test/cluster.js";
import { launchBrowser, openPage, saveScreenshot } from "./browser.js";

const MARKUP_MEMO = '<img src=x onerror="alert(1)"> & <b>text</b>';

const cluster = new Cluster();
const errors: string[] = [];
const stopTraffic = new AbortController();
let traffic: Promise<void>;
let browser: Browser;
let explorer: Page;
let payer: Page;
let shop: Page;
let shopAddress: string;

/** Gives the plots something to show: a repeated open is a saved rejection, and needs no funds. */
async function sendTraffic(): Promise<void> {
  const wallet = new Wallet(
    NetworkClient.parseNetworkFile(cluster.readNetworkFile()),
    createKey(3),
  );
  const { signal } = stopTraffic;
  while (!signal.aborted) await Promise.all([wallet.openWallet({ signal }), waitForDelay(250)]);
}

async function submitPayment(page: Page, to: string, amount: string, memo = ""): Promise<void> {
  await page.getByLabel("Recipient").fill(to);
  await page.getByLabel("Amount").fill(amount);
  await page.getByLabel("Memo").fill(memo);
  await page.getByRole("button", { name: "Pay", exact: true }).click();
}

async function waitForBalance(page: Page, balance: string): Promise<void> {
  await page.locator("#balance").getByText(balance, { exact: true }).waitFor();
}

async function saveDownload(page: Page, buttonName: string): Promise<string> {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: buttonName }).click(),
  ]);
  const file = join(cluster.directory, download.suggestedFilename());
  writeFileSync(file, readFileSync(await download.path()), { mode: 0o600 });
  return file;
}

before(async () => {
  const chainUrl = await cluster.startCluster();
  browser = await launchBrowser();
  payer = await openPage(browser, `${chainUrl}/#wallet`, errors);
  shop = await openPage(browser, `${chainUrl}/#wallet`, errors);
});

after(async () => {
  stopTraffic.abort();
  await Promise.allSettled([traffic, browser?.close()]);
  await cluster.deleteCluster();
});

test("a created wallet pays an imported one, and a memo stays text", async () => {
  const shopKeyFile = join(cluster.directory, "shop.json");
  ({ address: shopAddress } = await runTarnwell(
    "wallet",
    "create",
    "--network",
    cluster.networkFile,
    "--key",
    shopKeyFile,
    "--ledger=2",
  ));
  await shop.getByLabel("Key file").setInputFiles(cluster.networkFile);
  await shop.getByRole("alert").getByText("a key file must have").waitFor();
  await saveScreenshot(shop, "wallet-import");
  await shop.getByLabel("Key file").setInputFiles(shopKeyFile);
  assert.equal(await shop.locator("#address").textContent(), shopAddress);

  await payer.locator("select[name=ledger]").selectOption("1");
  await payer.getByRole("button", { name: "Create wallet" }).click();
  await waitForBalance(payer, "0");
  await cluster.fundWallet(await payer.locator("#address").innerText(), 5000n);
  await waitForBalance(payer, "5,000");

  await submitPayment(payer, shopAddress.slice(0, -1), "1");
  await payer.getByRole("alert").getByText("valid checksum").waitFor();
  await submitPayment(payer, shopAddress, "9000");
  await payer.getByText("rejected: insufficient funds").waitFor();
  await submitPayment(payer, shopAddress, "1200", MARKUP_MEMO);
  await waitForBalance(shop, "1,200");
  assert.equal(await shop.locator("#history .memo").first().textContent(), MARKUP_MEMO);
  assert.equal(await shop.locator("#history img, #history b").count(), 0);
  await runTarnwell(
    "receipt",
    "verify",
    "--network",
    cluster.networkFile,
    await saveDownload(payer, "Download receipt"),
  );
});

test("a payment applies once across a takeover and a reload, and the explorer shows the takeover", async () => {
  explorer = await openPage(browser, new URL(payer.url()).origin, errors);
  traffic = sendTraffic();
  const killedOperator = await cluster.killOperator(1);
  await submitPayment(payer, shopAddress, "300", "sent during the takeover");
  await payer.getByText("Payment of 300: in progress").waitFor();
  await payer.reload();
  await payer.getByText("Payment of 300: completed").waitFor();
  await waitForBalance(shop, "1,500");
  const keyFile = await saveDownload(payer, "Download key file");
  const { entries } = await runTarnwell(
    "wallet",
    "history",
    "--network",
    cluster.networkFile,
    "--key",
    keyFile,
  );
  assert.deepEqual(
    entries.map((entry: { type: string }) => entry.type),
    ["open", "credit", "debit", "debit"],
  );
  await waitForBalance(payer, BigInt(entries[3].balance).toLocaleString("en"));
  await saveScreenshot(payer, "wallet");

  const winner = (await cluster.getOperator(1)).id;
  const timeline = explorer.locator("#takeovers details", {
    hasText: `Ledger 1: operator ${killedOperator} → ${winner}`,
  });
  const steps = await timeline.textContent();
  assert.match(`${steps}`, /Reports.*unresponsive.*Lottery.*ranking.*Winner/);
  assert.match(`${steps}`, /Stake seized/);
  await explorer
    .locator("#map .node.unreachable", { hasText: `Operator ${killedOperator}: no ledger` })
    .waitFor();
  await explorer.getByRole("button", { name: "Select ledger 1" }).click();
  await explorer.locator("#ledger-details").getByText("certificate verified").waitFor();
  await explorer.getByText("7 of 7").waitFor();
  await explorer.locator(".figures div", { hasText: /Requests per second[1-9]/ }).waitFor();
  assert.equal(await explorer.locator("#ledgers progress").count(), 7);
  await explorer.evaluate(() => scrollTo(0, 0));
  await saveScreenshot(explorer, "explorer", false);
});

test("the page loads its files from the chain alone, without errors", async () => {
  const origins = await explorer.evaluate(() =>
    (performance.getEntriesByType("resource") as PerformanceResourceTiming[])
      .filter(({ initiatorType }) => initiatorType !== "fetch")
      .map(({ name }) => new URL(name).origin),
  );
  assert.deepEqual([...new Set(origins)], [new URL(explorer.url()).origin]);
  assert.deepEqual(errors, []);
});
