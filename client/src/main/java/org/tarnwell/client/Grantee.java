package org.tarnwell.client;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;

/**
 * Spends from another wallet under one grant or hold (docs/grants.md). Thread-safe. Each request
 * applies once per id, as {@link Wallet#submitOnce}, and its result has the id of {@link
 * #deriveId}, unless that id has aliases: the result then has the id of its outcome, or without one
 * the caller's. A wallet's new signing key also acts for the keys that it has replaced.
 */
public final class Grantee {
  private final NetworkClient client;
  private final WalletReader reader;
  private final UUID grantId;

  /** The key that the grant names. */
  private final PublicKey grantKey;

  /** Equals grantKey if the signer has succeeded that key. */
  private final @Nullable PublicKey replacedKey;

  private final long scope;
  private final RequestSender sender;
  private final RequestSender finalSender;

  /** Only supplies the fee, its limit and the aliases. */
  private final Wallet payer;

  /** False for the key of a grant's key file, which no rotation installs. */
  private final boolean mayBeWalletKey;

  Grantee(
      NetworkClient client,
      WalletReader reader,
      UUID grantId,
      @Nullable PublicKey replacedKey,
      Wallet payer,
      boolean mayBeWalletKey) {
    this.client = client;
    this.reader = reader;
    this.grantId = grantId;
    this.payer = payer;
    this.mayBeWalletKey = mayBeWalletKey;
    Signer signer = payer.getSigner();
    this.replacedKey = replacedKey;
    grantKey = Objects.requireNonNullElse(replacedKey, signer.getPublicKey());
    scope = GrantIds.computeScope(reader.address().key(), grantKey, grantId);
    sender =
        new RequestSender(client, reader, signer, null, new GrantUse(grantId, false, replacedKey));
    finalSender =
        new RequestSender(client, reader, signer, null, new GrantUse(grantId, true, replacedKey));
  }

  public Address getPayer() {
    return reader.address();
  }

  public UUID getGrantId() {
    return grantId;
  }

  /** See {@link Wallet#withMaxFee}. */
  public Grantee withMaxFee(long maxFee) {
    return new Grantee(
        client, reader, grantId, replacedKey, payer.withMaxFee(maxFee), mayBeWalletKey);
  }

  /** See {@link Wallet#withAliases}. */
  public Grantee withAliases(List<UUID> aliases) {
    return new Grantee(
        client, reader, grantId, replacedKey, payer.withAliases(aliases), mayBeWalletKey);
  }

  /**
   * Returns a Grantee in the scope of the replaced key whose grant is open or has decided one of
   * ids, or else this one. The other methods do that by themselves, after a call that finds no
   * grant.
   */
  public CompletableFuture<Grantee> resolveKey(List<UUID> ids) {
    return resolveKey(ids, client.computeDeadlineNs());
  }

  /**
   * Returns the id that both histories show for a request that an SDK has sent with id. Every
   * method accepts either, but only id itself finds a gateway's request with that Idempotency-Key.
   * If the grant names a replaced key, call this on the result of {@link #resolveKey}.
   */
  public UUID deriveId(UUID id) {
    return GrantIds.deriveId(scope, id);
  }

  /** Returns {@link #deriveId} of id, and then of each of its aliases. */
  public List<UUID> listEquivalentIds(UUID id) {
    return RequestIds.prependId(deriveId(id), deriveAliases(id));
  }

  private List<UUID> deriveAliases(UUID id) {
    List<UUID> aliases =
        payer.getAliases().isEmpty() ? RequestIds.listAliases(id) : payer.getAliases();
    return aliases.stream().map(this::deriveId).toList();
  }

  /** Beyond the grant's terms the result is REJECTED: LIMIT_EXCEEDED, NOT_PERMITTED or NO_GRANT. */
  public CompletableFuture<RequestResult> sendPayment(
      UUID id, Address recipient, long amount, String memo) {
    return captureHold(id, recipient, amount, memo, false);
  }

  /**
   * As {@link #sendPayment}. With a hash lock, memo must start with the preimage in hexadecimal.
   *
   * @param isFinal whether the debit also ends the hold. If id has made a debit that did not, and
   *     the hold has an amount left, the call fails with {@link ConflictException}. So does the
   *     repeat of a final capture without it.
   */
  public CompletableFuture<RequestResult> captureHold(
      UUID id, Address payee, long amount, String memo, boolean isFinal) {
    return runRequest(
        id,
        grantee ->
            grantee
                .payer
                .withAliases(grantee.deriveAliases(id))
                .submitWithFee(
                    isFinal ? grantee.finalSender : grantee.sender,
                    grantee.deriveId(id),
                    amount,
                    limit -> new Action.Transfer(payee, amount, limit, memo))
                .thenCompose(
                    result ->
                        isFinal
                            ? grantee.confirmEnd(result)
                            : CompletableFuture.completedFuture(requireNotFinal(result))));
  }

