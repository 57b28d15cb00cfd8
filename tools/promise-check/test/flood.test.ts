// A wallet's reader floods an operator from its own address, 127.0.0.2. That may cost the
// other clients time, but it must neither depose the operator nor shut them out.
import assert from "node:assert/strict";
import { randomInt, randomUUID } from "node:crypto";
import { setMaxListeners } from "node:events";
import { request } from "node:http";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { exchangeCall } from "../src/api/transport.js";
import { listVacancies } from "../src/checks/operators.js";
import { ProcessCluster } from "../src/cluster.js";
import { executeRequest, type Wallet } from "../src/requests.js";
import type { CheckSession } from "../src/session.js";
import { requireValue } from "../src/support.js";

const CONNECTION_COUNT = 40;
const SILENCE_BLOCKS = 4;
/** As many as docs/client.md follows at once. */
const MAX_REDIRECTS = 4;
const OPTIONS = { timeout: 180_000 };

const cluster = new ProcessCluster(4, 3, SILENCE_BLOCKS);
let session: CheckSession;
let wallet: Wallet;

function payOneself() {
  return executeRequest(session.client, wallet, {
    kind: "transfer",
    recipient: wallet.address,
    amount: "1",
    max_fee: "1",
    memo: "",
  });
}

before(async () => {
  await cluster.startCluster();
  session = cluster.createSession(randomInt(1e9));
  await session.startLoad(5);
  wallet = requireValue(session.wallets[0], "wallet");
  // 1,000 entries, which is the largest page.
  for (let round = 0; round < 10; round++)
    await Promise.all(Array.from({ length: 50 }, payOneself));
});

after(async () => {
  session?.abortRun("the tests have ended");
  await cluster.stopCluster();
});

/** Sends one full batch after another on each connection, and discards the answers. */
async function floodOperator(operator: number, createCall: () => object, signal: AbortSignal) {
  const url = session.chain.getApiUrl(operator);
  const credential = session.client.getReaderCredential(wallet.signer.key, wallet.ledger, operator);
  setMaxListeners(0, signal);
  const headers = { accept: "application/vnd.tarnwell.v1+binary" };
  const floodConnection = async () => {
    while (!signal.aborted) {
      const calls = Array(1024).fill({
        ledger: wallet.ledger,
        escalate: false,
        call: createCall(),
        credential,
      });
      await new Promise((resolve) => {
        request(
          `${url}/v1/batch`,
          { method: "POST", localAddress: "127.0.0.2", headers, signal },
          (response) => response.resume(),
        )
          .on("error", resolve)
          .on("close", resolve)
          .end(JSON.stringify({ calls }));
      });
      await sleep(250);
    }
  };
  await Promise.all(Array.from({ length: CONNECTION_COUNT }, floodConnection));
}

function readOnce(node: number) {
  const { ledger, signer } = wallet;
  return exchangeCall(
    session.chain.getApiUrl(node),
    {
      ledger,
      escalate: false,
      call: { kind: "read", wallet: signer.key, nonce: randomUUID(), after: "0", limit: 0 },
      credential: session.client.getReaderCredential(signer.key, ledger, node),
    },
    AbortSignal.timeout(60_000),
  );
}

const FLOODS = {
  watches: () => ({ kind: "watch", wallet: wallet.signer.key, after: "1000000" }),
  "full history pages": () => ({
    kind: "read",
    wallet: wallet.signer.key,
    nonce: randomUUID(),
    after: "0",
    limit: 1000,
  }),
};

for (const [name, createCall] of Object.entries(FLOODS)) {
  test(`payments go on during a flood of ${name}`, OPTIONS, async () => {
    const { chain } = session;
    const { members, operator } = chain.getCurrentEpoch(wallet.ledger);
    const controller = new AbortController();
    const flood = floodOperator(operator, createCall, controller.signal);
    try {
      // A late vote lets all the waiting reads become answerable in one instant.
      const { child } = cluster.getProcess(requireValue(members[0], "member").operator);
      child.kill("SIGSTOP");
      await sleep(1200);
      child.kill("SIGCONT");
      const endHeight = chain.getHeight() + 2 * SILENCE_BLOCKS;
      while (chain.getHeight() < endHeight) {
        assert.equal((await payOneself()).status, "completed");
        // No retries, which a refusal could hide behind. A busy operator may yield the lead.
        const answers = [await readOnce(operator)];
        for (
          let last = answers[0];
          last?.kind === "problem" &&
          last.code === "not_operator" &&
          answers.length <= MAX_REDIRECTS;
          last = answers.at(-1)
        ) {
          session.client.leaders.followRedirect(wallet.ledger, last.operator_url);
          answers.push(await readOnce(session.client.leaders.getLeader(wallet.ledger)));
        }
        assert.equal(answers.at(-1)?.kind, "wallet_page", JSON.stringify(answers));
      }
    } finally {
      controller.abort();
      await flood;
    }
    await session.waitForRecovery();
    const metrics = await (await fetch(`${chain.getApiUrl(operator)}/metrics`)).text();
    const refusals = `{call="${createCall().kind}",code="overloaded"}`;
    assert.ok(metrics.includes(refusals), `the flood reached no limit: no ${refusals}`);
    const seizures = session.record.blocks
      .flatMap((block) => block.stake_events)
      .filter((event) => event.kind === "seized");
    assert.deepEqual(seizures, []);
    assert.deepEqual(listVacancies(session.record), []);
  });
}

test("every promise held throughout", OPTIONS, async () => {
  await cluster.assertPromisesHeld(session);
});
