package org.tarnwell.server.storage;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Shape;

/**
 * Creates values of any encodable type from its {@link Shape}. Keys, ids and memos come from small
 * pools, so that a body and its results repeat them.
 */
final class ExtremeValues {
  private static final List<Long> NUMBERS =
      List.of(-1L, 255L, 256L, 1L << 31, (1L << 31) - 1, Long.MAX_VALUE, Long.MIN_VALUE);
  private static final List<Integer> MEMO_LENGTHS = List.of(1, 20, Limits.MAX_MEMO_BYTES, 255, 256);
  private static final int MAX_ATTEMPTS = 10_000;
  private static final int MAX_LIST_DEPTH = 12;

  private final SplittableRandom random;
  private final int poolSize;

  ExtremeValues(SplittableRandom random, int poolSize) {
    this.random = random;
    this.poolSize = poolSize;
  }

  <T> List<T> createValues(Class<T> type, int count) {
    return Stream.generate(() -> type.cast(createValue(Shape.getShape(type), 0)))
        .limit(count)
        .toList();
  }

  private Object createValue(Shape shape, int depth) {
    return switch (shape) {
      case Shape.Scalar scalar -> createScalar(scalar);
      case Shape.EnumShape enumeration -> pickItem(enumeration.constants());
      case Shape.UnionShape union -> createValue(pickItem(union.variants()), depth);
      case Shape.ListShape list ->
          Stream.generate(() -> createValue(list.item(), depth))
              .limit(depth > MAX_LIST_DEPTH ? 0 : random.nextInt(3))
              .toList();
      case Shape.RecordShape record -> createRecord(record, depth + 1);
      case Shape.MapShape _ -> throw new AssertionError(shape);
    };
  }

  private Object createRecord(Shape.RecordShape record, int depth) {
    for (int attempt = 1; ; attempt++) {
      @Nullable Object[] values = new Object[record.getFields().size()];
      for (int index = 0; index < values.length; index++) {
        Shape.Field field = record.getFields().get(index);
        values[index] =
            field.nullable() && random.nextInt(8) == 0 ? null : createValue(field.shape(), depth);
      }
      // Drawing all fields again would make a variant rare if it excludes an optional field.
      List<Integer> optionalIndexes =
          IntStream.range(0, values.length)
              .filter(index -> record.getFields().get(index).nullable())
              .boxed()
              .collect(Collectors.toCollection(ArrayList::new));
      while (true) {
        try {
          return record.createInstance(values);
        } catch (IllegalArgumentException | ArithmeticException exception) {
          if (attempt == MAX_ATTEMPTS) {
            throw exception;
          }
        }
        if (optionalIndexes.isEmpty()) {
          break;
        }
        values[optionalIndexes.remove(random.nextInt(optionalIndexes.size()))] = null;
      }
    }
  }

  private Object createScalar(Shape.Scalar scalar) {
    SplittableRandom pooled = new SplittableRandom(random.nextInt(poolSize));
    return switch (scalar) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> (int) createNumber();
      case LONG -> createNumber();
      case UUID -> random.nextInt(20) == 0 ? new UUID(0, 0) : new UUID(pooled.nextLong(), -1);
      case STRING -> "m".repeat(random.nextInt(6) == 0 ? pickItem(MEMO_LENGTHS) : 0);
      case BYTES -> Bytes.wrapArray(createBytes(random, random.nextInt(300)));
      case HASH -> Hash.wrapArray(createBytes(random, Hash.LENGTH));
      case PUBLIC_KEY -> {
        // Different keys share their first byte, by which the packing refers to one.
        byte[] key = createBytes(pooled, PublicKey.LENGTH);
        key[0] &= (byte) 0x81;
        yield PublicKey.wrapArray(key);
      }
      case SIGNATURE -> Signature.wrapArray(createBytes(random, Signature.LENGTH));
      case DOUBLE, ANY -> throw new AssertionError(scalar);
    };
  }

  private long createNumber() {
    return switch (random.nextInt(3)) {
      case 0 -> pickItem(NUMBERS);
      case 1 -> random.nextLong() >>> random.nextInt(Long.SIZE);
      default -> random.nextInt(8);
    };
  }

  private static byte[] createBytes(SplittableRandom source, int length) {
    byte[] bytes = new byte[length];
    source.nextBytes(bytes);
    return bytes;
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  /** Returns the name of each record, field and enum constant that a value of type can hold. */
  static Set<String> listParts(Class<?> type) {
    Set<String> parts = new TreeSet<>();
    addParts(Shape.getShape(type), parts, new HashSet<>());
    return parts;
  }

  private static void addParts(Shape shape, Set<String> parts, Set<Shape> visited) {
    if (!visited.add(shape)) {
      return;
    }
    switch (shape) {
      case Shape.EnumShape enumeration ->
          enumeration.constants().forEach(item -> parts.add(enumeration.type() + "." + item));
      case Shape.UnionShape union ->
          union.variants().forEach(variant -> addParts(variant, parts, visited));
      case Shape.ListShape list -> addParts(list.item(), parts, visited);
      case Shape.RecordShape record -> {
        parts.add(record.getType().toString());
        for (Shape.Field field : record.getFields()) {
          parts.add(record.getType() + "." + field.name());
          addParts(field.shape(), parts, visited);
        }
      }
      case Shape.Scalar _, Shape.MapShape _ -> {}
    }
  }

  /** Removes from parts the names of {@link #listParts} that value holds. */
  static void removeParts(Object value, Set<String> parts) throws ReflectiveOperationException {
    if (value instanceof List<?> items) {
      for (Object item : items) {
        removeParts(item, parts);
      }
    } else if (value instanceof Enum<?> constant) {
      parts.remove(constant.getDeclaringClass() + "." + constant);
    } else if (value instanceof Record
        && Shape.getShape(value.getClass()) instanceof Shape.RecordShape record) {
      parts.remove(record.getType().toString());
      for (Shape.Field field : record.getFields()) {
        Object component = field.accessor().invoke(value);
        if (component != null) {
          parts.remove(record.getType() + "." + field.name());
          removeParts(component, parts);
        }
      }
    }
  }
}
