import { setTimeout as sleep } from "node:timers/promises";
import { readStatements } from "./account-statements.js";
import { ChainFollower } from "./api/chain.js";
import { LedgerClient } from "./api/client.js";
import { formatAddress } from "./api/encoding.js";
import { getProvenHeader } from "./api/proofs.js";
import { Signer } from "./api/signatures.js";
import type { NetworkDescriptor, Summary } from "./api/types.js";
import { readOperatorHistories, readSettledEarnings } from "./earnings.js";
import { FeedFollower } from "./feed.js";
import { DEPOSIT_AMOUNT, LoadGenerator } from "./load.js";
import { type EarningsRecord, type LedgerRemainder, RunRecord } from "./record.js";
import { queryOutcome, type Wallet } from "./requests.js";
import { RECOVERY_BLOCKS, readJson, requireValue, SeededRandom, sumAmounts } from "./support.js";

const WALLETS_PER_LEDGER = 4;
/** The others show that a feed has no entry of a wallet without its key. */
const FEED_WALLETS_PER_LEDGER = 3;

/** Funds wallets on a running network, loads it, and records the final state. */
export class CheckSession {
  readonly record = new RunRecord();
  readonly chain: ChainFollower;
  readonly client: LedgerClient;
  readonly wallets: Wallet[] = [];
  readonly operatorSigners: Signer[];
  private readonly controller = new AbortController();
  private readonly random: SeededRandom;
  readonly payoutSigner: Signer;
  private readonly feedFollower: FeedFollower;
  private load: { generator: LoadGenerator; completion: Promise<void> } | undefined;

  /** `operatorDirectories` hold the keys whose chain accounts fund the wallets. */
  constructor(
    private readonly networkFile: string,
    operatorDirectories: string[],
    seed: number,
  ) {
    const network = readJson<NetworkDescriptor>(networkFile);
    this.record.blockIntervalMs = network.block_interval_ms;
    this.random = new SeededRandom(`session/${seed}`);
    this.chain = new ChainFollower(network, this.record, this.controller.signal);
    this.client = new LedgerClient(this.chain, this.record, this.controller.signal);
    const createSigner = (seedHex = this.random.drawBytes().toString("hex")) =>
      new Signer(network.network_id, seedHex);
    this.operatorSigners = operatorDirectories.map((directory) =>
      createSigner(readJson<{ seed: string }>(`${directory}/key.json`).seed),
    );
    this.payoutSigner = createSigner();
    this.record.payoutAccount = this.payoutSigner.key;
    for (let index = 0; index < WALLETS_PER_LEDGER * operatorDirectories.length; index++) {
      const signer = createSigner();
      const ledger = index % operatorDirectories.length;
      const address = formatAddress(ledger, signer.key);
      this.wallets.push({ signer, ledger, address });
      this.record.deposits.set(address, DEPOSIT_AMOUNT);
    }
    for (const signer of [...this.operatorSigners, ...this.wallets.map((wallet) => wallet.signer)])
      this.client.signers.set(signer.key, signer);
    this.feedFollower = new FeedFollower(this.client, this.random, createSigner());
  }

  /** Resolves at the chain's present height, from which expiries count. */
  async followChain(): Promise<void> {
    const { chain } = this;
    chain.followBlocks().catch((error) => this.abortRun(String(error)));
    await this.runWithTimeout("reading the chain", async () => {
      const { chain_height } = await chain.getFact<Summary>("/v1/chain");
      await chain.waitForBlocks(Number(chain_height) - chain.getHeight());
    });
  }

  async fundWallets(): Promise<void> {
    await this.followChain();
    await this.runWithTimeout("funding the wallets", async () => {
      await Promise.all(
        this.operatorSigners.map((signer, ledger) =>
          this.chain.executeOrders(
            signer,
            this.listWallets(ledger).map(({ address }) => ({
              kind: "deposit",
              wallet: address,
              amount: String(DEPOSIT_AMOUNT),
            })),
          ),
        ),
      );
      await Promise.all(this.wallets.map(({ address }) => this.client.readPage(address, 0, 0)));
    });
  }

  async startLoad(ratePerSecond: number): Promise<void> {
    await this.fundWallets();
    await this.runWithTimeout("reading the initial state", async () => {
      const feedWallets = this.wallets.slice(
        0,
        FEED_WALLETS_PER_LEDGER * this.operatorSigners.length,
      );
      await Promise.all(feedWallets.map((wallet) => this.feedFollower.addViewKey(wallet)));
      this.record.initialEarnings = await this.readAllEarnings();
      this.record.initialRemainders = await this.readRemainders();
    });
    const generator = new LoadGenerator(this.client, this.random, this.wallets, this.payoutSigner);
    this.load = { generator, completion: generator.runLoad(ratePerSecond) };
    for (const ledger of this.operatorSigners.keys())
      generator.startReader((isStopped) => this.feedFollower.followFeed(ledger, isStopped));
    generator.startReader((isStopped) =>
      readStatements(this.client, this.random, this.networkFile, isStopped),
    );
  }

