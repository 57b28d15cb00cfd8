import { setTimeout as sleep } from "node:timers/promises";
import { attemptAccess } from "./access.js";
import type { LedgerClient } from "./api/client.js";
import { createAuthorizationHeaders } from "./api/credentials.js";
import { formatAddress } from "./api/encoding.js";
import type { Signer } from "./api/signatures.js";
import type { Credential, WalletEntry, WalletPage } from "./api/types.js";
import { readEarnings } from "./earnings.js";
import { GrantLoad } from "./grants.js";
import { MerchantLoad } from "./merchants.js";
import { executeRequest, type RequestOptions, type Wallet } from "./requests.js";
import { queryOldResults } from "./statements.js";
import { groupBy, requireValue, type SeededRandom } from "./support.js";

export const DEPOSIT_AMOUNT = 50_000_000n;
const MAX_IN_FLIGHT = 600;
const MAX_PROBES_IN_FLIGHT = 3;
/** Exceeds the free usage of 100 by more than one block's transactions. */
const FLOOD_TRANSACTION_COUNT = 180;
const MEMOS = ["", "", "invoice 17", "=SUM(A1) <b>ü€😀</b>"];

/** Open-loop, skewed traffic: payments of every kind, reads, liveness probes and an event stream. */
export class LoadGenerator {
  private readonly inFlight = new Set<Promise<unknown>>();
  private readonly senders: Wallet[];
  private readonly recipients: Wallet[];
  private readonly merchants: MerchantLoad;
  private readonly grants: GrantLoad;
  private isStopped = false;
  private isDrained = false;

  constructor(
    private readonly client: LedgerClient,
    private readonly random: SeededRandom,
    wallets: Wallet[],
    /** Its chain account receives every withdrawal, and it has no wallet. */
    private readonly payoutSigner: Signer,
  ) {
    this.senders = random.shuffleItems(wallets);
    this.recipients = random.shuffleItems(wallets);
    this.merchants = new MerchantLoad(client, random, this.senders);
    this.grants = new GrantLoad(client, random, this.senders, payoutSigner);
  }

  /** Resolves when `stopLoad` has been called and every operation has ended. */
  async runLoad(ratePerSecond: number): Promise<void> {
    const ledgers = [...groupBy(this.senders, (wallet) => wallet.ledger).values()];
    const probes = ledgers.map((wallets) => this.probeLedger(wallets));
    this.trackOperation(this.followEvents(requireValue(this.recipients[0], "recipient")));
    let arrivalMs = performance.now();
    while (!this.isStopped) {
      arrivalMs += (-Math.log(1 - this.random.drawFraction()) * 1000) / ratePerSecond;
      await sleep(Math.max(0, arrivalMs - performance.now()));
      if (this.inFlight.size < MAX_IN_FLIGHT) this.trackOperation(this.executeOperation());
    }
    await Promise.all(this.inFlight);
    this.isDrained = true;
    await Promise.all(probes);
  }

  /** Runs `reader` beside the load, which is not drained until it has ended. */
  startReader(reader: (isStopped: () => boolean) => Promise<void>): void {
    this.trackOperation(reader(() => this.isStopped));
  }

  stopLoad(): void {
    this.isStopped = true;
  }

  /** Exceeds the free block space with one ledger's withdrawals, and then with orders. */
  startChainFlood(): void {
    const { client, random, payoutSigner } = this;
    const wallet = random.drawItem(this.senders);
    const floodChain = async () => {
      await Promise.all(
        Array.from({ length: FLOOD_TRANSACTION_COUNT }, async (_, index) => {
          // A burst would stall this process, which also times the ledgers.
          await sleep((index * client.record.blockIntervalMs) / 100);
          const amount = String(Math.ceil(random.drawBetween(10_000, 150_000)));
          const action = { kind: "withdraw", account: payoutSigner.key, amount } as const;
          return executeRequest(client, wallet, action);
        }),
      );
      const payment = { kind: "pay", recipient: wallet.signer.key, amount: "1" };
      await client.chain.executeOrders(payoutSigner, Array(FLOOD_TRANSACTION_COUNT).fill(payment));
    };
    this.trackOperation(floodChain());
  }

  private trackOperation(operation: Promise<unknown>): void {
    const tracked: Promise<unknown> = operation
      .catch((error) => this.client.record.failures.push(String(error)))
      .finally(() => this.inFlight.delete(tracked));
    this.inFlight.add(tracked);
  }

