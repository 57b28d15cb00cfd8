// A local cluster of real processes, for the tests of the SDK and of the web page.
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { NetworkClient, type OperatorRecord } from "../src/index.js";

const LAUNCHER = fileURLToPath(new URL("../../bin/tarnwell", import.meta.url));

export const runProgram = promisify(execFile);

export async function runTarnwell(...commandArguments: string[]) {
  // The processes are too short-lived to repay the optimizing compiler.
  const env = { ...process.env, JAVA_TOOL_OPTIONS: "-XX:TieredStopAtLevel=1" };
  return JSON.parse((await runProgram(LAUNCHER, [...commandArguments, "--json"], { env })).stdout);
}

export class Cluster {
  readonly directory = mkdtempSync(join(tmpdir(), "tarnwell-typescript-"));
  readonly networkFile = join(this.directory, "network.json");

  #nodes: { pid: number }[] = [];

  /** Returns the chain's URL. */
  async startCluster(): Promise<string> {
    const status = await runTarnwell(
      "cluster",
      "up",
      "--dir",
      this.directory,
      "--operators=7",
      "--quorum-size=5",
      "--block-interval=2s",
    );
    this.#nodes = status.operators;
    return status.chain.url;
  }

  async getOperator(ledger: number): Promise<OperatorRecord> {
    const route = await NetworkClient.parseNetworkFile(this.readNetworkFile()).chain.fetchRoute(
      ledger,
    );
    const current = route.epochs.find(({ epoch }) => epoch === route.ledger.currentEpoch);
    return route.operators.find(({ id }) => id === current?.operator) as OperatorRecord;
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
    const operator = (await this.getOperator(ledger)).id;
    const pid = this.#nodes[operator]?.pid;
    if (!pid) throw new Error(`ledger=${ledger} has no running operator`);
    process.kill(pid, "SIGKILL");
    return operator;
  }

  async deleteCluster(): Promise<void> {
    await runTarnwell("cluster", "down", "--dir", this.directory);
    rmSync(this.directory, { recursive: true });
  }
}
