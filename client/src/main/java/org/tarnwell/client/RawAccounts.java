package org.tarnwell.client;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;

/** Checks the account of a withdrawal whose key has no checksum. */
public final class RawAccounts {
  private RawAccounts() {}

  /**
   * Fails with INVALID_TRANSACTION if account has no balance, as a mistyped one, unless it is that
   * of wallet's key or wallet has an outcome for id.
   *
   * @param id null if the withdrawal's id was never signed before
   */
  public static CompletableFuture<PublicKey> checkAccount(
      NetworkClient client, Wallet wallet, @Nullable UUID id, PublicKey account) {
    if (account.equals(wallet.getSigner().getPublicKey())) {
      return CompletableFuture.completedFuture(account);
    }
    long deadlineNs = client.computeDeadlineNs();
    ChainClient chain = client.getChain();
    return client.runBlocking(
        () -> {
          if (chain.retryQuery(() -> chain.getAccount(account), deadlineNs).balance() == 0
              && (id == null
                  || Scheduler.awaitResult(
                          client
                              .getRequestTracker()
                              .findConfirmedOutcome(
                                  client.getReader(wallet.getAddress()),
                                  RequestIds.listEquivalentIds(id),
                                  deadlineNs))
                      .isEmpty())) {
            throw new ClientException(
                ProblemCode.INVALID_TRANSACTION,
                "the raw account key %s has no balance, so it may be mistyped. Repeat the withdrawal%s with the twa1... address that the account's owner gives you"
                    .formatted(account, id == null ? "" : " under id=" + id));
          }
          return account;
        });
  }
}
