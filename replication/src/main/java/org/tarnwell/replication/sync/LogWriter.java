package org.tarnwell.replication.sync;

import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.replication.message.SnapshotManifest;

/**
 * The changes to a log that synchronization asks of its replica, which all its other parts follow.
 */
public interface LogWriter {
  /** Verifies and applies a peer's lock or certificate if it is news. */
  void offerProof(QuorumProof proof);

  /** Applies a verified certificate. */
  void addCertificate(Certificate certificate);

  /** Records an update that the state has just executed, in executionMicros. */
  void appendUpdate(Execution execution, SignedAttestation proposal, long executionMicros);

  /** Returns the state to the log's head, after it executed updates that the log lacks. */
  void undoUpdates();

  /** Rebuilds the state from storage. Until that ends, the replica has none and is suspended. */
  void reloadState();

  /**
   * Drops the uncommitted updates if it is safe, given a committed chain that differs at or below
   * conflictHeight.
   */
  void abandonFork(long conflictHeight);

  /** Drops the updates above height, which conflict with a freeze's selection or base. */
  void dropUpdates(long height);

  /** Handles a snapshot from peer that has replaced the state. */
  void onSnapshotInstalled(int peer, SnapshotManifest manifest);
}
