package org.tarnwell.lab.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.SplittableRandom;
import org.tarnwell.cli.cluster.FileTrees;

/** Damages the data directory of a process that is not running. */
final class DiskFaults {
  private static final int FLIPS_PER_FILE = 8;

  private DiskFaults() {}

  static void wipeDirectory(Path dataDirectory) throws IOException {
    FileTrees.deleteTree(dataDirectory);
    Files.createDirectories(dataDirectory);
  }

  static void copyDirectory(Path source, Path target) throws IOException {
    for (Path path : FileTrees.listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  static void restoreDirectory(Path copy, Path dataDirectory) throws IOException {
    FileTrees.deleteTree(dataDirectory);
    Files.move(copy, dataDirectory);
  }

  /** Inverts a few bytes of every file. */
  static void corruptDirectory(Path dataDirectory, SplittableRandom random) throws IOException {
    for (Path path :
        FileTrees.listTree(dataDirectory).stream().filter(Files::isRegularFile).sorted().toList()) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        for (int flip = 0; flip < Math.min(FLIPS_PER_FILE, file.length()); flip++) {
          long offset = random.nextLong(file.length());
          file.seek(offset);
          int value = file.read();
          file.seek(offset);
          file.write(~value);
        }
      }
    }
  }
}
