package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Runs test-vectors/client-formats.json. Regenerate the file with -DupdateVectors. */
class ClientFormatsTest {
  private static final Address WALLET = NetworkFixture.RECIPIENT;
  private static final KeyFile KEY =
      new KeyFile(
          Bytes.wrapArray(Hashing.hashBytes(new byte[] {10}).getArray()),
          1,
          WALLET.key(),
          KeyFile.Role.SIGNING);
  private static final String PASSPHRASE = "café 17";
  private static final UUID TIME_ORDERED_ID =
      UUID.fromString("01900000-0000-7000-8000-000000000100");

  /** signedBatch is what seed signs together, on the network of client.json. */
  record Formats(
      Bytes seed,
      String passphrase,
      KeyFiles.Document keyFile,
      PublicKey accountKey,
      String accountAddress,
      List<DerivedId> rowIds,
      List<DerivedId> refundIds,
      List<SignedRequest> signedBatch) {}

  /** number is a row's or a refund's slot. */
  record DerivedId(UUID parent, String address, int number, UUID id) {}

  @Test
  void fileMatchesTheImplementation(@TempDir Path directory) throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", "client-formats.json");
    if (System.getProperty("updateVectors") != null) {
      Path generated = directory.resolve("generated.key");
      KeyFiles.writeKeyFile(generated, KEY, PASSPHRASE.toCharArray());
      Files.writeString(
          file,
          Json.writeIndented(
              createFormats(
                  Json.readValue(KeyFiles.Document.class, Files.readAllBytes(generated)))));
    }
    Formats formats = Json.readValue(Formats.class, Files.readAllBytes(file));
    assertThat(formats).isEqualTo(createFormats(formats.keyFile));
    Path keyFile = directory.resolve("stored.key");
    PrivateFiles.createFile(keyFile, Json.writeValue(formats.keyFile));
    assertThat(KeyFiles.readKeyFile(keyFile, PASSPHRASE::toCharArray)).isEqualTo(KEY);
  }

  private static Formats createFormats(KeyFiles.Document keyFile) {
    List<UUID> parents =
        List.of(TIME_ORDERED_ID, UUID.fromString("f81d4fae-7dec-41d0-a765-00a0c91e6bf6"));
    return new Formats(
        KEY.seed(),
        PASSPHRASE,
        keyFile,
        WALLET.key(),
        new AccountAddress(WALLET.key()).toString(),
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    new DerivedId(
                        parents.get(index),
                        WALLET.toString(),
                        index,
                        RequestIds.deriveRowId(
                            parents.get(index), WALLET, BigInteger.valueOf(index))))
            .toList(),
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    new DerivedId(
                        parents.get(index),
                        WALLET.toString(),
                        index,
                        RequestIds.deriveRefundId(parents.get(index), WALLET, index)))
            .toList(),
        SignedRequest.signRequests(
            KEY.createSigner(FakeLedger.NETWORK_ID),
            IntStream.range(0, 3)
                .mapToObj(
                    index ->
                        new Request(
                            WALLET, new UUID(1, index), 130, new Action.Transfer(WALLET, 1, 1, "")))
                .toList()));
  }
}
