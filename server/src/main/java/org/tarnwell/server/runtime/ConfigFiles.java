package org.tarnwell.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;

/** Reads JSON configuration files. */
public final class ConfigFiles {
  private ConfigFiles() {}

  public static Signer readSigner(Path keyFile, Hash networkId) throws IOException {
    return KeyFiles.readKeyFile(keyFile).createSigner(networkId);
  }

  /** Throws an exception that names the file and the invalid value. */
  public static <T> T readJson(Class<T> type, Path file) throws IOException {
    try {
      return Json.readValue(type, Files.readAllBytes(file));
    } catch (NoSuchFileException exception) {
      throw new IOException("file=" + file + " does not exist", exception);
    } catch (MalformedException exception) {
      throw new IOException("file=" + file + " is invalid: " + exception.getMessage(), exception);
    }
  }
}
