// Searching and paging through a history.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { createPaymentRequest, formatKeyFile, type StatementRow } from "@tarnwell/sdk";
import Papa from "papaparse";
import { runTarnwell } from "../../sdk-typescript/test/cluster.js";
import { saveScreenshot } from "./browser.js";
import { clickButton, saveDownload } from "./wallet-driver.js";
import {
  cluster,
  createSdkWallet,
  directory,
  fundWallet,
  openFundedWallet,
} from "./wallet-fixture.js";

test("search results follow new entries, and the pages lead both ways", async () => {
  const { page, wallet } = await openFundedWallet(5n);
  const history = page.locator("#history");
  await history.getByLabel("Memo, amount").fill("rent march");
  await clickButton(history, "Search");
  await history.getByText("Entries found: 0").waitFor();
  await fundWallet(wallet.address, 7n, "March: the rent");
  await history.getByText("Entries found: 1").waitFor();
  await Promise.all(Array.from({ length: 50 }, () => fundWallet(wallet.address, 1n)));
  await clickButton(history, "Show the newest");
  const waitForTopBalance = (balance: number) =>
    history.locator("li").first().getByText(`balance ${balance}`, { exact: true }).waitFor();
  await waitForTopBalance(62);
  for (const [buttonName, balance] of [
    ["Older", 37],
    ["Older", 12],
    ["Newer", 37],
    ["Newer", 62],
  ] as const) {
    await clickButton(history, buttonName);
    await waitForTopBalance(balance);
  }
  await page.context().close();
});

test("a search for an order finds its refunds, which name the order, in both wallets", async () => {
  const [shop, customer] = await Promise.all([openFundedWallet(5n), openFundedWallet(500n)]);
  const payer = customer.wallet.address;
  const { id } = await customer.wallet.sendPayment({
    to: shop.wallet.address,
    amount: 250n,
    memo: "order 17",
  });
  const refundPart = (refundId: string) =>
    shop.wallet.refundPayment({ payment: id, payer, amount: 40n, refundId });
  await refundPart("a");
  await fundWallet(payer, 1n, `refund ${id} forged #0123456789ab`);
  const histories = [shop, customer].map(({ page }) => page.locator("#history"));
  for (const history of histories) {
    await history.getByLabel("Memo, amount").fill("order 17");
    await clickButton(history, "Search");
    await history.getByText("Entries found: 2").waitFor();
  }
  await refundPart("b");
  for (const history of histories) {
    await history.getByText("Entries found: 3").waitFor();
    await history.getByText("Refund of order 17").nth(1).waitFor();
    await history.page().context().close();
  }
});

test("the page's statement equals the command line's, with both balances and each origin", async () => {
  const [shop, customer] = await Promise.all([openFundedWallet(5n), openFundedWallet(5000n)]);
  const to = shop.wallet.address;
  const request = createPaymentRequest({ to, amount: 450n, reference: "order 17" });
  await customer.wallet.payRequest(request);
  await shop.wallet.refundPayment({ payment: request.id, amount: 50n, refundId: "a" });
  const rows = [100n, 200n].map((amount) => ({ to, amount }));
  await customer.wallet.sendBatch({ id: " =Payroll, 01 ", rows });
  const history = customer.page.locator("#history");
  const parseRows = (text: string) =>
    Papa.parse<Record<string, string>>(text, { header: true, skipEmptyLines: true }).data;
  const downloadRows = async () =>
    parseRows(readFileSync(await saveDownload(history, "Download statement", directory), "utf8"));

  const saved = await downloadRows();
  await history.getByText("Opening balance 0, closing balance 4,297.").waitFor();
  assert.deepEqual(
    saved.slice(-5).map((row) => [row.type, row.request, row.batch_name, row.refunded_payment]),
    [
      ["debit", request.id, "", ""],
      ["credit", request.id, "", request.id],
      ["debit", "", "'=Payroll, 01", ""],
      ["debit", "", "'=Payroll, 01", ""],
      ["closing_balance", "", "", ""],
    ],
  );
  const keyFile = join(directory, "statement.key");
  writeFileSync(keyFile, formatKeyFile(customer.key), { mode: 0o600 });
  const printed = await runTarnwell(
    ...["wallet", "statement", "--network", cluster.networkFile, "--key", keyFile],
  );
  assert.equal(printed.closing_balance, saved.at(-1)?.balance);
  assert.deepEqual(
    printed.rows.map(({ entry, ...origin }: StatementRow) => [entry.id, ...Object.values(origin)]),
    saved
      .slice(1, -1)
      .map((row) =>
        [row.id, row.request, row.batch, row.batch_name?.slice(1), row.refunded_payment].filter(
          Boolean,
        ),
      ),
  );

  await history.getByLabel("Last day (UTC)").fill("2020-01-31");
  await clickButton(history, "Search");
  await history.getByText("Entries found: 0").waitFor();
  assert.deepEqual(
    (await downloadRows()).map((row) => [row.type, row.balance, row.time]),
    [
      ["opening_balance", "0", ""],
      ["closing_balance", "0", "2020-02-01T00:00:00.000Z"],
    ],
  );
  for (const { page } of [shop, customer]) await page.context().close();
});

