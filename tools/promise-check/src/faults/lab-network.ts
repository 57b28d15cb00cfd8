import { existsSync, readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { readJson, runLauncher } from "../support.js";

export const SILENCE_BLOCKS = 30;

/** A fault of docs/lab.md. */
export interface Fault {
  action: string;
  at_s: number;
  duration_s?: number;
  target?: string[];
  [parameter: string]: unknown;
}

/** Real processes on loopback, started and faulted by `tarnwell-lab prepare` and `host`. */
export class LabNetwork {
  readonly sharedDirectory: string;
  private readonly operatorDirectories: string[];
  private readonly processDirectories: string[];
  /** The time that `host` gets for its setup. */
  private leadMs = 4000;

  constructor(
    private readonly directory: string,
    private readonly options: { seed: number; operatorCount: number; blockIntervalMs: number },
  ) {
    this.sharedDirectory = `${directory}/shared`;
    this.operatorDirectories = Array.from(
      { length: options.operatorCount },
      (_, index) => `${directory}/data/operators/${index}`,
    );
    this.processDirectories = [...this.operatorDirectories, `${directory}/data/chain`];
  }

  async startNetwork(jvmFlags: string[]): Promise<void> {
    await runLauncher(
      "tarnwell-lab",
      "prepare",
      this.writeWorkload(1, []),
      "--shared",
      this.sharedDirectory,
      ...jvmFlags.map((flag) => `--jvm-flag=${flag}`),
    );
    // Small log files, so that each node moves many of them into its archive and tables.
    for (const index of this.operatorDirectories.keys()) {
      const path = `${this.sharedDirectory}/operators/${index}/config.json`;
      const config = readJson<{ limits: object }>(path);
      writeFileSync(
        path,
        JSON.stringify({ ...config, limits: { ...config.limits, memtable_mib: 1 } }),
      );
    }
    await this.runHost(1, []);
  }

  /** Applies `faults`, until all are undone. Returns the monotonic time of `at_s` 0. */
  async applyFaults(faults: Fault[]): Promise<number> {
    const durationS = Math.ceil(
      Math.max(...faults.map((fault) => fault.at_s + (fault.duration_s ?? 0))),
    );
    for (;;) {
      try {
        const [startMs, startAtMs] = [performance.now() + this.leadMs, Date.now() + this.leadMs];
        await this.runHost(
          durationS,
          faults,
          "--start-at",
          String(startAtMs),
          "--out",
          `${this.directory}/reports`,
        );
        return startMs;
      } catch (error) {
        // The command refuses to start late, before it applies any fault.
        const lateMs = /(\d+) ms after --start-at/.exec(String(error))?.[1];
        if (!lateMs || this.leadMs > 60_000) throw error;
        this.leadMs += Number(lateMs) + 1000;
      }
    }
  }

  async stopNetwork(): Promise<void> {
    await this.runHost(1, [], "--stop");
  }

  /** Lists the processes that are down or have logged a fatal error. */
  listFailures(): string[] {
    return this.processDirectories.flatMap((directory) => [
      ...(getResidentMib(directory) === 0 ? [`the process of ${directory} is down`] : []),
      ...(
        readFileSync(`${directory}/process.log`, "utf8").match(
          /.*(process_halted|OutOfMemoryError).*/g,
        ) ?? []
      ).map((line) => `${directory}: ${line.slice(0, 400)}`),
    ]);
  }

  /** Lists an operator's index for each store that it has moved aside as damaged. */
  listDiscardedStores(): number[] {
    return this.operatorDirectories.flatMap((directory, index) =>
      (
        readFileSync(`${directory}/process.log`, "utf8").match(/"event":"store_corrupt"/g) ?? []
      ).map(() => index),
    );
  }

  /** `rss_mib` has the operators in order, and then the chain. */
  measureResources(): { rss_mib: number[]; max_disk_mib: number } {
    return {
      rss_mib: this.processDirectories.map(getResidentMib),
      max_disk_mib: Math.max(
        ...this.processDirectories.map((directory) => getDirectoryMib(`${directory}/data/store`)),
      ),
    };
  }

  private async runHost(durationS: number, faults: Fault[], ...args: string[]): Promise<void> {
    const processes = [...this.operatorDirectories.keys(), "chain"].join(",");
    await runLauncher(
      "tarnwell-lab",
      "host",
      this.writeWorkload(durationS, faults),
      "--shared",
      this.sharedDirectory,
      "--dir",
      `${this.directory}/data`,
      "--process",
      processes,
      "--timeout-s",
      "120",
      ...args,
    );
  }

  /** The lab generates no traffic here; the phase only sets the duration of `host`. */
  private writeWorkload(durationS: number, faults: Fault[]): string {
    const { seed, operatorCount, blockIntervalMs } = this.options;
    const network = {
      operators: operatorCount,
      wallets: operatorCount,
      initial_balance: 160_000_000,
      quorum_sizes: operatorCount >= 10 ? { 3: 0.25, 5: 0.5, 7: 0.25 } : { 3: 0.3, 5: 0.7 },
      block_interval_ms: blockIntervalMs,
      silence_blocks: SILENCE_BLOCKS,
    };
    const path = `${this.directory}/workload.json`;
    writeFileSync(
      path,
      JSON.stringify({
        seed,
        network,
        traffic: { phases: [{ duration_s: durationS, rate: 1 }] },
        faults,
      }),
    );
    return path;
  }
}

/** Returns 0 for a process that is down. */
function getResidentMib(processDirectory: string): number {
  const pidFile = `${processDirectory}/process.pid`;
  const statusFile =
    existsSync(pidFile) && `/proc/${Number.parseInt(readFileSync(pidFile, "utf8"), 10)}/status`;
  if (!statusFile || !existsSync(statusFile)) return 0;
  return Math.ceil(
    Number(/VmRSS:\s*(\d+)/.exec(readFileSync(statusFile, "utf8"))?.[1] ?? 0) / 1024,
  );
}

function getDirectoryMib(directory: string): number {
  const names = existsSync(directory) ? readdirSync(directory) : [];
  const sizes = names.map(
    (name) => statSync(`${directory}/${name}`, { throwIfNoEntry: false })?.size ?? 0,
  );
  return Math.ceil(sizes.reduce((sum, size) => sum + size, 0) / 2 ** 20);
}
