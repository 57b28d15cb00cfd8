// What an overload, a one-way partition, a long silence and a crash may cost.
import { parseAddress } from "../api/encoding.js";
import type { Block } from "../api/types.js";
import type { BoundedFault, RunRecord } from "../record.js";
import { groupBy } from "../support.js";
import { listLiveIntervals } from "./deadlines.js";
import { listVacancies } from "./operators.js";

const MAX_ONE_WAY_OUTAGE_MS = 2000;
/** The activity timeout is at most 7 ticks or 4 s, and a verdict on a destination may be as old. */
const MIN_LIVE_MS = 8000;
/** The smallest queue holds 32 submissions, and the checker sends a request at most twice at once. */
const MIN_BACKLOG_COUNT = 16;
/** A node also refuses calls behind one that has waited this long. */
const MIN_BACKLOG_WAIT_MS = 500;
/** Two freezes of about 5 blocks each, and the start of a node. */
const MAX_RECOVERY_BLOCKS = 15;

function listFaults(record: RunRecord, kind: BoundedFault["kind"]): BoundedFault[] {
  return record.boundedFaults.filter((fault) => fault.kind === kind);
}

function getBlockTime(record: RunRecord, block: Block): number {
  return Number(block.timestamp_ms) - record.timeOriginMs;
}

/** Lists the ledgers that were frozen during `fault` or the next two blocks. */
function listFrozenLedgers(record: RunRecord, { startMs, endMs }: BoundedFault): number[] {
  return record.blocks
    .filter((block) => {
      const timeMs = getBlockTime(record, block);
      return startMs <= timeMs && timeMs <= endMs + 2 * record.blockIntervalMs;
    })
    .flatMap(({ epochs, outcomes }) => [
      ...epochs.filter(({ state }) => state === "frozen"),
      ...outcomes.map(({ base }) => base),
    ])
    .map(({ ledger }) => ledger);
}

export function* checkLoadCausesNoFreeze(record: RunRecord): Iterable<string> {
  for (const fault of listFaults(record, "overload")) {
    for (const ledger of new Set(listFrozenLedgers(record, fault)))
      yield `ledger ${ledger} froze while ledger ${fault.ledger} was overloaded`;
  }
}

/**
 * The checker is the only client that submits requests, so it knows each ledger's backlog. A refusal
 * is true if, in the block before it, many of the ledger's requests were undecided, or one was old.
 */
export function* checkOverloadRefusals(record: RunRecord): Iterable<string> {
  // A request is escalated after a fifth of a block, and may then find a member's slots full.
  const minWaitMs = Math.min(MIN_BACKLOG_WAIT_MS, record.blockIntervalMs / 5);
  const byLedger = groupBy(record.requests, ({ request }) => parseAddress(request.wallet).ledger);
  for (const [ledger, requests] of byLedger) {
    const waits = requests.map(({ startMs, endMs, outcomes }) => ({
      startMs,
      endMs: outcomes[0]?.endMs ?? endMs ?? Number.POSITIVE_INFINITY,
    }));
    for (const { request, overloadRefusals } of requests) {
      // Later refusals may follow from the wait that the first one caused.
      const refusal = overloadRefusals.find(({ node }) => !record.byzantineOperators.has(node));
      if (!refusal) continue;
      const { node, timeMs } = refusal;
      const started = waits.filter(({ startMs }) => startMs <= timeMs);
      const hasBacklog =
        started.filter(({ endMs }) => endMs >= timeMs - minWaitMs).length >= MIN_BACKLOG_COUNT ||
        started.some(
          ({ startMs, endMs }) =>
            endMs >= timeMs - record.blockIntervalMs &&
            Math.min(endMs, timeMs) - startMs >= minWaitMs,
        );
      if (!hasBacklog)
        yield `operator ${node} refused ${request.id} as overloaded, but ledger ${ledger} had no backlog`;
    }
  }
}

export function* checkRecoveryDeadline(record: RunRecord): Iterable<string> {
  const byLedger = groupBy(record.reads, (read) => parseAddress(read.address).ledger);
  const blockTimes = record.blocks.map((block) => getBlockTime(record, block));
  for (const [ledger, reads] of byLedger) {
    for (const faultEndMs of record.faultEndTimesMs) {
      const recoveredMs = reads
        .filter(({ startMs }) => startMs >= faultEndMs)
        .reduce((earliest, { endMs }) => Math.min(earliest, endMs), Number.POSITIVE_INFINITY);
      const blockCount = blockTimes.filter(
        (timeMs) => faultEndMs < timeMs && timeMs < recoveredMs,
      ).length;
      if (blockCount > MAX_RECOVERY_BLOCKS)
        yield `ledger ${ledger} was down for ${blockCount} blocks after the faults, expected at most ${MAX_RECOVERY_BLOCKS}`;
    }
  }
}

