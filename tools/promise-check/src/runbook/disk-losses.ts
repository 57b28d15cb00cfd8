// Ends all processes of one ledger at once, and leaves them with stores of different ages.
import { renameSync, rmSync } from "node:fs";
import type { ChainFollower } from "../api/chain.js";
import type { ProcessCluster } from "../cluster.js";
import { runLauncher, type SeededRandom } from "../support.js";
import type { DiskFault } from "./record.js";

function getBackupFile(cluster: ProcessCluster, node: number): string {
  return `${cluster.directory}/backup-${node}.zip`;
}

/** A fault whose node restores a backup has a `backupMs` of 0, until `createBackup`. */
export function drawDiskFaults(
  chain: ChainFollower,
  ledger: number,
  random: SeededRandom,
): DiskFault[] {
  for (;;) {
    const lossProbability = random.drawBetween(0.6, 1.2);
    const keepProbability = random.drawBetween(-0.3, 0.7);
    const faults = chain.listParticipants(ledger).map((node) => {
      const isReplaced = random.drawFraction() < lossProbability;
      return {
        node,
        isReplaced,
        backupMs: isReplaced && random.drawFraction() < 0.5 ? 0 : undefined,
        keepsStore: !isReplaced || random.drawFraction() < keepProbability,
        isAbsent: random.drawFraction() < (isReplaced ? 0.125 : 0.5),
      };
    });
    const hasRunningCopy = (node: number) => {
      const fault = faults.find((item) => item.node === node);
      return !fault || (!fault.isAbsent && (fault.keepsStore || fault.backupMs !== undefined));
    };
    const { members } = chain.getCurrentEpoch(ledger);
    const lostMembers = faults.filter(
      ({ node, isReplaced, isAbsent }) =>
        (isReplaced || isAbsent) && members.some(({ operator }) => operator === node),
    );
    // Without a copy of its genesis, a ledger would lack its operator's wallet.
    if (
      2 * lostMembers.length > members.length &&
      [...chain.ledgers.keys()].every((id) => chain.listParticipants(id).some(hasRunningCopy))
    )
      return faults;
  }
}

export async function createBackup(cluster: ProcessCluster, fault: DiskFault): Promise<void> {
  fault.backupMs = performance.now();
  await runLauncher(
    "tarnwell",
    "operator",
    "backup",
    `--dir=${cluster.getDirectory(fault.node)}`,
    `--output=${getBackupFile(cluster, fault.node)}`,
  );
}

/** The node must be down. */
export async function applyDiskFault(cluster: ProcessCluster, fault: DiskFault): Promise<void> {
  const directory = cluster.getDirectory(fault.node);
  if (!fault.keepsStore) rmSync(`${directory}/data`, { recursive: true });
  if (fault.backupMs !== undefined) {
    const backupFile = getBackupFile(cluster, fault.node);
    await runLauncher(
      "tarnwell",
      "operator",
      "restore",
      `--dir=${directory}`,
      "--discard",
      backupFile,
    );
  } else if (fault.isReplaced && fault.keepsStore) {
    renameSync(`${directory}/data/store`, `${directory}/data/store-corrupt-1`);
  }
}
