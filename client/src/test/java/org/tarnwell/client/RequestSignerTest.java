package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

class RequestSignerTest {
  @Test
  void signsFirstRequestAtOnceAndSharesSignaturesInABurst() {
    Signer key = new Signer(Ed25519.SCHEME, Hash.ZERO, new byte[32]);
    Address wallet = new Address(0, key.getPublicKey());
    List<Request> requests =
        IntStream.range(0, 1000)
            .mapToObj(index -> new Request(wallet, new UUID(1, index), 5, new Action.Open()))
            .toList();
    Scheduler scheduler = new Scheduler();
    try {
      RequestSigner signer =
          new RequestSigner(
              batch -> SignedRequest.signRequests(key, batch), scheduler, new QueueingDelay());
      List<CompletableFuture<SignedRequest>> futures =
          requests.stream().map(signer::signRequest).toList();
      List<SignedRequest> signed = futures.stream().map(CompletableFuture::join).toList();
      Verifier verifier = new Verifier(Ed25519.SCHEME, Hash.ZERO);
      assertThat(signed).extracting(SignedRequest::request).isEqualTo(requests);
      assertThat(signed).allMatch(request -> request.verifySignatures(verifier));
      assertThat(signed.getFirst().batchPath()).isNull();
      assertThat(signed.stream().map(SignedRequest::signature).distinct()).hasSizeLessThan(500);
    } finally {
      scheduler.stopThreads();
    }
  }
}
