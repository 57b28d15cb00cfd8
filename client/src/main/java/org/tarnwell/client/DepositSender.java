package org.tarnwell.client;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.EntryType;

/** Implements {@link Wallet#depositFunds(UUID, Signer, long)}. Blocks a virtual thread. */
record DepositSender(NetworkClient client, WalletReader wallet) {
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
    boolean isOrderApplied = false;
    try {
      WalletView state = readNewestEntries(0, deadlineNs);
      AccountOrder.Deposit deposit = new AccountOrder.Deposit(wallet.address(), amount);
      PublicKey key = account.getPublicKey();
      AppliedOrder order = applyDeposit(id, isNewId, account, deposit, deadlineNs);
      isOrderApplied = true;
      if (!order.account.equals(key)) {
        // Each page has its own timeout, or no repeat could finish in a long history.
        long scanStartNs = System.nanoTime();
        if (!areSigningKeys(List.of(key, order.account), state)) {
          throw createConflict(id, order.account, amount);
        }
        deadlineNs += System.nanoTime() - scanStartNs;
      }
      Predicate<Result.WalletEntry> isDeposit =
          entry ->
              entry.type() == EntryType.DEPOSIT
                  && entry.id().equals(id)
                  && Objects.requireNonNull(entry.counterparty()).key().equals(order.account);
      long cursor = state.cursor();
      if (state.header().chainHeight() >= order.height) {
        for (Result.WalletEntry newest : readNewestEntries(1, deadlineNs).entries()) {
          if (isDeposit.test(newest)) {
            return newest;
          }
        }
        WalletView latest = history.readLatest(wallet, deadlineNs);
        cursor =
            history.findCursor(
                wallet, latest, deadlineNs, entry -> entry.chainHeight() >= order.height);
      }
      return history.followUntil(wallet, cursor, deadlineNs, isDeposit);
    } catch (ClientException exception) {
      // A key that was replaced during the call cannot read the entry, so the outcome is unknown.
      throw exception.getCode() == ProblemCode.TIMEOUT
              || (isOrderApplied && exception.getCode() == ProblemCode.UNAUTHORIZED)
          ? new ClientException(
              ProblemCode.TIMEOUT,
              "the deposit may still be credited; repeat it only with id=%s (%s)"
                  .formatted(id, exception.getMessage()))
          : exception;
    }
  }

  /** A node refuses the whole page if one of its entries is lost. */
  private WalletView readNewestEntries(int count, long deadlineNs) throws InterruptedException {
    return Scheduler.awaitResult(
        client.getHistoryReader().readPage(wallet, true, Call.Read.LATEST, count, deadlineNs));
  }

  /** The chain deposits an id into a wallet once, so the order may be another account's. */
  private AppliedOrder applyDeposit(
      UUID id, boolean isNewId, Signer account, AccountOrder.Deposit deposit, long deadlineNs)
      throws InterruptedException {
    ChainClient chain = client.getChain();
    if (!isNewId) {
      // A chain of release 0.3.0 lacks both that rule and this query.
      fetchDepositStatus(id, deadlineNs);
    }
    try {
      return new AppliedOrder(
          account.getPublicKey(), chain.applyOrder(id, account, deposit, deadlineNs));
    } catch (ClientException exception) {
      if (exception.getCode() != ProblemCode.CONFLICT) {
        throw exception;
      }
      ChainFact.OrderStatus first = fetchDepositStatus(id, deadlineNs);
      if (!(first.instruction() instanceof AccountOrder.Deposit applied)
          || !applied.wallet().equals(deposit.wallet())
          || first.account().equals(account.getPublicKey())) {
        throw exception;
      }
      if (!applied.equals(deposit)) {
        throw createConflict(id, first.account(), applied.amount());
      }
      return new AppliedOrder(first.account(), first.appliedAt());
    }
  }

  private ChainFact.OrderStatus fetchDepositStatus(UUID id, long deadlineNs)
      throws InterruptedException {
    ChainClient chain = client.getChain();
    try {
      return chain.retryQuery(() -> chain.getDepositStatus(wallet.address(), id), deadlineNs);
    } catch (ClientException exception) {
      throw exception.getCode() == ProblemCode.NOT_FOUND
          ? new ClientException(
              ProblemCode.NOT_FOUND,
              "the chain cannot look up the deposit with id=%s; upgrade the chain before its clients"
                  .formatted(id))
          : exception;
    }
  }

  /** Returns whether each of keys is or was the wallet's signing key. */
  private boolean areSigningKeys(List<PublicKey> keys, WalletView view)
      throws InterruptedException {
    return List.of(wallet.address().key(), view.state().getKeys().signingKey()).containsAll(keys)
        || SigningKeyHistory.readHistory(client, wallet).getKeys().containsAll(keys);
  }

  private static ClientException createConflict(UUID id, PublicKey account, long amount) {
    return new ClientException(
        ProblemCode.CONFLICT,
        "id=%s has already deposited amount=%d into this wallet from account=%s; another deposit needs a new id"
            .formatted(id, amount, new AccountAddress(account)));
  }
}
