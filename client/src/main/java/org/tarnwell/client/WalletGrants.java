package org.tarnwell.client;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.GrantTerms;

/** The grants and holds of a wallet, for its owner (docs/grants.md). Thread-safe. */
public final class WalletGrants {
  private final NetworkClient client;
  private final Wallet wallet;
  private final WalletReader reader;
  private final RequestSender sender;

  WalletGrants(NetworkClient client, Wallet wallet, WalletReader reader, RequestSender sender) {
    this.sender = sender;
    this.client = client;
    this.wallet = wallet;
    this.reader = reader;
  }

  /**
   * Creates a grant or hold once per id, as {@link Wallet#submitOnce}. The result's id names it.
   * Store its key first. A repeat never revives a grant that has ended.
   */
  public CompletableFuture<RequestResult> createGrant(UUID id, GrantTerms terms) {
    Ed25519.requireValidKey(terms.key());
    // The wallet pays the fees of the grant's payments, so its limit on a fee applies.
    return wallet.submitWithFee(id, terms.limit(), limit -> new Action.CreateGrant(terms, limit));
  }

  /**
   * Ends a grant, once per id. The result is REJECTED with NO_GRANT if it is not open, and with
   * NOT_PERMITTED if it is a hold. A creation that has not applied yet never will.
   */
  public CompletableFuture<RequestResult> revokeGrant(UUID id, UUID grantId) {
    return client.runRequest(
        id,
        () -> {
          Action revocation = new Action.EndGrant(cancelCreation(grantId));
          return Scheduler.awaitResult(wallet.submitOnce(id, revocation));
        });
  }

  /**
   * Gives grantId an outcome, so that a delayed creation cannot follow the revocation. Returns the
   * grant's id, which is an alias of grantId if a gateway has created it.
   */
  private UUID cancelCreation(UUID grantId) throws InterruptedException {
    RequestResult creation;
    try {
      creation =
          Scheduler.awaitResult(
              sender.sendIfAbsent(grantId, new Action.Cancel(), client.computeDeadlineNs()));
    } catch (ClientException refusal) {
      // grantId has another outcome, or this key can sign no request under it.
      if (refusal instanceof ConflictException || refusal.getCode() == ProblemCode.UNAUTHORIZED) {
        return grantId;
      }
      throw refusal;
    }
    if (creation.outcome() == null) {
      throw new ClientException(ProblemCode.TIMEOUT, creation.detail());
    }
    return creation.status() == RequestResult.Status.COMPLETED ? creation.id() : grantId;
  }

  /** Reads the balance, grants and holds linearizably. A view key will do. */
  public CompletableFuture<GrantsView> readGrants() {
    return client.getGrantReader().readGrants(reader, client.computeDeadlineNs());
  }
}
