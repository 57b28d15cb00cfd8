// Payments fail finally under overload, and wait for every other cause, against a mock network.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { hashRecord, hashVariant } from "../src/hashing.js";
import {
  type Answer,
  type ChainFact,
  createKey,
  createRequestId,
  formatJson,
  type LedgerCall,
  NetworkClient,
  OverloadedError,
  parseJson,
  type SignedRequest,
  Wallet,
} from "../src/index.js";
import type { ProblemCode, Request } from "../src/schema.generated.js";
import { derivePublicKey, signHash } from "../src/signatures.js";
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

const BLOCK_MS = 6000;
const START_HEIGHT = 1000n;
const LATEST_EXPIRY = START_HEIGHT + 30n;
const OVERLOADED = createProblem("overloaded");
const ABOVE_RATE = createProblem(
  "destination_unavailable",
  "the recipient's ledger is above its rate",
);

/** The SDK takes a pause of its own process for an outage, so the tests' clock omits pauses. */
function omitPausesFromClock(): void {
  const maxStepMs = 200;
  const getRealTimeMs = performance.now.bind(performance);
  let realMs = getRealTimeMs();
  let clockMs = realMs;
  performance.now = () => {
    const previousMs = realMs;
    realMs = getRealTimeMs();
    clockMs += Math.min(realMs - previousMs, maxStepMs);
    return clockMs;
  };
  setInterval(() => performance.now(), maxStepMs / 4).unref();
}

omitPausesFromClock();

function createProblem(code: ProblemCode, detail = ""): Answer {
  return { kind: "problem", code, detail };
}

function createHead(chainHeight: bigint): Answer {
  const header = { ...certificate.header, epoch: epoch + 1, chainHeight };
  const { height } = header;
  const update = { ledger, epoch: header.epoch, height, hash: hashRecord("Header", header) };
  const hash = hashRecord("Attestation", { kind: "prevote", update });
  const signatures = CURRENT_MEMBERS.map((signer) => ({
    signer,
    signature: signHash(getSeed(signer), networkId, hash),
  }));
  return { kind: "head", certificate: { header, signatures } };
}

/** The nodes refuse every submission. The signal aborts at the first request that isLast. */
function createPayer(
  refuseCall: (call: LedgerCall) => Answer,
  isLast: (request: Request) => boolean = () => false,
  findLookupRefusal?: (chainHeight: bigint) => Answer | undefined,
) {
  const key = createKey(ledger);
  const startMs = performance.now();
  const getHeight = () =>
    START_HEIGHT + BigInt(Math.floor((performance.now() - startMs) / BLOCK_MS));
  const requests: Request[] = [];
  const controller = new AbortController();
  function answerCall(ledgerCall: LedgerCall, signer: number): Answer {
    const { call } = ledgerCall;
    const chainHeight = getHeight();
    if (call.kind === "get_head") return createHead(chainHeight);
    if (call.kind === "get_absence") {
      const lookupRefusal = findLookupRefusal?.(chainHeight);
      if (lookupRefusal) return lookupRefusal;
      const { address } = wallet;
      const statement = { kind: "absence", wallet: address, ids: call.ids, chainHeight } as const;
      const signature = signHash(getSeed(signer), networkId, hashVariant("Statement", statement));
      return { kind: "signed_statement", statement, signature: { signer, signature } };
    }
    if (call.kind !== "submit") return createProblem("not_found");
    const { request } = call.request;
    requests.push(request);
    if (isLast(request)) controller.abort();
    return request.expiry < chainHeight ? createProblem("expired") : refuseCall(ledgerCall);
  }
  const chainKey = derivePublicKey(getSeed(CHAIN_ID));
  const chainUrl = "https://chain.example";
  const client = new NetworkClient(
    { version: 1, networkId, chainKey, chainUrl, blockIntervalMs: BLOCK_MS },
    {
      async fetch(url, init) {
        const { host, pathname } = new URL(`${url}`);
        if (pathname === "/v1/batch") {
          const signer = Number(/\d+/.exec(host));
          const items = parseJson("Batch", `${init?.body}`).calls.map((call, index) =>
            formatJson("Batch.Item", { index, answer: answerCall(call, signer) }),
          );
          return new Response(items.join("\n"));
        }
        const fact = { ...currentRoute, chainHeight: getHeight() } as ChainFact;
        const signature = signHash(getSeed(CHAIN_ID), networkId, hashVariant("ChainFact", fact));
        return new Response(formatJson("SignedFact", { fact, signature }));
      },
    },
  );
  const wallet = new Wallet(client, key);
  const payment = { to: wallet.address, amount: 1n };
  const listTransferExpiries = () =>
    requests.filter(({ action }) => action.kind === "transfer").map(({ expiry }) => expiry);
  return { wallet, payment, requests, listTransferExpiries, signal: controller.signal };
}

