package org.tarnwell.client;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantUse;

/**
 * Spends from another wallet under one grant or hold (docs/grants.md). Thread-safe. Each request
 * applies once per id, as {@link Wallet#submitOnce}, and its result has the id of {@link
 * #deriveId}.
 */
public final class Grantee {
  private final NetworkClient client;
  private final WalletReader reader;
  private final UUID grantId;
  private final long scope;
  private final RequestSender sender;
  private final RequestSender finalSender;

  /** Only supplies the fee and its limit. */
  private final Wallet payer;

  Grantee(NetworkClient client, WalletReader reader, UUID grantId, Wallet payer) {
    this.client = client;
    this.reader = reader;
    this.grantId = grantId;
    this.payer = payer;
    Signer signer = payer.getSigner();
    scope = GrantIds.computeScope(reader.address().key(), signer.getPublicKey(), grantId);
    sender = new RequestSender(client, reader, signer, null, new GrantUse(grantId, false));
    finalSender = new RequestSender(client, reader, signer, null, new GrantUse(grantId, true));
  }

  public Address getPayer() {
    return reader.address();
  }

  public UUID getGrantId() {
    return grantId;
  }

  /** See {@link Wallet#withMaxFee}. */
  public Grantee withMaxFee(long maxFee) {
    return new Grantee(client, reader, grantId, payer.withMaxFee(maxFee));
  }

  /** Returns the id that both histories show for id. Every method accepts either. */
  public UUID deriveId(UUID id) {
    return GrantIds.deriveId(scope, id);
  }

  /** As {@link Wallet#resolveId}. Returns the form of {@link #deriveId}. */
  public CompletableFuture<UUID> resolveId(UUID id, List<UUID> aliases) {
    long deadlineNs = client.computeDeadlineNs();
    List<UUID> derivedAliases = aliases.stream().map(this::deriveId).toList();
    return client.runBlocking(
        () ->
            client.getRequestTracker().resolveId(reader, deriveId(id), derivedAliases, deadlineNs));
  }

  /** Beyond the grant's terms the result is REJECTED: LIMIT_EXCEEDED, NOT_PERMITTED or NO_GRANT. */
  public CompletableFuture<RequestResult> sendPayment(
      UUID id, Address recipient, long amount, String memo) {
    return captureHold(id, recipient, amount, memo, false);
  }

  /**
   * As {@link #sendPayment}. With a hash lock, memo must start with the preimage in hexadecimal.
   *
   * @param isFinal whether the debit also ends the hold. A repeat of id keeps its first value.
   */
  public CompletableFuture<RequestResult> captureHold(
      UUID id, Address payee, long amount, String memo, boolean isFinal) {
    return payer.submitWithFee(
        isFinal ? finalSender : sender,
        deriveId(id),
        amount,
        limit -> new Action.Transfer(payee, amount, limit, memo));
  }

  /** Ends the grant or hold. The result is REJECTED with NO_GRANT if it is not open. */
  public CompletableFuture<RequestResult> releaseGrant(UUID id) {
    return sender.sendOnce(deriveId(id), new Action.EndGrant(grantId), client.computeDeadlineNs());
  }

  /** Returns the status of a request of this grant, also after the grant has ended. */
  public CompletableFuture<RequestResult> getStatus(UUID id) {
    return sender.getStatus(deriveId(id), client.computeDeadlineNs());
  }

  /** Returns the verified result of id on the payer's ledger, or nothing if it has none yet. */
  public CompletableFuture<Optional<Result>> findOutcome(UUID id) {
    long deadlineNs = client.computeDeadlineNs();
    return client
        .runBlocking(
            () -> client.getRequestTracker().findConfirmedOutcome(reader, deriveId(id), deadlineNs))
        .thenApply(outcome -> outcome.map(found -> found.proof().result()));
  }

  /**
   * Returns the verified grant in its current period, or nothing if it is not open for this key.
   */
  public CompletableFuture<Optional<Grant>> readGrant() {
    return client
        .getGrantReader()
        .readGrant(reader, grantId, payer.getSigner().getPublicKey(), client.computeDeadlineNs());
  }
}
