package org.tarnwell.replication.message;

import java.util.List;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;

/** A lock without its header, which a witness must not see. */
public record LockId(UpdateId update, List<NodeSignature> signatures) {
  public static LockId createId(QuorumProof.Lock lock) {
    return new LockId(lock.header().computeId(), lock.signatures());
  }

  /** Returns whether a vote threshold of the members of epoch has voted for update in it. */
  public boolean isValid(EpochRecord epoch, Verifier verifier) {
    if (update.ledger() != epoch.ledger()
        || update.epoch() != epoch.epoch()
        || signatures.size() != epoch.getThresholds().voteThreshold()) {
      return false;
    }
    List<SignatureCheck> checks =
        QuorumChecks.listMemberChecks(
            Hashing.hashRecord(new Attestation(Attestation.Kind.VOTE, update)), signatures, epoch);
    return checks != null && checks.stream().allMatch(verifier::verifySignature);
  }
}
