package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** No node obtains a signature that is valid after the ledger has forgotten its id. */
class SignatureLifetimeTest extends NetworkFixture {
  @Test
  void concurrentPaymentDisclosesNoNewSignatureOfAPaidId() {
    RequestResult original = wallet.sendPayment(ID, RECIPIENT, 5, "").join();
    Request paid = listSubmissions().findFirst().orElseThrow().request();
    source.chainHeight = 1000;
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();
    network.receivedCalls.clear();

    // RequestSigner groups by a window of 10 ms, so only some bursts share a signature.
    while (listSubmissions().filter(sent -> sent.batchPath() != null).count() < 30) {
      CompletableFuture<RequestResult> before = wallet.sendPayment(RECIPIENT, 1, "");
      CompletableFuture<RequestResult> repeat = wallet.sendPayment(ID, RECIPIENT, 5, "");
      CompletableFuture<SignedRequest> prepared = wallet.preparePayment(ID, RECIPIENT, 5, "");
      CompletableFuture<RequestResult> after = wallet.sendPayment(RECIPIENT, 1, "");
      CompletableFuture.allOf(before, after, wallet.sendPayment(RECIPIENT, 1, "")).join();
      assertThat(repeat.join()).isEqualTo(original);
      assertThat(prepared.join().batchPath()).isNull();
    }

    assertThat(listSubmissions()).noneMatch(sent -> sent.request().id().equals(ID));
    assertThat(listSubmissions()).noneMatch(sent -> isSibling(sent, paid));
  }

  /** Returns whether paid, with the expiry of sent, is sent's sibling in its batch. */
  private static boolean isSibling(SignedRequest sent, Request paid) {
    Request candidate =
        new Request(paid.wallet(), paid.id(), sent.request().expiry(), paid.action());
    MerklePath path = sent.batchPath();
    return path != null && path.siblings().contains(Hashing.hashRecord(candidate));
  }

  @Test
  void headerOfOneLedgerSetsNoClockOfAnother() {
    ChainClock clock =
        new ChainClock(new Timing(Duration.ofHours(1).toNanos()), InstantSource.system());
    clock.observeHeader(1, 400);
    assertThat(clock.isFresh(0)).isFalse();
    assertThat(clock.estimateHeight(1)).isEqualTo(400);

    clock.observeFact(200);
    assertThat(clock.estimateHeight(1)).isEqualTo(200);
    clock.observeHeader(1, 201);
    assertThat(clock.estimateHeight(1)).isEqualTo(201);
    assertThat(clock.estimateHeight(0)).isEqualTo(200);
    clock.observeHeader(0, 204);
    assertThat(clock.estimateHeightForExpiry(0)).isEqualTo(200);
  }

  /** The chain's fact refutes 400 too, but allows 203. */
  @ParameterizedTest
  @ValueSource(longs = {203, 400})
  void refutedCertificateOfFormerMembersSetsNoExpiry(long forgedHeight) {
    source.saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO);
    source.saveHeader(Hash.ZERO, Hash.ZERO, Hash.ZERO);
    source.startEpoch(0, List.of(1, 4, 5));
    network.ledgers.forEach(ledger -> ledger.chainHeight = 200);
    Header forged =
        new Header(
            0,
            1,
            1,
            Hash.ZERO,
            forgedHeight,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0,
            source.timeMillis);
    Answer forgedHead =
        new Answer.Head(
            FakeLedger.signHeader(forged, Attestation.Kind.COSIGN, List.of(2, 3)).certificate());
    network.behaviors.put(
        0,
        call -> call.call() instanceof Call.GetHead ? forgedHead : network.answerByRole(0, call));
    openClient(LONG_BLOCK_MS, ClientOptions.DEFAULTS);
    client.prefetchRoutes().join();

    assertThat(client.getHead(0).join().header().chainHeight()).isEqualTo(200);
    assertThat(client.chooseExpiry(0).join()).isEqualTo(230);
    assertThat(client.chooseExpiry(1).join()).isEqualTo(230);

    assertThat(wallet.sendPayment(RECIPIENT, 5, "").join().status()).isEqualTo(Status.COMPLETED);
    assertThat(listSubmissions()).allMatch(sent -> sent.request().expiry() == 201);
  }
}
