package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads back the format that {@link WriteAheadLog} describes. */
final class LogReader {
  private static final int MIN_RECORD_BYTES = 2 * Integer.BYTES;

  /** Bounds the bytes checksummed in one search, because the node waits for it. */
  private static final long MAX_SEARCH_BYTES = 1L << 30;

  private static final int MIN_ATTEMPT_BYTES = 1024;

  private LogReader() {}

  /** Returns the segment that file's header starts, with no record, or null if it is invalid. */
  static @Nullable LogSegment readHeader(LogSegment.File file) throws IOException {
    if (file.channel().size() < WriteAheadLog.HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = ByteBuffer.allocate(WriteAheadLog.HEADER_BYTES);
    LogSegment.readFully(file.channel(), file.path(), header, 0);
    LogSegment segment =
        new LogSegment(file, header.getLong(Integer.BYTES), header.getLong(Integer.BYTES + 8));
    segment.endOffset = WriteAheadLog.HEADER_BYTES;
    return header.flip().equals(WriteAheadLog.createHeader(segment)) ? segment : null;
  }

  /** Indexes the records of segment, up to the first that is torn or from an earlier use. */
  static void readRecords(LogSegment segment) throws IOException {
    indexRecords(segment, readContent(segment));
  }

  /** Also indexes the records after damaged ones. The segment was synced through lastSequence. */
  static void readIntactRecords(LogSegment segment, long lastSequence) throws IOException {
    ByteBuffer content = readContent(segment);
    do {
      indexRecords(segment, content);
    } while (segment.nextSequence <= lastSequence && skipDamage(segment, content, lastSequence));
  }

  private static ByteBuffer readContent(LogSegment segment) throws IOException {
    long size = segment.file.channel().size();
    if (size > Integer.MAX_VALUE) {
      // Release 0.3.0 prepared such files. Synced records beyond the mapping count as lost.
      return segment.file.channel().map(FileChannel.MapMode.READ_ONLY, 0, Integer.MAX_VALUE);
    }
    ByteBuffer content = ByteBuffer.allocate((int) size);
    LogSegment.readFully(segment.file.channel(), segment.file.path(), content, 0);
    return content;
  }

  private static void indexRecords(LogSegment segment, ByteBuffer content) {
    while (true) {
      int start = Math.toIntExact(segment.endOffset);
      int end = findPayloadEnd(content, start);
      if (end < 0 || !matchesChecksum(segment, segment.nextSequence, content, start, end)) {
        return;
      }
      content.position(start + Integer.BYTES);
      while (content.position() < end) {
        indexWrite(segment, content);
      }
      segment.endOffset = (long) end + Integer.BYTES;
      segment.nextSequence++;
    }
  }

  /**
   * Advances segment to its next intact record, and returns whether it found one. Only a record's
   * checksum shows its sequence number, so this tries each number that the skipped bytes allow.
   */
  private static boolean skipDamage(LogSegment segment, ByteBuffer content, long lastSequence) {
    int damageStart = Math.toIntExact(segment.endOffset);
    long remainingBytes = MAX_SEARCH_BYTES;
    for (int start = damageStart + MIN_RECORD_BYTES; start < content.limit(); start++) {
      int end = findPayloadEnd(content, start);
      if (end < 0 || !isNonEmptyPayload(content, start + Integer.BYTES, end)) {
        continue;
      }
      long maxSkippedCount =
          Math.min(
              (start - damageStart) / MIN_RECORD_BYTES, lastSequence - segment.nextSequence + 1);
      for (long skippedCount = 1; skippedCount <= maxSkippedCount; skippedCount++) {
        if (matchesChecksum(segment, segment.nextSequence + skippedCount, content, start, end)) {
          segment.nextSequence += skippedCount;
          segment.endOffset = start;
          segment.damageEndOffset = start;
          return true;
        }
        remainingBytes -= Math.max(MIN_ATTEMPT_BYTES, end - start);
        if (remainingBytes < 0) {
          return false;
        }
      }
    }
    return false;
  }

  /** Returns the offset of the checksum of a record at start, or -1 if its length is invalid. */
  private static int findPayloadEnd(ByteBuffer content, int start) {
    int maxLength = content.limit() - start - MIN_RECORD_BYTES;
    int length = maxLength < 0 ? -1 : content.getInt(start);
    return length < 0 || length > maxLength ? -1 : start + Integer.BYTES + length;
  }

  private static boolean isNonEmptyPayload(ByteBuffer content, int start, int end) {
    long offset = start;
    while (offset + 2 * Integer.BYTES <= end) {
      int keyLength = content.getInt((int) offset);
      int valueLength = content.getInt((int) offset + Integer.BYTES);
      if (keyLength <= 0 || valueLength < LogSegment.TOMBSTONE_LENGTH) {
        return false;
      }
      offset += 2L * Integer.BYTES + keyLength + Math.max(0, valueLength);
    }
    return offset == end && end > start;
  }

  private static boolean matchesChecksum(
      LogSegment segment, long sequence, ByteBuffer content, int start, int end) {
    CRC32C checksum = WriteAheadLog.beginChecksum(segment, sequence);
    checksum.update(content.slice(start, end - start));
    return (int) checksum.getValue() == content.getInt(end);
  }

  private static void indexWrite(LogSegment segment, ByteBuffer content) {
    byte[] key = new byte[content.getInt()];
    int valueLength = content.getInt();
    int offset = content.get(key).position();
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(offset, Math.max(0, valueLength)));
    content.position(offset + Math.max(0, valueLength));
    segment.extents.put(key, new LogSegment.Extent(offset, valueLength, (int) checksum.getValue()));
  }
}
