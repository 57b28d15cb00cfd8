package org.tarnwell.client;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.AgreementKey;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTags;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.TagSession;

/**
 * Adds request tags (docs/protocol-tags.md) while the client's keys repeat on a ledger. It tags
 * only what it signs itself, and no request waits for a key. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class RequestTagger {
  /** For how long a stolen session key can stand for the signing keys that were bound to it. */
  private static final int SESSION_BLOCKS = 360;

  /** Below this share of repeated keys, tags cost the members more checks than they save. */
  private static final double MIN_REPEAT_SHARE = 0.4;

  /** The share follows this many signatures, so a new client tags after about 33 repeats. */
  private static final int REPEAT_SHARE_SIGNATURES = 64;

  private static final int RECENT_TAG_SLOTS = 4096;

  private record MemberKey(CompletableFuture<MacKey> key, long retryNs) {}

  private record Session(TagSession id, AgreementKey key, Map<Integer, MemberKey> memberKeys) {}

  private record Quorum(TagSession session, int epoch, List<MacKey> memberKeys) {}

  private record TaggedSignature(Signature signature, RequestTags tags) {}

  private static final class LedgerState {
    /** A lost update only delays the average. */
    volatile double repeatShare;

    volatile @Nullable Quorum quorum;
  }

  private final LedgerCaller caller;
  private final Map<Integer, LedgerState> ledgers = new ConcurrentHashMap<>();

  /** Direct-mapped. It bridges the moment between signing a request and sending it. */
  private final AtomicReferenceArray<@Nullable TaggedSignature> recentTags =
      new AtomicReferenceArray<>(RECENT_TAG_SLOTS);

  private final AtomicBoolean isCreatingSession = new AtomicBoolean();
  private volatile @Nullable Session session;

  RequestTagger(LedgerCaller caller) {
    this.caller = caller;
  }

  /** Returns the function that signs a batch of one wallet's requests. */
  Function<List<Request>, List<SignedRequest>> createBatchSigner(Signer signer, int ledger) {
    LedgerState state = ledgers.computeIfAbsent(ledger, _ -> new LedgerState());
    AtomicBoolean hasSigned = new AtomicBoolean();
    return requests -> {
      // A recovery key signs only these, and the session must not outlive it in memory.
      if (requests.stream().anyMatch(request -> request.action() instanceof Action.KeyChange)) {
        return SignedRequest.signRequests(signer, requests);
      }
      double share = state.repeatShare;
      state.repeatShare =
          share + ((hasSigned.getAndSet(true) ? 1 : 0) - share) / REPEAT_SHARE_SIGNATURES;
      Quorum quorum =
          share < MIN_REPEAT_SHARE ? null : findQuorum(ledger, state, requests.getLast().expiry());
      return quorum == null
          ? SignedRequest.signRequests(signer, requests)
          : signWithTags(signer, requests, quorum);
    };
  }

  private List<SignedRequest> signWithTags(Signer signer, List<Request> requests, Quorum quorum) {
    List<SignedRequest> signed = SignedRequest.signRequests(signer, requests, quorum.session());
    Signature previous = null;
    for (SignedRequest request : signed) {
      if (!request.signature().equals(previous)) {
        previous = request.signature();
        RequestTags tags =
            RequestTags.createTags(
                quorum.session(), quorum.epoch(), quorum.memberKeys(), request.createCheck());
        recentTags.set(getSlot(previous), new TaggedSignature(previous, tags));
      }
    }
    return signed;
  }

  /** Returns the tags of a request that this client has just signed, or null. */
  @Nullable RequestTags findTags(SignedRequest request) {
    TaggedSignature recent = recentTags.get(getSlot(request.signature()));
    return recent != null && recent.signature().equals(request.signature()) ? recent.tags() : null;
  }

  private static int getSlot(Signature signature) {
    return signature.hashCode() & (RECENT_TAG_SLOTS - 1);
  }

  /** Returns null, and starts to get what is missing, unless every member's key is known. */
  private @Nullable Quorum findQuorum(int ledger, LedgerState state, long requestExpiry) {
    Session current = session;
    if (current == null || current.id().expiry() < requestExpiry) {
      createSession(requestExpiry + SESSION_BLOCKS);
      return null;
    }
    LedgerRoute route = caller.getDirectory(ledger).findRoute();
    if (route == null) {
      return null;
    }
    EpochRecord epoch = route.getCurrentEpoch();
    Quorum cached = state.quorum;
    if (cached != null
        && cached.epoch() == epoch.epoch()
        && cached.session().equals(current.id())) {
      return cached;
    }
    List<MacKey> keys = new ArrayList<>();
    for (int member : epoch.listMembers()) {
      CompletableFuture<MacKey> key = fetchMemberKey(current, route, member);
      if (key.isDone()) {
        keys.add(key.resultNow());
      }
    }
    if (keys.size() < epoch.members().size()) {
      return null;
    }
    Quorum quorum = new Quorum(current.id(), epoch.epoch(), keys);
    state.quorum = quorum;
    return quorum;
  }

  private void createSession(long expiry) {
    if (isCreatingSession.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            byte[] secret = new byte[Hash.LENGTH];
            new SecureRandom().nextBytes(secret);
            AgreementKey key = new AgreementKey(Hash.wrapArray(secret));
            session =
                new Session(
                    new TagSession(key.getPublicKey(), expiry), key, new ConcurrentHashMap<>());
            isCreatingSession.set(false);
          });
    }
  }

  /**
   * Asks member for its public key, at most once a block until it answers. The answer needs no
   * signature, because a false key only makes the member check signatures.
   */
  private CompletableFuture<MacKey> fetchMemberKey(Session current, LedgerRoute route, int member) {
    long nowNs = System.nanoTime();
    MemberKey held = current.memberKeys().get(member);
    if (held != null && (held.key().isDone() || nowNs - held.retryNs() < 0)) {
      return held.key();
    }
    // A race only repeats the call.
    CompletableFuture<MacKey> key = held == null ? new CompletableFuture<>() : held.key();
    current.memberKeys().put(member, new MemberKey(key, nowNs + caller.getTiming().blockNs()));
    LedgerCall call = new LedgerCall(route.fact().ledger().id(), true, new Call.GetAgreementKey());
    for (LedgerRoute.Node node : route.members()) {
      if (node.id() == member) {
        caller.sendAttempt(
            node.url(),
            new NodeBatcher.Attempt(call, key, answer -> deriveKey(current, answer, key)));
      }
    }
    return key;
  }

  private static void deriveKey(Session current, Answer answer, CompletableFuture<MacKey> result) {
    MacKey key =
        answer instanceof Answer.AgreementKey member
            ? current.key().deriveMacKey(member.key())
            : null;
    if (key != null) {
      result.complete(key);
    }
  }
}
