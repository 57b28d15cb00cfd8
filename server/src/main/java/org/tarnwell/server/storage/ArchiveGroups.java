package org.tarnwell.server.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;

/**
 * The stored form of a group of archived rows (journal/stored-records.md). It starts with the
 * CRC32C of its other bytes.
 *
 * <p>In format 3 the content's length and an LZ4 block follow. In format 4 the complement of that
 * length follows, then the stored length, the stored length of the dictionary, the CRC32C of the
 * content, the {@link Method} and the frame. The dictionary is the content of the groups right
 * before this one, which have none themselves.
 */
final class ArchiveGroups {
  /** What a group's content is, and how its frame encodes it. The order is stored. */
  enum Method {
    /** Rows without their {@link DerivedHashes}, by Zstandard. The checksum covers the hashes. */
    ROWS,
    /** One value, by Zstandard. */
    VALUE,
    /** One result block, as {@link PackedResults}. */
    RESULTS,
    /** One body, as a {@link PackedBody} by Zstandard. It has a dictionary. */
    BODY
  }

  private static final int CONTENT_LENGTH_OFFSET = 4;
  private static final int STORED_LENGTH_OFFSET = 8;
  private static final int DICTIONARY_LENGTH_OFFSET = 12;
  private static final int CONTENT_CHECKSUM_OFFSET = 16;
  private static final int METHOD_OFFSET = 20;
  private static final int HEADER_BYTES = 21;
  private static final int LZ4_HEADER_BYTES = 8;

  /** Level 3 saves under 1% (journal/backfill.md). */
  private static final int GROUP_LEVEL = 1;

  /** Signatures are most of a packed body, and this level does not try to code single bytes. */
  private static final int BODY_LEVEL = -1;

  private static final List<Method> METHODS = List.of(Method.values());

  /** A new context costs as much as the decompression of a group. */
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
      ThreadLocal.withInitial(ZstdCompressCtx::new);

  private ArchiveGroups() {}

  /** Modifies content. */
  static byte[] encodeRows(byte[] content) {
    int checksum = LogSegment.computeChecksum(content);
    DerivedHashes.removeHashes(content);
    return encodeGroup(
        Method.ROWS, compressBytes(content, GROUP_LEVEL), content.length, checksum, 0);
  }

  /** Passes the offset of each entry with the {@link EntryLayout} to entrySink. */
  static byte[] encodeResults(byte[] block, IntConsumer entrySink) {
    byte[] packed = PackedResults.packBlock(block, entrySink);
    if (packed == null
        || !Arrays.equals(PackedResults.unpackBlock(packed, 0, block.length), block)) {
      return encodeValue(block);
    }
    return encodeGroup(Method.RESULTS, packed, block.length, LogSegment.computeChecksum(block), 0);
  }

  /** results starts with the dictionary, and entries holds the offsets of its entries. */
  static byte[] encodeBody(byte[] body, byte[] results, int[] entries, int storedDictionaryBytes) {
    byte[] packed = PackedBody.packBody(body, results, entries);
    if (!Arrays.equals(PackedBody.unpackBody(packed, results, body.length), body)) {
      return encodeValue(body);
    }
    return encodeGroup(
        Method.BODY,
        compressBytes(packed, BODY_LEVEL),
        body.length,
        LogSegment.computeChecksum(body),
        storedDictionaryBytes);
  }

  /** Also replaces a packed form that does not read back, which every replica would write alike. */
  private static byte[] encodeValue(byte[] value) {
    return encodeGroup(
        Method.VALUE,
        compressBytes(value, GROUP_LEVEL),
        value.length,
        LogSegment.computeChecksum(value),
        0);
  }

  private static byte[] compressBytes(byte[] bytes, int level) {
    return COMPRESSORS.get().setLevel(level).compress(bytes);
  }

