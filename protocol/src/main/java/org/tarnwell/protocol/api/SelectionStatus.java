package org.tarnwell.protocol.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.update.Header;

/**
 * How far a member has come in the selection of a declared base.
 *
 * @param selection null until it has validated every offer
 * @param provenHeight that of the base's last ancestor that the member knows to be committed
 * @param headers those from provenHeight to the base, if that is below the current epoch's start
 * @param withdrawals those above provenHeight in headers
 * @param rejectedLinks the offered updates that are invalid, or conflict with a peer ledger's
 *     messages
 * @param awaitedNodes those whose answers or updates it awaits
 * @param hasFork whether it awaits the administrator's choice between valid updates
 */
public record SelectionStatus(
    @Nullable SignedSelection selection,
    long provenHeight,
    List<Header> headers,
    List<UnprovenWithdrawal> withdrawals,
    List<UpdateLink> rejectedLinks,
    List<Integer> awaitedNodes,
    boolean hasFork) {}
