package org.tarnwell.settlement;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.PayoutApproval;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.QuorumChecks;

/** Pays each WITHDRAWAL entry from its vault, once. Ledgers take turns for block space. */
final class Payouts {
  private final ChainState state;
  private final SignatureCache signatures;
  private final Certificates certificates;
  private final Stakes stakes;

  Payouts(ChainState state, SignatureCache signatures, Certificates certificates, Stakes stakes) {
    this.state = state;
    this.signatures = signatures;
    this.certificates = certificates;
    this.stakes = stakes;
  }

  @Nullable Effect prepareWithdrawal(Transaction.Withdrawal withdrawal) {
    ResultProof proof = withdrawal.proof();
    QuorumProof.Certificate certificate = proof.header().certificate();
    LedgerState ledger = state.requireLedger(certificate.header().ledger());
    Runnable payment = preparePayment(ledger, proof.result());
    if (payment == null) {
      return null;
    }
    if (!QuorumChecks.isLinked(proof)) {
      throw new RefusedException(
          "entryHash=" + proof.result().computeHash() + " is not under the certified header");
    }
    certificates.requireValid(certificate);
    Runnable action =
        () -> {
          certificates.recordCertificate(ledger, certificate);
          payment.run();
        };
    return createEffect(ledger, proof.result(), action);
  }

  @Nullable Effect prepareApproval(Transaction.ApprovePayout payout) {
    EpochRecord epoch = state.requireStartedEpoch(payout.ledger(), payout.epoch());
    LedgerState ledger = state.requireLedger(payout.ledger());
    Runnable payment = preparePayment(ledger, payout.entry());
    if (payment == null) {
      return null;
    }
    if (epoch.epoch() != ledger.currentEpoch || payout.approvals().isEmpty()) {
      throw new RefusedException("expected at least one approval of epoch=" + ledger.currentEpoch);
    }
    PayoutApproval approval =
        new PayoutApproval(ledger.id, epoch.epoch(), payout.entry().computeHash());
    signatures.requireValid(
        QuorumChecks.listMemberChecks(Hashing.hashRecord(approval), payout.approvals(), epoch),
        "approval");
    Effect effect = createEffect(ledger, payout.entry(), payment);
    // Approvals that never reach a majority must not use up the share of the ledger's other
    // members.
    return payout.approvals().size() >= epoch.getThresholds().majority()
        ? effect
        : effect
            .withSenders(
                payout.approvals().stream()
                    .map(signed -> List.of(ledger.id, signed.signer()))
                    .toList())
            .withReadiness(() -> false);
  }

  private Effect createEffect(LedgerState ledger, Result result, Runnable action) {
    Result.Posting entry = (Result.Posting) result;
    return Effect.createEffect(Priority.WITHDRAWAL, -ledger.paidOutAt, action)
        .withSender(ledger.id)
        .withWeight(
            PayoutWeight.computeWeight(entry.amount(), entry.chainHeight(), state.getHeight()));
  }

  /** Returns the action that pays result, or null if it has been paid. */
  private @Nullable Runnable preparePayment(LedgerState ledger, Result result) {
    if (!(result instanceof Result.Posting entry)
        || !entry.isPayableWithdrawal()
        || entry.counterparty() == null
        || entry.amount() <= 0) {
      throw new RefusedException(
          "result must be a payable WITHDRAWAL entry with an account and a positive amount");
    }
    PublicKey account = entry.counterparty().key();
    Hash entryHash = entry.computeHash();
    if (ledger.isPaid(entryHash)) {
      return null;
    }
    if (entry.amount() > ledger.vault.balance()) {
      throw new RefusedException(
          "amount=" + entry.amount() + " exceeds vaultBalance=" + ledger.vault.balance());
    }
    return () -> {
      ledger.paidWithdrawals.add(entryHash);
      ledger.paidOutAt = state.getNextHeight();
      ledger.adjustVault(0, 0, 0, entry.amount());
      long fee = SlotFees.getPayoutFee(state, ledger, entry.amount());
      ledger.payoutMeter.countTransaction();
      state.burned += fee;
      if (fee > 0 && state.hasFormatFiveRules()) {
        state.payoutFees.addRow(new PayoutFees.Row(new PayoutFees.Key(ledger.id, entryHash), fee));
      }
      stakes.payIncome(account, entry.amount() - fee);
    };
  }
}
