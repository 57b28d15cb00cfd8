// Batch files on the page.
import assert from "node:assert/strict";
import { readFileSync, utimesSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import {
  computeBatchUuid,
  createKey,
  createKeyForWallet,
  createRequestId,
  deriveId,
  getKeyAddress,
} from "@tarnwell/sdk";
import type { Locator } from "playwright-core";
import { advanceClockUntil, checkNarrowLayout, openTab, saveScreenshot } from "./browser.js";
import { clickButton, confirmPayment, saveDownload, unlockWallet } from "./wallet-driver.js";
import {
  blockCalls,
  createSdkWallet,
  directory,
  errors,
  importKey,
  openFundedWallet,
  reloadUnblocked,
  writeFile,
} from "./wallet-fixture.js";

const HEADER = "address,amount,memo\n";

async function reviewFile(panel: Locator, content: string | Uint8Array, name = "Payroll January") {
  await panel.getByLabel("CSV file").setInputFiles(writeFile("batch.csv", content));
  await panel.getByLabel("Batch name").fill(name);
  await clickButton(panel, "Review batch");
}

function waitForText(panel: Locator, text: string | RegExp): Promise<void> {
  return panel.getByText(text).filter({ visible: true }).waitFor();
}

test("a batch continues after a reload, and the review of a repeat shows the paid rows", async () => {
  const [{ page, wallet }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const panel = page.locator("#batch");
  const text = `${HEADER}${payee.address},10,first\n${payee.address},20,second\n`;
  await reviewFile(panel, text);
  await waitForText(panel, /\b2 to pay/);
  await page.clock.install();
  await blockCalls(page, '"kind":"submit"');
  await confirmPayment(panel);
  await waitForText(panel, "0 of 2");
  // The rows time out, as in a long outage.
  await advanceClockUntil(panel.getByText("This batch is unfinished"));
  await reloadUnblocked(page);
  await page.getByText("1 unfinished batch").waitFor();
  await unlockWallet(page);
  await waitForText(panel, /^2 paid$/);

  await reviewFile(panel, text, "payroll  JANUARY");
  await waitForText(panel, "Nothing is left to pay under this name.");
  await clickButton(panel, "Back");
  await reviewFile(panel, text, "Payroll 2");
  await waitForText(panel, "earlier payments like 2 of these lines");
  await clickButton(panel, "Back");
  await reviewFile(panel, text.replace(",20,", ",25,"));
  await waitForText(panel, /Line 3: This batch has already sent 20 to/);
  await reviewFile(panel, text.replace(payee.address, wallet.address));
  await waitForText(panel, /Line 2: This batch has already sent 10 to/);
  await reviewFile(panel, `${text}${payee.address},30,third\n`);
  await waitForText(panel, "1 to pay, 2 paid earlier");
  await saveScreenshot(page, "batch-review");
  await checkNarrowLayout(page, "batch-review-narrow");
  await clickButton(panel, "Pay 31");
  await waitForText(panel, "2 paid earlier, 1 paid during this run");
  assert.deepEqual([await payee.getBalance(), await wallet.getBalance()], [60n, 837n]);
  await page.context().close();
});

test("a failed row is named with its reason, and can be retried and corrected", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const lateKey = createKey(2);
  const panel = page.locator("#batch");
  const text = `${HEADER}${payee.address},10,\n${getKeyAddress(lateKey)},20,\n`;
  await reviewFile(panel, text);
  await waitForText(panel, "No wallet has the address of 1 of these lines");
  await confirmPayment(panel);
  await waitForText(panel, "1 not paid, 1 paid during this run");
  assert.match(await panel.locator("li").first().innerText(), /^Line 3: 20 .*No wallet has this/s);
  const results = readFileSync(await saveDownload(panel, "Download results", directory), "utf8");
  assert.match(results, /\n3,tw1.*,refunded,unknown_recipient/);
  await saveScreenshot(page, "batch-failure");
  await clickButton(panel, "Review and retry");
  await clickButton(panel, "Pay 21");
  await waitForText(panel, "1 not paid, 1 paid earlier");
  const latePayee = await createSdkWallet(lateKey);
  await reviewFile(panel, text.replace(",20,", ",25,"));
  await clickButton(panel, "Pay 26");
  await waitForText(panel, "1 paid earlier, 1 paid during this run");
  assert.deepEqual([await payee.getBalance(), await latePayee.getBalance()], [10n, 25n]);
  await page.context().close();
});

test("an unpaid row stays after a reload and another batch, until it is dismissed", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const lateKey = createKey(2);
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${payee.address},10,\n${getKeyAddress(lateKey)},20,\n`);
  await confirmPayment(panel);
  await waitForText(panel, "1 not paid, 1 paid during this run");
  const latePayee = await createSdkWallet(lateKey);
  await page.reload();
  await unlockWallet(page);
  await waitForText(panel, "1 not paid, 1 paid");
  assert.match(await panel.locator("li").first().innerText(), /^Line 3: 20 .*No wallet has this/s);
  await reviewFile(panel, `${HEADER}${payee.address},5,\n`, "Bonus");
  await confirmPayment(panel);
  await waitForText(panel, "1 paid during this run");
  await clickButton(panel.locator(".batch-run", { hasText: "1 not paid" }), "Dismiss");
  await page.reload();
  await unlockWallet(page);
  await panel.waitFor();
  assert.equal(await panel.locator(".batch-run").count(), 0);
  assert.deepEqual([await payee.getBalance(), await latePayee.getBalance()], [15n, 0n]);
  await page.context().close();
});

test("an invalid file and a shortfall date their batches", async () => {
  const { page, wallet } = await openFundedWallet(900n);
  const files = { invalid: "nobody,5,\n", shortfall: `${wallet.address},5000,\n` };
  for (const [name, row] of Object.entries(files)) {
    const partId = deriveId(computeBatchUuid(name), "part:0");
    const submission = page.waitForRequest((request) =>
      [partId, '"kind":"cancel"'].every((text) => request.postData()?.includes(text)),
    );
    await reviewFile(page.locator("#batch"), HEADER + row, name);
    await submission;
  }
  await page.context().close();
});

test("the review names a repeated line and an ignored column", async () => {
  const { page, wallet } = await openFundedWallet(900n);
  const panel = page.locator("#batch");
  const line = `${wallet.address},10,salary\n`;
  await reviewFile(panel, `address,amount,Description\n${line}${wallet.address},7,\n${line}`);
  await waitForText(panel, "the same address, amount and memo as 1 of these lines");
  assert.match(await panel.locator("li").first().innerText(), /^Line 4: .*It repeats line 2/s);
  await waitForText(panel, "These columns are ignored: Description.");
  await page.context().close();
});

test("a batch that loses to another version stops, and does not offer to continue", async () => {
  const [{ page, wallet }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${payee.address},20,\n`);
  await blockCalls(page, '"kind":"submit"');
  const submission = page.waitForRequest((request) =>
    `${request.postData()}`.includes("multi_transfer"),
  );
  await confirmPayment(panel);
  await submission;
  await wallet.sendBatch({ id: "Payroll January", rows: [{ to: payee.address, amount: 30n }] });
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText(panel, "The batch has stopped. This batch has already sent 30");
  assert.equal(await panel.getByText("continues when you next unlock").count(), 0);
  assert.equal(await payee.getBalance(), 30n);
  await page.context().close();
});

