package org.tarnwell.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.server.GenesisFiles;
import org.tarnwell.server.storage.DirectoryLock;
import org.tarnwell.server.storage.StoreRefusedException;

/**
 * Detects a change of a stopped process's data during its backup. Holding the lock instead would
 * keep the process from starting, which can cost a node its stake.
 */
final class StoppedData {
  private final Path dataDirectory;
  private final Map<Path, Map<String, Object>> attributes;

  /** Throws if a process holds dataDirectory, unless that only waits for disk space. */
  StoppedData(Path dataDirectory, boolean isAwaitingSpace) throws IOException {
    this.dataDirectory = dataDirectory;
    try (DirectoryLock _ = isAwaitingSpace ? null : new DirectoryLock(dataDirectory)) {
      attributes = readAttributes();
    } catch (StoreRefusedException inUse) {
      throw new CommandException(
          "data_directory=%s is locked, as while its process starts or stops, so no backup was written. Repeat the command."
              .formatted(dataDirectory),
          inUse);
    }
  }

  void requireUnchanged() {
    try {
      if (!readAttributes().equals(attributes)) {
        throw new CommandException(describeChange());
      }
    } catch (IOException | UncheckedIOException failure) {
      throw new CommandException(describeChange(), failure);
    }
  }

  private String describeChange() {
    return "data_directory=%s changed during the backup, as when its process starts, so no backup was written. Repeat the command."
        .formatted(dataDirectory);
  }

  private Map<Path, Map<String, Object>> readAttributes() throws IOException {
    List<Path> files = new ArrayList<>(GenesisFiles.listFiles(dataDirectory));
    Path store = dataDirectory.resolve(DirectoryLock.STORE_DIRECTORY);
    if (Files.exists(store)) {
      files.addAll(FileTrees.listTree(store.toRealPath()));
    }
    Map<Path, Map<String, Object>> result = new HashMap<>();
    for (Path file : files) {
      result.put(file, Files.readAttributes(file, "fileKey,size,lastModifiedTime"));
    }
    return result;
  }
}
