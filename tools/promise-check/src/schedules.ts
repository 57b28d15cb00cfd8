// What the checker does while its load runs: inject rounds of faults, or observe external ones.
import { runBoundedFaults } from "./faults/bounded.js";
import { type LabNetwork, SILENCE_BLOCKS } from "./faults/lab-network.js";
import {
  DISK_ACTIONS,
  drawRound,
  listByzantineOperators,
  listLongAbsentOperators,
  listTargets,
  ROUND_KINDS,
  type RoundKind,
} from "./faults/rounds.js";
import type { Options } from "./options.js";
import type { BoundedFault } from "./record.js";
import type { CheckSession } from "./session.js";
import { measureLatency } from "./summary.js";
import { readJson, requireValue, SeededRandom } from "./support.js";

const MAX_RSS_MIB = 1024;

/** Follows the runbook for deposed operators, since quorums are drawn from staked ones only. */
async function rejoinOperators({ chain, operatorSigners }: CheckSession): Promise<void> {
  const unconvicted = [...chain.operators.values()].filter((operator) => !operator.convicted);
  const deposed = unconvicted.filter((operator) => operator.staked_ledger_count === 0);
  const minimumStakedCount = Math.max(7, Math.floor(0.6 * operatorSigners.length));
  const shortfall = Math.max(0, minimumStakedCount - (unconvicted.length - deposed.length));
  const instruction = {
    kind: "open_ledger",
    fee: "1",
    minimum_headroom: "0",
    quorum_size: 3,
    liquidity: "1000",
  };
  await Promise.all(
    deposed
      .slice(0, shortfall)
      .map(({ id }) =>
        chain.executeOrders(requireValue(operatorSigners[id], "signer"), [instruction]),
      ),
  );
}

export async function runRounds(
  network: LabNetwork,
  session: CheckSession,
  options: Options,
): Promise<void> {
  const { chain, record } = session;
  const random = new SeededRandom(`faults/${options.seed}`);
  const endMs = performance.now() + options.minutes * 60_000;
  const kinds: RoundKind[] = options.minutes ? [] : [random.drawItem(DISK_ACTIONS), "fraud"];
  if (options.minutes) {
    session.startChainFlood();
    await runBoundedFaults(network, session, random);
  }
  let cycleCount = 0;
  for (
    let round = 1;
    kinds.length > 0 || (options.minutes && (cycleCount === 0 || performance.now() < endMs));
    round++
  ) {
    if (kinds.length === 0) {
      cycleCount++;
      // A conviction is permanent, so fraud ends while a quorum of 5 and its successors remain. A
      // smaller network gets one such round.
      const unconvictedCount = [...chain.operators.values()].filter(
        (operator) => !operator.convicted,
      ).length;
      kinds.push(
        ...random.shuffleItems(
          ROUND_KINDS.filter(
            (kind) => kind !== "fraud" || unconvictedCount >= Math.min(9, options.operatorCount),
          ),
        ),
      );
    }
    const kind = requireValue(kinds.shift(), "round kind");
    const ledger = random.drawItem(session.wallets).ledger;
    // A crash beside a lost disk can open a long report window, too long for the short form.
    const maxOverlapCount = options.minutes || kind === "fraud" ? 2 : 0;
    const faults = drawRound(kind, ledger, chain, random, maxOverlapCount);
    for (const operator of listByzantineOperators(faults)) record.byzantineOperators.add(operator);
    for (const operator of listTargets(faults.filter(({ action }) => action === "resign")))
      record.resigningOperators.add(operator);
    const startMs = performance.now();
    console.log(
      `${new Date().toISOString()} round ${round} (${kind}), block ${chain.getHeight()}, ledger ${ledger}: ${JSON.stringify(faults)}`,
    );
    const startHeight = chain.getHeight();
    record.damagedStores.push(
      ...listTargets(faults.filter(({ action }) => action === "corrupt_disk")),
    );
    const faultStartMs = faults.length > 0 ? await network.applyFaults(faults) : startMs;
    if (kind === "takeover")
      record.boundedFaults.push({
        kind: "silence",
        ledger,
        startMs: faultStartMs,
        endMs: performance.now(),
      });
    record.discardedStores = network.listDiscardedStores();
    const faultEndHeight = chain.getHeight();
    for (const operator of listLongAbsentOperators(faults, record.blockIntervalMs)) {
      // An accusation lasts 2 blocks, and the node needs time to start.
      const endHeight = faultEndHeight + 5;
      record.longAbsences.push({ operator, startHeight: startHeight + SILENCE_BLOCKS, endHeight });
    }
    if (kind === "accusation") {
      const operators = listByzantineOperators(faults);
      record.falseAccusations.push({ operators, startHeight, endHeight: faultEndHeight + 2 });
    }
    record.faultEndTimesMs.push(performance.now());
    const slowestLedger = await session.waitForRecovery();
    const resources = network.measureResources();
    console.log(
      `  ${JSON.stringify({ recovery_blocks: chain.getHeight() - faultEndHeight, slowest_ledger: slowestLedger, ...measureLatency(record, startMs), ...resources })}`,
    );
    const failures = network.listFailures();
    const maxRssMib = Math.max(...resources.rss_mib);
    if (maxRssMib > MAX_RSS_MIB)
      failures.push(`a process uses ${maxRssMib} MiB, expected at most ${MAX_RSS_MIB}`);
    if (failures.length > 0) throw new Error(failures.join("\n"));
    if (performance.now() >= endMs && cycleCount > 1) return;
    if (options.minutes) await rejoinOperators(session);
  }
}

/** Requires every ledger to keep saving updates, while another program injects the faults. */
export async function observeExternalFaults(
  session: CheckSession,
  options: Options,
): Promise<void> {
  const { chain, record } = session;
  for (const operator of options.byzantineOperators) record.byzantineOperators.add(operator);
  for (const operator of options.absentOperators)
    record.longAbsences.push({ operator, startHeight: 0, endHeight: Number.POSITIVE_INFINITY });
  for (const operator of options.resigningOperators) record.resigningOperators.add(operator);
  session.startChainFlood();
  console.log("The wallets are funded. Faults may start.");
  const endMs = performance.now() + options.minutes * 60_000;
  while (performance.now() < endMs) {
    const startMs = performance.now();
    await chain.waitForBlocks(2);
    const startHeight = chain.getHeight();
    const slowestLedger = await session.waitForRecovery();
    console.log(
      `block ${startHeight}: ${JSON.stringify({ recovery_blocks: chain.getHeight() - startHeight, slowest_ledger: slowestLedger, ...measureLatency(record, startMs) })}`,
    );
    await rejoinOperators(session);
  }
  if (options.partitionsFile) record.partitions = readJson(options.partitionsFile);
  if (options.faultsFile) {
    type DeclaredFault = Pick<BoundedFault, "kind" | "ledger"> & {
      start_ms: number;
      end_ms: number;
    };
    record.boundedFaults = readJson<DeclaredFault[]>(options.faultsFile).map((fault) => {
      const { kind, ledger, start_ms, end_ms } = fault;
      if (
        !["one_way", "overload", "silence"].includes(kind) ||
        !chain.ledgers.has(ledger) ||
        !(start_ms < end_ms)
      )
        throw new Error(`--faults has the invalid item ${JSON.stringify(fault)}`);
      return {
        kind,
        ledger,
        startMs: start_ms - record.timeOriginMs,
        endMs: end_ms - record.timeOriginMs,
      };
    });
  }
}
