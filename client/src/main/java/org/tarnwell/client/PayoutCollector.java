package org.tarnwell.client;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.VerificationException;

/**
 * Waits until the chain has paid a saved withdrawal. The ledger's nodes submit every payout; the
 * client submits the proof too, so that its exit depends on none of them.
 */
final class PayoutCollector {
  private final LedgerCaller caller;

  PayoutCollector(LedgerCaller caller) {
    this.caller = caller;
  }

  CompletableFuture<ChainFact.PayoutStatus> collectPayout(
      WalletReader wallet, UUID id, ResultProof withdrawal, long deadlineNs) {
    CompletableFuture<ResultProof> payable =
        isPayable(withdrawal)
            ? CompletableFuture.completedFuture(withdrawal)
            : fetchPayableProof(wallet, id, deadlineNs);
    return caller
        .getScheduler()
        .runBlocking(
            () ->
                pollPayout(
                    wallet.address().ledger(),
                    withdrawal.result().computeHash(),
                    payable,
                    deadlineNs))
        .whenComplete((_, _) -> Scheduler.abandonFuture(payable));
  }

  private ChainFact.PayoutStatus pollPayout(
      int ledger, Hash entryHash, CompletableFuture<ResultProof> payable, long deadlineNs)
      throws InterruptedException {
    ChainClient chain = caller.getChain();
    String state = "the withdrawal is saved, and its payout is pending";
    long submittedAtHeight = -1;
    while (true) {
      ChainFact.PayoutStatus payout =
          chain.retryQuery(() -> chain.getPayoutStatus(ledger, entryHash), deadlineNs);
      if (payout.paid()) {
        return payout;
      }
      if (payout.chainHeight() > submittedAtHeight
          && payable.state() == CompletableFuture.State.SUCCESS) {
        submittedAtHeight = payout.chainHeight();
        ClientException refusal =
            chain.offerTransaction(createTransaction(payable.resultNow()), deadlineNs);
        state = refusal == null ? state : "the withdrawal is saved, but " + refusal.getMessage();
      }
      chain.sleepBeforeRetry(deadlineNs, state);
    }
  }

  /** A node can pad a valid proof with headers. Refusing it has the members asked. */
  private CompletableFuture<ResultProof> fetchPayableProof(
      WalletReader wallet, UUID id, long deadlineNs) {
    return caller.startCall(
        wallet.address().ledger(),
        new Call.GetOutcome(wallet.address().key(), id),
        wallet.credentials(),
        deadlineNs,
        answer -> {
          ResultProof proof = caller.verifyOutcome(wallet.address(), id, answer).proof();
          if (!isPayable(proof)) {
            throw new VerificationException(
                "the withdrawal's proof exceeds maxTransactionBytes="
                    + Limits.MAX_TRANSACTION_BYTES);
          }
          return proof;
        });
  }

  private static boolean isPayable(ResultProof proof) {
    return Encoding.encodeValue(Transaction.class, createTransaction(proof)).length
        <= Limits.MAX_TRANSACTION_BYTES;
  }

  private static Transaction createTransaction(ResultProof proof) {
    return new Transaction.Withdrawal(proof);
  }
}
