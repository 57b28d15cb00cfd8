import type { ChainFollower } from "../api/chain.js";
import type { SeededRandom } from "../support.js";
import { type Fault, SILENCE_BLOCKS } from "./lab-network.js";

const CHAIN_ACTIONS = ["kill", "stop", "pause", "isolate", "delay"];
export const ONE_WAY_ACTIONS = ["partition_inbound", "partition_outbound"];
const CRASH_ACTIONS = [...CHAIN_ACTIONS, ...ONE_WAY_ACTIONS, "partition", "throttle_cpu"];
export const DISK_ACTIONS = ["wipe_disk", "rollback_disk", "corrupt_disk"] as const;
const FRAUD_ACTIONS = ["equivocate", "forge_transfer", "inflate_balance"];
const EVASION_ACTIONS = ["steal_reserves", "censor", "withhold_outbound", "serve_stale"];
const TAKEOVER_ACTIONS = ["false_report", "withhold_reveal", "crash_after_win"];
const BYZANTINE_ACTIONS = [
  ...FRAUD_ACTIONS,
  ...EVASION_ACTIONS,
  "false_report",
  "withhold_reveal",
  "double_vote",
  "false_accusation",
];

export const ROUND_KINDS = [
  "crash",
  ...DISK_ACTIONS,
  "fraud",
  "evasion",
  "absence",
  "takeover",
  "accusation",
  "restart",
  "resign",
] as const;
export type RoundKind = (typeof ROUND_KINDS)[number];

export function listTargets(faults: Fault[]): number[] {
  return faults.flatMap(({ target = [] }) =>
    target.map((selector) => Number(selector.split(":")[1])),
  );
}

export function listByzantineOperators(faults: Fault[]): number[] {
  return listTargets(faults.filter((fault) => BYZANTINE_ACTIONS.includes(fault.action)));
}

/** Lists the operators that `faults` keep away for `SILENCE_BLOCKS` or more. */
export function listLongAbsentOperators(faults: Fault[], blockIntervalMs: number): number[] {
  return listTargets(
    faults.filter(
      ({ action, duration_s = 0 }) =>
        CRASH_ACTIONS.includes(action) && 1000 * duration_s >= SILENCE_BLOCKS * blockIntervalMs,
    ),
  );
}

/**
 * Draws one round against the current quorum of `ledger`. Crashes and network faults are not
 * limited, because they may only cost time. Nodes that cheat or lose their disk stay a minority of
 * every quorum, which is the documented fault model.
 */
