// Takes the steps of the runbook TarnwellLedgerStalled in a random order, through the command line.
import { cpSync, readdirSync, rmSync } from "node:fs";
import type { ChainFollower } from "../api/chain.js";
import { type ProcessCluster, waitForHealth } from "../cluster.js";
import { type CommandResult, runCommand, type SeededRandom } from "../support.js";
import type { LossWarning } from "./record.js";

const MAX_ABSENCE_BLOCKS = 30;
/** Several freezes, each with a declaration that the administrator may postpone. */
const MAX_RECOVERY_BLOCKS = 150;
/** `chain status` lists a ledger only some blocks after it has stalled. */
const QUIET_BLOCKS = 5;

/** An item of `chain status --json`. */
interface WaitingLedger {
  id: number;
  frozen_at: string;
  members: number[];
  recovered_members: number[];
  lost_members: number[];
  is_endorsed: boolean;
  missing_base_height: string;
}

export class RandomAdministrator {
  readonly warnings: LossWarning[] = [];
  private readonly approvals = new Set<string>();

  constructor(
    private readonly cluster: ProcessCluster,
    private readonly chain: ChainFollower,
    private readonly random: SeededRandom,
    private readonly absentNodes: Set<number>,
  ) {}

  /** Resolves once every node runs, no ledger waits, and each has served since the loss. */
  async recoverLedgers(hasEveryLedgerServed: () => boolean): Promise<void> {
    const { chain, random, absentNodes } = this;
    // Each recovery favors other steps, so that some take a step early and others late.
    const startProbability = random.drawItem([0, random.drawBetween(0, 0.3)]);
    const salvageProbability = random.drawItem([0, random.drawBetween(0, 0.5)]);
    const forceProbability = random.drawBetween(0.3, 1);
    const startHeight = chain.getHeight();
    let lastWaitHeight = startHeight;
    while (absentNodes.size > 0 || chain.getHeight() < lastWaitHeight + QUIET_BLOCKS) {
      await chain.waitForBlocks(1);
      const status = await this.runChainCommand("status", "--json");
      const waiting: WaitingLedger[] = JSON.parse(status.stdout).ledgers;
      if (waiting.length > 0 || !hasEveryLedgerServed()) lastWaitHeight = chain.getHeight();
      const elapsedBlocks = chain.getHeight() - startHeight;
      if (elapsedBlocks > MAX_RECOVERY_BLOCKS)
        throw new Error(`after ${elapsedBlocks} blocks, ledgers wait: ${JSON.stringify(waiting)}`);
      const isQuiet = chain.getHeight() >= lastWaitHeight + QUIET_BLOCKS;
      for (const node of [...absentNodes]) {
        if (
          isQuiet ||
          elapsedBlocks > MAX_ABSENCE_BLOCKS ||
          random.drawFraction() < startProbability
        ) {
          await this.startNode(node);
          lastWaitHeight = chain.getHeight();
        }
      }
      if (random.drawFraction() < (elapsedBlocks > MAX_ABSENCE_BLOCKS ? 1 : salvageProbability))
        await this.salvageStore();
      // A ledger that only lacks these declarations must not wait behind the others' commands.
      await Promise.all(
        waiting
          .filter(() => random.drawFraction() < 0.5)
          .map((ledger) => this.declareLoss(ledger, random.drawFraction() < forceProbability)),
      );
      await this.approveRepairs();
    }
  }

  async approveRepairs(): Promise<void> {
    for (const node of this.chain.operators.keys()) {
      for (const line of this.cluster.getProcess(node).log.split("\n")) {
        const [, peer, head] = /peer_ledger=(\d+) .*awaits=approval head=(\w+)/.exec(line) ?? [];
        const ledger = /"ledger":(\d+)/.exec(line)?.[1];
        if (!ledger || !peer || !head || this.approvals.has(`${ledger}/${peer}/${head}`)) continue;
        this.approvals.add(`${ledger}/${peer}/${head}`);
        await this.runChainCommand("approve-repair", ledger, peer, head);
      }
    }
  }

  private async startNode(node: number): Promise<void> {
    this.logStep(`start operator ${node}`);
    this.cluster.startProcess(node);
    await waitForHealth(this.chain.getApiUrl(node));
    this.absentNodes.delete(node);
  }

