package org.tarnwell.protocol.encoding;

import java.util.Arrays;
import java.util.Collection;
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
import tools.jackson.core.JsonGenerator;

/** Writes one value as JSON, following its {@link Shape}. */
final class JsonWriter {
  private static final ClassValue<Boolean> IS_VARIANT =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Arrays.stream(type.getInterfaces()).anyMatch(Class::isSealed);
        }
      };

  private final JsonGenerator generator;

  JsonWriter(JsonGenerator generator) {
    this.generator = generator;
  }

  void writeValue(Shape shape, Object value) {
    switch (shape) {
      case Scalar scalar -> writeScalar(scalar, value);
      case RecordShape record -> writeRecord(record, value, false);
      case UnionShape _ -> writeRecord((RecordShape) Shape.getShape(value.getClass()), value, true);
      case EnumShape enumeration ->
          generator.writeString(enumeration.names().get(((Enum<?>) value).ordinal()));
      case ListShape list -> {
        generator.writeStartArray();
        for (Object item : (Collection<?>) value) {
          writeValue(list.item(), item);
        }
        generator.writeEndArray();
      }
      case MapShape map -> {
        generator.writeStartObject();
        for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
          if (entry.getValue() != null) {
            generator.writeName(entry.getKey().toString());
            writeValue(map.value(), entry.getValue());
          }
        }
        generator.writeEndObject();
      }
    }
  }

  private void writeScalar(Scalar scalar, Object value) {
    switch (scalar) {
      case BOOLEAN -> generator.writeBoolean((Boolean) value);
      case INT -> generator.writeNumber((Integer) value);
      case DOUBLE -> generator.writeNumber((Double) value);
      case ANY -> writeByRuntimeType(value);
      case LONG, UUID, STRING, BYTES, HASH, PUBLIC_KEY, SIGNATURE ->
          generator.writeString(value.toString());
    }
  }

  private void writeByRuntimeType(Object value) {
    Shape shape =
        Shape.getShape(
            value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
    if (shape instanceof RecordShape record) {
      writeRecord(record, value, IS_VARIANT.get(record.getType()));
    } else {
      writeValue(shape, value);
    }
  }

  private void writeRecord(RecordShape record, Object value, boolean includeKind) {
    if (record.isJsonText()) {
      generator.writeString(value.toString());
      return;
    }
    if (value instanceof JsonNumber number) {
      generator.writeRawValue(String.valueOf(number.value()));
      return;
    }
    generator.writeStartObject();
    if (includeKind) {
      generator.writeStringProperty(Json.KIND, record.getKind());
    }
    for (Field field : record.getFields()) {
      if (includeKind && field.name().equals(Json.KIND)) {
        throw new IllegalStateException(
            "variant=" + record.getType().getName() + " has a component named kind");
      }
      Object component = getComponent(field, value);
      if (component != null) {
        if (!component.equals(field.getDefault())) {
          generator.writeName(field.name());
          writeValue(field.shape(), component);
        }
      } else if (!field.nullable()) {
        throw new NullPointerException(
            record.getType().getSimpleName() + "." + field.accessor().getName());
      }
    }
    generator.writeEndObject();
  }

  private static @Nullable Object getComponent(Field field, Object value) {
    try {
      return field.accessor().invoke(value);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot call accessor=" + field.accessor(), exception);
    }
  }
}
