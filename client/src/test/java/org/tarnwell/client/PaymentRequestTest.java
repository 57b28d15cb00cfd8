package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;

/** Runs test-vectors/payment-requests.json. Regenerate the file with -DupdateVectors. */
class PaymentRequestTest {
  private static final PaymentRequest PLAIN = createRequest("");
  private static final PaymentRequest REQUEST = createRequest("a+b &é=*~!'()");

  record Vectors(List<ValidCase> valid, List<String> invalidUris) {}

  /** payment is the first attempt, and result its RequestPayment. */
  record ValidCase(
      String uri,
      List<String> equivalentUris,
      Address recipient,
      long amount,
      String reference,
      long expires,
      UUID nonce,
      UUID id,
      UUID lookupId,
      List<UUID> attemptIds,
      Request payment,
      Bytes paymentEncoding,
      Result result,
      Hash resultHash) {}

  @Test
  void fileMatchesTheImplementation() throws IOException {
    Path file =
        Path.of(System.getProperty("tarnwell.root"), "test-vectors", "payment-requests.json");
    Vectors expected =
        new Vectors(List.of(createCase(PLAIN), createCase(REQUEST)), listInvalidUris());
    if (System.getProperty("updateVectors") != null) {
      Files.writeString(file, Json.writeIndented(expected));
    }
    Vectors vectors = Json.readValue(Vectors.class, Files.readAllBytes(file));
    assertThat(vectors).isEqualTo(expected);
    for (ValidCase valid : vectors.valid) {
      assertThat(PaymentRequest.parseUri(valid.uri).id()).isEqualTo(valid.id);
      assertThat(
              valid.equivalentUris.stream()
                  .map(PaymentRequest::parseUri)
                  .map(PaymentRequest::toUri))
          .containsOnly(valid.uri);
    }
    for (String uri : vectors.invalidUris) {
      assertThatIllegalArgumentException().as(uri).isThrownBy(() -> PaymentRequest.parseUri(uri));
    }
  }

  @Test
  void encodesEveryReservedCharacter() {
    assertThat(REQUEST.toUri()).contains("&reference=a%2Bb%20%26%C3%A9%3D%2A~%21%27%28%29&");
  }

  /** In an altered URI, the checksum would refuse these values even without their own checks. */
  @Test
  void refusesInvalidTerms() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PaymentRequest.createRequest(PLAIN.recipient(), 0, "", null))
        .withMessageContaining("amount=0");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PaymentRequest.parseUri(PLAIN.toUri() + "&reference=%FF"))
        .withMessageContaining("UTF-8");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> PaymentRequest.parseUri(PLAIN.toUri().replace("=1800000000", "=1800000000000")))
        .withMessageContaining("expires");
  }

  @Test
  void errorNamesTheInvalidParameter() {
    for (String parameter :
        List.of("amount=9999999999999999999", "expires=9999999999999999999", "reference=50%")) {
      String name = parameter.substring(0, parameter.indexOf('='));
      String uri = REQUEST.toUri().replaceFirst(name + "=[^&]*", parameter);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> PaymentRequest.parseUri(uri))
          .withMessageContaining(parameter);
    }
  }

  @Test
  void refusesEveryTruncation() {
    String uri = REQUEST.toUri();
    for (int length = 0; length < uri.length(); length++) {
      String truncated = uri.substring(0, length);
      assertThatIllegalArgumentException().isThrownBy(() -> PaymentRequest.parseUri(truncated));
    }
  }

  @Test
  void mutatedUriIsRefusedOrUnchangedInMeaning() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int run = 0; run < 20_000; run++) {
      StringBuilder uri = new StringBuilder(REQUEST.toUri());
      int index = random.nextInt(uri.length());
      uri.replace(index, index + random.nextInt(3), String.valueOf((char) random.nextInt(160)));
      PaymentRequest parsed;
      try {
        parsed = PaymentRequest.parseUri(uri.toString());
      } catch (IllegalArgumentException _) {
        continue;
      }
      acceptedCount++;
      assertThat(parsed).isEqualTo(REQUEST);
    }
    assertThat(acceptedCount).isPositive();
  }

  @Test
  void refusesALifetimeThatNoLedgerAccepts() {
    Instant expiry = Instant.now().plus(Duration.ofDays(91));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PaymentRequest.createRequest(PLAIN.recipient(), 1, "", expiry))
        .withMessageContaining("90 days");
  }

  private static PaymentRequest createRequest(String reference) {
    return new PaymentRequest(
        NetworkFixture.RECIPIENT,
        4500,
        reference,
        Instant.ofEpochSecond(1_800_000_000),
        UUID.fromString("f81d4fae-7dec-41d0-a765-00a0c91e6bf6"));
  }

  private static ValidCase createCase(PaymentRequest request) {
    String uri = request.toUri();
    List<UUID> attemptIds =
        Stream.of(0, 1, 254)
            .map(attempt -> RequestIds.deriveAttemptId(request.id(), attempt))
            .toList();
    Address payer = new Address(0, NetworkFixture.SENDER.getPublicKey());
    Request payment =
        new Request(
            payer,
            attemptIds.getFirst(),
            130,
            new Action.Transfer(
                request.recipient(), request.amount(), 1, request.reference(), request.getTerms()));
    Result.RequestPayment result =
        new Result.RequestPayment(request.recipient().key(), request.id(), payer, payment.id());
    return new ValidCase(
        uri,
        List.of(
            " " + uri + "\r\n",
            uri.replace("tarnwell:", "tarnwell://"),
            request.reference().isEmpty() ? uri.toUpperCase(Locale.ROOT) : uri.replace("%2B", "+")),
        request.recipient(),
        request.amount(),
        request.reference(),
        request.expiry().getEpochSecond(),
        request.nonce(),
        request.id(),
        RequestTerms.computeLookupId(request.id()),
        attemptIds,
        payment,
        Bytes.wrapArray(Encoding.encodeValue(Request.class, payment)),
        result,
        Hashing.hashRecord(result));
  }

  private static List<String> listInvalidUris() {
    String uri = PLAIN.toUri();
    List<String> uris = new ArrayList<>();
    for (String amount :
        List.of("45", "0", "-1", "+4500", "4500.0", "04500", "9223372036854775808")) {
      uris.add(uri.replace("amount=4500", "amount=" + amount));
    }
    for (String suffix :
        List.of(
            "&",
            "&amount=4500",
            "&fee=2",
            "&reference=x",
            "&reference=%",
            "&reference=%FF",
            "&reference=a b")) {
      uris.add(uri + suffix);
    }
    uris.add(uri.replace("1800000000", "1800000001"));
    uris.add(uri.replace("1800000000", "1800000000000"));
    uris.add(uri.substring(0, uri.indexOf("&id=")));
    uris.add(REQUEST.toUri().toUpperCase(Locale.ROOT));
    uris.add(
        "tarnwell:" + PLAIN.recipient() + "?id=01900000-0000-7000-8000-000000000100&amount=4500");
    return uris;
  }
}
