// Runs test-vectors/statements.json.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { redactResult } from "../src/hashing.js";
import { parseAddress, type Request, type Result, type WalletEntry } from "../src/index.js";
import { type EntryOrigin, OriginResolver } from "../src/origin-resolver.js";
import { getStateBefore } from "../src/statement-reader.js";
import type { Posting } from "../src/verification.js";

interface OriginCase {
  name: string;
  entry: WalletEntry;
  outcomes: WalletEntry[];
  parts: { id: string; batchId?: string; rowIds: string[] }[];
  requestCredits: WalletEntry[];
  idsWithTerms: string[];
  origin: EntryOrigin;
  lookupCount: number;
}

const vectors: {
  wallet: string;
  origins: OriginCase[];
  balances: (WalletEntry & { balanceBefore: bigint })[];
} = JSON.parse(
  readFileSync(new URL("../../test-vectors/statements.json", import.meta.url), "utf8").replace(
    /"\w+":/g,
    (name) => name.replace(/_(\w)/g, (_, letter) => letter.toUpperCase()),
  ),
  (_, value) => (typeof value === "string" && /^\d+$/.test(value) ? BigInt(value) : value),
);

function createEntry(transfer: WalletEntry) {
  const { key: wallet } = parseAddress(vectors.wallet);
  const position = {
    sequence: 5n,
    previous: "00".repeat(32),
    chainHeight: 1n,
    channelSequence: 0n,
  };
  const amounts = { amount: 1n, fee: 0n, balance: 0n };
  return { ...transfer, kind: "wallet_entry" as const, wallet, ...position, ...amounts };
}

async function assertOrigins(vector: OriginCase, entryCount: number) {
  let lookupCount = 0;
  const resolver = new OriginResolver(vectors.wallet, {
    async findOutcome(id) {
      lookupCount++;
      const outcome = vector.outcomes.find((candidate) => candidate.id === id);
      return outcome && ({ kind: "redacted_entry", ...outcome } as unknown as Result);
    },
    async findRowRequest(rowId) {
      lookupCount++;
      const part = vector.parts.find(({ rowIds }) => rowIds.includes(rowId));
      if (!part) return undefined;
      const rows = part.rowIds.map((id) => ({ id }));
      const action = { kind: "multi_transfer", rows, batchId: part.batchId };
      return { id: part.id, action } as Request;
    },
    async findRequestCredit(requestId) {
      lookupCount++;
      const credit = vector.requestCredits.find(({ id }) => id.startsWith(requestId.slice(0, -2)));
      return credit && (redactResult(createEntry(credit)) as Posting);
    },
    async hasTerms({ id }) {
      lookupCount++;
      return vector.idsWithTerms.includes(id);
    },
  });
  const entry = createEntry(vector.entry);
  assert.deepEqual(
    await resolver.createRows(Array(entryCount).fill(entry)),
    Array(entryCount).fill({ entry, ...vector.origin }),
  );
  assert.equal(lookupCount, vector.lookupCount);
}

for (const vector of vectors.origins) test(vector.name, () => assertOrigins(vector, 1));

test("the rows of one part share a lookup", () =>
  assertOrigins(vectors.origins.find(({ origin }) => origin.batch) as OriginCase, 200));

test("an entry shows the balance before it", () => {
  assert.notEqual(vectors.balances.length, 0);
  for (const entry of vectors.balances) {
    const expected = { sequence: 4n, balance: entry.balanceBefore };
    assert.deepEqual(getStateBefore({ ...entry, sequence: 5n }), expected);
  }
});
