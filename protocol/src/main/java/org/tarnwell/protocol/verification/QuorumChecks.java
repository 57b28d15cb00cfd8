package org.tarnwell.protocol.verification;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Thresholds;
import org.tarnwell.protocol.update.UpdateId;

/** The one rule for whether a lock, certificate or header proof is valid for an epoch. */
public final class QuorumChecks {
  private QuorumChecks() {}

  /**
   * Returns the signature checks that decide proof, or null if it fails without them: a wrong
   * epoch, a height outside the epoch, or not exactly the required members' signatures.
   */
  public static @Nullable List<SignatureCheck> listChecks(QuorumProof proof, EpochRecord epoch) {
    Header header = proof.header();
    UpdateId end = epoch.end();
    if (epoch.state() == EpochRecord.State.CANCELLED
        || (end != null && header.height() >= end.height() && !header.computeId().equals(end))) {
      return null;
    }
    return listChecksIgnoringEnd(proof, epoch);
  }

  /** As {@link #listChecks}, with a result that later blocks cannot change. */
  public static @Nullable List<SignatureCheck> listChecksIgnoringEnd(
      QuorumProof proof, EpochRecord epoch) {
    Header header = proof.header();
    Attestation.Kind kind = getKind(proof, epoch);
    Thresholds thresholds = epoch.getThresholds();
    int requiredCount =
        switch (kind) {
          case VOTE -> thresholds.voteThreshold();
          case COSIGN -> thresholds.majority();
          case PREVOTE, PROPOSE -> thresholds.memberCount();
        };
    if (header.ledger() != epoch.ledger()
        || header.epoch() != epoch.epoch()
        || proof.signatures().size() != requiredCount) {
      return null;
    }

    return listMemberChecks(
        Hashing.hashRecord(new Attestation(kind, header.computeId())), proof.signatures(), epoch);
  }

  /** Returns the kind of attestation that proof's signatures must be on. */
  public static Attestation.Kind getKind(QuorumProof proof, EpochRecord epoch) {
    if (proof instanceof QuorumProof.Lock) {
      return Attestation.Kind.VOTE;
    }
    return proof.signatures().size() == epoch.members().size()
        ? Attestation.Kind.PREVOTE
        : Attestation.Kind.COSIGN;
  }

  /** Returns one check per signature, or null unless the signers are ascending members. */
  public static @Nullable List<SignatureCheck> listMemberChecks(
      Hash digest, List<NodeSignature> signatures, EpochRecord epoch) {
    List<SignatureCheck> checks = new ArrayList<>(signatures.size());
    int previousSigner = -1;
    for (NodeSignature signature : signatures) {
      Seat seat = epoch.findSeat(signature.signer());
      if (seat == null || signature.signer() <= previousSigner) {
        return null;
      }
      previousSigner = signature.signer();
      checks.add(new SignatureCheck(seat.key(), digest, signature.signature()));
    }
    return checks;
  }

  public static boolean isValid(QuorumProof proof, EpochRecord epoch, Verifier verifier) {
    List<SignatureCheck> checks = listChecks(proof, epoch);
    return checks != null && checks.stream().allMatch(verifier::verifySignature);
  }

  /** Returns whether the ancestors form a hash chain that ends at the certified header. */
  public static boolean isLinked(HeaderProof proof) {
    Header child = proof.certificate().header();
    for (Header ancestor : proof.ancestors().reversed()) {
      // Otherwise one ledger's quorum could certify an "ancestor" of any other ledger.
      if (ancestor.ledger() != child.ledger()
          || !child.parent().equals(Hashing.hashRecord(ancestor))) {
        return false;
      }
      child = ancestor;
    }
    return true;
  }

  /** Returns whether the result is under the certified header. Checks no signature. */
  public static boolean isLinked(ResultProof proof) {
    Hash root = proof.path().computeRoot(proof.result().computeHash());
    return root.equals(proof.header().getHeader().resultsRoot()) && isLinked(proof.header());
  }
}