/** Returns the longest time from a read's start until it, or any later one, was answered. */
export function measureOutage(record: RunRecord, { ledger, startMs, endMs }: BoundedFault): number {
  const reads = record.reads
    .filter((read) => read.startMs >= startMs && parseAddress(read.address).ledger === ledger)
    .sort((left, right) => right.startMs - left.startMs);
  let answeredMs = Number.POSITIVE_INFINITY;
  let outageMs = 0;
  for (const read of reads) {
    answeredMs = Math.min(answeredMs, read.endMs);
    if (read.startMs <= endMs) outageMs = Math.max(outageMs, answeredMs - read.startMs);
  }
  return Math.ceil(Math.max(outageMs, answeredMs - startMs));
}

export function* checkOneWayPartitions(record: RunRecord): Iterable<string> {
  for (const fault of listFaults(record, "one_way")) {
    const outageMs = measureOutage(record, fault);
    if (outageMs > MAX_ONE_WAY_OUTAGE_MS)
      yield `a one-way partition of its leader stopped ledger ${fault.ledger} for ${outageMs} ms`;
    if (listFrozenLedgers(record, fault).includes(fault.ledger))
      yield `a one-way partition of its leader froze ledger ${fault.ledger}`;
  }
}

/**
 * The operator is away for 10 blocks more than `silence_blocks`, and its members restart meanwhile.
 * If most of them lost their seats, it may keep its ledger through the open bug silence-count-lost.
 */
export function* listSilencesWithoutVacancy(
  record: RunRecord,
): Iterable<{ detail: string; wasRedrawn: boolean }> {
  for (const { ledger, startMs, endMs } of listFaults(record, "silence")) {
    const [first, last] = [startMs, endMs].map((timeMs) => {
      const blocks = record.blocks.filter((block) => getBlockTime(record, block) <= timeMs);
      const epoch = blocks
        .flatMap((block) => block.epochs)
        .findLast((item) => item.ledger === ledger && item.state === "active");
      return {
        height: blocks.length,
        operator: epoch?.operator,
        members: (epoch?.members ?? []).map((seat) => seat.operator),
      };
    });
    if (!first || !last || first.operator !== last.operator) continue;
    const keptCount = last.members.filter(
      (member) => member !== last.operator && first.members.includes(member),
    ).length;
    const wasVacated = listVacancies(record).some(
      (vacancy) =>
        vacancy.ledger === ledger &&
        vacancy.operator === first.operator &&
        vacancy.height <= last.height,
    );
    if (!wasVacated)
      yield {
        detail: `operator ${first.operator} kept ledger ${ledger}, although it was away from block ${first.height} to ${last.height}`,
        wasRedrawn: 2 * keptCount <= last.members.length,
      };
  }
}

export function* checkSilenceEndsInVacancy(record: RunRecord): Iterable<string> {
  for (const { detail, wasRedrawn } of listSilencesWithoutVacancy(record))
    if (!wasRedrawn) yield detail;
}

/** Without a network fault, a node defers debits only to a ledger that has stopped. */
export function* checkDeferredSubmissions(record: RunRecord): Iterable<string> {
  const liveIntervals = listLiveIntervals(record);
  for (const { node, request, timeMs } of record.deferredSubmissions) {
    if (record.byzantineOperators.has(node)) continue;
    const source = parseAddress(request.wallet).ledger;
    const destination =
      request.action.kind === "transfer" ? parseAddress(request.action.recipient).ledger : source;
    const wasReachable =
      listFaults(record, "overload").some(
        ({ startMs, endMs }) => startMs <= timeMs && timeMs <= endMs,
      ) &&
      liveIntervals
        .get(destination)
        ?.some(({ startMs, endMs }) => startMs + MIN_LIVE_MS <= timeMs && timeMs <= endMs);
    if (destination === source || wasReachable)
      yield `operator ${node} refused ${request.id} from ledger ${source}, although its destination ${destination} was available`;
  }
}

/** A discarded store counts as a lost disk, so a crash must not cause one. */
export function* checkStoresSurviveCrashes(record: RunRecord): Iterable<string> {
  for (const operator of new Set(record.discardedStores)) {
    const [discardCount = 0, damageCount = 0] = [record.discardedStores, record.damagedStores].map(
      (operators) => operators.filter((item) => item === operator).length,
    );
    if (discardCount > damageCount)
      yield `operator ${operator} discarded ${discardCount} stores, but ${damageCount} were damaged`;
  }
}
