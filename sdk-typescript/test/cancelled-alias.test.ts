// An id that the ledger has cancelled, because another id of its instruction was used.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Answer_Outcome, ConflictError, createRequestId, parseAddress } from "../src/index.js";
import { createKey } from "../src/keys.js";
import { OutcomeReader } from "../src/outcome-reader.js";
import { RequestSender } from "../src/request-sender.js";
import { summarizeRows } from "../src/row-status.js";
import { MemoryLedger, PAYER } from "./memory-ledger.js";

const [id, usedId] = [createRequestId(), createRequestId()];
const { signal } = new AbortController();
const ledger = new MemoryLedger();
const withdrawal = { type: "withdrawal", amount: 5n, counterparty: PAYER, memo: "" };
ledger.saveOutcome(usedId, { kind: "redacted_entry", id: usedId, ...withdrawal });
const cancellation = ledger.saveOutcome(id, {
  kind: "rejection",
  reason: "expired",
  request: { id, action: { kind: "cancel" }, precondition: { epoch: 0, unusedIds: [usedId] } },
});
const client = {
  network: { networkId: "00".repeat(32) },
  chain: { waitForPayout: async () => 0n },
} as never;
const outcomes = Object.assign(new OutcomeReader(client, PAYER, {} as never, {} as never), {
  fetchOutcome: async (id: string) => ledger.outcomes.get(id) as Answer_Outcome,
  findOutcomes: async () => new Map(),
  requireUpdate: () => {},
});
const expected = { id: usedId, status: "completed" };

test("a cancelled id has the status of the id that its cancellation names", async () => {
  assert.deepEqual(await summarizeRows(outcomes, id, cancellation, signal), expected);
  assert.deepEqual(await outcomes.completeOutcome(id, cancellation, signal), expected);
});

test("a repeat under a cancelled id is compared with the request that has applied", async () => {
  const sender = new RequestSender(client, outcomes, createKey(0));
  const account = parseAddress(PAYER).key;
  const repeatWithdrawal = (amount: bigint) =>
    sender.resumeRequest(
      { id, action: { kind: "withdraw", account, amount } },
      cancellation,
      signal,
    );
  assert.deepEqual(await repeatWithdrawal(5n), { ...expected, isRepeat: true });
  await assert.rejects(repeatWithdrawal(6n), ConflictError);
});
