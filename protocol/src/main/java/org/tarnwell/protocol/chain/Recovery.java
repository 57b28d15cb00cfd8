package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The state of a freeze that its members cannot end, and whose base the ledger's next quorum
 * selects.
 *
 * @param floor the highest lock or certificate on the chain, or the epoch's start
 * @param ignoredNodes those whose answers the selection does not await, in ascending order
 * @param preferredUpdates the administrator's order among conflicting updates, by header hash
 * @param otherHolders the nodes that store updates of the ledger, but are outside the recent epochs
 *     or were declared lost earlier
 */
public record Recovery(
    long startedAt,
    UpdateId floor,
    List<Integer> ignoredNodes,
    List<Hash> preferredUpdates,
    List<Integer> otherHolders) {}
