package org.tarnwell.protocol.encoding;

import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.encoding.Shape.EnumShape;
import org.tarnwell.protocol.encoding.Shape.Field;
import org.tarnwell.protocol.encoding.Shape.ListShape;
import org.tarnwell.protocol.encoding.Shape.MapShape;
import org.tarnwell.protocol.encoding.Shape.RecordShape;
import org.tarnwell.protocol.encoding.Shape.Scalar;
import org.tarnwell.protocol.encoding.Shape.UnionShape;

/** Derives {@link Shape}s by reflection. */
final class Shapes {
  private static final Map<Class<?>, Scalar> SCALARS =
      Map.ofEntries(
          Map.entry(boolean.class, Scalar.BOOLEAN),
          Map.entry(Boolean.class, Scalar.BOOLEAN),
          Map.entry(int.class, Scalar.INT),
          Map.entry(Integer.class, Scalar.INT),
          Map.entry(long.class, Scalar.LONG),
          Map.entry(Long.class, Scalar.LONG),
          Map.entry(double.class, Scalar.DOUBLE),
          Map.entry(Double.class, Scalar.DOUBLE),
          Map.entry(UUID.class, Scalar.UUID),
          Map.entry(String.class, Scalar.STRING),
          Map.entry(Bytes.class, Scalar.BYTES),
          Map.entry(Object.class, Scalar.ANY));

  private static final Map<Scalar, FixedBytes> FIXED_BYTES = new ConcurrentHashMap<>();

  static final ClassValue<Shape> CACHE =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          return deriveShape(type);
        }
      };

  private Shapes() {}

  private static Shape deriveShape(Class<?> type) {
    Scalar scalar = SCALARS.get(type);
    if (scalar != null) {
      return scalar;
    }
    if (ByteValue.class.isAssignableFrom(type) || Bytes32.class.isAssignableFrom(type)) {
      return registerFixedBytes(type);
    }
    if (type.isRecord()) {
      return new RecordShape(type);
    }
    if (type.isEnum()) {
      List<Object> constants = List.of((Object[]) type.getEnumConstants());
      List<String> names = new ArrayList<>();
      for (Object constant : constants) {
        names.add(((Enum<?>) constant).name().toLowerCase(Locale.ROOT));
      }
      return new EnumShape(type, constants, List.copyOf(names));
    }
    if (type.isInterface() && type.isSealed()) {
      Map<String, RecordShape> variants = new LinkedHashMap<>();
      collectVariants(type, variants);
      return new UnionShape(type, List.copyOf(variants.values()));
    }
    if (Collection.class.isAssignableFrom(type)) {
      return new ListShape(Scalar.ANY);
    }
    if (Map.class.isAssignableFrom(type)) {
      return new MapShape(Scalar.ANY);
    }
    throw new IllegalStateException("type=" + type.getName() + " has no encoding");
  }

  private static Scalar registerFixedBytes(Class<?> type) {
    try {
      FixedBytes description = (FixedBytes) type.getField("ENCODING").get(null);
      FIXED_BYTES.put(description.scalar(), description);
      return description.scalar();
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("type=" + type.getName() + " has no encoding", exception);
    }
  }

  /** The scalar must come from the shape of its class. */
  static FixedBytes getFixedBytes(Scalar scalar) {
    return Objects.requireNonNull(FIXED_BYTES.get(scalar));
  }

  private static Shape resolveType(Type type) {
    if (type instanceof Class<?> plain) {
      return CACHE.get(plain);
    }
    if (type instanceof ParameterizedType generic) {
      Type[] arguments = generic.getActualTypeArguments();
      if (generic.getRawType().equals(List.class)) {
        return new ListShape(resolveType(arguments[0]));
      }
      if (generic.getRawType().equals(Map.class) && arguments[0].equals(String.class)) {
        return new MapShape(resolveType(arguments[1]));
      }
    }
    throw new IllegalStateException("type=" + type.getTypeName() + " has no encoding");
  }

  private static void collectVariants(Class<?> union, Map<String, RecordShape> variants) {
    for (Class<?> permitted : union.getPermittedSubclasses()) {
      if (permitted.isSealed()) {
        collectVariants(permitted, variants);
      } else if (CACHE.get(permitted) instanceof RecordShape variant) {
        RecordShape previous = variants.put(variant.getKind(), variant);
        if (previous != null && !previous.getType().equals(permitted)) {
          throw new IllegalStateException(
              "kind=" + variant.getKind() + " is repeated in " + union.getName());
        }
      } else {
        throw new IllegalStateException("variant=" + permitted.getName() + " is not a record");
      }
    }
  }

  static List<Field> deriveFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      boolean nullable =
          !component.getType().isPrimitive()
              && component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      fields.add(
          new Field(
              toSnakeCase(component.getName()),
              resolveType(component.getGenericType()),
              nullable,
              component.isAnnotationPresent(Since.class)
                  ? component.getAnnotation(Since.class).value()
                  : 1,
              accessor));
    }
    checkExtensions(type, fields);
    return List.copyOf(fields);
  }

  private static void checkExtensions(Class<?> type, List<Field> fields) {
    int firstIndex = (int) fields.stream().takeWhile(field -> !field.isExtension()).count();
    int previousFormat = 2;
    for (Field field : fields.subList(firstIndex, fields.size())) {
      if (field.format() < previousFormat || (!field.nullable() && field.getDefault() == null)) {
        throw new IllegalStateException(
            "component="
                + field.name()
                + " of type="
                + type.getName()
                + " must be @Since, in ascending order of format, and be nullable or have a default");
      }
      previousFormat = field.format();
    }
    int prefixIndex = findPrefixIndex(fields);
    if (firstIndex < fields.size()
        && (firstIndex <= prefixIndex || !hasSmallFirstByte(fields.get(prefixIndex)))) {
      throw new IllegalStateException(
          "type="
              + type.getName()
              + " cannot have @Since components: the byte at its prefix may be 0x82 in format 1");
    }
  }

  /**
   * Returns the index of the field that the prefix precedes: the first that is not opaque bytes.
   */
  static int findPrefixIndex(List<Field> fields) {
    List<Shape> opaque = List.of(Scalar.HASH, Scalar.PUBLIC_KEY, Scalar.UUID, Scalar.SIGNATURE);
    return (int)
        fields.stream()
            .takeWhile(field -> !field.nullable() && opaque.contains(field.shape()))
            .count();
  }

  private static boolean hasSmallFirstByte(Field field) {
    return field.nullable()
        || switch (field.shape()) {
          case RecordShape record ->
              !record.getFields().isEmpty() && hasSmallFirstByte(record.getFields().getFirst());
          case UnionShape _ -> true;
          default -> getDefault(field.shape()) != null;
        };
  }

  /** Returns the value that encodes to zero bytes only, or null if {@code shape} has no default. */
  static @Nullable Object getDefault(Shape shape) {
    return switch (shape) {
      case Scalar.BOOLEAN -> false;
      case Scalar.INT -> 0;
      case Scalar.LONG -> 0L;
      case Scalar.STRING -> "";
      case Scalar.BYTES -> Bytes.EMPTY;
      case ListShape _ -> List.of();
      case EnumShape enumeration -> enumeration.constants().getFirst();
      default -> null;
    };
  }

  static String toSnakeCase(String name) {
    StringBuilder result = new StringBuilder();
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      if (index > 0 && Character.isUpperCase(character)) {
        result.append('_');
      }
      result.append(Character.toLowerCase(character));
    }
    return result.toString();
  }
}
