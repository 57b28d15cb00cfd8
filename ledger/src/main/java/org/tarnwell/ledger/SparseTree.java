package org.tarnwell.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;

/** A Merkle tree of fixed depth that stores only the nodes above nonzero leaves. */
final class SparseTree {
  private final int depth;

  /** Per level from the leaves, the root of a subtree whose leaves are all zero. */
  private final List<Hash> emptyRoots = new ArrayList<>(List.of(Hash.ZERO));

  /** The root has number 1, and the children of n have 2n and 2n + 1. */
  private final Map<Integer, Hash> nodes = new HashMap<>();

  /** The highest number comes first, which puts each node before its parent. */
  private final NavigableSet<Integer> dirtyNumbers = new TreeSet<>(Comparator.reverseOrder());

  SparseTree(int depth) {
    this.depth = depth;
    for (int level = 0; level < depth; level++) {
      emptyRoots.add(Hashing.combineHashes(emptyRoots.getLast(), emptyRoots.getLast()));
    }
  }

  void setLeaf(int leafIndex, Hash leaf) {
    setNode((1 << depth) + Objects.checkIndex(leafIndex, 1 << depth), leaf);
  }

  Hash computeRoot() {
    while (!dirtyNumbers.isEmpty()) {
      int number = dirtyNumbers.removeFirst();
      setNode(number, Hashing.combineHashes(getNode(2 * number), getNode(2 * number + 1)));
    }
    return getNode(1);
  }

  /** Returns the siblings from the leaf to the root, as of {@link #computeRoot}. */
  List<Hash> listSiblings(int leafIndex) {
    List<Hash> siblings = new ArrayList<>();
    for (int number = (1 << depth) + leafIndex; number > 1; number /= 2) {
      siblings.add(getNode(number ^ 1));
    }
    return siblings;
  }

  private void setNode(int number, Hash node) {
    if (node.equals(getEmptyRoot(number))) {
      nodes.remove(number);
    } else {
      nodes.put(number, node);
    }
    if (number > 1) {
      dirtyNumbers.add(number / 2);
    }
  }

  private Hash getNode(int number) {
    return nodes.getOrDefault(number, getEmptyRoot(number));
  }

  private Hash getEmptyRoot(int number) {
    return emptyRoots.get(depth + 1 - (Integer.SIZE - Integer.numberOfLeadingZeros(number)));
  }
}
