package org.tarnwell.protocol.chain;

import java.util.List;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.UpdateId;

/**
 * The statement of the chain's administrator that no node holds a ledger's updates after base.
 *
 * @param lostBase the start of the ledger's current epoch
 * @param withdrawals the paid WITHDRAWAL entries after base that no earlier declaration lists
 * @param withdrawn the vault's counter when they were listed, so that no later payout is omitted
 * @param chainHeight the height at which it was signed
 */
@Domain(150)
public record BaseDeclaration(
    UpdateId lostBase, UpdateId base, List<Result> withdrawals, long withdrawn, long chainHeight) {}
