// A client whose cached route is old when the chain stops, against a mock network.
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { hashRecord, hashVariant } from "../src/hashing.js";
import {
  type Answer,
  type Block,
  type ChainFact_Route,
  createKey,
  formatJson,
  type LedgerCall,
  NetworkClient,
  type OperatorRecord,
  parseJson,
  Wallet,
} from "../src/index.js";
import { derivePublicKey, signHash } from "../src/signatures.js";
import { waitUntil } from "./cluster.js";
import {
  CHAIN_ID,
  CURRENT_MEMBERS,
  certificate,
  currentRoute,
  epoch,
  getSeed,
  ledger,
  networkId,
} from "./mock-routes.js";

const BLOCK_INTERVAL_MS = 10_000;
const BLOCKS_PER_PAGE = 8;
const RETAINED_BLOCK_COUNT = 8640;
const route = currentRoute as ChainFact_Route;
const stranger = { ...route.operators[0], id: 77, apiUrl: "https://stranger.example" };

function createBlockPage(fromHeight: bigint, tipHeight: bigint): string {
  const missingCount = Number(tipHeight - fromHeight + 1n);
  const count = missingCount > RETAINED_BLOCK_COUNT ? 0 : Math.min(BLOCKS_PER_PAGE, missingCount);
  const blocks = Array.from({ length: count }, (_, index) => {
    const block: Block = {
      height: fromHeight + BigInt(index),
      parent: "00".repeat(32),
      timestampMs: 0n,
      transactions: [],
      operators: [stranger as OperatorRecord],
      ledgers: [],
      epochs: [],
      outcomes: [],
      vaultEvents: [],
      stakeEvents: [],
      poolBalance: 0n,
      deferredLedgers: [],
    };
    const signature = signHash(getSeed(CHAIN_ID), networkId, hashRecord("Block", block));
    return { block, signature };
  });
  return formatJson("BlockPage", { tipHeight, blocks });
}

function answerCall({ call, credential }: LedgerCall, chainHeight: bigint): Answer {
  if (call.kind !== "get_head") {
    const isExpired = credential?.kind === "reader" && credential.expiry < chainHeight;
    return { kind: "problem", code: isExpired ? "expired" : "not_found", detail: "" };
  }
  const height = certificate.header.height + chainHeight;
  const header = { ...certificate.header, epoch: epoch + 1, height, chainHeight };
  const update = { ledger, epoch: header.epoch, height: header.height };
  const hash = hashRecord("Attestation", {
    kind: "prevote",
    update: { ...update, hash: hashRecord("Header", header) },
  });
  const signatures = CURRENT_MEMBERS.map((signer) => ({
    signer,
    signature: signHash(getSeed(signer), networkId, hash),
  }));
  return { kind: "head", certificate: { header, signatures } };
}

/** Caches the route, lets blockCount blocks pass, and stops the chain. */
async function createIdleClient(
  context: TestContext,
  blockCount: number,
  { isSuspended = false, replayingHost = "", stalledHost = "" } = {},
) {
  let tipHeight = route.chainHeight;
  const contactedHosts = new Set<string>();
  const chainKey = derivePublicKey(getSeed(CHAIN_ID));
  const chainUrl = "https://chain.example";
  const testEnd = new Promise((resolve) => context.after(() => resolve(undefined)));
  const client = new NetworkClient(
    { version: 1, networkId, chainKey, chainUrl, blockIntervalMs: BLOCK_INTERVAL_MS },
    {
      async fetch(url, init) {
        const { hostname, pathname, searchParams } = new URL(`${url}`);
        contactedHosts.add(hostname);
        if (hostname === stalledHost) await testEnd;
        if (pathname === "/v1/blocks")
          return new Response(createBlockPage(BigInt(searchParams.get("from") ?? ""), tipHeight));
        if (pathname === "/v1/batch") {
          const height = hostname === replayingHost ? route.chainHeight : tipHeight;
          const items = parseJson("Batch", `${init?.body}`).calls.map((call, index) =>
            formatJson("Batch.Item", { index, answer: answerCall(call, height) }),
          );
          return new Response(items.join("\n"));
        }
        if (tipHeight > route.chainHeight) throw new TypeError("fetch failed");
        const hash = hashVariant("ChainFact", currentRoute);
        const signature = signHash(getSeed(CHAIN_ID), networkId, hash);
        return new Response(formatJson("SignedFact", { fact: currentRoute, signature }));
      },
    },
  );
  await client.chain.fetchRoute(ledger);
  tipHeight += BigInt(blockCount);
  for (const clock of isSuspended ? [Date] : [Date, performance]) {
    const getTimeMs = clock.now.bind(clock);
    clock.now = () => getTimeMs() + blockCount * BLOCK_INTERVAL_MS;
    context.after(() => {
      clock.now = getTimeMs;
    });
  }
  /** Fails a query of the chain, and waits for the page of blocks that a node then relays. */
  const relayBlocks = async () => {
    const getRouteHeight = () => client.chain.getCachedRoute(ledger, Infinity)?.chainHeight;
    const height = getRouteHeight();
    await assert.rejects(client.chain.fetchRoute(ledger, 0));
    await waitUntil(async () => getRouteHeight() !== height);
  };
  return {
    client,
    wallet: new Wallet(client, createKey(ledger)),
    tipHeight,
    contactedHosts,
    relayBlocks,
    addBlock: () => tipHeight++,
  };
}

