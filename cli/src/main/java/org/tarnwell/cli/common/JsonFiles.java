package org.tarnwell.cli.common;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;

/** Reads JSON files with errors that name the file. */
public final class JsonFiles {
  private JsonFiles() {}

  public static NetworkDescriptor readNetwork(Path file) throws IOException {
    NetworkDescriptor network = readFile(NetworkDescriptor.class, file, "a network.json file");
    if (network.version() != NetworkDescriptor.VERSION) {
      throw new CommandException(
          "%s has version=%d, expected %d. Upgrade tarnwell."
              .formatted(file, network.version(), NetworkDescriptor.VERSION));
    }
    return network;
  }

  /** The description completes "FILE is not ...". */
  public static <T> T readFile(Class<T> type, Path file, String description) throws IOException {
    if (Files.isDirectory(file)) {
      throw new CommandException(file + " is a directory, expected " + description);
    }
    try (InputStream input = Files.newInputStream(file)) {
      return Json.readValue(type, input.readNBytes(Json.MAX_DOCUMENT_BYTES + 1));
    } catch (MalformedException malformed) {
      throw new CommandException(
          file + " is not " + description + ": " + malformed.getMessage(), malformed);
    }
  }
}
