package org.tarnwell.server.chain;

import java.util.HexFormat;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;

/**
 * Proves that the chain began a recovery without a matching {@link TipMarker}. Every node stores
 * the newest token before it answers, so any of them can tell a former host that its marker is
 * outdated.
 *
 * @param signature by the chain's key, over generation
 */
public record FencingToken(Generation generation, Signature signature) {
  /** In the query of a node's /health, it holds the chain's token. */
  public static final String QUERY_PARAMETER = "fencing_token";

  /** In the response of a node's /health, it holds the node's newest token. */
  public static final String HEADER = "tarnwell-fencing-token";

  /** A node shows this unsigned value if it may have stored a token and lost it. */
  public static final FencingToken LOST =
      new FencingToken(new Generation(0), Signature.wrapArray(new byte[Signature.LENGTH]));

  /** Increases with each recovery. */
  @Domain(124)
  public record Generation(long value) {}

  /** Throws IllegalArgumentException or MalformedException unless text is from formatHex. */
  public static FencingToken parseHex(String text) {
    return Encoding.decodeValue(FencingToken.class, Bytes.parseHex(text).getArray());
  }

  public String formatHex() {
    return HexFormat.of().formatHex(Encoding.encodeValue(FencingToken.class, this));
  }

  public boolean isSignedBy(PublicKey chainKey, Verifier verifier) {
    return verifier.verifySignature(chainKey, generation, signature);
  }
}
