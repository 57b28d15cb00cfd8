package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.tarnwell.server.storage.DurableFiles;

/** Operations on directory trees. Symbolic links are not followed. */
public final class FileTrees {
  private FileTrees() {}

  /** Deletes root and everything under it, if it exists. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      for (Path path : listTree(root).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Makes root, its name and everything under it survive power loss. */
  public static void syncTree(Path root) throws IOException {
    for (Path path : listTree(root)) {
      DurableFiles.syncPath(path);
    }
    DurableFiles.syncParent(root);
  }

  /** Hard-links every file under source to the same relative path under target. */
  static void linkTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Path link = target.resolve(source.relativize(path));
      if (Files.isDirectory(path)) {
        Files.createDirectories(link);
      } else {
        Files.createLink(link, path);
      }
    }
  }

  /** Returns root and its descendants, each directory before its content. */
  public static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
