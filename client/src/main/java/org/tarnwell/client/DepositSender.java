package org.tarnwell.client;

import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;

/** Implements {@link Wallet#depositFunds(UUID, Signer, long)}. Blocks a virtual thread. */
record DepositSender(NetworkClient client, WalletReader wallet) {
  /** Allows for a ledger whose chain height is behind the chain's. */
  private static final int LEDGER_LAG_BLOCKS = 3;

  private record AppliedOrder(PublicKey account, long height) {}

  /**
   * Returns the DEPOSIT entry of id.
   *
   * @param isNewId whether id was never signed before
   */
  Result.WalletEntry sendDeposit(
      UUID id, boolean isNewId, Signer account, long amount, long deadlineNs)
      throws InterruptedException {
    HistoryReader history = client.getHistoryReader();
    try {
      WalletView latest = history.readLatest(wallet, deadlineNs);
      AccountOrder.Deposit deposit = new AccountOrder.Deposit(wallet.address(), amount);
      PublicKey key = account.getPublicKey();
      PublicKey signingKey = latest.state().getKeys().signingKey();
      AppliedOrder earlier = null;
      ChainClient chain = client.getChain();
      if (!signingKey.equals(wallet.address().key())
          && !isNewId
          && chain.retryQuery(() -> chain.getOrderStatus(key, id), deadlineNs).appliedAt() == 0) {
        // Each page has its own timeout, or no repeat could finish in a long history.
        long scanStartNs = System.nanoTime();
        Map<PublicKey, Long> otherKeys = FormerKeys.readReplacementHeights(client, wallet);
        deadlineNs += System.nanoTime() - scanStartNs;
        otherKeys.put(signingKey, Long.MIN_VALUE);
        // Only the orders of earlier keys are awaited. The signing key can sign at any time, and a
        // later key may be a thief's, who could empty this account during the wait.
        boolean isLaterKey = false;
        for (var other : otherKeys.entrySet()) {
          isLaterKey |= other.getKey().equals(key);
          if (isLaterKey) {
            other.setValue(Long.MIN_VALUE);
          }
        }
        if (otherKeys.remove(key) != null) {
          earlier = findFormerOrder(id, otherKeys, deposit, deadlineNs);
        }
      }
      AppliedOrder order =
          earlier != null
              ? earlier
              : new AppliedOrder(key, chain.applyOrder(id, account, deposit, deadlineNs));
      return history.followUntil(
          wallet,
          history.findCursor(
              wallet, latest, deadlineNs, entry -> entry.chainHeight() >= order.height),
          deadlineNs,
          entry ->
              entry.type() == EntryType.DEPOSIT
                  && entry.id().equals(id)
                  && Objects.requireNonNull(entry.counterparty()).key().equals(order.account));
    } catch (ClientException exception) {
      throw exception.getCode() == ProblemCode.TIMEOUT
          ? new ClientException(
              ProblemCode.TIMEOUT,
              "the deposit may still be credited; repeat it only with id=%s (%s)"
                  .formatted(id, exception.getMessage()))
          : exception;
    }
  }

  /**
   * The chain applies an id once per account, and a rotation changes the wallet's own account.
   * Returns the deposit with id from the account of another of its keys, or null once none can
   * apply.
   */
  private @Nullable AppliedOrder findFormerOrder(
      UUID id, Map<PublicKey, Long> formerKeys, AccountOrder.Deposit deposit, long deadlineNs)
      throws InterruptedException {
    ChainClient chain = client.getChain();
    for (var former : formerKeys.entrySet()) {
      PublicKey key = former.getKey();
      long lastExpiry = former.getValue() + LEDGER_LAG_BLOCKS + Limits.MAX_EXPIRY_BLOCKS;
      while (true) {
        // Read first: an order that applies between the two queries then shows in the second.
        long balance = chain.retryQuery(() -> chain.getAccount(key), deadlineNs).balance();
        ChainFact.OrderStatus status =
            chain.retryQuery(() -> chain.getOrderStatus(key, id), deadlineNs);
        if (status.appliedAt() > 0
            && status.instruction() instanceof AccountOrder.Deposit applied
            && applied.wallet().equals(deposit.wallet())) {
          if (!applied.equals(deposit)) {
            throw new ClientException(
                ProblemCode.CONFLICT,
                "id=%s has already deposited amount=%d from the account of another key of this wallet"
                    .formatted(id, applied.amount()));
          }
          return new AppliedOrder(key, status.appliedAt());
        }
        if (status.appliedAt() > 0
            || balance < deposit.amount()
            || status.chainHeight() > lastExpiry) {
          break;
        }
        chain.sleepBeforeRetry(
            deadlineNs,
            "an order with this id from the account of the replaced key %s can apply until height=%d"
                .formatted(key, lastExpiry));
      }
    }
    return null;
  }
}
