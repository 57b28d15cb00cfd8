package org.tarnwell.protocol.chain;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A freeze in progress.
 *
 * @param reporters the members whose reports are on the chain
 * @param highestHeight the height of the highest lock or certificate that the chain holds
 * @param outcome non-null only if the report window closed in format 1
 */
public record Takeover(
    long frozenAt,
    List<Integer> reporters,
    long highestHeight,
    @Nullable TakeoverOutcome outcome) {}