async function signExpiry(wallet: Wallet): Promise<bigint> {
  return (await wallet.preparePayment({ to: wallet.address, amount: 1n })).request.expiry;
}

test("an old block that a node relays does not set a payment's expiry", async (context) => {
  const { wallet, tipHeight, relayBlocks } = await createIdleClient(context, 60);
  await relayBlocks();
  assert.ok((await signExpiry(wallet)) >= tipHeight + 30n);
});

test("a height from before a suspend of the host does not set a payment's expiry", async (context) => {
  const { wallet, tipHeight } = await createIdleClient(context, 60, { isSuspended: true });
  assert.ok((await signExpiry(wallet)) >= tipHeight + 30n);
});

for (const member of CURRENT_MEMBERS) {
  test(`an old head that member=${member} replays does not set a payment's expiry`, async (context) => {
    const replayingHost = `node-${member}.example`;
    const { client, wallet, tipHeight } = await createIdleClient(context, 60, { replayingHost });
    await client.getHead(ledger);
    assert.ok((await signExpiry(wallet)) >= tipHeight + 30n);
  });
}

test("a read renews its expired grant from the ledger's head", async (context) => {
  const { wallet } = await createIdleClient(context, 100_000);
  await assert.rejects(wallet.getBalance({ timeoutMs: 30_000 }), { code: "not_found" });
});

test("only the route's participants are asked for blocks", async (context) => {
  const { contactedHosts, relayBlocks, addBlock } = await createIdleClient(context, 1);
  for (let index = 0; index < 8; index++) {
    await relayBlocks();
    addBlock();
  }
  assert.deepEqual([...contactedHosts].sort(), [
    "chain.example",
    ...CURRENT_MEMBERS.map((id) => `node-${id}.example`),
  ]);
});

test("one failed query of the chain relays more than one page of blocks", async (context) => {
  const { client, tipHeight, relayBlocks } = await createIdleClient(context, 60);
  await relayBlocks();
  await waitUntil(
    async () => client.chain.getCachedRoute(ledger, Infinity)?.chainHeight === tipHeight,
  );
});

test("one failed query of the chain relays every block up to the tip", async (context) => {
  const { client, tipHeight, relayBlocks } = await createIdleClient(context, 300);
  await relayBlocks();
  await waitUntil(
    async () => client.chain.getCachedRoute(ledger, Infinity)?.chainHeight === tipHeight,
  );
});

test("a stalled participant does not block the relay from the next one", async (context) => {
  const stalledHost = `node-${CURRENT_MEMBERS[0]}.example`;
  const { client, tipHeight, contactedHosts } = await createIdleClient(context, 8, { stalledHost });
  for (const _ of CURRENT_MEMBERS) await assert.rejects(client.chain.fetchRoute(ledger, 0));
  await waitUntil(async () => contactedHosts.has(stalledHost));
  await waitUntil(
    async () => client.chain.getCachedRoute(ledger, Infinity)?.chainHeight === tipHeight,
  );
});
