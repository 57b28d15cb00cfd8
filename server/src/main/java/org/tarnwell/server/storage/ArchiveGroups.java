package org.tarnwell.server.storage;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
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
 * content with its {@link DerivedHashes}, and a Zstandard frame. The dictionary is the content of
 * the groups right before this one, which have none themselves.
 */
final class ArchiveGroups {
  private static final int CONTENT_LENGTH_OFFSET = 4;
  private static final int STORED_LENGTH_OFFSET = 8;
  private static final int DICTIONARY_LENGTH_OFFSET = 12;
  private static final int CONTENT_CHECKSUM_OFFSET = 16;
  private static final int HEADER_BYTES = 20;
  private static final int LZ4_HEADER_BYTES = 8;

  /**
   * Level 3 saves under 1% of a group, but 30% of a body with a dictionary (journal/backfill.md).
   */
  private static final int GROUP_LEVEL = 1;

  private static final int DICTIONARY_LEVEL = 3;

  /** A new context costs as much as the decompression of a group. */
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSORS =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private static final ThreadLocal<ZstdCompressCtx> COMPRESSORS =
      ThreadLocal.withInitial(ZstdCompressCtx::new);

  private ArchiveGroups() {}

  /** content lacks its derived hashes. Thread-safe. */
  static byte[] compressContent(byte[] content, byte[] dictionary) {
    ZstdCompressCtx context = COMPRESSORS.get();
    try {
      context
          .setLevel(dictionary.length > 0 ? DICTIONARY_LEVEL : GROUP_LEVEL)
          .setContentSize(false);
      if (dictionary.length > 0) {
        context.loadDict(dictionary);
      }
      return context.compress(content);
    } finally {
      // Drops the dictionary, and keeps the tables' memory.
      context.reset();
    }
  }

  /** contentChecksum covers the derived hashes. */
  static ByteBuffer encodeGroup(
      byte[] frame, int contentLength, int contentChecksum, int storedDictionaryBytes) {
    ByteBuffer stored =
        ByteBuffer.allocate(HEADER_BYTES + frame.length)
            .putInt(0)
            .putInt(~contentLength)
            .putInt(HEADER_BYTES + frame.length)
            .putInt(storedDictionaryBytes)
            .putInt(contentChecksum)
            .put(frame)
            .flip();
    return stored.putInt(0, computeChecksum(stored));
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

  /** Returns the content of an intact group. */
  static byte[] decodeGroup(ByteBuffer stored, byte[] dictionary) {
    int length = stored.getInt(CONTENT_LENGTH_OFFSET);
    if (!isFormatFour(stored)) {
      return LZ4Factory.nativeInstance()
          .safeDecompressor()
          .decompress(
              stored.array(),
              stored.arrayOffset() + LZ4_HEADER_BYTES,
              stored.limit() - LZ4_HEADER_BYTES,
              length);
    }
    byte[] content = new byte[~length];
    if (dictionary.length == 0) {
      decompressFrame(DECOMPRESSORS.get(), stored, content);
    } else {
      // A context keeps its copy of a dictionary, which may be large.
      try (ZstdDecompressCtx context = new ZstdDecompressCtx()) {
        decompressFrame(context.loadDict(dictionary), stored, content);
      }
    }
    return content;
  }

  private static void decompressFrame(
      ZstdDecompressCtx context, ByteBuffer stored, byte[] content) {
    context.decompressByteArray(
        content,
        0,
        content.length,
        stored.array(),
        stored.arrayOffset() + HEADER_BYTES,
        stored.limit() - HEADER_BYTES);
  }

  private static int computeChecksum(ByteBuffer stored) {
    CRC32C checksum = new CRC32C();
    checksum.update(stored.slice(Integer.BYTES, stored.limit() - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
