// Watches a real cluster's failures in the explorer. The tests share the cluster and run in order.
import assert from "node:assert/strict";
import type { ChildProcess } from "node:child_process";
import { after, before, test } from "node:test";
import { setTimeout as waitForDelay } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { Cluster, runTarnwell, waitUntil } from "../../sdk-typescript/test/cluster.js";
import type { Overview } from "../src/overview.js";
import { checkNarrowLayout, launchBrowser, openPage, saveScreenshot } from "./browser.js";
import {
  clickButton,
  createWallet,
  submitPayment,
  waitForAttempt,
  waitForBalance,
} from "./wallet-driver.js";

const cluster = new Cluster();
const errors: string[] = [];
const stopTraffic = new AbortController();
let traffic: Promise<void>;
let browser: Browser;
let chainUrl: string;
let explorer: Page;
let shopAddress: string;
let wipedNodes: ChildProcess[] = [];

function waitForDetail(label: string, value: RegExp): Promise<void> {
  const row = explorer.locator("#ledger-details .rows > div", {
    has: explorer.getByText(label, { exact: true }),
  });
  return row.locator("dd", { hasText: value }).waitFor();
}

function waitForThroughput(value: RegExp): Promise<void> {
  return explorer
    .locator(".figures div", { hasText: "Requests per second" })
    .locator("dd", { hasText: value })
    .waitFor();
}

before(async () => {
  chainUrl = await cluster.startCluster({ silenceBlocks: 6 });
  const { wallet } = await cluster.createWallet(cluster.createClient(), 3, 1_000_000n);
  shopAddress = wallet.address;
  const { signal } = stopTraffic;
  const sendTraffic = async () => {
    while (!signal.aborted)
      await Promise.all([
        wallet.sendPayment({ to: shopAddress, amount: 1n }, { signal }),
        waitForDelay(250),
      ]);
  };
  traffic = sendTraffic();
  browser = await launchBrowser();
  explorer = await openPage(browser, `${chainUrl}/#explorer?ledger=1`, errors);
});

after(async () => {
  stopTraffic.abort();
  await Promise.allSettled([traffic, browser?.close()]);
  for (const node of wipedNodes) node.kill("SIGKILL");
  await cluster.deleteCluster();
});

test("a link selects a ledger, a selection moves the focus, and terms explain themselves", async () => {
  const details = explorer.locator("#ledger-details");
  await details.getByRole("heading", { name: "Ledger 1 serving" }).waitFor();
  await details.getByText("certificate verified").waitFor();
  await waitForDetail("Leader", /^1$/);
  await waitForThroughput(/^[1-9]/);
  await details.getByRole("button", { name: "Headroom" }).press("Enter");
  await details.getByText("The ledger can receive payments up to this amount.").waitFor();

  await explorer.setViewportSize({ width: 390, height: 800 });
  await clickButton(explorer, "Select ledger 6");
  await explorer.locator("#ledger-details:focus", { hasText: "Ledger 6" }).waitFor();
  const top = (await details.boundingBox())?.y ?? -1;
  assert.ok(top >= 0 && top < 800, `top=${top}`);
  await checkNarrowLayout(explorer, "explorer-narrow");
  await explorer.goBack();
  await details.getByRole("heading", { name: "Ledger 1" }).waitFor();
  assert.equal(await explorer.locator("#outages").count(), 0);

  const viewport = { width: 390, height: 700 };
  const phone = await openPage(browser, `${chainUrl}/#explorer?ledger=4`, errors, { viewport });
  const heading = phone.locator("#ledger-details:focus h2", { hasText: "Ledger 4" });
  const headingTop = (await heading.boundingBox())?.y ?? -1;
  assert.ok(headingTop >= 0 && headingTop < 600, `headingTop=${headingTop}`);
  await saveScreenshot(phone, "ledger-link-narrow", false);
  await phone.close();
});

test("the totals stay current while the operator answers with an old certificate", async () => {
  const { apiUrl } = await cluster.getOperator(2);
  const { certificate } = await (await fetch(`${apiUrl}/v1/ledgers/2/head`)).json();
  const page = await openPage(browser, "about:blank", errors);
  await page.route(`${apiUrl}/v1/batch`, (route) =>
    route.fulfill({
      headers: { "access-control-allow-origin": "*" },
      body: JSON.stringify({ index: 0, answer: { kind: "head", certificate } }),
    }),
  );
  await page.goto(`${chainUrl}/#explorer?ledger=2`);
  const heading = page.locator("#ledger-details h3", { hasText: "Update" });
  await waitUntil(async () => {
    const height = /^Update ([\d,]+)/.exec(await heading.innerText())?.[1] ?? "";
    return BigInt(height.replaceAll(",", "")) > BigInt(certificate.header.height);
  });
  await page.close();
});

test("an announced fee is shown beside the current one", async () => {
  await runTarnwell("operator", "set-fee", "--dir", cluster.getNodeDirectory(5), "--fee=9");
  const fee = /1 \(9 from block [\d,]+\)/;
  await explorer.locator("#ledgers tr", { hasText: "Ledger 5" }).getByText(fee).waitFor();
  const page = await openPage(browser, `${chainUrl}/#explorer?ledger=5`, errors);
  await page.locator("#ledger-details").getByText(fee).waitFor();
  await checkNarrowLayout(page, "announced-fee-narrow");
  await page.getByRole("link", { name: "Wallet" }).click();
  assert.match(`${await page.locator("#create option").nth(5).textContent()}`, fee);
  await createWallet(page, 5);
  await page.locator("#pay h2", { hasText: fee }).waitFor();
  await page.close();
});

