package org.tarnwell.protocol.crypto;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An immutable binary hash tree. At every level, a missing right sibling is {@link Hash#ZERO}. */
public final class MerkleTree {
  /** The leaves first and the root last. */
  private final List<Hash[]> levels = new ArrayList<>();

  public MerkleTree(List<Hash> leaves) {
    Hash[] level = leaves.toArray(new Hash[0]);
    levels.add(level);
    while (level.length > 1) {
      Hash[] parents = new Hash[(level.length + 1) / 2];
      for (int index = 0; index < parents.length; index++) {
        parents[index] = Hashing.combineHashes(level[2 * index], getNode(level, 2 * index + 1));
      }
      levels.add(parents);
      level = parents;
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
