package org.tarnwell.protocol.encoding;

import org.jspecify.annotations.Nullable;

/**
 * A 64-bit integer that {@link Json} writes as a number, or as an explicit null. It is for output
 * only, and for counters only: JavaScript rounds numbers above 2^53, so amounts stay strings.
 */
public record JsonNumber(@Nullable Long value) {}