export function drawRound(
  kind: RoundKind,
  ledger: number,
  chain: ChainFollower,
  random: SeededRandom,
  maxOverlapCount: number,
): Fault[] {
  const blockS = chain.network.block_interval_ms / 1000;
  const { operator, members: seats } = chain.getCurrentEpoch(ledger);
  const members = random.shuffleItems(seats.map((seat) => seat.operator));
  const nodes = [...chain.operators.keys()];
  const quorums = [...chain.ledgers.keys()]
    .flatMap((id) => chain.listRouteEpochs(id))
    .map((epoch) => epoch.members);

  const selectMinority = (faulty: number[]): number[] => {
    const selected: number[] = [];
    for (const member of members) {
      const candidates = [...faulty, ...selected, member];
      if (
        quorums.every(
          (quorum) =>
            2 * quorum.filter((seat) => candidates.includes(seat.operator)).length < quorum.length,
        )
      )
        selected.push(member);
    }
    return selected;
  };
  const createFaults = (
    action: string,
    targets: (number | string)[],
    startBlocks: number,
    durationBlocks: number,
  ): Fault[] =>
    targets.length === 0
      ? []
      : [
          {
            action,
            target: targets.map((target) =>
              typeof target === "number" ? `operator:${target}` : target,
            ),
            at_s: Number((startBlocks * blockS).toFixed(2)),
            ...(action !== "resign" && {
              duration_s: Number((durationBlocks * blockS).toFixed(2)),
            }),
            ...(action === "delay" && {
              delay_ms: Math.ceil(random.drawBetween(20, 300 * blockS)),
            }),
            ...(action === "throttle_cpu" && { cpu_percent: Math.ceil(random.drawBetween(5, 50)) }),
            ...(action === "rollback_disk" && {
              age_s: Number((0.8 * startBlocks * blockS).toFixed(2)),
            }),
            ...(action === "crash_after_win" && {
              when: random.drawItem(["before_claim", "after_claim"]),
            }),
          },
        ];
  const startBlocks = random.drawBetween(0.5, 1.5);
  const drawDuration = () => random.drawBetween(0.2, 4.5);

  const drawPrimaryFaults = (): Fault[] => {
    switch (kind) {
      case "crash":
        return createFaults(
          random.drawItem(CRASH_ACTIONS),
          [operator, ...members.slice(0, random.drawItem([0, 0, 1, 2]))],
          startBlocks,
          drawDuration(),
        );
      case "wipe_disk":
      case "rollback_disk":
      case "corrupt_disk": {
        // Several lost disks are an overlap too.
        const isMinority = maxOverlapCount > 0 && random.drawFraction() < 0.5;
        const minority = isMinority ? selectMinority([]) : [];
        const targets =
          minority.length > 0
            ? minority
            : [random.drawItem([operator, operator, random.drawItem(members)])];
        return createFaults(kind, targets, startBlocks, drawDuration() / 2);
      }
      case "fraud": {
        const accomplices = selectMinority([operator]);
        return [
          ...createFaults("double_vote", accomplices, 0, 4),
          ...createFaults(random.drawItem(TAKEOVER_ACTIONS), accomplices, 0, 6),
          ...createFaults(random.drawItem(FRAUD_ACTIONS), [operator], startBlocks, 2.5),
        ];
      }
      case "evasion":
        return createFaults(random.drawItem(EVASION_ACTIONS), [operator], startBlocks, 6);
      case "absence":
        // The remaining blocks allow for the restart.
        return createFaults(
          random.drawItem(["kill", "pause", "isolate"]),
          [operator],
          startBlocks,
          SILENCE_BLOCKS - 6,
        );
      case "takeover":
        // The operator misses whole report windows, so it counts toward the faulty minority.
        return [
          ...createFaults(
            random.drawItem(TAKEOVER_ACTIONS),
            selectMinority([operator]),
            0,
            SILENCE_BLOCKS + 12,
          ),
          ...createFaults(
            random.drawItem(["kill", "isolate"]),
            [operator],
            startBlocks,
            SILENCE_BLOCKS + 10,
          ),
          // A silence timer that restarted here would not expire before the operator returns.
          ...createFaults(
            random.drawItem(["kill", "stop"]),
            members.filter((member) => member !== operator),
            random.drawBetween(14, 24),
            0.2,
          ),
        ];
      case "accusation":
        return createFaults("false_accusation", selectMinority([]), 0, 4);
      case "restart":
        return createFaults(
          random.drawItem(["kill", "kill", "pause"]),
          random.drawItem([["all"], ["chain"], ["all", "chain"]]),
          startBlocks,
          drawDuration(),
        );
      case "resign":
        return createFaults("resign", [operator], startBlocks, 0);
    }
  };

  const faults = drawPrimaryFaults();
  // A resignation needs a running target, so no overlapping fault precedes it.
  const earliestBlocks = kind === "resign" ? startBlocks + 0.2 : 0;
  for (let count = Math.floor(random.drawBetween(0, maxOverlapCount + 1)); count > 0; count--) {
    const target = random.drawItem([
      random.drawItem(members),
      random.drawItem(nodes),
      random.drawItem([...nodes, "chain"]),
    ]);
    const action = random.drawItem(target === "chain" ? CHAIN_ACTIONS : CRASH_ACTIONS);
    faults.push(
      ...createFaults(
        action,
        [target],
        earliestBlocks + random.drawBetween(0, 3),
        drawDuration() / 2,
      ),
    );
  }
  if (random.drawFraction() < 0.1 * maxOverlapCount) {
    faults.push({
      action: "spam_chain",
      at_s: 0,
      duration_s: 3 * blockS,
      rate: Math.ceil(60 / blockS),
    });
  }
  return faults;
}
