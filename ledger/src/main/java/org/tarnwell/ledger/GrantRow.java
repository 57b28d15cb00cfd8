package org.tarnwell.ledger;

import java.util.List;
import java.util.stream.Stream;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.encoding.Since;
import org.tarnwell.protocol.wallet.Grant;

/**
 * A grant, and what only the ledger needs to know of it.
 *
 * @param feeReserve what a hold reserved for fees at its creation
 * @param predatesRecovery whether the recovery key has replaced the signing key since the creation
 * @param firstDebits for each other ledger that the grant has paid in its current period
 */
@Domain(174)
record GrantRow(
    Grant grant, long feeReserve, boolean predatesRecovery, List<FirstDebit> firstDebits) {
  /**
   * The grant's debits to peer from this channel sequence on belong to its current period.
   *
   * @param lastSequence that of a hold's newest capture; 0 for other grants
   */
  record FirstDebit(int peer, long sequence, @Since(5) long lastSequence) {}

  /** Returns whether this is a hold that only a refund can make usable again. */
  boolean isFullyCaptured() {
    return grant.terms().isHold() && grant.getRemainingAmount() == 0;
  }

  boolean isLastCapture(long channelSequence) {
    return firstDebits.stream().anyMatch(first -> first.lastSequence() == channelSequence);
  }

  /** channelSequence is 0 for a local payment, which cannot be refunded. */
  GrantRow addDebit(long amount, long fee, int peer, long channelSequence, LedgerState state) {
    Grant current = grant.advancePeriod(state.timeMillis);
    List<FirstDebit> debits =
        current.periodIndex() == grant.periodIndex() ? firstDebits : List.of();
    if (channelSequence != 0 && debits.stream().noneMatch(first -> first.peer() == peer)) {
      debits =
          Stream.concat(debits.stream(), Stream.of(new FirstDebit(peer, channelSequence, 0)))
              .toList();
    }
    if (state.hasFormatFiveRules() && grant.terms().isHold()) {
      debits =
          debits.stream()
              .map(first -> new FirstDebit(first.peer(), first.sequence(), channelSequence))
              .toList();
    }
    long reservedFees =
        !state.hasFormatFiveRules() && amount >= current.getRemainingAmount()
            ? 0
            : Math.max(0, current.reservedFees() - fee);
    return new GrantRow(
        addSpending(current, amount, fee, reservedFees), feeReserve, predatesRecovery, debits);
  }

  /** The refund of an earlier period's debit must not raise what the current period can spend. */
  GrantRow addRefund(long amount, long fee, int peer, long channelSequence) {
    if (firstDebits.stream()
        .noneMatch(first -> first.peer() == peer && first.sequence() <= channelSequence)) {
      return this;
    }
    // A fee that the available balance has paid returns there.
    long reservedFees =
        Math.min(grant.reservedFees() + fee, Math.max(0, feeReserve - (grant.spentFees() - fee)));
    return new GrantRow(
        addSpending(grant, -amount, -fee, reservedFees), feeReserve, predatesRecovery, firstDebits);
  }

  private static Grant addSpending(Grant grant, long amount, long fee, long reservedFees) {
    return new Grant(
        grant.wallet(),
        grant.id(),
        grant.terms(),
        grant.createdMillis(),
        grant.feeLimit(),
        grant.periodIndex(),
        Math.max(0, grant.spentAmount() + Math.min(amount, Long.MAX_VALUE - grant.spentAmount())),
        grant.spentFees() + fee,
        reservedFees);
  }
}
