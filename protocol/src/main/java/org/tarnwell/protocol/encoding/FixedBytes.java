package org.tarnwell.protocol.encoding;

import java.util.function.Function;

/**
 * Describes a scalar of fixed length to the codecs, which know no class outside this package. The
 * class publishes it in a public static field named {@code ENCODING}, and its decoder as a public
 * static method named {@code readValue}.
 */
public record FixedBytes(
    Shape.Scalar scalar,
    int length,
    Function<byte[], ?> constructor,
    Function<BinaryReader, ?> decoder) {}
