package org.tarnwell.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.encoding.BinaryReader;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.server.storage.CorruptStoreException;
import org.tarnwell.server.storage.UnreadableSectors;

/**
 * Decodes {@link GenesisFiles} one update at a time, because a whole file takes more heap than the
 * state. Throws {@link CorruptStoreException} at a damaged part.
 */
final class GenesisReader implements Iterator<Update> {
  private static final int MIN_READ_BYTES = 1 << 20;

  private final Iterator<Path> files;
  private @Nullable Path file;
  private long offset;
  private int remainingCount;

  GenesisReader(List<Path> files) {
    this.files = files.iterator();
  }

  @Override
  public boolean hasNext() {
    while (remainingCount == 0 && files.hasNext()) {
      file = files.next();
      offset = 0;
      remainingCount = decodeNext(file, GenesisReader::readUpdateCount);
      requireEndIfComplete(file);
    }
    return remainingCount > 0;
  }

  @Override
  public Update next() {
    if (!hasNext() || file == null) {
      throw new NoSuchElementException();
    }
    Update update = decodeNext(file, reader -> Encoding.decodeNext(Update.class, reader));
    remainingCount--;
    requireEndIfComplete(file);
    return update;
  }

  private static int readUpdateCount(BinaryReader reader) {
    int version = reader.readInt();
    int count = reader.readInt();
    if (version != GenesisFiles.VERSION || count < 0) {
      throw new MalformedException(
          "version=%d with updateCount=%d is unsupported; expected version=%d"
              .formatted(version, count, GenesisFiles.VERSION));
    }
    return count;
  }

  private void requireEndIfComplete(Path current) {
    if (remainingCount == 0 && readBytes(current, 1).length > 0) {
      throw new CorruptStoreException(current, "trailing bytes at offset=" + offset, null);
    }
  }

  /** A value has no length prefix, so a failure is repeated with more of the file. */
  private <T> T decodeNext(Path current, Function<BinaryReader, T> decoder) {
    for (int length = MIN_READ_BYTES; ; length *= 2) {
      byte[] bytes = readBytes(current, length);
      BinaryReader reader = new BinaryReader(bytes, 0, bytes.length);
      try {
        T value = decoder.apply(reader);
        offset += reader.getPosition();
        return value;
      } catch (MalformedException exception) {
        if (bytes.length < length || length >= Limits.MAX_PEER_FRAME_BYTES) {
          throw new CorruptStoreException(
              current, String.valueOf(exception.getMessage()), exception);
        }
      }
    }
  }

  private byte[] readBytes(Path current, int maxLength) {
    try {
      return UnreadableSectors.readRange(current, offset, maxLength);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the genesis file=" + current, exception);
    }
  }
}