test("a batch that is confirmed offline can be stopped at once, and is not continued", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${payee.address},700,\n`);
  await waitForText(panel, /\b1 to pay/);
  await blockCalls(page, '"kind"');
  await confirmPayment(panel);
  await clickButton(panel, "Stop");
  await waitForText(
    panel,
    "The batch has stopped. Lines that were already sent may still be paid.",
  );
  await reloadUnblocked(page);
  await unlockWallet(page);
  await clickButton(panel, "Review and retry");
  await waitForText(panel, /\b1 to pay/);
  assert.equal(await payee.getBalance(), 0n);
  await page.context().close();
});

test("the review accepts files as people save them, and knows the SDK's and an earlier page's batches", async () => {
  const { page, wallet } = await openFundedWallet(900n);
  const to = wallet.address;
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${to},1,250\n${to},x,\n`);
  await waitForText(panel, /Line [23]: /);
  await reviewFile(panel, `address,amount,Payment ID\n${to},5,${createRequestId()}\n`);
  await waitForText(panel, /payment.id/i);

  const file = writeFile("batch.csv", `${HEADER}${to},5,\n`);
  await panel.getByLabel("CSV file").setInputFiles(file);
  await clickButton(panel, "Review batch");
  await clickButton(panel, "Back");
  writeFileSync(file, `${HEADER}${to},66,\n`);
  utimesSync(file, 1, 1);
  await clickButton(panel, "Review batch");
  await waitForText(panel, "Choose it again.");

  const uuidName = createRequestId();
  const earlierId = deriveId("00000000-0000-8000-8000-000000000000", `batch:${uuidName}`);
  const createSavedFile = (reference: string) =>
    Buffer.from(`Payroll\nname,address,amount,reference\nZo\xeb,${to},90,${reference}`, "latin1");
  await reviewFile(panel, createSavedFile("100"));
  await waitForText(panel, "Line 3: 90,100 may be one number or two cells.");
  assert.equal(await panel.getByRole("button", { name: /^Pay / }).count(), 0);
  const savedFile = createSavedFile('"100"');
  for (const [id, name] of [
    ["March", "March"],
    [earlierId, uuidName],
  ] as const) {
    await wallet.sendBatch({
      id,
      rows: [{ to, amount: 90n, memo: "100" }],
      allowsSimilarRows: true,
    });
    await reviewFile(panel, savedFile, name);
    await waitForText(panel, "1 paid earlier");
    await clickButton(panel, "Back");
  }

  const rows = [{ to, amount: 7n }];
  await wallet.sendBatch({ id: "a3bb189e-8bf9-3888-9912-ace4e6543002", rows });
  await reviewFile(panel, `${HEADER}${to},7,\n`, "April");
  assert.ok(await panel.getByRole("button", { name: "Pay 8" }).isDisabled());
  await panel.getByLabel("Pay them anyway").check();
  await clickButton(panel, "Pay 8");
  await waitForText(panel, "1 paid during this run");
  await page.context().close();
});

