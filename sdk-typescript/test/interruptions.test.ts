// Runs interruptions.json of test-vectors, and other repeats after a repair, against a ledger in memory.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { sendRefund, sendRequestPayment } from "../src/checkout-payer.js";
import { computePartId, computeRowId } from "../src/ids.js";
import {
  ConflictError,
  createPaymentRequest,
  ExcessiveRefundError,
  InvalidRowError,
  parseAddress,
  type RequestResult,
} from "../src/index.js";
import { createKey, getKeyAddress } from "../src/keys.js";
import { getAttemptId } from "../src/payment-request.js";
import { RefundSlots } from "../src/refunds.js";
import { computeSplitRowId, summarizeRows } from "../src/row-status.js";
import type { Posting } from "../src/verification.js";
import { MemoryLedger, PAYER } from "./memory-ledger.js";

interface Step {
  fault: string;
  status: string;
}

const table: { operations: string[]; interruptions: object; histories: Step[][] } = JSON.parse(
  readFileSync(new URL("../../test-vectors/interruptions.json", import.meta.url), "utf8"),
);
const ID = "0190f1a2-7b3c-7d4e-8f50-123456789abc";
const REMOTE = getKeyAddress(createKey(1));
const ROWS = [
  { to: REMOTE, amount: 500n, memo: "first" },
  { to: REMOTE, amount: 7n, memo: "second" },
  { to: getKeyAddress(createKey(0)), amount: 9n, memo: "local" },
];
const wallet = parseAddress(PAYER).key;
const CREDIT = { type: "credit", id: ID, wallet, counterparty: REMOTE, amount: 500n } as Posting;
const REQUEST = createPaymentRequest({ to: REMOTE, amount: 500n });
const { signal } = new AbortController();

function refundCredit(ledger: MemoryLedger, amount: bigint, refundId?: string) {
  const fields = { amount, refundId, mayBeAmbiguous: false };
  return sendRefund(ledger.createCheckoutContext(), CREDIT, fields);
}

async function runOperation(ledger: MemoryLedger, operation: string) {
  if (operation === "refund") return refundCredit(ledger, 500n);
  if (operation === "payment_request")
    return sendRequestPayment(ledger.createCheckoutContext(), REQUEST);
  const payer = ledger.createPayer({ id: ID, rows: ROWS, isAtomic: operation === "split" });
  return (await (operation === "split" ? payer.sendUnreviewedRows() : payer.sendRows()))[0];
}

/** The SDK keeps no state between calls, so only the delayed signatures show a restart or a new key. */
async function runScenario(operation: string, history: Step[], interruption = "", stepIndex = -1) {
  const ledger = new MemoryLedger();
  const description = JSON.stringify({ history, interruption, stepIndex });
  for (const [index, { fault, status }] of history.entries()) {
    ledger.isRejecting = fault === "rejection";
    ledger.isSilent = fault === "silence";
    ledger.isDelaying = fault === "delay";
    ledger.decideStatus = ({ recipient }) =>
      fault === "refusal" && recipient === REMOTE ? "refunded" : "completed";
    const result = await runOperation(ledger, operation);
    assert.equal(result?.status, status, `call ${index} of ${description}`);
    if (index !== stepIndex) continue;
    if (interruption === "restart") ledger.applyDelayedRequests();
    else if (interruption === "key_rotation") ledger.delayedRequests.length = 0;
    else if (interruption === "repair") ledger.repairChannels();
    else throw new Error(`unknown interruption=${interruption}`);
  }
  ledger.applyDelayedRequests();
  const paidAmounts = [...ledger.debits.values()]
    .filter(({ status }) => status === "completed")
    .map(({ amount }) => amount);
  const expected = ["split", "batch"].includes(operation) ? [500n, 7n, 9n] : [500n];
  assert.deepEqual(paidAmounts.sort(), expected, description);
}

for (const operation of table.operations) {
  test(`interruptions.json: every history of a ${operation} pays once`, async () => {
    for (const history of table.histories) {
      await runScenario(operation, history);
      for (const interruption of Object.keys(table.interruptions))
        for (let stepIndex = 0; stepIndex < history.length - 1; stepIndex++)
          await runScenario(operation, history, interruption, stepIndex);
    }
  });
}

test("a refund after unused slots is listed, and counts towards the sum", async () => {
  const ledger = new MemoryLedger();
  ledger.isRejecting = true;
  for (let attempt = 0; attempt < 3; attempt++) await refundCredit(ledger, 300n, "item-1");
  ledger.isRejecting = false;
  await refundCredit(ledger, 300n, "item-1");
  ledger.repairChannels();
  await assert.rejects(refundCredit(ledger, 201n, "item-2"), new ExcessiveRefundError(201n, 200n));
  await refundCredit(ledger, 200n, "item-2");
  const slots = new RefundSlots(ledger.createCheckoutContext().outcomes, REMOTE, ID);
  await slots.readAllSlots(signal);
  assert.equal(slots.refundedAmount, 500n);
});

