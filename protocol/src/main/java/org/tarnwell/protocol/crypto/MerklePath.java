package org.tarnwell.protocol.crypto;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a leaf is at {@code index}. Siblings run from the leaf to the root; bit i of {@code
 * index} is set if sibling i is on the left.
 */
public record MerklePath(int index, List<Hash> siblings) {
  public static final int MAX_SIBLINGS = 31;

  /**
   * Per level, the last node that this thread computed. The answers of one update arrive together,
   * and their paths share all but the lowest nodes.
   */
  private static final ThreadLocal<@Nullable InnerNode[]> LAST_NODES =
      ThreadLocal.withInitial(() -> new InnerNode[MAX_SIBLINGS]);

  private record InnerNode(Hash left, Hash right, Hash hash) {}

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
    @Nullable InnerNode[] lastNodes = LAST_NODES.get();
    Hash node = leaf;
    for (int level = 0; level < siblings.size(); level++) {
      boolean isLeftChild = ((index >>> level) & 1) == 0;
      Hash left = isLeftChild ? node : siblings.get(level);
      Hash right = isLeftChild ? siblings.get(level) : node;
      InnerNode parent = lastNodes[level];
      if (parent == null || !parent.left.equals(left) || !parent.right.equals(right)) {
        parent = new InnerNode(left, right, Hashing.combineHashes(left, right));
        lastNodes[level] = parent;
      }
      node = parent.hash;
    }
    return node;
  }
}
