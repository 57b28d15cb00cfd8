package org.tarnwell.protocol.wallet;

import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * The state of a grant or hold. It changes only with a payment, so read it at a header's time.
 *
 * @param id that of the request that created it
 * @param feeLimit the sum of the fees in one period, whatever the ledger's fee becomes
 * @param periodIndex the period, from 0, to which spentAmount and spentFees belong
 * @param reservedFees what a hold reserves for the fees of its captures
 */
@Domain(170)
public record Grant(
    PublicKey wallet,
    UUID id,
    GrantTerms terms,
    long createdMillis,
    long feeLimit,
    long periodIndex,
    long spentAmount,
    long spentFees,
    long reservedFees) {
  /** Returns the Unix time from which the grant is void, or Long.MAX_VALUE. */
  public long getExpiryMillis() {
    return terms.lifetimeSeconds() == 0
        ? Long.MAX_VALUE
        : createdMillis + 1000 * terms.lifetimeSeconds();
  }

  public boolean isOpenAt(long timeMillis) {
    return timeMillis < getExpiryMillis();
  }

  /** Returns the Unix time at which periodIndex ends, or Long.MAX_VALUE. */
  public long getPeriodEndMillis() {
    return terms.periodSeconds() == 0
        ? Long.MAX_VALUE
        : createdMillis + 1000 * terms.periodSeconds() * (periodIndex + 1);
  }

  /** Returns this grant in the period that contains timeMillis. */
  public Grant advancePeriod(long timeMillis) {
    if (timeMillis < getPeriodEndMillis()) {
      return this;
    }
    long index = (timeMillis - createdMillis) / (1000 * terms.periodSeconds());
    return new Grant(wallet, id, terms, createdMillis, feeLimit, index, 0, 0, reservedFees);
  }

  /** Returns what is left of the limit in periodIndex. Only a repair can spend more than it. */
  public long getRemainingAmount() {
    return Math.max(0, terms.limit() - spentAmount);
  }

  /** Returns the part of the wallet's balance that only this grant's key can spend. */
  public long getHeldAmount(long timeMillis) {
    return terms.isHold() && isOpenAt(timeMillis) ? getRemainingAmount() + reservedFees : 0;
  }

  public long computeScope() {
    return GrantIds.computeScope(wallet, terms.key(), id);
  }
}
