package org.tarnwell.protocol.crypto;

import java.lang.reflect.Method;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import javax.security.auth.DestroyFailedException;
import javax.security.auth.Destroyable;
import org.jspecify.annotations.Nullable;

/**
 * Ed25519 (RFC 8032). Libraries disagree on unusual signatures while all replicas must agree, so
 * the validity rule is fixed by docs/encoding.md and test-vectors/signatures.json.
 */
public final class Ed25519 implements SignatureScheme {
  public static final SignatureScheme SCHEME = new Ed25519();

  private static final String ALGORITHM = "Ed25519";

  // The DER headers of RFC 8410, which the provider requires in front of raw keys.
  private static final byte[] PRIVATE_KEY_HEADER =
      HexFormat.of().parseHex("302e020100300506032b657004220420");
  private static final byte[] PUBLIC_KEY_HEADER =
      HexFormat.of().parseHex("302a300506032b6570032100");

  /** The y coordinates, little-endian, of the eight points of order 1, 2, 4 or 8. */
  private static final byte[][] SMALL_ORDER_COORDINATES = {
    HexFormat.of().parseHex("0100000000000000000000000000000000000000000000000000000000000000"),
    HexFormat.of().parseHex("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    HexFormat.of().parseHex("0000000000000000000000000000000000000000000000000000000000000000"),
    HexFormat.of().parseHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
    HexFormat.of().parseHex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
  };

  private static final ThreadLocal<Engine> ENGINE = ThreadLocal.withInitial(Ed25519::createEngine);

  /** Each imported key is a native object, whose release lengthens the next garbage collection. */
  private static final int KEY_CACHE_SLOTS = 4096;

  private record ImportedKey(PublicKey key, java.security.PublicKey imported) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Engine(
      KeyFactory keyFactory,
      java.security.Signature signer,
      java.security.Signature verifier,
      @Nullable ImportedKey[] keys,
      int[] missedHashes) {}

  private Ed25519() {}

  /**
   * Returns key, or throws {@link IllegalArgumentException} if no signature can be valid for it.
   */
  public static PublicKey requireValidKey(PublicKey key) {
    if (isForbiddenKey(key.getArray())) {
      throw new IllegalArgumentException("key=" + key + " has small order or is not canonical");
    }
    try {
      // Unlike the native provider, the JDK's decodes the point before it has a signature.
      java.security.Signature.getInstance(ALGORITHM, "SunEC")
          .initVerify(
              KeyFactory.getInstance(ALGORITHM, "SunEC")
                  .generatePublic(
                      new X509EncodedKeySpec(
                          concatenateArrays(PUBLIC_KEY_HEADER, key.getArray()))));
      return key;
    } catch (GeneralSecurityException exception) {
      throw new IllegalArgumentException(
          "key=" + key + " is not an Ed25519 curve point", exception);
    }
  }

  @Override
  public KeyPair deriveKeyPair(byte[] seed) {
    if (seed.length != SEED_LENGTH) {
      throw new IllegalArgumentException(
          "seed length=" + seed.length + " bytes, expected " + SEED_LENGTH);
    }
    try {
      PrivateKey privateKey =
          ENGINE
              .get()
              .keyFactory()
              .generatePrivate(
                  new PKCS8EncodedKeySpec(concatenateArrays(PRIVATE_KEY_HEADER, seed)));
      // The JCA cannot derive a public key. The provider can, by a public method of a non-public
      // class.
      Method accessor = privateKey.getClass().getMethod("getPublicKey");
      accessor.setAccessible(true);
      byte[] encoded = ((java.security.PublicKey) accessor.invoke(privateKey)).getEncoded();
      return new NativeKeyPair(
          privateKey,
          PublicKey.wrapArray(
              Arrays.copyOfRange(encoded, PUBLIC_KEY_HEADER.length, encoded.length)));
    } catch (GeneralSecurityException | ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot derive an Ed25519 key pair", exception);
    }
  }

  @Override
  public boolean verifySignature(PublicKey key, byte[] message, Signature signature) {
    if (isForbiddenKey(key.getArray())) {
      return false;
    }
    Engine engine = ENGINE.get();
    try {
      int slot = key.hashCode() & (KEY_CACHE_SLOTS - 1);
      ImportedKey cached = engine.keys()[slot];
      ImportedKey current =
          cached != null && cached.key().equals(key) ? cached : importKey(engine, key);
      try {
        engine.verifier().initVerify(current.imported());
        engine.verifier().update(message);
        return engine.verifier().verify(signature.getArray());
      } finally {
        if (cached == null || !cached.key().equals(key)) {
          cacheOrDestroy(engine, slot, current);
        }
      }
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** Returns a native key that belongs to the calling thread. */
  private static ImportedKey importKey(Engine engine, PublicKey key)
      throws GeneralSecurityException {
    return new ImportedKey(
        key,
        engine
            .keyFactory()
            .generatePublic(
                new X509EncodedKeySpec(concatenateArrays(PUBLIC_KEY_HEADER, key.getArray()))));
  }

  /**
   * Caches a key from its second use on, so that wallets' keys seldom evict the operators'. A key
   * that is left to the provider's cleaner survives a collection, and holds native memory until
   * then.
   */
  private static void cacheOrDestroy(Engine engine, int slot, ImportedKey current) {
    ImportedKey unused = current;
    if (engine.missedHashes()[slot] == current.key().hashCode()) {
      unused = engine.keys()[slot];
      engine.keys()[slot] = current;
    }
    engine.missedHashes()[slot] = current.key().hashCode();
    if (unused != null) {
      try {
        ((Destroyable) unused.imported()).destroy();
      } catch (DestroyFailedException exception) {
        throw new IllegalStateException("cannot release key=" + unused.key(), exception);
      }
    }
  }

  /**
   * Anyone can sign for a key of small order, and a non-canonical key is an alias of another key.
   */
  private static boolean isForbiddenKey(byte[] key) {
    int last = PublicKey.LENGTH - 1;
    int highByte = key[last] & 0x7f;
    for (byte[] coordinate : SMALL_ORDER_COORDINATES) {
      if (highByte == coordinate[last] && Arrays.equals(key, 0, last, coordinate, 0, last)) {
        return true;
      }
    }
    // y >= 2^255 - 19 differs from 2^255 - 20, the point of order 2, only in its lowest byte.
    return highByte == 0x7f
        && (key[0] & 0xff) >= 0xed
        && Arrays.equals(key, 1, last, SMALL_ORDER_COORDINATES[1], 1, last);
  }

  private static byte[] concatenateArrays(byte[] first, byte[] second) {
    byte[] result = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, result, first.length, second.length);
    return result;
  }

  private static Engine createEngine() {
    try {
      return new Engine(
          KeyFactory.getInstance(ALGORITHM, Corretto.PROVIDER),
          java.security.Signature.getInstance(ALGORITHM, Corretto.PROVIDER),
          java.security.Signature.getInstance(ALGORITHM, Corretto.PROVIDER),
          new ImportedKey[KEY_CACHE_SLOTS],
          new int[KEY_CACHE_SLOTS]);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static final class NativeKeyPair implements KeyPair {
    private final PrivateKey privateKey;
    private final PublicKey publicKey;

    NativeKeyPair(PrivateKey privateKey, PublicKey publicKey) {
      this.privateKey = privateKey;
      this.publicKey = publicKey;
    }

    @Override
    public PublicKey getPublicKey() {
      return publicKey;
    }

    @Override
    public Signature signMessage(byte[] message) {
      java.security.Signature signer = ENGINE.get().signer();
      try {
        signer.initSign(privateKey);
        signer.update(message);
        return Signature.wrapArray(signer.sign());
      } catch (GeneralSecurityException exception) {
        throw new IllegalStateException("cannot sign with key=" + publicKey, exception);
      }
    }
  }
}
