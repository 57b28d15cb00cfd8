package org.tarnwell.client;

import java.util.Objects;
import java.util.UUID;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.EntryType;

/** Implements {@link Wallet#depositFunds(UUID, Signer, long)}. Blocks a virtual thread. */
record DepositSender(NetworkClient client, WalletReader wallet) {
  Result.WalletEntry sendDeposit(UUID id, Signer account, long amount, long deadlineNs)
      throws InterruptedException {
    HistoryReader history = client.getHistoryReader();
    try {
      WalletView latest = history.readLatest(wallet, deadlineNs);
      AccountOrder.Deposit deposit = new AccountOrder.Deposit(wallet.address(), amount);
      long height = client.getChain().applyOrder(id, account, deposit, deadlineNs);
      return history.followUntil(
          wallet,
          history.findCursor(wallet, latest, deadlineNs, entry -> entry.chainHeight() >= height),
          deadlineNs,
          entry ->
              entry.type() == EntryType.DEPOSIT
                  && entry.id().equals(id)
                  && Objects.requireNonNull(entry.counterparty())
                      .key()
                      .equals(account.getPublicKey()));
    } catch (ClientException exception) {
      throw exception.getCode() == ProblemCode.TIMEOUT
          ? new ClientException(
              ProblemCode.TIMEOUT,
              "the deposit may still be credited; repeat it only with id=%s (%s)"
                  .formatted(id, exception.getMessage()))
          : exception;
    }
  }
}
