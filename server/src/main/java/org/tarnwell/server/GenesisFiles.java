package org.tarnwell.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.server.storage.CorruptStoreException;
import org.tarnwell.server.storage.DurableFiles;

/** The genesis updates that a node reads from {@code DATA/genesis} on its first start. */
public final class GenesisFiles {
  static final int VERSION = 1;
  private static final String DIRECTORY = "genesis";

  /** The content of one file, which {@link GenesisReader} decodes in parts. */
  public record Content(int version, List<Update> updates) {}

  private GenesisFiles() {}

  /** Writes the genesis updates of one ledger, which the node operates or co-signs. */
  public static void writeUpdates(Path dataDirectory, int ledger, List<Update> updates) {
    try {
      Path directory = Files.createDirectories(dataDirectory.resolve(DIRECTORY));
      Files.write(
          directory.resolve("ledger-%010d.bin".formatted(ledger)),
          Encoding.encodeValue(Content.class, new Content(VERSION, updates)));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot write genesis of ledger=" + ledger + " to " + dataDirectory, exception);
    }
  }

  /** Returns all updates, ordered by ledger and height, or throws {@link CorruptStoreException}. */
  public static List<Update> readUpdates(Path dataDirectory) throws IOException {
    List<Update> updates = new ArrayList<>();
    new GenesisReader(listFiles(dataDirectory)).forEachRemaining(updates::add);
    return updates;
  }

  /**
   * Deletes the files durably: if they reappeared, a node that lost its store would have no
   * amnesia.
   */
  public static void deleteFiles(Path dataDirectory) throws IOException {
    for (Path file : listFiles(dataDirectory)) {
      Files.delete(file);
    }
    Path directory = dataDirectory.resolve(DIRECTORY);
    if (Files.isDirectory(directory)) {
      try {
        DurableFiles.deletePath(directory);
      } catch (DirectoryNotEmptyException _) {
        // A data directory that is also the operator's may hold foreign files.
        DurableFiles.syncPath(directory);
      }
    }
  }

  /** As {@link #deleteFiles}, but keeps the files in targetDirectory. */
  static void moveFiles(Path dataDirectory, Path targetDirectory) throws IOException {
    for (Path file : listFiles(dataDirectory)) {
      Files.move(
          file, targetDirectory.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
    }
    deleteFiles(dataDirectory);
  }

  /** Returns the files, ordered by ledger. */
  public static List<Path> listFiles(Path dataDirectory) throws IOException {
    Path directory = dataDirectory.resolve(DIRECTORY);
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).matches("ledger-[0-9]+\\.bin"))
          .sorted()
          .toList();
    }
  }
}
