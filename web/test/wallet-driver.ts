// What a person does on the wallet page.
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Locator, Page } from "playwright-core";

export const PASSPHRASE = "correct horse \u212b";

export function clickButton(scope: Page | Locator, name: string | RegExp): Promise<void> {
  return scope.getByRole("button", { name, exact: true }).click();
}

export async function fillNewPassphrase(scope: Page | Locator): Promise<void> {
  await scope.getByLabel("New passphrase").fill(PASSPHRASE);
  await scope.getByLabel("Repeat it").fill(PASSPHRASE);
}

export async function waitForBalance(page: Page, balance: string): Promise<void> {
  await page.locator("#balance").getByText(balance, { exact: true }).waitFor();
}

export function readStorage(page: Page): Promise<string> {
  return page.evaluate(() => Object.values(localStorage).join());
}

/** Returns the address. */
export async function createWallet(page: Page, ledger: number): Promise<string> {
  await page.getByLabel("Ledger", { exact: true }).selectOption(`${ledger}`);
  await fillNewPassphrase(page.locator("#create"));
  await clickButton(page, "Create wallet");
  await waitForBalance(page, "0");
  return page.locator("#address").innerText();
}

export async function chooseKeyFile(page: Page, file: string): Promise<void> {
  await page.getByLabel("Key file").setInputFiles(file);
  await clickButton(page, "Continue");
}

export async function unlockWallet(page: Page): Promise<void> {
  await page.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
  await clickButton(page, "Unlock");
  await page.locator("#balance").waitFor();
}

export async function reviewPayment(
  page: Page,
  to: string,
  amount: string,
  memo = "",
): Promise<void> {
  const form = page.locator("#pay");
  await form.getByLabel("Recipient").fill(to);
  await form.getByLabel("Amount").fill(amount);
  await form.getByLabel("Memo").fill(memo);
  await clickButton(form, "Review payment");
}

export function confirmPayment(scope: Page | Locator): Promise<void> {
  return clickButton(scope, /^Pay \d/);
}

export async function submitPayment(
  page: Page,
  to: string,
  amount: string,
  memo = "",
): Promise<void> {
  await reviewPayment(page, to, amount, memo);
  await confirmPayment(page);
}

/** Waits until the newest attempt matches, and returns it. */
export async function waitForAttempt(page: Page, pattern: RegExp): Promise<Locator> {
  const attempt = page.locator("#attempts li").first();
  await attempt.filter({ hasText: pattern }).waitFor();
  return attempt;
}

/** Returns the path of the file that a button downloads. */
export async function saveDownload(
  scope: Locator,
  buttonName: string,
  directory: string,
): Promise<string> {
  const [download] = await Promise.all([
    scope.page().waitForEvent("download"),
    clickButton(scope, buttonName),
  ]);
  const file = join(mkdtempSync(join(directory, "download-")), download.suggestedFilename());
  writeFileSync(file, readFileSync(await download.path()), { mode: 0o600 });
  return file;
}
