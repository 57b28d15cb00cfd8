package org.tarnwell.protocol.encoding;

/**
 * The canonical binary encoding of records (docs/encoding.md): each value has exactly one encoding.
 * Thread-safe.
 *
 * <p>Pass a sealed interface as {@code type} to include the variant's {@link Tag}, or the record's
 * own class to omit it.
 */
public final class Encoding {
  /** The maximum number of records nested in one another. */
  public static final int MAX_DEPTH = 32;

  /** This plus n precedes a record that includes its {@link Since} components of format n. */
  static final int PREFIX_BASE = 0x80;

  private static final ThreadLocal<BinaryWriter> WRITER =
      ThreadLocal.withInitial(BinaryWriter::new);

  private Encoding() {}

  /** Generates the codec of type now, which otherwise happens on first use. */
  public static void prepareCodec(Class<?> type) {
    Codecs.CACHE.get(type);
  }

  /** For a caller that looks up the codec together with its own data for type. */
  public static Codec getCodec(Class<?> type) {
    return Codecs.CACHE.get(type);
  }

  public static <T> byte[] encodeValue(Class<T> type, T value) {
    BinaryWriter writer = WRITER.get();
    try {
      encodeValue(type, value, writer);
      return writer.toByteArray();
    } finally {
      writer.resetBuffer();
    }
  }

  /** Appends the encoding to {@code writer}. */
  public static <T> void encodeValue(Class<? extends T> type, T value, BinaryWriter writer) {
    Codecs.CACHE.get(type).writeValue(writer, value);
  }

  /** Decodes all of {@code bytes}, or throws {@link MalformedException}. */
  public static <T> T decodeValue(Class<T> type, byte[] bytes) {
    return decodeValue(type, bytes, 0, bytes.length);
  }

  /** Decodes exactly {@code length} bytes. The result never shares memory with {@code bytes}. */
  public static <T> T decodeValue(Class<T> type, byte[] bytes, int offset, int length) {
    return decodeAll(type, new BinaryReader(bytes, offset, length));
  }

  /** Also throws if the value's lists together have more than {@code maxItemCount} items. */
  public static <T> T decodeBoundedValue(Class<T> type, byte[] bytes, int maxItemCount) {
    return decodeAll(type, new BinaryReader(bytes, 0, bytes.length, maxItemCount));
  }

  private static <T> T decodeAll(Class<T> type, BinaryReader reader) {
    T value = decodeNext(type, reader);
    if (reader.getRemainingBytes() != 0) {
      throw new MalformedException(
          "trailingBytes=" + reader.getRemainingBytes() + " after " + type.getSimpleName());
    }
    return value;
  }

  /** Decodes one value and leaves the bytes after it in {@code reader}. */
  public static <T> T decodeNext(Class<T> type, BinaryReader reader) {
    Codec codec = Codecs.CACHE.get(type);
    try {
      return type.cast(codec.readValue(reader));
    } catch (IllegalArgumentException | ArithmeticException exception) {
      throw new MalformedException(
          "invalid " + type.getSimpleName() + ": " + exception.getMessage(), exception);
    }
  }
}
