// Faults of real hosts, one after another on one loaded cluster. The last test checks the record of
// all of them against every promise.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import {
  existsSync,
  readdirSync,
  readFileSync,
  renameSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { formatAddress } from "../src/api/encoding.js";
import { getProvenHeader } from "../src/api/proofs.js";
import { ProcessCluster, type ProcessName, ServerProcess, waitForHealth } from "../src/cluster.js";
import type { CheckSession } from "../src/session.js";
import { readJson, requireValue, runLauncher, waitUntil } from "../src/support.js";

const FAKETIME_LIBRARY = "/usr/lib/x86_64-linux-gnu/faketime/libfaketime.so.1";
const OPTIONS = { timeout: 180_000 };

const cluster = new ProcessCluster(7, 5);
let session: CheckSession;

before(async () => {
  await cluster.startCluster();
  session = cluster.createSession(randomInt(1e9));
  await session.startLoad(15);
});

after(async () => {
  session?.abortRun("the tests have ended");
  await cluster.stopCluster();
});

function getOperator(ledger: number): number {
  return session.chain.getCurrentEpoch(ledger).operator;
}

async function restartProcess(name: ProcessName, environment: object = {}): Promise<ServerProcess> {
  await cluster.getProcess(name).killProcess();
  const server = cluster.startProcess(name, environment);
  await waitForHealth(
    name === "chain" ? session.chain.network.chain_url : session.chain.getApiUrl(name),
  );
  await session.waitForRecovery();
  return server;
}

const LOG_HEADER_BYTES = 24;
const RECORD_OVERHEAD_BYTES = 8;

function findNewestLog(name: ProcessName): string {
  const store = `${cluster.getDirectory(name)}/data/store`;
  const logs = readdirSync(store)
    .filter((file) => file.endsWith(".wal"))
    .map((file) => `${store}/${file}`)
    .sort((left, right) => statSync(left).mtimeMs - statSync(right).mtimeMs);
  return requireValue(logs.at(-1), "write-ahead log");
}

test("wall clocks jump four hours forward and back", OPTIONS, async () => {
  // The loader ignores a missing LD_PRELOAD.
  assert.ok(existsSync(FAKETIME_LIBRARY), "libfaketime is missing; run tools/install-test-tools");
  const offsetFile = `${cluster.directory}/faketime`;
  const setOffset = (offset: string) => {
    writeFileSync(`${offsetFile}.new`, offset);
    renameSync(`${offsetFile}.new`, offsetFile);
  };
  setOffset("+0");
  const environment = {
    LD_PRELOAD: FAKETIME_LIBRARY,
    FAKETIME_TIMESTAMP_FILE: offsetFile,
    FAKETIME_CACHE_DURATION: "1",
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
    FAKETIME_FORCE_MONOTONIC_FIX: "0",
  };
  await Promise.all(([0, 1, 2, "chain"] as const).map((name) => restartProcess(name, environment)));
  await session.chain.waitForBlocks(1);
  const { blocks, requests } = session.record;
  const [firstBlock, firstRequest] = [blocks.length, requests.length];
  const getAdvanceMs = () => Number(blocks.at(-1)?.timestamp_ms) - Date.now();
  for (const offset of ["+4h", "+0"]) {
    setOffset(offset);
    await session.chain.waitForBlocks(3);
    // Only a stepped clock can stamp a block ahead of this process's clock.
    if (offset !== "+0")
      await waitUntil("the chain slews towards its clock", 30_000, () => getAdvanceMs() > 0);
    await session.waitForRecovery();
    assert.ok(getAdvanceMs() < 10_000, `block time is ahead by advanceMs=${getAdvanceMs()}`);
  }
  const timestamps = blocks.map((block) => Number(block.timestamp_ms));
  assert.deepEqual(
    timestamps,
    [...timestamps].sort((left, right) => left - right),
  );
  assert.ok(blocks.length - firstBlock < 30, "the chain made catch-up blocks");
  assert.deepEqual(
    blocks
      .slice(firstBlock)
      .flatMap((block) => block.stake_events.filter((event) => event.kind === "seized")),
    [],
  );
  const expired = requests
    .slice(firstRequest)
    .filter(
      ({ status, request }) => status === "expired" && Number(request.expiry) > blocks.length,
    );
  assert.deepEqual(expired, []);
});

