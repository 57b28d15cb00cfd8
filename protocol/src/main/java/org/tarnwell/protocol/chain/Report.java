package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;

/**
 * A frozen member's account of its epoch.
 *
 * @param proof its highest lock or certificate of the epoch; null stands for the epoch's start
 * @param hashes the header hashes after proof, up to its head
 * @param handover its head's header, if that is a handover
 * @param invalidUpdate the proposal that it found invalid, with verdict FRAUD
 * @param notVoting the members that had not acknowledged a lock whose write to the witnesses was
 *     overdue; the chain of formats 2 and 3 ignores it
 * @param recovered whether it lost its disk in this epoch
 */
@Domain(12)
public record Report(
    int ledger,
    int epoch,
    int member,
    @Nullable QuorumProof proof,
    List<Hash> hashes,
    @Nullable Header handover,
    Verdict verdict,
    @Nullable UpdateId invalidUpdate,
    List<Integer> notVoting,
    boolean recovered,
    @Nullable Hash secret) {}