  private static RequestResult requireNotFinal(RequestResult capture) {
    ResultProof debit = capture.outcome();
    if (debit != null
        && capture.getEntry() != null
        && OutcomeChecks.hasNonce(debit, GrantUse.FINAL_NONCE)) {
      throw new ConflictException(
          "id=%s has paid as a final capture, which has ended the hold. Do not capture again"
              .formatted(capture.id()),
          debit);
    }
    return capture;
  }

  /** Ends the grant or hold. The result is REJECTED with NO_GRANT if it is not open. */
  public CompletableFuture<RequestResult> releaseGrant(UUID id) {
    return runRequest(
        id,
        grantee ->
            grantee
                .sender
                .withAliases(grantee.deriveAliases(id))
                .sendOnce(
                    grantee.deriveId(id),
                    new Action.EndGrant(grantId),
                    client.computeDeadlineNs()));
  }

  /** Returns the status of a request of this grant, also after the grant has ended. */
  public CompletableFuture<RequestResult> getStatus(UUID id) {
    long deadlineNs = client.computeDeadlineNs();
    return runInGrantScope(
            id,
            deadlineNs,
            grantee ->
                client
                    .getRequestTracker()
                    .getStatus(grantee.reader, grantee.listEquivalentIds(id), deadlineNs),
            result -> result.outcome() == null || result.getReason() == Reason.NO_GRANT)
        .handle((result, failure) -> finishCall(id, result, failure));
  }

  /** Returns the verified result of id or an alias on the payer's ledger, or nothing. */
  public CompletableFuture<Optional<Result>> findOutcome(UUID id) {
    long deadlineNs = client.computeDeadlineNs();
    return runInGrantScope(
        id,
        deadlineNs,
        grantee -> grantee.findOwnOutcome(id, deadlineNs),
        outcome ->
            outcome.isEmpty()
                || (outcome.get() instanceof Result.Rejection rejection
                    && rejection.reason() == Reason.NO_GRANT));
  }

  /**
   * Returns the verified grant in its current period, or nothing if it is not open for this key.
   */
  public CompletableFuture<Optional<Grant>> readGrant() {
    long deadlineNs = client.computeDeadlineNs();
    return runInGrantScope(
        null, deadlineNs, grantee -> grantee.readOwnGrant(deadlineNs), Optional::isEmpty);
  }

  /** A debit does not record isFinal, so only the hold shows that a repeat has changed it. */
  private CompletableFuture<RequestResult> confirmEnd(RequestResult capture) {
    ResultProof debit = capture.outcome();
    if (debit == null || capture.getEntry() == null) {
      return CompletableFuture.completedFuture(capture);
    }
    return readOwnGrant(client.computeDeadlineNs())
        .thenApply(
            found -> {
              // A fully captured hold ends by itself.
              if (found.isPresent()
                  && !(found.get().terms().isHold() && found.get().getRemainingAmount() == 0)) {
                throw new ConflictException(
                    "id=%s has paid, but the hold is still open: that capture was not final, or a declared base has voided the hold's end. Do not capture again; release the hold"
                        .formatted(capture.id()),
                    debit);
              }
              return capture;
            })
        .exceptionally(failure -> RequestTracker.createUnknown(capture.id(), debit, failure));
  }

  private CompletableFuture<RequestResult> runRequest(
      UUID id, Function<Grantee, CompletableFuture<RequestResult>> send) {
    return runInGrantScope(
            id, client.computeDeadlineNs(), send, result -> result.getReason() == Reason.NO_GRANT)
        .handle((result, failure) -> finishCall(id, result, failure));
  }

  /**
   * A derived id has no aliases, so a repeat with it finds only an outcome that is saved under it.
   */
  private RequestResult finishCall(UUID id, RequestResult result, @Nullable Throwable failure) {
    RequestResult finished =
        failure == null ? result : RequestTracker.createUnknown(deriveId(id), null, failure);
    return finished.outcome() == null && !deriveAliases(id).isEmpty()
        ? finished.withId(id)
        : finished;
  }

  /** Runs call in this scope and, if that lacks the grant, in the scope of a replaced key. */
  private <T> CompletableFuture<T> runInGrantScope(
      @Nullable UUID id,
      long deadlineNs,
      Function<Grantee, CompletableFuture<T>> call,
      Predicate<T> lacksGrant) {
    return call.apply(this)
        .thenCompose(
            result ->
                lacksGrant.test(result)
                    ? resolveKey(id == null ? List.of() : List.of(id), deadlineNs)
                        .thenCompose(
                            resolved ->
                                resolved.grantKey.equals(grantKey)
                                    ? CompletableFuture.completedFuture(result)
                                    : call.apply(resolved))
                    : CompletableFuture.completedFuture(result));
  }