test("a paused chain makes no catch-up blocks", OPTIONS, async () => {
  const { blocks, blockIntervalMs } = session.record;
  const { child } = cluster.getProcess("chain");
  child.kill("SIGSTOP");
  await sleep(3 * blockIntervalMs);
  const firstBlock = blocks.length;
  child.kill("SIGCONT");
  await session.chain.waitForBlocks(3);
  const [first = 0, , third = 0] = blocks
    .slice(firstBlock)
    .map((block) => Number(block.timestamp_ms));
  assert.ok(third - first > 1.5 * blockIntervalMs, `three blocks in ${third - first} ms`);
});

test("a torn final log record needs no repair", OPTIONS, async () => {
  for (const name of [getOperator(3), "chain"] as const) {
    await cluster.getProcess(name).killProcess();
    const log = findNewestLog(name);
    const bytes = readFileSync(log);
    let endOffset = LOG_HEADER_BYTES;
    while (endOffset < bytes.length && bytes.readUInt32BE(endOffset) > 0)
      endOffset += RECORD_OVERHEAD_BYTES + bytes.readUInt32BE(endOffset);
    // A record that announces 1,000 bytes, followed by only 100.
    const tornRecord = Buffer.concat([Buffer.from("000003e8", "hex"), Buffer.alloc(100, 7)]);
    writeFileSync(log, Buffer.concat([bytes.subarray(0, endOffset), tornRecord]));
    assert.doesNotMatch((await restartProcess(name)).log, /store_corrupt|amnesia/);
  }
});

test("a failed write halts the node, which then restarts normally", OPTIONS, async () => {
  const operator = getOperator(4);
  const server = cluster.getProcess(operator);
  execFileSync("prlimit", [`--pid=${server.child.pid}`, "--fsize=4096"]);
  assert.equal(await server.exitCode, 70);
  assert.match(server.log, /process_halted/);
  assert.doesNotMatch((await restartProcess(operator)).log, /store_corrupt|amnesia/);
});

test("a failed sync halts a node and the chain, which then restart normally", OPTIONS, async () => {
  const library = `${cluster.directory}/failing-sync.so`;
  const triggerFile = `${cluster.directory}/failing-sync`;
  execFileSync("cc", ["-shared", "-fPIC", "-o", library, `${import.meta.dirname}/failing-sync.c`]);
  const names = [getOperator(4), "chain"] as const;
  const environment = { LD_PRELOAD: library, FAILING_SYNC_FILE: triggerFile };
  const servers = await Promise.all(names.map((name) => restartProcess(name, environment)));
  writeFileSync(triggerFile, "");
  for (const server of servers) {
    assert.equal(await server.exitCode, 70);
    assert.match(
      server.log,
      /process_halted.*(sync|append .* to journal_directory).*Input\/output error/s,
    );
  }
  for (const server of await Promise.all(names.map((name) => restartProcess(name))))
    assert.doesNotMatch(server.log, /store_corrupt|amnesia/);
});

test("a second process on one data directory exits with an error", OPTIONS, async () => {
  const standby = new ServerProcess("node", `${cluster.getDirectory(5)}/config.json`);
  assert.equal(await standby.exitCode, 1);
  assert.match(standby.log, /lock|in use/);
  await waitForHealth(session.chain.getApiUrl(5));
});

