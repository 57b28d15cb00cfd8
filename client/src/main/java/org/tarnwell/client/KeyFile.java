package org.tarnwell.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.wallet.Address;

/**
 * The decrypted content of a key file.
 *
 * @param seed the 32-byte Ed25519 secret
 * @param ledger the wallet's ledger; null for a key that is not a wallet's
 * @param walletKey the key in the wallet's address; null if that is this key
 * @param grantId the grant or hold that the key spends; null unless role is GRANT
 */
public record KeyFile(
    Bytes seed,
    @Nullable Integer ledger,
    @Nullable PublicKey walletKey,
    Role role,
    @Nullable UUID grantId) {
  public static final int SEED_BYTES = 32;

  /** What the key may do for its wallet. The ledger enforces it. */
  public enum Role {
    SIGNING,
    VIEW,
    RECOVERY,
    GRANT
  }

  public KeyFile(Bytes seed, @Nullable Integer ledger, @Nullable PublicKey walletKey, Role role) {
    this(seed, ledger, walletKey, role, null);
  }

  public KeyFile {
    if ((role == Role.GRANT) != (grantId != null)) {
      throw new IllegalArgumentException("grantId must be present exactly if role=GRANT");
    }
    if (seed.getLength() != SEED_BYTES) {
      throw new IllegalArgumentException(
          "seed has " + seed.getLength() + " bytes; expected " + SEED_BYTES);
    }
    if (ledger != null && ledger < 0) {
      throw new IllegalArgumentException("ledger=" + ledger + " must not be negative");
    }
  }

  /** Generates the signing key of a new wallet on ledger, or with null a key of no wallet. */
  public static KeyFile generateKey(@Nullable Integer ledger) {
    return new KeyFile(Bytes.wrapArray(KeyFiles.generateSeed()), ledger, null, Role.SIGNING);
  }

  /** Generates a further key for wallet, which has no effect until the wallet names it. */
  public static KeyFile generateKey(Address wallet, Role role) {
    return new KeyFile(
        Bytes.wrapArray(KeyFiles.generateSeed()), wallet.ledger(), wallet.key(), role);
  }

  /** Generates the key of the grant or hold that wallet will create under grantId. */
  public static KeyFile generateGrantKey(Address wallet, UUID grantId) {
    return new KeyFile(
        Bytes.wrapArray(KeyFiles.generateSeed()),
        wallet.ledger(),
        wallet.key(),
        Role.GRANT,
        grantId);
  }

  public Signer createSigner(Hash networkId) {
    return new Signer(Ed25519.SCHEME, networkId, seed.getArray());
  }

  public PublicKey getPublicKey() {
    return Ed25519.SCHEME.deriveKeyPair(seed.getArray()).getPublicKey();
  }

  /** Returns the wallet's address, or null if the key names no ledger. */
  public @Nullable Address getAddress() {
    return ledger == null
        ? null
        : new Address(ledger, walletKey == null ? getPublicKey() : walletKey);
  }

  /** Omits the seed, so that it never reaches a log. */
  @Override
  public String toString() {
    return "KeyFile[ledger=" + ledger + ", role=" + role + "]";
  }
}