test("a statement's days are in UTC in every time zone", async () => {
  // At any time, the date in this zone differs from that in UTC.
  const timezoneId = new Date().getUTCHours() < 11 ? "Etc/GMT+12" : "Etc/GMT-14";
  const { page, wallet } = await openFundedWallet(5n, { timezoneId });
  const [entry] = (await wallet.getHistory({ limit: 1 })).entries;
  const time = new Date(Number(entry?.timeMillis)).toISOString();
  const history = page.locator("#history");
  for (const label of ["First day (UTC)", "Last day (UTC)"])
    await history.getByLabel(label).fill(time.slice(0, 10));
  await clickButton(history, "Search");
  const file = await saveDownload(history, "Export results as CSV", directory);
  assert.ok(readFileSync(file, "utf8").endsWith(`,${time}\r\n`));
  await history.getByText("The period has not ended.").waitFor();
  assert.match(file, /statement-incomplete/);
  assert.match(
    await history.locator("li").first().innerText(),
    RegExp(`${time.slice(11, 19)} UTC`),
  );
  await page.context().close();
});

test("a download follows the fields that were typed without a search", async () => {
  const { page } = await openFundedWallet(5n);
  const history = page.locator("#history");
  const downloadLines = async (buttonName: string) =>
    readFileSync(await saveDownload(history, buttonName, directory), "utf8")
      .trim()
      .split("\n");
  await history.getByLabel("Last day (UTC)").fill("2020-01-31");
  const lines = await downloadLines("Download statement");
  assert.equal(lines.length, 3);
  assert.match(`${lines[2]}`, /closing_balance,,,0,.*2020-02-01T/);
  assert.equal((await downloadLines("Export results as CSV")).length, 1);
  await history.getByLabel("Last day (UTC)").fill("");
  assert.equal((await downloadLines("Export all as CSV")).length, 3);
  await page.context().close();
});

test("a request's id finds its payment and refund in both wallets, and no transfer that imitates it", async () => {
  const [shop, customer] = await Promise.all([openFundedWallet(5n), openFundedWallet(500n)]);
  const to = shop.wallet.address;
  const request = createPaymentRequest({ to, amount: 450n, reference: "order 17" });
  const stranger = await createSdkWallet();
  await fundWallet(stranger.address, 9n);
  const imitation = await stranger.sendPayment({
    to,
    amount: 1n,
    id: `${request.id.slice(0, -2)}02`,
  });
  assert.equal(imitation.status, "completed");
  await customer.wallet.payRequest(request);
  const histories = [shop, customer].map(({ page }) => page.locator("#history"));
  for (const history of histories) {
    await history.getByLabel("Memo, amount").fill(request.id.toUpperCase());
    await clickButton(history, "Search");
    await history.getByText("Entries found: 1").waitFor();
    await history.locator("summary", { hasText: "order 17" }).click();
    await history.getByText(request.id).waitFor();
  }
  await saveScreenshot(shop.page, "request-search");
  await shop.wallet.refundPayment({ payment: request.id, amount: 50n, refundId: "a" });
  for (const history of histories) {
    await history.getByText("Entries found: 2").waitFor();
    await history.page().context().close();
  }
});

test("a withdrawal shows the slot fee that the chain has kept", async () => {
  const { page, wallet } = await openFundedWallet(50_000n);
  // The chain charges it from about the 100th withdrawal of a flood.
  const results = await Promise.all(
    Array.from({ length: 200 }, () => wallet.withdrawFunds({ amount: 200n })),
  );
  const charged = results.find((result) => result.status === "completed" && result.slotFee === 2n);
  assert.ok(charged);
  const history = page.locator("#history");
  await history.getByLabel("Memo, amount").fill(charged.id);
  await clickButton(history, "Search");
  await history.getByText("Entries found: 1").waitFor();
  await history.locator("summary").click();
  await history.getByText("198, after the chain's slot fee of 2").waitFor();
  await page.context().close();
});
