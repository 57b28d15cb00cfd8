package org.tarnwell.protocol.encoding;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The structure of an encodable type. It is the only reflection over records: the binary codec, the
 * JSON codec and the schema document all derive from it.
 */
public sealed interface Shape {
  /**
   * Returns the cached shape of {@code type}, or throws {@link IllegalStateException} if it is
   * unsupported.
   */
  static Shape getShape(Class<?> type) {
    return Shapes.CACHE.get(type);
  }

  /** A type without components. */
  enum Scalar implements Shape {
    BOOLEAN,
    INT,
    LONG,
    UUID,
    STRING,
    BYTES,
    HASH,
    PUBLIC_KEY,
    SIGNATURE,
    /** JSON only. */
    DOUBLE,
    /** JSON only: a component declared as {@code Object}. */
    ANY
  }

  record ListShape(Shape item) implements Shape {}

  /** JSON only. Keys are strings. */
  record MapShape(Shape value) implements Shape {}

  /** Constants and their JSON names, both in ordinal order. */
  record EnumShape(Class<?> type, List<Object> constants, List<String> names) implements Shape {}

  /** A sealed interface, with nested sealed interfaces flattened to their records. */
  record UnionShape(Class<?> type, List<RecordShape> variants) implements Shape {}

  /**
   * A record component; {@code name} is its JSON property name. {@code format} is 1, or the value
   * of its {@link Since}.
   */
  record Field(String name, Shape shape, boolean nullable, int format, Method accessor) {
    public boolean isExtension() {
      return format > 1;
    }

    /** Returns whether a JSON document may omit the property. */
    public boolean isOptional() {
      return nullable || isExtension();
    }

    /** Returns the value of an omitted property, or null if it is nullable or required. */
    public @Nullable Object getDefault() {
      return isExtension() && !nullable ? Shapes.getDefault(shape) : null;
    }
  }

  /** A record. Fields resolve on first use, which permits recursive types. */
  final class RecordShape implements Shape {
    private final Class<?> type;
    private final String kind;
    private final @Nullable Method textParser;
    private volatile @Nullable List<Field> fields;
    private volatile @Nullable Constructor<?> constructor;

    RecordShape(Class<?> type) {
      this.type = type;
      this.kind = Shapes.toSnakeCase(type.getSimpleName());
      JsonText text = type.getAnnotation(JsonText.class);
      try {
        textParser = text == null ? null : type.getMethod(text.parser(), String.class);
      } catch (NoSuchMethodException exception) {
        throw new IllegalStateException("type=" + type.getName() + " lacks its parser", exception);
      }
    }

    /** Returns whether the record is annotated with {@link JsonText}. */
    public boolean isJsonText() {
      return textParser != null;
    }

    Object parseText(String text) {
      try {
        return Objects.requireNonNull(textParser).invoke(null, text);
      } catch (ReflectiveOperationException exception) {
        throw unwrapFailure(exception);
      }
    }

    public Class<?> getType() {
      return type;
    }

    /** Returns the value of the JSON property "kind". */
    public String getKind() {
      return kind;
    }

    public List<Field> getFields() {
      List<Field> result = fields;
      if (result == null) {
        result = Shapes.deriveFields(type);
        fields = result;
      }
      return result;
    }

    /** Calls the canonical constructor and rethrows what it throws. */
    public Object createInstance(@Nullable Object[] values) {
      try {
        Constructor<?> canonical = constructor;
        if (canonical == null) {
          canonical =
              type.getDeclaredConstructor(
                  getFields().stream()
                      .map(field -> field.accessor().getReturnType())
                      .toArray(Class<?>[]::new));
          canonical.setAccessible(true);
          constructor = canonical;
        }
        return canonical.newInstance(values);
      } catch (ReflectiveOperationException exception) {
        throw unwrapFailure(exception);
      }
    }

    private RuntimeException unwrapFailure(ReflectiveOperationException exception) {
      return exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("cannot construct type=" + type.getName(), exception);
    }
  }
}
