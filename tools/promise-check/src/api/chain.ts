import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { RunRecord } from "../record.js";
import { requireValue, waitUntil } from "../support.js";
import { hashRecord } from "./encoding.js";
import { isSignatureValid, type Signer } from "./signatures.js";
import type {
  Block,
  EpochRecord,
  LedgerRecord,
  NetworkDescriptor,
  OperatorRecord,
} from "./types.js";

/** Verifies and records every block, and holds the newest version of each chain record. */
export class ChainFollower {
  readonly operators = new Map<number, OperatorRecord>();
  readonly ledgers = new Map<number, LedgerRecord>();
  private readonly epochs = new Map<string, EpochRecord>();

  constructor(
    readonly network: NetworkDescriptor,
    private readonly record: RunRecord,
    private readonly signal: AbortSignal,
  ) {}

  getHeight(): number {
    return this.record.blocks.length;
  }

  findEpoch(ledger: number, epoch: number): EpochRecord | undefined {
    return this.epochs.get(`${ledger}/${epoch}`);
  }

  getCurrentEpoch(ledger: number): EpochRecord {
    const epoch = requireValue(this.ledgers.get(ledger), `ledger ${ledger}`).current_epoch;
    return requireValue(this.findEpoch(ledger, epoch), `epoch ${epoch} of ledger ${ledger}`);
  }

  /** Returns the current epoch and, if there is one, the pending epoch. */
  listRouteEpochs(ledger: number): EpochRecord[] {
    const pending = this.findEpoch(ledger, this.ledgers.get(ledger)?.pending_epoch ?? 0);
    return [this.getCurrentEpoch(ledger), ...(pending ? [pending] : [])];
  }

  /** Returns the operator and then the members, of the current and then the pending epoch. */
  listParticipants(ledger: number): number[] {
    const nodes = this.listRouteEpochs(ledger).flatMap(({ operator, members }) => [
      operator,
      ...members.map((seat) => seat.operator),
    ]);
    return [...new Set(nodes)];
  }

  getApiUrl(operator: number): string {
    return requireValue(this.operators.get(operator), `operator ${operator}`).api_url;
  }

  async followBlocks(): Promise<void> {
    while (!this.signal.aborted) {
      const page = await this.fetchJson<{ blocks: { block: Block; signature: string }[] }>(
        `/v1/blocks?from=${this.getHeight() + 1}&wait=true`,
      );
      for (const { block, signature } of page?.blocks ?? []) {
        this.verifyChainSignature("Block", block, signature);
        this.record.blocks.push(block);
        for (const operator of block.operators) this.operators.set(operator.id, operator);
        for (const ledger of block.ledgers) this.ledgers.set(ledger.id, ledger);
        for (const epoch of block.epochs) this.epochs.set(`${epoch.ledger}/${epoch.epoch}`, epoch);
      }
      if (!page) await sleep(100);
    }
  }

  async waitForBlocks(blockCount: number): Promise<void> {
    const height = this.getHeight() + blockCount;
    const timeoutMs = (Math.max(0, blockCount) + 30) * this.network.block_interval_ms;
    await waitUntil(`the chain has block ${height}`, timeoutMs, () => this.getHeight() >= height);
  }

  /** Returns a verified fact, and retries while the chain is down. */
  async getFact<T>(path: string): Promise<T> {
    for (;;) {
      this.signal.throwIfAborted();
      const signed = await this.fetchJson<{ fact: T & object; signature: string }>(path);
      if (signed) {
        this.verifyChainSignature("ChainFact", signed.fact, signed.signature);
        return signed.fact;
      }
      await sleep(200);
    }
  }

  /** Submits `transactions` once per block, because the mempool is not durable. */
  async submitUntil(transactions: object[], isInEffect: () => Promise<boolean>): Promise<void> {
    do {
      for (const transaction of transactions) await this.fetchJson("/v1/transactions", transaction);
      await this.waitForBlocks(1);
    } while (!(await isInEffect()));
  }

  /** Executes independent instructions from the account of `signer`. */
  async executeOrders(signer: Signer, instructions: object[]): Promise<void> {
    const expiry = String(this.getHeight() + 60);
    const orders = instructions.map((instruction) => ({
      account: signer.key,
      id: randomUUID(),
      expiry,
      instruction,
    }));
    const transactions = orders.map((order) => ({
      kind: "submit_order",
      order,
      signature: signer.signHash(hashRecord("OrderRequest", order)),
    }));
    await this.submitUntil(transactions, async () => {
      const statuses = await Promise.all(
        orders.map(({ id }) =>
          this.getFact<{ applied_at: string }>(`/v1/accounts/${signer.key}/orders/${id}`),
        ),
      );
      return statuses.every((status) => status.applied_at !== "0");
    });
  }

  private verifyChainSignature(type: string, value: object, signature: string): void {
    const { network_id, chain_key } = this.network;
    if (!isSignatureValid(network_id, chain_key, hashRecord(type, value), signature)) {
      throw new Error(`invalid chain signature on ${type} ${JSON.stringify(value)}`);
    }
  }

  /** Returns undefined for a failed exchange or an error status. */
  private async fetchJson<T>(path: string, body?: object): Promise<T | undefined> {
    try {
      const response = await fetch(this.network.chain_url + path, {
        signal: AbortSignal.timeout(3 * this.network.block_interval_ms),
        ...(body && {
          method: "POST",
          headers: { "content-type": "application/json" },
          body: JSON.stringify(body),
        }),
      });
      const document = await response.json();
      return response.ok ? (document as T) : undefined;
    } catch {
      return undefined;
    }
  }
}
