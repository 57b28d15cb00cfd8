package org.tarnwell.server.journal;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads one file of a {@link FileJournal}. A frame is the record's length, its CRC-32C, the CRC-32C
 * of those two fields, and the record. The last checksum tells a torn frame from a damaged length.
 */
final class SegmentReader implements AutoCloseable {
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  /** How the readable frames end. */
  enum End {
    CLEAN,
    /** An append was interrupted, so its block was never signed. */
    TORN,
    DAMAGED
  }

  private final InputStream input;
  private End end = End.CLEAN;

  SegmentReader(Path file) throws IOException {
    input = new BufferedInputStream(Files.newInputStream(file));
  }

  static ByteBuffer createFrame(byte[] record) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + record.length);
    frame.putInt(record.length).putInt(computeChecksum(record, record.length));
    return frame.putInt(computeChecksum(frame.array(), 2 * Integer.BYTES)).put(record).flip();
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  /** Returns null at the end of the readable frames, after which it must not be called. */
  byte @Nullable [] readRecord() throws IOException {
    byte[] header = input.readNBytes(HEADER_BYTES);
    if (header.length < HEADER_BYTES) {
      end = header.length == 0 ? End.CLEAN : End.TORN;
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(header);
    int length = fields.getInt();
    int recordChecksum = fields.getInt();
    if (fields.getInt() != computeChecksum(header, 2 * Integer.BYTES) || length < 0) {
      end = End.DAMAGED;
      return null;
    }
    byte[] record = input.readNBytes(length);
    if (record.length < length || recordChecksum != computeChecksum(record, length)) {
      end = record.length < length ? End.TORN : End.DAMAGED;
      return null;
    }
    return record;
  }

  End getEnd() {
    return end;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
