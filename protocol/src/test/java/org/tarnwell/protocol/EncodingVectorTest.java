package org.tarnwell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Request;

/** The vectors were computed by a separate implementation of docs/encoding.md. */
class EncodingVectorTest {
  record Vector(
      int version,
      Hash networkId,
      Bytes seed,
      Request request,
      Bytes encoding,
      Hash hash,
      Signature signature,
      List<Hash> merkleLeaves,
      Hash merkleRoot,
      MerklePath merklePath) {}

  @Test
  void matchesThePublishedVector() throws IOException {
    byte[] document =
        Files.readAllBytes(ProtocolTypes.getRepositoryRoot().resolve("test-vectors/encoding.json"));
    Vector vector = Json.readValue(Vector.class, document);
    assertThat(Json.readValue(Object.class, Json.writeValue(vector)))
        .isEqualTo(Json.readValue(Object.class, document));
    assertThat(Encoding.encodeValue(Request.class, vector.request()))
        .isEqualTo(vector.encoding().getArray());
    assertThat(Hashing.hashRecord(vector.request())).isEqualTo(vector.hash());
    Signer signer = new Signer(Ed25519.SCHEME, vector.networkId(), vector.seed().getArray());
    assertThat(signer.getPublicKey()).isEqualTo(vector.request().wallet().key());
    assertThat(signer.signRecord(vector.request())).isEqualTo(vector.signature());
    MerkleTree tree = new MerkleTree(vector.merkleLeaves());
    assertThat(tree.getRoot()).isEqualTo(vector.merkleRoot());
    assertThat(tree.getPath(vector.merklePath().index())).isEqualTo(vector.merklePath());
  }
}
