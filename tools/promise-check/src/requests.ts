import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { v4, v7 } from "uuid";
import type { LedgerClient } from "./api/client.js";
import { createPaymentCredential } from "./api/credentials.js";
import { hashLeaf, hashRecord, parseAddress } from "./api/encoding.js";
import { getProvenHeader } from "./api/proofs.js";
import type { Signer } from "./api/signatures.js";
import type {
  Action,
  GrantUse,
  Outcome,
  Posting,
  Request,
  ResultProof,
  SignedRequest,
} from "./api/types.js";
import type { RequestRecord, SavedResult } from "./record.js";
import { requireValue } from "./support.js";

export interface Wallet {
  signer: Signer;
  address: string;
  ledger: number;
}

export interface Grantee {
  signer: Signer;
  use: GrantUse;
}

export interface RequestOptions {
  id?: string;
  /** Signs in place of the wallet. */
  grantee?: Grantee;
  expiryBlocks?: number;
  /** Is signed under the same id and submitted at once. The record gets whichever applied. */
  rivalAction?: Action;
  /** Submits the same bytes twice at once. */
  isDuplicated?: boolean;
  /** After the outcome, signs the id again with another amount. */
  isConflicted?: boolean;
}

const OLD_ID_AGE_MS = 2 * 24 * 3_600_000;
let idCount = 0;

/** Rotates through the kinds of id: a ledger checks a recent one in its state, others in its index. */
function createRequestId(): string {
  const index = idCount++ % 8;
  if (index === 0) return v7({ msecs: Date.now() - OLD_ID_AGE_MS });
  return index % 2 === 0 ? v7() : v4();
}

export function toSavedResult(proof: ResultProof): SavedResult {
  const header = getProvenHeader(proof.header);
  return {
    result: proof.result,
    height: Number(header.height),
    chainHeight: Number(header.chain_height),
    timeMs: Number(header.time_millis),
    endMs: performance.now(),
    holders: proof.header.certificate.signatures.map(({ signer }) => signer),
  };
}

export function signRequest(signer: Signer, request: SignedRequest["request"]): SignedRequest {
  const signature = signer.signHash(hashRecord("Request", request));
  return { request, signature, ...(request.grant && { signer: signer.key }) };
}

/** Returns undefined once the history proves that the request expired without an entry. */
async function submitRequest(
  client: LedgerClient,
  wallet: Wallet,
  request: Request,
  scanFrom: number,
  record: RequestRecord,
): Promise<Outcome | undefined> {
  const signed = signRequest(wallet.signer, request);
  const expiry = Number(request.expiry);
  let isInHistory = false;
  for (;;) {
    const senders: number[] = [];
    const outcome = await client.sendCall(
      wallet.ledger,
      { kind: "submit", request: signed },
      (answer, { node, isEscalated }) => {
        if (answer.kind !== "problem") {
          const verified = client.verifyOutcome(wallet.address, request.id, answer);
          // A member may relay the answer to an escalated call.
          if (verified && !isEscalated) senders.push(node);
          return verified;
        }
        if (answer.code === "overloaded")
          record.overloadRefusals.push({ node, timeMs: performance.now() });
        if (answer.code === "destination_unavailable")
          client.record.deferredSubmissions.push({ node, request, timeMs: performance.now() });
        return !isInHistory && client.chain.getHeight() > expiry ? null : undefined;
      },
    );
    if (outcome) {
      const saved = toSavedResult(outcome.proof);
      record.outcomes.push({ ...saved, holders: [...new Set([...saved.holders, ...senders])] });
      return outcome;
    }
    const history = await client.readHistory(wallet.address, scanFrom);
    isInHistory = history.entries.some(
      (entry) => entry.id === request.id && entry.type !== "credit",
    );
    if (!isInHistory && history.chainHeight > expiry) return undefined;
    await sleep(client.chain.network.block_interval_ms / 10);
  }
}

