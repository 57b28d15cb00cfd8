package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.update.UpdateId;

/**
 * A proposed epoch, as the members of previousEpoch and its own operator sign it.
 *
 * @param members in ascending order of operator id
 * @param base the base of a takeover; null for a rotation
 */
@Domain(15)
public record Configuration(
    int ledger,
    int previousEpoch,
    int epoch,
    int operator,
    List<SignedAcceptance> members,
    @Nullable UpdateId base) {}
