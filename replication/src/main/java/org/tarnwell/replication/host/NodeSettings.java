package org.tarnwell.replication.host;

import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;

/**
 * The fixed inputs of a node.
 *
 * @param incarnation a random value that differs at every start
 * @param restored whether the data directory came from a backup, which implies amnesia
 */
public record NodeSettings(
    NetworkDescriptor network,
    Signer signer,
    Verifier verifier,
    long incarnation,
    boolean restored,
    CommitTuning tuning) {
  public NodeSettings(
      NetworkDescriptor network,
      Signer signer,
      Verifier verifier,
      long incarnation,
      boolean restored) {
    this(network, signer, verifier, incarnation, restored, CommitTuning.DEFAULTS);
  }

  public NodeSettings withTuning(CommitTuning next) {
    return new NodeSettings(network, signer, verifier, incarnation, restored, next);
  }
}
