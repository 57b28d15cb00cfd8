package org.tarnwell.replication.chain;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.replication.host.NodeSettings;

/**
 * Tracks blocks that the chain's key signed on another branch. A header names no block hash, so an
 * update that is invalid on this node's branch may be valid there. Nothing is stored.
 */
public final class ForkEvidence {
  /** The ledger of a Blocks message whose one block the recipient compares, and never applies. */
  public static final int COMPARE_ONLY = -2;

  /** How long a conflict counts after it was last shown, and how far ahead a peer may be. */
  public static final int WINDOW_BLOCKS = 10;

  private record Claim(long height, Hash hash, Signature signature) {}

  private final ChainView chain;
  private final NodeSettings settings;

  /** By height and peer, the unverified blocks above this node's tip. */
  private final Map<Long, Map<Integer, Claim>> pendingClaims = new HashMap<>();

  /** Each peer's claims since the last block, which bound the reads and checks that it causes. */
  private final Map<Integer, Set<Claim>> recentClaims = new HashMap<>();

  private long peerForkHeight;
  private long peerExpiryHeight = -1;
  private long discardedTipHeight = -1;

  ForkEvidence(ChainView chain, NodeSettings settings) {
    this.chain = chain;
    this.settings = settings;
  }

  /** Compares a block of peer with this node's at that height, once this node has one. */
  public void compareBlock(int peer, SignedBlock signed) {
    long height = signed.block().height();
    Claim claim = createClaim(signed);
    Set<Claim> claims = recentClaims.computeIfAbsent(peer, _ -> new HashSet<>());
    if (claims.size() > WINDOW_BLOCKS || !claims.add(claim)) {
      return;
    }
    if (height <= chain.getHeight()) {
      checkClaim(claim);
    } else if (height <= chain.getHeight() + WINDOW_BLOCKS) {
      pendingClaims.computeIfAbsent(height, _ -> new HashMap<>()).put(peer, claim);
    }
  }

  /** Returns null unless the block at height is kept. */
  @Nullable Hash findBlockHash(long height) {
    List<SignedBlock> blocks = chain.listBlocks(height);
    return blocks.isEmpty() || blocks.getFirst().block().height() != height
        ? null
        : Hashing.hashRecord(blocks.getFirst().block());
  }

  public void onBlockApplied() {
    recentClaims.clear();
    Map<Integer, Claim> claims = pendingClaims.remove(chain.getHeight());
    if (claims != null) {
      claims.values().forEach(this::checkClaim);
    }
  }

  private void checkClaim(Claim claim) {
    if (isConflicting(claim)) {
      peerForkHeight = claim.height();
      peerExpiryHeight = chain.getHeight() + WINDOW_BLOCKS;
    }
  }

  /**
   * Returns whether the chain's key signed the block, and this node keeps another at its height.
   */
  boolean isConflicting(@Nullable SignedBlock signed) {
    return signed != null && isConflicting(createClaim(signed));
  }

  private static Claim createClaim(SignedBlock signed) {
    return new Claim(
        signed.block().height(), Hashing.hashRecord(signed.block()), signed.signature());
  }

  private boolean isConflicting(Claim claim) {
    Hash ownHash = findBlockHash(claim.height());
    SignatureCheck check =
        new SignatureCheck(settings.network().chainKey(), claim.hash(), claim.signature());
    return ownHash != null
        && !ownHash.equals(claim.hash())
        && settings.verifier().verifySignature(check);
  }

  void recordDiscardedTip(long height) {
    discardedTipHeight = Math.max(discardedTipHeight, height);
  }

  /** Returns the height of a conflicting block that a peer has recently shown, or 0. */
  public long getPeerForkHeight() {
    return chain.getHeight() <= peerExpiryHeight ? peerForkHeight : 0;
  }

  /** Returns whether an update of chainHeight may have been built on another branch. */
  public boolean mayBeForked(long chainHeight) {
    return chain.getForkHeight() > 0
        || Math.max(0, chainHeight) <= Math.max(peerExpiryHeight, discardedTipHeight);
  }
}
