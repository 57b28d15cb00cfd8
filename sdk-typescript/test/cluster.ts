// A local cluster of real processes, for the tests of the SDK and of the web page.
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as waitForDelay } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import {
  type ClientOptions,
  createKey,
  NetworkClient,
  type OperatorRecord,
  Wallet,
} from "../src/index.js";

export const LAUNCHER = fileURLToPath(new URL("../../bin/tarnwell", import.meta.url));

// The processes are too short-lived to repay the optimizing compiler.
export const env = { ...process.env, JAVA_TOOL_OPTIONS: "-XX:TieredStopAtLevel=1" };

export const runProgram = promisify(execFile);

export async function runTarnwell(...commandArguments: string[]) {
  return JSON.parse((await runProgram(LAUNCHER, [...commandArguments, "--json"], { env })).stdout);
}

export class Cluster {
  readonly directory = mkdtempSync(join(tmpdir(), "tarnwell-typescript-"));
  readonly networkFile = join(this.directory, "network.json");

  #nodes: { pid: number; directory: string; data_directory: string }[] = [];
  #chainPid = Number.NaN;

  /** Returns the chain's URL. */
  async startCluster({ blockInterval = "2s", silenceBlocks = 30 } = {}): Promise<string> {
    const status = await runTarnwell(
      "cluster",
      "up",
      "--dir",
      this.directory,
      "--operators=7",
      "--quorum-size=5",
      `--block-interval=${blockInterval}`,
      `--silence-blocks=${silenceBlocks}`,
    );
    this.#nodes = status.operators;
    this.#chainPid = status.chain.pid;
    return status.chain.url;
  }

  async getOperator(ledger: number): Promise<OperatorRecord> {
    const route = await this.createClient().chain.fetchRoute(ledger);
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

  signalNode(operator: number, signal: NodeJS.Signals): void {
    const pid = this.#nodes[operator]?.pid;
    if (!pid) throw new Error(`operator=${operator} is not running`);
    process.kill(pid, signal);
  }

  getNodeDirectory(operator: number): string {
    return `${this.#nodes[operator]?.directory}`;
  }

  /** Starts a killed node with an empty disk. The caller ends the process. */
  startWipedNode(operator: number): ChildProcess {
    rmSync(`${this.#nodes[operator]?.data_directory}`, { recursive: true });
    const commandArguments = [
      "node",
      "--config",
      join(this.getNodeDirectory(operator), "config.json"),
    ];
    return spawn(LAUNCHER, commandArguments, { env, stdio: "ignore" });
  }

  signalChain(signal: NodeJS.Signals): void {
    process.kill(this.#chainPid, signal);
  }

  /** Returns the killed operator's id. */
  async killOperator(ledger: number): Promise<number> {
    const operator = (await this.getOperator(ledger)).id;
    this.signalNode(operator, "SIGKILL");
    return operator;
  }

  createClient(options?: ClientOptions): NetworkClient {
    return NetworkClient.parseNetworkFile(this.readNetworkFile(), options);
  }

  /** Opens a new wallet, and funds it unless amount is 0. */
  async createWallet(client: NetworkClient, ledger: number, amount = 0n) {
    const key = createKey(ledger);
    const wallet = new Wallet(client, key);
    await wallet.openWallet();
    if (amount > 0n) await this.fundWallet(wallet.address, amount);
    return { key, wallet };
  }

  async deleteCluster(): Promise<void> {
    await runTarnwell("cluster", "down", "--dir", this.directory);
    rmSync(this.directory, { recursive: true });
  }
}

export async function waitUntil(
  isSatisfied: () => Promise<boolean>,
  timeoutMs = 90_000,
): Promise<void> {
  const deadline = AbortSignal.timeout(timeoutMs);
  while (!(await isSatisfied())) await waitForDelay(200, undefined, { signal: deadline });
}
