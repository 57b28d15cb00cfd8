package org.tarnwell.client;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Gives the transfers that travel to a ledger together one signature of a session key, in place of
 * their wallets' (docs/protocol-sessions.md). It signs only what one of this client's wallets has
 * just signed, and delays no request. Thread-safe.
 */
final class SessionSigner {
  /** A stolen session key can pay for this long, plus the lifetime of a request. */
  private static final int SESSION_BLOCKS = 120;

  /** Replacing fewer signatures saves less than new delegations can cost. */
  private static final int MIN_REPLACED_SIGNATURES = 3;

  /** Twice as many would add a stored hash to each request, and save 1/64 of a check. */
  private static final int MAX_BATCH_SIZE = 32;

  /** A request with a longer path already shares its signature with over 8 others. */
  private static final int MAX_REPLACED_PATH_LENGTH = 3;

  private static final int RECENT_SLOT_COUNT = 4096;

  /** The key of one ledger's transfers, which exists only in memory. */
  record Session(Signer key, long expiry) {}

  /** A request that this client has signed, and its signer's delegation to session. */
  record DelegatedRequest(SignedRequest signed, Session session, Delegation delegation) {}

  private final Map<Integer, Session> sessionsByLedger = new ConcurrentHashMap<>();

  /** Direct-mapped. It bridges the moment between signing a request and sending it. */
  private final AtomicReferenceArray<@Nullable DelegatedRequest> recentRequests =
      new AtomicReferenceArray<>(RECENT_SLOT_COUNT);

  /** Returns the function that signs a batch of wallet's requests with signer. */
  Function<List<Request>, List<SignedRequest>> createBatchSigner(Signer signer, Address wallet) {
    return new WalletSigner(signer, wallet)::signRequests;
  }

  private final class WalletSigner {
    private final Signer signer;
    private final Address wallet;

    // Guarded by this.
    private long lastTransferExpiry = Long.MIN_VALUE;
    private @Nullable Delegation delegation;

    WalletSigner(Signer signer, Address wallet) {
      this.signer = signer;
      this.wallet = wallet;
    }

    List<SignedRequest> signRequests(List<Request> requests) {
      List<SignedRequest> batch = SignedRequest.signRequests(signer, requests);
      for (SignedRequest signed : batch) {
        MerklePath path = signed.batchPath();
        if (signed.request().action() instanceof Action.Transfer
            && (path == null || path.siblings().size() <= MAX_REPLACED_PATH_LENGTH)) {
          delegateIfRepeated(signed);
        }
      }
      return batch;
    }

    /** A delegation costs a signature and a check, so it pays only for a wallet that repeats. */
    private synchronized void delegateIfRepeated(SignedRequest signed) {
      long expiry = signed.request().expiry();
      boolean isRepeated = expiry - SESSION_BLOCKS <= lastTransferExpiry;
      lastTransferExpiry = expiry;
      if (!isRepeated) {
        return;
      }
      Session session = getSession(wallet.ledger(), expiry, signer.getNetworkId());
      if (delegation == null || delegation.expiry() != session.expiry()) {
        delegation =
            Delegation.signDelegation(
                signer, wallet, session.key().getPublicKey(), session.expiry());
      }
      recentRequests.set(getSlot(signed), new DelegatedRequest(signed, session, delegation));
    }
  }

  /** Returns ledger's session, or a later one if that ends before requestExpiry. */
  private Session getSession(int ledger, long requestExpiry, Hash networkId) {
    return sessionsByLedger.compute(
        ledger,
        (_, current) -> {
          if (current != null && current.expiry() >= requestExpiry) {
            return current;
          }
          byte[] seed = new byte[Hash.LENGTH];
          new SecureRandom().nextBytes(seed);
          return new Session(
              new Signer(Ed25519.SCHEME, networkId, seed), requestExpiry + SESSION_BLOCKS);
        });
  }

  /** Returns null unless this client has just signed exactly that request, with a delegation. */
  @Nullable DelegatedRequest takeDelegatedRequest(SignedRequest signed) {
    int slot = getSlot(signed);
    DelegatedRequest recent = recentRequests.get(slot);
    if (recent == null || !recent.signed().equals(signed)) {
      return null;
    }
    recentRequests.compareAndSet(slot, recent, null);
    return recent;
  }

  private static int getSlot(SignedRequest signed) {
    Request request = signed.request();
    return (request.id().hashCode() ^ request.wallet().key().hashCode()) & (RECENT_SLOT_COUNT - 1);
  }

  /** Returns the calls of attempts, in order, with a session's signature wherever that pays. */
  static List<LedgerCall> signCalls(List<NodeBatcher.Attempt> attempts) {
    List<LedgerCall> calls = new ArrayList<>(attempts.size());
    Map<Session, List<Integer>> indexesBySession = new HashMap<>();
    for (NodeBatcher.Attempt attempt : attempts) {
      if (attempt.delegated() != null) {
        indexesBySession
            .computeIfAbsent(attempt.delegated().session(), _ -> new ArrayList<>())
            .add(calls.size());
      }
      calls.add(attempt.call());
    }
    for (List<Integer> indexes : indexesBySession.values()) {
      int batchCount = Math.ceilDiv(indexes.size(), MAX_BATCH_SIZE);
      for (int batch = 0; batch < batchCount; batch++) {
        replaceSignatures(
            attempts,
            indexes.subList(
                indexes.size() * batch / batchCount, indexes.size() * (batch + 1) / batchCount),
            calls);
      }
    }
    return calls;
  }

  private static void replaceSignatures(
      List<NodeBatcher.Attempt> attempts, List<Integer> indexes, List<LedgerCall> calls) {
    List<DelegatedRequest> batch =
        indexes.stream()
            .map(index -> Objects.requireNonNull(attempts.get(index).delegated()))
            .toList();
    if (batch.stream()
            .map(request -> request.signed().signature())
            .distinct()
            .limit(MIN_REPLACED_SIGNATURES)
            .count()
        < MIN_REPLACED_SIGNATURES) {
      return;
    }
    List<SignedRequest> replacements =
        SignedRequest.signWithSession(
            batch.getFirst().session().key(),
            batch.stream().map(DelegatedRequest::signed).toList(),
            batch.stream().map(DelegatedRequest::delegation).toList());
    for (int index = 0; index < indexes.size(); index++) {
      LedgerCall call = calls.get(indexes.get(index));
      calls.set(
          indexes.get(index),
          new LedgerCall(
              call.ledger(),
              call.escalate(),
              new Call.Submit(replacements.get(index)),
              call.credential()));
    }
  }
}
