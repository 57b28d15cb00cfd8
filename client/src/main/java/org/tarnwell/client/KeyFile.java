package org.tarnwell.client;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Bytes;

/**
 * The content of a key file.
 *
 * @param seed the 32-byte Ed25519 secret
 * @param ledger the wallet's ledger; null for a key that is not a wallet
 */
public record KeyFile(int version, Bytes seed, @Nullable Integer ledger) {
  public static final int VERSION = 1;
  public static final int SEED_BYTES = 32;

  public KeyFile {
    if (version != VERSION) {
      throw new IllegalArgumentException("key file version=" + version + "; expected " + VERSION);
    }
    if (seed.getLength() != SEED_BYTES) {
      throw new IllegalArgumentException(
          "seed has " + seed.getLength() + " bytes; expected " + SEED_BYTES);
    }
    if (ledger != null && ledger < 0) {
      throw new IllegalArgumentException("ledger=" + ledger + " must not be negative");
    }
  }

  public Signer createSigner(Hash networkId) {
    return new Signer(Ed25519.SCHEME, networkId, seed.getArray());
  }

  public PublicKey getPublicKey() {
    return Ed25519.SCHEME.deriveKeyPair(seed.getArray()).getPublicKey();
  }

  /** Omits the seed, so that it never reaches a log. */
  @Override
  public String toString() {
    return "KeyFile[ledger=" + ledger + "]";
  }
}
