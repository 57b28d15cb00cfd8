package org.tarnwell.protocol.update;

import java.util.List;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.wallet.Grant;

/**
 * Where grants are under the state root of format 4 (docs/ledger.md). A sparse tree has two leaves
 * per wallet index, and the first is the Merkle root of the wallet's grants.
 */
public final class GrantTree {
  public static final int DEPTH = 27;

  /** The tree's root is the right child of the left child of the state root's right child. */
  public static final int PATH_LENGTH = DEPTH + 3;

  private static final int ROOT_INDEX = 0b101;

  private GrantTree() {}

  /** Returns the index of the path from a wallet's grants to the state root. */
  public static int computePathIndex(int walletIndex) {
    return (ROOT_INDEX << DEPTH) | (2 * walletIndex);
  }

  public static MerkleTree createWalletTree(List<Grant> grants) {
    return new MerkleTree(grants.stream().map(Hashing::hashRecord).toList());
  }
}
