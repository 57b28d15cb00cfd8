package org.tarnwell.replication.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;

/**
 * The effects that the signing rules call for. The caller writes state in the current event, and
 * lets no signature leave the node before that and the log are synced.
 *
 * @param state null if it is unchanged
 * @param needsChecks whether a vote or a report waits for the log's unchecked signatures
 */
public record Ready(
    @Nullable EpochState state,
    List<Update> proposals,
    List<SignedAttestation> attestations,
    @Nullable SignedReport report,
    boolean needsChecks) {
  public boolean hasSignatures() {
    return !proposals.isEmpty() || !attestations.isEmpty() || report != null;
  }
}
