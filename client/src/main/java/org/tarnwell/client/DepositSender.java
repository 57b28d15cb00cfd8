package org.tarnwell.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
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
    boolean isOrderApplied = false;
    try {
      WalletView state = readNewestEntries(0, deadlineNs);
      AccountOrder.Deposit deposit = new AccountOrder.Deposit(wallet.address(), amount);
      PublicKey key = account.getPublicKey();
      AppliedOrder earlier = null;
      ChainClient chain = client.getChain();
      if (!isNewId
          && chain.retryQuery(() -> chain.getOrderStatus(key, id), deadlineNs).appliedAt() == 0) {
        // Each page has its own timeout, or no repeat could finish in a long history.
        long scanStartNs = System.nanoTime();
        SigningKeyHistory keyHistory = SigningKeyHistory.readHistory(client, wallet);
        deadlineNs += System.nanoTime() - scanStartNs;
        earlier = findFormerOrder(id, computeLastExpiries(keyHistory, key), deposit, deadlineNs);
      }
      ChainClient.SignatureCheck check =
          key.equals(state.state().getKeys().signingKey())
              ? createRotationCheck(key, deadlineNs)
              : () -> {};
      AppliedOrder order =
          earlier != null
              ? earlier
              : new AppliedOrder(key, chain.applyOrder(id, account, deposit, check, deadlineNs));
      isOrderApplied = true;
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

  /** A repeat from the next key's account awaits only the orders that precede the rotation. */
  private ChainClient.SignatureCheck createRotationCheck(PublicKey signingKey, long deadlineNs) {
    return () -> {
      try {
        if (readNewestEntries(0, deadlineNs).state().getKeys().signingKey().equals(signingKey)) {
          return;
        }
      } catch (ClientException exception) {
        if (exception.getCode() != ProblemCode.UNAUTHORIZED) {
          throw exception;
        }
      }
      throw new ClientException(ProblemCode.TIMEOUT, "the wallet's keys changed during the call");
    };
  }

  /** A node refuses the whole page if one of its entries is lost. */
  private WalletView readNewestEntries(int count, long deadlineNs) throws InterruptedException {
    return Scheduler.awaitResult(
        client.getHistoryReader().readPage(wallet, true, Call.Read.LATEST, count, deadlineNs));
  }

  /**
   * Maps each other account that shares its ids with account to the height through which its order
   * is awaited. That is -1 for a key that never preceded account: it may be a thief's, who could
   * empty account during the wait.
   */
  private static Map<PublicKey, Long> computeLastExpiries(
      SigningKeyHistory history, PublicKey account) {
    List<PublicKey> keys = history.getKeys();
    int accountIndex = keys.lastIndexOf(account);
    if (accountIndex < 0) {
      return Map.of();
    }
    Map<PublicKey, Long> lastExpiries = new LinkedHashMap<>();
    for (int index = 0; index < keys.size(); index++) {
      long lastExpiry =
          index < accountIndex
              ? history.getReplacementHeight(index) + LEDGER_LAG_BLOCKS + Limits.MAX_EXPIRY_BLOCKS
              : -1;
      lastExpiries.merge(keys.get(index), lastExpiry, Math::max);
    }
    lastExpiries.remove(account);
    return lastExpiries;
  }

  /**
   * The chain applies an id once per account, and a rotation changes the wallet's own account.
   * Returns the deposit with id from the account of another of its keys, or null once none can
   * apply.
   */
  private @Nullable AppliedOrder findFormerOrder(
      UUID id, Map<PublicKey, Long> lastExpiries, AccountOrder.Deposit deposit, long deadlineNs)
      throws InterruptedException {
    ChainClient chain = client.getChain();
    while (true) {
      PublicKey awaitedKey = null;
      for (var other : lastExpiries.entrySet()) {
        PublicKey key = other.getKey();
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
        if (status.appliedAt() == 0
            && balance >= deposit.amount()
            && status.chainHeight() <= other.getValue()) {
          awaitedKey = key;
        }
      }
      if (awaitedKey == null) {
        return null;
      }
      chain.sleepBeforeRetry(
          deadlineNs,
          "an order with this id from the account of the replaced key %s can apply until height=%d"
              .formatted(awaitedKey, lastExpiries.get(awaitedKey)));
    }
  }
}
