// Single faults on a healthy network, whose cost the pages bound. They precede all other rounds,
// because earlier view changes lengthen the timeouts, and earlier faults cause freezes.
import { setTimeout as sleep } from "node:timers/promises";
import type { LedgerHealth } from "../api/types.js";
import type { BoundedFault } from "../record.js";
import { executeRequest } from "../requests.js";
import type { CheckSession } from "../session.js";
import { requireValue, type SeededRandom } from "../support.js";
import type { LabNetwork } from "./lab-network.js";
import { ONE_WAY_ACTIONS } from "./rounds.js";

const START_UP_MS = 20_000;
/** Longer than the progress and stall timeouts together, with blocks of up to 6 s. */
const DURATION_S = 15;
const PROBE_INTERVAL_MS = 100;
const OVERLOAD_CLIENT_COUNT = 400;
const OVERLOAD_CPU_PERCENT = 2;

/** Waits until each ledger is `serving` according to its operator, and has no pending epoch. */
async function waitUntilHealthy(session: CheckSession): Promise<LedgerHealth[]> {
  const { chain, client } = session;
  let healthy: LedgerHealth[] = [];
  await session.runWithTimeout("waiting until every ledger is serving", async () => {
    while (healthy.length < chain.ledgers.size) {
      await sleep(500, undefined, { signal: client.signal });
      healthy = [];
      for (const { id, pending_epoch } of chain.ledgers.values()) {
        const response = await fetch(
          `${chain.getApiUrl(chain.getCurrentEpoch(id).operator)}/v1/status`,
        );
        const { ledgers }: { ledgers: LedgerHealth[] } = await response.json();
        if (pending_epoch === 0)
          healthy.push(
            ...ledgers.filter((item) => item.ledger === id && item.health === "serving"),
          );
      }
    }
  });
  return healthy;
}

export async function runBoundedFaults(
  network: LabNetwork,
  session: CheckSession,
  random: SeededRandom,
): Promise<void> {
  const { chain, client, record } = session;
  /** Runs `clientCount` loops of `step` for as long as the fault lasts. */
  const applyFault = async (
    kind: BoundedFault["kind"],
    ledger: number,
    parameters: { action: string; target: string[] },
    clientCount: number,
    step: () => Promise<unknown>,
  ) => {
    const fault = { ...parameters, at_s: 0, duration_s: DURATION_S };
    console.log(`${new Date().toISOString()} ${kind}, ledger ${ledger}: ${JSON.stringify(fault)}`);
    let isActive = true;
    const clients = Array.from({ length: clientCount }, async (_, index) => {
      await sleep(index * 10);
      while (isActive && !client.signal.aborted) await step();
    });
    const startMs = await network.applyFaults([fault]).finally(() => {
      isActive = false;
    });
    record.boundedFaults.push({ kind, ledger, startMs, endMs: startMs + 1000 * DURATION_S });
    await session.runWithTimeout(`draining the ${kind} round`, () => Promise.all(clients));
  };

  await sleep(Math.max(0, START_UP_MS - chain.getHeight() * record.blockIntervalMs));
  const ledgers = random.shuffleItems(await waitUntilHealthy(session));
  const { ledger } = requireValue(
    ledgers.sort((left, right) => left.view - right.view)[0],
    "ledger",
  );
  const wallet = requireValue(session.listWallets(ledger)[0], "wallet");
  const target = [`operator:${chain.getCurrentEpoch(ledger).operator}`];
  await applyFault(
    "one_way",
    ledger,
    { action: random.drawItem(ONE_WAY_ACTIONS), target },
    1,
    () => {
      client.readPage(wallet.address, 0, 0).catch((error) => record.failures.push(String(error)));
      return sleep(PROBE_INTERVAL_MS);
    },
  );

  // One client process cannot saturate a fast node, so the ledger's nodes are slowed instead.
  const busyLedger = random.drawItem(await waitUntilHealthy(session)).ledger;
  const throttle = {
    action: "throttle_cpu",
    target: chain.listParticipants(busyLedger).map((node) => `operator:${node}`),
    cpu_percent: OVERLOAD_CPU_PERCENT,
  };
  const senders = session.listWallets(busyLedger);
  await applyFault("overload", busyLedger, throttle, OVERLOAD_CLIENT_COUNT, () =>
    executeRequest(client, random.drawItem(senders), {
      kind: "transfer",
      recipient: random.drawItem(session.wallets).address,
      amount: "1",
      max_fee: "10",
      memo: "",
    }),
  );
  // A freeze that began at the end of the overload reaches the chain before the next fault.
  await chain.waitForBlocks(2);
}
