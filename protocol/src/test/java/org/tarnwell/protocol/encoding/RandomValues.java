package org.tarnwell.protocol.encoding;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.wallet.Action;

/** Generates seeded values of any encodable type, and mutations of their encodings. */
final class RandomValues {
  private static final long[] EDGE_VALUES = {
    0, 1, -1, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, (1L << 53) + 1
  };
  private static final int[] CODE_POINTS = {0, 'a', '"', '\\', '\n', 0xe9, 0x20ac, 0xfffd, 0x1f600};
  private static final int MAX_ATTEMPTS = 10_000;
  private static final int MAX_OPTIONAL_DEPTH = 5;

  private final SplittableRandom random;

  RandomValues(long seed) {
    random = new SplittableRandom(seed);
  }

  <T> T createValue(Class<T> type) {
    return type.cast(createValue(Shape.getShape(type), 0));
  }

  /** Replaces, inserts or deletes one byte, or truncates. */
  byte[] mutateBytes(byte[] original) {
    int offset = random.nextInt(original.length + 1);
    int operation = random.nextInt(8);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(original, 0, offset);
    if (operation > 1) {
      output.write(random.nextBoolean() ? random.nextInt(256) : random.nextInt(4));
    }
    int resumeOffset =
        operation == 0
            ? original.length
            : Math.min(original.length, operation == 2 ? offset : offset + 1);
    output.write(original, resumeOffset, original.length - resumeOffset);
    return output.toByteArray();
  }

  private Object createValue(Shape shape, int depth) {
    return switch (shape) {
      case Shape.Scalar scalar -> createScalar(scalar);
      case Shape.EnumShape enumeration -> pickItem(enumeration.constants());
      case Shape.UnionShape union -> createValue(pickItem(union.variants()), depth);
      case Shape.ListShape list ->
          Stream.generate(() -> createValue(list.item(), depth))
              .limit(depth > MAX_OPTIONAL_DEPTH && !isRequired(list) ? 0 : random.nextInt(3))
              .toList();
      case Shape.RecordShape record -> createRecord(record, depth + 1);
      case Shape.MapShape _ -> throw new AssertionError(shape);
    };
  }

  private static boolean isRequired(Shape.ListShape list) {
    return list.item().equals(Shape.getShape(Action.Row.class));
  }

  private Object createRecord(Shape.RecordShape record, int depth) {
    for (int attempt = 1; ; attempt++) {
      Object[] values =
          record.getFields().stream()
              .map(
                  field ->
                      field.nullable() && (depth > MAX_OPTIONAL_DEPTH || random.nextBoolean())
                          ? null
                          : createValue(field.shape(), depth))
              .toArray();
      try {
        return record.createInstance(values);
      } catch (IllegalArgumentException | ArithmeticException exception) {
        if (attempt == MAX_ATTEMPTS) {
          throw exception;
        }
      }
    }
  }

  private Object createScalar(Shape.Scalar scalar) {
    return switch (scalar) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> (int) createInteger();
      case LONG -> createInteger();
      case UUID -> new UUID(random.nextLong(), random.nextLong());
      case STRING ->
          random
              .ints(random.nextInt(5), 0, CODE_POINTS.length)
              .mapToObj(index -> Character.toString(CODE_POINTS[index]))
              .collect(Collectors.joining());
      case BYTES -> Bytes.wrapArray(createBytes(random.nextInt(20)));
      case HASH -> Hash.wrapArray(createBytes(Hash.LENGTH));
      case PUBLIC_KEY -> PublicKey.wrapArray(createBytes(PublicKey.LENGTH));
      case SIGNATURE -> Signature.wrapArray(createBytes(Signature.LENGTH));
      case DOUBLE, ANY -> throw new AssertionError(scalar);
    };
  }

  private long createInteger() {
    return switch (random.nextInt(4)) {
      case 0 -> EDGE_VALUES[random.nextInt(EDGE_VALUES.length)];
      case 1 -> random.nextLong();
      default -> random.nextInt(8);
    };
  }

  private byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
