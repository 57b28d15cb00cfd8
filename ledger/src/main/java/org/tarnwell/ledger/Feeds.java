package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.FeedLink;
import org.tarnwell.protocol.update.FeedState;
import org.tarnwell.protocol.update.Result;

/**
 * One hash chain per view key, over the entries of all wallets that it may read (docs/feed.md). A
 * feed is never removed, so that a cursor keeps its meaning. See journal/feed.md.
 */
final class Feeds {
  /** The feeds that one wallet can start once the shared ones are used. */
  static final int WALLET_FEEDS = 4;

  /** The view keys of the operator's wallet that read every wallet. */
  @Domain(182)
  record LedgerViewKeys(PublicKey operator, List<PublicKey> keys) {}

  private final UndoLog undoLog;
  private final List<FeedState> states = new ArrayList<>();
  private final Map<PublicKey, Integer> indexesByKey = new HashMap<>();
  private final IncrementalTree tree =
      new IncrementalTree(index -> Hashing.hashRecord(states.get(index)));
  private @Nullable LedgerViewKeys ledgerKeys;

  /** Tests lower it. */
  int sharedFeedCount = LedgerLimits.SHARED_FEEDS;

  /** The used indexes below WALLET_FEEDS of each wallet. */
  final WalletMarks walletSlots;

  /** Per key, the result indexes of its entries in the update in progress. */
  private final Map<PublicKey, List<Integer>> unlinkedIndexes = new LinkedHashMap<>();

  Feeds(UndoLog undoLog) {
    this.undoLog = undoLog;
    walletSlots = new WalletMarks(undoLog);
  }

  /** Returns the action that restores the ledger's view keys, and drops the unlinked entries. */
  Runnable createUndoAction() {
    LedgerViewKeys oldLedgerKeys = ledgerKeys;
    return () -> {
      ledgerKeys = oldLedgerKeys;
      unlinkedIndexes.clear();
    };
  }

  /** Assigns the entry at resultIndex to the feeds of its wallet's viewKeys and the ledger's. */
  void recordEntry(int resultIndex, List<PublicKey> viewKeys) {
    for (int index = 0; index < viewKeys.size(); index++) {
      if (!isLedgerViewKey(viewKeys.get(index))) {
        recordEntry(resultIndex, viewKeys.get(index));
      }
    }
    if (ledgerKeys != null) {
      ledgerKeys.keys().forEach(key -> recordEntry(resultIndex, key));
    }
  }

  private void recordEntry(int resultIndex, PublicKey key) {
    unlinkedIndexes.computeIfAbsent(key, _ -> new ArrayList<>(2)).add(resultIndex);
  }

  /** Extends the feeds by the update's linked entries, and appends their segments to log. */
  void appendSegments(ResultLog log) {
    if (unlinkedIndexes.isEmpty()) {
      return;
    }
    List<Result> results = log.getResults();
    Hash[] entryHashes = new Hash[results.size()];
    unlinkedIndexes.forEach(
        (key, indexes) -> {
          for (int start = 0; start < indexes.size(); start += Limits.MAX_FEED_SEGMENT_ENTRIES) {
            int end = Math.min(indexes.size(), start + Limits.MAX_FEED_SEGMENT_ENTRIES);
            log.appendResult(linkSegment(key, indexes.subList(start, end), results, entryHashes));
          }
        });
    unlinkedIndexes.clear();
  }

  /** entryHashes caches the leaf hashes of results, which several feeds may need. */
  private Result.FeedSegment linkSegment(
      PublicKey key, List<Integer> indexes, List<Result> results, @Nullable Hash[] entryHashes) {
    FeedState previous =
        Objects.requireNonNullElse(findState(key), new FeedState(key, 0, Hash.ZERO));
    Hash head = previous.head();
    for (int index : indexes) {
      Result.WalletEntry entry = (Result.WalletEntry) results.get(index);
      Hash entryHash = Objects.requireNonNullElseGet(entryHashes[index], entry::computeHash);
      entryHashes[index] = entryHash;
      head = new FeedLink(head, entry.wallet(), entry.sequence(), entryHash).computeHash();
    }
    FeedState state = new FeedState(key, previous.sequence() + indexes.size(), head);
    putState(state);
    return new Result.FeedSegment(state, previous.head(), List.copyOf(indexes));
  }

