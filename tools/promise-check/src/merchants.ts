// Payment requests and partial refunds, as in docs/client-operations.md, but by payers that do not cooperate.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import type { LedgerClient } from "./api/client.js";
import { computeRequestId, deriveId } from "./api/encoding.js";
import type { Transfer } from "./api/types.js";
import type { RequestRecord } from "./record.js";
import { executeRequest, type Wallet } from "./requests.js";
import { queryAbsence } from "./statements.js";
import type { SeededRandom } from "./support.js";

const DAY_S = 86_400;
const REFUND_SLOT_COUNT = 3;

export class MerchantLoad {
  /** Requests that are still open. Paying one again tests the state after restarts. */
  private readonly openRequests: { merchant: Wallet; transfer: Transfer }[] = [];

  constructor(
    private readonly client: LedgerClient,
    private readonly random: SeededRandom,
    private readonly payers: Wallet[],
  ) {}

  /** Issues a request, which up to three wallets pay at once, some with another amount. */
  async issueRequest(merchant: Wallet, amount: bigint): Promise<void> {
    const { random } = this;
    const lifetimeS = random.drawItem([-5, 0, 1, 1, 3, 3600, 3600, 3600, 91 * DAY_S]);
    const expires = String(Math.floor(Date.now() / 1000) + lifetimeS);
    const transfer: Transfer = {
      kind: "transfer",
      recipient: merchant.address,
      amount: String(amount + 10n),
      max_fee: "10",
      memo: "order 7",
      terms: { expires, nonce: randomUUID() },
    };
    if (lifetimeS === 3600) this.openRequests.push({ merchant, transfer });
    await Promise.all(
      Array.from({ length: random.drawItem([1, 2, 3]) }, () =>
        this.payRequest(
          merchant,
          random.drawFraction() < 0.1 ? { ...transfer, amount: String(amount) } : transfer,
        ),
      ),
    );
    await queryAbsence(this.client, random, merchant.address, [computeRequestId(transfer, 15)]);
  }

  async payOldRequest(): Promise<void> {
    if (this.openRequests.length === 0) return;
    const { merchant, transfer } = this.random.drawItem(this.openRequests);
    await this.payRequest(merchant, transfer);
  }

  private async payRequest(merchant: Wallet, transfer: Transfer): Promise<void> {
    const payment = await executeRequest(this.client, this.random.drawItem(this.payers), transfer);
    if (payment.status !== "completed") return;
    await this.findPayment(merchant, transfer);
    if (this.random.drawFraction() < 0.3) await this.refundPayment(merchant, payment);
  }

  private async findPayment(merchant: Wallet, transfer: Transfer): Promise<void> {
    const { client } = this;
    const wallet = merchant.signer.key;
    const call = { kind: "get_outcome", wallet, id: computeRequestId(transfer, 15) } as const;
    const payment = await client.sendCall(merchant.ledger, call, (answer) => {
      if (answer.kind !== "outcome") return undefined;
      client.verifier.verifyResult(merchant.ledger, answer.proof);
      const { result } = answer.proof;
      assert.ok(
        result.kind === "request_payment" &&
          result.wallet === wallet &&
          result.request_id === computeRequestId(transfer),
        "result is not the payment of this request",
      );
      return result;
    });
    client.record.requestPayments.push(payment);
  }

  /** Two refunds, which together exceed the remaining amount, compete for each slot. */
  private async refundPayment(merchant: Wallet, { request }: RequestRecord): Promise<void> {
    let remaining = BigInt(request.action.amount);
    for (let slot = 0; slot < REFUND_SLOT_COUNT && remaining > 8n; slot++) {
      const createRefund = (amount: bigint): Transfer => ({
        kind: "transfer",
        recipient: request.wallet,
        amount: String(amount),
        max_fee: "10",
        memo: `refund ${request.id} ${slot}-${amount} #${randomUUID().slice(-12)}`,
      });
      const refund = await executeRequest(this.client, merchant, createRefund(remaining / 2n), {
        id: deriveId(request.id, `refund:${request.wallet}${slot === 0 ? "" : `:${slot}`}`),
        rivalAction: createRefund(remaining - remaining / 4n),
      });
      this.client.record.refundedPayments.set(refund.request.id, request.id);
      if (refund.status === "completed") remaining -= BigInt(refund.request.action.amount);
      else if (refund.status !== "rejected" && refund.status !== "refunded") return;
    }
  }
}
