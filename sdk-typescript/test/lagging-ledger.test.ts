// A ledger whose nodes cannot reach the chain, against a mock network.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { hashRecord, hashVariant } from "../src/hashing.js";
import {
  type Answer,
  type ChainFact,
  createKey,
  formatJson,
  type LedgerCall,
  NetworkClient,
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

const LEDGER_HEIGHT = 2000n;
/** Longer than one check for a lag. */
const STALL_MS = 5000;

function createHead(height: bigint, chainHeight: bigint): Answer {
  const header = { ...certificate.header, epoch: epoch + 1, height, chainHeight };
  const update = { ledger, epoch: header.epoch, height, hash: hashRecord("Header", header) };
  const hash = hashRecord("Attestation", { kind: "prevote", update });
  const signatures = CURRENT_MEMBERS.map((signer) => ({
    signer,
    signature: signHash(getSeed(signer), networkId, hash),
  }));
  return { kind: "head", certificate: { header, signatures } };
}

/** acceptedKinds gets the kind of each other call whose expiry the nodes accept. */
function createWallet(lagBlocks: bigint, getHead: (height: bigint, nodeIndex: number) => Answer) {
  const acceptedKinds = new Set<string>();
  const hosts = new Set<string>();
  let height = certificate.header.height;
  function answerCall({ call, credential }: LedgerCall, host: string): Answer {
    if (call.kind === "get_head") return getHead(++height, [...hosts.add(host)].indexOf(host));
    const isTooFar =
      (call.kind === "submit" && call.request.request.expiry > LEDGER_HEIGHT + 60n) ||
      (credential?.kind === "reader" && credential.expiry > LEDGER_HEIGHT + 540n);
    if (!isTooFar) acceptedKinds.add(call.kind);
    return { kind: "problem", code: isTooFar ? "expiry_too_far" : "timeout", detail: "" };
  }
  const chainKey = derivePublicKey(getSeed(CHAIN_ID));
  const client = new NetworkClient(
    { version: 1, networkId, chainKey, chainUrl: "https://chain.example", blockIntervalMs: 1000 },
    {
      async fetch(url, init) {
        const { host, pathname } = new URL(`${url}`);
        if (pathname === "/v1/batch") {
          const items = parseJson("Batch", `${init?.body}`).calls.map((call, index) =>
            formatJson("Batch.Item", { index, answer: answerCall(call, host) }),
          );
          return new Response(items.join("\n"));
        }
        const fact = { ...currentRoute, chainHeight: LEDGER_HEIGHT + lagBlocks } as ChainFact;
        const signature = signHash(getSeed(CHAIN_ID), networkId, hashVariant("ChainFact", fact));
        return new Response(formatJson("SignedFact", { fact, signature }));
      },
    },
  );
  return { wallet: new Wallet(client, createKey(ledger)), acceptedKinds };
}

async function signExpiry(wallet: Wallet, timeoutMs = 60_000): Promise<bigint> {
  return (await wallet.preparePayment({ to: wallet.address, amount: 1n }, { timeoutMs })).request
    .expiry;
}

for (const lagBlocks of [35n, 100n, 1000n]) {
  test(`a ledger that lags by ${lagBlocks} blocks gets a read and a payment that it accepts`, async (context) => {
    const { wallet, acceptedKinds } = createWallet(lagBlocks, (height) =>
      createHead(height, LEDGER_HEIGHT),
    );
    const controller = new AbortController();
    const options = { signal: controller.signal };
    context.after(() => controller.abort());

    wallet.getBalance(options).catch(() => {});
    await waitUntil(async () => acceptedKinds.has("read"));
    wallet.sendPayment({ to: wallet.address, amount: 1n }, options).catch(() => {});
    await waitUntil(async () => acceptedKinds.has("submit"));
  });
}

for (const servesHeads of [true, false]) {
  test(`a payment that starts during a stall is accepted, with servesHeads=${servesHeads}`, async (context) => {
    let stalledAnswer: Answer | undefined = servesHeads
      ? createHead(certificate.header.height + 1n, LEDGER_HEIGHT)
      : { kind: "problem", code: "timeout", detail: "" };
    const { wallet, acceptedKinds } = createWallet(
      35n,
      (height) => stalledAnswer ?? createHead(height, LEDGER_HEIGHT),
    );
    const controller = new AbortController();
    context.after(() => controller.abort());
    wallet
      .sendPayment({ to: wallet.address, amount: 1n }, { signal: controller.signal })
      .catch(() => {});
    await sleep(STALL_MS);

    stalledAnswer = undefined;

    await waitUntil(async () => acceptedKinds.has("submit"));
  });
}

test("an update from before a stall lowers no expiry", async () => {
  let head = createHead(certificate.header.height + 1n, LEDGER_HEIGHT);
  const { wallet } = createWallet(100n, () => head);
  const expiry = signExpiry(wallet);
  await sleep(STALL_MS);

  head = createHead(certificate.header.height + 2n, LEDGER_HEIGHT);
  await sleep(500);
  head = createHead(certificate.header.height + 3n, LEDGER_HEIGHT + 100n);

  assert.ok((await expiry) >= LEDGER_HEIGHT + 130n);
});

test("a stalled ledger lowers no expiry", async () => {
  const { wallet } = createWallet(100n, () =>
    createHead(certificate.header.height + 1n, LEDGER_HEIGHT),
  );
  assert.ok((await signExpiry(wallet, STALL_MS)) >= LEDGER_HEIGHT + 130n);
});

test("the heads that one node replays lower no expiry", async () => {
  const { wallet } = createWallet(100n, (height, nodeIndex) =>
    nodeIndex === 0
      ? createHead(height, LEDGER_HEIGHT)
      : createHead(height + 1000n, LEDGER_HEIGHT + 100n),
  );
  assert.ok((await signExpiry(wallet)) >= LEDGER_HEIGHT + 130n);
});
