package org.tarnwell.protocol.encoding;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of one type. Generated subclasses live in the packages of their records. Most
 * callers use {@link Encoding}.
 */
public abstract class Codec {
  protected Codec() {}

  /** Returns whether value, of a component that is not nullable, encodes to zeros only. */
  protected static boolean isDefault(@Nullable Object value) {
    return switch (value) {
      case List<?> items -> items.isEmpty();
      case String text -> text.isEmpty();
      case Bytes bytes -> bytes.getLength() == 0;
      case Enum<?> constant -> constant.ordinal() == 0;
      case Number number -> number.longValue() == 0;
      case Boolean flag -> !flag;
      case null, default -> false;
    };
  }

  public abstract void writeValue(BinaryWriter writer, Object value);

  public abstract Object readValue(BinaryReader reader);
}
