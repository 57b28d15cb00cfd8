package org.tarnwell.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * The signed requests of a wallet that have no outcome yet, one file each. They let a later process
 * prove an expiry. No id applies twice without them, so processes share them without a lock.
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

  PendingRequests(Path directory, Hash networkId, Address wallet) {
    this.directory = directory;
    this.namePrefix = networkId.toString().substring(0, NETWORK_PREFIX_DIGITS) + "-" + wallet + "-";
  }

  @Nullable SignedRequest findRequest(UUID id) {
    try {
      return Json.readValue(PendingFile.class, Files.readAllBytes(getFile(id))).request();
    } catch (NoSuchFileException _) {
      return null;
    } catch (MalformedException exception) {
      throw new MalformedException(
          getFile(id)
              + " is not a pending request ("
              + exception.getMessage()
              + "); delete it and repeat, which cannot pay twice");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  void storeRequest(SignedRequest request) {
    try {
      if (!Files.isDirectory(directory)) {
        PrivateFiles.syncParent(Files.createDirectories(directory));
      }
      PrivateFiles.replaceFile(
          getFile(request.request().id()),
          Json.writeValue(new PendingFile(PendingFile.VERSION, request)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A file that remains is harmless, and must not hide the request's outcome from the caller. */
  void deleteRequest(UUID id) {
    getFile(id).toFile().delete();
  }

  private Path getFile(UUID id) {
    return directory.resolve(namePrefix + id + ".json");
  }
}