test("after a repair, a split with a replaced recipient pays nothing", async () => {
  const ledger = new MemoryLedger();
  const sendSplit = (courier: string) => {
    const rows = [REMOTE, courier].map((to) => ({ to, amount: 5n }));
    return ledger.createPayer({ id: ID, rows, isAtomic: true }).sendUnreviewedRows();
  };
  await sendSplit(getKeyAddress(createKey(1)));
  ledger.repairChannels();
  await assert.rejects(sendSplit(getKeyAddress(createKey(1))), InvalidRowError);
  assert.equal(ledger.debits.size, 2);
});

test("after a repair, a split that replaces every recipient pays nothing", async () => {
  const ledger = new MemoryLedger();
  const sendSplit = (to: string) =>
    ledger.createPayer({ id: ID, rows: [{ to, amount: 5n }], isAtomic: true }).sendUnreviewedRows();
  await sendSplit(REMOTE);
  ledger.repairChannels();
  await assert.rejects(sendSplit(getKeyAddress(createKey(1))), InvalidRowError);
  assert.equal(ledger.debits.size, 1);
});

for (const isDelaying of [true, false]) {
  test(`a refund's signature from before a declaration pays nothing, with isDelaying=${isDelaying}`, async () => {
    const ledger = new MemoryLedger();
    ledger.isRejecting = true;
    await refundCredit(ledger, 300n, "item-1");
    Object.assign(ledger, { isRejecting: false, isDelaying });
    await refundCredit(ledger, 300n, "item-1");
    ledger.isDelaying = false;
    ledger.repairChannels();
    assert.equal((await refundCredit(ledger, 300n, "item-1"))?.status, "completed");
    for (const request of ledger.sentRequests) ledger.applyRequest(request);
    assert.equal(ledger.countPaidRows(), 1);
  });
}

test("a part that retries a void rejection pays nothing beside the repeat", async () => {
  const ledger = new MemoryLedger();
  const sendRow = () =>
    ledger.createPayer({ id: ID, rows: [{ to: REMOTE, amount: 5n }] }).sendRows();
  const row = { kind: "transfer" as const, recipient: REMOTE, amount: 5n, memo: "", maxFee: 0n };
  ledger.applyAction(computeRowId(ID, REMOTE, 0n), row);
  ledger.applyAction(computePartId(ID, 0), { kind: "cancel" });
  ledger.isDelaying = true;
  await sendRow();
  ledger.isDelaying = false;
  ledger.repairChannels();
  await ledger
    .createPayer({ id: ID, rows: [{ to: REMOTE, amount: 5n }], isAtomic: true })
    .sendUnreviewedRows();
  ledger.applyDelayedRequests();
  assert.equal(ledger.countPaidRows(), 1);
});

for (const status of ["refunded", "completed"] as const) {
  test(`a part that follows a void debit with status=${status} pays nothing beside the repeat`, async () => {
    const ledger = new MemoryLedger();
    const row = { to: REMOTE, amount: 5n };
    // The repeat lacks a row that was paid.
    const paidRows = status === "completed" ? [{ to: REMOTE, amount: 7n }] : [];
    ledger.decideStatus = () => status;
    await ledger.createPayer({ id: ID, rows: [paidRows[0] ?? row] }).sendRows();
    Object.assign(ledger, { decideStatus: () => "completed", isDelaying: true });
    await ledger.createPayer({ id: ID, rows: [...paidRows, row] }).sendRows();
    ledger.isDelaying = false;
    ledger.debits.clear();
    ledger.repairChannels();
    await ledger.createPayer({ id: ID, rows: [row] }).sendRows();
    assert.equal(ledger.delayedRequests.length, 1);
    ledger.applyDelayedRequests();
    assert.equal(ledger.countPaidRows(), 1);
  });
}

test("a run's second part pays nothing beside a repeat without its void first part", async () => {
  const ledger = new MemoryLedger();
  const rows = Array.from({ length: 256 }, (_, index) => ({
    to: REMOTE,
    amount: 1n,
    memo: `${index}`,
  }));
  ledger.interceptCall = () => {
    ledger.isDelaying = ledger.debits.size > 0;
  };
  await ledger.createPayer({ id: ID, rows }).sendRows();
  assert.equal(ledger.delayedRequests.length, 1);
  Object.assign(ledger, { interceptCall: () => {}, isDelaying: false });
  ledger.debits.clear();
  ledger.repairChannels();
  await ledger.createPayer({ id: ID, rows: rows.slice(-1) }).sendRows();
  assert.equal(ledger.countPaidRows(), 1);
  ledger.applyDelayedRequests();
  assert.equal(ledger.countPaidRows(), 1);
});

