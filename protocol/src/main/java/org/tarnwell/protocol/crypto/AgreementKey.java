package org.tarnwell.protocol.crypto;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.security.spec.XECPrivateKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.KeyAgreement;
import org.jspecify.annotations.Nullable;

/** An X25519 key pair (RFC 7748), from which two parties derive a MAC key. Thread-safe. */
public final class AgreementKey {
  private static final String ALGORITHM = "X25519";

  /** The DER header of RFC 8410, which the provider requires in front of a raw key. */
  private static final byte[] PUBLIC_KEY_HEADER =
      HexFormat.of().parseHex("302a300506032b656e032100");

  private static final PublicKey BASE_POINT = PublicKey.parseHex("09" + "00".repeat(31));

  /** Hashed into the MAC key. The two public keys are in ascending order. */
  @Domain(210)
  record MacKeyInput(Hash sharedSecret, PublicKey firstKey, PublicKey secondKey) {}

  private final PrivateKey privateKey;
  private final PublicKey publicKey;

  public AgreementKey(Hash secret) {
    try {
      privateKey =
          KeyFactory.getInstance(ALGORITHM)
              .generatePrivate(new XECPrivateKeySpec(NamedParameterSpec.X25519, secret.getArray()));
      publicKey = PublicKey.wrapArray(computeSharedSecret(BASE_POINT));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot derive an X25519 key pair", exception);
    }
  }

  public PublicKey getPublicKey() {
    return publicKey;
  }

  /** Returns the key that the owner of peerKey derives too, or null if peerKey has small order. */
  public @Nullable MacKey deriveMacKey(PublicKey peerKey) {
    try {
      Hash secret = Hash.wrapArray(computeSharedSecret(peerKey));
      return new MacKey(
          Hashing.hashRecord(
              publicKey.compareTo(peerKey) < 0
                  ? new MacKeyInput(secret, publicKey, peerKey)
                  : new MacKeyInput(secret, peerKey, publicKey)));
    } catch (InvalidKeyException _) {
      return null;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("X25519 failed for peerKey=" + peerKey, exception);
    }
  }

  private byte[] computeSharedSecret(PublicKey peerKey) throws GeneralSecurityException {
    byte[] encoded = Arrays.copyOf(PUBLIC_KEY_HEADER, PUBLIC_KEY_HEADER.length + PublicKey.LENGTH);
    System.arraycopy(peerKey.getArray(), 0, encoded, PUBLIC_KEY_HEADER.length, PublicKey.LENGTH);
    KeyAgreement agreement = KeyAgreement.getInstance(ALGORITHM);
    agreement.init(privateKey);
    agreement.doPhase(
        KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(encoded)), true);
    return agreement.generateSecret();
  }
}
