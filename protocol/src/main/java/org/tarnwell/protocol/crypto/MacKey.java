package org.tarnwell.protocol.crypto;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** An HMAC-SHA256 key. Not thread-safe. */
public final class MacKey {
  /** The length of a tag, which is a truncated HMAC. */
  public static final int TAG_BYTES = 16;

  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  public MacKey(Hash key) {
    try {
      mac = Mac.getInstance(ALGORITHM, Corretto.PROVIDER);
      mac.init(new SecretKeySpec(key.getArray(), ALGORITHM));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", exception);
    }
  }

  /** Returns the key of one signer. */
  public Hash deriveKey(int signer) {
    return Hash.wrapArray(mac.doFinal(ByteBuffer.allocate(Integer.BYTES).putInt(signer).array()));
  }

  /** Returns the tag by which a signer vouches for its signature on digest. */
  public byte[] computeTag(Hash digest, Signature signature) {
    mac.update(digest.getArray());
    return Arrays.copyOf(mac.doFinal(signature.getArray()), TAG_BYTES);
  }
}
