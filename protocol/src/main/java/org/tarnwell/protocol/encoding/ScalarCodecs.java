package org.tarnwell.protocol.encoding;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/** Codecs of the types that have no components. One class each keeps call sites monomorphic. */
final class ScalarCodecs {
  private ScalarCodecs() {}

  static Codec createCodec(Shape.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN ->
          new Codec() {
            @Override
            public void writeValue(BinaryWriter writer, Object value) {
              writer.writeBoolean((Boolean) value);
            }

            @Override
            public Object readValue(BinaryReader reader) {
              return reader.readBoolean();
            }
          };
      case INT ->
          new Codec() {
            @Override
            public void writeValue(BinaryWriter writer, Object value) {
              writer.writeInt((Integer) value);
            }

            @Override
            public Object readValue(BinaryReader reader) {
              return reader.readInt();
            }
          };
      case LONG ->
          new Codec() {
            @Override
            public void writeValue(BinaryWriter writer, Object value) {
              writer.writeLong((Long) value);
            }

            @Override
            public Object readValue(BinaryReader reader) {
              return reader.readLong();
            }
          };
      case UUID ->
          new Codec() {
            @Override
            public void writeValue(BinaryWriter writer, Object value) {
              writer.writeUuid((UUID) value);
            }

            @Override
            public Object readValue(BinaryReader reader) {
              return reader.readUuid();
            }
          };
      case STRING ->
          new Codec() {
            @Override
            public void writeValue(BinaryWriter writer, Object value) {
              writer.writeString((String) value);
            }

            @Override
            public Object readValue(BinaryReader reader) {
              return reader.readString();
            }
          };
      case BYTES ->
          new Codec() {
            @Override
            public void writeValue(BinaryWriter writer, Object value) {
              writer.writeWithLength(((Bytes) value).getArray());
            }

            @Override
            public Object readValue(BinaryReader reader) {
              return Bytes.wrapArray(reader.readRaw(reader.readCount()));
            }
          };
      case HASH, PUBLIC_KEY, SIGNATURE -> new FixedLengthCodec(Shapes.getFixedBytes(scalar));
      case DOUBLE, ANY ->
          throw new IllegalStateException("shape=" + scalar + " has no binary encoding");
    };
  }

  /** Rejects unpaired surrogates, which UTF-8 encoders would silently replace. */
  static String requireUnicode(String text) {
    int index = 0;
    while (index < text.length()) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException("string has an unpaired surrogate at index=" + index);
      }
      index += Character.charCount(codePoint);
    }
    return text;
  }

  static String decodeUtf8(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    // Invalid sequences decode to U+FFFD, so only text with that character needs the comparison.
    if (text.indexOf(0xfffd) >= 0 && !Arrays.equals(bytes, text.getBytes(StandardCharsets.UTF_8))) {
      throw new MalformedException("string is not valid UTF-8");
    }
    return text;
  }

  private static final class FixedLengthCodec extends Codec {
    private final FixedBytes description;

    FixedLengthCodec(FixedBytes description) {
      this.description = description;
    }

    @Override
    public Object readValue(BinaryReader reader) {
      return description.decoder().apply(reader);
    }

    @Override
    public void writeValue(BinaryWriter writer, Object value) {
      if (value instanceof Bytes32 bytes) {
        writer.writeBytes32(bytes);
      } else {
        writer.writeRaw(((ByteValue) value).getArray());
      }
    }
  }
}
