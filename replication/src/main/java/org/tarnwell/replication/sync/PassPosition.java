package org.tarnwell.replication.sync;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;

/**
 * The progress of a {@link HistoryPass}.
 *
 * @param endHeight the certified height at its start
 * @param height the last update that it has read
 * @param hash the header hash at height, or null if that update is damaged
 * @param provenHeight that of the last valid certificate or genesis update
 * @param chainHeight that of its last step
 */
public record PassPosition(
    long endHeight,
    long height,
    @Nullable Hash hash,
    long provenHeight,
    boolean hasDefect,
    long chainHeight) {
  static PassPosition createStart(long endHeight, long chainHeight) {
    return new PassPosition(endHeight, 0, Hash.ZERO, 0, false, chainHeight);
  }

  boolean isFinished() {
    return height >= endHeight;
  }
}
