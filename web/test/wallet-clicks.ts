// A click that was aimed at one control must not activate the control that has replaced it.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Locator } from "playwright-core";
import { saveScreenshot } from "./browser.js";
import { clickButton, reviewPayment, submitPayment, waitForAttempt } from "./wallet-driver.js";
import { createSdkWallet, openFundedWallet } from "./wallet-fixture.js";

/** Clicks whatever is at the element's center. A clickCount of 2 is the second click of a double click. */
async function clickPosition(element: Locator, clickCount: number) {
  await element.scrollIntoViewIfNeeded();
  const { x = 0, y = 0, width = 0, height = 0 } = (await element.boundingBox()) ?? {};
  const { mouse } = element.page();
  await mouse.move(x + width / 2, y + height / 2);
  await mouse.down({ clickCount });
  await mouse.up({ clickCount });
}

test("the second click of a double click confirms no review and dismisses no other payment", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  for (const amount of ["20", "30"]) {
    await submitPayment(page, payee.address, amount);
    await waitForAttempt(page, RegExp(`^${amount} to.*Completed`));
  }
  await reviewPayment(page, payee.address, "30");
  const payButton = page.getByRole("button", { name: "Pay 31" });
  // Waits until the button accepts the pointer.
  await payButton.hover();
  await clickPosition(payButton, 2);
  await saveScreenshot(page, "repeated-payment");
  assert.ok(await page.getByText("You paid this amount to this recipient").isVisible());
  await clickButton(page, "Back");

  const dismissButtons = page.locator("#attempts").getByRole("button", { name: "Dismiss" });
  await dismissButtons.first().click();
  await waitForAttempt(page, /^20 to/);
  await clickPosition(dismissButtons.first(), 2);
  assert.equal(await dismissButtons.count(), 1);
  assert.equal(await payee.getBalance(), 50n);
  await page.context().close();
});

test("a review that has just appeared ignores a single click", async () => {
  const [{ page }, payee] = await Promise.all([openFundedWallet(900n), createSdkWallet()]);
  const session = await page.context().newCDPSession(page);
  await session.send("Animation.setPlaybackRate", { playbackRate: 0 });
  await reviewPayment(page, payee.address, "30");
  await clickPosition(page.getByRole("button", { name: "Pay 31" }), 1);
  assert.ok(await page.locator(".review").isVisible());
  await session.send("Animation.setPlaybackRate", { playbackRate: 1 });
  await clickButton(page, "Pay 31");
  await waitForAttempt(page, /^30 to.*Completed/);
  await page.context().close();
});
