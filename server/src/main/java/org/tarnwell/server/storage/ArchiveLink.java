package org.tarnwell.server.storage;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The symbolic link from a store to its own directory on another volume, which takes its new {@link
 * ArchiveFiles}. The link moves with the store, so no reader needs the configuration.
 */
public final class ArchiveLink {
  static final String NAME = "archive";

  /** Starts the name of a checkpoint's directory, which is beside its store. */
  public static final String CHECKPOINT_PREFIX = "checkpoint-";

  private ArchiveLink() {}

  /** Links store to a directory in archiveDirectory, which must exist. */
  public static void createLink(Path store, Path archiveDirectory) throws IOException {
    if (!Files.isDirectory(archiveDirectory)) {
      throw new StoreRefusedException(
          "archive_directory=" + archiveDirectory + " does not exist; mount or create it");
    }
    if (isCopied(store)) {
      throw new StoreRefusedException(
          "%s is a directory, not a link; move its files to %s, and delete it"
              .formatted(store.resolve(NAME), store));
    }
    Path previous = findTarget(store);
    Path parent = archiveDirectory.toAbsolutePath();
    Path target =
        previous == null
            ? Files.createDirectory(parent.resolve("store-" + UUID.randomUUID()))
            : parent.resolve(previous.getFileName());
    if (target.equals(previous)) {
      return;
    }
    if (!Files.isDirectory(target)) {
      throw new StoreRefusedException(
          "archive_directory=%s lacks this store's files; move %s there"
              .formatted(archiveDirectory, previous));
    }
    DurableFiles.syncParent(target);
    Path temporary = Files.createDirectories(store).resolve(NAME + ".new");
    Files.deleteIfExists(temporary);
    Files.move(
        Files.createSymbolicLink(temporary, target),
        store.resolve(NAME),
        StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(store);
  }

  /** Returns the linked directory, which may not exist, or null if store has no link. */
  public static @Nullable Path findTarget(Path store) throws IOException {
    Path link = store.resolve(NAME);
    if (isCopied(store)) {
      return link;
    }
    return Files.isSymbolicLink(link) ? store.resolve(Files.readSymbolicLink(link)) : null;
  }

  /** Returns whether a directory has replaced the link, as in a copy by scp -r or cp -rL. */
  private static boolean isCopied(Path store) {
    return Files.isDirectory(store.resolve(NAME), LinkOption.NOFOLLOW_LINKS);
  }

  /** A volume that is not mounted is no damage, for which the node would give up its store. */
  static void requireMounted(Path target) throws StoreRefusedException {
    if (!Files.isDirectory(target)) {
      throw new StoreRefusedException(
          "the archive files' directory=%s does not exist; mount its volume, or create it empty if they are lost"
              .formatted(target));
    }
  }

  /** Returns the archive files of store that are outside its directory tree. */
  public static List<Path> listLinkedFiles(Path store) throws IOException {
    Path target = findTarget(store);
    return target == null || isCopied(store) ? List.of() : listFiles(target);
  }

  /** Returns whether a checkpoint of store has a symbolic link to file, which a deletion breaks. */
  static boolean isLinkedByCheckpoint(Path store, Path file) throws IOException {
    try (DirectoryStream<Path> checkpoints =
        Files.newDirectoryStream(
            store.toAbsolutePath().resolveSibling("."), CHECKPOINT_PREFIX + "*")) {
      for (Path checkpoint : checkpoints) {
        if (Files.isSymbolicLink(checkpoint.resolve(file.getFileName()))) {
          return true;
        }
      }
    }
    return false;
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(file -> file.toString().endsWith(ArchiveFiles.FILE_SUFFIX)).toList();
    }
  }
}
