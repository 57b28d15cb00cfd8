package org.tarnwell.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.tarnwell.protocol.Workers;

/** An immutable binary hash tree. At every level, a missing right sibling is {@link Hash#ZERO}. */
public final class MerkleTree {
  /** Workers share the subtrees whose roots are this far below the root. */
  private static final int SPLIT_DEPTH = 6;

  /** The leaves first and the root last. */
  private final List<Hash[]> levels = new ArrayList<>();

  public MerkleTree(List<Hash> leaves) {
    this(leaves.size(), leaves::get, Workers.INLINE);
  }

  /** Calls computeLeaf once for each index, on any of the workers. */
  public MerkleTree(int leafCount, IntFunction<Hash> computeLeaf, Workers workers) {
    levels.add(new Hash[leafCount]);
    while (levels.getLast().length > 1) {
      levels.add(new Hash[(levels.getLast().length + 1) / 2]);
    }
    int partCount = workers.countParts(leafCount);
    int splitLevel = Math.max(0, levels.size() - 1 - SPLIT_DEPTH);
    int subtreeCount = levels.get(splitLevel).length;
    workers.runTasks(
        partCount,
        part -> {
          int start = (subtreeCount * part / partCount) << splitLevel;
          int end = (subtreeCount * (part + 1) / partCount) << splitLevel;
          Hash[] leaves = levels.getFirst();
          for (int index = start; index < Math.min(end, leafCount); index++) {
            leaves[index] = computeLeaf.apply(index);
          }
          for (int level = 1; level <= splitLevel; level++) {
            hashNodes(level, start >> level, end >> level);
          }
        });
    for (int level = splitLevel + 1; level < levels.size(); level++) {
      hashNodes(level, 0, Integer.MAX_VALUE);
    }
  }

  private void hashNodes(int level, int start, int end) {
    Hash[] children = levels.get(level - 1);
    Hash[] nodes = levels.get(level);
    for (int index = start; index < Math.min(end, nodes.length); index++) {
      nodes[index] = Hashing.combineHashes(children[2 * index], getNode(children, 2 * index + 1));
    }
  }

  /** Returns {@link Hash#ZERO} for no leaves, and the leaf itself for one. */
  public Hash getRoot() {
    return getNode(levels.getLast(), 0);
  }

  public MerklePath getPath(int index) {
    Objects.checkIndex(index, levels.getFirst().length);
    Hash[] siblings = new Hash[levels.size() - 1];
    for (int level = 0; level < siblings.length; level++) {
      siblings[level] = getNode(levels.get(level), (index >>> level) ^ 1);
    }
    return new MerklePath(index, List.of(siblings));
  }

  private static Hash getNode(Hash[] level, int index) {
    return index < level.length ? level[index] : Hash.ZERO;
  }
}
