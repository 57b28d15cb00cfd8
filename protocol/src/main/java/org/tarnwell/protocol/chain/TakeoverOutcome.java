package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The decisions of a closed report window.
 *
 * @param seed zero since format 2
 * @param ranking the candidates to succeed the operator; empty unless the ledger is vacated
 * @param retainedMembers the members that keep their seats
 */
public record TakeoverOutcome(
    long closedAt,
    UpdateId base,
    Verdict verdict,
    Hash seed,
    List<Integer> ranking,
    List<Integer> retainedMembers) {}
