package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;

/**
 * The statement of the chain's administrator that ledger's void updates reached voidHead.
 *
 * @param chainHeight the height at which it was signed
 */
@Domain(151)
public record RepairApproval(int ledger, VoidHead voidHead, long chainHeight) {}
