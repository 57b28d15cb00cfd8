import type { StatementRow, WalletEntry, WalletReader } from "@tarnwell/sdk";

/** Returns `entries`, which are oldest first, with the proven request and batch of each. */
export async function readEntryOrigins(
  wallet: WalletReader,
  entries: WalletEntry[],
  signal: AbortSignal,
): Promise<StatementRow[]> {
  const ranges: { openingSequence: bigint; closingSequence: bigint }[] = [];
  for (const { sequence } of entries) {
    const range = ranges.at(-1);
    if (range?.closingSequence === sequence - 1n) range.closingSequence = sequence;
    else ranges.push({ openingSequence: sequence - 1n, closingSequence: sequence });
  }
  const rows: StatementRow[] = [];
  for (const range of ranges)
    for await (const row of wallet.readStatementRows(range, { signal })) rows.push(row);
  return rows;
}
