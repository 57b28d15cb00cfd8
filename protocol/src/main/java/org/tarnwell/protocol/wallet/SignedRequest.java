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
import org.tarnwell.protocol.encoding.Since;

/**
 * A request and a signature. Checking the signature needs no state; execution decides whether the
 * signer may sign for the wallet.
 *
 * @param signer null exactly if it is the key of the wallet's address
 * @param batchPath the path from the request to the signed {@link RequestBatch}; null if the
 *     request itself is signed
 */
public record SignedRequest(
    Request request,
    Signature signature,
    @Since(2) @Nullable PublicKey signer,
    @Since(2) @Nullable MerklePath batchPath)
    implements Signed {
  public static final int MAX_PATH_LENGTH = Integer.numberOfTrailingZeros(Limits.MAX_SIGNED_BATCH);

  /** Larger batches lengthen every path and save under a microsecond per request. */
  private static final int BATCH_SIZE = 256;

  public SignedRequest {
    if (signer != null && signer.equals(request.wallet().key())) {
      throw new IllegalArgumentException(
          "signer must be omitted if it is the key of the wallet's address");
    }
    if (batchPath != null && batchPath.siblings().size() > MAX_PATH_LENGTH) {
      throw new IllegalArgumentException(
          "batchPath has "
              + batchPath.siblings().size()
              + " siblings; the limit is "
              + MAX_PATH_LENGTH);
    }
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
    return signRequests(signer, requests, null);
  }

  /** Each signature also binds signer to session, unless that is null. */
  public static List<SignedRequest> signRequests(
      Signer signer, List<Request> requests, @Nullable TagSession session) {
    Hash binding = session == null ? null : session.computeBinding(signer.getPublicKey());
    List<SignedRequest> signed = new ArrayList<>(requests.size());
    for (int start = 0; start < requests.size(); start += BATCH_SIZE) {
      List<Request> batch = requests.subList(start, Math.min(requests.size(), start + BATCH_SIZE));
      if (batch.size() == 1 && binding == null) {
        signed.add(signRequest(signer, batch.getFirst()));
        continue;
      }
      MerkleTree tree = new MerkleTree(batch.stream().map(Hashing::hashRecord).toList());
      Hash root = binding == null ? tree.getRoot() : Hashing.combineHashes(tree.getRoot(), binding);
      Signature signature = signer.signRecord(new RequestBatch(root));
      for (int index = 0; index < batch.size(); index++) {
        Request request = batch.get(index);
        MerklePath path = binding == null ? tree.getPath(index) : extendPath(tree, index, binding);
        signed.add(new SignedRequest(request, signature, findSignerField(signer, request), path));
      }
    }
    return signed;
  }

  private static MerklePath extendPath(MerkleTree tree, int index, Hash rightSibling) {
    List<Hash> siblings = new ArrayList<>(tree.getPath(index).siblings());
    siblings.add(rightSibling);
    return new MerklePath(index, siblings);
  }

  /** Returns the hash that is a {@link TagSession.Binding} if the request has tags. */
  public @Nullable Hash findLastSibling() {
    return batchPath == null || batchPath.siblings().isEmpty()
        ? null
        : batchPath.siblings().getLast();
  }

  public PublicKey getSigner() {
    return signer == null ? request.wallet().key() : signer;
  }

  /** Returns a check that is equal for all requests of one batch. */
  @Override
  public SignatureCheck createCheck() {
    Hash digest = Hashing.hashRecord(request);
    if (batchPath != null) {
      digest = Hashing.hashRecord(new RequestBatch(batchPath.computeRoot(digest)));
    }
    return new SignatureCheck(getSigner(), digest, signature);
  }

  private static @Nullable PublicKey findSignerField(Signer signer, Request request) {
    return signer.getPublicKey().equals(request.wallet().key()) ? null : signer.getPublicKey();
  }
}
