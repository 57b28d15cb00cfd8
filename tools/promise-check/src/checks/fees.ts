// The slot fees of docs/chain.md, recomputed from the blocks.
import { parseAddress } from "../api/encoding.js";
import type { RunRecord } from "../record.js";

const FREE_USAGE = 100;
const MAX_USAGE = 200;
const USAGE_DECAY = 2;
const ORDER_METER = -1;

/** The ledgers share a decay of half a block, in turn. */
function decayUsages(usages: Map<number, number>, height: number, blockCapacity: number): void {
  const decayUsage = (meter: number, maxDecay: number): number => {
    const usage = usages.get(meter) ?? 0;
    const decay = Math.min(usage, USAGE_DECAY, maxDecay);
    usages.set(meter, Math.min(MAX_USAGE, usage - decay));
    return decay;
  };
  decayUsage(ORDER_METER, USAGE_DECAY);
  const ledgers = [...usages.keys()]
    .filter((meter) => meter !== ORDER_METER && usages.get(meter) !== 0)
    .sort((left, right) => left - right);
  const start = height % ledgers.length;
  let budget = Math.max(USAGE_DECAY, Math.floor(blockCapacity / 2));
  for (const ledger of [...ledgers.slice(start), ...ledgers.slice(0, start)])
    budget -= decayUsage(ledger, budget);
}

/** Returns what the payout account has paid for orders and in slot fees. */
export function computeAccountCosts(record: RunRecord): {
  orders: bigint;
  payoutFees: bigint;
  orderFees: bigint;
} {
  const slotFee = (BigInt(record.summaries[0]?.stake_amount ?? 0) + 999_999n) / 1_000_000n;
  const costs = { orders: 0n, payoutFees: 0n, orderFees: 0n };
  /** By ledger, and under `ORDER_METER` for the network's orders. */
  const usages = new Map<number, number>();
  for (const { height, transactions } of record.blocks) {
    const initialUsages = new Map(usages);
    const countTransaction = (meter: number): bigint => {
      usages.set(meter, (usages.get(meter) ?? 0) + 1);
      return (initialUsages.get(meter) ?? 0) > FREE_USAGE ? slotFee : 0n;
    };
    for (const transaction of transactions) {
      if (transaction.kind === "submit_order") {
        const fee = countTransaction(ORDER_METER);
        if (transaction.order.account !== record.payoutAccount) continue;
        costs.orders += BigInt(transaction.order.instruction.amount ?? 0);
        costs.orderFees += fee;
      } else if (transaction.kind === "withdrawal" || transaction.kind === "approve_payout") {
        const [ledger, entry] =
          transaction.kind === "withdrawal"
            ? [transaction.proof.header.certificate.header.ledger, transaction.proof.result]
            : [transaction.ledger, transaction.entry];
        const fee = countTransaction(ledger);
        if (
          !("type" in entry) ||
          parseAddress(entry.counterparty ?? "").key !== record.payoutAccount
        )
          continue;
        const percent = (BigInt(entry.amount) + 99n) / 100n;
        costs.payoutFees += percent < fee ? percent : fee;
      }
    }
    decayUsages(usages, Number(height), record.summaries[0]?.block_capacity ?? 0);
  }
  return costs;
}