  void putState(FeedState state) {
    int index = indexesByKey.computeIfAbsent(state.key(), _ -> states.size());
    if (index == states.size()) {
      states.add(state);
      undoLog.addAction(
          () -> {
            indexesByKey.remove(states.removeLast().key());
            tree.removeLastLeaf();
          });
    } else {
      FeedState old = states.set(index, state);
      undoLog.addAction(() -> putState(old));
    }
    tree.markDirty(index);
  }

  @Nullable FeedState findState(PublicKey key) {
    Integer index = indexesByKey.get(key);
    return index == null ? null : states.get(index);
  }

  List<FeedState> listStates() {
    return List.copyOf(states);
  }

  boolean canAddKey(int walletIndex, PublicKey key) {
    return !needsWalletSlot(key) || !walletSlots.containsMark(walletIndex, WALLET_FEEDS - 1);
  }

  /** Precedes the entry that adds key, which {@link #canAddKey} has allowed. */
  void chargeKey(int walletIndex, PublicKey key) {
    if (needsWalletSlot(key)) {
      int slot = 0;
      while (!walletSlots.addMark(walletIndex, slot)) {
        slot++;
      }
    }
  }

  private boolean needsWalletSlot(PublicKey key) {
    return states.size() >= sharedFeedCount
        && !indexesByKey.containsKey(key)
        && !unlinkedIndexes.containsKey(key);
  }

  boolean isLedgerViewKey(PublicKey key) {
    return ledgerKeys != null && ledgerKeys.keys().contains(key);
  }

  @Nullable LedgerViewKeys findLedgerViewKeys() {
    return ledgerKeys;
  }

  void setLedgerViewKeys(LedgerViewKeys keys) {
    ledgerKeys = keys.keys().isEmpty() ? null : keys;
  }

  /** Lets a view key of the current operator's wallet read every wallet. */
  void addLedgerViewKey(PublicKey operator, PublicKey key) {
    if (!isLedgerViewKey(key)) {
      List<PublicKey> keys = new ArrayList<>(ledgerKeys == null ? List.of() : ledgerKeys.keys());
      keys.add(key);
      setLedgerViewKeys(new LedgerViewKeys(operator, List.copyOf(keys)));
    }
  }

  /** Revokes the ledger's view keys that wallet has named, unless they are among its viewKeys. */
  void retainLedgerViewKeys(PublicKey wallet, List<PublicKey> viewKeys) {
    if (ledgerKeys != null && ledgerKeys.operator().equals(wallet)) {
      setLedgerViewKeys(
          new LedgerViewKeys(
              wallet, ledgerKeys.keys().stream().filter(viewKeys::contains).toList()));
    }
  }

  /** Returns null on a ledger that has never had a view key. */
  @Nullable Hash computeRoot() {
    return states.isEmpty() && ledgerKeys == null
        ? null
        : Hashing.combineHashes(tree.computeRoot(), hashLedgerKeys());
  }

  /** Returns the position of an existing feed's leaf below {@link #computeRoot}. */
  int getLeafIndex(PublicKey key) {
    return Objects.requireNonNull(indexesByKey.get(key));
  }

  /** Returns the siblings from a leaf to {@link #computeRoot}, which must be current. */
  List<Hash> listSiblings(int leafIndex) {
    List<Hash> siblings = tree.listSiblings(leafIndex);
    siblings.add(hashLedgerKeys());
    return siblings;
  }

  private Hash hashLedgerKeys() {
    return ledgerKeys == null ? Hash.ZERO : Hashing.hashRecord(ledgerKeys);
  }
}
