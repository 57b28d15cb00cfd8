package org.tarnwell.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.tarnwell.cli.cluster.FileTrees;

/** A tmpfs in the mount namespace of a child process. */
final class SmallDisk implements AutoCloseable {
  private final Process holder;
  private final Path root;

  /** Throws if this user may create no mount namespace, with or without a user namespace. */
  SmallDisk(Path mountPoint, long sizeBytes) throws IOException {
    Files.createDirectories(mountPoint);
    Process unprivileged = mountTmpfs("-Urm", mountPoint, sizeBytes);
    Process mounted = unprivileged == null ? mountTmpfs("-m", mountPoint, sizeBytes) : unprivileged;
    if (mounted == null) {
      throw new IOException(
          "neither unshare -Urm nor unshare -m can mount a tmpfs; run as root, or allow user namespaces");
    }
    holder = mounted;
    root = Path.of("/proc/" + holder.pid() + "/root" + mountPoint.toAbsolutePath());
  }

  /** Returns the process that holds the mount, or null if the kernel refuses it. */
  private static Process mountTmpfs(String unshareOptions, Path mountPoint, long sizeBytes)
      throws IOException {
    Process process =
        new ProcessBuilder(
                "unshare",
                unshareOptions,
                "sh",
                "-c",
                "mount -t tmpfs -o size=$0 tmpfs \"$1\" && echo mounted && exec cat",
                Long.toString(sizeBytes),
                mountPoint.toString())
            .start();
    return "mounted".equals(process.inputReader().readLine()) ? process : null;
  }

  Path getRoot() {
    return root;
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
