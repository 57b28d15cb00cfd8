// A local cluster of real processes, for the tests of the SDK and of the web page.
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const LAUNCHER = fileURLToPath(new URL("../../bin/tarnwell", import.meta.url));

export const runProgram = promisify(execFile);

export async function runTarnwell(...commandArguments: string[]) {
  return JSON.parse((await runProgram(LAUNCHER, [...commandArguments, "--json"])).stdout);
}

interface ClusterStatus {
  chain: { url: string };
  operators: { pid: number; url: string }[];
  ledgers: { epoch: number; operator: number }[];
}

export class Cluster {
  readonly directory = mkdtempSync(join(tmpdir(), "tarnwell-typescript-"));
  readonly networkFile = join(this.directory, "network.json");

  startCluster(): Promise<ClusterStatus> {
    return runTarnwell(
      "cluster",
      "up",
      "--dir",
      this.directory,
      "--operators=7",
      "--quorum-size=5",
      "--block-interval=2s",
    );
  }

  getStatus(): Promise<ClusterStatus> {
    return runTarnwell("cluster", "status", "--dir", this.directory);
  }

  readNetworkFile(): string {
    return readFileSync(this.networkFile, "utf8");
  }

  async fundWallet(address: string, amount: bigint): Promise<void> {
    await runTarnwell(
      "cluster",
      "fund",
      "--dir",
      this.directory,
      "--to",
      address,
      `--amount=${amount}`,
    );
  }

  /** Returns the killed operator's id. */
  async killOperator(ledger: number): Promise<number> {
    const { ledgers, operators } = await this.getStatus();
    const operator = ledgers[ledger]?.operator ?? -1;
    const pid = operators[operator]?.pid;
    if (!pid) throw new Error(`ledger=${ledger} has no running operator`);
    process.kill(pid, "SIGKILL");
    return operator;
  }

  async deleteCluster(): Promise<void> {
    await runTarnwell("cluster", "down", "--dir", this.directory);
    rmSync(this.directory, { recursive: true });
  }
}
