package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;

/** Validates transactions against the current state, and runs the steps at the end of a block. */
final class TransactionExecutor {
  private final ChainState state;
  private final Stakes stakes;
  private final Convictions convictions;
  private final Epochs epochs;
  private final Certificates certificates;
  private final Takeovers takeovers;
  private final Clearing clearing;
  private final Formation formation;
  private final Orders orders;

  TransactionExecutor(ChainState state, Signer chainSigner, Verifier verifier) {
    SignatureCache signatures = new SignatureCache(verifier);
    this.state = state;
    stakes = new Stakes(state, signatures);
    convictions = new Convictions(state, signatures, stakes);
    epochs = new Epochs(state, signatures, stakes, chainSigner);
    certificates = new Certificates(state, signatures, epochs);
    takeovers = new Takeovers(state, signatures, stakes, epochs, convictions, chainSigner);
    clearing = new Clearing(state, certificates, stakes);
    formation = new Formation(state, signatures, stakes, chainSigner);
    orders = new Orders(state, signatures, formation);
  }

  /**
   * Returns what transaction would do, or null if it would do nothing. Changes no state.
   *
   * @throws RefusedException if it is invalid
   */
  @Nullable Effect prepareEffect(Transaction transaction) {
    return switch (transaction) {
      case Transaction.Order order -> orders.prepareOrder(order);
      case Transaction.Anchor anchor -> clearing.prepareAnchor(anchor);
      case Transaction.Withdrawal withdrawal -> clearing.prepareWithdrawal(withdrawal);
      case Transaction.Equivocation evidence -> convictions.prepareEquivocation(evidence);
      case Transaction.InvalidUpdate evidence -> convictions.prepareInvalidUpdate(evidence);
      case Transaction.Freeze freeze -> takeovers.prepareFreeze(freeze.reports());
      case Transaction.AddCertificate certificate ->
          certificates.prepareAddCertificate(certificate);
      case Transaction.Claim claim -> takeovers.prepareClaim(claim);
      case Transaction.Rotation rotation -> epochs.prepareRotation(rotation);
      case Transaction.AcceptSeat acceptance -> formation.prepareAcceptSeat(acceptance);
      case Transaction.Redeem redeem -> stakes.prepareRedeem(redeem);
      case Transaction.SubmitOrder order -> orders.prepareOrder(order);
      default ->
          throw new RefusedException(
              "unsupported transaction=" + transaction.getClass().getSimpleName());
    };
  }

  Block finishBlock(
      long timestampMs,
      List<Transaction> transactions,
      List<Integer> deferredLedgers,
      @Nullable NetworkParameters newParameters) {
    clearing.payDraws();
    for (LedgerState ledger : state.ledgers) {
      if (ledger.hasDeadline()) {
        boolean isDeferred = deferredLedgers.contains(ledger.id);
        if (!isDeferred) {
          takeovers.closeExpiredWindow(ledger);
          formation.redrawExpiredSeats(ledger);
        }
        stakes.settleHeldStakes(ledger, isDeferred);
      }
      takeovers.extendExhaustedRanking(ledger);
    }
    return state.sealBlock(timestampMs, transactions, deferredLedgers, newParameters);
  }
}
