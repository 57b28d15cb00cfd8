package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * A Merkle tree over a growing array, with the shape of {@link MerkleTree}. It stores only inner
 * nodes and computes leaves from the owner's rows.
 */
final class IncrementalTree {
  private static final int[] NO_INDEXES = {};

  private final IntFunction<Hash> leafFunction;

  /** Element 0 holds the parents of the leaves. */
  private final List<PagedArray> levels = new ArrayList<>();

  private int[] dirtyIndexes = NO_INDEXES;
  private int dirtyCount;
  private int leafCount;
  private Hash root = Hash.ZERO;

  IncrementalTree(IntFunction<Hash> leafFunction) {
    this.leafFunction = leafFunction;
  }

  /** Records that a leaf changed or was appended. */
  void markDirty(int leafIndex) {
    leafCount = Math.max(leafCount, leafIndex + 1);
    if (dirtyCount > 0 && dirtyIndexes[dirtyCount - 1] == leafIndex) {
      return;
    }
    if (dirtyCount == dirtyIndexes.length) {
      dirtyIndexes = Arrays.copyOf(dirtyIndexes, Math.max(8, 2 * dirtyCount));
    }
    dirtyIndexes[dirtyCount++] = leafIndex;
  }

  /** Rehashes each ancestor of a dirty leaf once and returns the root. */
  Hash computeRoot() {
    if (dirtyCount == 0) {
      return root;
    }
    Arrays.sort(dirtyIndexes, 0, dirtyCount);
    int depth = Integer.SIZE - Integer.numberOfLeadingZeros(leafCount - 1);
    for (int level = 0; level < depth; level++) {
      if (level == levels.size()) {
        levels.add(new PagedArray(Hash.LENGTH));
      }
      int parentCount = 0;
      for (int position = 0; position < dirtyCount; position++) {
        int parent = dirtyIndexes[position] >>> 1;
        if (parentCount == 0 || dirtyIndexes[parentCount - 1] != parent) {
          dirtyIndexes[parentCount++] = parent;
          rehashParent(level, parent);
        }
      }
      dirtyCount = parentCount;
    }
    dirtyIndexes = NO_INDEXES;
    dirtyCount = 0;
    root = getNode(depth, 0);
    return root;
  }

  /** Returns the siblings from the leaf to the root. No leaf may be dirty. */
  List<Hash> listSiblings(int leafIndex) {
    List<Hash> siblings = new ArrayList<>(levels.size() + 1);
    for (int level = 0; level < levels.size(); level++) {
      siblings.add(getNode(level, (leafIndex >>> level) ^ 1));
    }
    return siblings;
  }

  private void rehashParent(int childLevel, int parent) {
    PagedArray parents = levels.get(childLevel);
    if (parent == parents.getRowCount()) {
      parents.appendRow();
    }
    if (childLevel > 0 && 2 * parent + 1 < levels.get(childLevel - 1).getRowCount()) {
      // Two siblings share a page, which holds an even number of rows.
      PagedArray children = levels.get(childLevel - 1);
      byte[] page = children.getPage(2 * parent);
      int offset = children.getOffset(2 * parent);
      Hashing.combineHashes(
          page,
          offset,
          page,
          offset + Hash.LENGTH,
          parents.getPage(parent),
          parents.getOffset(parent));
      return;
    }
    Hashing.combineHashes(
        getNode(childLevel, 2 * parent).getArray(),
        0,
        getNode(childLevel, 2 * parent + 1).getArray(),
        0,
        parents.getPage(parent),
        parents.getOffset(parent));
  }

  private Hash getNode(int level, int index) {
    if (level == 0) {
      return index < leafCount ? leafFunction.apply(index) : Hash.ZERO;
    }
    PagedArray nodes = levels.get(level - 1);
    return index < nodes.getRowCount()
        ? Hash.wrapArray(nodes.getBytes(index, 0, Hash.LENGTH))
        : Hash.ZERO;
  }
}
