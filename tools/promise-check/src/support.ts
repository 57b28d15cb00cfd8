import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const ROOT_DIRECTORY = fileURLToPath(new URL("../../..", import.meta.url));

/** A freeze waits 30 blocks for a silent member, and a stall precedes it. */
export const RECOVERY_BLOCKS = 40;

export function requireValue<T>(value: T | undefined | null, name: string): T {
  if (value === undefined || value === null) throw new Error(`${name} is absent`);
  return value;
}

export function readJson<T>(path: string): T {
  return JSON.parse(readFileSync(path, "utf8"));
}

/** Runs a launcher of `bin/` and returns its standard output. `signal` terminates it. */
export async function runAbortableLauncher(
  name: string,
  args: string[],
  signal?: AbortSignal,
): Promise<string> {
  const options = { signal, maxBuffer: 2 ** 26 };
  return (await promisify(execFile)(`${ROOT_DIRECTORY}bin/${name}`, args, options)).stdout;
}

export function runLauncher(name: string, ...args: string[]): Promise<string> {
  return runAbortableLauncher(name, args);
}

export interface CommandResult {
  exitCode: number;
  stdout: string;
  stderr: string;
}

/** Runs `tarnwell`, for a command that may refuse. */
export function runCommand(...args: string[]): Promise<CommandResult> {
  return new Promise((resolve) =>
    execFile(`${ROOT_DIRECTORY}bin/tarnwell`, args, (error, stdout, stderr) =>
      resolve({ exitCode: error ? Number(error.code ?? 1) : 0, stdout, stderr }),
    ),
  );
}

export async function waitUntil(
  description: string,
  timeoutMs: number,
  isSatisfied: () => boolean | Promise<boolean>,
): Promise<void> {
  const deadlineMs = performance.now() + timeoutMs;
  while (!(await isSatisfied())) {
    if (performance.now() > deadlineMs) {
      throw new Error(`timeout after ${timeoutMs} ms waiting until ${description}`);
    }
    await sleep(100);
  }
}

export function sumAmounts(amounts: Iterable<string | bigint>): bigint {
  return [...amounts].reduce<bigint>((sum, amount) => sum + BigInt(amount), 0n);
}

export function groupBy<T, K>(items: Iterable<T>, getKey: (item: T) => K): Map<K, T[]> {
  const groups = new Map<K, T[]>();
  for (const item of items) {
    const group = groups.get(getKey(item)) ?? [];
    group.push(item);
    groups.set(getKey(item), group);
  }
  return groups;
}

/** A reproducible random stream: SHA-256 of the seed and a counter. */
export class SeededRandom {
  private counter = 0;

  constructor(private readonly seed: string) {}

  drawBytes(): Buffer {
    return createHash("sha256")
      .update(`${this.seed}/${this.counter++}`)
      .digest();
  }

  drawFraction(): number {
    return this.drawBytes().readUIntBE(0, 6) / 2 ** 48;
  }

  drawBetween(minimum: number, maximum: number): number {
    return minimum + this.drawFraction() * (maximum - minimum);
  }

  drawItem<T>(items: readonly T[]): T {
    return requireValue(items[Math.floor(this.drawFraction() * items.length)], "item");
  }

  /** Item `i` has a probability of about 1 / (i + 1), a Zipf distribution with exponent 1. */
  drawSkewedItem<T>(items: readonly T[]): T {
    return requireValue(items[Math.floor((items.length + 1) ** this.drawFraction()) - 1], "item");
  }

  shuffleItems<T>(items: readonly T[]): T[] {
    return items
      .map((item) => ({ item, rank: this.drawFraction() }))
      .sort((left, right) => left.rank - right.rank)
      .map(({ item }) => item);
  }
}
