package org.tarnwell.protocol.encoding;

import java.util.function.Function;

/**
 * Describes a scalar of fixed length to the codecs, which know no class outside this package. The
 * class publishes it in a public static field named {@code ENCODING}.
 */
public record FixedBytes(
    Shape.Scalar scalar, int length, Function<byte[], ByteValue> constructor) {}
