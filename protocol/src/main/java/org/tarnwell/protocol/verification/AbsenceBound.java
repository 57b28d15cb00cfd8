package org.tarnwell.protocol.verification;

import java.util.function.IntPredicate;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.wallet.Request;

/**
 * What a member's {@link Statement.Absence} must cover in order to count.
 *
 * @param isCounterparty matches the ledgers whose channels must not await a repair
 */
public record AbsenceBound(long minChainHeight, IntPredicate isCounterparty) {
  /** Shows that no update below minChainHeight has a result. A repair may still add one. */
  public static AbsenceBound createBelow(long minChainHeight) {
    return new AbsenceBound(minChainHeight, _ -> false);
  }

  /** Shows that request has not applied, and that neither a submission nor a repair applies it. */
  public static AbsenceBound createForExpiry(Request request) {
    return new AbsenceBound(
        request.expiry() + 1,
        ledger ->
            request.action().listRecipients().stream()
                .anyMatch(recipient -> recipient.ledger() == ledger));
  }

  /** As {@link #createBelow}, for a credit that the repair of any channel could repeat. */
  public static AbsenceBound createForCredit(long minChainHeight) {
    return new AbsenceBound(minChainHeight, _ -> true);
  }

  boolean isCoveredBy(Statement.Absence absence) {
    return absence.chainHeight() >= minChainHeight
        && absence.heldLedgers().stream().noneMatch(isCounterparty::test);
  }
}
