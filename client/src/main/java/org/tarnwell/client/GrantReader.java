package org.tarnwell.client;

import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.GrantChecks;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;

/** Reads grants and holds linearizably, and verifies them. Thread-safe. */
record GrantReader(LedgerCaller caller) {
  /** Fails with NOT_FOUND if the wallet is not open. */
  CompletableFuture<GrantsView> readGrants(WalletReader wallet, long deadlineNs) {
    Address address = wallet.address();
    Call.Read read = new Call.Read(address.key(), UUID.randomUUID(), Call.Read.LATEST, 0, true);
    return startCall(
        wallet,
        read,
        deadlineNs,
        answer -> {
          Answer.GrantsPage all = AnswerHandler.requireType(Answer.GrantsPage.class, answer);
          GrantChecks.verifyGrants(caller.getProofs(), address.ledger(), read, all);
          HeaderProof proof = all.page().header();
          caller.recordCertificate(proof.certificate());
          return new GrantsView(
              all.page().state(),
              proof.getHeader(),
              all.grants().stream().flatMap(grant -> findCurrent(grant, proof).stream()).toList());
        });
  }

  /** Returns nothing if the grant has ended, which a majority of the members confirms. */
  CompletableFuture<Optional<Grant>> readGrant(
      WalletReader wallet, UUID grantId, PublicKey key, long deadlineNs) {
    Address address = wallet.address();
    Call.GetGrant call = new Call.GetGrant(address.key(), grantId, UUID.randomUUID());
    CompletableFuture<Optional<Grant>> grant =
        startCall(
            wallet,
            call,
            deadlineNs,
            answer -> {
              Answer.ProvenGrant proven =
                  AnswerHandler.requireType(Answer.ProvenGrant.class, answer);
              GrantChecks.verifyGrant(caller.getProofs(), address.ledger(), call, key, proven);
              caller.recordCertificate(proven.header().certificate());
              return findCurrent(proven.grant(), proven.header());
            });
    return Scheduler.mapNotFound(grant).thenApply(found -> found.flatMap(Function.identity()));
  }

  /**
   * Returns the succession to key that ledger has saved.
   *
   * @param waits whether to retry until there is one; otherwise a majority confirms its absence
   */
  CompletableFuture<Optional<Result.KeySuccession>> readSuccession(
      int ledger, Signer key, boolean waits, long deadlineNs) {
    PublicKey publicKey = key.getPublicKey();
    AnswerHandler<Result.KeySuccession> handler =
        answer ->
            GrantChecks.verifySuccession(
                caller.getProofs(),
                ledger,
                publicKey,
                AnswerHandler.requireType(Answer.Outcome.class, answer).proof());
    return Scheduler.mapNotFound(
        caller.startCall(
            ledger,
            new Call.GetKeySuccession(publicKey),
            new ReadKey(key, ledger),
            deadlineNs,
            waits
                ? handler
                : handler.withDisposition(
                    AnswerHandler.Disposition.FAIL_IF_CONFIRMED, ProblemCode.NOT_FOUND)));
  }

  private static Optional<Grant> findCurrent(Grant grant, HeaderProof proof) {
    long timeMillis = proof.getHeader().timeMillis();
    return grant.isOpenAt(timeMillis)
        ? Optional.of(grant.advancePeriod(timeMillis))
        : Optional.empty();
  }

  private <T> CompletableFuture<T> startCall(
      WalletReader wallet, Call call, long deadlineNs, AnswerHandler<T> handler) {
    return caller.startCall(
        wallet.address().ledger(),
        call,
        wallet.credentials(),
        deadlineNs,
        handler.withDisposition(
            AnswerHandler.Disposition.FAIL_IF_CONFIRMED,
            ProblemCode.NOT_FOUND,
            ProblemCode.UNAUTHORIZED));
  }
}