test("the page continues a batch whose name is a UUID", async () => {
  const [{ page, wallet }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const id = createRequestId();
  const rows = [10n, 20n].map((amount) => ({ to: payee.address, amount }));
  await wallet.sendBatch({ id, rows: rows.slice(0, 1) });
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${payee.address},10,\n${payee.address},20,\n`, id);
  await waitForText(panel, "1 to pay, 1 paid earlier");
  await clickButton(panel, "Pay 21");
  await waitForText(panel, "1 paid earlier, 1 paid during this run");
  assert.equal(await payee.getBalance(), 30n);
  await page.context().close();
});

test("stored batch: an approval does not cover a payment that was made after the review", async () => {
  const [{ page, wallet }, ann, bob] = await Promise.all([
    openFundedWallet(900n),
    createSdkWallet(),
    createSdkWallet(),
  ]);
  await wallet.sendPayment({ to: ann.address, amount: 10n, memo: "expenses" });
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${ann.address},10,salary\n${bob.address},50,salary\n`);
  await panel.getByLabel("Pay them anyway").check();
  await blockCalls(page, '"kind":"submit"');
  await confirmPayment(panel);
  await clickButton(page, "Lock");
  await reloadUnblocked(page);
  await wallet.sendPayment({ to: bob.address, amount: 50n, memo: "by hand" });
  await unlockWallet(page);
  await waitForText(panel.locator(".batch-run"), /has stopped|^2 paid$/);
  assert.deepEqual([await ann.getBalance(), await bob.getBalance()], [10n, 50n]);
  await waitForText(panel, /Line 3: You sent 50 to/);
  await page.context().close();
});

