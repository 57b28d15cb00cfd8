package org.tarnwell.replication.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;

/**
 * What a node must remember about an epoch across restarts.
 *
 * @param proof its highest verified lock or certificate
 * @param freeze non-null once it has stopped voting for good
 * @param signedHeight how far it may have prevoted before it dropped an invalid update; else 0
 */
public record EpochState(
    boolean amnesia,
    boolean resigning,
    @Nullable QuorumProof proof,
    @Nullable Freeze freeze,
    @Nullable SignedReport report,
    long signedHeight) {
  /** What the member had observed when it froze. */
  public record Freeze(
      Verdict verdict, @Nullable UpdateId invalidUpdate, List<Integer> notVoting) {}

  EpochState withAmnesia() {
    return new EpochState(true, resigning, proof, freeze, report, signedHeight);
  }

  EpochState withResigning() {
    return new EpochState(amnesia, true, proof, freeze, report, signedHeight);
  }

  EpochState withProof(QuorumProof next) {
    return new EpochState(amnesia, resigning, next, freeze, report, signedHeight);
  }

  EpochState withFreeze(Freeze next) {
    return new EpochState(amnesia, resigning, proof, next, report, signedHeight);
  }

  EpochState withSignedHeight(long next) {
    return new EpochState(amnesia, resigning, proof, freeze, report, next);
  }

  EpochState withReport(SignedReport next) {
    return new EpochState(amnesia, resigning, proof, freeze, next, signedHeight);
  }
}
