package org.tarnwell.lab.simulator.coalition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Shape;

/** Creates and mutates encodable values, biased towards values that a network has really used. */
public final class RecordMutator {
  private static final long[] EDGE_VALUES = {
    0,
    1,
    -1,
    Integer.MAX_VALUE,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MAX_VALUE - 1,
    Long.MIN_VALUE
  };
  private static final int SAMPLES_PER_SHAPE = 32;
  private static final int MAX_OPTIONAL_DEPTH = 4;

  private final SplittableRandom random;
  private final UnaryOperator<Object> signRecord;
  private final Map<Shape, List<Object>> samples;

  /** signRecord sees each record that was created or changed, and may renew its signature. */
  public RecordMutator(SplittableRandom random, UnaryOperator<Object> signRecord) {
    this(random, signRecord, new HashMap<>());
  }

  private RecordMutator(
      SplittableRandom random, UnaryOperator<Object> signRecord, Map<Shape, List<Object>> samples) {
    this.random = random;
    this.signRecord = signRecord;
    this.samples = samples;
  }

  /**
   * Returns a mutator that shares the samples. Equal seeds change the same field in the same way.
   */
  RecordMutator createMutator(long seed, UnaryOperator<Object> newSignRecord) {
    return new RecordMutator(new SplittableRandom(seed), newSignRecord, samples);
  }

  /** Returns record after one mutation, or itself if a constructor refuses that mutation. */
  @SuppressWarnings("unchecked") // A record's shape creates records of its own class.
  <T> T mutateValue(T record) {
    try {
      return (T) mutateValue(Shape.getShape(record.getClass()), record, 0);
    } catch (IllegalArgumentException refusedByDecoder) {
      return record;
    }
  }

  /** Remembers a record and its components for later values. */
  public void addSample(Object record) {
    addSample(Shape.getShape(record.getClass()), record);
  }

  private void addSample(Shape shape, Object value) {
    if (shape instanceof Shape.UnionShape) {
      addSample(value);
      return;
    }
    List<Object> held = samples.computeIfAbsent(getSampleKey(shape), _ -> new ArrayList<>());
    held.add(value);
    if (held.size() > SAMPLES_PER_SHAPE) {
      held.removeFirst();
    }
    if (shape instanceof Shape.RecordShape record) {
      for (Shape.Field field : record.getFields()) {
        Object component = Records.readField(field, value);
        if (component != null) {
          addSample(field.shape(), component);
        }
      }
    } else if (shape instanceof Shape.ListShape list && !((List<?>) value).isEmpty()) {
      addSample(list.item(), pickItem((List<?>) value));
    }
  }

  private static Shape getSampleKey(Shape shape) {
    return shape instanceof Shape.RecordShape record ? Shape.getShape(record.getType()) : shape;
  }

  /**
   * Returns a sample or an arbitrary value of type, after up to three mutations.
   *
   * @throws IllegalArgumentException if a record's constructor refuses it, as decoding would
   */
  public <T> T createValue(Class<T> type) {
    Shape shape = Shape.getShape(type);
    Object value = createValue(shape, 0);
    for (int count = random.nextInt(4); count > 0; count--) {
      value = mutateValue(shape, value, 0);
    }
    return type.cast(value);
  }

  private Object createValue(Shape shape, int depth) {
    List<Object> held = samples.get(getSampleKey(shape));
    if (held != null && random.nextInt(5) > 0) {
      return pickItem(held);
    }
    return switch (shape) {
      case Shape.Scalar scalar -> createScalar(scalar);
      case Shape.EnumShape enumeration -> pickItem(enumeration.constants());
      case Shape.UnionShape union -> createValue(pickItem(union.variants()), depth);
      case Shape.ListShape list ->
          Stream.generate(() -> createValue(list.item(), depth + 1))
              .limit(depth > MAX_OPTIONAL_DEPTH ? 0 : random.nextInt(4))
              .toList();
      case Shape.RecordShape record ->
          signRecord.apply(
              record.createInstance(
                  record.getFields().stream()
                      .map(field -> createField(field, depth + 1))
                      .toArray()));
      case Shape.MapShape _ -> throw new AssertionError(shape);
    };
  }

  private @Nullable Object createField(Shape.Field field, int depth) {
    return field.nullable() && (depth > MAX_OPTIONAL_DEPTH || random.nextBoolean())
        ? null
        : createValue(field.shape(), depth);
  }

  private Object mutateValue(Shape shape, Object value, int depth) {
    return switch (shape) {
      case Shape.UnionShape _ -> mutateValue(Shape.getShape(value.getClass()), value, depth);
      case Shape.RecordShape record when !record.getFields().isEmpty() ->
          mutateRecord(record, value, depth);
      case Shape.ListShape list when !((List<?>) value).isEmpty() ->
          mutateList(list, (List<?>) value, depth);
      case Shape.Scalar _ when value instanceof Long number && random.nextBoolean() ->
          number + random.nextInt(-2, 3);
      case Shape.Scalar _ when value instanceof Integer number && random.nextBoolean() ->
          number + random.nextInt(-2, 3);
      case Shape.Scalar _ when value instanceof Boolean flag -> !flag;
      case Shape.Scalar _
          when value instanceof Bytes bytes && bytes.getLength() > 0 && random.nextBoolean() -> {
        byte[] changed = bytes.getArray().clone();
        changed[random.nextInt(changed.length)]++;
        yield Bytes.wrapArray(changed);
      }
      case Shape.Scalar scalar when random.nextBoolean() -> createScalar(scalar);
      default -> createValue(shape, depth);
    };
  }

  private Object mutateRecord(Shape.RecordShape record, Object value, int depth) {
    @Nullable Object[] values = Records.readFields(value);
    int index = random.nextInt(values.length);
    Shape.Field field = record.getFields().get(index);
    Object component = values[index];
    values[index] =
        component == null || random.nextInt(6) == 0
            ? createField(field, depth + 1)
            : mutateValue(field.shape(), component, depth + 1);
    return signRecord.apply(record.createInstance(values));
  }

  private Object mutateList(Shape.ListShape list, List<?> original, int depth) {
    List<Object> items = new ArrayList<>(original);
    int index = random.nextInt(items.size());
    switch (random.nextInt(8)) {
      case 0 -> items.clear();
      case 1 -> items.remove(index);
      case 2 ->
          items.addAll(
              Collections.nCopies(
                  1 << random.nextInt(items.size() > 64 ? 1 : 7), items.get(index)));
      case 3 -> Collections.reverse(items);
      default -> items.set(index, mutateValue(list.item(), items.get(index), depth + 1));
    }
    return items;
  }

  private Object createScalar(Shape.Scalar scalar) {
    long integer =
        random.nextBoolean() ? EDGE_VALUES[random.nextInt(EDGE_VALUES.length)] : random.nextInt(12);
    return switch (scalar) {
      case BOOLEAN -> random.nextBoolean();
      case INT -> (int) integer;
      case LONG -> integer;
      case UUID -> new UUID(random.nextLong(), random.nextLong());
      case STRING -> "m".repeat(random.nextInt(130));
      case BYTES -> Bytes.wrapArray(createBytes(random.nextInt(40)));
      case HASH -> random.nextBoolean() ? Hash.ZERO : Hash.wrapArray(createBytes(Hash.LENGTH));
      case PUBLIC_KEY -> PublicKey.wrapArray(createBytes(PublicKey.LENGTH));
      case SIGNATURE -> Signature.wrapArray(createBytes(Signature.LENGTH));
      case DOUBLE, ANY -> throw new AssertionError(scalar);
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
