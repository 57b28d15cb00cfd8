package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads back the format that {@link WriteAheadLog} describes. */
final class LogReader {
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
    indexRecords(segment, false);
  }

  /** Also indexes the records after a damaged one, unless its length is damaged. */
  static void readIntactRecords(LogSegment segment) throws IOException {
    indexRecords(segment, true);
  }

  private static void indexRecords(LogSegment segment, boolean skipsDamaged) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(segment.file.channel().size()));
    LogSegment.readFully(segment.file.channel(), segment.file.path(), content, 0);
    content.position(WriteAheadLog.HEADER_BYTES);
    while (content.remaining() >= 2 * Integer.BYTES) {
      int start = content.position();
      int length = content.getInt();
      if (length < 0 || length > content.remaining() - Integer.BYTES) {
        return;
      }
      int end = content.position() + length;
      CRC32C checksum = WriteAheadLog.beginChecksum(segment);
      checksum.update(content.array(), start, end - start);
      boolean isIntact = (int) checksum.getValue() == content.getInt(end);
      if (!isIntact && (!skipsDamaged || length == 0)) {
        return;
      }
      while (isIntact && content.position() < end) {
        indexWrite(segment, content);
      }
      segment.endOffset = content.position(end + Integer.BYTES).position();
      segment.nextSequence++;
    }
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
