package org.tarnwell.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.runtime.ThreadPriority;

/** The archive files of a damaged store, by ledger. Confined to the core loop. */
final class DisposableArchive {
  /** Reading or deleting all of a ledger's files takes long. */
  private static final Executor NEW_THREAD =
      task -> Thread.ofPlatform().daemon().name("store-disposal").start(task);

  private final Supplier<List<Path>> listAllFiles;
  private final Map<Path, Integer> ledgersByFile = new HashMap<>();
  private final Map<List<Path>, CompletableFuture<Optional<Header>>> newestHeaders =
      new HashMap<>();

  DisposableArchive(Supplier<List<Path>> listAllFiles) {
    this.listAllFiles = listAllFiles;
  }

  /** A ledger's files are in the order of their writing. */
  private Map<Integer, List<Path>> listFiles() {
    Map<Integer, List<Path>> files = new TreeMap<>();
    for (Path file : listAllFiles.get()) {
      int ledger = ledgersByFile.computeIfAbsent(file, ArchiveHeaders::readLedger);
      files.computeIfAbsent(ledger, _ -> new ArrayList<>()).add(file);
    }
    files.remove(AppendOnlyFiles.ANY_LEDGER);
    files.values().forEach(list -> list.sort(Comparator.comparing(Path::getFileName)));
    return files;
  }

  Set<Integer> listLedgers() {
    return listFiles().keySet();
  }

  /** Returns null until the files are read, or if one is damaged. */
  @Nullable Header findNewestHeader(int ledger) {
    return newestHeaders
        .computeIfAbsent(
            listFiles().getOrDefault(ledger, List.of()),
            files ->
                CompletableFuture.supplyAsync(
                    () -> {
                      ThreadPriority.lowerPriority();
                      return ArchiveHeaders.readNewestHeader(files);
                    },
                    NEW_THREAD))
        .getNow(Optional.empty())
        .orElse(null);
  }

  /** Closes readers afterwards, whose descriptors would keep the blocks allocated. */
  void deleteFiles(int ledger, Closeable readers) {
    List<Path> files = listFiles().getOrDefault(ledger, List.of());
    NEW_THREAD.execute(
        () -> {
          try (readers) {
            for (Path file : files) {
              Files.deleteIfExists(file);
            }
          } catch (IOException exception) {
            Log.logWarning("quarantined_store_unreadable", String.valueOf(exception.getMessage()));
          }
        });
  }
}