  startChainFlood(): void {
    requireValue(this.load, "load").generator.startChainFlood();
  }

  /** Waits until every ledger saves an update. Returns the last to do so, or throws if one does not. */
  async waitForRecovery(): Promise<number> {
    let slowestLedger = 0;
    await this.runWithTimeout("recovery of every ledger", async () => {
      const wallets = this.wallets.slice(0, this.operatorSigners.length);
      await Promise.all(
        wallets.map(async ({ address, ledger }) => {
          await this.client.readPage(address, 0, 0);
          slowestLedger = ledger;
        }),
      );
      this.record.summaries.push(await this.chain.getFact<Summary>("/v1/chain"));
    });
    return slowestLedger;
  }

  async drainLoad(): Promise<void> {
    this.load?.generator.stopLoad();
    await this.runWithTimeout("draining the load", async () => this.load?.completion);
  }

  async readFinalHistories(): Promise<void> {
    await this.runWithTimeout("reading the final histories", () =>
      Promise.all(
        this.wallets.map(async ({ address }) => {
          const { entries } = await this.client.readHistory(address, 0);
          this.record.finalHistories.set(address, entries);
        }),
      ),
    );
  }

  /** Drains the load and reads the final state. Failures go into the record. */
  async finishRun(): Promise<RunRecord> {
    const { record, client } = this;
    try {
      await this.drainLoad();
      await this.readFinalHistories();
      await this.runWithTimeout("reading the final state", async () => {
        const answered = record.requests.filter((request) => request.outcomes.length > 0);
        await Promise.all(
          this.random
            .shuffleItems(answered)
            .slice(0, 200)
            .map((request) => queryOutcome(client, request)),
        );
        await this.feedFollower.readFinalFeeds();
        record.finalEarnings = await this.readAllEarnings();
        await Promise.all(
          this.operatorSigners.map((_, ledger) => readOperatorHistories(client, ledger)),
        );
        record.finalRemainders = await this.readRemainders();
        record.payoutBalance = BigInt(
          (await this.chain.getFact<{ balance: string }>(`/v1/accounts/${this.payoutSigner.key}`))
            .balance,
        );
        record.summaries.push(await this.chain.getFact<Summary>("/v1/chain"));
        // The checks need the block of every recorded header and summary.
        await this.chain.waitForBlocks(1);
      });
    } catch (error) {
      record.failures.push(String(error));
    }
    this.stopSession();
    return record;
  }

  stopSession(): void {
    this.controller.abort();
  }

  abortRun(reason: string): void {
    if (!this.controller.signal.aborted) this.record.failures.push(reason);
    this.load?.generator.stopLoad();
    this.controller.abort();
  }

  listWallets(ledger: number): Wallet[] {
    return this.wallets.filter((wallet) => wallet.ledger === ledger);
  }

  async runWithTimeout(description: string, action: () => Promise<unknown>): Promise<void> {
    const timer = setTimeout(
      () => this.abortRun(`${description} exceeded ${RECOVERY_BLOCKS} block intervals`),
      RECOVERY_BLOCKS * this.record.blockIntervalMs,
    );
    try {
      await action();
    } finally {
      clearTimeout(timer);
    }
  }

  private readAllEarnings(): Promise<EarningsRecord[]> {
    const wallets = this.wallets.slice(0, this.operatorSigners.length);
    return Promise.all(wallets.map((wallet) => readSettledEarnings(this.client, wallet)));
  }

  private readRemainders(): Promise<LedgerRemainder[]> {
    return Promise.all(this.operatorSigners.map((_, ledger) => this.readRemainder(ledger)));
  }

  /**
   * Repeats until all pages show one total and one epoch, because late acknowledgements still add
   * fees, and a new epoch may add an operator's wallet.
   */
  private async readRemainder(ledger: number): Promise<LedgerRemainder> {
    for (;;) {
      const ownPages = await Promise.all(
        this.listWallets(ledger).map(({ address }) => this.client.readPage(address, 0, 0)),
      );
      // Listed after those reads, so that it covers their epoch, whose operator's wallet is open.
      const epochs = this.record.blocks
        .flatMap((block) => block.epochs)
        .filter((epoch) => epoch.ledger === ledger);
      const addresses = new Set(
        epochs.map((epoch) => formatAddress(ledger, epoch.operator_account ?? epoch.operator_key)),
      );
      const operatorPages = (
        await Promise.all(
          [...addresses].map((address) => this.client.findPage(address, 0, 0, true)),
        )
      ).filter((page) => page !== null);
      const headers = [...ownPages, ...operatorPages].map((page) => getProvenHeader(page.header));
      if (new Set(headers.map(({ epoch, totals }) => `${epoch}/${totals.balances}`)).size === 1) {
        const total = BigInt(requireValue(headers[0], "header").totals.balances);
        const operatorBalances = sumAmounts(operatorPages.map((page) => page.state.balance));
        const ownBalances = sumAmounts(ownPages.map((page) => page.state.balance));
        return { ledger, otherBalances: total - ownBalances - operatorBalances, operatorBalances };
      }
      await sleep(100);
    }
  }
}
