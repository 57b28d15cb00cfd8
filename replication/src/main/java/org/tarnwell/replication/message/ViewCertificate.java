package org.tarnwell.replication.message;

import java.util.List;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Verifier;

/**
 * The justification of a view.
 *
 * @param suspicions a majority of the members', in ascending order of signer; none for view 0
 */
public record ViewCertificate(int epoch, int view, List<Suspicion.Signed> suspicions) {
  public static ViewCertificate createInitial(int epoch) {
    return new ViewCertificate(epoch, 0, List.of());
  }

  /** Returns the participant that leads view. View 0 is the operator's. */
  public static int getLeader(List<Integer> participants, int view) {
    return participants.get(view % participants.size());
  }

  public boolean isValid(EpochRecord record, Verifier verifier) {
    if (epoch != record.epoch()
        || view < 0
        || suspicions.size() != (view == 0 ? 0 : record.getThresholds().majority())) {
      return false;
    }
    int previousSigner = -1;
    for (Suspicion.Signed signed : suspicions) {
      Seat seat = record.findSeat(signed.signer());
      if (seat == null
          || signed.signer() <= previousSigner
          || signed.targetView() < view
          || !verifier.verifySignature(
              seat.key(),
              new Suspicion(record.ledger(), epoch, signed.targetView()),
              signed.signature())) {
        return false;
      }
      previousSigner = signed.signer();
    }
    return true;
  }
}
