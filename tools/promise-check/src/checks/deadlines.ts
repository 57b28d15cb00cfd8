// The deadline of P2, by the ledgers' chain heights and by the client's clock.
import { parseAddress } from "../api/encoding.js";
import type { Interval, Partition, RunRecord } from "../record.js";
import { groupBy } from "../support.js";
import { listRequestEntries } from "./transfers.js";

const DEADLINE_BLOCKS = 3;

/** Lists the periods in which a partition put majorities of the two quorums on different sides. */
function listSeparations(record: RunRecord, ledgers: number[]): Partition[] {
  const [sourceEpochs = [], destinationEpochs = []] = ledgers.map((ledger) =>
    record.blocks
      .flatMap((block) =>
        block.epochs
          .filter((epoch) => epoch.ledger === ledger && epoch.state === "active")
          .map(({ members }) => ({ members, startMs: Number(block.timestamp_ms) })),
      )
      .map((epoch, index, epochs) => ({
        ...epoch,
        endMs: epochs[index + 1]?.startMs ?? Number.POSITIVE_INFINITY,
      })),
  );
  return record.partitions.flatMap(({ start_ms, end_ms, sides }) => {
    const findSide = ({ members }: { members: { operator: number }[] }) =>
      sides.find(
        (side) =>
          2 * members.filter((seat) => side.includes(seat.operator)).length > members.length,
      );
    return sourceEpochs
      .flatMap((source) =>
        destinationEpochs
          .filter(
            (other) => findSide(source) && findSide(other) && findSide(source) !== findSide(other),
          )
          .map((other) => ({
            start_ms: Math.max(start_ms, source.startMs, other.startMs),
            end_ms: Math.min(end_ms, source.endMs, other.endMs),
            sides,
          })),
      )
      .filter((period) => period.start_ms < period.end_ms);
  });
}

/**
 * A ledger is live at a chain height if it committed a linearizable read there within half a block. A
 * transfer must not stay open through four consecutive heights at which both ledgers are live and
 * not separated.
 */
export function* checkSettlementDeadline(record: RunRecord): Iterable<string> {
  const liveHeights = new Set(
    record.reads
      .filter((read) => read.endMs - read.startMs < record.blockIntervalMs / 2)
      .map((read) => `${parseAddress(read.address).ledger}/${read.chainHeight}`),
  );
  for (const [{ request }, entries] of listRequestEntries(record)) {
    const debit = entries.find((entry) => entry.type === "debit");
    const end = entries.find((entry) => entry.type !== "debit");
    if (!debit || !end || request.action.kind !== "transfer") continue;
    const ledgers = [request.wallet, request.action.recipient].map(
      (address) => parseAddress(address).ledger,
    );
    if (Number(end.chain_height) - Number(debit.chain_height) <= DEADLINE_BLOCKS) continue;
    const separations = listSeparations(record, ledgers);
    let liveCount = 0;
    for (
      let height = Number(debit.chain_height);
      height < Number(end.chain_height) && liveCount <= DEADLINE_BLOCKS;
      height++
    ) {
      const areLive = ledgers.every((ledger) => liveHeights.has(`${ledger}/${height}`));
      liveCount =
        areLive &&
        !separations.some(
          ({ start_ms, end_ms }) =>
            start_ms < Number(record.blocks[height]?.timestamp_ms) &&
            Number(record.blocks[height - 1]?.timestamp_ms) < end_ms,
        )
          ? liveCount + 1
          : 0;
    }
    if (liveCount > DEADLINE_BLOCKS)
      yield `transfer ${request.id} between live ledgers ${ledgers} was open from block ${debit.chain_height} to ${end.chain_height}`;
  }
}

/**
 * Lists by ledger the intervals in which it was live: linearizable reads were each answered within
 * half a block, and began at most half a block after the previous answer.
 */
export function listLiveIntervals(record: RunRecord): Map<number, Interval[]> {
  const halfBlockMs = record.blockIntervalMs / 2;
  const fastReads = record.reads
    .filter((read) => read.endMs - read.startMs < halfBlockMs)
    .sort((left, right) => left.startMs - right.startMs);
  const liveIntervals = new Map<number, Interval[]>();
  for (const [ledger, reads] of groupBy(fastReads, (read) => parseAddress(read.address).ledger)) {
    const intervals: Interval[] = [];
    for (const { startMs, endMs } of reads) {
      const last = intervals.at(-1);
      if (last && startMs - last.endMs <= halfBlockMs) last.endMs = Math.max(last.endMs, endMs);
      else intervals.push({ startMs: endMs, endMs });
    }
    liveIntervals.set(ledger, intervals);
  }
  return liveIntervals;
}

function intersectIntervals(left: Interval[], right: Interval[]): Interval[] {
  return left
    .flatMap((first) =>
      right.map((second) => ({
        startMs: Math.max(first.startMs, second.startMs),
        endMs: Math.min(first.endMs, second.endMs),
      })),
    )
    .filter(({ startMs, endMs }) => startMs < endMs);
}

/**
 * From its submission to its verified final status, a transfer must not stay open for more than 3
 * block intervals in which both ledgers are live and not separated.
 */
export function* checkOutcomeDeadline(record: RunRecord): Iterable<string> {
  const liveIntervals = listLiveIntervals(record);
  const deadlineMs = DEADLINE_BLOCKS * record.blockIntervalMs;
  for (const { request, status, startMs, ...times } of record.requests) {
    if (request.action.kind !== "transfer") continue;
    const endMs = times.endMs ?? Number.POSITIVE_INFINITY;
    if (!(endMs - startMs > deadlineMs)) continue;
    const ledgers = [request.wallet, request.action.recipient].map(
      (address) => parseAddress(address).ledger,
    );
    const connectedIntervals = listSeparations(record, ledgers).map(({ start_ms, end_ms }) => [
      { startMs, endMs: start_ms - record.timeOriginMs },
      { startMs: end_ms - record.timeOriginMs, endMs },
    ]);
    const overdue = [
      ...ledgers.map((ledger) => liveIntervals.get(ledger) ?? []),
      ...connectedIntervals,
    ]
      .reduce(intersectIntervals, [{ startMs, endMs }])
      .find((interval) => interval.endMs - interval.startMs > deadlineMs);
    if (overdue) {
      const sinceTime = new Date(record.timeOriginMs + overdue.startMs).toISOString();
      yield `transfer ${request.id} (${status}) between live ledgers ${ledgers} was open for ${Math.round(overdue.endMs - overdue.startMs)} ms from ${sinceTime}`;
    }
  }
}
