package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * A Merkle tree over a growing array, with the shape of {@link MerkleTree}. It computes a leaf from
 * the owner's row when that has changed.
 */
final class IncrementalTree {
  private static final int[] NO_INDEXES = {};

  /** Workers share the subtrees whose roots are this far below the root. */
  private static final int SPLIT_DEPTH = 7;

  private final IntFunction<Hash> leafFunction;

  /** Element 0 holds the leaves. */
  private final List<PagedArray> levels = new ArrayList<>();

  private int[] dirtyIndexes = NO_INDEXES;

  /** A bit per leaf. BitSet would scan its words each time that the highest bit is cleared. */
  private long[] dirtyFlags = {};

  private int dirtyCount;
  private int leafCount;
  private Hash root = Hash.ZERO;

  IncrementalTree(IntFunction<Hash> leafFunction) {
    this.leafFunction = leafFunction;
  }

  /** Records that a leaf changed or was appended. */
  void markDirty(int leafIndex) {
    leafCount = Math.max(leafCount, leafIndex + 1);
    int word = leafIndex / Long.SIZE;
    if (word >= dirtyFlags.length) {
      dirtyFlags = Arrays.copyOf(dirtyFlags, 2 * word + 1);
    }
    if ((dirtyFlags[word] & 1L << leafIndex) != 0) {
      return;
    }
    dirtyFlags[word] |= 1L << leafIndex;
    if (dirtyCount == dirtyIndexes.length) {
      dirtyIndexes = Arrays.copyOf(dirtyIndexes, Math.max(8, 2 * dirtyCount));
    }
    dirtyIndexes[dirtyCount++] = leafIndex;
  }

  void removeLastLeaf() {
    leafCount--;
    for (int level = 0; level < levels.size(); level++) {
      levels.get(level).truncateRows(Math.ceilDiv(leafCount, 1 << level));
    }
    if (leafCount > 0) {
      levels.subList(Math.min(levels.size(), getDepth() + 1), levels.size()).clear();
      markDirty(leafCount - 1);
    } else {
      levels.clear();
      dirtyFlags = new long[0];
      dirtyCount = 0;
      root = Hash.ZERO;
    }
  }

  private int getDepth() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(leafCount - 1);
  }

  Hash computeRoot() {
    return computeRoot(Workers.INLINE);
  }

  /** Rehashes each ancestor of a dirty leaf once and returns the root. */
  Hash computeRoot(Workers workers) {
    if (dirtyCount == 0) {
      return root;
    }
    Arrays.sort(dirtyIndexes, 0, dirtyCount);
    while (dirtyIndexes[dirtyCount - 1] >= leafCount) {
      dirtyFlags[dirtyIndexes[--dirtyCount] / Long.SIZE] = 0;
    }
    int depth = getDepth();
    appendNodes(depth);
    int partCount = workers.countParts(dirtyCount);
    int splitLevel = Math.max(0, depth - SPLIT_DEPTH);
    workers.runTasks(
        partCount,
        part -> {
          int start = findSubtreeStart(dirtyCount * part / partCount, splitLevel);
          int end = findSubtreeStart(dirtyCount * (part + 1) / partCount, splitLevel);
          int[] indexes = Arrays.copyOfRange(dirtyIndexes, start, end);
          rehashLeaves(indexes);
          rehashAncestors(indexes, indexes.length, 0, splitLevel);
        });
    for (int position = 0; position < dirtyCount; position++) {
      dirtyFlags[dirtyIndexes[position] / Long.SIZE] = 0;
      dirtyIndexes[position] >>>= splitLevel;
    }
    rehashAncestors(dirtyIndexes, dirtyCount, splitLevel, depth);
    dirtyIndexes = NO_INDEXES;
    dirtyCount = 0;
    root = getNode(depth, 0);
    return root;
  }

  private void appendNodes(int depth) {
    for (int level = 0; level <= depth; level++) {
      if (level == levels.size()) {
        levels.add(new PagedArray(Hash.LENGTH));
      }
      PagedArray nodes = levels.get(level);
      while (nodes.getRowCount() <= (leafCount - 1) >>> level) {
        nodes.appendRow();
      }
    }
  }

  /** Returns the first position from minPosition at which the dirty leaves enter a new subtree. */
  private int findSubtreeStart(int minPosition, int subtreeLevel) {
    int position = minPosition;
    while (position > 0
        && position < dirtyCount
        && (dirtyIndexes[position] ^ dirtyIndexes[position - 1]) >>> subtreeLevel == 0) {
      position++;
    }
    return position;
  }

  private void rehashLeaves(int[] indexes) {
    PagedArray leaves = levels.getFirst();
    for (int index : indexes) {
      leaves.setBytes32(index, 0, leafFunction.apply(index));
    }
  }

  /** Overwrites indexes, whose first indexCount values are sorted nodes of startLevel. */
  private void rehashAncestors(int[] indexes, int indexCount, int startLevel, int endLevel) {
    int childCount = indexCount;
    for (int level = startLevel; level < endLevel; level++) {
      int parentCount = 0;
      for (int position = 0; position < childCount; position++) {
        int parent = indexes[position] >>> 1;
        if (parentCount == 0 || indexes[parentCount - 1] != parent) {
          indexes[parentCount++] = parent;
          rehashParent(level, parent);
        }
      }
      childCount = parentCount;
    }
  }

  /** Returns the siblings from the leaf to the root. No leaf may be dirty. */
  List<Hash> listSiblings(int leafIndex) {
    List<Hash> siblings = new ArrayList<>(levels.size());
    for (int level = 0; level < levels.size() - 1; level++) {
      siblings.add(getNode(level, (leafIndex >>> level) ^ 1));
    }
    return siblings;
  }

  private void rehashParent(int childLevel, int parent) {
    PagedArray children = levels.get(childLevel);
    PagedArray parents = levels.get(childLevel + 1);
    // Two siblings share a page, which holds an even number of rows. A missing one is zeros.
    Hashing.combineHashes(
        children.getPage(2 * parent),
        children.getOffset(2 * parent),
        parents.getPage(parent),
        parents.getOffset(parent));
  }

  private Hash getNode(int level, int index) {
    PagedArray nodes = levels.get(level);
    return index < nodes.getRowCount() ? nodes.getHash(index, 0) : Hash.ZERO;
  }
}
