import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { rmSync, writeFileSync } from "node:fs";
import { after, test } from "node:test";
import { ProcessCluster } from "../src/cluster.js";
import type { CheckSession } from "../src/session.js";
import { waitUntil } from "../src/support.js";

const cluster = new ProcessCluster(4, 3);
let session: CheckSession;

after(async () => {
  session?.abortRun("the test has ended");
  await cluster.stopCluster();
});

test("a node reports a hung disk until the disk responds", { timeout: 300_000 }, async () => {
  await cluster.startCluster();
  const library = `${cluster.directory}/failing-sync.so`;
  const triggerFile = `${cluster.directory}/hanging-sync`;
  execFileSync("cc", ["-shared", "-fPIC", "-o", library, `${import.meta.dirname}/failing-sync.c`]);
  await cluster.getProcess(1).killProcess();
  cluster.startProcess(1, { LD_PRELOAD: library, HANGING_SYNC_FILE: triggerFile });
  session = cluster.createSession(1);
  await session.startLoad(15);
  await session.waitForRecovery();
  const fetchRoute = (path: string) => fetch(`${session.chain.getApiUrl(1)}${path}`);
  const isReported = async () =>
    (await (await fetchRoute("/metrics")).text()).includes('problem{kind="disk_stalled"} 1');

  writeFileSync(triggerFile, "");
  await waitUntil("the node reports its disk", 60_000, isReported);
  const readiness = await fetchRoute("/ready");
  assert.equal(readiness.status, 503);
  assert.match(await readiness.text(), /disk has not completed a write/);

  rmSync(triggerFile);
  await waitUntil("the report ends", 60_000, async () => !(await isReported()));
  await session.waitForRecovery();
});