  /** Salvages a replaced store of a running node into that node, or a copy into any running one. */
  private async salvageStore(): Promise<void> {
    const { cluster, random } = this;
    const running = [...this.chain.operators.keys()].filter((node) => !this.absentNodes.has(node));
    const stores = running.flatMap((owner) =>
      readdirSync(`${cluster.getDirectory(owner)}/data`)
        .filter((name) => /^(store-corrupt|before-restore)-/.test(name))
        .map((name) => ({ owner, path: `${cluster.getDirectory(owner)}/data/${name}` })),
    );
    if (stores.length === 0) return;
    const { owner, path } = random.drawItem(stores);
    const node = random.drawItem([owner, random.drawItem(running)]);
    const copy = `${cluster.directory}/store-copy`;
    if (node !== owner) cpSync(path, copy, { recursive: true });
    await cluster.getProcess(node).killProcess();
    const directory = `--dir=${cluster.getDirectory(node)}`;
    const result = await runCommand("operator", "salvage", directory, node === owner ? path : copy);
    this.logStep(`salvage the store of operator ${owner} into ${node}`, result);
    rmSync(copy, { recursive: true, force: true });
    await this.startNode(node);
  }

  /** Declares only nodes that are down or have reported the loss of their data. */
  private async declareLoss(ledger: WaitingLedger, isForced: boolean): Promise<void> {
    const { random, absentNodes } = this;
    const force = isForced ? ["--force"] : [];
    const operators = new Set([
      ...ledger.members.filter((member) => absentNodes.has(member)),
      ...ledger.recovered_members,
      ...ledger.lost_members,
    ]);
    const isScoped = Number(ledger.frozen_at) > 0 && random.drawFraction() < 0.5;
    const omitsAbsentNodes = absentNodes.size > 0 && random.drawFraction() < 0.5;
    const without = omitsAbsentNodes ? [`--without=${[...absentNodes]}`] : [];
    if (operators.size > 0 && !ledger.is_endorsed) {
      const scope = isScoped ? [`--ledger=${ledger.id}`] : [];
      const args = [`${[...operators]}`, ...scope, ...without, ...force];
      let result = await this.runChainCommand("declare-lost", ...args);
      if (isForced && result.stderr.includes("--keep HASH")) {
        const hashes = (result.stderr.match(/has conflicting updates.*/g) ?? []).map((conflict) =>
          random.drawItem(conflict.match(/[0-9a-f]{64}/g) ?? []),
        );
        result = await this.runChainCommand("declare-lost", ...args, `--keep=${hashes}`);
      }
      this.recordWarnings(result, result.stderr.match(/can lose completed payments: .*/g) ?? []);
    }
    if (Number(ledger.missing_base_height) > 0) {
      const result = await this.runChainCommand(
        "declare-base",
        `${ledger.id}`,
        ...without,
        ...force,
      );
      const pattern = /ledger=\d+ (loses its updates|has conflicting updates)/g;
      this.recordWarnings(result, (result.stdout + result.stderr).match(pattern) ?? []);
    }
  }

  /** A command that fails after it has named a risk may still have been applied, unless it says otherwise. */
  private recordWarnings({ stderr }: CommandResult, sentences: string[]): void {
    if (stderr.includes("nothing was declared")) return;
    for (const sentence of sentences) {
      for (const [, ledger] of sentence.matchAll(/\bledger=(\d+)/g)) {
        this.warnings.push({
          ledger: Number(ledger),
          absentNodes: [...this.absentNodes],
          namesFork: sentence.includes("conflicting updates"),
        });
      }
    }
  }

  private async runChainCommand(name: string, ...args: string[]): Promise<CommandResult> {
    const config = `--config=${this.cluster.getDirectory("chain")}/config.json`;
    const result = await runCommand("chain", name, config, ...args);
    if (name !== "status") this.logStep([name, ...args].join(" "), result);
    return result;
  }

  private logStep(step: string, result?: CommandResult): void {
    const outcome = result && `: exit code ${result.exitCode} ${JSON.stringify(result.stderr)}`;
    console.log(`block ${this.chain.getHeight()}: ${step}${outcome ?? ""}`);
  }
}
