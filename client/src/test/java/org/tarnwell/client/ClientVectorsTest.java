package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.verification.PageChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Request;

/** Runs test-vectors/client.json. Regenerate the file with -DupdateVectors. */
class ClientVectorsTest {
  private static ClientVectors vectors;
  private static Verifier verifier;

  /** Shared, so that invalid cases also meet a cache that holds their valid counterparts. */
  private static ProofVerifier proofs;

  @BeforeAll
  static void readVectors() throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", "client.json");
    if (System.getProperty("updateVectors") != null) {
      Files.writeString(file, Json.writeIndented(new ClientVectorBuilder().buildVectors()));
    }
    vectors = Json.readValue(ClientVectors.class, Files.readAllBytes(file));
    verifier = new Verifier(Ed25519.SCHEME, vectors.networkId());
    proofs = createProofVerifier(vectors.epochs());
  }

  @Test
  void fileMatchesItsBuilder() {
    assertThat(vectors.equals(new ClientVectorBuilder().buildVectors()))
        .as("client.json is current")
        .isTrue();
  }

  @Test
  void verifiesRequests() {
    for (ClientVectors.RequestCase vector : vectors.requests()) {
      Signer signer = new Signer(Ed25519.SCHEME, vectors.networkId(), vector.seed().getArray());
      assertThat(signer.signDigest(vector.hash()).equals(vector.signed().signature()))
          .as(vector.description())
          .isEqualTo(vector.valid());
      assertThat(vector.signed().verifySignatures(verifier))
          .as(vector.description())
          .isEqualTo(vector.valid());
    }
  }

  @Test
  void verifiesOutcomes() {
    for (ClientVectors.OutcomeCase vector : vectors.outcomes()) {
      Request request = vector.request();
      String verdict =
          !isValid(
                  () ->
                      OutcomeChecks.verifyOutcome(
                          proofs, request.wallet(), request.id(), vector.outcome()))
              ? "invalid"
              : OutcomeChecks.hasSameContent(request, vector.outcome().proof().result())
                  ? "valid"
                  : "conflict";
      assertThat(verdict).as(vector.description()).isEqualTo(vector.verdict());
    }
  }

  @Test
  void verifiesReceipts() {
    for (ClientVectors.ReceiptCase vector : vectors.receipts()) {
      ProofVerifier caseProofs =
          vector.epochs() == null ? proofs : createProofVerifier(vector.epochs());
      assertThat(isValid(() -> OutcomeChecks.verifyReceipt(caseProofs, vector.receipt())))
          .as(vector.description())
          .isEqualTo(vector.valid());
    }
  }

  @Test
  void verifiesPages() {
    for (ClientVectors.PageCase vector : vectors.pages()) {
      assertThat(
              isValid(
                  () ->
                      PageChecks.verifyRead(proofs, vector.ledger(), vector.read(), vector.page())))
          .as(vector.description())
          .isEqualTo(vector.valid());
    }
  }

  @Test
  void refusesEveryFlippedByteOfAReceipt() {
    byte[] encoding = Encoding.encodeValue(Receipt.class, vectors.receipts().getFirst().receipt());
    Random random = new Random(1);
    for (int index = 0; index < encoding.length; index++) {
      byte[] corrupt = encoding.clone();
      corrupt[index] ^= (byte) (1 << random.nextInt(8));
      assertThat(
              isValid(
                  () ->
                      OutcomeChecks.verifyReceipt(
                          proofs, Encoding.decodeValue(Receipt.class, corrupt))))
          .as("index=%d", index)
          .isFalse();
    }
  }

  private static ProofVerifier createProofVerifier(List<EpochRecord> epochs) {
    return new ProofVerifier(
        (ledger, number) ->
            epochs.stream()
                .filter(epoch -> epoch.ledger() == ledger && epoch.epoch() == number)
                .findAny()
                .orElse(null),
        verifier);
  }

  private static boolean isValid(Runnable verification) {
    try {
      verification.run();
      return true;
    } catch (VerificationException | MalformedException exception) {
      return false;
    }
  }
}