export async function settleDebit(
  client: LedgerClient,
  wallet: Wallet,
  debit: Posting,
  outcome: Outcome,
  scanFrom: number,
  record: RequestRecord,
): Promise<void> {
  const destination = parseAddress(requireValue(debit.counterparty, "counterparty")).ledger;
  const { channel_sequence } = debit;
  const proof =
    destination === wallet.ledger
      ? requireValue(outcome.credit, "credit of a debit within one ledger")
      : await client.sendCall(
          destination,
          { kind: "get_credit", source: wallet.ledger, channel_sequence },
          (answer) => {
            if (answer.kind !== "outcome") return undefined;
            client.verifier.verifyResult(destination, answer.proof);
            const { result } = answer.proof;
            assert.ok(
              "channel_sequence" in result && result.channel_sequence === channel_sequence,
              "result of another message",
            );
            return answer.proof;
          },
          createPaymentCredential(record.request),
        );
  record.settlement = toSavedResult(proof);
  if (proof.result.kind !== "refusal") {
    record.status = "completed";
    return;
  }
  const isRefund = (entry: Posting) => entry.type === "refund" && entry.id === debit.id;
  while (!(await client.readHistory(wallet.address, scanFrom)).entries.some(isRefund)) {
    await sleep(client.chain.network.block_interval_ms / 4);
  }
  record.status = "refunded";
}

/** Only polls until the chain has paid, because the ledger's nodes must submit the payout. */
async function waitForPayout(
  client: LedgerClient,
  ledger: number,
  proof: ResultProof,
): Promise<void> {
  const { chain, record } = client;
  const leaf = hashLeaf(proof.result);
  const isPaid = async () =>
    (await chain.getFact<{ paid: boolean }>(`/v1/ledgers/${ledger}/payouts/${leaf}`)).paid;
  while (!(await isPaid())) await sleep(chain.network.block_interval_ms / 2);
  record.paidLeaves.add(leaf);
  // The chain must pay once, however often the proof is submitted.
  await chain.submitUntil([{ kind: "withdrawal", proof }], isPaid);
}

/** Signs a request, follows it to its final status, and records every step. */
export async function executeRequest(
  client: LedgerClient,
  wallet: Wallet,
  action: Action,
  options: RequestOptions = {},
): Promise<RequestRecord> {
  const expiry = String(client.chain.getHeight() + (options.expiryBlocks ?? 30));
  const request: Request = {
    wallet: wallet.address,
    id: options.id ?? createRequestId(),
    expiry,
    action,
  };
  if (options.grantee) request.grant = options.grantee.use;
  const sender = { ...wallet, signer: options.grantee?.signer ?? wallet.signer };
  const record: RequestRecord = {
    request,
    startMs: performance.now(),
    outcomes: [],
    overloadRefusals: [],
    status: "unknown",
  };
  client.record.requests.push(record);
  const scanFrom = client.knownSequences.get(wallet.address) ?? 0;
  try {
    const rival = options.rivalAction && { ...request, action: options.rivalAction };
    const copies = options.isDuplicated || rival ? [request, rival ?? request] : [request];
    const outcomes = await Promise.all(
      copies.map((copy) => submitRequest(client, sender, copy, scanFrom, record)),
    );
    const outcome = outcomes.find((item) => item !== undefined);
    const result = outcome?.proof.result;
    const content = result?.kind === "rejection" ? result.request.action : result;
    if (rival && content && "amount" in content && content.amount === rival.action.amount)
      record.request = rival;
    if (!outcome || !result || !("type" in result)) {
      record.status = outcome ? "rejected" : "expired";
    } else if (action.kind === "transfer") {
      await settleDebit(client, wallet, result, outcome, scanFrom, record);
    } else {
      await waitForPayout(client, wallet.ledger, outcome.proof);
      record.status = "completed";
    }
    record.endMs = performance.now();
    if (options.isConflicted && result && "type" in result) {
      const conflicting = {
        ...request,
        action: { ...action, amount: String(BigInt(action.amount) + 1n) },
      };
      await submitRequest(client, sender, conflicting, scanFrom, record);
    }
  } catch (error) {
    record.status = "unknown";
    record.failure = String(error);
  }
  return record;
}

/** Asks the leader for an outcome, which may predate its epoch. */
export async function queryOutcome(client: LedgerClient, record: RequestRecord): Promise<Outcome> {
  const { wallet, id } = record.request;
  const { ledger, key } = parseAddress(wallet);
  const outcome = await client.sendCall(
    ledger,
    { kind: "get_outcome", wallet: key, id },
    (answer) => client.verifyOutcome(wallet, id, answer),
  );
  record.outcomes.push(toSavedResult(outcome.proof));
  return outcome;
}
