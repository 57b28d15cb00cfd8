package org.tarnwell.replication.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The effects that the signing rules call for. The caller writes state in the current event, and
 * lets no signature leave the node before that and the log are synced.
 *
 * @param state null if it is unchanged
 * @param echo a new echo, which leaves at once
 * @param lockedHeight the height of a lock to acknowledge after the sync, or 0
 * @param needsSync whether the caller must sync, and then call {@link SigningRules#onSynced}
 * @param needsChecks whether a vote or a report waits for the log's unchecked signatures
 */
public record Ready(
    @Nullable EpochState state,
    List<Update> proposals,
    List<SignedAttestation> attestations,
    @Nullable SignedReport report,
    @Nullable UpdateId echo,
    long lockedHeight,
    boolean needsSync,
    boolean needsChecks) {}
