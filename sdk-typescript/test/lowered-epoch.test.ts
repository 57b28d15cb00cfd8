// A cached epoch whose end a declared base has lowered, against a mock chain.
import assert from "node:assert/strict";
import { test } from "node:test";
import { hashVariant } from "../src/hashing.js";
import {
  type ChainFact,
  type ChainFact_Route,
  type EpochRecord,
  formatJson,
  NetworkClient,
} from "../src/index.js";
import { derivePublicKey, signHash } from "../src/signatures.js";
import { CHAIN_ID, currentRoute, epoch, getSeed, ledger, networkId } from "./mock-routes.js";

test("an ended epoch is fetched again once a later one starts below its end", async () => {
  const route = currentRoute as ChainFact_Route;
  const current = route.epochs[0] as EpochRecord;
  let base = { ledger, epoch, height: 20n, hash: "00".repeat(32) };
  const chainKey = derivePublicKey(getSeed(CHAIN_ID));
  const client = new NetworkClient(
    { version: 1, networkId, chainKey, chainUrl: "https://chain.example", blockIntervalMs: 10_000 },
    {
      async fetch(url) {
        const number = /epochs\/(\d+)$/.exec(`${url}`)?.[1];
        const fact: ChainFact = number
          ? {
              kind: "epoch",
              chainHeight: route.chainHeight,
              epoch: { ...current, epoch: Number(number), state: "ended", start: base, end: base },
            }
          : { ...route, kind: "route", epochs: [{ ...current, start: base }] };
        const signature = signHash(getSeed(CHAIN_ID), networkId, hashVariant("ChainFact", fact));
        return new Response(formatJson("SignedFact", { fact, signature }));
      },
    },
  );
  assert.equal((await client.chain.findEpoch(ledger, epoch))?.end?.height, 20n);

  base = { ...base, height: 10n };
  await client.chain.fetchRoute(ledger);

  assert.equal((await client.chain.findEpoch(ledger, epoch))?.end?.height, 10n);
});
