package org.tarnwell.protocol.crypto;

import java.util.List;

/**
 * Proves that a leaf is at {@code index}. Siblings run from the leaf to the root; bit i of {@code
 * index} is set if sibling i is on the left.
 */
public record MerklePath(int index, List<Hash> siblings) {
  public static final int MAX_SIBLINGS = 31;

  public MerklePath {
    if (siblings.size() > MAX_SIBLINGS) {
      throw new IllegalArgumentException(
          "siblingCount=" + siblings.size() + " exceeds " + MAX_SIBLINGS);
    }
    if (index < 0 || index >>> siblings.size() != 0) {
      throw new IllegalArgumentException(
          "index=" + index + " is out of range for siblingCount=" + siblings.size());
    }
    siblings = List.copyOf(siblings);
  }

  /**
   * The caller must compute {@code leaf} with {@link Hashing#hashRecord}; otherwise an inner node
   * passes as a leaf.
   */
  public Hash computeRoot(Hash leaf) {
    Hash node = leaf;
    for (int level = 0; level < siblings.size(); level++) {
      Hash sibling = siblings.get(level);
      node =
          ((index >>> level) & 1) == 0
              ? Hashing.combineHashes(node, sibling)
              : Hashing.combineHashes(sibling, node);
    }
    return node;
  }
}
