package org.tarnwell.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import org.tarnwell.client.KeyFiles;

/** The layout of one node's or the chain's directory. Configuration paths are relative to it. */
public record ProcessFiles(Path directory) {
  public static final String CONFIG_FILE = "config.json";
  public static final String KEY_FILE = "key.json";
  public static final String ACCOUNT_KEY_FILE = "account.key";
  public static final String ADMIN_TOKEN_FILE = "admin.token";
  public static final String DATA_DIRECTORY = "data";

  public Path getConfigFile() {
    return directory.resolve(CONFIG_FILE);
  }

  public Path getKeyFile() {
    return directory.resolve(KEY_FILE);
  }

  public Path getAdminTokenFile() {
    return directory.resolve(ADMIN_TOKEN_FILE);
  }

  /** Writes a new random credential that only the owner can read. */
  public void createAdminToken() throws IOException {
    Files.createFile(
        getAdminTokenFile(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(
        getAdminTokenFile(), HexFormat.of().formatHex(KeyFiles.generateSeed()) + "\n");
  }

  public Path getDataDirectory() {
    return directory.resolve(DATA_DIRECTORY);
  }

  public Path getLogFile() {
    return directory.resolve("process.log");
  }

  Path getPidFile() {
    return directory.resolve("process.pid");
  }
}
