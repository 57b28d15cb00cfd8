import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, cpSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { serialize } from "node:v8";
import { checkRecord } from "./checks/index.js";
import { CheckSession } from "./session.js";
import { ROOT_DIRECTORY, requireValue, runLauncher, waitUntil } from "./support.js";

export type ProcessName = number | "chain";

/** A `tarnwell node` or `tarnwell chain` child, whose log and exit code a test can read. */
export class ServerProcess {
  readonly child: ChildProcess;
  readonly exitCode: Promise<number | null>;
  log = "";

  constructor(command: "node" | "chain", configFile: string, environment: object = {}) {
    this.child = spawn(`${ROOT_DIRECTORY}bin/tarnwell`, [command, "--config", configFile], {
      env: {
        ...process.env,
        TARNWELL_JAVA_OPTS: "-XX:TieredStopAtLevel=1",
        ...environment,
      },
      stdio: ["ignore", "ignore", "pipe"],
    });
    this.child.stderr?.on("data", (chunk) => {
      this.log += chunk;
    });
    this.exitCode = once(this.child, "close").then(([code]) => code);
  }

  async killProcess(): Promise<void> {
    this.child.kill("SIGKILL");
    await this.exitCode;
  }
}

/** The production processes of a `tarnwell cluster`, restarted as children of this process. */
export class ProcessCluster {
  readonly directory = mkdtempSync(`${tmpdir()}/promise-check-`);
  readonly networkFile = `${this.directory}/net/network.json`;
  readonly names: ProcessName[];
  private hasViolation = false;
  private readonly processes = new Map<ProcessName, ServerProcess>();

  constructor(
    private readonly operatorCount: number,
    private readonly quorumSize: number,
    private readonly silenceBlocks = 30,
  ) {
    this.names = [...Array(operatorCount).keys(), "chain"];
  }

  async startCluster(): Promise<void> {
    const directory = ["--dir", `${this.directory}/net`];
    await runLauncher(
      "tarnwell",
      "cluster",
      "up",
      ...directory,
      `--operators=${this.operatorCount}`,
      `--quorum-size=${this.quorumSize}`,
      `--silence-blocks=${this.silenceBlocks}`,
      "--block-interval=2s",
    );
    await runLauncher("tarnwell", "cluster", "down", ...directory);
    for (const name of this.names) this.startProcess(name);
  }

  async stopCluster(): Promise<void> {
    await Promise.all([...this.processes.values()].map((server) => server.killProcess()));
    if (!this.hasViolation) rmSync(this.directory, { recursive: true });
  }

  /** Ends the session and checks its record. A violation keeps the data, logs and record. */
  async assertPromisesHeld(session: CheckSession): Promise<void> {
    const violations = checkRecord(await session.finishRun());
    if (violations.length > 0) this.keepEvidence(session.record);
    assert.deepEqual(violations, [], `${JSON.stringify(violations)} in ${this.directory}`);
  }

  /** Writes the logs and `record` beside the data, and keeps `stopCluster` from deleting them. */
  keepEvidence(record: object): void {
    this.hasViolation = true;
    writeFileSync(`${this.directory}/record.v8`, serialize(record));
    for (const [name, { log }] of this.processes)
      appendFileSync(`${this.directory}/${name}.log`, log);
  }

  createSession(seed: number): CheckSession {
    return new CheckSession(
      this.networkFile,
      this.names.slice(0, -1).map((name) => this.getDirectory(name)),
      seed,
    );
  }

  getDirectory(name: ProcessName): string {
    return `${this.directory}/net/${name === "chain" ? name : `operators/${name}`}`;
  }

  getProcess(name: ProcessName): ServerProcess {
    return requireValue(this.processes.get(name), `process ${name}`);
  }

  startProcess(name: ProcessName, environment: object = {}): ServerProcess {
    const server = new ServerProcess(
      name === "chain" ? "chain" : "node",
      `${this.getDirectory(name)}/config.json`,
      environment,
    );
    appendFileSync(`${this.directory}/${name}.log`, this.processes.get(name)?.log ?? "");
    this.processes.set(name, server);
    return server;
  }

  /** Copies a running process's directory as of one instant, like a file system snapshot. */
  async copyDirectory(name: ProcessName, destination: string): Promise<void> {
    const { child } = this.getProcess(name);
    child.kill("SIGSTOP");
    await waitUntil("the process has stopped", 10_000, () =>
      readFileSync(`/proc/${child.pid}/stat`, "utf8").includes(") T "),
    );
    cpSync(this.getDirectory(name), destination, { recursive: true });
    child.kill("SIGCONT");
  }
}

export async function waitForHealth(url: string): Promise<void> {
  await waitUntil(`${url} is healthy`, 60_000, () =>
    fetch(`${url}/health`).then(
      (response) => response.ok,
      () => false,
    ),
  );
}