test("a run whose part a new epoch cancels goes on if no base was declared", async () => {
  const ledger = new MemoryLedger();
  const rows = Array.from({ length: 256 }, (_, index) => ({
    to: REMOTE,
    amount: 1n,
    memo: `${index}`,
  }));
  ledger.interceptCall = () => {
    if (ledger.debits.size > 0) ledger.epoch = 2;
  };
  const results = await ledger.createPayer({ id: ID, rows }).sendRows();
  assert.ok(results.every(({ status }) => status === "completed"));
  assert.equal(ledger.countPaidRows(), 256);
  assert.deepEqual(
    ledger.sentRequests.map(({ epoch }) => epoch),
    [undefined, 1, 2],
  );
});

test("a refund that a new epoch cancels is sent again", async () => {
  const ledger = new MemoryLedger();
  ledger.interceptCall = (action) => {
    if (action) ledger.epoch = 2;
  };
  assert.equal((await refundCredit(ledger, 500n))?.status, "completed");
  assert.deepEqual(
    ledger.sentRequests.map(({ epoch }) => epoch),
    [1, 2],
  );
});

test("a refund relies on no outcome that it read before a declaration", async () => {
  const ledger = new MemoryLedger();
  ledger.isRejecting = true;
  const rejection = await refundCredit(ledger, 500n);
  ledger.isRejecting = false;
  let callCount = 0;
  ledger.interceptCall = () => ++callCount === 2 && ledger.repairChannels();
  assert.equal((await refundCredit(ledger, 500n))?.id, rejection?.id);
});

test("a refund beyond the available balance or the fee limit is rejected", async () => {
  const ledger = new MemoryLedger();
  ledger.heldAmount = 500n;
  const getReason = (result?: RequestResult) => result?.status === "rejected" && result.reason;
  assert.equal(getReason(await refundCredit(ledger, 500n)), "insufficient_funds");
  const context = { ...ledger.createCheckoutContext(), maxFee: 1n };
  Object.assign(ledger, { heldAmount: 0n, routeFee: 2n });
  const result = await sendRefund(context, CREDIT, { mayBeAmbiguous: false });
  assert.equal(getReason(result), "fee_too_high");
  await refundCredit(ledger, 500n);
  assert.equal(ledger.balance, 1000n - 502n);
});

test("a plain payment under a later attempt's id does not pass for the request's payment", async () => {
  const ledger = new MemoryLedger();
  const id = getAttemptId(REQUEST.id, 3);
  ledger.applyTransfer({ id, recipient: REMOTE, amount: 5n, memo: "" });
  ledger.repairChannels();
  assert.equal((await runOperation(ledger, "payment_request"))?.status, "completed");
  assert.equal(ledger.countPaidRows(), 2);
});

test("concurrent refunds of one credit follow each slot once", async () => {
  const context = new MemoryLedger().createCheckoutContext();
  const { followOutcome } = context.outcomes;
  let followedCount = 0;
  context.outcomes.followOutcome = (...parameters) => {
    followedCount++;
    return followOutcome(...parameters);
  };
  const { submitOnce } = context.sender;
  const signedIds = new Set<string>();
  context.sender.submitOnce = async (submission, signal) => {
    if (signedIds.has(submission.id)) throw new ConflictError("the slot is used");
    signedIds.add(submission.id);
    return submitOnce(submission, signal);
  };
  await Promise.all(
    Array.from({ length: 10 }, (_, index) =>
      sendRefund(context, CREDIT, { amount: 1n, refundId: `item-${index}`, mayBeAmbiguous: false }),
    ),
  );
  assert.equal(signedIds.size, 10);
  assert.equal(followedCount, (10 * 9) / 2);
});

test("a split's row ids are those of the gateway", () => {
  assert.equal(
    computeSplitRowId("5dc789f8-1d5e-85e5-b9e4-6c0b92b92730", 2),
    "2dda1913-1de2-810f-a180-6ee940897157",
  );
});

test("the status of a request with rows is that of its rows", async () => {
  const getStatus = (memos: string[], changeLedger?: (ledger: MemoryLedger) => unknown) => {
    const ledger = new MemoryLedger();
    ledger.decideStatus = ({ memo }) => (memo === "refuse" ? "refunded" : "completed");
    const rows = memos.map((memo, index) => {
      return { id: computeSplitRowId(ID, index), recipient: REMOTE, amount: 5n, memo };
    });
    ledger.applyAction(ID, { kind: "multi_transfer", rows, maxFee: 1n, nonce: ID, isAtomic: true });
    changeLedger?.(ledger);
    const outcome = ledger.applyAction(ID, { kind: "cancel" });
    return summarizeRows(ledger.createLookups(), ID, outcome, signal).then(({ status }) => status);
  };
  assert.equal(await getStatus(["", ""]), "completed");
  assert.equal(await getStatus(["refuse", "refuse"]), "refunded");
  assert.equal(await getStatus(["", "refuse"]), "unknown");
  // A gateway of release 0.4 cancels a split whose rows a repair has repeated.
  assert.equal(await getStatus(["", ""], (ledger) => ledger.repairChannels()), "unknown");
});
