package org.tarnwell.protocol.encoding;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.PrettyPrinter;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.DefaultPrettyPrinter;
import tools.jackson.core.util.Separators;

/**
 * The JSON form of records (docs/encoding.md). Thread-safe.
 *
 * <p>Besides the types of the binary encoding it supports {@code double}, {@code Map<String, T>}
 * and {@code Object}, for configuration files and reports.
 */
public final class Json {
  public static final int MAX_DOCUMENT_BYTES = 64 * 1024 * 1024;

  /** The maximum number of objects and arrays nested in one another. */
  public static final int MAX_DEPTH = 2 * Encoding.MAX_DEPTH;

  static final String KIND = "kind";

  static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNumberLength(64)
                  .maxNameLength(256)
                  .build())
          .build();

  private Json() {}

  /** Returns UTF-8. A variant of a sealed interface includes its "kind". */
  public static byte[] writeValue(Object value) {
    return writeDocument(value, ObjectWriteContext.empty());
  }

  public static String writeString(Object value) {
    return new String(writeValue(value), StandardCharsets.UTF_8);
  }

  /** Returns indented text that ends in a newline, for files that people read. */
  public static String writeIndented(Object value) {
    ObjectWriteContext context =
        new ObjectWriteContext.Base() {
          @Override
          public PrettyPrinter getPrettyPrinter() {
            return new DefaultPrettyPrinter(
                Separators.createDefaultInstance()
                    .withObjectNameValueSpacing(Separators.Spacing.AFTER));
          }
        };
    return new String(writeDocument(value, context), StandardCharsets.UTF_8) + "\n";
  }

  /**
   * Reads one UTF-8 document, or throws {@link MalformedException} with the path of the invalid
   * value.
   */
  public static <T> T readValue(Class<T> type, byte[] bytes) {
    if (bytes.length > MAX_DOCUMENT_BYTES) {
      throw new MalformedException(
          "JSON length=" + bytes.length + " exceeds maxDocumentBytes=" + MAX_DOCUMENT_BYTES);
    }
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), bytes)) {
      return type.cast(new JsonReader(parser, bytes).readDocument(Shape.getShape(type)));
    }
  }

  public static <T> T readValue(Class<T> type, String text) {
    return readValue(type, text.getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] writeDocument(Object value, ObjectWriteContext context) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = FACTORY.createGenerator(context, output)) {
      new JsonWriter(generator).writeValue(Shape.Scalar.ANY, value);
    }
    return output.toByteArray();
  }
}
