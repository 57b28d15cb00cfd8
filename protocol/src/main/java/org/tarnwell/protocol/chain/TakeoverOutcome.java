package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The decisions of a closed report window.
 *
 * @param ranking operator ids; rank r may claim in block closedAt + r and later
 * @param retainedMembers the members in good standing, which keep their seats
 */
public record TakeoverOutcome(
    long closedAt,
    UpdateId base,
    Verdict verdict,
    Hash seed,
    List<Integer> ranking,
    List<Integer> retainedMembers) {}
