package org.tarnwell.server.journal;

import java.io.IOException;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;

/**
 * Authenticates journal records. The chain signs every block that it reads from the journal, so a
 * writer must prove that it has the chain's key. That proof has a domain of its own, because the
 * record of a refused append must not be a valid block.
 */
public final class RecordCodec {
  /** What the signature of a record covers. */
  @Domain(125)
  public record Statement(Hash blockHash) {}

  /** A journal record. */
  public record Content(Block block, Signature signature) {}

  private final Signer signer;
  private final Verifier verifier;

  public RecordCodec(Signer signer) {
    this.signer = signer;
    this.verifier = new Verifier(Ed25519.SCHEME, signer.getNetworkId());
  }

  byte[] encodeRecord(Block block) {
    Signature signature = signer.signRecord(new Statement(Hashing.hashRecord(block)));
    return Encoding.encodeValue(Content.class, new Content(block, signature));
  }

  /** Returns the height of the block in bytes, or -1 unless they are a record of this chain. */
  long findHeight(byte[] bytes) {
    try {
      return decodeRecord(bytes, Encoding.decodeValue(Content.class, bytes).block().height())
          .height();
    } catch (MalformedException | IOException _) {
      return -1;
    }
  }

  /** Throws unless bytes are this chain's record of expectedHeight. */
  Block decodeRecord(byte[] bytes, long expectedHeight) throws IOException {
    Content content;
    try {
      content = Encoding.decodeValue(Content.class, bytes);
    } catch (MalformedException exception) {
      throw new IOException(
          "the record of height=" + expectedHeight + " is malformed: " + exception.getMessage(),
          exception);
    }
    Statement statement = new Statement(Hashing.hashRecord(content.block()));
    if (content.block().height() != expectedHeight
        || !verifier.verifySignature(signer.getPublicKey(), statement, content.signature())) {
      throw new IOException(
          "the record of height=%d was not written by key=%s in network_id=%s"
              .formatted(expectedHeight, signer.getPublicKey(), signer.getNetworkId()));
    }
    return content.block();
  }
}
