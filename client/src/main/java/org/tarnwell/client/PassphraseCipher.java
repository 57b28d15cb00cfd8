package org.tarnwell.client;

import java.nio.CharBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.tarnwell.protocol.encoding.Bytes;

/** AES-256-GCM under a PBKDF2-HMAC-SHA256 key, both of which WebCrypto has too. */
public final class PassphraseCipher {
  /** OWASP's recommendation for this function. */
  private static final int ITERATIONS = 600_000;

  private static final int MIN_ITERATIONS = 100_000;
  private static final int MAX_ITERATIONS = 10_000_000;
  private static final int SALT_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  /** Encrypted bytes, with the authentication tag at the end of ciphertext. */
  public record Sealed(int iterations, Bytes salt, Bytes nonce, Bytes ciphertext) {
    public Sealed {
      if (iterations < MIN_ITERATIONS || iterations > MAX_ITERATIONS) {
        throw new IllegalArgumentException(
            "iterations=%d must be within %d..%d"
                .formatted(iterations, MIN_ITERATIONS, MAX_ITERATIONS));
      }
      if (salt.getLength() != SALT_BYTES
          || nonce.getLength() != NONCE_BYTES
          || ciphertext.getLength() < TAG_BYTES) {
        throw new IllegalArgumentException(
            "salt needs %d bytes, nonce %d and ciphertext at least %d"
                .formatted(SALT_BYTES, NONCE_BYTES, TAG_BYTES));
      }
    }
  }

  private PassphraseCipher() {}

  /** Encrypts plaintext, and authenticates it together with associatedData. */
  public static Sealed encryptBytes(byte[] plaintext, char[] passphrase, byte[] associatedData) {
    SecureRandom random = new SecureRandom();
    byte[] salt = new byte[SALT_BYTES];
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(salt);
    random.nextBytes(nonce);
    byte[] ciphertext =
        runCipher(
            Cipher.ENCRYPT_MODE,
            deriveKey(passphrase, salt, ITERATIONS),
            nonce,
            associatedData,
            plaintext);
    return new Sealed(
        ITERATIONS, Bytes.wrapArray(salt), Bytes.wrapArray(nonce), Bytes.wrapArray(ciphertext));
  }

  /** Inverts {@link #encryptBytes}, or throws {@link PassphraseException}. */
  public static byte[] decryptBytes(Sealed sealed, char[] passphrase, byte[] associatedData) {
    return runCipher(
        Cipher.DECRYPT_MODE,
        deriveKey(passphrase, sealed.salt.getArray(), sealed.iterations),
        sealed.nonce.getArray(),
        associatedData,
        sealed.ciphertext.getArray());
  }

  private static SecretKeySpec deriveKey(char[] passphrase, byte[] salt, int iterations) {
    if (passphrase.length == 0) {
      throw new PassphraseException("the passphrase is empty");
    }
    // Keyboards differ in how they compose accented letters.
    char[] normalized =
        Normalizer.normalize(CharBuffer.wrap(passphrase), Normalizer.Form.NFKC).toCharArray();
    try {
      return new SecretKeySpec(
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(new PBEKeySpec(normalized, salt, iterations, 256))
              .getEncoded(),
          "AES");
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("PBKDF2WithHmacSHA256 is unavailable", exception);
    }
  }

  private static byte[] runCipher(
      int mode, SecretKeySpec key, byte[] nonce, byte[] associatedData, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      cipher.updateAAD(associatedData);
      return cipher.doFinal(input);
    } catch (AEADBadTagException _) {
      throw new PassphraseException("the passphrase is wrong, or the encrypted file was modified");
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("AES/GCM/NoPadding is unavailable", exception);
    }
  }
}
