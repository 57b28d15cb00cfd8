// The statements of docs/cli.md. A client computes them, so these come from the command line.
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import type { LedgerClient } from "./api/client.js";
import { parseAddress } from "./api/encoding.js";
import type { StatementRecord } from "./record.js";
import {
  RECOVERY_BLOCKS,
  requireValue,
  runAbortableLauncher,
  type SeededRandom,
} from "./support.js";

const RECENT_REQUEST_COUNT = 50;
const MAX_PERIOD_BLOCKS = 4;
const INTERVAL_BLOCKS = 2;

type Period = Pick<StatementRecord, "address" | "fromMs" | "toMs">;

/** One end of the period is exactly the time of a payment. The other may be absent or in the future. */
function drawPeriod({ record }: LedgerClient, random: SeededRandom): Period | undefined {
  const payments = record.requests.filter(({ settlement }) => settlement);
  if (payments.length === 0) return undefined;
  const kind = random.drawItem(["since", "until", "open"]);
  const isRecent = kind === "open" || random.drawFraction() < 0.5;
  const { request, outcomes } = random.drawItem(
    isRecent ? payments.slice(-RECENT_REQUEST_COUNT) : payments,
  );
  const { timeMs } = requireValue(outcomes[0], "outcome");
  const durationMs = Math.ceil(random.drawBetween(0.5, MAX_PERIOD_BLOCKS) * record.blockIntervalMs);
  const address = request.wallet;
  if (kind === "until") return { address, fromMs: timeMs - durationMs, toMs: timeMs };
  return { address, fromMs: timeMs, toMs: kind === "since" ? timeMs + durationMs : undefined };
}

async function readStatement(
  client: LedgerClient,
  networkFile: string,
  period: Period,
): Promise<void> {
  const { ledger, key } = parseAddress(period.address);
  const seed = requireValue(client.signers.get(key), `signer ${key}`).seedHex;
  const directory = mkdtempSync(`${tmpdir()}/promise-check-key-`);
  try {
    const keyFile = `${directory}/wallet.key`;
    writeFileSync(keyFile, JSON.stringify({ version: 1, seed, ledger }), { mode: 0o600 });
    const knownSequence = client.knownSequences.get(period.address) ?? 0;
    const args = [
      "wallet",
      "statement",
      "--json",
      `--network=${networkFile}`,
      `--key=${keyFile}`,
      `--timeout=${RECOVERY_BLOCKS * client.record.blockIntervalMs}ms`,
      `--from=${new Date(period.fromMs).toISOString()}`,
      ...(period.toMs === undefined ? [] : [`--to=${new Date(period.toMs).toISOString()}`]),
    ];
    const output = await runAbortableLauncher("tarnwell", args, client.signal);
    client.record.statements.push({ ...period, knownSequence, document: JSON.parse(output) });
  } finally {
    rmSync(directory, { recursive: true });
  }
}

/** Reads one statement at a time, since each starts a JVM. */
export async function readStatements(
  client: LedgerClient,
  random: SeededRandom,
  networkFile: string,
  isStopped: () => boolean,
): Promise<void> {
  while (!isStopped()) {
    const period = drawPeriod(client, random);
    if (period)
      await readStatement(client, networkFile, period).catch((error) =>
        client.record.failures.push(String(error)),
      );
    await sleep(INTERVAL_BLOCKS * client.record.blockIntervalMs);
  }
}
