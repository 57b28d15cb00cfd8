package org.tarnwell.protocol.wallet;

import java.util.UUID;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;

/**
 * Divides a wallet's ids among its grants. The first 64 bits of an id are its scope. A grant's key
 * signs and reads only ids of its own scope, and nobody else signs them while the grant exists.
 */
public final class GrantIds {
  /** No standard assigns this UUID version, so no ordinary id is in a scope. */
  private static final int VERSION = 13;

  private static final long VERSION_MASK = 0xf000;

  /** Hashed into a grant's scope. */
  @Domain(171)
  public record ScopeInput(PublicKey wallet, PublicKey key, UUID grantId) {}

  /** Hashed into the last 64 bits of an id. */
  @Domain(172)
  public record SuffixInput(long scope, UUID id) {}

  private GrantIds() {}

  /** The first bit is 0, so no scope has the prefix of a recovery's id. */
  public static long computeScope(PublicKey wallet, PublicKey key, UUID grantId) {
    UUID hash = Hashing.computeFingerprint(new ScopeInput(wallet, key, grantId));
    return (hash.getMostSignificantBits() & Long.MAX_VALUE & ~VERSION_MASK) | (VERSION << 12);
  }

  public static boolean mayBeInScope(UUID id) {
    return id.version() == VERSION;
  }

  public static boolean isInScope(long scope, UUID id) {
    return id.getMostSignificantBits() == scope;
  }

  /** Maps a caller's id into scope. An id that is in scope maps to itself. */
  public static UUID deriveId(long scope, UUID id) {
    return isInScope(scope, id)
        ? id
        : new UUID(
            scope, Hashing.computeFingerprint(new SuffixInput(scope, id)).getMostSignificantBits());
  }
}