  private async executeOperation(): Promise<unknown> {
    const { client, random } = this;
    const sender = random.drawSkewedItem(this.senders);
    const recipient = random.drawSkewedItem(this.recipients).address;
    const amount = BigInt(Math.ceil(Math.exp(random.drawBetween(0, 9))));
    const sendTransfer = (to: string, value: bigint, options?: RequestOptions) =>
      executeRequest(
        client,
        sender,
        {
          kind: "transfer",
          recipient: to,
          amount: String(value),
          max_fee: "10",
          memo: random.drawItem(MEMOS),
        },
        options,
      );
    const percentile = random.drawBetween(0, 100);
    if (percentile < 0.5) {
      // Two payments that the balance cannot both cover. They also exceed some ledgers' headroom.
      const balance = BigInt((await client.readPage(sender.address, 0, 0)).state.balance);
      const payees = [random.drawItem(this.senders.slice(0, 6)), random.drawItem(this.senders)];
      return Promise.all(
        payees.map((payee) => sendTransfer(payee.address, (balance * 3n) / 5n + 1n)),
      );
    }
    if (percentile < 1) {
      return executeRequest(
        client,
        sender,
        { kind: "withdraw", account: this.payoutSigner.key, amount: String(amount) },
        { isDuplicated: true },
      );
    }
    // An overdraft, and the first integer that a double cannot represent.
    if (percentile < 3) return sendTransfer(recipient, 9007199254740993n, { isDuplicated: true });
    if (percentile < 7) {
      const ledger = random.drawItem(this.senders).ledger;
      return sendTransfer(formatAddress(ledger, this.payoutSigner.key), amount);
    }
    if (percentile < 12) return sendTransfer(recipient, amount, { isDuplicated: true });
    if (percentile < 15) return sendTransfer(recipient, amount, { isConflicted: true });
    if (percentile < 25) return sendTransfer(recipient, amount, { expiryBlocks: 1 });
    if (percentile < 35) return client.readPage(recipient, -1, random.drawItem([0, 0, 20]));
    if (percentile < 40)
      return this.merchants.issueRequest(random.drawSkewedItem(this.recipients), amount);
    if (percentile < 42) return this.merchants.payOldRequest();
    if (percentile < 46) return queryOldResults(client, random, sender.address);
    if (percentile < 48) return this.grants.raceForGrant(sender);
    if (percentile < 49.5) return this.grants.sendSplit(sender);
    await sendTransfer(recipient, amount);
    if (percentile > 85 && percentile <= 90) return readEarnings(client, sender.ledger);
    if (percentile > 90) return attemptAccess(client, random, this.payoutSigner);
    return percentile < 63 && client.readPage(random.drawItem([sender.address, recipient]), 0, 0);
  }

  /** Shows when the ledger commits. One censored read does not hold up the next. */
  private async probeLedger(wallets: Wallet[]): Promise<void> {
    const probes = new Set<Promise<unknown>>();
    while (!this.isDrained) {
      if (probes.size < MAX_PROBES_IN_FLIGHT) {
        const probe: Promise<unknown> = this.client
          .readPage(this.random.drawItem(wallets).address, 0, 0)
          .catch((error) => this.client.record.failures.push(String(error)))
          .finally(() => probes.delete(probe));
        probes.add(probe);
      }
      await sleep(this.client.chain.network.block_interval_ms / 4);
    }
    await Promise.all(probes);
  }

  /** A merchant that disconnects at random and resumes from its cursor at the leader. */
  private async followEvents(wallet: Wallet): Promise<void> {
    const { chain, record, verifier } = this.client;
    const entries: WalletEntry[] = [];
    record.streams.set(wallet.address, entries);
    while (!this.isStopped) {
      const node = this.client.leaders.getLeader(wallet.ledger);
      const credential = this.client.getReaderCredential(wallet.signer.key, wallet.ledger, node);
      const url = `${chain.getApiUrl(node)}/v1/wallets/${wallet.address}/events?after=${entries.length}`;
      const durationMs = Math.ceil(
        this.random.drawBetween(0.1, 1) * chain.network.block_interval_ms,
      );
      try {
        for await (const page of readEventPages(url, credential, durationMs)) {
          verifier.verifyPage(
            wallet.ledger,
            { wallet: wallet.signer.key, after: String(entries.length) },
            page,
          );
          entries.push(...page.entries);
        }
      } catch (error) {
        this.client.recordInvalidAnswer(node, "event stream", error);
      }
      await sleep(this.random.drawBetween(50, 500));
    }
  }
}

/** Yields the `page` events of a server-sent stream until it fails or `durationMs` has passed. */
async function* readEventPages(
  url: string,
  credential: Credential,
  durationMs: number,
): AsyncGenerator<WalletPage> {
  try {
    const response = await fetch(url, {
      headers: createAuthorizationHeaders(credential),
      signal: AbortSignal.timeout(durationMs),
    });
    let text = "";
    for await (const chunk of requireValue(response.body, "body").pipeThrough(
      new TextDecoderStream(),
    )) {
      const events = (text + chunk).split("\n\n");
      text = events.pop() ?? "";
      for (const event of events.filter((item) => /^event: ?page$/m.test(item))) {
        yield JSON.parse(requireValue(/^data: ?(.*)$/m.exec(event)?.[1], "event data"));
      }
    }
  } catch {
    // The caller reconnects from its cursor.
  }
}
