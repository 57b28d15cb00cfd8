package org.tarnwell.protocol.encoding;

import java.util.Arrays;
import java.util.List;
import org.tarnwell.protocol.encoding.Shape.EnumShape;
import org.tarnwell.protocol.encoding.Shape.Field;
import org.tarnwell.protocol.encoding.Shape.ListShape;
import org.tarnwell.protocol.encoding.Shape.MapShape;
import org.tarnwell.protocol.encoding.Shape.RecordShape;
import org.tarnwell.protocol.encoding.Shape.Scalar;
import org.tarnwell.protocol.encoding.Shape.UnionShape;

/** Builds and caches the binary codec of each type. */
final class Codecs {
  private static final int TAG_COUNT = 256;
  private static final int MAX_PREALLOCATED_ITEMS = 1024;

  static final ClassValue<Codec> CACHE =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          Shape shape = Shape.getShape(type);
          return switch (shape) {
            case RecordShape record -> createRecordCodec(record);
            case UnionShape union -> new UnionCodec(union);
            case EnumShape enumeration -> new EnumCodec(enumeration);
            case Scalar scalar -> ScalarCodecs.createCodec(scalar);
            default ->
                throw new IllegalStateException(
                    "type=" + type.getName() + " has no binary encoding");
          };
        }
      };

  private Codecs() {}

  private static Codec createRecordCodec(RecordShape record) {
    List<Field> fields = record.getFields();
    Codec[] children = new Codec[fields.size()];
    for (int index = 0; index < children.length; index++) {
      Field field = fields.get(index);
      children[index] = createChildCodec(field.shape(), children, index);
    }
    Codec codec = RecordCodecGenerator.generateCodec(record, children);
    return record.getType().isAnnotationPresent(Repeated.class)
        ? new RepeatedRecordCodec(codec)
        : codec;
  }

  /** Returns the codec to store at {@code slots[index]}. */
  private static Codec createChildCodec(Shape shape, Codec[] slots, int index) {
    return switch (shape) {
      case Scalar scalar -> ScalarCodecs.createCodec(scalar);
      case EnumShape enumeration -> CACHE.get(enumeration.type());
      case RecordShape record -> new DeferredCodec(record.getType(), slots, index);
      case UnionShape union -> new DeferredCodec(union.type(), slots, index);
      case ListShape list -> new ListCodec(list.item());
      case MapShape _ ->
          throw new IllegalStateException("Map has no binary encoding; use a List of records");
    };
  }

  /**
   * Replaces itself with the real codec on first use. This permits recursive types, and a process
   * generates code only for the types it meets. The unsynchronized store is safe because codecs are
   * fully built behind final fields.
   */
  private static final class DeferredCodec extends Codec {
    private final Class<?> type;
    private final Codec[] slots;
    private final int index;

    DeferredCodec(Class<?> type, Codec[] slots, int index) {
      this.type = type;
      this.slots = slots;
      this.index = index;
    }

    private Codec resolveCodec() {
      Codec codec = CACHE.get(type);
      slots[index] = codec;
      return codec;
    }

    @Override
    public void writeValue(BinaryWriter writer, Object value) {
      resolveCodec().writeValue(writer, value);
    }

    @Override
    public Object readValue(BinaryReader reader) {
      return resolveCodec().readValue(reader);
    }
  }

  private static final class ListCodec extends Codec {
    private final Codec[] itemCodec = new Codec[1];

    ListCodec(Shape item) {
      if (item instanceof RecordShape record && record.getFields().isEmpty()) {
        throw new IllegalStateException(
            "list item type=" + record.getType().getName() + " encodes to zero bytes");
      }
      itemCodec[0] = createChildCodec(item, itemCodec, 0);
    }

    @Override
    public void writeValue(BinaryWriter writer, Object value) {
      // One interface call, where an iterator would take two per item.
      Object[] items = ((List<?>) value).toArray();
      writer.writeInt(items.length);
      for (Object item : items) {
        itemCodec[0].writeValue(writer, item);
      }
    }

    @Override
    public Object readValue(BinaryReader reader) {
      int count = reader.readItemCount();
      if (count == 0) {
        return List.of();
      }
      // Grows with the items actually read, so nested false counts cannot multiply memory use.
      Object[] items = new Object[Math.min(count, MAX_PREALLOCATED_ITEMS)];
      for (int index = 0; index < count; index++) {
        if (index == items.length) {
          items = Arrays.copyOf(items, (int) Math.min(count, 2L * index));
        }
        items[index] = itemCodec[0].readValue(reader);
      }
      return List.of(items);
    }
  }

  private static final class EnumCodec extends Codec {
    private final EnumShape shape;

    EnumCodec(EnumShape shape) {
      if (shape.constants().size() > TAG_COUNT) {
        throw new IllegalStateException(
            "enum=" + shape.type().getName() + " has more than 256 constants");
      }
      this.shape = shape;
    }

    @Override
    public void writeValue(BinaryWriter writer, Object value) {
      writer.writeByte(((Enum<?>) value).ordinal());
    }

    @Override
    public Object readValue(BinaryReader reader) {
      int ordinal = reader.readByte();
      if (ordinal >= shape.constants().size()) {
        throw new MalformedException(
            "unknown ordinal=" + ordinal + " for " + shape.type().getSimpleName());
      }
      return shape.constants().get(ordinal);
    }
  }

  private static final class UnionCodec extends Codec {
    private final Class<?> type;
    private final Codec[] codecsByTag = new Codec[TAG_COUNT];
    private final Class<?>[] variantTypes;
    private final int[] variantTags;

    UnionCodec(UnionShape union) {
      type = union.type();
      variantTypes = new Class<?>[union.variants().size()];
      variantTags = new int[variantTypes.length];
      for (int index = 0; index < variantTypes.length; index++) {
        RecordShape variant = union.variants().get(index);
        Tag tag = variant.getType().getAnnotation(Tag.class);
        if (tag == null
            || tag.value() < 0
            || tag.value() >= TAG_COUNT
            || codecsByTag[tag.value()] != null) {
          throw new IllegalStateException(
              "variant="
                  + variant.getType().getName()
                  + " needs a @Tag from 0 to 255 that is unique in "
                  + type.getName());
        }
        codecsByTag[tag.value()] = createChildCodec(variant, codecsByTag, tag.value());
        variantTypes[index] = variant.getType();
        variantTags[index] = tag.value();
      }
    }

    @Override
    public void writeValue(BinaryWriter writer, Object value) {
      Class<?> variantType = value.getClass();
      int index = 0;
      while (variantTypes[index] != variantType) {
        index++;
      }
      int tag = variantTags[index];
      writer.writeByte(tag);
      codecsByTag[tag].writeValue(writer, value);
    }

    @Override
    public Object readValue(BinaryReader reader) {
      int tag = reader.readByte();
      Codec codec = codecsByTag[tag];
      if (codec == null) {
        throw new MalformedException("unknown tag=" + tag + " for " + type.getSimpleName());
      }
      return codec.readValue(reader);
    }
  }
}
