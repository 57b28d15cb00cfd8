package org.tarnwell.settlement;

import java.util.List;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.update.UpdateId;

/**
 * An initial ledger, active in epoch 1. Its stake, allocated and liquidity are minted at genesis.
 *
 * @param members in ascending order of operator id, with their commitments for epoch 1
 * @param start the last genesis update, or the origin
 * @param allocated the sum of the opening balances
 */
public record GenesisLedger(
    int operator,
    List<Seat> members,
    long fee,
    long minimumHeadroom,
    UpdateId start,
    long allocated,
    long liquidity) {}