const isCancellation = ({ action }: Request) => action.kind === "cancel";

describe("the deadline of a payment", { concurrency: true }, () => {
  for (const refusal of [OVERLOADED, ABOVE_RATE]) {
    test(`a new id expires without a cancellation after ${formatJson("Answer", refusal)}`, async () => {
      const { wallet, payment, requests } = createPayer(() => refusal);
      assert.equal((await wallet.sendPayment(payment)).status, "expired");
      assert.ok(requests.every(({ expiry }) => expiry <= START_HEIGHT + 2n));
    });
  }

  test("a chosen id that cannot be cancelled is not reported as expired", async () => {
    const { wallet, payment, requests, listTransferExpiries } = createPayer(() => OVERLOADED);
    const id = createRequestId();
    await assert.rejects(wallet.sendPayment({ ...payment, id }), OverloadedError);
    assert.ok(requests.some(isCancellation));
    assert.ok(listTransferExpiries().every((expiry) => expiry <= START_HEIGHT + 2n));
  });

  test("the signature that onSigned gets is not sent, and its id is cancelled", async () => {
    const { wallet, payment, listTransferExpiries, signal } = createPayer(
      () => OVERLOADED,
      isCancellation,
    );
    const stored: SignedRequest[] = [];
    await wallet.sendPayment(payment, { signal, onSigned: (signed) => stored.push(signed) });
    assert.ok(signal.aborted);
    assert.deepEqual(
      stored.map(({ request }) => request.expiry),
      [LATEST_EXPIRY],
    );
    assert.ok(listTransferExpiries().every((expiry) => expiry <= START_HEIGHT + 2n));
  });

  test("overloaded members end a payment whose id they cannot look up", async () => {
    const { wallet, payment, requests } = createPayer(
      () => OVERLOADED,
      undefined,
      () => OVERLOADED,
    );
    const id = crypto.randomUUID();
    await assert.rejects(wallet.sendPayment({ ...payment, id }), OverloadedError);
    assert.deepEqual(requests, []);
  });

  test("a lookup that waits through an outage outlasts the refusals at its end", async () => {
    const { wallet, payment, listTransferExpiries, signal } = createPayer(
      () => OVERLOADED,
      () => true,
      (height) => [createProblem("unavailable"), OVERLOADED][Number(height - START_HEIGHT)],
    );
    const id = crypto.randomUUID();
    assert.equal((await wallet.sendPayment({ ...payment, id }, { signal })).status, "unknown");
    assert.ok((listTransferExpiries()[0] ?? 0n) >= LATEST_EXPIRY);
  });

  const otherDelays: Record<string, (call: LedgerCall) => Answer> = {
    "a frozen source": () => createProblem("unavailable"),
    "a frozen destination": () => createProblem("destination_unavailable"),
    "a stalled source": () =>
      createProblem("overloaded", "the ledger is stalled, and its queue is full"),
    "a leader that alone claims overload": ({ escalate }) =>
      escalate ? createProblem("timeout") : OVERLOADED,
  };
  for (const [name, refuseCall] of Object.entries(otherDelays)) {
    test(`a payment is signed again beside ${name}`, async () => {
      const { wallet, payment, listTransferExpiries, signal } = createPayer(
        refuseCall,
        ({ expiry }) => expiry === LATEST_EXPIRY,
      );
      assert.equal((await wallet.sendPayment(payment, { signal })).status, "unknown");
      assert.ok((listTransferExpiries()[0] ?? LATEST_EXPIRY) < LATEST_EXPIRY);
      assert.ok(signal.aborted);
    });
  }
});
