package org.tarnwell.server.storage;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.tarnwell.replication.host.Store;
import org.tarnwell.server.runtime.CoreLoop;

/**
 * The stores that were moved aside for damage or by a restore. Their intact rows may be the last
 * copy of an update, so they stay readable. They are open only while needed, because an operator
 * may delete them. Confined to the core loop.
 */
public final class QuarantinedStores implements AutoCloseable {
  /** Follows the name of the store's directory. */
  public static final String NAME_INFIX = "-corrupt-";

  /** Starts the name of the directory into which a restore moves the store's directory. */
  public static final String RESTORE_PREFIX = "before-restore-";

  private static final int OPEN_SECONDS = 60;

  private final Path liveDirectory;
  private final CoreLoop loop;
  private final List<QuarantinedStore> stores = new ArrayList<>();
  private final Map<Path, DisposableArchive> archives = new HashMap<>();
  private boolean isOpen;

  QuarantinedStores(Path liveDirectory, CoreLoop loop) {
    this.liveDirectory = liveDirectory.toAbsolutePath();
    this.loop = loop;
  }

  /** The stores are valid until the end of the event. */
  List<Store> listStores() {
    if (!isOpen) {
      isOpen = true;
      loop.runAfter(OPEN_SECONDS, TimeUnit.SECONDS, this::close);
      listDirectories()
          .forEach(directory -> stores.add(new QuarantinedStore(directory, getArchive(directory))));
    }
    return List.copyOf(stores);
  }

  /** A restore is the administrator's act, so the store that it has replaced stays whole. */
  private DisposableArchive getArchive(Path directory) {
    boolean isDamaged = String.valueOf(directory.getFileName()).contains(NAME_INFIX);
    return archives.computeIfAbsent(
        directory,
        _ ->
            new DisposableArchive(
                () ->
                    listFiles(directory).stream()
                        .filter(
                            file -> isDamaged && file.getName().endsWith(ArchiveFiles.FILE_SUFFIX))
                        .map(File::toPath)
                        .toList()));
  }

  /** Returns the size of the files in the data directory. Thread-safe. */
  long measureLocalBytes() {
    return measureBytes(listDirectories().stream());
  }

  /** Returns the size of the files behind the stores' {@link ArchiveLink}s. Thread-safe. */
  long measureLinkedBytes() {
    return measureBytes(listDirectories().stream().map(store -> store.resolve(ArchiveLink.NAME)));
  }

  private List<Path> listDirectories() {
    Path parent = liveDirectory.resolveSibling(".");
    String name = String.valueOf(liveDirectory.getFileName());
    List<Path> directories = new ArrayList<>();
    try (DirectoryStream<Path> damaged = Files.newDirectoryStream(parent, name + NAME_INFIX + "*");
        DirectoryStream<Path> replaced = Files.newDirectoryStream(parent, RESTORE_PREFIX + "*")) {
      for (Path directory : damaged) {
        addDamagedStore(directories, directory, name);
      }
      for (Path directory : replaced) {
        if (!Files.isRegularFile(directory)) {
          directories.add(directory.resolve(name));
          // A restore by 0.3.0 or an earlier release moved the damaged stores there too.
          String[] entries =
              directory.toFile().list((_, entry) -> entry.startsWith(name + NAME_INFIX));
          for (String entry : entries == null ? new String[0] : entries) {
            addDamagedStore(directories, directory.resolve(entry), name);
          }
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    directories.removeIf(QuarantinedStores::isAbsentOrEmpty);
    return directories;
  }

  private static void addDamagedStore(List<Path> directories, Path directory, String storeName) {
    if (!Files.isRegularFile(directory)) {
      // mv puts the store there if its target exists.
      boolean hasNestedStore = Files.isDirectory(directory.resolve(storeName));
      if (!hasNestedStore || hasOtherEntries(directory, storeName)) {
        directories.add(directory);
      }
      if (hasNestedStore) {
        directories.add(directory.resolve(storeName));
      }
    }
  }

  /** The root of a file system has lost+found. A directory that cannot be listed may have any. */
  private static boolean hasOtherEntries(Path directory, String storeName) {
    String[] names = directory.toFile().list();
    return names == null || !List.of(storeName, "lost+found").containsAll(Arrays.asList(names));
  }

  /** A directory that cannot be listed may hold a store, as may a lost+found with entries. */
  private static boolean isAbsentOrEmpty(Path directory) {
    String[] names = directory.toFile().list();
    if (names == null) {
      return Files.notExists(directory);
    }
    return names.length == 0
        || (Arrays.equals(names, new String[] {"lost+found"})
            && isAbsentOrEmpty(directory.resolve(names[0])));
  }

  /** Skips the link, whose target may be on a hung mount. */
  private static long measureBytes(Stream<Path> directories) {
    return directories
        .map(directory -> directory.toFile().listFiles((_, name) -> !name.equals(ArchiveLink.NAME)))
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .mapToLong(File::length)
        .sum();
  }

  /**
   * Includes the linked ones. Never throws, because an operator may delete directory at any time.
   */
  private static List<File> listFiles(Path directory) {
    return Stream.of(directory, directory.resolve(ArchiveLink.NAME))
        .map(parent -> parent.toFile().listFiles())
        .filter(Objects::nonNull)
        .flatMap(Arrays::stream)
        .toList();
  }

  @Override
  public void close() {
    isOpen = false;
    try {
      while (!stores.isEmpty()) {
        stores.removeLast().close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