test("an operator restored from a stale backup loses no entry and no stake", OPTIONS, async () => {
  const operator = getOperator(6);
  const [directory, backup] = [cluster.getDirectory(operator), `${cluster.directory}/backup.zip`];
  await runLauncher("tarnwell", "operator", "backup", "--dir", directory, "--output", backup);
  await session.chain.waitForBlocks(2);
  await cluster.getProcess(operator).killProcess();
  await runLauncher("tarnwell", "operator", "restore", "--discard", "--dir", directory, backup);
  const { epoch } = session.chain.getCurrentEpoch(6);
  await restartProcess(operator);
  // Another participant serves meanwhile, so recovery alone does not show the restored node's state.
  const { client, record, wallets } = session;
  const { key } = requireValue(
    wallets.find((wallet) => wallet.ledger === 6),
    "wallet",
  ).signer;
  await waitUntil("the restored node leads again", 40 * record.blockIntervalMs, async () => {
    const answer = await client.sendOnce(operator, {
      ledger: 6,
      escalate: false,
      call: { kind: "read", wallet: key, nonce: randomUUID(), after: "0", limit: 0 },
      credential: client.getReaderCredential(key, 6, operator),
    });
    if (answer?.kind !== "wallet_page") return false;
    assert.ok(getProvenHeader(answer.header).epoch > epoch, "the restored node led its old epoch");
    return true;
  });
});

test("a damaged earlier log record is reported and repaired from peers", OPTIONS, async () => {
  const operator = getOperator(1);
  await cluster.getProcess(operator).killProcess();
  const log = findNewestLog(operator);
  const bytes = readFileSync(log);
  // In the first record, because the end of a recycled file holds old ones.
  const offset = LOG_HEADER_BYTES + RECORD_OVERHEAD_BYTES;
  writeFileSync(log, bytes.fill(0xa5, offset, offset + 16));
  assert.match((await restartProcess(operator)).log, /store_corrupt.*\.wal/);
});

test(
  "without a majority a payment ends as unknown, and its id later gives the outcome",
  OPTIONS,
  async () => {
    const { operator, operator_key, members } = session.chain.getCurrentEpoch(0);
    const id = randomUUID();
    const runWallet = (...args: string[]) =>
      runLauncher(
        "tarnwell",
        "wallet",
        ...args,
        "--json",
        `--id=${id}`,
        "--ledger=0",
        `--network=${cluster.networkFile}`,
        `--key=${cluster.getDirectory(operator)}/key.json`,
      );
    const payment = ["pay", `--to=${formatAddress(0, operator_key)}`, "--amount=1"];
    const paused = members
      .slice(0, Math.floor(members.length / 2) + 1)
      .map((seat) => cluster.getProcess(seat.operator).child);
    for (const child of paused) child.kill("SIGSTOP");
    const failure = await runWallet(...payment, "--timeout=2s").catch((error) => error);
    for (const child of paused) child.kill("SIGCONT");
    assert.equal(failure.code, 4);
    assert.deepEqual(
      [JSON.parse(failure.stdout).id, JSON.parse(failure.stdout).status],
      [id, "unknown"],
    );
    assert.equal(JSON.parse(await runWallet(...payment)).status, "completed");
    assert.equal(JSON.parse(await runWallet("status")).status, "completed");
  },
);

test("a standby on a copied data directory forks nothing", OPTIONS, async () => {
  const operator = getOperator(2);
  // docs/operating.md warns that a key in two processes may be convicted.
  session.record.byzantineOperators.add(operator);
  const directory = `${cluster.getDirectory(operator)}-standby`;
  await cluster.copyDirectory(operator, directory);
  const config = readJson<Record<string, string>>(`${directory}/config.json`);
  for (const name of ["peer_listen", "api_listen", "admin_listen"])
    config[name] = requireValue(config[name], name).replace("127.0.0.1", "127.0.0.2");
  writeFileSync(`${directory}/config.json`, JSON.stringify(config));
  const standby = new ServerProcess("node", `${directory}/config.json`);
  try {
    await waitForHealth(`http://${config.api_listen}`);
    await session.chain.waitForBlocks(2);
    // The standby gets its chance to take over the primary's connections.
    cluster.getProcess(operator).child.kill("SIGSTOP");
    await session.chain.waitForBlocks(2);
    cluster.getProcess(operator).child.kill("SIGCONT");
    await session.chain.waitForBlocks(2);
  } finally {
    await standby.killProcess();
  }
  await session.waitForRecovery();
});

test("every promise held throughout", OPTIONS, async () => {
  await waitUntil("the load has 200 requests", 60_000, () => session.record.requests.length > 200);
  await cluster.assertPromisesHeld(session);
  for (const name of cluster.names)
    assert.equal(cluster.getProcess(name).child.exitCode, null, cluster.getProcess(name).log);
});
