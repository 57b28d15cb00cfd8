// Times the explorer and the wallet of a running test network in headless Chromium.
// Usage: tsx web/scripts/time-pages.ts CHAIN_URL FUNDED_KEY_FILE RECIPIENT_ADDRESS
import { launchBrowser, openPage, saveScreenshot } from "../test/browser.js";
import {
  chooseKeyFile,
  clickButton,
  confirmPayment,
  fillNewPassphrase,
  reviewPayment,
  waitForAttempt,
} from "../test/wallet-driver.js";

const [chainUrl, keyFile, recipient] = process.argv.slice(2);
if (!chainUrl || !keyFile || !recipient)
  throw new Error("expected the arguments CHAIN_URL FUNDED_KEY_FILE RECIPIENT_ADDRESS");

async function measureStep<T>(label: string, step: () => Promise<T>): Promise<T> {
  const startedAtMs = performance.now();
  const result = await step();
  console.log(`| ${label} | ${((performance.now() - startedAtMs) / 1000).toFixed(2)} |`);
  return result;
}

const errors: string[] = [];
const browser = await launchBrowser();
try {
  console.log("| step | seconds |\n| --- | --- |");
  const explorer = await openPage(browser, "about:blank", errors);
  await measureStep("explorer: map", async () => {
    await explorer.goto(chainUrl);
    await explorer.locator("#map .node").last().waitFor();
  });
  await measureStep("explorer: then the first throughput figure", () =>
    explorer.locator(".figures div", { hasText: /Requests per second\d/ }).waitFor(),
  );
  await measureStep("explorer: a selected ledger's verified totals", async () => {
    await explorer.locator("#ledgers tbody button").last().click();
    await explorer.locator("#ledger-details").getByText("certificate verified").waitFor();
  });
  await saveScreenshot(explorer, "explorer");
  await explorer.close();

  const wallet = await openPage(browser, `${chainUrl}/#wallet`, errors);
  await measureStep("wallet: imported key to verified balance", async () => {
    await chooseKeyFile(wallet, keyFile);
    await fillNewPassphrase(wallet.locator("#import"));
    await clickButton(wallet, "Import wallet");
    await wallet.locator("#balance").getByText(/\d/).waitFor();
  });
  await reviewPayment(wallet, recipient, "100");
  await measureStep("wallet: payment to verified receipt", async () => {
    await confirmPayment(wallet);
    await waitForAttempt(wallet, /Completed/);
  });
  await saveScreenshot(wallet, "wallet");
} finally {
  await browser.close();
}
if (errors.length > 0) throw new Error(errors.join("\n"));
