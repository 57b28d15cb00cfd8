package org.tarnwell.protocol.crypto;

import java.nio.ByteBuffer;
import java.security.InvalidKeyException;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** An HMAC-SHA256 key. Thread-safe. */
public final class MacKey {
  /** The length of a tag, which is a truncated HMAC. */
  public static final int TAG_BYTES = 16;

  private static final String ALGORITHM = "HmacSHA256";
  private static final ThreadLocal<Mac> MAC = ThreadLocal.withInitial(MacKey::createMac);

  private final SecretKeySpec key;

  public MacKey(Hash key) {
    this.key = new SecretKeySpec(key.getArray(), ALGORITHM);
  }

  /** Returns the key of one signer. */
  public Hash deriveKey(int signer) {
    return Hash.wrapArray(computeMac(ByteBuffer.allocate(Integer.BYTES).putInt(signer).array()));
  }

  /** Returns the tag by which a signer vouches for its signature on digest. */
  public byte[] computeTag(Hash digest, Signature signature) {
    byte[] message = new byte[Hash.LENGTH + Signature.LENGTH];
    digest.copyBytes(message, 0);
    System.arraycopy(signature.getArray(), 0, message, Hash.LENGTH, Signature.LENGTH);
    return Arrays.copyOf(computeMac(message), TAG_BYTES);
  }

  private byte[] computeMac(byte[] message) {
    Mac mac = MAC.get();
    try {
      mac.init(key);
    } catch (InvalidKeyException exception) {
      throw new IllegalStateException(ALGORITHM + " refused a key of 32 bytes", exception);
    }
    return mac.doFinal(message);
  }

  private static Mac createMac() {
    try {
      return Hashing.IS_C1_ONLY
          ? Mac.getInstance(ALGORITHM, Corretto.PROVIDER)
          : Mac.getInstance(ALGORITHM);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", exception);
    }
  }
}
