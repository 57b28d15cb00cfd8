package org.tarnwell.protocol.chain;

import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.update.UpdateId;

/**
 * A member's statement that base is proven or valid, and that it has obtained no valid update after
 * it.
 *
 * @param chainHeight the start of the {@link Recovery}. For a base below the current epoch's start,
 *     the member's chain height; it then votes for no update during {@link #FENCE_BLOCKS}
 */
@Domain(98)
public record SelectedBase(UpdateId base, long chainHeight) {
  public static final int FENCE_BLOCKS = 3;
}