  private CompletableFuture<Grantee> resolveKey(List<UUID> ids, long deadlineNs) {
    if (replacedKey != null) {
      return CompletableFuture.completedFuture(this);
    }
    return client.runBlocking(
        () -> {
          Signer signer = payer.getSigner();
          for (PublicKey key : listReplacedKeys(ids, deadlineNs)) {
            WalletReader keyReader = client.createGranteeReader(getPayer(), grantId, signer, key);
            Grantee candidate = new Grantee(client, keyReader, grantId, key, payer, mayBeWalletKey);
            if (candidate.isGrantScope(ids, deadlineNs)) {
              // Mapped a second time, id would differ from its form before the key change.
              if (ids.stream().anyMatch(id -> GrantIds.isInScope(scope, id))) {
                throw new IllegalArgumentException(
                    "id=%s derives from the new key, but the grant names the replaced key=%s; give the id before its derivation"
                        .formatted(ids.getFirst(), key));
              }
              return candidate;
            }
          }
          return this;
        });
  }

  /**
   * Returns the keys that the signer has succeeded. Until the payer's ledger has the notice of a
   * rotation, its NO_GRANT says nothing about their grants.
   */
  private List<PublicKey> listReplacedKeys(List<UUID> ids, long deadlineNs)
      throws InterruptedException {
    Signer signer = payer.getSigner();
    Optional<Result.KeySuccession> succession = readSuccession(deadlineNs);
    if (succession.isPresent()) {
      return succession.get().replacedKeys();
    }
    Optional<Address> wallet = findCandidateWallet(ids, deadlineNs);
    if (wallet.isEmpty()
        || isGrantScope(ids, deadlineNs)
        || !isSigningKey(wallet.get(), deadlineNs)) {
      return List.of();
    }
    String unconfirmed =
        new KeyAnnouncer(client, client.createReader(wallet.get(), signer), signer).announceKey();
    return readSuccession(deadlineNs)
        .orElseThrow(() -> new ClientException(ProblemCode.TIMEOUT, unconfirmed))
        .replacedKeys();
  }

  /**
   * Returns the wallet in which the signer may have replaced a key. A Signer names none, so without
   * its Wallet that is the payee of a rejected charge with one of ids.
   */
  private Optional<Address> findCandidateWallet(List<UUID> ids, long deadlineNs)
      throws InterruptedException {
    PublicKey key = payer.getSigner().getPublicKey();
    if (!mayBeWalletKey || client.hasWalletOfKey(key)) {
      return client.findWalletOfKey(key);
    }
    for (UUID id : ids) {
      Result outcome = Scheduler.awaitResult(findOwnOutcome(id, deadlineNs)).orElse(null);
      if (outcome instanceof Result.Rejection rejection
          && rejection.reason() == Reason.NO_GRANT
          && rejection.request().action() instanceof Action.Transfer charge
          && !charge.recipient().key().equals(key)) {
        return Optional.of(charge.recipient());
      }
    }
    return Optional.empty();
  }

  /** A client also holds a wallet's view, recovery and grant keys. */
  private boolean isSigningKey(Address wallet, long deadlineNs) throws InterruptedException {
    Signer signer = payer.getSigner();
    CompletableFuture<WalletView> view =
        client.getHistoryReader().readState(client.createReader(wallet, signer), deadlineNs);
    return Scheduler.awaitResult(Scheduler.mapFailure(view, ProblemCode.UNAUTHORIZED))
        .filter(found -> found.state().getKeys().signingKey().equals(signer.getPublicKey()))
        .isPresent();
  }

  private Optional<Result.KeySuccession> readSuccession(long deadlineNs)
      throws InterruptedException {
    return Scheduler.awaitResult(
        client
            .getGrantReader()
            .readSuccession(getPayer().ledger(), payer.getSigner(), false, deadlineNs));
  }

  /** Any key can save NO_GRANT or EXPIRED in a scope of its own. Other outcomes need the grant. */
  private boolean isGrantScope(List<UUID> ids, long deadlineNs) throws InterruptedException {
    if (Scheduler.awaitResult(readOwnGrant(deadlineNs)).isPresent()) {
      return true;
    }
    for (UUID id : ids) {
      Result outcome = Scheduler.awaitResult(findOwnOutcome(id, deadlineNs)).orElse(null);
      if (outcome instanceof Result.Rejection rejection
          ? rejection.reason() != Reason.NO_GRANT && rejection.reason() != Reason.EXPIRED
          : outcome != null) {
        return true;
      }
    }
    return false;
  }

  private CompletableFuture<Optional<Result>> findOwnOutcome(UUID id, long deadlineNs) {
    return client
        .getRequestTracker()
        .findConfirmedOutcome(reader, listEquivalentIds(id), deadlineNs)
        .thenApply(outcome -> outcome.map(found -> found.proof().result()));
  }

  private CompletableFuture<Optional<Grant>> readOwnGrant(long deadlineNs) {
    return client.getGrantReader().readGrant(reader, grantId, grantKey, deadlineNs);
  }
}
