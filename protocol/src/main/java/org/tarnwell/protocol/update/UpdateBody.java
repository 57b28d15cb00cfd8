package org.tarnwell.protocol.update;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Since;

/**
 * The inputs of one update.
 *
 * @param salt the proposer's secret, from which each wallet entry's salt derives; present exactly
 *     if the header has a time
 * @param upgradeFormat the format whose rules apply from this update on; 0 if they do not change
 */
@Domain(10)
public record UpdateBody(
    List<Entry> entries,
    List<ReadNonce> nonces,
    @Since(2) @Nullable Hash salt,
    @Since(3) int upgradeFormat) {
  public UpdateBody(List<Entry> entries, List<ReadNonce> nonces, @Nullable Hash salt) {
    this(entries, nonces, salt, 0);
  }

  /** Creates a body of format 1. */
  public UpdateBody(List<Entry> entries, List<ReadNonce> nonces) {
    this(entries, nonces, null);
  }
}
