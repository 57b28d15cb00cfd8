package org.tarnwell.settlement;

import java.util.List;
import org.tarnwell.protocol.chain.StakeRecord;

/**
 * Stake that no longer backs a ledger and is not yet paid out.
 *
 * @param beneficiaries the members that get a share of it if it is forfeited
 */
record HeldStake(
    int epoch,
    int operator,
    long amount,
    StakeRecord.Status status,
    long deadline,
    List<Integer> beneficiaries) {
  HeldStake withStatus(StakeRecord.Status next) {
    return new HeldStake(epoch, operator, amount, next, deadline, beneficiaries);
  }

  HeldStake withBeneficiaries(List<Integer> members) {
    return new HeldStake(epoch, operator, amount, status, deadline, members);
  }
}