test("stored batch: it outlasts the unlock of a replaced key, and the new key pays it", async () => {
  const [{ page, wallet }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${payee.address},10,\n`);
  await blockCalls(page, '"kind":"submit"');
  await confirmPayment(panel);
  await clickButton(page, "Lock");
  await reloadUnblocked(page);
  const key = createKeyForWallet(wallet.address, "signing");
  await wallet.rotateKey(key);
  // The balance's read stays unanswered, so the panel remains and shows when the run has ended.
  await blockCalls(page, '"after":"0","limit":0');
  await unlockWallet(page);
  await waitForText(panel, "The batch has stopped. This key no longer has access");
  await reloadUnblocked(page);
  await page.getByText("Unlock your wallet").waitFor();
  assert.equal(await page.getByText("1 unfinished batch").count(), 1);
  page.once("dialog", (dialog) => dialog.accept());
  await clickButton(page, "Remove key");
  await importKey(page, key);
  await waitForText(panel, /^1 paid$/);
  assert.equal(await payee.getBalance(), 10n);
  await page.context().close();
});

test("stored batch: a delayed tab does not retry a row that the first tab shows as not paid", async () => {
  const { page } = await openFundedWallet(900n);
  const otherTab = await openTab(page.context(), page.url(), errors);
  await unlockWallet(otherTab);
  const [panel, otherPanel] = [page.locator("#batch"), otherTab.locator("#batch")];
  await otherPanel.waitFor();
  await blockCalls(otherTab, '"kind":"get_absence"');
  const lateKey = createKey(2);
  await reviewFile(panel, `${HEADER}${getKeyAddress(lateKey)},20,\n`);
  // The batch stays stored until the other tab has started it.
  await blockCalls(page, '"kind":"submit"');
  await confirmPayment(panel);
  await waitForText(otherPanel, "0 of 1");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText(panel, /^1 not paid$/);
  const payee = await createSdkWallet(lateKey);
  await otherTab.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText(otherPanel, /^1 (not )?paid$/);
  assert.equal(await payee.getBalance(), 0n);
  await clickButton(otherPanel, "Review and retry");
  await clickButton(otherPanel, "Pay 21");
  await waitForText(otherPanel, /^1 paid/);
  assert.equal(await payee.getBalance(), 20n);
  await page.context().close();
});

test("stored batch: Do not continue also stops the run of another tab", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${payee.address},700,\n`);
  await waitForText(panel, /\b1 to pay/);
  await page.clock.install();
  await blockCalls(page, '"kind"');
  await confirmPayment(panel);
  await advanceClockUntil(panel.getByText("This batch is unfinished"));
  await page.clock.setSystemTime(Date.now());
  const otherTab = await openTab(page.context(), page.url(), errors);
  const otherPanel = otherTab.locator("#batch");
  await blockCalls(otherTab, '"kind":"get_absence"');
  await unlockWallet(otherTab);
  await waitForText(otherPanel, "0 of 1");
  await clickButton(panel, "Do not continue");
  await waitForText(otherPanel, "The batch has stopped.");
  await otherTab.unrouteAll({ behavior: "ignoreErrors" });
  // A run that had continued would pay, or conflict with this batch.
  await reviewFile(otherPanel, `${HEADER}${payee.address},5,\n`);
  await confirmPayment(otherPanel);
  await waitForText(otherPanel, /^1 paid/);
  assert.equal(await payee.getBalance(), 5n);
  await page.context().close();
});

