package org.tarnwell.replication.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;

/**
 * A ledger's results, in blocks that each prove their own content, so that reading or proving one
 * result costs the same in an update of any size.
 */
public final class ResultStore {
  private static final int BLOCK_LEVELS = 5;
  static final int BLOCK_RESULTS = 1 << BLOCK_LEVELS;
  private static final int CACHED_BLOCKS = 16;
  private static final int MAX_COMMITTED_UPDATES = 256;

  /** More would outlive the young generation of a busy leader. */
  private static final int MAX_COMMITTED_RESULTS = 8192;

  /** The limit for MAX_COMMITTED_UPDATES updates after a call missed a recent result. */
  private static final int MAX_BACKLOG_RESULTS = 65_536;

  /**
   * An aligned range of an update's results.
   *
   * @param upperSiblings the path from the root of the block's subtree to the results root
   */
  public record Block(List<Hash> upperSiblings, List<Result> results) {
    /** Returns whether the path has no right sibling. It holds only for a block of the tree. */
    public boolean isLast(int blockIndex) {
      for (int level = 0; level < upperSiblings.size(); level++) {
        if ((blockIndex >>> level & 1) == 0 && !upperSiblings.get(level).equals(Hash.ZERO)) {
          return false;
        }
      }
      return true;
    }

    /** Returns whether this is the block at blockIndex of the tree with resultsRoot. */
    boolean isInTree(Hash resultsRoot, int blockIndex) {
      if (results.isEmpty()
          || results.size() > BLOCK_RESULTS
          || upperSiblings.size() > MerklePath.MAX_SIBLINGS - BLOCK_LEVELS
          || blockIndex >>> upperSiblings.size() != 0) {
        return false;
      }
      MerklePath path = createPath(createTree(results), blockIndex << BLOCK_LEVELS);
      return path.computeRoot(results.getFirst().computeHash()).equals(resultsRoot);
    }

    /** Returns the path of the update's result at index, given the tree of this block. */
    private MerklePath createPath(MerkleTree tree, int index) {
      List<Hash> siblings = new ArrayList<>(tree.getPath(index % BLOCK_RESULTS).siblings());
      // The last block of a larger tree may be too short to reach the block's level by itself.
      while (!upperSiblings.isEmpty() && siblings.size() < BLOCK_LEVELS) {
        siblings.add(Hash.ZERO);
      }
      siblings.addAll(upperSiblings);
      return new MerklePath(index, siblings);
    }
  }

  private record CommittedResults(List<Result> results, MerkleTree tree, HeaderProof header) {}

  private final Rows rows;
  private final int ledger;

  /** By the location of their first result. Readers mostly go through a few blocks in order. */
  private final LruCache<Location, Block> blocks = new LruCache<>(CACHED_BLOCKS);

  private final LruCache<Location, MerkleTree> trees = new LruCache<>(CACHED_BLOCKS);

  private final NavigableMap<Long, CommittedResults> committed = new TreeMap<>();
  private int committedResultCount;
  private long backlogUntilHeight;
  private long removalCount;

  ResultStore(Rows rows, int ledger) {
    this.rows = rows;
    this.ledger = ledger;
  }

  public static MerkleTree createTree(List<Result> results) {
    return new MerkleTree(results.stream().map(Result::computeHash).toList());
  }

  void putResults(long height, List<Result> results, MerkleTree tree) {
    for (int start = 0; start < results.size(); start += BLOCK_RESULTS) {
      List<Hash> siblings = tree.getPath(start).siblings();
      rows.putRow(
          Block.class,
          createKey(height, start),
          new Block(
              siblings.subList(Math.min(BLOCK_LEVELS, siblings.size()), siblings.size()),
              results.subList(start, Math.min(results.size(), start + BLOCK_RESULTS))));
    }
  }

