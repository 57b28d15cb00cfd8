package org.tarnwell.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.tarnwell.cli.cluster.FileTrees;

/** A tmpfs in the mount namespace of a child process, which needs no privileges. */
final class SmallDisk implements AutoCloseable {
  private final Process holder;
  private final Path root;

  /** Skips the test if the kernel allows no user namespace. */
  SmallDisk(Path mountPoint, long sizeBytes) throws IOException {
    Files.createDirectories(mountPoint);
    holder =
        new ProcessBuilder(
                "unshare",
                "-Urm",
                "sh",
                "-c",
                "mount -t tmpfs -o size=$0 tmpfs \"$1\" && echo mounted && exec cat",
                Long.toString(sizeBytes),
                mountPoint.toString())
            .start();
    assumeTrue("mounted".equals(holder.inputReader().readLine()), "unshare -Urm can mount a tmpfs");
    root = Path.of("/proc/" + holder.pid() + "/root" + mountPoint.toAbsolutePath());
  }

  /** Moves directory to this disk, and leaves a symbolic link. */
  void moveDirectory(Path directory) throws IOException {
    Path target = root.resolve("data");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(directory.relativize(path)));
      }
    }
    FileTrees.deleteTree(directory);
    Files.createSymbolicLink(directory, target);
  }

  /** Writes a file of its own until freeBytes remain, or a write fails. */
  void fillUntil(long freeBytes) throws IOException {
    try (OutputStream filler =
        Files.newOutputStream(
            root.resolve("filler"), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      while (root.toFile().getUsableSpace() > freeBytes) {
        filler.write(new byte[4096]);
      }
    } catch (IOException exception) {
      if (root.toFile().getUsableSpace() > freeBytes) {
        throw exception;
      }
    }
  }

  void deleteFiller() throws IOException {
    Files.delete(root.resolve("filler"));
  }

  @Override
  public void close() {
    holder.destroyForcibly();
  }
}
