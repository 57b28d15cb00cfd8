// The fees that each ledger proves for its operators, as in docs/operating.md.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { LedgerClient } from "./api/client.js";
import { formatAddress } from "./api/encoding.js";
import { getProvenHeader } from "./api/proofs.js";
import type { EarningsRecord } from "./record.js";
import type { Wallet } from "./requests.js";

export async function readEarnings(client: LedgerClient, ledger: number): Promise<EarningsRecord> {
  const earnings = await client.sendCall(ledger, { kind: "get_totals" }, (answer) => {
    if (answer.kind === "problem") return undefined;
    assert.ok(answer.kind === "proven_totals", `answer of kind ${answer.kind}`);
    const header = client.verifier.verifyTotals(ledger, answer);
    return answer.running && { header, operators: answer.running.totals.earnings };
  });
  client.record.earnings.push(earnings);
  return earnings;
}

/** Reads the earnings of the wallet's ledger once all its earlier debits are acknowledged. */
export async function readSettledEarnings(
  client: LedgerClient,
  { address, ledger }: Wallet,
): Promise<EarningsRecord> {
  const { height } = getProvenHeader((await client.readPage(address, 0, 0)).header);
  for (;;) {
    const earnings = await readEarnings(client, ledger);
    const { header } = earnings;
    if (Number(header.height) >= Number(height) && header.totals.pending_outbound === "0")
      return earnings;
    await sleep(client.record.blockIntervalMs / 10);
  }
}

/** Records the histories of everyone who has operated the ledger. */
export async function readOperatorHistories(client: LedgerClient, ledger: number): Promise<void> {
  const { record } = client;
  const keys = new Map(
    record.blocks
      .flatMap((block) => block.epochs)
      .filter((epoch) => epoch.ledger === ledger)
      .map((epoch) => [epoch.operator, epoch.operator_account ?? epoch.operator_key]),
  );
  const entriesByOperator = await Promise.all(
    [...keys].map(async ([operator, key]) => {
      const address = formatAddress(ledger, key);
      const isOpen = (await client.findPage(address, 0, 0, true)) !== null;
      const entries = isOpen ? (await client.readHistory(address, 0)).entries : [];
      return [operator, entries] as const;
    }),
  );
  record.operatorHistories.set(ledger, new Map(entriesByOperator));
}
