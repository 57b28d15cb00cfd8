// A view key's feed, against the final histories.
import {
  extendFeedHead,
  formatAddress,
  hashEntry,
  parseAddress,
  ZERO_HASH,
} from "../api/encoding.js";
import type { RunRecord } from "../record.js";
import { groupBy } from "../support.js";
import { findPriorPositions, listObservations } from "./histories.js";

/** A feed has each of its wallets' entries once and in order, from the one that adds the key. */
export function* checkFeedEntries(record: RunRecord): Iterable<string> {
  for (const [ledger, feed] of record.feeds) {
    const entriesByAddress = groupBy(feed, (entry) => formatAddress(ledger, entry.wallet));
    for (const address of entriesByAddress.keys()) {
      if (!record.viewKeyRequests.has(address))
        yield `the feed of ledger ${ledger} has entries of ${address}, which did not add the key`;
    }
    for (const [address, requestId] of record.viewKeyRequests) {
      const history = record.finalHistories.get(address);
      if (!history || parseAddress(address).ledger !== ledger) continue;
      const expected = history.slice(history.findIndex(({ id }) => id === requestId));
      const actual = entriesByAddress.get(address) ?? [];
      const wrongEntry = actual.find(
        (entry, index) => !expected[index] || hashEntry(entry) !== hashEntry(expected[index]),
      );
      if (wrongEntry)
        yield `the feed leaves the history of ${address} at entry ${wrongEntry.sequence}`;
      else if (record.completeFeeds.has(ledger) && actual.length < expected.length)
        yield `the feed has ${actual.length} entries of ${address}, expected ${expected.length}`;
    }
  }
}

/** Events follow the ledger's updates, and a head covers all that was verified before its call. */
export function* checkFeedOrder(record: RunRecord): Iterable<string> {
  const observations = listObservations(record);
  const heights = new Map(
    observations
      .filter(({ isWrite }) => isWrite)
      .map(({ address, sequence, height }) => [`${address}/${sequence}`, height]),
  );
  for (const [ledger, feed] of record.feeds) {
    const entryKeys = feed.map(
      ({ wallet, sequence }) => `${formatAddress(ledger, wallet)}/${sequence}`,
    );
    let previousHeight = 0;
    for (const [index, entryKey] of entryKeys.entries()) {
      const height = heights.get(entryKey) ?? previousHeight;
      if (height < previousHeight)
        yield `event ${index + 1} of ledger ${ledger} is of update ${height}, after one of update ${previousHeight}`;
      previousHeight = height;
    }
    const positions = new Map(entryKeys.map((entryKey, index) => [entryKey, index + 1]));
    const operations = [
      ...observations.flatMap(({ address, sequence, startMs, endMs }) => {
        const position = positions.get(`${address}/${sequence}`);
        return position ? [{ startMs, endMs, position, isHead: false }] : [];
      }),
      ...record.feedHeads
        .filter((head) => head.ledger === ledger)
        .map((head) => ({ ...head, position: Number(head.state.sequence), isHead: true })),
    ];
    for (const [head, prior] of findPriorPositions(operations, ({ position }) => position)) {
      if (head.isHead && head.position < prior)
        yield `a feed head of ledger ${ledger} has sequence ${head.position}, but event ${prior} was verified before it was sent`;
    }
  }
}

/** A cursor and its checksum mean the same events at every node and at any time. */
export function* checkFeedCursors(record: RunRecord): Iterable<string> {
  for (const [ledger, feed] of record.feeds) {
    const isFollowed = (sequence: number) =>
      record.completeFeeds.has(ledger) || sequence <= feed.length;
    const feedHashes = feed.map(hashEntry);
    for (const { cursor, entryHashes } of record.feedPages.filter(
      (page) => page.ledger === ledger,
    )) {
      const isDifferent = (hash: string, index: number) =>
        isFollowed(cursor + index + 1) && hash !== feedHashes[cursor + index];
      if (entryHashes.some(isDifferent))
        yield `a page after cursor ${ledger}:${cursor} differs from the events that the follower got`;
    }
    const heads = [ZERO_HASH];
    for (const entry of feed)
      heads.push(extendFeedHead(heads.at(-1) ?? ZERO_HASH, { kind: "disclosed", entry }));
    for (const { state } of record.feedHeads.filter((head) => head.ledger === ledger)) {
      if (isFollowed(Number(state.sequence)) && state.head !== heads[Number(state.sequence)])
        yield `the feed head at ${ledger}:${state.sequence} is not that of the events that the follower got`;
    }
  }
}
