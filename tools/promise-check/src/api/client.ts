import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import type { RunRecord } from "../record.js";
import { requireValue } from "../support.js";
import type { ChainFollower } from "./chain.js";
import { computeGrantExpiry, signReadGrant } from "./credentials.js";
import { parseAddress } from "./encoding.js";
import { LeaderTable } from "./leaders.js";
import { getProvenHeader, ProofVerifier, UnknownEpochError } from "./proofs.js";
import type { Signer } from "./signatures.js";
import { exchangeCall } from "./transport.js";
import type {
  Answer,
  Call,
  Credential,
  LedgerCall,
  Outcome,
  WalletEntry,
  WalletPage,
} from "./types.js";

const LEADER_SILENCE_MS = 600;
/** Any participant may answer these, so an answer does not identify the leader. */
const CACHED_CALL_KINDS = ["get_outcome", "get_feed_page", "get_totals"];

/** Routes, retries and escalates calls as docs/client-calls.md prescribes, and records verified reads. */
export class LedgerClient {
  readonly verifier: ProofVerifier;
  readonly leaders: LeaderTable;
  /** The signers of the wallets that this client reads, by key. */
  readonly signers = new Map<string, Signer>();
  /** The highest verified sequence by address, from which a scan for a later entry may start. */
  readonly knownSequences = new Map<string, number>();
  private readonly readerCredentials = new Map<string, Credential>();

  constructor(
    readonly chain: ChainFollower,
    readonly record: RunRecord,
    readonly signal: AbortSignal,
  ) {
    this.verifier = new ProofVerifier(chain, record);
    this.leaders = new LeaderTable(chain);
  }

  getReaderCredential(key: string, ledger: number, node: number): Credential {
    const expiry = computeGrantExpiry(this.chain.getHeight());
    const cacheKey = [key, ledger, node, expiry].join("/");
    const credential =
      this.readerCredentials.get(cacheKey) ??
      signReadGrant(requireValue(this.signers.get(key), `signer ${key}`), { ledger, node, expiry });
    this.readerCredentials.set(cacheKey, credential);
    return credential;
  }

  /** Returns undefined for a failed exchange. */
  sendOnce(node: number, ledgerCall: LedgerCall): Promise<Answer | undefined> {
    const timeout = AbortSignal.timeout(Math.max(3000, 1.5 * this.chain.network.block_interval_ms));
    return exchangeCall(this.chain.getApiUrl(node), ledgerCall, timeout).catch(() => undefined);
  }

  /**
   * Resends `call` until `accept` returns a value. `accept` returns undefined to keep trying, and
   * throws for an answer that fails verification. Without `paymentCredential`, a call that names a
   * wallet or a feed carries its key's reader credential.
   */
  async sendCall<T>(
    ledger: number,
    call: Call,
    accept: (answer: Answer, source: { node: number; isEscalated: boolean }) => T | undefined,
    paymentCredential?: Credential,
  ): Promise<T> {
    const { leaders } = this;
    const blockMs = this.chain.network.block_interval_ms;
    const startMs = performance.now();
    const readerKey = "wallet" in call ? call.wallet : "key" in call && call.key;
    const nextAttemptMs = new Map<string, number>();
    let accepted: T | undefined;
    let wakeLoop = () => {};
    let lastProblem = "no answer";
    let escalationDelayMs = blockMs / 5;

    const attemptCall = async (node: number, isEscalated: boolean) => {
      const attemptKey = `${node}/${isEscalated}`;
      if ((nextAttemptMs.get(attemptKey) ?? 0) > performance.now()) return;
      nextAttemptMs.set(attemptKey, Number.POSITIVE_INFINITY);
      const credential =
        paymentCredential ??
        (readerKey ? this.getReaderCredential(readerKey, ledger, node) : undefined);
      const answer = await this.sendOnce(node, { ledger, call, escalate: isEscalated, credential });
      const problem = answer?.kind === "problem" ? answer : undefined;
      if (!isEscalated) {
        if (problem) lastProblem = `operator ${node}: ${problem.code}: ${problem.detail}`;
        if (!answer || problem?.code === "unavailable") leaders.reportFailure(ledger, node);
        else if (problem?.code === "not_operator")
          leaders.followRedirect(ledger, problem.operator_url);
        else if (["overloaded", "destination_unavailable"].includes(problem?.code ?? ""))
          escalationDelayMs = blockMs;
        else if (!problem && !CACHED_CALL_KINDS.includes(call.kind))
          leaders.setLeader(ledger, node);
      }
      try {
        // Late answers are verified too, so that their headers take part in the fork check.
        const value = answer && accept(answer, { node, isEscalated });
        if (accepted === undefined) accepted = value;
      } catch (error) {
        this.recordInvalidAnswer(node, `${call.kind} on ledger ${ledger}`, error);
      }
      // The backoff keeps a backlog's retries from saturating the checker, which must still probe.
      const nowMs = performance.now();
      const backoffMs = Math.min(blockMs / 2, Math.max(blockMs / 10, (nowMs - startMs) / 8));
      nextAttemptMs.set(attemptKey, nowMs + backoffMs + (isEscalated ? blockMs / 2 : 0));
      wakeLoop();
    };

    while (accepted === undefined) {
      if (this.signal.aborted)
        throw new Error(`${call.kind} on ledger ${ledger} is unanswered (${lastProblem})`);
      const ageMs = performance.now() - startMs;
      const leader = leaders.getLeader(ledger);
      void attemptCall(leader, false);
      const probeTarget = ageMs > LEADER_SILENCE_MS ? leaders.takeProbeTarget(ledger) : undefined;
      if (probeTarget !== undefined) void attemptCall(probeTarget, false);
      if (ageMs > escalationDelayMs) {
        for (const { operator } of this.chain
          .listRouteEpochs(ledger)
          .flatMap((epoch) => epoch.members))
          void attemptCall(operator, true);
      }
      await new Promise<void>((resolve) => {
        wakeLoop = resolve;
        setTimeout(resolve, blockMs / 20);
      });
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
        : "type" in result &&
          result.wallet === key &&
          result.id === id &&
          ["debit", "withdrawal"].includes(result.type);
    assert.ok(isOwnResult, `result is not the outcome of request ${id}`);
    return answer;
  }

  /** Reads linearizably. Returns null if `mayBeAbsent` and the leader knows no such wallet. */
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
    const page = await this.sendCall(ledger, call, (answer, { isEscalated }) => {
      if (answer.kind === "problem")
        return mayBeAbsent && !isEscalated && answer.code === "not_found" ? null : undefined;
      assert.ok(answer.kind === "wallet_page", `answer of kind ${answer.kind}`);
      this.verifier.verifyPage(ledger, call, answer);
      return answer;
    });
    if (page) {
      const header = getProvenHeader(page.header);
      const knownSequence = this.knownSequences.get(address) ?? 0;
      this.knownSequences.set(address, Math.max(knownSequence, Number(page.state.sequence)));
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
