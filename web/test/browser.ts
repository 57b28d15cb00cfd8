import { execFileSync } from "node:child_process";
import { join } from "node:path";
import {
  type Browser,
  type BrowserContext,
  type BrowserContextOptions,
  chromium,
  type LaunchOptions,
  type Locator,
  type Page,
} from "playwright-core";
import { waitUntil } from "../../sdk-typescript/test/cluster.js";

function getLaunchOptions(extraArguments: string[]): LaunchOptions {
  return {
    executablePath:
      process.env.CHROMIUM ??
      execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-sync", ...extraArguments],
  };
}

export function launchBrowser(...extraArguments: string[]): Promise<Browser> {
  return chromium.launch(getLaunchOptions(extraArguments));
}

/** Starts a browser whose storage is on disk. Closing the context ends it. */
export function launchPersistentBrowser(profileDirectory: string): Promise<BrowserContext> {
  return chromium.launchPersistentContext(profileDirectory, getLaunchOptions([]));
}

/** Opens a page in a new profile. Uncaught errors and CSP violations are appended to `errors`. */
export async function openPage(
  browser: Browser,
  url: string,
  errors: string[],
  options?: BrowserContextOptions,
): Promise<Page> {
  const context = await browser.newContext({ viewport: { width: 1280, height: 860 }, ...options });
  return openTab(context, url, errors);
}

/** Like openPage, in an existing profile. */
export async function openTab(
  context: BrowserContext,
  url: string,
  errors: string[],
): Promise<Page> {
  const page = await context.newPage();
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => errors.push(String(error)));
  page.on(
    "console",
    (message) => /Content.Security.Policy/i.test(message.text()) && errors.push(message.text()),
  );
  await page.goto(url);
  return page;
}

/** Fires the page's timeouts early until the element is visible. Needs page.clock.install. */
export function advanceClockUntil(element: Locator): Promise<void> {
  return waitUntil(async () => {
    await element.page().clock.fastForward(60_000);
    return element.isVisible();
  });
}

/** Does nothing unless SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshot(page: Page, name: string, fullPage = true): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage });
}

/** Fails if anything extends past a phone's width, also inside a scrolling element. */
export async function checkNarrowLayout(page: Page, screenshotName: string): Promise<void> {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(
    () =>
      document.documentElement.scrollWidth <= innerWidth &&
      [...document.querySelectorAll("main *")].every(
        (element) => element.getBoundingClientRect().right <= innerWidth,
      ),
    undefined,
    { timeout: 10_000 },
  );
  await saveScreenshot(page, screenshotName);
  await page.setViewportSize({ width: 1280, height: 860 });
}
