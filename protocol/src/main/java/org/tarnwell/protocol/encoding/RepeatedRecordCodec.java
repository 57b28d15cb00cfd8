package org.tarnwell.protocol.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a {@link Repeated} record. It accepts and rejects the same input as the record's own
 * codec, whatever its caches hold: no encoding is a prefix of another, and a cached value counts
 * against the limits of depth and items.
 */
final class RepeatedRecordCodec extends Codec {
  private static final int SLOT_BITS = 8;
  private static final int MAX_CACHED_BYTES = 4096;

  /** A value that was within the limit of depth at this depth, with the items of its lists. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Entry(Object value, byte[] encoding, int depth, long itemCount) {}

  private final Codec codec;

  /** Direct-mapped by the first 32 bytes. Threads may race, because entries are immutable. */
  private final @Nullable Entry[] decodedEntries = new Entry[1 << SLOT_BITS];

  RepeatedRecordCodec(Codec codec) {
    this.codec = codec;
  }

  @Override
  public void writeValue(BinaryWriter writer, Object value) {
    Entry last = writer.lastRepeatedEntry;
    if (last != null && writer.getDepth() <= last.depth && last.value.equals(value)) {
      writer.writeRaw(last.encoding);
      return;
    }
    int start = writer.getLength();
    codec.writeValue(writer, value);
    if (writer.getLength() - start <= MAX_CACHED_BYTES) {
      byte[] encoding = Arrays.copyOfRange(writer.getArray(), start, writer.getLength());
      writer.lastRepeatedEntry = new Entry(value, encoding, writer.getDepth(), 0);
    }
  }

  @Override
  public Object readValue(BinaryReader reader) {
    if (reader.getRemainingBytes() < Bytes32.LENGTH) {
      return codec.readValue(reader);
    }
    byte[] array = reader.getArray();
    int start = reader.getPosition();
    int slot = computeSlot(array, start);
    Entry entry = decodedEntries[slot];
    if (entry != null && reader.getDepth() <= entry.depth && reader.startsWith(entry.encoding)) {
      reader.addItemCount(entry.itemCount);
      reader.consumeBytes(entry.encoding.length);
      return entry.value;
    }
    long startItemCount = reader.getItemCount();
    Object value = codec.readValue(reader);
    if (reader.getPosition() - start <= MAX_CACHED_BYTES) {
      byte[] encoding = Arrays.copyOfRange(array, start, reader.getPosition());
      decodedEntries[slot] =
          new Entry(value, encoding, reader.getDepth(), reader.getItemCount() - startItemCount);
    }
    return value;
  }

  private static int computeSlot(byte[] array, int start) {
    long code = 0;
    for (int offset = start; offset < start + Bytes32.LENGTH; offset += Long.BYTES) {
      code = ByteValue.mixWord(code, (long) BinaryWriter.LONG_VIEW.get(array, offset));
    }
    return (int) (code >>> (Long.SIZE - SLOT_BITS));
  }
}
