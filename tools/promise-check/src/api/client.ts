import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { RunRecord } from "../record.js";
import type { ChainFollower } from "./chain.js";
import { parseAddress } from "./encoding.js";
import { getProvenHeader, ProofVerifier, UnknownEpochError } from "./proofs.js";
import { exchangeCall } from "./transport.js";
import type { Answer, Call, Outcome, WalletEntry, WalletPage } from "./types.js";

/** Routes, retries and escalates calls as docs/client.md prescribes, and records verified reads. */
export class LedgerClient {
  readonly verifier: ProofVerifier;

  constructor(
    readonly chain: ChainFollower,
    readonly record: RunRecord,
    readonly signal: AbortSignal,
  ) {
    this.verifier = new ProofVerifier(chain, record);
  }

  /**
   * Resends `call` until `accept` returns a value. `accept` returns undefined to keep trying, and
   * throws for an answer that fails verification.
   */
  async sendCall<T>(
    ledger: number,
    call: Call,
    accept: (answer: Answer, isEscalated: boolean) => T | undefined,
  ): Promise<T> {
    const blockMs = this.chain.network.block_interval_ms;
    const startMs = performance.now();
    const nextAttemptMs = new Map<number, number>();
    let accepted: T | undefined;
    let resolveAccepted = () => {};
    const acceptance = new Promise<void>((resolve) => {
      resolveAccepted = resolve;
    });
    let lastProblem = "no answer";
    let escalationDelayMs = blockMs / 5;

    const attemptCall = async (node: number, isEscalated: boolean) => {
      nextAttemptMs.set(node, Number.POSITIVE_INFINITY);
      const timeout = AbortSignal.timeout(Math.max(3000, 1.5 * blockMs));
      const answer = await exchangeCall(
        this.chain.getApiUrl(node),
        ledger,
        call,
        isEscalated,
        timeout,
      ).catch(() => undefined);
      if (answer?.kind === "problem" && !isEscalated) {
        lastProblem = `operator ${node}: ${answer.code}: ${answer.detail}`;
        if (["overloaded", "destination_unavailable"].includes(answer.code))
          escalationDelayMs = blockMs;
      }
      try {
        // Late answers are verified too, so that their headers take part in the fork check.
        const value = answer && accept(answer, isEscalated);
        accepted ??= value;
        if (accepted !== undefined) resolveAccepted();
      } catch (error) {
        this.recordInvalidAnswer(node, `${call.kind} on ledger ${ledger}`, error);
      }
      nextAttemptMs.set(node, performance.now() + blockMs / (isEscalated ? 1.5 : 10));
    };

    while (accepted === undefined) {
      if (this.signal.aborted)
        throw new Error(`${call.kind} on ledger ${ledger} is unanswered (${lastProblem})`);
      const nowMs = performance.now();
      const epochs = this.chain.listRouteEpochs(ledger);
      const operators = epochs.map((epoch) => epoch.operator);
      const members =
        nowMs - startMs < escalationDelayMs
          ? []
          : epochs.flatMap((epoch) => epoch.members.map((seat) => seat.operator));
      for (const node of new Set([...operators, ...members])) {
        if ((nextAttemptMs.get(node) ?? 0) <= nowMs)
          void attemptCall(node, node !== operators[0] && members.includes(node));
      }
      await Promise.race([acceptance, sleep(blockMs / 20)]);
    }
    return accepted;
  }

  recordInvalidAnswer(node: number, context: string, error: unknown): void {
    if (!(error instanceof UnknownEpochError))
      this.record.invalidAnswers.push({ node, detail: `${context}: ${error}` });
  }

  /** Verifies an answer to `submit` or `get_outcome`. The checks compare its content. */
  verifyOutcome(address: string, id: string, answer: Answer): Outcome | undefined {
    if (answer.kind !== "outcome") return undefined;
    const { ledger, key } = parseAddress(address);
    const { result } = answer.proof;
    this.verifier.verifyResult(ledger, answer.proof);
    if (answer.credit) this.verifier.verifyResult(ledger, answer.credit);
    const isOwnResult =
      result.kind === "rejection"
        ? result.request.wallet === address && result.request.id === id
        : result.kind === "wallet_entry" &&
          result.wallet === key &&
          result.id === id &&
          ["debit", "withdrawal"].includes(result.type);
    assert.ok(isOwnResult, `result is not the outcome of request ${id}`);
    return answer;
  }

  /** Reads linearizably. Returns null if `mayBeAbsent` and the operator knows no such wallet. */
  async findPage(
    address: string,
    after: number,
    limit: number,
    mayBeAbsent: boolean,
  ): Promise<WalletPage | null> {
    const { ledger, key } = parseAddress(address);
    const call = {
      kind: "read",
      wallet: key,
      nonce: randomUUID(),
      after: String(after),
      limit,
    } as const;
    const startMs = performance.now();
    const page = await this.sendCall(ledger, call, (answer, isEscalated) => {
      if (answer.kind === "problem")
        return mayBeAbsent && !isEscalated && answer.code === "not_found" ? null : undefined;
      assert.ok(answer.kind === "wallet_page", `answer of kind ${answer.kind}`);
      this.verifier.verifyPage(ledger, call, answer);
      return answer;
    });
    if (page) {
      const header = getProvenHeader(page.header);
      this.record.reads.push({
        address,
        startMs,
        endMs: performance.now(),
        state: page.state,
        height: Number(header.height),
        chainHeight: Number(header.chain_height),
      });
    }
    return page;
  }

  async readPage(address: string, after: number, limit: number): Promise<WalletPage> {
    return (await this.findPage(address, after, limit, false)) as WalletPage;
  }

  /** Returns every entry after sequence `after`, and the chain height as of which it is complete. */
  async readHistory(
    address: string,
    after: number,
  ): Promise<{ entries: WalletEntry[]; chainHeight: number }> {
    const entries: WalletEntry[] = [];
    for (;;) {
      const page = await this.readPage(address, after + entries.length, 200);
      entries.push(...page.entries);
      if (after + entries.length >= Number(page.state.sequence)) {
        return { entries, chainHeight: Number(getProvenHeader(page.header).chain_height) };
      }
    }
  }
}
