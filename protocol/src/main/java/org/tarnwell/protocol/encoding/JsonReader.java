package org.tarnwell.protocol.encoding;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Shape.EnumShape;
import org.tarnwell.protocol.encoding.Shape.Field;
import org.tarnwell.protocol.encoding.Shape.ListShape;
import org.tarnwell.protocol.encoding.Shape.MapShape;
import org.tarnwell.protocol.encoding.Shape.RecordShape;
import org.tarnwell.protocol.encoding.Shape.Scalar;
import org.tarnwell.protocol.encoding.Shape.UnionShape;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Reads one JSON document strictly, following a {@link Shape}. */
final class JsonReader {
  private static final int MAX_QUOTED_CHARACTERS = 80;

  private final JsonParser parser;
  private final byte[] document;

  JsonReader(JsonParser parser, byte[] document) {
    this.parser = parser;
    this.document = document;
  }

  Object readDocument(Shape shape) {
    try {
      parser.nextToken();
      Object value = readValue(shape);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("content follows the document");
      }
      return value;
    } catch (JacksonException exception) {
      throw createError(exception.getOriginalMessage(), exception);
    } catch (IllegalArgumentException | ArithmeticException exception) {
      throw createError(exception.getMessage(), exception);
    }
  }

  private MalformedException createError(@Nullable String reason, Exception cause) {
    String path = parser.streamReadContext().pathAsPointer().toString();
    return new MalformedException(
        "invalid JSON" + (path.isEmpty() ? "" : " at " + path) + ": " + reason, cause);
  }

  /** Reads the value that starts at the current token, and stops on its last token. */
  private Object readValue(Shape shape) {
    return switch (shape) {
      case Scalar scalar -> readScalar(scalar);
      case RecordShape record -> {
        if (record.isJsonText()) {
          yield record.parseText(readString());
        }
        requireToken(JsonToken.START_OBJECT, "an object");
        parser.nextToken();
        yield readFields(record, false);
      }
      case UnionShape union -> readVariant(union);
      case EnumShape enumeration -> {
        String name = readString();
        int ordinal = enumeration.names().indexOf(name);
        if (ordinal < 0) {
          throw new IllegalArgumentException(
              "unknown value " + quoteText(name) + ", expected one of " + enumeration.names());
        }
        yield enumeration.constants().get(ordinal);
      }
      case ListShape list -> readList(list.item());
      case MapShape map -> readMap(map.value());
    };
  }

  private Object readScalar(Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> {
        if (parser.currentToken() != JsonToken.VALUE_FALSE) {
          requireToken(JsonToken.VALUE_TRUE, "true or false");
        }
        yield parser.getBooleanValue();
      }
      case INT -> {
        requireToken(JsonToken.VALUE_NUMBER_INT, "an integer");
        yield parser.getIntValue();
      }
      case LONG -> readLong();
      case DOUBLE -> {
        if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT) {
          requireToken(JsonToken.VALUE_NUMBER_FLOAT, "a number");
        }
        double value = parser.getDoubleValue();
        if (!Double.isFinite(value)) {
          throw new IllegalArgumentException("number is out of range");
        }
        yield value;
      }
      case UUID -> readUuid();
      case STRING -> ScalarCodecs.requireUnicode(readString());
      case BYTES -> Bytes.parseHex(readString());
      case HASH, PUBLIC_KEY, SIGNATURE ->
          Shapes.getFixedBytes(scalar).constructor().apply(HexFormat.of().parseHex(readString()));
      case ANY ->
          switch (parser.currentToken()) {
            case START_OBJECT -> readMap(Scalar.ANY);
            case START_ARRAY -> readList(Scalar.ANY);
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case VALUE_NUMBER_INT ->
                parser.getNumberType() == JsonParser.NumberType.INT
                    ? readScalar(Scalar.INT)
                    : readScalar(Scalar.LONG);
            case VALUE_NUMBER_FLOAT -> readScalar(Scalar.DOUBLE);
            case null, default -> readScalar(Scalar.STRING);
          };
    };
  }

  private long readLong() {
    if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT) {
      return parser.getLongValue();
    }
    requireToken(JsonToken.VALUE_STRING, "an integer or a decimal string");
    String text = parser.getString();
    try {
      long value = Long.parseLong(text);
      // parseLong also accepts a plus sign, leading zeros and non-ASCII digits.
      if (Long.toString(value).equals(text)) {
        return value;
      }
    } catch (NumberFormatException _) {
      // Reported below, without the unbounded text.
    }
    throw new IllegalArgumentException(quoteText(text) + " is not a 64-bit decimal integer");
  }

  private UUID readUuid() {
    String text = readString();
    try {
      UUID value = UUID.fromString(text);
      // fromString also accepts groups of other lengths.
      if (value.toString().equalsIgnoreCase(text)) {
        return value;
      }
    } catch (IllegalArgumentException _) {
      // Reported below.
    }
    throw new IllegalArgumentException(quoteText(text) + " is not a UUID of the form 8-4-4-4-12");
  }

  private List<Object> readList(Shape item) {
    requireToken(JsonToken.START_ARRAY, "an array");
    List<Object> items = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      items.add(readValue(item));
    }
    return List.copyOf(items);
  }

  private Map<String, Object> readMap(Shape value) {
    requireToken(JsonToken.START_OBJECT, "an object");
    Map<String, Object> entries = new LinkedHashMap<>();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String name = parser.currentName();
      parser.nextToken();
      if (entries.put(name, readValue(value)) != null) {
        throw new IllegalArgumentException("duplicate property " + quoteText(name));
      }
    }
    return Collections.unmodifiableMap(entries);
  }

  private Object readVariant(UnionShape union) {
    requireToken(JsonToken.START_OBJECT, "an object");
    int objectOffset = (int) parser.currentTokenLocation().getByteOffset();
    boolean kindIsFirst =
        parser.nextToken() == JsonToken.PROPERTY_NAME && parser.currentName().equals(Json.KIND);
    String kind;
    if (kindIsFirst) {
      parser.nextToken();
      kind = readString();
      parser.nextToken();
    } else {
      kind = findKind(objectOffset);
    }
    for (RecordShape variant : union.variants()) {
      if (variant.getKind().equals(kind)) {
        return readFields(variant, kindIsFirst);
      }
    }
    throw new IllegalArgumentException(
        "unknown kind "
            + quoteText(kind)
            + ", expected one of "
            + union.variants().stream().map(RecordShape::getKind).toList());
  }

  /** Scans ahead with a second parser, because properties may come in any order. */
  private String findKind(int objectOffset) {
    try (JsonParser scanner =
        Json.FACTORY.createParser(
            ObjectReadContext.empty(), document, objectOffset, document.length - objectOffset)) {
      scanner.nextToken();
      while (scanner.nextToken() == JsonToken.PROPERTY_NAME) {
        boolean isKind = scanner.currentName().equals(Json.KIND);
        if (scanner.nextToken() == JsonToken.VALUE_STRING && isKind) {
          return scanner.getString();
        }
        scanner.skipChildren();
      }
    }
    throw new IllegalArgumentException("missing property \"kind\"");
  }

  /** Starts on a property name or on the end of the object. */
  private Object readFields(RecordShape record, boolean kindWasRead) {
    List<Field> fields = record.getFields();
    @Nullable Object[] values = new Object[fields.size()];
    // The last element stands for "kind".
    boolean[] present = new boolean[fields.size() + 1];
    present[fields.size()] = kindWasRead;
    for (; parser.currentToken() != JsonToken.END_OBJECT; parser.nextToken()) {
      String name = parser.currentName();
      int index = 0;
      while (index < fields.size() && !fields.get(index).name().equals(name)) {
        index++;
      }
      if (index == fields.size() && !name.equals(Json.KIND)) {
        throw new IllegalArgumentException(
            "unknown property "
                + quoteText(name)
                + ", expected one of "
                + fields.stream().map(Field::name).toList());
      }
      if (present[index]) {
        throw new IllegalArgumentException("duplicate property " + quoteText(name));
      }
      present[index] = true;
      JsonToken token = parser.nextToken();
      if (index == fields.size()) {
        if (!readString().equals(record.getKind())) {
          throw new IllegalArgumentException("expected kind " + quoteText(record.getKind()));
        }
      } else if (token != JsonToken.VALUE_NULL) {
        values[index] = readValue(fields.get(index).shape());
      }
    }
    for (int index = 0; index < values.length; index++) {
      if (values[index] == null) {
        values[index] = fields.get(index).getDefault();
      }
      if (values[index] == null && !fields.get(index).nullable()) {
        throw new IllegalArgumentException(
            "missing property " + quoteText(fields.get(index).name()));
      }
    }
    return record.createInstance(values);
  }

  private String readString() {
    requireToken(JsonToken.VALUE_STRING, "a string");
    return parser.getString();
  }

  private void requireToken(JsonToken expected, String description) {
    if (parser.currentToken() != expected) {
      throw new IllegalArgumentException("expected " + description);
    }
  }

  private static String quoteText(String text) {
    return Json.writeString(
        text.length() <= MAX_QUOTED_CHARACTERS
            ? text
            : text.substring(0, MAX_QUOTED_CHARACTERS) + "...");
  }
}