  /** Keeps the results of a newly committed update in memory, for the calls that arrive late. */
  public void cacheResults(long height, List<Result> results, MerkleTree tree, HeaderProof header) {
    CommittedResults replaced = committed.put(height, new CommittedResults(results, tree, header));
    committedResultCount += results.size() - (replaced == null ? 0 : replaced.results().size());
    int maxResultCount = height < backlogUntilHeight ? MAX_BACKLOG_RESULTS : MAX_COMMITTED_RESULTS;
    while (committed.size() > MAX_COMMITTED_UPDATES || committedResultCount > maxResultCount) {
      committedResultCount -= committed.pollFirstEntry().getValue().results().size();
    }
  }

  /** Returns the proof of a result that {@link #cacheResults} still holds, or null. */
  public @Nullable ResultProof findCachedProof(Location location) {
    CommittedResults cached = committed.get(location.height());
    return cached == null || location.index() >= cached.results().size()
        ? null
        : new ResultProof(
            cached.results().get(location.index()),
            cached.tree().getPath(location.index()),
            cached.header());
  }

  /** Drops the results of {@link #cacheResults}. */
  public void clearCommitted() {
    committed.clear();
    committedResultCount = 0;
  }

  /** Returns the number of updates whose results this instance has deleted. */
  public long getRemovalCount() {
    return removalCount;
  }

  void deleteResults(long height) {
    removalCount++;
    blocks.clearEntries();
    trees.clearEntries();
    clearCommitted();
    for (int start = 0; rows.hasRow(createKey(height, start)); start += BLOCK_RESULTS) {
      rows.deleteRow(createKey(height, start));
    }
  }

  /** Returns no results for an update that is not stored. */
  public List<Result> listResults(long height) {
    List<Result> results = new ArrayList<>();
    do {
      Block block = rows.findRow(Block.class, createKey(height, results.size()));
      if (block == null) {
        break;
      }
      results.addAll(block.results());
    } while (results.size() % BLOCK_RESULTS == 0);
    return results;
  }

  /** Returns the key of the first absent block of an update that has results, or null. */
  byte @Nullable [] findMissingKey(long height) {
    for (int blockIndex = 0; ; blockIndex++) {
      byte[] key = createBlockKey(ledger, height, blockIndex);
      Block block = rows.findRow(Block.class, key);
      if (block == null) {
        return key;
      } else if (block.isLast(blockIndex)) {
        return null;
      }
    }
  }

  int getLedger() {
    return ledger;
  }

  /** Returns whether {@link #findResult} needs no store read for the update at height. */
  boolean isCached(long height) {
    return committed.containsKey(height);
  }

  public @Nullable Result findResult(Location location) {
    CommittedResults cached = committed.get(location.height());
    if (cached != null) {
      return location.index() < cached.results().size()
          ? cached.results().get(location.index())
          : null;
    }
    Block block = findBlock(location);
    int offset = location.index() % BLOCK_RESULTS;
    return block == null || offset >= block.results().size() ? null : block.results().get(offset);
  }

  /** Returns the proof of the result at location, given that of its update's header. */
  public @Nullable ResultProof findProof(Location location, HeaderProof header) {
    if (!committed.isEmpty() && location.height() > committed.lastKey() - MAX_COMMITTED_UPDATES) {
      backlogUntilHeight = committed.lastKey() + MAX_COMMITTED_UPDATES;
    }
    Result result = findResult(location);
    Block block = findBlock(location);
    if (result == null || block == null) {
      return null;
    }
    MerkleTree tree =
        Objects.requireNonNull(
            trees.loadValue(getBlockStart(location), () -> createTree(block.results())));
    return new ResultProof(result, block.createPath(tree, location.index()), header);
  }

  private @Nullable Block findBlock(Location location) {
    return blocks.loadValue(
        getBlockStart(location),
        () -> rows.findRow(Block.class, createKey(location.height(), location.index())));
  }

  private static Location getBlockStart(Location location) {
    return new Location(location.height(), location.index() - location.index() % BLOCK_RESULTS);
  }

  private byte[] createKey(long height, int index) {
    return createBlockKey(ledger, height, index >>> BLOCK_LEVELS);
  }

  public static byte[] createBlockKey(int ledger, long height, int blockIndex) {
    return Table.RESULT_BLOCK
        .beginKey(ledger, Long.BYTES + Integer.BYTES)
        .putLong(height)
        .putInt(blockIndex)
        .array();
  }
}
