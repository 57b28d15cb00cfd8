package org.tarnwell.replication.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.QuorumProof;

/**
 * A participant's uncommitted updates of one epoch.
 *
 * @param certificate its newest certificate, of any epoch
 * @param hashes the header hashes from firstHeight to its head
 */
public record LogSuffix(
    QuorumProof.@Nullable Certificate certificate, long firstHeight, List<Hash> hashes) {
  public static final int MAX_HASHES = 4 * Limits.MAX_UNCERTIFIED_UPDATES;

  public boolean isWellFormed() {
    return firstHeight >= 1
        && firstHeight <= Long.MAX_VALUE - MAX_HASHES
        && hashes.size() <= MAX_HASHES;
  }

  public long getLastHeight() {
    return firstHeight + hashes.size() - 1;
  }

  public @Nullable Hash findHash(long height) {
    return height < firstHeight || height > getLastHeight()
        ? null
        : hashes.get((int) (height - firstHeight));
  }
}
