import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ConflictError, decodeJson, type ResultProof } from "../src/index.js";
import { OutcomeReader } from "../src/outcome-reader.js";
import { getDebit } from "../src/verification.js";

test("only the credit directly before a request's payment is that request's credit", async () => {
  const vectors = JSON.parse(
    readFileSync(new URL("../../test-vectors/client.json", import.meta.url), "utf8"),
  );
  const { debit, credit } = decodeJson("Receipt", vectors.receipts[0].receipt);
  const { id, wallet, counterparty: address = "" } = getDebit(debit);
  // The dispatcher returns a verified credit with the payment's payer and id.
  const client = { dispatcher: { sendUntilVerified: async () => ({ proof: credit }) } };
  const reader = new OutcomeReader(
    client as never,
    address,
    undefined as never,
    undefined as never,
  );
  const fetchCredit = (header: ResultProof["header"], indexOffset: number) =>
    reader.fetchRequestCredit(
      {
        result: { kind: "request_payment", wallet, requestId: id, payer: address, paymentId: id },
        path: { ...credit.path, index: credit.path.index + indexOffset },
        header,
      },
      new AbortController().signal,
    );

  assert.equal(await fetchCredit(credit.header, 1), credit.result);
  await assert.rejects(fetchCredit(credit.header, 2), ConflictError);
  await assert.rejects(fetchCredit(debit.header, 1), ConflictError);
});
