package org.tarnwell.replication.host;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;

/** What a host may ask a node between events. No query changes the node. */
public interface NodeQueries {
  /** Whether a key may read a wallet. */
  enum ReadAccess {
    GRANTED,
    DENIED,
    /** The node holds no state of the ledger, or knows that its state may be outdated. */
    UNKNOWN
  }

  /** Answers as of the ledger's head. */
  ReadAccess getReadAccess(int ledger, PublicKey wallet, PublicKey key);

  /** Returns whether this node knows a key succession that excludes key from the grant in scope. */
  boolean isGrantKeyRefused(int ledger, PublicKey wallet, long scope, PublicKey key);

  /** Returns whether the network names key as an auditor. */
  boolean isAuditor(PublicKey key);

  /** Returns whether this node belongs to networkId and signs with nodeKey. */
  boolean hasIdentity(Hash networkId, PublicKey nodeKey);

  /** Returns the newest block's height, also counting replaced stores until the chain answers. */
  long getHeldHeight();

  /** Returns a few kept blocks from fromHeight on; none if that block is no longer kept. */
  List<SignedBlock> listBlocks(long fromHeight);

  /** Returns the height at which the chain itself has served a block of another branch, or 0. */
  long getForkHeight();

  /** Returns the height of another branch's block that a peer has recently relayed, or 0. */
  long getPeerForkHeight();

  /** Returns null if ledger is unknown, or the node has yet to read the chain. */
  @Nullable HeldUpdate findHeldUpdate(int ledger);

  /** Returns the credential of the transfer that the update of header refused, if it is stored. */
  Credential.@Nullable Payment findRefusedPayment(Header header, Result.Refusal refusal);
}
