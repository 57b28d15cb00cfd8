package org.tarnwell.lab.report;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes reports. Partial reports are compressed, so that they are cheap to copy. */
public final class ReportFiles {
  public static final String SHARD_SUFFIX = ".shard.json.gz";
  public static final String IDLE_SUFFIX = ".idle.json.gz";
  public static final String HOST_SUFFIX = ".host.json.gz";

  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private ReportFiles() {}

  public static String formatJson(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
  }

  public static void writePartialReport(Path file, Record report) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(temporaryFile))) {
      MAPPER.writeValue(output, report);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  public static <T> T readPartialReport(Path file, Class<T> type, int expectedVersion)
      throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      JsonNode tree = MAPPER.readTree(input);
      if (tree.path("version").asInt(0) != expectedVersion) {
        throw new IOException(
            file + " has version=" + tree.path("version") + ", expected " + expectedVersion);
      }
      return MAPPER.treeToValue(tree, type);
    }
  }
}