for (const isKeyedByName of [false, true]) {
  test(`stored batch: a name in another case replaces it, with isKeyedByName=${isKeyedByName}`, async () => {
    const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
    const panel = page.locator("#batch");
    const text = `${HEADER}${payee.address},10,\n`;
    await reviewFile(panel, `${text}${payee.address},700,\n`);
    await waitForText(panel, /\b2 to pay/);
    await page.clock.install();
    await blockCalls(page, '"kind"');
    await confirmPayment(panel);
    await advanceClockUntil(panel.getByText("This batch is unfinished"));
    await page.clock.setSystemTime(Date.now());
    const listKeys = () =>
      page.evaluate(() => Object.keys(localStorage).filter((key) => key.includes("/batch/")));
    const [key, ...otherKeys] = await listKeys();
    assert.ok(key && otherKeys.length === 0);
    if (isKeyedByName) {
      await page.evaluate((key) => {
        const record = `${localStorage.getItem(key)}`;
        localStorage.removeItem(key);
        localStorage.setItem(key.replace(/[^/]+$/, "Payroll January"), record);
      }, key);
    }
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await reviewFile(panel, text, "payroll  january");
    await confirmPayment(panel);
    await waitForText(panel, /^1 paid/);
    assert.deepEqual(await listKeys(), []);
    assert.equal(await panel.locator(".batch-run").count(), 1);
    assert.equal(await payee.getBalance(), 10n);
    await page.context().close();
  });
}

for (const names of [["May"], ["May", "may"]]) {
  test(`stored batch: only an unambiguous record of an earlier page continues, with names=${names}`, async () => {
    const [{ page, wallet }, payee] = await Promise.all([
      openFundedWallet(900n),
      createSdkWallet(),
    ]);
    await clickButton(page, "Lock");
    await page.evaluate(
      ({ names, from, to }) => {
        const prefix = Object.keys(localStorage)
          .find((key) => key.endsWith("/key"))
          ?.slice(0, -3);
        for (const [index, name] of names.entries()) {
          const record = { name, maxFee: "1", rows: [[2, to, `${10 + index}`, ""]] };
          localStorage.setItem(`${prefix}batch/${from}/${name}`, JSON.stringify(record));
        }
      },
      { names, from: wallet.address, to: payee.address },
    );
    await unlockWallet(page);
    const isAmbiguous = names.length > 1;
    await waitForText(page.locator("#batch"), isAmbiguous ? "several versions" : /^1 paid/);
    assert.equal(await payee.getBalance(), isAmbiguous ? 0n : 10n);
    await page.context().close();
  });
}

test("a statement has the name of a batch that the page has paid", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const panel = page.locator("#batch");
  await reviewFile(panel, `${HEADER}${payee.address},10,\n`);
  await confirmPayment(panel);
  await waitForText(panel, /^1 paid/);
  const file = await saveDownload(page.locator("#history"), "Download statement", directory);
  assert.match(readFileSync(file, "utf8"), /,debit,10,.*,"Payroll January",/);
  await page.context().close();
});

for (const buttonName of ["Stop", "Do not continue"]) {
  test(`a half-paid batch shows its paid rows and can be finished, after buttonName=${buttonName}`, async () => {
    const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
    const panel = page.locator("#batch");
    await reviewFile(
      panel,
      HEADER +
        Array.from({ length: 258 }, (_, index) => `${payee.address},1,row ${index}\n`).join(""),
    );
    await page.clock.install();
    await blockCalls(page, '"memo":"row 257"');
    await confirmPayment(panel);
    await waitForText(panel, "255 of 258");
    if (buttonName !== "Stop") await advanceClockUntil(panel.getByText("This batch is unfinished"));
    await page.clock.setSystemTime(Date.now());
    await clickButton(panel, buttonName);
    await waitForText(panel, "Lines paid: 255 of 258.");
    await saveScreenshot(page, "batch-stopped");
    await reloadUnblocked(page);
    await unlockWallet(page);
    await waitForText(panel, "Lines paid: 255 of 258.");
    await clickButton(panel, "Review and retry");
    await clickButton(panel, "Pay 6");
    await waitForText(panel, "255 paid earlier, 3 paid during this run");
    assert.equal(await payee.getBalance(), 258n);
    await page.context().close();
  });
}
