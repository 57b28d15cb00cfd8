// Grants, holds and splits, as in docs/grants.md. Their payments are recorded as any transfer.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import type { LedgerClient } from "./api/client.js";
import { computeScopePrefix, formatAddress } from "./api/encoding.js";
import type { Signer } from "./api/signatures.js";
import type { ControlAction, GrantTerms, Request, Transfer } from "./api/types.js";
import type { GrantRecord, RequestRecord, SavedResult } from "./record.js";
import {
  executeRequest,
  type Grantee,
  queryOutcome,
  settleDebit,
  signRequest,
  toSavedResult,
  type Wallet,
} from "./requests.js";
import type { SeededRandom } from "./support.js";

const MAX_FEE = "10";

function createTransfer(recipient: string, amount: bigint): Transfer {
  return { kind: "transfer", recipient, amount: String(amount), max_fee: MAX_FEE, memo: "" };
}

export class GrantLoad {
  constructor(
    private readonly client: LedgerClient,
    private readonly random: SeededRandom,
    private readonly wallets: Wallet[],
    /** The key of every grant. It has no wallet, so a payment to it is refunded or rejected. */
    private readonly grantSigner: Signer,
  ) {}

  /** Four payments race for the limit, each other's `is_final`, the expiry and the grant's end. */
  async raceForGrant(payer: Wallet): Promise<void> {
    const { client, random } = this;
    const kind = random.drawItem(["grant", "hold", "large hold"]);
    const balance = BigInt((await client.readPage(payer.address, 0, 0)).state.balance);
    const limit = kind === "large hold" ? (balance * 3n) / 5n + 1000n : 1000n;
    const payee = this.drawRecipient(random.drawItem(this.wallets).ledger);
    const terms: GrantTerms = {
      key: this.grantSigner.key,
      limit: String(limit),
      period_seconds: kind === "grant" ? random.drawItem(["0", "1"]) : "0",
      max_amount: "0",
      payee,
      lifetime_seconds: random.drawItem(["1", "600", "600"]),
      is_hold: kind !== "grant",
    };
    const id = randomUUID();
    const creation = await this.submitControl(payer, id, {
      kind: "create_grant",
      terms,
      max_fee: MAX_FEE,
    });
    if (creation.result.kind !== "grant_outcome") return;
    const grant: GrantRecord = { wallet: payer.address, id, terms, createdMs: creation.timeMs };
    client.record.grants.push(grant);

    const createId = () =>
      computeScopePrefix(payer.signer.key, terms.key, id) + randomUUID().slice(19);
    const createGrantee = (is_final: boolean): Grantee => ({
      signer: this.grantSigner,
      use: { grant_id: id, is_final },
    });
    const sendPayment = () =>
      executeRequest(client, payer, createTransfer(payee, 400n), {
        id: createId(),
        grantee: createGrantee(random.drawFraction() < 0.15),
        isDuplicated: random.drawFraction() < 0.3,
      });
    await Promise.all([
      ...Array.from({ length: 3 }, sendPayment),
      // The payer tries to spend what is held.
      kind === "large hold" && executeRequest(client, payer, createTransfer(payee, limit)),
    ]);
    const action = { kind: "end_grant", grant_id: id } as const;
    const [end] = await Promise.all([
      terms.is_hold
        ? this.submitControl(payer, createId(), action, createGrantee(false))
        : this.submitControl(payer, randomUUID(), action),
      sendPayment(),
    ]);
    if (end.result.kind === "grant_outcome") grant.endedMs = end.timeMs;
  }

  /** All rows go to one ledger, so that each has the deadline of a single transfer. */
  async sendSplit(payer: Wallet): Promise<void> {
    const { client, random } = this;
    const ledger = random.drawItem([payer, random.drawItem(this.wallets)]).ledger;
    const amounts = [5n, 700n, random.drawItem([30n, 30n, 30n, 10n ** 15n])];
    const transfers = amounts.map((amount) => createTransfer(this.drawRecipient(ledger), amount));
    const rows = transfers.map((action): RequestRecord & { request: { action: Transfer } } => ({
      request: { wallet: payer.address, id: randomUUID(), expiry: "0", action },
      startMs: performance.now(),
      outcomes: [],
      overloadRefusals: [],
      status: "unknown",
    }));
    client.record.requests.push(...rows);
    client.record.splits.push(rows.map(({ request }) => request.id));
    const splitId = randomUUID();
    for (const { request } of rows) client.record.splitIds.set(request.id, splitId);
    const scanFrom = client.knownSequences.get(payer.address) ?? 0;
    const split: ControlAction = {
      kind: "multi_transfer",
      rows: rows.map(({ request: { id, action } }) => ({
        id,
        recipient: action.recipient,
        amount: action.amount,
        memo: "",
      })),
      max_fee: MAX_FEE,
      nonce: randomUUID(),
      is_atomic: true,
    };
    const { result } = await this.submitControl(payer, splitId, split, undefined, rows);
    await Promise.all(
      rows.map(async (row) => {
        const outcome =
          result.kind === "row_outcomes" ? await queryOutcome(client, row) : undefined;
        if (outcome && "type" in outcome.proof.result)
          await settleDebit(client, payer, outcome.proof.result, outcome, scanFrom, row);
        else row.status = "rejected";
        row.endMs = performance.now();
      }),
    );
  }

  /** One in five is not open. */
  private drawRecipient(ledger: number): string {
    const open = this.wallets.filter((wallet) => wallet.ledger === ledger);
    return this.random.drawFraction() < 0.2
      ? formatAddress(ledger, this.grantSigner.key)
      : this.random.drawItem(open).address;
  }

  /** No history shows whether such a request has expired, so it is signed until it has an outcome. */
  private async submitControl(
    wallet: Wallet,
    id: string,
    action: ControlAction,
    grantee?: Grantee,
    rows: RequestRecord[] = [],
  ): Promise<SavedResult> {
    const { client } = this;
    const { ledger } = wallet;
    for (;;) {
      const expiry = String(client.chain.getHeight() + 30);
      for (const row of rows) row.request.expiry = expiry;
      const request: Request<ControlAction> = { wallet: wallet.address, id, expiry, action };
      if (grantee) request.grant = grantee.use;
      const signed = signRequest(grantee?.signer ?? wallet.signer, request);
      const proof = await client.sendCall(
        ledger,
        { kind: "submit", request: signed },
        (answer, { node }) => {
          if (answer.kind === "problem" && answer.code === "overloaded")
            for (const row of rows) row.overloadRefusals.push({ node, timeMs: performance.now() });
          if (answer.kind !== "outcome")
            return client.chain.getHeight() > Number(expiry) ? null : undefined;
          client.verifier.verifyResult(ledger, answer.proof);
          const { result } = answer.proof;
          assert.ok(
            "request" in result &&
              result.request.wallet === wallet.address &&
              result.request.id === id,
            `result is not the outcome of request ${id}`,
          );
          return answer.proof;
        },
      );
      if (proof) return toSavedResult(proof);
    }
  }
}
