import { randomInt } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { parseArgs } from "node:util";
import { serialize } from "node:v8";
import { checkRecord } from "./checks/index.js";
import { LabNetwork } from "./faults/lab-network.js";
import { drawRound, listByzantineOperators, ROUND_KINDS, type RoundKind } from "./faults/rounds.js";
import { CheckSession } from "./session.js";
import { measureLatency, summarizeRecord } from "./summary.js";
import { requireValue, runLauncher, SeededRandom } from "./support.js";

const USAGE = `Usage: bin/promise-check [--minutes N] [--seed N] [--operators N] [--block-ms N] [--rate N]
Checks the promises of docs/promises.md on a temporary network under faults.
  --minutes N    Rolling faults for N minutes (default: two rounds)
  --seed N       Seeds the keys, traffic and faults (default: random)
  --operators N  6 or more (default: 6, or 12 with --minutes)
  --block-ms N   The block interval (default: 2000, or 3000 with --minutes)
  --rate N       Operations per second (default: 20, or 50 with --minutes)
Exit code: 0 no violation, 1 a violation, 2 invalid arguments.`;

const SHORT_ROUNDS: RoundKind[] = ["disk", "fraud"];
const MAX_RSS_MIB = 1024;

function parseOptions() {
  const text = { type: "string" } as const;
  const { values } = parseArgs({
    options: {
      minutes: text,
      seed: text,
      operators: text,
      "block-ms": text,
      rate: text,
      help: { type: "boolean" },
    },
  });
  if (values.help) {
    console.log(USAGE);
    process.exit(0);
  }
  const getInteger = (
    name: Exclude<keyof typeof values, "help">,
    minimum: number,
    fallback: number,
  ) => {
    const value = Number(values[name] ?? fallback);
    if (!Number.isSafeInteger(value) || value < minimum)
      throw new Error(`--${name}=${values[name]} must be an integer of at least ${minimum}`);
    return value;
  };
  const minutes = getInteger("minutes", 0, 0);
  return {
    minutes,
    seed: getInteger("seed", 0, randomInt(1e9)),
    operatorCount: getInteger("operators", 6, minutes ? 12 : 6),
    blockIntervalMs: getInteger("block-ms", 500, minutes ? 3000 : 2000),
    ratePerSecond: getInteger("rate", 1, minutes ? 50 : 20),
  };
}

type Options = ReturnType<typeof parseOptions>;

/** Follows the runbook for deposed operators, since quorums are drawn from staked ones only. */
async function rejoinOperators({ chain, operatorSigners }: CheckSession): Promise<void> {
  const unconvicted = [...chain.operators.values()].filter((operator) => !operator.convicted);
  const deposed = unconvicted.filter((operator) => operator.staked_ledger_count === 0);
  const shortfall = Math.max(0, 7 - (unconvicted.length - deposed.length));
  const instruction = {
    kind: "open_ledger",
    fee: "1",
    minimum_headroom: "0",
    quorum_size: 3,
    liquidity: "1000",
  };
  await Promise.all(
    deposed
      .slice(0, shortfall)
      .map(({ id }) =>
        chain.executeOrders(requireValue(operatorSigners[id], "signer"), [instruction]),
      ),
  );
}

async function runRounds(
  network: LabNetwork,
  session: CheckSession,
  options: Options,
): Promise<void> {
  const { chain, record } = session;
  const random = new SeededRandom(`faults/${options.seed}`);
  const endMs = performance.now() + options.minutes * 60_000;
  const kinds = options.minutes ? [] : [...SHORT_ROUNDS];
  for (let round = 1; kinds.length > 0 || performance.now() < endMs; round++) {
    if (kinds.length === 0) {
      // A conviction is permanent, so fraud ends while a quorum of 5 and its successors remain.
      const unconvictedCount = [...chain.operators.values()].filter(
        (operator) => !operator.convicted,
      ).length;
      kinds.push(
        ...random.shuffleItems(
          ROUND_KINDS.filter((kind) => kind !== "fraud" || unconvictedCount > 8),
        ),
      );
    }
    const kind = requireValue(kinds.shift(), "round kind");
    const ledger = random.drawItem(session.wallets).ledger;
    // A crash beside a lost disk can open the 12-block window, too long for the short form.
    const maxOverlapCount = options.minutes || kind !== "disk" ? 2 : 0;
    const faults = drawRound(kind, ledger, chain, random, maxOverlapCount);
    for (const operator of listByzantineOperators(faults)) record.byzantineOperators.add(operator);
    const startMs = performance.now();
    console.log(
      `round ${round}, block ${chain.getHeight()}, ledger ${ledger}: ${JSON.stringify(faults)}`,
    );
    if (faults.length > 0) await network.applyFaults(faults);
    const faultEndHeight = chain.getHeight();
    await session.waitForRecovery();
    const resources = network.measureResources();
    console.log(
      `  ${JSON.stringify({ recovery_blocks: chain.getHeight() - faultEndHeight, ...measureLatency(record, startMs), ...resources })}`,
    );
    const failures = network.listFailures();
    if (resources.max_rss_mib > MAX_RSS_MIB)
      failures.push(`a process uses ${resources.max_rss_mib} MiB, expected at most ${MAX_RSS_MIB}`);
    if (failures.length > 0) throw new Error(failures.join("\n"));
    if (performance.now() >= endMs && options.minutes) return;
    if (options.minutes) await rejoinOperators(session);
  }
}

async function runCheck(options: Options): Promise<boolean> {
  const directory = mkdtempSync(`${tmpdir()}/promise-check-`);
  console.log(`${JSON.stringify(options)} in ${directory}`);
  const network = new LabNetwork(directory, options);
  for (const signal of ["SIGINT", "SIGTERM"])
    process.once(signal, () => network.stopNetwork().finally(() => process.exit(130)));
  let session: CheckSession;
  try {
    // Without the optimizing compiler, the short form's JVMs fit on two cores.
    await network.startNetwork(options.minutes ? [] : ["-XX:TieredStopAtLevel=1"]);
    session = new CheckSession(network.networkFile, network.operatorDirectories, options.seed);
    await session.startLoad(options.ratePerSecond);
    await runRounds(network, session, options).catch((error) =>
      session.record.failures.push(String(error)),
    );
    const { failures } = await session.finishRun();
    if (options.minutes) {
      await runLauncher("tarnwell", "audit", "--network", network.networkFile).catch((error) =>
        failures.push(String(error)),
      );
    }
  } finally {
    await network.stopNetwork();
  }
  const violations = checkRecord(session.record);
  console.log(JSON.stringify({ seed: options.seed, ...summarizeRecord(session.record) }));
  if (violations.length === 0) {
    console.log("No promise was violated.");
    rmSync(directory, { recursive: true });
  } else {
    writeFileSync(`${directory}/record.v8`, serialize(session.record));
    console.log(
      `${JSON.stringify(violations, null, 2)}\nThe logs and the record are in ${directory}.`,
    );
  }
  return violations.length === 0;
}

let options: Options;
try {
  options = parseOptions();
} catch (error) {
  console.error(`${error}\n${USAGE}`);
  process.exit(2);
}
process.exit((await runCheck(options)) ? 0 : 1);
