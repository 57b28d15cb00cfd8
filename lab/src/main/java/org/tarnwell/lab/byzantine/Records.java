package org.tarnwell.lab.byzantine;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Shape;

/** Reads and replaces the components of any encodable record. */
public final class Records {
  /** Longer lists hold bulk data, whose items are not worth the time of a traversal. */
  private static final int MAX_TRAVERSED_ITEMS = 16;

  private Records() {}

  public static Shape.RecordShape getShape(Object record) {
    return (Shape.RecordShape) Shape.getShape(record.getClass());
  }

  /** Returns the variants of a sealed interface, in a fixed order. */
  public static List<Shape.RecordShape> listVariants(Class<?> type) {
    return ((Shape.UnionShape) Shape.getShape(type)).variants();
  }

  public static @Nullable Object readField(Shape.Field field, Object record) {
    try {
      return field.accessor().invoke(record);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot read field=" + field.name(), exception);
    }
  }

  public static @Nullable Object[] readFields(Object record) {
    return getShape(record).getFields().stream().map(field -> readField(field, record)).toArray();
  }

  /** Returns the index of the component called name, or -1. */
  public static int findIndex(Object record, String name) {
    List<Shape.Field> fields = getShape(record).getFields();
    return IntStream.range(0, fields.size())
        .filter(index -> fields.get(index).accessor().getName().equals(name))
        .findFirst()
        .orElse(-1);
  }

  /** Returns a copy of record in which the component called name, which must exist, is value. */
  public static <T> T withField(T record, String name, @Nullable Object value) {
    int index = findIndex(record, name);
    if (index < 0) {
      throw new IllegalArgumentException(record.getClass() + " has no component name=" + name);
    }
    return withField(record, index, value);
  }

  @SuppressWarnings("unchecked") // The shape is that of the record's own class.
  public static <T> T withField(T record, int index, @Nullable Object value) {
    @Nullable Object[] values = readFields(record);
    values[index] = value;
    return (T) getShape(record).createInstance(values);
  }

  /** Replaces the outermost records within value that match, at any depth. */
  @SuppressWarnings("unchecked") // Each replacement has the type of the record that it replaces.
  public static <T> T replaceRecords(
      T value, Predicate<Object> matches, UnaryOperator<Object> replace) {
    if (value instanceof List<?> items && items.size() <= MAX_TRAVERSED_ITEMS) {
      return (T) items.stream().map(item -> replaceRecords(item, matches, replace)).toList();
    }
    if (!(value instanceof Record)) {
      return value;
    }
    if (matches.test(value)) {
      return (T) replace.apply(value);
    }
    @Nullable Object[] values = readFields(value);
    for (int index = 0; index < values.length; index++) {
      Object component = values[index];
      values[index] = component == null ? null : replaceRecords(component, matches, replace);
    }
    return (T) getShape(value).createInstance(values);
  }
}
