import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  decodeJson,
  FormatError,
  NetworkClient,
  ProblemError,
  VerificationError,
} from "../src/index.js";

test("verifyReceipt refuses an amount that is 2^64 higher than the saved one", async () => {
  const vectors = JSON.parse(
    readFileSync(new URL("../../test-vectors/client.json", import.meta.url), "utf8"),
  );
  const epochs = (vectors.receipts[0].epochs ?? vectors.epochs).map((json: unknown) =>
    decodeJson("EpochRecord", json),
  );
  // The chain's records come from the vectors, so the client opens no connection.
  const client = new NetworkClient({
    version: 1,
    networkId: vectors.network_id,
    blockIntervalMs: 10_000,
  } as never);
  client.chain.fetchRoute = async () => undefined as never;
  client.chain.findEpoch = async (ledger, epoch) =>
    epochs.find(
      (record: { ledger: number; epoch: number }) =>
        record.ledger === ledger && record.epoch === epoch,
    );
  const receipt = decodeJson("Receipt", vectors.receipts[0].receipt);
  await client.verifyReceipt(receipt);
  for (const { result } of [receipt.debit, receipt.credit]) {
    if ("amount" in result) result.amount += 2n ** 64n;
  }
  await assert.rejects(client.verifyReceipt(receipt), FormatError);
  await assert.rejects(client.verifier.verifyReceipt(receipt), FormatError);
});

test("verifyReceipt throws VerificationError for a ledger that the chain lacks", async () => {
  const vectors = JSON.parse(
    readFileSync(new URL("../../test-vectors/client.json", import.meta.url), "utf8"),
  );
  const network = {
    version: 1,
    chainUrl: "http://chain.invalid",
    networkId: vectors.network_id,
    blockIntervalMs: 10_000,
  };
  const client = new NetworkClient(network as never);
  const receipt = decodeJson("Receipt", vectors.receipts[0].receipt);
  client.chain.fetchRoute = () => Promise.reject(new ProblemError("not_found", "no such ledger"));
  await assert.rejects(client.verifyReceipt(receipt), VerificationError);
  client.chain.fetchRoute = () => Promise.reject(new VerificationError("invalid chain signature"));
  await assert.rejects(client.verifyReceipt(receipt), { code: "unavailable" });
});
