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
  private record AppliedOrder(PublicKey account, long height, long amount) {}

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
      AppliedOrder first = applyDeposit(id, isNewId, account, deposit, deadlineNs);
      isOrderApplied = true;
      // Each page has its own timeout, or no repeat could finish in a long history.
      long scanStartNs = System.nanoTime();
      AppliedOrder order =
          first.account.equals(key) ? first : requireOwnOrder(id, key, amount, first, state);
      deadlineNs += System.nanoTime() - scanStartNs;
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
    try {
      return new AppliedOrder(
          account.getPublicKey(),
          chain.applyOrder(id, account, deposit, deadlineNs),
          deposit.amount());
    } catch (ClientException exception) {
      if (!isNewId && exception.getCode() == ProblemCode.INVALID_TRANSACTION) {
        // The chain cannot see an earlier call's order that is still in flight.
        throw new ClientException(
            exception.getCode(),
            "%s; an earlier call with id=%s may still be credited, so keep that id"
                .formatted(exception.getMessage(), id));
      }
      if (exception.getCode() != ProblemCode.CONFLICT) {
        throw exception;
      }
      ChainFact.OrderStatus first = fetchDepositStatus(id, deadlineNs);
      if (!(first.instruction() instanceof AccountOrder.Deposit applied)
          || !applied.wallet().equals(deposit.wallet())
          || first.account().equals(account.getPublicKey())) {
        throw exception;
      }
      return new AppliedOrder(first.account(), first.appliedAt(), applied.amount());
    }
  }

  private ChainFact.OrderStatus fetchDepositStatus(UUID id, long deadlineNs)
      throws InterruptedException {
    ChainClient chain = client.getChain();
    return chain.retryQuery(() -> chain.getDepositStatus(wallet.address(), id), deadlineNs);
  }

  /**
   * Returns the order of another signing key that the deposit from account repeats, or throws
   * CONFLICT. It may follow first, because release 0.3.0 applied an id once per account.
   */
  private AppliedOrder requireOwnOrder(
      UUID id, PublicKey account, long amount, AppliedOrder first, WalletView view)
      throws InterruptedException {
    if (first.amount == amount
        && List.of(wallet.address().key(), view.state().getKeys().signingKey())
            .containsAll(List.of(account, first.account))) {
      return first;
    }
    ChainClient chain = client.getChain();
    List<PublicKey> keys = SigningKeyHistory.readHistory(client, wallet).getKeys();
    AppliedOrder conflicting = first;
    if (keys.contains(account)) {
      for (PublicKey key : keys) {
        ChainFact.OrderStatus status =
            chain.retryQuery(() -> chain.getOrderStatus(key, id), client.computeDeadlineNs());
        if (status.instruction() instanceof AccountOrder.Deposit applied
            && applied.wallet().equals(wallet.address())) {
          AppliedOrder order = new AppliedOrder(key, status.appliedAt(), applied.amount());
          if (order.amount == amount) {
            return order;
          }
          conflicting = order;
        }
      }
    }
    throw createConflict(id, conflicting.account, conflicting.amount);
  }

  private static ClientException createConflict(UUID id, PublicKey account, long amount) {
    return new ClientException(
        ProblemCode.CONFLICT,
        "id=%s has already deposited amount=%d into this wallet from account=%s; another deposit needs a new id"
            .formatted(id, amount, new AccountAddress(account)));
  }
}
