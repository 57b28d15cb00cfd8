package org.tarnwell.replication.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.ViewCertificate;

/**
 * What a node must remember about an epoch across restarts. In a running node, only {@link
 * SigningRules} changes it.
 *
 * @param hasLostState whether the node may have signed more in this epoch than its disk shows
 * @param proof its highest verified lock or certificate
 * @param freeze non-null once it has stopped voting for good
 * @param maxSignedHeight how far it may have signed updates that it has since dropped; else 0
 * @param view null in view 0
 * @param echoes null in a row that an earlier format stored
 */
public record EpochState(
    boolean hasLostState,
    boolean isResigning,
    @Nullable QuorumProof proof,
    @Nullable Freeze freeze,
    @Nullable SignedReport report,
    long maxSignedHeight,
    @Since(2) @Nullable ViewCertificate view,
    @Since(4) @Nullable Echoes echoes) {
  public static final EpochState INITIAL =
      new EpochState(false, false, null, null, null, 0, null, null);

  /** What the member had observed when it froze. See {@link Report#notVoting}. */
  public record Freeze(
      Verdict verdict, @Nullable UpdateId invalidUpdate, List<Integer> notVoting) {}

  /**
   * How far a member has used echoes.
   *
   * @param prevotedHeight the log's updates through this height had all their echoes
   * @param maxHeight it has echoed nothing above this height
   */
  public record Echoes(long prevotedHeight, long maxHeight) {}

  /**
   * Returns the state after a tool has dropped the log's updates above commonHeight, through
   * headHeight, for a committed branch. Without its certificate, no report could explain that.
   */
  public EpochState withReplacedBranch(
      long commonHeight, long headHeight, QuorumProof.@Nullable Certificate certificate) {
    EpochState next = withMaxSignedHeight(Math.max(maxSignedHeight, headHeight));
    if (echoes != null) {
      next =
          next.withEchoes(
              new Echoes(Math.min(echoes.prevotedHeight(), commonHeight), echoes.maxHeight()));
    }
    if (certificate == null) {
      return next.withLostState();
    }
    return proof != null && proof.header().height() > certificate.header().height()
        ? next
        : next.withProof(certificate);
  }

  EpochState withEchoes(Echoes next) {
    return new EpochState(
        hasLostState, isResigning, proof, freeze, report, maxSignedHeight, view, next);
  }

  EpochState withLostState() {
    return new EpochState(true, isResigning, proof, freeze, report, maxSignedHeight, view, echoes);
  }

  EpochState withResigning() {
    return new EpochState(hasLostState, true, proof, freeze, report, maxSignedHeight, view, echoes);
  }

  EpochState withProof(QuorumProof next) {
    return new EpochState(
        hasLostState, isResigning, next, freeze, report, maxSignedHeight, view, echoes);
  }

  EpochState withFreeze(Freeze next) {
    return new EpochState(
        hasLostState, isResigning, proof, next, report, maxSignedHeight, view, echoes);
  }

  EpochState withReport(SignedReport next) {
    return new EpochState(
        hasLostState, isResigning, proof, freeze, next, maxSignedHeight, view, echoes);
  }

  EpochState withMaxSignedHeight(long next) {
    return new EpochState(hasLostState, isResigning, proof, freeze, report, next, view, echoes);
  }

  EpochState withView(ViewCertificate next) {
    return new EpochState(
        hasLostState, isResigning, proof, freeze, report, maxSignedHeight, next, echoes);
  }
}
