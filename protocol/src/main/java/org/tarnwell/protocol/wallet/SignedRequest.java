package org.tarnwell.protocol.wallet;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Since;

/**
 * A request and a signature. Checking the signature needs no state; execution decides whether the
 * signer may sign for the wallet.
 *
 * @param signer null exactly if it is the key of the wallet's address
 * @param batchPath the path from the request to the signed {@link RequestBatch}; null if the
 *     request itself is signed
 * @param delegation null unless its session key has signed for the signer; batchPath then starts at
 *     the request's {@link Delegation.Leaf}
 */
public record SignedRequest(
    Request request,
    Signature signature,
    @Since(2) @Nullable PublicKey signer,
    @Since(2) @Nullable MerklePath batchPath,
    @Since(5) @Nullable Delegation delegation)
    implements Signed {
  public static final int MAX_PATH_LENGTH = Integer.numberOfTrailingZeros(Limits.MAX_SIGNED_BATCH);

  /** A delegation is smaller than 4 hashes, so the bound on a batched request's size holds. */
  private static final int MAX_DELEGATED_PATH_LENGTH = MAX_PATH_LENGTH - 4;

  public static final int MAX_SESSION_BATCH = 1 << MAX_DELEGATED_PATH_LENGTH;

  /** Larger batches lengthen every path and save under a microsecond per request. */
  private static final int BATCH_SIZE = 256;

  public SignedRequest {
    if (signer != null && signer.equals(request.wallet().key())) {
      throw new IllegalArgumentException(
          "signer must be omitted if it is the key of the wallet's address");
    }
    int maxPathLength = delegation == null ? MAX_PATH_LENGTH : MAX_DELEGATED_PATH_LENGTH;
    if (batchPath != null && batchPath.siblings().size() > maxPathLength) {
      throw new IllegalArgumentException(
          "batchPath has "
              + batchPath.siblings().size()
              + " siblings; the limit is "
              + maxPathLength);
    }
    if (delegation != null && (batchPath == null || !delegation.coversRequest(request))) {
      throw new IllegalArgumentException(
          "a request with a delegation must be a transfer with a batchPath, and its expiry="
              + request.expiry()
              + " must be at most "
              + delegation.expiry());
    }
  }

  public SignedRequest(
      Request request,
      Signature signature,
      @Nullable PublicKey signer,
      @Nullable MerklePath batchPath) {
    this(request, signature, signer, batchPath, null);
  }

  /** Wraps the signature of request by the key of its wallet's address. */
  public SignedRequest(Request request, Signature signature) {
    this(request, signature, null, null);
  }

  public static SignedRequest signRequest(Signer signer, Request request) {
    return new SignedRequest(
        request, signer.signRecord(request), findSignerField(signer, request), null);
  }

  /** Signs any number of requests, in order, with one signature per batch. */
  public static List<SignedRequest> signRequests(Signer signer, List<Request> requests) {
    List<SignedRequest> signed = new ArrayList<>(requests.size());
    for (int start = 0; start < requests.size(); start += BATCH_SIZE) {
      List<Request> batch = requests.subList(start, Math.min(requests.size(), start + BATCH_SIZE));
      if (batch.size() == 1) {
        signed.add(signRequest(signer, batch.getFirst()));
        continue;
      }
      MerkleTree tree = new MerkleTree(batch.stream().map(Hashing::hashRecord).toList());
      Signature signature = signer.signRecord(new RequestBatch(tree.getRoot()));
      for (int index = 0; index < batch.size(); index++) {
        Request request = batch.get(index);
        signed.add(
            new SignedRequest(
                request, signature, findSignerField(signer, request), tree.getPath(index)));
      }
    }
    return signed;
  }

  /**
   * Returns up to MAX_SESSION_BATCH requests with one signature of sessionKey in place of their
   * own, which the caller must have produced.
   *
   * @param delegations for each request, that of its signer to sessionKey
   */
  public static List<SignedRequest> signWithSession(
      Signer sessionKey, List<SignedRequest> requests, List<Delegation> delegations) {
    MerkleTree tree = new MerkleTree(requests.stream().map(SignedRequest::hashLeaf).toList());
    Signature signature = sessionKey.signRecord(new RequestBatch(tree.getRoot()));
    List<SignedRequest> signed = new ArrayList<>(requests.size());
    for (int index = 0; index < requests.size(); index++) {
      SignedRequest own = requests.get(index);
      signed.add(
          new SignedRequest(
              own.request, signature, own.signer, tree.getPath(index), delegations.get(index)));
    }
    return signed;
  }

  private Hash hashLeaf() {
    return Hashing.hashRecord(new Delegation.Leaf(getSigner(), request));
  }

  /** Returns the key whose rights apply, which is never a session's. */
  public PublicKey getSigner() {
    return signer == null ? request.wallet().key() : signer;
  }

  /** Returns the checks that {@link #verifySignatures} consists of. */
  public List<SignatureCheck> listChecks() {
    return delegation == null
        ? List.of(createCheck())
        : List.of(createCheck(), delegation.createCheck(getSigner(), request.wallet()));
  }

  @Override
  public boolean verifySignatures(Verifier verifier) {
    return verifier.verifySignature(createCheck())
        && (delegation == null
            || verifier.verifyLongLivedSignature(
                delegation.createCheck(getSigner(), request.wallet())));
  }

  /** Returns a check that is equal for all requests of one batch. */
  private SignatureCheck createCheck() {
    Hash digest = delegation == null ? Hashing.hashRecord(request) : hashLeaf();
    if (batchPath != null) {
      digest = Hashing.hashRecord(new RequestBatch(batchPath.computeRoot(digest)));
    }
    return new SignatureCheck(
        delegation == null ? getSigner() : delegation.sessionKey(), digest, signature);
  }

  private static @Nullable PublicKey findSignerField(Signer signer, Request request) {
    return signer.getPublicKey().equals(request.wallet().key()) ? null : signer.getPublicKey();
  }
}