  private static byte[] encodeGroup(
      Method method,
      byte[] frame,
      int contentLength,
      int contentChecksum,
      int storedDictionaryBytes) {
    ByteBuffer stored =
        ByteBuffer.allocate(HEADER_BYTES + frame.length)
            .putInt(0)
            .putInt(~contentLength)
            .putInt(HEADER_BYTES + frame.length)
            .putInt(storedDictionaryBytes)
            .putInt(contentChecksum)
            .put((byte) method.ordinal())
            .put(frame)
            .flip();
    return stored.putInt(0, computeChecksum(stored)).array();
  }

  static boolean isIntact(ByteBuffer stored) {
    return stored.getInt(0) == computeChecksum(stored);
  }

  /** Returns the first group of format 4 in groups, which may be damaged, and moves past it. */
  static ByteBuffer takeGroup(ByteBuffer groups) {
    int offset = groups.position();
    int length = groups.getInt(offset + STORED_LENGTH_OFFSET);
    ByteBuffer group = groups.slice(offset, Math.clamp(length, HEADER_BYTES, groups.remaining()));
    groups.position(offset + group.limit());
    return group;
  }

  /** Returns the next group of format 4, which may be damaged. Returns null at the end. */
  static @Nullable ByteBuffer readGroup(InputStream input) throws IOException {
    byte[] header = input.readNBytes(HEADER_BYTES);
    if (header.length < HEADER_BYTES) {
      return null;
    }
    int length =
        Math.clamp(
            ByteBuffer.wrap(header).getInt(STORED_LENGTH_OFFSET),
            HEADER_BYTES,
            2 * Limits.MAX_PEER_FRAME_BYTES);
    byte[] frame = input.readNBytes(length - HEADER_BYTES);
    return ByteBuffer.allocate(HEADER_BYTES + frame.length).put(header).put(frame).flip();
  }

  static boolean isFormatFour(ByteBuffer stored) {
    return stored.getInt(CONTENT_LENGTH_OFFSET) < 0;
  }

  static int getStoredDictionaryBytes(ByteBuffer stored) {
    return isFormatFour(stored) ? stored.getInt(DICTIONARY_LENGTH_OFFSET) : 0;
  }

  static int getContentChecksum(ByteBuffer stored) {
    return stored.getInt(CONTENT_CHECKSUM_OFFSET);
  }

  /** stored must be intact, and of format 4. */
  static Method getMethod(ByteBuffer stored) {
    return METHODS.get(stored.get(METHOD_OFFSET));
  }

  /** Returns the content of an intact group, without its derived hashes. */
  static byte[] decodeGroup(ByteBuffer stored, byte[] dictionary) {
    int length = stored.getInt(CONTENT_LENGTH_OFFSET);
    byte[] bytes = stored.array();
    if (!isFormatFour(stored)) {
      return LZ4Factory.nativeInstance()
          .safeDecompressor()
          .decompress(
              bytes,
              stored.arrayOffset() + LZ4_HEADER_BYTES,
              stored.limit() - LZ4_HEADER_BYTES,
              length);
    }
    int frameOffset = stored.arrayOffset() + HEADER_BYTES;
    return switch (getMethod(stored)) {
      case ROWS, VALUE -> decompressFrame(bytes, frameOffset, stored.limit() - HEADER_BYTES);
      case RESULTS -> PackedResults.unpackBlock(bytes, frameOffset, ~length);
      case BODY ->
          PackedBody.unpackBody(
              decompressFrame(bytes, frameOffset, stored.limit() - HEADER_BYTES),
              dictionary,
              ~length);
    };
  }

  private static byte[] decompressFrame(byte[] bytes, int offset, int length) {
    byte[] content = new byte[Math.toIntExact(Zstd.getFrameContentSize(bytes, offset, length))];
    DECOMPRESSORS.get().decompressByteArray(content, 0, content.length, bytes, offset, length);
    return content;
  }

  private static int computeChecksum(ByteBuffer stored) {
    CRC32C checksum = new CRC32C();
    checksum.update(stored.slice(Integer.BYTES, stored.limit() - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
