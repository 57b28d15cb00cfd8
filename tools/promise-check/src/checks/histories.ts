// P1 (durability) and P3 (linear history).
import {
  formatAddress,
  hashEntry,
  hashEntryLeaf,
  hashLeaf,
  hashRecord,
  parseAddress,
  ZERO_HASH,
} from "../api/encoding.js";
import type { WalletEntry } from "../api/types.js";
import type { Interval, RunRecord } from "../record.js";
import { groupBy } from "../support.js";

export interface Observation extends Interval {
  address: string;
  /** The ledger's update height and the wallet's sequence. A rejection has no sequence. */
  height: number;
  sequence: number | undefined;
  /** The link hash of the entry at `sequence`, if a read proved it. */
  entryHash?: string;
  /** The leaf hash of an entry that an outcome proved. The final history gives its sequence. */
  leaf?: string | undefined;
  isWrite: boolean;
}

export function listObservations(record: RunRecord): Observation[] {
  const sequences = new Map(
    [...record.finalHistories].flatMap(([address, entries]) =>
      entries.map((entry, index) => [address + hashEntryLeaf(entry), index + 1]),
    ),
  );
  const reads = record.reads.map((read) => ({
    ...read,
    sequence: Number(read.state.sequence),
    entryHash: read.state.head,
    isWrite: false,
  }));
  const writes = record.requests.flatMap(({ request, startMs, outcomes, settlement }) => {
    const sides = outcomes.map((saved) => ({ saved, address: request.wallet }));
    if (settlement && request.action.kind === "transfer")
      sides.push({ saved: settlement, address: request.action.recipient });
    return sides.map(({ saved: { result, height, endMs }, address }) => {
      const leaf = "type" in result ? hashLeaf(result) : undefined;
      const sequence = sequences.get(address + leaf);
      return { address, startMs, endMs, height, isWrite: true, leaf, sequence };
    });
  });
  return [...reads, ...writes];
}

export function* checkAcknowledgedEntries(record: RunRecord): Iterable<string> {
  const streamed = [...record.streams].flatMap(([address, entries]) =>
    entries.map((entry, index) => ({ address, sequence: index + 1, entryHash: hashEntry(entry) })),
  );
  const observations = listObservations(record);
  for (const { address, leaf, sequence } of observations) {
    if (leaf && !sequence && record.finalHistories.has(address))
      yield `the verified entry with leaf ${leaf} is absent from the final history of ${address}`;
  }
  for (const { address, sequence, entryHash } of [...observations, ...streamed]) {
    const history = record.finalHistories.get(address);
    if (!history || !sequence || !entryHash) continue;
    const entry = history[sequence - 1];
    if (!entry || hashEntry(entry) !== entryHash) {
      yield `verified entry ${sequence} of ${address} is ${entry ? "different in" : "absent from"} the final history`;
    }
  }
}

export function* checkCertificatesSurvive(record: RunRecord): Iterable<string> {
  const epochs = new Map(
    record.blocks
      .flatMap((block) => block.epochs)
      .map((epoch) => [`${epoch.ledger}/${epoch.epoch}`, epoch]),
  );
  for (const [hash, header] of record.headers) {
    const epoch = epochs.get(`${header.ledger}/${header.epoch}`);
    const end = epoch?.end;
    if (
      epoch?.state === "cancelled" ||
      (end &&
        (Number(header.height) > Number(end.height) ||
          (header.height === end.height && hash !== end.hash)))
    ) {
      yield `the chain voided certified update ${header.height} of ledger ${header.ledger}, epoch ${header.epoch}`;
    }
  }
}

export function* checkHeaderChains(record: RunRecord): Iterable<string> {
  for (const [ledger, headers] of groupBy(record.headers, ([, header]) => header.ledger)) {
    headers.sort(([, left], [, right]) => Number(left.height) - Number(right.height));
    for (const [index, [, header]] of headers.entries()) {
      const [previousHash, previous] = headers[index - 1] ?? [];
      if (!previous) continue;
      const distance = Number(header.height) - Number(previous.height);
      if (distance === 0 || (distance === 1 && header.parent !== previousHash)) {
        yield `ledger ${ledger} has two certified histories at height ${previous.height}`;
      } else if (
        header.epoch < previous.epoch ||
        Number(header.chain_height) < Number(previous.chain_height)
      ) {
        yield `epoch or chain height decreases at update ${header.height} of ledger ${ledger}`;
      }
    }
  }
  for (const [index, block] of record.blocks.entries()) {
    const previous = record.blocks[index - 1];
    if (previous && block.parent !== hashRecord("Block", previous))
      yield `block ${block.height} does not extend its predecessor`;
  }
}

export function* checkWalletChains(record: RunRecord): Iterable<string> {
  for (const [address, entries] of record.finalHistories) {
    for (const [index, entry] of entries.entries()) {
      const previous: WalletEntry | undefined = entries[index - 1];
      const isLinked = entry.previous === (previous ? hashEntry(previous) : ZERO_HASH);
      if (
        !isLinked ||
        Number(entry.sequence) !== index + 1 ||
        formatAddress(parseAddress(address).ledger, entry.wallet) !== address
      ) {
        yield `entry ${index + 1} of ${address} does not extend its predecessor`;
      }
    }
  }
}

/** Pairs each operation with the highest position that was verified before it was sent. */
export function findPriorPositions<T extends Interval>(
  operations: T[],
  getPosition: (operation: T) => number,
): Map<T, number> {
  const byEnd = operations.toSorted((left, right) => left.endMs - right.endMs);
  const priorPositions = new Map<T, number>();
  let endedCount = 0;
  let highest = 0;
  for (const operation of operations.toSorted((left, right) => left.startMs - right.startMs)) {
    for (
      let ended = byEnd[endedCount];
      ended && ended.endMs < operation.startMs;
      ended = byEnd[++endedCount]
    ) {
      highest = Math.max(highest, getPosition(ended));
    }
    priorPositions.set(operation, highest);
  }
  return priorPositions;
}

export function* checkRealTimeOrder(record: RunRecord): Iterable<string> {
  const observations = listObservations(record);
  const orders = [
    {
      field: "height",
      groups: groupBy(observations, (item) => `ledger ${parseAddress(item.address).ledger}`),
    },
    {
      field: "sequence",
      groups: groupBy(
        observations.filter((item) => item.sequence !== undefined),
        (item) => item.address,
      ),
    },
  ] as const;
  for (const { field, groups } of orders) {
    for (const [name, group] of groups) {
      for (const [operation, prior] of findPriorPositions(group, (item) => item[field] ?? 0)) {
        if ((operation[field] ?? 0) < prior + (operation.isWrite ? 1 : 0)) {
          yield `a ${operation.isWrite ? "write" : "read"} on ${name} has ${field} ${operation[field]}, but ${prior} was verified before it was sent`;
        }
      }
    }
  }
}