test("a killed operator's ledger gets another leader, pays, and then gets a successor", async () => {
  const payer = await openPage(browser, `${chainUrl}/#wallet`, errors);
  await cluster.fundWallet(await createWallet(payer, 1), 500n);
  await waitForBalance(payer, "500");
  const killedOperator = await cluster.killOperator(1);
  await submitPayment(payer, shopAddress, "300", "during the failover");
  await waitForAttempt(payer, /Completed/);
  await waitForBalance(payer, "199");
  await payer.close();
  await waitForDetail("Leader", /^[02-6]$/);
  await explorer.getByText(`Operator ${killedOperator} does not answer this browser.`).waitFor();
  assert.deepEqual(
    await explorer.locator(".node.unreachable text:not(.caption)").allTextContents(),
    [`${killedOperator}`],
  );
  assert.equal(await explorer.locator(".node.serving").count(), 6);
  await saveScreenshot(explorer, "explorer-failover", false);

  await waitForDetail("Operator", /^[02-6]$/);
  const successor = (await cluster.getOperator(1)).id;
  const timeline = explorer.locator("#takeovers details", {
    hasText: `Ledger 1: operator ${killedOperator} → ${successor}`,
  });
  const steps = `${await timeline.textContent()}`;
  assert.match(steps, /Lottery.*did not serve the ledger.*Successor/);
  assert.match(steps, /Stake held/);
  await explorer.getByText("7 of 7").waitFor();
  await explorer.evaluate(() => scrollTo(0, 0));
  await saveScreenshot(explorer, "explorer", false);

  await waitUntil(async () => {
    const { ledgers }: Overview = await (await fetch(`${chainUrl}/v1/overview`)).json();
    return ledgers.every(({ members }) => !members.includes(killedOperator));
  });
  await explorer.reload();
  await explorer.getByText(`Operator ${killedOperator} does not answer this browser.`).waitFor();
  assert.equal(await explorer.locator(".node.unreachable").count(), 1);
});

test("a ledger without a majority is stalled, and waits for the administrator once their disks are lost", async () => {
  stopTraffic.abort();
  const { epochs, ledger } = await cluster.createClient().chain.fetchRoute(1);
  const members = epochs.find(({ epoch }) => epoch === ledger.currentEpoch)?.members ?? [];
  const killedMembers = members.slice(0, 3).map(({ operator }) => operator);
  for (const operator of killedMembers) cluster.signalNode(operator, "SIGKILL");
  await explorer
    .locator("#ledger-details")
    .getByRole("heading", { name: "Ledger 1 stalled" })
    .waitFor();
  await explorer.locator("#outages", { hasText: /^Payments wait on \d of 7 ledgers/ }).waitFor();
  await checkNarrowLayout(explorer, "explorer-stalled-narrow");

  const waitForMembers = (label: string) =>
    waitUntil(async () => {
      const [text = ""] = await explorer.locator("#wait").allTextContents();
      const ids = RegExp(`${label}: ([\\d, ]+)`).exec(text)?.[1]?.split(", ");
      return ids?.toSorted().join() === killedMembers.toSorted().join();
    });
  await waitForMembers("Members that do not answer");
  wipedNodes = killedMembers.map((operator) => cluster.startWipedNode(operator));
  await waitForMembers("Members that lost their data");
  await explorer.getByText("Payments wait until the network's administrator acts.").waitFor();
  await explorer.locator("#outages", { hasText: /for the network's administrator/ }).waitFor();
  await explorer
    .locator("#takeovers summary", { hasText: /^Ledger 1:.*waits for the administrator/ })
    .waitFor();
  await saveScreenshot(explorer, "explorer-administrator");
});

test("without a connection or a chain, no figure is shown as current", async () => {
  await explorer.context().setOffline(true);
  await explorer.locator("#connection", { hasText: /You are offline.*s old/ }).waitFor();
  await waitForThroughput(/^–$/);
  await explorer.locator("#ledger-details").getByText("may be out of date").waitFor();
  await explorer.context().setOffline(false);
  // On a host with only a loopback interface, navigator.onLine is false unless it is emulated.
  const session = await explorer.context().newCDPSession(explorer);
  const conditions = { offline: false, latency: 1, downloadThroughput: -1, uploadThroughput: -1 };
  await session.send("Network.emulateNetworkConditions", conditions);
  await explorer.locator("#connection").waitFor({ state: "detached" });
  cluster.signalChain("SIGKILL");
  await explorer
    .locator("#connection", { hasText: /The chain does not answer.*cannot be confirmed/ })
    .waitFor();
  assert.deepEqual(
    new Set(await explorer.locator("#ledgers .status").allTextContents()),
    new Set(["unknown"]),
  );
  await saveScreenshot(explorer, "explorer-without-chain");
});

test("the page loads its files from the chain alone, without errors", async () => {
  const origins = await explorer.evaluate(() =>
    (performance.getEntriesByType("resource") as PerformanceResourceTiming[])
      .filter(({ initiatorType }) => initiatorType !== "fetch")
      .map(({ name }) => new URL(name).origin),
  );
  assert.deepEqual([...new Set(origins)], [chainUrl]);
  assert.deepEqual(errors, []);
});
