// P4 (solvency and conservation).
import { hashEntryLeaf } from "../api/encoding.js";
import type { Posting } from "../api/types.js";
import type { RunRecord } from "../record.js";
import { sumAmounts } from "../support.js";
import { computeAccountCosts } from "./fees.js";

/** Returns every vault's balance after each block, in the order of `record.blocks`. */
function listVaults(record: RunRecord): Map<number, bigint>[] {
  const vaults = new Map<number, bigint>();
  return record.blocks.map((block) => {
    for (const ledger of block.ledgers) vaults.set(ledger.id, BigInt(ledger.vault.balance));
    return new Map(vaults);
  });
}

export function computeBalanceChange(entry: Pick<Posting, "type" | "amount" | "fee">): bigint {
  const sign = ["debit", "withdrawal"].includes(entry.type) ? -1n : 1n;
  return sign * (BigInt(entry.amount) + BigInt(entry.fee));
}

export function computePaidFees(entries: Posting[]): bigint {
  const sumFees = (type: string) =>
    sumAmounts(entries.filter((entry) => entry.type === type).map((entry) => entry.fee));
  return sumFees("debit") - sumFees("refund");
}

export function* checkBalances(record: RunRecord): Iterable<string> {
  for (const [address, entries] of record.finalHistories) {
    let balance = 0n;
    for (const entry of entries) {
      const expected = balance + computeBalanceChange(entry);
      balance = BigInt(entry.balance);
      if (balance !== expected || balance < 0n)
        yield `entry ${entry.sequence} of ${address} has balance ${balance}, expected ${expected} and at least 0`;
    }
  }
  for (const { address, state } of record.reads) {
    const entry = record.finalHistories.get(address)?.[Number(state.sequence) - 1];
    if (entry && entry.balance !== state.balance)
      yield `a read of ${address} at sequence ${state.sequence} has balance ${state.balance}, expected ${entry.balance}`;
  }
}

export function* checkReserves(record: RunRecord): Iterable<string> {
  const vaults = listVaults(record);
  for (const { ledger, height, chain_height, totals } of record.headers.values()) {
    const liabilities = BigInt(totals.balances) + BigInt(totals.pending_outbound);
    const netPosition = BigInt(totals.net_position);
    const reserves = BigInt(totals.reserves);
    const vault = vaults[Number(chain_height) - 1]?.get(ledger);
    if (
      liabilities > reserves + (netPosition < 0n ? netPosition : 0n) ||
      (vault !== undefined && reserves > vault)
    ) {
      yield `update ${height} of ledger ${ledger} has liabilities ${liabilities}, reserves ${reserves} and vault ${vault}`;
    }
  }
}

export function* checkConservation(record: RunRecord): Iterable<string> {
  const vaults = listVaults(record);
  for (const summary of record.summaries) {
    const index = Number(summary.chain_height) - 1;
    const block = record.blocks[index];
    if (!block) continue;
    const total = sumAmounts([
      ...(vaults[index]?.values() ?? []),
      block.pool_balance,
      summary.account_balances,
      summary.stake_balances,
      summary.burned ?? "0",
    ]);
    const supply = record.summaries[0]?.total_supply;
    if (String(total) !== supply)
      yield `block ${block.height} holds ${total}, expected the supply ${supply}`;
  }
  let earnedFees = 0n;
  for (const { ledger, otherBalances, operatorBalances } of record.finalRemainders) {
    const initial = record.initialRemainders[ledger];
    earnedFees += operatorBalances - (initial?.operatorBalances ?? 0n);
    if (otherBalances !== initial?.otherBalances)
      yield `the idle wallets of ledger ${ledger} hold ${otherBalances}, expected ${initial?.otherBalances}`;
  }
  const paidFees = computePaidFees([...record.finalHistories.values()].flat());
  if (earnedFees < 0n || earnedFees > paidFees)
    yield `operators earned ${earnedFees}, but wallets paid ${paidFees} in fees`;
}

/** Each withdrawal is paid once, and only the documented slot fees are deducted. */
export function* checkPayoutBalance(record: RunRecord): Iterable<string> {
  const withdrawn = sumAmounts(
    [...record.finalHistories.values()]
      .flat()
      .filter(({ type }) => type === "withdrawal")
      .map(({ amount }) => amount),
  );
  const { orders, payoutFees, orderFees } = computeAccountCosts(record);
  const expected = withdrawn - orders - payoutFees - orderFees;
  if (record.payoutBalance !== undefined && record.payoutBalance !== expected)
    yield `the payout account holds ${record.payoutBalance}, expected ${expected}: withdrawn=${withdrawn} orders=${orders} payoutFees=${payoutFees} orderFees=${orderFees}`;
}

export function* checkWithdrawalsPaid(record: RunRecord): Iterable<string> {
  for (const [address, entries] of record.finalHistories) {
    for (const entry of entries) {
      if (entry.type === "withdrawal" && !record.paidLeaves.has(hashEntryLeaf(entry)))
        yield `withdrawal ${entry.id} of ${address}, committed at block ${entry.chain_height}, is unpaid`;
    }
  }
}
