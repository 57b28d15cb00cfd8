// A run with --runbook: payments, the loss of most disks of a quorum, the recovery, and repeats.
import { setTimeout as sleep } from "node:timers/promises";
import { LedgerClient } from "../api/client.js";
import type { WalletEntry } from "../api/types.js";
import { type ProcessCluster, waitForHealth } from "../cluster.js";
import { executeRequest } from "../requests.js";
import type { CheckSession } from "../session.js";
import { runCommand, SeededRandom, sumAmounts } from "../support.js";
import { RandomAdministrator } from "./administrator.js";
import { applyDiskFault, createBackup, drawDiskFaults } from "./disk-losses.js";
import type { RecoveryRecord } from "./record.js";

/** Enough updates on the ledger that loses its disks for a snapshot above an old backup. */
const LOAD_BLOCKS = 8;
/** An audit compares ledgers, so it needs their channels to be idle. */
const MAX_AUDIT_COUNT = 3;

/** Pays until `client` is aborted. Most payments start or end on `ledger`, and many do both. */
async function sendPayments(
  session: CheckSession,
  client: LedgerClient,
  ledger: number,
  random: SeededRandom,
  ratePerSecond: number,
): Promise<void> {
  const drawWallet = () =>
    random.drawItem(random.drawFraction() < 0.6 ? session.listWallets(ledger) : session.wallets);
  const payments: Promise<unknown>[] = [];
  while (!client.signal.aborted) {
    const amount = String(Math.ceil(random.drawBetween(0, 100)));
    const recipient = drawWallet().address;
    const action = { kind: "transfer", recipient, amount, max_fee: "10", memo: "" } as const;
    payments.push(executeRequest(client, drawWallet(), action));
    await sleep(1000 / ratePerSecond);
  }
  await Promise.all(payments);
}

async function readEntries(session: CheckSession): Promise<WalletEntry[]> {
  await session.readFinalHistories();
  return [...session.record.finalHistories.values()].flat();
}

/** A payment on each channel of a ledger follows that channel's repair and its earlier messages. */
async function payOnEveryChannel(session: CheckSession): Promise<void> {
  const wallets = session.wallets.slice(0, session.operatorSigners.length);
  await session.runWithTimeout("a payment on every channel", () =>
    Promise.all(
      wallets.map(async (sender) => {
        for (const { address: recipient } of wallets) {
          const action = {
            kind: "transfer",
            recipient,
            amount: "1",
            max_fee: "10",
            memo: "",
          } as const;
          const { status, failure } = await executeRequest(session.client, sender, action);
          if (status !== "completed")
            throw new Error(`a payment from ${sender.address} is ${status} ${failure ?? ""}`);
        }
      }),
    ),
  );
}

/** Signs the id of each completed payment again, unless all its entries have vanished. */
async function repeatPayments(session: CheckSession, record: RecoveryRecord): Promise<void> {
  const ids = new Set((await readEntries(session)).map(({ id }) => id));
  const completed = record.payments.filter(
    ({ request, status }) => status === "completed" && ids.has(request.id),
  );
  await session.runWithTimeout("repeating the payments", () =>
    Promise.all(
      session.wallets.map(async (wallet) => {
        for (const { request } of completed.filter(
          (item) => item.request.wallet === wallet.address,
        ))
          record.repeats.push(
            await executeRequest(session.client, wallet, request.action, { id: request.id }),
          );
      }),
    ),
  );
}

async function auditNetwork(cluster: ProcessCluster, session: CheckSession): Promise<void> {
  for (let count = 1; ; count++) {
    const { exitCode, stdout, stderr } = await runCommand(
      "audit",
      "--network",
      cluster.networkFile,
    );
    if (exitCode === 0) return;
    if (count === MAX_AUDIT_COUNT) throw new Error(`the audit fails: ${stdout}${stderr}`);
    await session.chain.waitForBlocks(2);
  }
}

async function loseDisks(
  cluster: ProcessCluster,
  session: CheckSession,
  record: RecoveryRecord,
  random: SeededRandom,
  ratePerSecond: number,
): Promise<void> {
  const { chain } = session;
  const { ledger } = random.drawItem(session.wallets);
  record.diskFaults = drawDiskFaults(chain, ledger, random);
  const controller = new AbortController();
  const client = new LedgerClient(chain, session.record, controller.signal);
  for (const [key, signer] of session.client.signers) client.signers.set(key, signer);
  const loadRandom = new SeededRandom(random.drawBytes().toString("hex"));
  const load = sendPayments(session, client, ledger, loadRandom, ratePerSecond);
  const loadMs = LOAD_BLOCKS * session.record.blockIntervalMs;
  try {
    await Promise.all(
      record.diskFaults.map(async (fault) => {
        await sleep(random.drawBetween(0, loadMs / 2));
        if (fault.backupMs !== undefined) await createBackup(cluster, fault);
        await sleep(loadMs / 2);
      }),
    );
    await Promise.all(record.diskFaults.map(({ node }) => cluster.getProcess(node).killProcess()));
    // The other ledgers debit a few more payments, whose destination is down.
    await sleep(session.record.blockIntervalMs / 4);
  } finally {
    controller.abort();
    await load;
  }
  console.log(`block ${chain.getHeight()}: ledger ${ledger} ${JSON.stringify(record.diskFaults)}`);
  await Promise.all(
    record.diskFaults.map(async (fault) => {
      await applyDiskFault(cluster, fault);
      if (fault.isAbsent) return;
      cluster.startProcess(fault.node);
      await waitForHealth(chain.getApiUrl(fault.node));
    }),
  );
}

export async function recordRecovery(
  cluster: ProcessCluster,
  { seed, ratePerSecond }: { seed: number; ratePerSecond: number },
): Promise<RecoveryRecord> {
  const session = cluster.createSession(seed);
  const random = new SeededRandom(`runbook/${seed}`);
  const record: RecoveryRecord = {
    payments: [],
    repeats: [],
    diskFaults: [],
    warnings: [],
    depositedAmount: sumAmounts(session.record.deposits.values()),
    finalEntries: [],
    failures: session.record.failures,
  };
  try {
    await session.fundWallets();
    await loseDisks(cluster, session, record, random, ratePerSecond);
    record.payments = [...session.record.requests];
    const absentNodes = record.diskFaults
      .filter(({ isAbsent }) => isAbsent)
      .map(({ node }) => node);
    const administrator = new RandomAdministrator(
      cluster,
      session.chain,
      random,
      new Set(absentNodes),
    );
    record.warnings = administrator.warnings;
    const reads = session.wallets
      .slice(0, session.operatorSigners.length)
      .map(({ address }) => session.client.readPage(address, 0, 0));
    let hasEveryLedgerServed = false;
    void Promise.allSettled(reads).then(() => {
      hasEveryLedgerServed = true;
    });
    await administrator.recoverLedgers(() => hasEveryLedgerServed);
    const approvalTimer = setInterval(
      () => void administrator.approveRepairs(),
      session.record.blockIntervalMs,
    );
    await payOnEveryChannel(session).finally(() => clearInterval(approvalTimer));
    await repeatPayments(session, record);
    record.finalEntries = await readEntries(session);
    await auditNetwork(cluster, session);
    for (const name of cluster.names) {
      if (cluster.getProcess(name).child.exitCode !== null)
        record.failures.push(`process ${name} has exited`);
    }
  } catch (error) {
    record.failures.push(String(error));
  }
  session.stopSession();
  return record;
}
