package org.tarnwell.server.chain;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.server.runtime.Log;

/**
 * The hash and height of the last block that the chain published from this host, in shared memory.
 * It outlives the process but not a reboot, so no backup or disk snapshot holds an older one
 * (journal/bugs/j10-chain-rollback.md).
 */
final class TipMarker {
  private static final Path DIRECTORY = Path.of("/dev/shm");
  private static final int HASH_BYTES = Hash.ZERO.getArray().length;

  /** Format 3 left another value in the 8 bytes after the hash. */
  private static final int HEIGHT_OFFSET = HASH_BYTES + Long.BYTES;

  private static final int STORE_OFFSET = HEIGHT_OFFSET + Long.BYTES;
  private static final int FILE_BYTES = STORE_OFFSET + HASH_BYTES;

  private final Path file;

  /** The hash of the path of this process's store. */
  private final Hash storeHash;

  /** Mapped, so that a write needs no descriptor and cannot fail. */
  private final ByteBuffer content;

  /** identity stands for the network and the chain's key. */
  TipMarker(Hash identity, Path storeDirectory) {
    storeHash =
        Hashing.hashBytes(
            storeDirectory
                .toAbsolutePath()
                .normalize()
                .toString()
                .getBytes(StandardCharsets.UTF_8));
    file = DIRECTORY.resolve("tarnwell-chain-" + identity);
    ByteBuffer mapped;
    try {
      mapped = mapFile(file);
    } catch (IOException exception) {
      Log.logWarning(
          "tip_marker_unavailable",
          "cannot use file=%s (%s), so each start waits for every participant"
              .formatted(file, exception));
      mapped = ByteBuffer.allocate(FILE_BYTES);
    }
    content = mapped;
  }

  private static ByteBuffer mapFile(Path file) throws IOException {
    if (!Files.getFileStore(DIRECTORY).type().equals("tmpfs")) {
      throw new IOException(DIRECTORY + " is not a tmpfs");
    }
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      if (!Files.getOwner(file).equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException("another user owns it");
      }
      if (channel.size() < FILE_BYTES) {
        // Allocates the page, so that a full file system cannot fault a later access.
        channel.write(ByteBuffer.allocate(FILE_BYTES - (int) channel.size()), channel.size());
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }
  }

  /** Returns {@link Hash#ZERO} if there is none. */
  Hash readHash() {
    byte[] bytes = new byte[HASH_BYTES];
    content.get(0, bytes);
    return Hash.wrapArray(bytes);
  }

  void writeHash(Hash hash) {
    content.put(0, hash.getArray());
  }

  /** Returns 0 if there is none. */
  long readHeight() {
    return content.getLong(HEIGHT_OFFSET);
  }

  void writeHeight(long height) {
    content.putLong(HEIGHT_OFFSET, height);
    content.put(STORE_OFFSET, storeHash.getArray());
  }

  /** Returns whether the height was written by a process with this one's store directory. */
  boolean isWrittenForStore() {
    return content.slice(STORE_OFFSET, HASH_BYTES).equals(ByteBuffer.wrap(storeHash.getArray()));
  }

  Path getFile() {
    return file;
  }
}
