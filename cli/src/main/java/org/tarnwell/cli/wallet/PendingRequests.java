package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.server.storage.DurableFiles;

/**
 * The signed requests of a key file that have no final status yet, in the directory KEY.pending.
 * Concurrent commands share it under a file lock.
 */
final class PendingRequests {
  private static final int NETWORK_PREFIX_DIGITS = 16;

  private final Path directory;
  private final String namePrefix;

  record PendingFile(int version, SignedRequest request) {
    static final int VERSION = 1;

    PendingFile {
      if (version != VERSION) {
        throw new IllegalArgumentException(
            "version=" + version + " is unsupported; expected " + VERSION);
      }
    }
  }

  PendingRequests(Path keyFile, Hash networkId, Address wallet) {
    directory = keyFile.resolveSibling(keyFile.getFileName() + ".pending");
    namePrefix = networkId.toString().substring(0, NETWORK_PREFIX_DIGITS) + "-" + wallet + "-";
  }

  @Nullable SignedRequest findRequest(UUID id) throws IOException {
    try {
      return JsonFiles.readFile(PendingFile.class, getFile(id), "a pending request").request();
    } catch (java.nio.file.NoSuchFileException absent) {
      return null;
    }
  }

  /**
   * Durably stores candidate if its id has no request, or has the one given as expired.
   *
   * @return the request now stored under the id, which is the only one that may be sent
   */
  SignedRequest storeRequest(SignedRequest candidate, @Nullable SignedRequest expired)
      throws IOException {
    UUID id = candidate.request().id();
    try (FileChannel channel = openLockFile();
        FileLock _ = channel.lock()) {
      SignedRequest stored = findRequest(id);
      if (stored != null && !stored.equals(expired)) {
        return stored;
      }
      Path partial =
          Files.write(
              directory.resolve("partial"),
              Json.writeValue(new PendingFile(PendingFile.VERSION, candidate)));
      DurableFiles.syncPath(partial);
      Files.move(partial, getFile(id), StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncPath(directory);
      DurableFiles.syncParent(directory);
      return candidate;
    }
  }

  /** Forgets a request whose id has a saved outcome. */
  void deleteRequest(UUID id) throws IOException {
    Files.deleteIfExists(getFile(id));
  }

  private FileChannel openLockFile() throws IOException {
    return FileChannel.open(
        Files.createDirectories(directory).resolve("lock"),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE);
  }

  private Path getFile(UUID id) {
    return directory.resolve(namePrefix + id + ".json");
  }
}
