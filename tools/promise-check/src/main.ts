import { mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { serialize } from "node:v8";
import { checkRecord, listOpenBugs, runChecks } from "./checks/index.js";
import { ProcessCluster } from "./cluster.js";
import { LabNetwork } from "./faults/lab-network.js";
import { type Options, parseOptions, USAGE } from "./options.js";
import type { RunRecord } from "./record.js";
import { listVanishedPayments, RECOVERY_CHECKS } from "./runbook/checks.js";
import { recordRecovery } from "./runbook/run.js";
import { observeExternalFaults, runRounds } from "./schedules.js";
import { CheckSession } from "./session.js";
import { summarizeRecord } from "./summary.js";
import { runLauncher } from "./support.js";

/** Loads the running network of `sharedDirectory` for as long as `runSchedule` takes. */
async function recordSession(
  sharedDirectory: string,
  options: Options,
  runSchedule: (session: CheckSession) => Promise<void>,
): Promise<RunRecord> {
  const networkFile = `${sharedDirectory}/network.json`;
  const operatorDirectories = readdirSync(`${sharedDirectory}/operators`).map(
    (_, index) => `${sharedDirectory}/operators/${index}`,
  );
  const session = new CheckSession(networkFile, operatorDirectories, options.seed);
  const recordFailure = (error: unknown) => session.record.failures.push(String(error));
  await session.startLoad(options.ratePerSecond);
  await runSchedule(session).catch(recordFailure);
  await session.finishRun();
  if (options.minutes)
    await runLauncher("tarnwell", "audit", "--network", networkFile).catch(recordFailure);
  return session.record;
}

async function recordLocalSession(directory: string, options: Options): Promise<RunRecord> {
  const network = new LabNetwork(directory, options);
  for (const signal of ["SIGINT", "SIGTERM"])
    process.once(signal, () => network.stopNetwork().finally(() => process.exit(130)));
  try {
    // Without the optimizing compiler, the short form's JVMs fit on two cores.
    await network.startNetwork(options.minutes ? [] : ["-XX:TieredStopAtLevel=1"]);
    return await recordSession(network.sharedDirectory, options, (session) =>
      runRounds(network, session, options),
    );
  } finally {
    await network.stopNetwork();
  }
}

async function runCheck(options: Options): Promise<boolean> {
  const directory = mkdtempSync(`${tmpdir()}/promise-check-`);
  const { seed, sharedDirectory } = options;
  console.log(`${JSON.stringify(sharedDirectory ? { seed } : options)} in ${directory}`);
  const record = await (sharedDirectory === undefined
    ? recordLocalSession(directory, options)
    : recordSession(sharedDirectory, options, (session) =>
        observeExternalFaults(session, options),
      ));
  const violations = checkRecord(record);
  console.log(JSON.stringify({ seed, ...summarizeRecord(record) }));
  const openBugs = listOpenBugs(record);
  for (const { bug, count } of openBugs)
    console.log(`The open bug ${bug} of docs/known-issues.md showed ${count} times.`);
  if (violations.length === 0) {
    console.log(`No ${openBugs.length > 0 ? "other " : ""}promise was violated.`);
    rmSync(directory, { recursive: true });
  } else {
    writeFileSync(`${directory}/record.v8`, serialize(record));
    console.log(
      `${JSON.stringify(violations, null, 2)}\nThe logs and the record are in ${directory}.`,
    );
  }
  return violations.length === 0;
}

async function runRunbookCheck(options: Options): Promise<boolean> {
  const cluster = new ProcessCluster(options.operatorCount, options.quorumSize);
  for (const signal of ["SIGINT", "SIGTERM"])
    process.once(signal, () => cluster.stopCluster().finally(() => process.exit(130)));
  console.log(`${JSON.stringify(options)} in ${cluster.directory}`);
  try {
    await cluster.startCluster();
    const record = await recordRecovery(cluster, options);
    const violations = runChecks(RECOVERY_CHECKS, record);
    console.log(
      JSON.stringify({
        seed: options.seed,
        completed_payments: record.payments.filter(({ status }) => status === "completed").length,
        vanished_payments: listVanishedPayments(record).length,
        repeats: record.repeats.length,
        ledgers_named_at_risk: [...new Set(record.warnings.map(({ ledger }) => ledger))],
      }),
    );
    if (violations.length === 0) {
      console.log(
        "No payment was lost but those that a declaration named and no running node held.",
      );
      return true;
    }
    cluster.keepEvidence(record);
    console.log(
      `${JSON.stringify(violations, null, 2)}\nThe logs and the record are in ${cluster.directory}.`,
    );
    return false;
  } finally {
    await cluster.stopCluster();
  }
}

let options: Options;
try {
  options = parseOptions();
} catch (error) {
  console.error(`${error}\n${USAGE}`);
  process.exit(2);
}
process.exit((await (options.followsRunbook ? runRunbookCheck : runCheck)(options)) ? 0 : 1);
