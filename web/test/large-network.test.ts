// Renders a mock network of 400 ledgers at block 1,000,000, with a full takeover history.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import type { Overview, TakeoverEvent } from "../src/overview.js";
import { checkNarrowLayout, launchBrowser, openPage, saveScreenshot } from "./browser.js";

const LEDGER_COUNT = 400;
const STATIC_FILES: Record<string, [name: string, mediaType: string]> = {
  "/": ["index.html", "text/html"],
  "/app.js": ["app.js", "text/javascript"],
  "/style.css": ["style.css", "text/css"],
};

function listIndexes(count: number): number[] {
  return Array.from({ length: count }, (_, index) => index);
}

function createOverview(url: string): Overview {
  const createEvent = (kind: TakeoverEvent["kind"], operators: number[]): TakeoverEvent => ({
    kind,
    operators,
    height: "999990",
    timestamp_ms: `${Date.now()}`,
    verdict: "fraud",
    amount: "250000",
  });
  return {
    network_id: "ab".repeat(32),
    chain_key: "cd".repeat(32),
    block_interval_ms: 10_000,
    summary: { chain_height: "1000000", block_capacity: 50, mempool_size: 112 },
    operators: listIndexes(LEDGER_COUNT).map((id) => ({
      id,
      // Chromium resolves every name under localhost to loopback.
      api_url: url.replace("127.0.0.1", `node-${id}.localhost`),
      convicted: id === 77,
    })),
    ledgers: listIndexes(LEDGER_COUNT).map((id) => ({
      id,
      epoch: 3,
      state: id === 321 ? "frozen" : "active",
      rotating: id % 23 === 7,
      operator: id === 77 ? 140 : id,
      members: [1, 2, 3, 4, 5].map((seat) => (id + seat * 67) % LEDGER_COUNT),
      health: id === 321 ? "stalled" : id === 5 ? "degraded" : "serving",
      leader: id === 77 ? 140 : id,
      voting_member_count: 5,
      headroom: "500000000000",
      fee: "1",
      stake: "1000000",
      vault_balance: "2000000000000",
    })),
    history: {
      blocks: listIndexes(90).map((index) => ({
        height: `${999_911 + index}`,
        takeovers: index === 80 ? 12 : 0,
        rotations: index === 81 ? 30 : 0,
        anchors: 10 + (index % 7),
        others: index % 3,
      })),
      takeovers: listIndexes(100).map((index) => ({
        ledger: 176 - index,
        epoch: 2,
        operator: 176 - index,
        events: [
          createEvent("equivocation", [176 - index]),
          createEvent("reports", [140, 211, 278, 345, 12]),
          createEvent("lottery", [140, 12, 345, 211, 278]),
          createEvent("winner", [140]),
          createEvent("stake_awarded", [140]),
          createEvent("stake_awarded", [12]),
        ],
      })),
    },
  };
}

function formatMetrics(ledger: number): string {
  const requestCount = Math.floor(performance.now() / 20);
  return `tarnwell_ledger_balances{ledger="${ledger}"} ${(ledger * 37) % 199}.0E10
tarnwell_ledger_reserves{ledger="${ledger}"} 2.0E12
tarnwell_ledger_wallets{ledger="${ledger}"} 5000.0
tarnwell_call_duration_seconds_bucket{call="submit",le="0.01"} ${requestCount}
tarnwell_call_duration_seconds_bucket{call="submit",le="+Inf"} ${requestCount}
`;
}

test("the explorer maps, sorts and filters 400 ledgers", async (context) => {
  const server = createServer(({ url: path = "", headers }, response) => {
    const file = STATIC_FILES[path];
    const node = path === "/metrics" && /^node-(\d+)/.exec(headers.host ?? "")?.[1];
    if (file) {
      response
        .setHeader("content-type", file[1])
        .end(
          readFileSync(new URL(`../../server/src/main/resources/web/${file[0]}`, import.meta.url)),
        );
    } else if (path === "/v1/overview") {
      response.end(JSON.stringify(createOverview(url)));
    } else if (node && node !== "5") {
      response.setHeader("access-control-allow-origin", "*").end(formatMetrics(Number(node)));
    } else {
      response.writeHead(503).end();
    }
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  context.after(() => server.close());
  const browser = await launchBrowser();
  context.after(() => browser.close());

  const errors: string[] = [];
  const page = await openPage(browser, url, errors);
  await page.locator("#map .node").last().waitFor();
  context.diagnostic(
    `map rendered after ${Math.round(await page.evaluate(() => performance.now()))} ms`,
  );
  assert.equal(await page.locator("#map .node").count(), LEDGER_COUNT);
  await page.getByText("399 of 400").waitFor();
  const rows = page.locator("#ledgers tbody tr");
  assert.deepEqual((await rows.locator("button").allTextContents()).slice(0, 2), [
    "Ledger 321",
    "Ledger 5",
  ]);
  assert.match(
    await page.locator("#takeovers details[open]").innerText(),
    /Evidence.*Successor.*500,000 to 140, 12/s,
  );

  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable");
  const startedAtMs = performance.now();
  // 398 nodes answer, with 50 requests per second each.
  await page.locator(".figures div", { hasText: /Requests per second(19|20)(\.\d)?K/ }).waitFor();
  const busySeconds =
    (await session.send("Performance.getMetrics")).metrics.find(
      ({ name }) => name === "TaskDuration",
    )?.value ?? 0;
  context.diagnostic(
    `main thread busy for ${Math.round((100_000 * busySeconds) / (performance.now() - startedAtMs))}% of the time`,
  );
  await saveScreenshot(page, "large-network");

  await page.getByLabel("Ledger number or health").fill("250");
  await page.getByRole("button", { name: "Select ledger 250" }).click();
  assert.equal(await rows.count(), 1);
  await page.locator("#ledger-details").getByText("Ledger 250").waitFor();
  assert.equal(await page.locator("#map .node.member").count(), 5);

  await page.reload();
  await page.locator("#ledger-details").getByText("Ledger 250").waitFor();
  assert.equal(await rows.count(), 1);
  await page.getByLabel("Ledger number or health").fill("");
  await checkNarrowLayout(page, "large-network-narrow");
  assert.deepEqual(errors, []);
});
