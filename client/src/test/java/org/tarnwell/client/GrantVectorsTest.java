package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Runs test-vectors/grants.json. Regenerate the file with -DupdateVectors. */
class GrantVectorsTest {
  private static final Address WALLET = NetworkFixture.RECIPIENT;
  private static final UUID GRANT_ID = UUID.fromString("01900000-0000-7000-8000-000000000100");
  private static final UUID CALLER_ID = UUID.fromString("f81d4fae-7dec-41d0-a765-00a0c91e6bf6");
  private static final KeyFile KEY =
      new KeyFile(
          Bytes.wrapArray(Hashing.hashBytes(new byte[] {11}).getArray()),
          WALLET.ledger(),
          WALLET.key(),
          KeyFile.Role.GRANT,
          GRANT_ID);
  private static final String PASSPHRASE = "order 17";

  /** capture and token are signed by the key file's key, on the network of client.json. */
  record Vectors(
      String passphrase,
      KeyFiles.Document keyFile,
      UUID callerId,
      SignedRequest capture,
      String token,
      List<Grant> grants,
      Hash grantsRoot,
      List<Evaluation> evaluations) {}

  /** The grant at index at one time. */
  record Evaluation(int index, long timeMillis, boolean open, long remaining, long held) {}

  @Test
  void fileMatchesTheImplementation(@TempDir Path directory) throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", "grants.json");
    Path keyFile = directory.resolve("grant.key");
    if (System.getProperty("updateVectors") != null) {
      KeyFiles.writeKeyFile(keyFile, KEY, PASSPHRASE.toCharArray());
      Files.writeString(
          file,
          Json.writeIndented(
              createVectors(Json.readValue(KeyFiles.Document.class, Files.readAllBytes(keyFile)))));
    }
    Vectors vectors = Json.readValue(Vectors.class, Files.readAllBytes(file));
    assertThat(vectors).isEqualTo(createVectors(vectors.keyFile));

    PrivateFiles.replaceFile(keyFile, Json.writeValue(vectors.keyFile));
    assertThat(KeyFiles.readKeyFile(keyFile, PASSPHRASE::toCharArray)).isEqualTo(KEY);
  }

  private static Vectors createVectors(KeyFiles.Document keyFile) {
    GrantTerms hold =
        GrantTerms.createHold(KEY.getPublicKey(), WALLET, 500, Duration.ofSeconds(60));
    GrantTerms mandate =
        GrantTerms.createGrant(KEY.getPublicKey(), 100).withPeriod(Duration.ofSeconds(60));
    List<Grant> grants =
        List.of(
            new Grant(WALLET.key(), GRANT_ID, hold, 1000, 500, 0, 200, 1, 3),
            new Grant(WALLET.key(), CALLER_ID, mandate, 1000, 100, 0, 70, 1, 0));
    List<Evaluation> evaluations = new ArrayList<>();
    for (int index = 0; index < grants.size(); index++) {
      for (long timeMillis : List.of(60_999L, 61_000L)) {
        Grant grant = grants.get(index).advancePeriod(timeMillis);
        evaluations.add(
            new Evaluation(
                index,
                timeMillis,
                grant.isOpenAt(timeMillis),
                grant.getRemainingAmount(),
                grant.getHeldAmount(timeMillis)));
      }
    }
    Signer signer = KEY.createSigner(FakeLedger.NETWORK_ID);
    UUID id = GrantIds.deriveId(grants.getFirst().computeScope(), CALLER_ID);
    return new Vectors(
        PASSPHRASE,
        keyFile,
        CALLER_ID,
        SignedRequest.signRequest(
            signer,
            new Request(
                WALLET,
                id,
                130,
                new Action.Transfer(WALLET, 300, 1, ""),
                new GrantUse(GRANT_ID, true))),
        Credential.Reader.createCredential(signer, WALLET.ledger(), 2, 100)
            .withGrantId(GRANT_ID)
            .formatToken(),
        grants,
        GrantTree.createWalletTree(grants).getRoot(),
        evaluations);
  }
}
