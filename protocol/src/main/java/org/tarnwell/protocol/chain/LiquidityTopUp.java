package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/**
 * The instruction of an operator's node to add liquidity from the operator's account.
 *
 * @param amount the most to add; less if the account holds less
 * @param chainHeight the newest block that the node has seen, which prevents a replay
 */
@Domain(85)
public record LiquidityTopUp(int ledger, int epoch, long amount, long chainHeight) {}
