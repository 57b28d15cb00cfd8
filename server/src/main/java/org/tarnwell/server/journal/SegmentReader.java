package org.tarnwell.server.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file of a {@link FileJournal}. A frame is the record's length, its CRC-32C, the CRC-32C
 * of those two fields, and the record. The last checksum tells a torn frame from a damaged length.
 */
final class SegmentReader {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** How the frames end. */
  enum End {
    CLEAN,
    /** An append was interrupted, so its block was never signed. */
    TORN,
    /** Some frame is damaged. Later ones may be intact. */
    DAMAGED
  }

  private final byte[] content;
  private int offset;
  private End end = End.CLEAN;

  SegmentReader(Path file) throws IOException {
    content = Files.readAllBytes(file);
  }

  static ByteBuffer createFrame(byte[] record) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + record.length);
    frame.putInt(record.length).putInt(computeChecksum(record, 0, record.length));
    return frame.putInt(computeChecksum(frame.array(), 0, 2 * Integer.BYTES)).put(record).flip();
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Returns the next intact record, or null if none follows. It searches past any damage. */
  byte @Nullable [] readRecord() {
    ByteBuffer fields = ByteBuffer.wrap(content);
    for (; content.length - offset >= HEADER_BYTES; offset++) {
      int length = fields.getInt(offset);
      int start = offset + HEADER_BYTES;
      boolean isHeaderIntact =
          length >= 0
              && fields.getInt(offset + 2 * Integer.BYTES)
                  == computeChecksum(content, offset, 2 * Integer.BYTES);
      boolean isComplete = length <= content.length - start;
      if (isHeaderIntact
          && isComplete
          && fields.getInt(offset + Integer.BYTES) == computeChecksum(content, start, length)) {
        offset = start + length;
        return Arrays.copyOfRange(content, start, offset);
      }
      if (isHeaderIntact && !isComplete && end == End.CLEAN) {
        break;
      }
      end = End.DAMAGED;
    }
    if (end == End.CLEAN && offset < content.length) {
      end = End.TORN;
    }
    return null;
  }

  /** Covers the frames up to the last call of {@link #readRecord}. */
  End getEnd() {
    return end;
  }
}
